package dev.slicerelay.testkit.localdata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.localdata.StockModel.RowKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An application at one office. It adds a column, a constraint, indexes, triggers and a child table to the stock tables, writes its
 * own data while deliveries arrive, and checks snapshots. Thread-safe.
 */
public final class LocalApplication {
    private static final int MAX_NOTE_COUNT = 15;
    private static final int SQLITE_BUSY = 5;
    private static final String SQLITE_UPDATE_TRIGGER =
            "CREATE TRIGGER fault_test_stock_update AFTER UPDATE ON fault_test_stock_part BEGIN"
                    + " UPDATE fault_test_stock_mirror SET amount = NEW.amount WHERE id = NEW.id; END;";

    /** Each query returns the rows that break one promise about local data. */
    private static final Map<String, String> QUERIES_BY_VIOLATION = Map.of(
            "a note is lost or has no item",
            "SELECT item_id FROM fault_test_stock_expected_note EXCEPT"
                    + " SELECT item_id FROM fault_test_stock_note JOIN fault_test_stock_item ON id = item_id",
            "a deleted note has returned",
            "SELECT item_id FROM fault_test_stock_note EXCEPT SELECT item_id FROM fault_test_stock_expected_note",
            "an item has another location",
            "SELECT id FROM fault_test_stock_item i LEFT JOIN fault_test_stock_expected_location e ON id = item_id"
                    + " WHERE coalesce(i.location, '') <> coalesce(e.location, '')",
            "the location of a removed item is not saved",
            "SELECT '[\"' || item_id || '\"]' || location FROM fault_test_stock_expected_location"
                    + " WHERE item_id NOT IN (SELECT id FROM fault_test_stock_item)"
                    + " EXCEPT SELECT row_key || value FROM _slicerelay_local_value",
            "a trigger has missed a change",
            "SELECT coalesce(p.id, m.id) FROM fault_test_stock_part p FULL JOIN fault_test_stock_mirror m ON p.id = m.id"
                    + " CROSS JOIN fault_test_stock_counter"
                    + " WHERE p.id IS NULL OR m.id IS NULL OR (mirrors_updates = 1 AND p.amount <> m.amount)",
            "an audit has overwritten a value that no application wrote",
            "SELECT table_name || row_key FROM _slicerelay_overwritten_value");

    private final String officeId;
    private final Database database;
    private final StockModel model;
    private final RandomGenerator random;

    /** The number of commits that the database has acknowledged. */
    private long commitCount;

    private @Nullable StockSnapshot previous;

    /** What one snapshot has shown. */
    public record CheckResult(long version, List<String> exceptionStates, List<String> violations) {}

    public LocalApplication(String officeId, List<String> officeIds, Database database, RandomGenerator random) {
        this.officeId = officeId;
        this.database = database;
        this.random = random;
        model = new StockModel(officeIds);
    }

    /** Creates the local objects. The first load must have committed, and the source must be at version 0. */
    public void createObjects(boolean hasUpdateTrigger) {
        String triggers = database.isSqlite()
                ? loadScript("triggers-sqlite.sql") + (hasUpdateTrigger ? SQLITE_UPDATE_TRIGGER : "")
                : loadScript("triggers-postgres.sql");
        String tables = loadScript("local.sql")
                .replace(":refused_amount", Long.toString(StockModel.REFUSED_AMOUNT))
                .replace(":mirrors_updates", hasUpdateTrigger || !database.isSqlite() ? "1" : "0");
        database.execute((database.isSqlite() ? "BEGIN IMMEDIATE;" : "BEGIN;") + tables + triggers + "COMMIT");
    }

    private static String loadScript(String name) {
        return Queries.loadResource(LocalApplication.class, name);
    }

    /** Sets the location of an item, or adds a note and deletes the surplus ones. Returns false after a transient error. */
    public synchronized boolean commitRandomChange() {
        String item = " FROM fault_test_stock_item WHERE id >= " + random.nextInt(2_000);
        String lock = " ORDER BY id LIMIT 1" + (database.isSqlite() ? "" : " FOR UPDATE");
        return commitChange(connection -> {
            if (random.nextInt(4) == 0) {
                String location = "'aisle " + random.nextInt(1_000_000) + "'";
                for (String id : Queries.queryStrings(connection, "SELECT id" + item + lock)) {
                    executeAll(
                            connection,
                            "UPDATE fault_test_stock_item SET location = " + location + " WHERE id = " + id,
                            "DELETE FROM fault_test_stock_expected_location WHERE item_id = " + id,
                            "INSERT INTO fault_test_stock_expected_location VALUES (" + id + ", " + location + ")");
                }
                return;
            }
            String query = "SELECT id" + item + " AND id % " + StockSnapshot.NOTED_ID_INTERVAL + " = 0" + lock;
            for (String id : Queries.queryStrings(connection, query)) {
                executeAll(
                        connection,
                        "INSERT INTO fault_test_stock_note VALUES (" + id + ") ON CONFLICT DO NOTHING",
                        "INSERT INTO fault_test_stock_expected_note VALUES (" + id + ") ON CONFLICT DO NOTHING");
            }
            deleteNotes(connection, MAX_NOTE_COUNT);
        });
    }

