package dev.slicerelay.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The file operations that relays and offices share. */
public final class FileOperations {
    private static final int MAX_CONCURRENT_SYNC_COUNT = 64;

    private static volatile Consumer<Path> syncListener = _ -> {};

    private FileOperations() {}

    /** Sets the observer of every sync, with which tests model a power loss. */
    public static void setSyncListener(Consumer<Path> listener) {
        syncListener = listener;
    }

    /** Opens a new file for reading and writing, which disappears when it is closed or the process ends. */
    public static FileChannel openTemporaryFile(Path directory, String prefix, String suffix) throws IOException {
        return FileChannel.open(
                Files.createTempFile(directory, prefix, suffix),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Creates {@code directory} and its parents for the owner only, where they are missing, and returns it. */
    public static Path createPrivateDirectories(Path directory) throws IOException {
        return isPosix(directory)
                ? Files.createDirectories(
                        directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")))
                : Files.createDirectories(directory);
    }

    /** Creates {@code file}, which must not exist, for writing. On POSIX systems only its owner can read it. */
    public static FileChannel createPrivateFile(Path file) throws IOException {
        Set<StandardOpenOption> options = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        return isPosix(file)
                ? FileChannel.open(
                        file,
                        options,
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
                : FileChannel.open(file, options);
    }

    private static boolean isPosix(Path path) {
        return path.getFileSystem().supportedFileAttributeViews().contains("posix");
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncFile(Path path) throws IOException {
        // Windows cannot open a directory, and flushes only a file that is open for writing.
        boolean isPosix = isPosix(path);
        if (isPosix || !Files.isDirectory(path)) {
            try (FileChannel channel =
                    FileChannel.open(path, isPosix ? StandardOpenOption.READ : StandardOpenOption.WRITE)) {
                channel.force(true);
            }
        }
        syncListener.accept(path);
    }

    /** Makes the content of {@code file}, which is open at {@code path}, durable. An interrupt does not close it. */
    public static void syncFile(Path path, RandomAccessFile file) throws IOException {
        file.getFD().sync();
        syncListener.accept(path);
    }

    /** Creates or replaces {@code file} atomically and durably. On POSIX systems only its owner can read it. */
    public static void replacePrivateFile(Path file, byte[] content) throws IOException {
        syncFile(renamePrivateFile(file, content));
    }

    /**
     * As {@link #replacePrivateFile} for each entry of {@code contents}, but faster: concurrent syncs share the file system's commits, and
     * each directory is synced once. {@code progressListener} runs after each file.
     */
    public static void replacePrivateFiles(Map<Path, byte[]> contents, Runnable progressListener) throws IOException {
        Set<Path> directories = new HashSet<>();
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Math.clamp(contents.size(), 1, MAX_CONCURRENT_SYNC_COUNT))) {
            List<Future<Path>> results = contents.entrySet().stream()
                    .map(entry -> executor.submit(() -> renamePrivateFile(entry.getKey(), entry.getValue())))
                    .toList();
            for (Future<Path> result : results) {
                directories.add(result.get());
                progressListener.run();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing " + contents.size() + " files");
        }
        for (Path directory : directories) {
            syncFile(directory);
        }
    }

    /** Writes a temporary file durably and renames it to {@code file}. Returns the directory, which has yet to be synced. */
    private static Path renamePrivateFile(Path file, byte[] content) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = requireNonNull(target.getParent());
        Path temporary = Files.createTempFile(directory, ".slicerelay", ".tmp");
        try {
            // With the option SYNC, Files.write would sync after every 8 KiB.
            Files.write(temporary, content);
            syncFile(temporary);
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        return directory;
    }

    /** Returns the CRC-32C of the first {@code length} bytes of {@code data}. */
    public static int computeChecksum(byte[] data, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(data, 0, length);
        return (int) checksum.getValue();
    }

    /** Returns the text of the resource {@code name} in the package of {@code owner}. */
    public static String readResource(Class<?> owner, String name) {
        try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
