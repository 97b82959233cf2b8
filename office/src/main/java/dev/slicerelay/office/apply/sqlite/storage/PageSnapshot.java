package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.PageSource;
import dev.slicerelay.sqlitefile.PageVerifier;
import dev.slicerelay.sqlitefile.wal.CommittedVersion;
import dev.slicerelay.sqlitefile.wal.IoBudget;
import dev.slicerelay.sqlitefile.wal.NativeFile;
import dev.slicerelay.sqlitefile.wal.PrefetchingFile;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link PageVerifier} on the last commit of a database, on any thread. A read transaction keeps checkpoints and merges from
 * changing the pages. The verifier only ever proves health: after any failure, SQLite's own check decides.
 */
public final class PageSnapshot {
    private static final Logger LOG = LoggerFactory.getLogger(PageSnapshot.class);
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final IoBudget BUDGET = () -> 512 * 1024;

    private PageSnapshot() {}

    /** Returns false, or throws, unless the pages are intact. */
    public interface Check {
        boolean isIntact(PageVerifier verifier) throws IOException;
    }

    /** Returns whether {@code check} could run on the database that {@code connection} has open, and has passed. */
    public static boolean passesCheck(SqlSession connection, Check check) {
        if (!DatabaseFiles.isPlatformSupported()) {
            return false;
        }
        try {
            Path path = Path.of(connection
                    .queryList(
                            "SELECT file FROM pragma_database_list WHERE name = 'main'", result -> result.getString(1))
                    .getFirst());
            try (SqlSession session = SqliteSessions.openSession(path.toUri() + "?mode=ro", "PRAGMA schema_version");
                    RandomAccessFile wal = new RandomAccessFile(path + "-wal", "r")) {
                PrefetchingFile file = new PrefetchingFile(openFile(path), BUDGET);
                try {
                    return check.isIntact(
                            new PageVerifier(beginSnapshot(session, file, wal, openFile(Path.of(path + "-shm")))));
                } finally {
                    file.endMerge();
                }
            }
        } catch (IOException | SQLException e) {
            LOG.debug("Leaving a check of the office database to SQLite", e);
            return false;
        }
    }

    private static NativeFile openFile(Path path) throws IOException, SQLException {
        return LockedDescriptors.openNativeFile(FileIdentity.readIdentity(path));
    }

    private static PageSource beginSnapshot(
            SqlSession session, PrefetchingFile file, RandomAccessFile wal, NativeFile walIndex)
            throws IOException, SQLException {
        for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
            session.executeUpdate("BEGIN");
            WalIndexHeader header = WalIndexHeader.readHeader(walIndex);
            int pageCount = Math.toIntExact(session.queryLong("PRAGMA page_count"));
            // This header is the later one, so it has no frames to read if the transaction ignores the WAL.
            WalIndexHeader later = WalIndexHeader.readHeader(walIndex);
            if (later.hasSameCommit(header)) {
                return CommittedVersion.forReader(
                        file, wal, walIndex, later, (int) session.queryLong("PRAGMA page_size"), pageCount);
            }
            SqliteSessions.rollbackSession(session);
        }
        throw new IOException("other connections commit too often to read one version of the database");
    }
}