    /** Deletes all notes. Returns false after a transient error. */
    public synchronized boolean commitDeletionOfNotes() {
        return commitChange(connection -> deleteNotes(connection, 0));
    }

    private static void deleteNotes(Connection connection, int keptCount) throws SQLException {
        List<String> ids = Queries.queryStrings(
                connection, "SELECT item_id FROM fault_test_stock_expected_note ORDER BY random()");
        for (String id : ids.subList(Math.min(keptCount, ids.size()), ids.size())) {
            executeAll(
                    connection,
                    "DELETE FROM fault_test_stock_note WHERE item_id = " + id,
                    "DELETE FROM fault_test_stock_expected_note WHERE item_id = " + id);
        }
    }

    private boolean commitChange(Queries.ConnectionAction change) {
        try (Connection connection = database.connect()) {
            Queries.execute(connection, database.isSqlite() ? "BEGIN IMMEDIATE" : "BEGIN");
            change.run(connection);
            executeAll(connection, "UPDATE fault_test_stock_counter SET commit_count = commit_count + 1", "COMMIT");
            commitCount++;
            return true;
        } catch (SQLException e) {
            requireTransient(e);
            return false;
        }
    }

    private static void executeAll(Connection connection, String... statements) throws SQLException {
        for (String statement : statements) {
            Queries.execute(connection, statement);
        }
    }

    /** Checks one snapshot, and returns nothing after a transient error. */
    public synchronized Optional<CheckResult> checkSnapshot() {
        try (Connection connection = openSnapshot()) {
            StockSnapshot snapshot = StockSnapshot.read(connection);
            List<String> violations =
                    new ArrayList<>(snapshot.findViolations(model.computeSlice(snapshot.clock(), officeId)));
            if (previous != null) {
                violations.addAll(snapshot.findOlderItems(previous));
            }
            previous = snapshot;
            for (Map.Entry<String, String> check : QUERIES_BY_VIOLATION.entrySet()) {
                Queries.queryStrings(connection, check.getValue())
                        .forEach(row -> violations.add(check.getKey() + ": " + row));
            }
            long storedCount =
                    Long.parseLong(Queries.queryStrings(connection, "SELECT commit_count FROM fault_test_stock_counter")
                            .getFirst());
            if (storedCount < commitCount) {
                violations.add("only " + storedCount + " of " + commitCount + " local commits are left");
            }
            commitCount = storedCount;
            return Optional.of(new CheckResult(
                    snapshot.clock().version(),
                    List.copyOf(snapshot.exceptionStates().values()),
                    violations));
        } catch (SQLException e) {
            requireTransient(e);
            return Optional.empty();
        }
    }

    /** Returns whether {@code entries} of {@code parked list --json} name exactly the exceptions of the last snapshot. */
    public synchronized boolean matchesReport(List<JsonNode> entries) {
        Map<RowKey, String> states = new HashMap<>();
        entries.forEach(entry -> states.put(
                StockSnapshot.parseLabel(
                        entry.path("table").asText() + " " + entry.path("key").asText()),
                entry.path("state").asText()));
        return previous != null && states.equals(previous.exceptionStates());
    }

    private Connection openSnapshot() throws SQLException {
        Connection connection = database.connect();
        try {
            Queries.execute(connection, database.isSqlite() ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ");
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
        return connection;
    }

    private void requireTransient(SQLException failure) {
        if (database.isSqlite() ? failure.getErrorCode() != SQLITE_BUSY : !Queries.isTransient(failure)) {
            throw new IllegalStateException(
                    "The application at " + database.getTarget() + " failed: " + failure.getMessage(), failure);
        }
    }

    /** Runs {@code replaceFiles} with no connection open. The database may then have an earlier or another device's state. */
    public synchronized void replaceDatabase(Runnable replaceFiles) {
        replaceFiles.run();
        commitCount = 0;
        previous = null;
    }

    /** Forgets the last snapshot, because the office may return to older rows before the next. */
    public synchronized void forgetSnapshot() {
        previous = null;
    }
}
