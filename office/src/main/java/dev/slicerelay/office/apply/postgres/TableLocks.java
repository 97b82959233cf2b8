package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Takes table locks, such as those of a migration, without a deadlock, in which PostgreSQL may abort the reader.
 *
 * <p>An attempt waits for its first table while it holds no other. Each later wait ends before a deadlock check, and the
 * next attempt starts with that table. Readers that overlap continuously can defeat every attempt. After {@link
 * #RETRY_TIMEOUT}, the migration's statements therefore wait for their own locks.
 */
final class TableLocks {
    static final String LOCK_NOT_AVAILABLE = "55P03";

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
    private static final String LIMIT_LOCK_WAIT = SqlText.loadResource("postgres/limit-lock-wait");

    private TableLocks() {}

    static void lockTables(SqlSession session, Collection<TableName> tables) throws SQLException {
        lockTables(session, tables, "ACCESS EXCLUSIVE");
    }

    /** Skips the tables of other roles, whose DDL fails with a specific error. */
    static void lockTables(SqlSession session, Collection<TableName> tables, String mode) throws SQLException {
        List<TableName> order = new ArrayList<>();
        for (TableName table : tables) {
            if (session.hasRows(
                    "SELECT 1 FROM pg_tables WHERE schemaname = ? AND tablename = ? AND pg_has_role(tableowner, 'USAGE')",
                    table.namespace(),
                    table.name())) {
                order.add(table);
            }
        }
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (!order.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            int failedIndex = tryLockTables(session, order, " IN " + mode + " MODE");
            if (failedIndex < 0) {
                return;
            }
            order.addFirst(order.remove(failedIndex));
        }
    }

    /** Locks all of {@code tables} and returns -1, or locks none and returns the index of one that is in use. */
    private static int tryLockTables(SqlSession session, List<TableName> tables, String modeClause)
            throws SQLException {
        String timeout = session.queryList("SHOW lock_timeout", result -> result.getString(1))
                .getFirst();
        session.executeSql("SAVEPOINT _slicerelay; LOCK " + tables.getFirst().toSql() + modeClause);
        for (int index = 1; index < tables.size(); index++) {
            String table = tables.get(index).toSql();
            session.queryList(LIMIT_LOCK_WAIT, _ -> true, table);
            try {
                session.executeSql("LOCK " + table + modeClause);
            } catch (SQLException e) {
                if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
                    throw e;
                }
                session.executeSql("ROLLBACK TO _slicerelay; RELEASE _slicerelay");
                return index;
            }
        }
        session.executeSql("SET LOCAL lock_timeout = '" + timeout + "'; RELEASE _slicerelay");
        return -1;
    }
}
