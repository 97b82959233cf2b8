package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;

/**
 * Erases deleted values from a SQLite database's files. They remain in free pages, in the unused parts of pages that any table
 * has reused, in index samples and in the WAL, so the file is rewritten by VACUUM and the WAL truncated.
 *
 * <p>VACUUM renumbers the rowids of a table that has no index. Each such table gets an empty index for the duration.
 */
public final class RemovedValueEraser {
    private static final String INDEX_PREFIX = SqlText.OWN_PREFIX + "_rowids_";

    private RemovedValueEraser() {}

    /** {@code session} must not checkpoint automatically. */
    public static void eraseValues(SqlSession session, WriteLock lock) throws SQLException {
        lock.runWithoutCheckpoints(() -> rewriteDatabase(session));
        if (session.queryLong("PRAGMA wal_checkpoint(TRUNCATE)") != 0) {
            throw new SQLException("a transaction of another connection still uses the WAL");
        }
    }

    private static void rewriteDatabase(SqlSession session) throws SQLException {
        session.executeSql("BEGIN IMMEDIATE");
        if (session.hasRows("SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_stat4'")) {
            session.executeSql("DELETE FROM sqlite_stat4");
        }
        for (String table : queryNames(session, SqlText.loadResource("sqlite/unindexed-tables"))) {
            session.executeSql("CREATE INDEX " + SqlText.quoteName(INDEX_PREFIX + table) + " ON "
                    + SqlText.quoteName(table) + " (NULL) WHERE 0");
        }
        session.executeSql("COMMIT");
        try {
            session.executeSql("VACUUM");
        } finally {
            for (String index :
                    queryNames(session, "SELECT name FROM sqlite_schema WHERE name GLOB '" + INDEX_PREFIX + "*'")) {
                session.executeSql("DROP INDEX " + SqlText.quoteName(index));
            }
        }
    }

    private static List<String> queryNames(SqlSession session, String sql) throws SQLException {
        return session.queryList(sql, result -> result.getString(1));
    }
}
