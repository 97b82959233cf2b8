package dev.slicerelay.benchmark.peer;

import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/**
 * Polls the publisher's LSN that each subscription has applied. An advance is dated at the start of the last poll that
 * did not show it, so the resulting lag is a lower bound. Thread-safe.
 */
final class OriginMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final String QUERY = """
            SELECT split_part(subname, '_', 2)::int, (remote_lsn - '0/0')::bigint
            FROM pg_replication_origin_status JOIN pg_subscription ON external_id = 'pg_' || oid""";

    private final Map<Integer, List<DeliveryLog.Entry>> entriesByOffice = new HashMap<>();
    private final CompletableFuture<Void> poller;
    private volatile boolean closed;

    OriginMonitor(Database officeServer) {
        poller = CompletableFuture.runAsync(
                () -> pollOrigins(officeServer), Thread.ofPlatform().daemon()::start);
    }

    private void pollOrigins(Database officeServer) {
        try (Connection connection = officeServer.connect();
                PreparedStatement query = connection.prepareStatement(QUERY)) {
            long previousMicros = Transaction.readClockMicros();
            while (!closed) {
                long startMicros = Transaction.readClockMicros();
                try (ResultSet row = query.executeQuery()) {
                    while (row.next()) {
                        recordProgress(row.getInt(1), row.getLong(2), previousMicros);
                    }
                }
                previousMicros = startMicros;
                Polling.sleep(POLL_INTERVAL);
            }
        } catch (SQLException e) {
            throw new CompletionException(e);
        }
    }

    private synchronized void recordProgress(int office, long lsn, long micros) {
        List<DeliveryLog.Entry> entries = entriesByOffice.computeIfAbsent(office, _ -> new ArrayList<>());
        if (entries.isEmpty() || entries.getLast().horizon() < lsn) {
            entries.add(new DeliveryLog.Entry(lsn, micros, 0, 0, micros, null));
        }
    }

    /** Returns the number of offices that have applied {@code lsn}, and throws if polling has failed. */
    synchronized long countOfficesAt(long lsn) {
        if (poller.isDone()) {
            poller.join();
        }
        return entriesByOffice.values().stream()
                .filter(entries -> entries.getLast().horizon() >= lsn)
                .count();
    }

    synchronized Map<Integer, DeliveryLog> copyDeliveryLogs() {
        return entriesByOffice.entrySet().stream()
                .collect(
                        Collectors.toMap(Map.Entry::getKey, office -> new DeliveryLog(List.copyOf(office.getValue()))));
    }

    @Override
    public void close() {
        closed = true;
        poller.join();
    }
}
