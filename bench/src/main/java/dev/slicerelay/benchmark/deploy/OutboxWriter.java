package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.benchmark.measure.OutboxWrite;
import dev.slicerelay.benchmark.measure.PeriodicTask;
import dev.slicerelay.finvale.OfficeWriteMix;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** A till that inserts writes into a SQLite office's outbox in an open loop, and observes their states. */
final class OutboxWriter implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int WAIT_PER_POLL_INTERVAL = 20;
    private static final Duration DECISION_TIMEOUT = Duration.ofMinutes(5);

    private final OfficeWriteMix mix;
    private final Consumer<OutboxWrite> listener;
    private final Connection connection;
    private final Queue<PendingWrite> pendingWrites = new ConcurrentLinkedQueue<>();
    private final PeriodicTask task;
    private long dueNanos;
    private long dataVersion;
    private boolean stopped;

    private record PendingWrite(String writeId, OfficeWriteMix.Write write, long commitMicros) {}

    private record Decision(boolean isApplied, String reason) {}

    OutboxWriter(Database database, OfficeWriteMix mix, Consumer<OutboxWrite> listener) throws SQLException {
        this.mix = mix;
        this.listener = listener;
        connection = database.connect();
        Queries.execute(connection, "PRAGMA busy_timeout = 60000");
        dueNanos = System.nanoTime() + mix.drawIntervalNanos();
        task = new PeriodicTask(Duration.ZERO, this::runStep);
    }

    /** Returns the delay until the next write or poll. Polls slow down with the wait, so that they take no cores from a move. */
    private synchronized Duration runStep() throws SQLException {
        if (!pendingWrites.isEmpty() && hasNewCommit()) {
            collectDecisions();
        }
        for (; !stopped && dueNanos - System.nanoTime() <= 0; dueNanos += mix.drawIntervalNanos()) {
            String writeId = UUID.randomUUID().toString();
            OfficeWriteMix.Write write = mix.drawWrite();
            try (PreparedStatement insert =
                    connection.prepareStatement("INSERT INTO slicerelay_outbox (write_id, operations) VALUES (?, ?)")) {
                insert.setString(1, writeId);
                insert.setString(2, write.operations());
                insert.execute();
            }
            pendingWrites.add(new PendingWrite(writeId, write, Transaction.readClockMicros()));
        }
        long delayNanos = stopped ? Long.MAX_VALUE : dueNanos - System.nanoTime();
        PendingWrite oldest = pendingWrites.peek();
        if (oldest != null) {
            long waitNanos = 1000 * (Transaction.readClockMicros() - oldest.commitMicros());
            delayNanos = Math.min(delayNanos, Math.max(POLL_INTERVAL.toNanos(), waitNanos / WAIT_PER_POLL_INTERVAL));
        }
        return Duration.ofNanos(delayNanos);
    }

    private boolean hasNewCommit() throws SQLException {
        long previousVersion = dataVersion;
        dataVersion = Queries.queryRows(connection, "PRAGMA data_version", row -> row.getLong(1))
                .getFirst();
        return dataVersion != previousVersion;
    }

    /** A device's writes are decided in order, so the search ends at the first pending one. */
    private void collectDecisions() throws SQLException {
        for (PendingWrite pending; (pending = pendingWrites.peek()) != null; pendingWrites.remove()) {
            List<Decision> decisions = Queries.queryRows(
                    connection,
                    "SELECT state = 'applied', coalesce(reason, '') FROM slicerelay_outbox WHERE write_id = ? AND state <> 'pending'",
                    row -> new Decision(row.getBoolean(1), row.getString(2)),
                    pending.writeId());
            if (decisions.isEmpty()) {
                return;
            }
            listener.accept(new OutboxWrite(
                    pending.commitMicros(),
                    Transaction.readClockMicros() - pending.commitMicros(),
                    pending.write().rowCount(),
                    pending.write().isOrder(),
                    decisions.getFirst().isApplied()
                            ? null
                            : decisions.getFirst().reason()));
        }
    }

    /** Waits until every write is decided, which needs a running office. */
    @Override
    public void close() throws SQLException {
        synchronized (this) {
            stopped = true;
        }
        try (connection;
                task) {
            Polling.waitUntil("every write of the office is decided", DECISION_TIMEOUT, pendingWrites::isEmpty);
        }
    }
}
