package dev.slicerelay.office.apply.sqlite.storage;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.office.apply.DiskShare;
import dev.slicerelay.office.apply.FatalDatabaseException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.wal.DirectFile;
import dev.slicerelay.sqlitefile.wal.NativeFile;
import dev.slicerelay.sqlitefile.wal.PrefetchingFile;
import dev.slicerelay.sqlitefile.wal.TreePrefetch;
import dev.slicerelay.sqlitefile.wal.WalFiles;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The database file, WAL and wal-index that the write connection uses. It notices when one of them is deleted or replaced,
 * which SQLite does not. Thread-safe.
 *
 * <p>SQLite's last connection checkpoints when it closes, and then deletes {@code -wal} and {@code -shm} by name. That would
 * destroy a WAL that has replaced ours, and a reader without write access to the directory needs both files. So this object
 * holds a read-only connection, which cannot do either, and must be closed after all others.
 */
public final class DatabaseFiles implements AutoCloseable {
    private static final String TESTED_PLATFORM = "Linux amd64";

    private final FileIdentity database;
    private final FileIdentity wal;
    private final FileIdentity walIndex;
    private final WalIndexFile walIndexFile;
    private final RandomAccessFile walContent;
    private final SqlSession lastSession;
    private @Nullable DirectFile directWal;
    private @Nullable NativeFile nativeDatabase;
    private @Nullable TreePrefetch prefetch;
    private @Nullable PrefetchingFile prefetchingFile;
    private @Nullable String walLossMessage;

    /** A connection must have {@code path} open in WAL mode. */
    DatabaseFiles(Path path) throws SQLException {
        database = FileIdentity.readIdentity(path);
        lastSession = SqliteSessions.openSession(path.toUri() + "?mode=ro", "PRAGMA schema_version");
        try {
            wal = FileIdentity.readIdentity(Path.of(path + "-wal"));
            walIndex = FileIdentity.readIdentity(Path.of(path + "-shm"));
            walIndexFile = new WalIndexFile(LockedDescriptors.openFile(walIndex, "rw"));
            walContent = new RandomAccessFile(wal.path().toFile(), "rw");
        } catch (IOException | SQLException e) {
            lastSession.close();
            throw new SQLException("cannot open the WAL of " + path + ": " + e.getMessage(), e);
        }
    }

    public Path getPath() {
        return database.path();
    }

    public WalIndexFile getWalIndex() {
        return walIndexFile;
    }

    /** Returns descriptors of the files that the write connection has open. Only the writer's thread may use them. */
    public WalFiles getWalFiles() throws IOException, SQLException {
        RandomAccessFile content = LockedDescriptors.openFile(database, "r");
        if (directWal == null) {
            directWal = new DirectFile(wal.path());
        }
        requireUnchanged();
        return new WalFiles(content, wal.path(), walContent, directWal, walIndexFile.file());
    }

    /** Returns the reader of page merges, which only the writer's thread may use. It ends a prefetch. Needs Linux on x86-64. */
    PrefetchingFile getPrefetchingFile() throws IOException, SQLException {
        stopPrefetch();
        if (prefetchingFile == null) {
            prefetchingFile = new PrefetchingFile(getNativeDatabase(), new DiskShare());
        }
        return prefetchingFile;
    }

    /** See {@link TreePrefetch#startPrefetch}. Only the writer's thread may call it. */
    public void startPrefetch(List<Integer> rootPageNumbers, long maxByteCount) throws IOException, SQLException {
        prefetch = new TreePrefetch(getWalFiles(), getPrefetchingFile());
        prefetch.startPrefetch(rootPageNumbers, maxByteCount);
    }

    /** Follows each use of {@link #getPrefetchingFile}. */
    void endMerge() {
        stopPrefetch();
        if (prefetchingFile != null) {
            prefetchingFile.endMerge();
        }
    }

    private void stopPrefetch() {
        if (prefetch != null) {
            prefetch.stopPrefetch();
            prefetch = null;
        }
    }

    /** Needs Linux on x86-64. */
    public synchronized NativeFile getNativeDatabase() throws IOException, SQLException {
        if (nativeDatabase == null) {
            NativeFile file = LockedDescriptors.openNativeFile(database);
            requireUnchanged();
            nativeDatabase = file;
        }
        return nativeDatabase;
    }

    /** Needs Linux on x86-64. */
    NativeFile getNativeWalIndex() throws IOException, SQLException {
        NativeFile file = LockedDescriptors.openNativeFile(walIndex);
        requireUnchanged();
        return file;
    }

    /** Returns whether the WAL has room for a frame after the last published one. Needs the write lock. */
    boolean mayHaveUnpublishedFrames() throws SQLException {
        try {
            return walContent.length() >= walIndexFile.readHeader().getNextFrameEndOffset();
        } catch (IOException e) {
            throw new SQLException("cannot read the size of " + wal.path() + ": " + e, e);
        }
    }

    public boolean isUnchanged() {
        return database.isUnchanged() && wal.isUnchanged() && walIndex.isUnchanged();
    }

    /** Throws {@link FatalDatabaseException} if new connections use the same database file with another WAL or wal-index. */
    public synchronized void requireUnchanged() throws SQLException {
        if (walLossMessage == null) {
            if (isUnchanged()) {
                return;
            }
            database.requireUnchanged();
            walLossMessage = wal.isUnchanged()
                    ? walIndex.path() + " was deleted or replaced while the office was running"
                    : wal.path() + " was deleted or replaced while the office was running; " + saveWal();
        }
        throw new FatalDatabaseException(
                walLossMessage + ". Restart every program that has the database open, and the office");
    }

    /** The unlinked WAL may have the only copy of local rows. Returns the outcome for the error message. */
    private String saveWal() {
        try {
            Path directory = requireNonNull(getPath().getParent());
            Path copy = Files.createTempFile(directory, wal.path().getFileName() + "-", ".unlinked");
            try (OutputStream output = new FileOutputStream(copy.toFile())) {
                walContent.seek(0);
                new FileInputStream(walContent.getFD()).transferTo(output);
            }
            FileOperations.syncFile(copy);
            FileOperations.syncFile(directory);
            return "its content is saved as " + copy;
        } catch (IOException e) {
            return "its content cannot be saved: " + e;
        }
    }

    @Override
    public void close() throws SQLException {
        stopPrefetch();
        try (lastSession;
                DirectFile _ = directWal) {
            walContent.close();
        } catch (IOException e) {
            throw new SQLException("cannot close " + wal.path() + ": " + e, e);
        }
    }

    /** Returns whether the office may access the files other than through SQLite. */
    public static boolean isPlatformSupported() {
        return getPlatform().equals(TESTED_PLATFORM);
    }

    public static String getPlatform() {
        return System.getProperty("os.name") + " " + System.getProperty("os.arch");
    }
}
