package dev.slicerelay.office.apply.sqlite;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.storage.DatabaseFiles;
import dev.slicerelay.office.apply.sqlite.storage.FileIdentity;
import dev.slicerelay.office.apply.sqlite.storage.RemovedValueEraser;
import dev.slicerelay.office.apply.sqlite.storage.WalCheckpointer;
import dev.slicerelay.office.apply.sqlite.storage.WriterDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleDescriptor;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteJDBCLoader;

/** A SQLite file, and the lock that keeps a second office process from using it. */
public final class SqliteBackend implements Backend {
    /** A live delivery writes a page for each row, and a page merge is almost as fast with small pages (journal/page-size.md). */
    private static final int PAGE_BYTES = 1024;

    /** The page size without page merges. SQL applies a large delivery a third faster with it. */
    static final int SQL_PAGE_BYTES = 2048;

    /** A guess, which bounds what a delivery to other tables wastes. */
    private static final long PREFETCHED_BYTES_PER_ROW = 512;

    private static final Logger LOG = LoggerFactory.getLogger(SqliteBackend.class);
    private static final int READER_CACHE_KIB = 256;
    private static final ModuleDescriptor.Version MIN_DRIVER_VERSION = ModuleDescriptor.Version.parse("3.55");

    /** Closing any descriptor of a file releases the process's lock on it, so no lock file may be opened twice. */
    private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

    private final Surrogates surrogates = new Surrogates();
    private final int pageBytes;
    private final Path file;
    private final FileChannel lockChannel;
    private @Nullable FileIdentity writtenFile;
    private @Nullable SqliteDialect writer;
    private @Nullable WriterDescriptor writerDescriptor;

    /** {@code allowsMerges} tells whether large deliveries are page merges, where the platform supports those. */
    public SqliteBackend(Path path, boolean allowsMerges) {
        pageBytes = allowsMerges && DatabaseFiles.isPlatformSupported() ? PAGE_BYTES : SQL_PAGE_BYTES;
        try {
            Path directory = requireNonNull(path.toAbsolutePath().getParent());
            if (Files.isDirectory(path)) {
                throw new ConfigurationException("office database " + path + " is a directory; name a SQLite file");
            }
            Files.createDirectories(directory);
            file = Files.exists(path)
                    ? path.toRealPath()
                    : directory.toRealPath().resolve(path.getFileName());
            lockChannel = acquireLock(file);
        } catch (IOException e) {
            throw new ConfigurationException("cannot open office database " + path + ": " + e, e);
        }
    }

    /**
     * An embedding application's dependency management may replace the driver. After a rollback, earlier versions can
     * lose committed pages of a temporary database, such as that of any office's pending changes.
     */
    public static void requireSafeDriver() {
        requireSafeDriver(SQLiteJDBCLoader.getVersion());
    }

    static void requireSafeDriver(String version) {
        if (version.matches("[0-9.]+")
                && ModuleDescriptor.Version.parse(version).compareTo(MIN_DRIVER_VERSION) < 0) {
            throw new ConfigurationException(
                    "sqlite-jdbc " + version + " is not supported; use version " + MIN_DRIVER_VERSION + " or later");
        }
    }

