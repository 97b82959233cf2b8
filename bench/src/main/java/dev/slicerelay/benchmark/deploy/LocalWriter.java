package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.benchmark.measure.LocalWrite;
import dev.slicerelay.benchmark.measure.PeriodicTask;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** An office's own application, which commits rows to a local table with SQLite's default settings. */
final class LocalWriter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final int SQLITE_BUSY = 5;

    private final Connection connection;
    private final PeriodicTask task;

    LocalWriter(Database database, Consumer<LocalWrite> listener) throws SQLException {
        database.execute(
                "CREATE TABLE IF NOT EXISTS local_sale (id INTEGER PRIMARY KEY, sold_at TEXT, amount INTEGER)");
        connection = database.connect();
        executeStatement("PRAGMA busy_timeout = 5000");
        Duration initialDelay = Duration.ofMillis(ThreadLocalRandom.current().nextLong(INTERVAL.toMillis()));
        task = new PeriodicTask(() -> listener.accept(writeRow()), initialDelay, INTERVAL);
    }

    private LocalWrite writeRow() throws SQLException {
        long startMicros = Transaction.readClockMicros();
        boolean locked = acquireWriteLock();
        long waitMicros = Transaction.readClockMicros() - startMicros;
        if (locked) {
            executeStatement("INSERT INTO local_sale (sold_at, amount) VALUES (datetime(), abs(random() % 10000))");
            executeStatement("COMMIT");
        }
        return new LocalWrite(startMicros, waitMicros, Transaction.readClockMicros() - startMicros, !locked);
    }

    /** Returns false if the busy timeout expires. */
    private boolean acquireWriteLock() throws SQLException {
        try {
            executeStatement("BEGIN IMMEDIATE");
            return true;
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLITE_BUSY) {
                throw e;
            }
            return false;
        }
    }

    private void executeStatement(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws SQLException {
        try (connection) {
            task.close();
        }
    }
}
