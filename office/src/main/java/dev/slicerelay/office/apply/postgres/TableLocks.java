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
    private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(5);
    private static final String LIMIT_LOCK_WAIT = SqlText.loadResource("postgres/limit-lock-wait");

    private record TableLock(TableName table, String mode, boolean isOptional) {}

    private TableLocks() {}

    /**
     * Locks {@code tables} for DDL. It also excludes the writers of the other replicated tables, which could hold a row that the
     * delivery needs while they wait for one of {@code tables}. A writer that outlasts {@link #WRITER_TIMEOUT} is not excluded.
     * The foreign key checks of local tables continue, because their transactions may hold a row that a local trigger needs.
     */
    static void lockTables(SqlSession session, Collection<TableName> tables) throws SQLException {
        List<TableLock> locks = listLocks(session, tables, "ACCESS EXCLUSIVE", false);
        if (!locks.isEmpty()) {
            List<TableName> others = new ArrayList<>(session.queryList(
                    "SELECT nspname, relname FROM pg_trigger JOIN pg_class t ON t.oid = tgrelid"
                            + " JOIN pg_namespace n ON n.oid = relnamespace WHERE tgname = '_slicerelay_notify'",
                    result -> new TableName(result.getString(1), result.getString(2))));
            others.removeAll(tables);
            locks.addAll(listLocks(session, others, "SHARE", true));
        }
        acquireLocks(session, locks);
    }

    static void lockTables(SqlSession session, Collection<TableName> tables, String mode) throws SQLException {
        acquireLocks(session, listLocks(session, tables, mode, false));
    }

    /** Locks {@code table} for DDL and returns true, or returns false without waiting if it is in use. */
    static boolean tryLockTable(SqlSession session, TableName table) throws SQLException {
        session.executeSql("SAVEPOINT _slicerelay");
        try {
            session.executeSql("LOCK " + table.toSql() + " NOWAIT; RELEASE _slicerelay");
            return true;
        } catch (SQLException e) {
            if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
                throw e;
            }
            session.executeSql("ROLLBACK TO _slicerelay; RELEASE _slicerelay");
            return false;
        }
    }

    /** Skips the tables of other roles, whose DDL fails with a specific error. */
    private static List<TableLock> listLocks(
            SqlSession session, Collection<TableName> tables, String mode, boolean isOptional) throws SQLException {
        List<TableLock> locks = new ArrayList<>();
        for (TableName table : tables) {
            if (session.hasRows(
                    "SELECT 1 FROM pg_tables WHERE schemaname = ? AND tablename = ? AND pg_has_role(tableowner, 'USAGE')",
                    table.namespace(),
                    table.name())) {
                locks.add(new TableLock(table, mode, isOptional));
            }
        }
        return locks;
    }

    private static void acquireLocks(SqlSession session, List<TableLock> locks) throws SQLException {
        long writerDeadlineNanos = System.nanoTime() + WRITER_TIMEOUT.toNanos();
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (!locks.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            int failedIndex = tryLockTables(session, locks);
            if (failedIndex < 0) {
                return;
            }
            locks.addFirst(locks.remove(failedIndex));
            if (System.nanoTime() - writerDeadlineNanos >= 0 && locks.removeIf(TableLock::isOptional)) {
                deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
            }
        }
    }

    /** Takes all of {@code locks} and returns -1, or takes none and returns the index of one whose table is in use. */
    private static int tryLockTables(SqlSession session, List<TableLock> locks) throws SQLException {
        String timeout = session.queryList("SHOW lock_timeout", result -> result.getString(1))
                .getFirst();
        session.executeSql("SAVEPOINT _slicerelay");
        for (int index = 0; index < locks.size(); index++) {
            TableLock lock = locks.get(index);
            if (index > 0) {
                session.queryList(LIMIT_LOCK_WAIT, _ -> true, lock.table().toSql());
            }
            try {
                session.executeSql("LOCK " + lock.table().toSql() + " IN " + lock.mode() + " MODE");
            } catch (SQLException e) {
                if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState()) || (index == 0 && !lock.isOptional())) {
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
