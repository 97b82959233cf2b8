package dev.slicerelay.benchmark;

import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The measurements and run states that a fleet's machines exchange, as JSON rows in a second database on the source. */
record FleetRecords(Database database) {
    static final String DATABASE_NAME = "benchmark";

    private static final Duration TIMEOUT = Duration.ofHours(6);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    void createTable() {
        database.execute("CREATE TABLE record (name text NOT NULL, body bytea NOT NULL)");
    }

    void addRecord(String name, Object value) throws SQLException, IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Figures.JSON.writeValue(new GZIPOutputStream(body), value);
        try (Connection connection = database.connect()) {
            Queries.queryRows(
                    connection,
                    "INSERT INTO record VALUES (?, ?) RETURNING name",
                    row -> row.getString(1),
                    name,
                    body.toByteArray());
        }
    }

    void deleteRecords(String name) throws SQLException {
        try (Connection connection = database.connect()) {
            Queries.queryRows(
                    connection, "DELETE FROM record WHERE name = ? RETURNING name", row -> row.getString(1), name);
        }
    }

    /** Returns 0 also while the source is not reachable or not set up. */
    int countRecords(String name) {
        try (Connection connection = database.connect()) {
            return Queries.queryRows(
                            connection, "SELECT count(*) FROM record WHERE name = ?", row -> row.getInt(1), name)
                    .getFirst();
        } catch (SQLException e) {
            return 0;
        }
    }

    /** Waits for {@code count} records named {@code name}, and throws if one named {@code failureName} appears first. */
    <T> List<T> awaitRecords(String name, int count, Class<T> type, String failureName)
            throws SQLException, IOException {
        waitUntil(count + " records named " + name + " exist", () -> countRecords(name) >= count, failureName);
        return readRecords(name, type);
    }

    /** Waits for a record named {@code name} or {@code endName}, and returns whether the former exists. */
    boolean awaitEither(String name, String endName, String failureName) throws SQLException, IOException {
        waitUntil(
                "a record named " + name + " or " + endName + " exists",
                () -> countRecords(name) + countRecords(endName) > 0,
                failureName);
        return countRecords(name) > 0;
    }

    private void waitUntil(String description, BooleanSupplier condition, String failureName)
            throws SQLException, IOException {
        Polling.waitUntil(description, TIMEOUT, () -> {
            Polling.sleep(POLL_INTERVAL);
            return condition.getAsBoolean() || countRecords(failureName) > 0;
        });
        List<String> failures = readRecords(failureName, String.class);
        if (!failures.isEmpty()) {
            throw new IllegalStateException("another machine failed: " + failures.getFirst());
        }
    }

    <T> List<T> readRecords(String name, Class<T> type) throws SQLException, IOException {
        try (Connection connection = database.connect()) {
            List<T> values = new ArrayList<>();
            for (byte[] body : Queries.queryRows(
                    connection, "SELECT body FROM record WHERE name = ?", row -> row.getBytes(1), name)) {
                values.add(Figures.JSON.readValue(new GZIPInputStream(new ByteArrayInputStream(body)), type));
            }
            return values;
        }
    }
}