    private static FileChannel acquireLock(Path file) throws IOException {
        if (LOCKED_FILES.add(file)) {
            boolean locked = false;
            try {
                FileChannel channel =
                        FileChannel.open(Path.of(file + "-lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                locked = channel.tryLock() != null;
                if (locked) {
                    return channel;
                }
                channel.close();
            } finally {
                if (!locked) {
                    LOCKED_FILES.remove(file);
                }
            }
        }
        throw new ConfigurationException("another office process is using the database " + file);
    }

    @Override
    public Dialect openWriter() throws SQLException {
        // SQLite would apply the previous file's WAL to any replacement that is not empty.
        if (writtenFile != null && file.toFile().length() > 0) {
            writtenFile.requireUnchanged();
        }
        writtenFile = null;
        writerDescriptor = new WriterDescriptor(file);
        SqlSession session = openSession(
                "",
                "PRAGMA page_size = " + pageBytes,
                "PRAGMA journal_mode = WAL",
                "PRAGMA synchronous = FULL",
                "PRAGMA fullfsync = ON",
                "PRAGMA foreign_keys = ON",
                "PRAGMA wal_autocheckpoint = 0",
                "PRAGMA journal_size_limit = " + WalCheckpointer.RETAINED_BYTES,
                "PRAGMA cache_size = -" + SqliteSessions.WRITER_CACHE_KIB);
        writerDescriptor.findDescriptor();
        writtenFile = FileIdentity.readIdentity(file);
        writer = new SqliteDialect(session, surrogates, file);
        return writer;
    }

    @Override
    public void setReadAhead(boolean isEnabled) {
        requireNonNull(writerDescriptor)
                .setReadAhead(requireNonNull(writer).getLog().files(), isEnabled);
    }

    /** Which tables change is not known yet. A table's rows are mostly appended or adjacent, and its index entries scattered. */
    @Override
    public void prepareLargeDelivery(List<Table> tables, long rowCount) {
        if (!DatabaseFiles.isPlatformSupported()) {
            return;
        }
        SqliteDialect dialect = requireNonNull(writer);
        try {
            dialect.getLog().checkpointer().expectMerge();
            List<Integer> rootPages = new ArrayList<>();
            for (Table table : tables) {
                rootPages.addAll(dialect.getSession()
                        .queryList(
                                "SELECT rootpage FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? COLLATE NOCASE",
                                result -> result.getInt(1),
                                dialect.getTableName(table).name()));
            }
            dialect.getLog().files().startPrefetch(rootPages, rowCount * PREFETCHED_BYTES_PER_ROW);
        } catch (IOException | SQLException e) {
            LOG.debug("Cannot prepare a page merge of {}", file, e);
        }
    }

    private SqlSession openSession(String parameters, String... setupStatements) throws SQLException {
        deleteObsoleteWalIndex();
        try {
            return SqliteSessions.openSession(file.toUri() + parameters, setupStatements);
        } catch (SQLException e) {
            if (e.getErrorCode() == SQLiteErrorCode.SQLITE_NOTADB.code) {
                throw new ConfigurationException("office database " + file + " is not a SQLite file", e);
            }
            throw e;
        }
    }

    /** SQLite deletes the WAL of a deleted database, but would share its index with the connections that remain open to it. */
    private void deleteObsoleteWalIndex() throws SQLException {
        try {
            if (Files.notExists(file)) {
                Files.deleteIfExists(Path.of(file + "-shm"));
            }
        } catch (IOException e) {
            throw new SQLException("cannot delete " + file + "-shm: " + e, e);
        }
    }

    @Override
    public Dialect openReader() throws SQLException {
        // Closing the last read-write connection would delete the WAL, which SqliteWriteMonitor has yet to read.
        String parameters = file.toFile().length() > 0 && Files.exists(Path.of(file + "-wal")) ? "?mode=ro" : "";
        SqlSession session =
                openSession(parameters, "PRAGMA query_only = ON", "PRAGMA cache_size = -" + READER_CACHE_KIB, "BEGIN");
        return new SqliteDialect(session, surrogates, null);
    }

    @Override
    public void eraseRemovedValues() throws SQLException {
        try (SqlSession session = openSession("", "PRAGMA fullfsync = ON", "PRAGMA wal_autocheckpoint = 0")) {
            RemovedValueEraser.eraseValues(
                    session, requireNonNull(writer).getLog().writeLock());
        }
    }

    @Override
    public void close() {
        if (!lockChannel.isOpen()) {
            return;
        }
        try {
            lockChannel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            LOCKED_FILES.remove(file);
        }
    }
}
