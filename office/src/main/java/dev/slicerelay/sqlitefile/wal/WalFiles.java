package dev.slicerelay.sqlitefile.wal;

import java.io.RandomAccessFile;
import java.nio.file.Path;

/**
 * The open files of a database in WAL mode. A transaction closes none of them, even if its thread is interrupted: closing any
 * descriptor of {@code database} or {@code walIndex} releases all of the process's POSIX locks on that file.
 */
public record WalFiles(
        RandomAccessFile database,
        Path walPath,
        RandomAccessFile wal,
        DirectFile directWal,
        RandomAccessFile walIndex) {}
