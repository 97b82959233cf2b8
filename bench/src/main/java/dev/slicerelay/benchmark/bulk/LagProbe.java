package dev.slicerelay.benchmark.bulk;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Increments {@code probe.version} at the source every 50 ms, and measures how long an office takes to show each value. */
final class LagProbe implements AutoCloseable {
    private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    private final AtomicLong maxLagNanos = new AtomicLong();
    private final CompletableFuture<Void> task;
    private volatile long visibleCommitNanos = System.nanoTime();
    private volatile boolean isClosed;

    private record Update(long version, long commitNanos) {}

    LagProbe(Database source, Database office) {
        task = CompletableFuture.runAsync(
                () -> probeOffice(source, office), Thread.ofPlatform().daemon()::start);
    }

    /** Waits until the office has an update from after this call. Returns the longest lag since the previous call. */
    Duration takeMaxLag() {
        long startNanos = System.nanoTime();
        Polling.waitUntil(
                "the office has the probe's update", TIMEOUT, () -> task.isDone() || visibleCommitNanos > startNanos);
        if (task.isDone()) {
            task.join();
        }
        return Duration.ofNanos(maxLagNanos.getAndSet(0));
    }

    private void probeOffice(Database source, Database office) {
        Queue<Update> pending = new ArrayDeque<>();
        try (Connection writer = source.connect();
                Connection reader = office.connect()) {
            for (long lastCommitNanos = System.nanoTime(); !isClosed; Polling.sleep(POLL_INTERVAL)) {
                if (System.nanoTime() - lastCommitNanos >= UPDATE_INTERVAL_NANOS) {
                    long version = queryVersion(writer, "UPDATE probe SET version = version + 1 RETURNING version");
                    lastCommitNanos = System.nanoTime();
                    pending.add(new Update(version, lastCommitNanos));
                }
                long visibleVersion = queryVersion(reader, "SELECT version FROM probe");
                while (!pending.isEmpty() && pending.element().version() <= visibleVersion) {
                    long commitNanos = pending.remove().commitNanos();
                    maxLagNanos.accumulateAndGet(System.nanoTime() - commitNanos, Math::max);
                    visibleCommitNanos = commitNanos;
                }
            }
        } catch (SQLException e) {
            throw new IllegalStateException("the lag probe failed", e);
        }
    }

    private static long queryVersion(Connection connection, String sql) throws SQLException {
        return Queries.queryRows(connection, sql, row -> row.getLong(1)).getFirst();
    }

    @Override
    public void close() {
        isClosed = true;
        task.join();
    }
}
