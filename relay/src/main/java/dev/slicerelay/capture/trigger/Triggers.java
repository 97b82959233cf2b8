package dev.slicerelay.capture.trigger;

import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds, creates and drops capture triggers, one table per transaction. */
public final class Triggers {
    private static final Logger LOG = LoggerFactory.getLogger(Triggers.class);
    private static final String READ_UNCAPTURED_TABLES = Sql.getResource(Triggers.class, "read-uncaptured-tables.sql");
    private static final String READ_OTHER_TABLES = Sql.getResource(Triggers.class, "read-other-captured-tables.sql");

    /** Long enough for {@link TriggerChange} to outlast overlapping writers, so that a failure needs an operator. */
    private static final Duration MIN_CHANGE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration OPTIONAL_CHANGE_TIMEOUT = Duration.ofSeconds(3);
    private static final String OBJECT_IN_USE = "55006";

    private final Connection connection;
    private final RetryLimit limit;

    /** {@code connection} is in autocommit mode, and {@code limit} applies to each table. */
    public Triggers(Connection connection, RetryLimit limit) {
        this.connection = connection;
        this.limit = limit.timeout().compareTo(MIN_CHANGE_TIMEOUT) < 0 ? limit.withTimeout(MIN_CHANGE_TIMEOUT) : limit;
    }

    /**
     * Returns the SQL names of those {@code tableIds} whose triggers must be created or replaced. With {@code hasUsableTrigger}, these are
     * the ones whose triggers suffice until a {@code TriggerUpgrader} replaces them, and otherwise the rest.
     */
    public static List<String> findUncapturedTables(Connection connection, long[] tableIds, boolean hasUsableTrigger)
            throws SQLException {
        return Sql.queryRows(
                        connection,
                        READ_UNCAPTURED_TABLES,
                        row -> Map.entry(row.getString(1), row.getBoolean(2)),
                        (Object) tableIds)
                .stream()
                .filter(table -> table.getValue() == hasUsableTrigger)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the SQL names of the tables that have a trigger and are not among {@code tableIds}. */
    public static List<String> findOtherCapturedTables(Connection connection, long[] tableIds) throws SQLException {
        return Sql.queryRows(connection, READ_OTHER_TABLES, row -> row.getString(1), tableIds, true);
    }

    /** As {@link #findOtherCapturedTables}, without the tables that a concurrent {@code init} is preparing for new rules. */
    public static List<String> findUnreachedTables(Connection connection, long[] tableIds) throws SQLException {
        return Sql.queryRows(connection, READ_OTHER_TABLES, row -> row.getString(1), tableIds, false);
    }

    public void createTriggers(List<String> tableNames) throws SQLException {
        changeTriggers(TriggerChange.Operation.CREATE, tableNames);
    }

    /** Replaces triggers that suffice for now. Relays continue with the first table that is in use. */
    public void replaceTriggersUnlessLocked(List<String> tableNames) throws SQLException {
        for (String tableName : tableNames) {
            TriggerChange change = new TriggerChange(connection, TriggerChange.Operation.CREATE, tableName);
            if (!change.applyChange(limit.withTimeout(OPTIONAL_CHANGE_TIMEOUT))) {
                LOG.info("Table {} is in use, so relays will replace the remaining capture triggers", tableName);
                return;
            }
        }
    }

    public void dropTriggers(List<String> tableNames) throws SQLException {
        changeTriggers(TriggerChange.Operation.DROP, tableNames);
    }

    /** Dropping a trigger waits for the table's readers too, and a surplus trigger must not block capture. */
    public void dropTriggersUnlessLocked(List<String> tableNames) throws SQLException {
        for (String tableName : tableNames) {
            TriggerChange change = new TriggerChange(connection, TriggerChange.Operation.DROP, tableName);
            if (!change.applyChange(limit.withTimeout(OPTIONAL_CHANGE_TIMEOUT))) {
                LOG.info("Tables {} are no longer captured but in use; init removes their triggers", tableNames);
                return;
            }
        }
    }

    /** Corrects what a restore or a change of owner leaves: a second trigger on a table, and the functions' privileges. */
    public void normalizeTriggers() throws SQLException {
        Sql.executeUpdate(connection, Sql.getResource(Triggers.class, "update-trigger-privileges.sql"));
        for (String tableName : Sql.queryRows(
                connection, Sql.getResource(Triggers.class, "read-duplicate-triggers.sql"), row -> row.getString(1))) {
            TriggerChange change = new TriggerChange(connection, TriggerChange.Operation.DROP_DUPLICATES, tableName);
            if (!change.applyChange(limit.withTimeout(OPTIONAL_CHANGE_TIMEOUT))) {
                LOG.info("Table {} has a second capture trigger but is in use; run init later to remove it", tableName);
            }
        }
    }

    /** Names the tables that have "capture: statement" in the rules, but cannot have statement triggers. */
    public void logIneligibleTables() throws SQLException {
        for (String tableName : Sql.queryRows(
                connection, Sql.getResource(Triggers.class, "read-ineligible-tables.sql"), row -> row.getString(1))) {
            LOG.info(
                    "Table {} keeps its row trigger: \"capture: statement\" needs PostgreSQL 15.16, 16.12, 17.8, 18.2 or later,"
                            + " and a table without partitions, inheritance or virtual columns",
                    tableName);
        }
    }

    private void changeTriggers(TriggerChange.Operation operation, List<String> tableNames) throws SQLException {
        for (String tableName : tableNames) {
            TriggerChange change = new TriggerChange(connection, operation, tableName);
            if (!change.applyChange(limit)) {
                throw new SQLException(
                        "cannot lock table " + tableName
                                + " to change its capture trigger; end the open transactions of the process ids "
                                + change.readHolderPids(),
                        OBJECT_IN_USE);
            }
        }
    }
}
