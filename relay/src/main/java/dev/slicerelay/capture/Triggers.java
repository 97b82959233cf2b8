package dev.slicerelay.capture;

import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and drops capture triggers, one table per transaction. A waiting trigger change blocks the writers behind it,
 * so each attempt has a short lock timeout.
 */
final class Triggers {
    private static final Logger LOG = LoggerFactory.getLogger(Triggers.class);
    private static final int LOCK_TIMEOUT_STEP_MILLIS = 25;
    private static final int MAX_LOCK_TIMEOUT_MILLIS = 250;
    private static final int ATTEMPTS_PER_LOG_MESSAGE = 10;
    private static final Duration OPTIONAL_DROP_TIMEOUT = Duration.ofSeconds(3);
    private static final String OBJECT_IN_USE = "55006";
    private static final String OTHER_TABLES =
            "SELECT DISTINCT relation::regclass::text FROM slicerelay.capture_trigger WHERE NOT cloned AND relation <> ALL (?::oid[])";

    private final Connection connection;
    private final Duration retryTimeout;

    /** {@code connection} is in autocommit mode, and {@code retryTimeout} applies to each table. */
    Triggers(Connection connection, Duration retryTimeout) {
        this.connection = connection;
        this.retryTimeout = retryTimeout;
    }

    static long[] getTableIds(Definition definition) {
        return definition.schema().tables().stream().mapToLong(Table::id).toArray();
    }

    /** Returns the SQL names of those {@code tableIds} whose trigger is missing, disabled or unfit for a column type. */
    static List<String> findUncapturedTables(Connection connection, long[] tableIds) throws SQLException {
        return Sql.queryRows(connection, """
                SELECT format('%I.%I', n.nspname, c.relname) FROM unnest(?::oid[]) id
                JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = c.relnamespace
                WHERE NOT slicerelay.is_captured(id)""", row -> row.getString(1), (Object) tableIds);
    }

    /** Returns the SQL names of the tables that have a trigger and are not among {@code tableIds}. */
    static List<String> findOtherCapturedTables(Connection connection, long[] tableIds) throws SQLException {
        return Sql.queryRows(connection, OTHER_TABLES, row -> row.getString(1), (Object) tableIds);
    }

    /** As {@link #findOtherCapturedTables}, without the tables that a concurrent {@code init} is preparing for new rules. */
    static List<String> findUnreachedTables(Connection connection, long[] tableIds) throws SQLException {
        return Sql.queryRows(
                connection,
                OTHER_TABLES
                        + " AND relation = ANY ((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)::oid[])",
                row -> row.getString(1),
                (Object) tableIds);
    }

    void createTriggers(List<String> tableNames) throws SQLException {
        for (String tableName : tableNames) {
            changeTrigger("create_trigger", tableName);
        }
    }

    void dropTriggers(List<String> tableNames) throws SQLException {
        for (String tableName : tableNames) {
            changeTrigger("drop_trigger", tableName);
        }
    }

    /** Dropping a trigger waits for the table's readers too, and a surplus trigger must not block capture. */
    void dropTriggersUnlessLocked(List<String> tableNames) throws SQLException {
        try {
            new Triggers(connection, OPTIONAL_DROP_TIMEOUT).dropTriggers(tableNames);
        } catch (SQLException e) {
            if (!OBJECT_IN_USE.equals(e.getSQLState())) {
                throw e;
            }
            LOG.info("Tables {} are no longer captured but in use; init removes their triggers", tableNames);
        }
    }

    private void changeTrigger(String function, String tableName) throws SQLException {
        String sql = "SELECT slicerelay." + function + "(root, ?) FROM to_regclass(?) root WHERE root IS NOT NULL";
        try {
            Retries.retryConflicts(retryTimeout, failureCount -> {
                if ((failureCount + 1) % ATTEMPTS_PER_LOG_MESSAGE == 0) {
                    LOG.info(
                            "Waiting for a lock on table {}, held by the process ids {}",
                            tableName,
                            readLockHolders(tableName));
                }
                int timeoutMillis = Math.min(MAX_LOCK_TIMEOUT_MILLIS, LOCK_TIMEOUT_STEP_MILLIS * (failureCount + 1));
                return Sql.executeUpdate(connection, sql, timeoutMillis, tableName);
            });
        } catch (SQLException e) {
            if (!Retries.isConflict(e)) {
                throw e;
            }
            throw new SQLException(
                    "cannot lock table " + tableName
                            + " to change its capture trigger; end the open transactions of the process ids "
                            + readLockHolders(tableName),
                    OBJECT_IN_USE,
                    e);
        }
    }

    private List<Integer> readLockHolders(String tableName) throws SQLException {
        return Sql.queryRows(connection, """
                SELECT DISTINCT pid FROM pg_locks
                WHERE granted AND relation IN (SELECT slicerelay.list_relations(to_regclass(?)))
                    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())""", row -> row.getInt(1), tableName);
    }
}
