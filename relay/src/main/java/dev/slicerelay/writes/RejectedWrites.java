package dev.slicerelay.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import dev.slicerelay.writes.WriteSession.UnavailableException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, retries and discards rejected writes, directly at the source. Not thread-safe. */
public final class RejectedWrites implements AutoCloseable {
    private static final int PAGE_SIZE = 100;
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LOCK_RETRY_DELAY = Duration.ofMillis(20);

    private final Source source;
    private final WriteSession session;

    /** Receives one write. */
    @FunctionalInterface
    public interface Visitor {
        void visitWrite(RejectedWrite write) throws SQLException, InterruptedException;
    }

    public RejectedWrites(Source source) {
        this.source = source;
        session = new WriteSession(source, new SourceRules.Cache(source), SliceHistory.EMPTY, Lane.SLOW);
    }

    /** Returns the number of rejected writes of each device that has one. */
    public static Map<DeviceId, Long> countByDevice(Connection connection) throws SQLException {
        Map<DeviceId, Long> counts = new HashMap<>();
        if (SourceFormat.readFormat(connection).isAtLeast(SourceFormat.V7)) {
            Sql.queryRows(
                            connection,
                            Sql.getResource(RejectedWrites.class, "count-rejected-writes.sql"),
                            row -> Map.entry(new DeviceId(row.getString(1), row.getString(2)), row.getLong(3)))
                    .forEach(count -> counts.put(count.getKey(), count.getValue()));
        }
        return counts;
    }

    /** Returns the warning for a result of {@link #countByDevice}, unless that is empty. */
    public static Optional<Warning> createWarning(Map<DeviceId, Long> counts) {
        return counts.values().stream()
                .reduce(Long::sum)
                .map(
                        total -> new Warning(
                                Warning.Kind.WRITES_REJECTED,
                                "The source has rejected " + total
                                        + " of the offices' writes. Run \"slicerelay writes list\", and retry or discard them."));
    }

    /** Visits the writes in the order of their first rejection. A null {@code officeId} or {@code device} matches any. */
    public void visitWrites(@Nullable String officeId, @Nullable String device, Visitor visitor)
            throws SQLException, InterruptedException {
        Installation.requireInstalled(source);
        if (!source.getFormat().isAtLeast(SourceFormat.V7)) {
            return;
        }
        List<RejectedWrite> page = readPage(officeId, device, Long.MIN_VALUE, new UUID(0, 0));
        while (!page.isEmpty()) {
            for (RejectedWrite write : page) {
                visitor.visitWrite(write);
            }
            page = readPage(
                    officeId, device, page.getLast().number(), page.getLast().key());
        }
    }

    private List<RejectedWrite> readPage(@Nullable String officeId, @Nullable String device, long number, UUID key)
            throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.queryRows(
                    connection,
                    WriteLog.getSql("read-rejected-writes.sql"),
                    RejectedWrites::readWrite,
                    officeId,
                    device,
                    number,
                    key.toString(),
                    PAGE_SIZE);
        }
    }

    private static RejectedWrite readWrite(ResultSet row) throws SQLException {
        Long[] position = (Long[]) row.getArray("position").getArray();
        List<Long> nonces = List.of((Long[]) row.getArray("nonces").getArray());
        byte[] lostResult = row.getBytes("lost_result");
        return new RejectedWrite(
                row.getObject("write_key", UUID.class),
                row.getLong("number"),
                Instant.EPOCH.plus(row.getLong("rejected_micros"), ChronoUnit.MICROS),
                row.getString("office_id"),
                row.getString("device"),
                new OfficeWrite(
                        new String(row.getBytes("write_id"), UTF_8),
                        nonces.getFirst(),
                        new Position(position[0], position[1], position[2]),
                        row.getLong("names_id"),
                        new String(row.getBytes("operations"), UTF_8),
                        row.getLong("byte_count"),
                        lostResult == null ? null : new String(lostResult, UTF_8)),
                nonces,
                Cause.fromCode(row.getString("cause")),
                row.getString("reason"),
                row.getString("server_message"),
                Stream.of((String[]) row.getArray("waived_causes").getArray())
                        .map(Cause::fromCode)
                        .collect(Collectors.toSet()),
                Set.of((Integer[]) row.getArray("disproven_operations").getArray()));
    }

    /** Decides {@code write} again, and returns it with its new rejection, or nothing if it is no longer rejected. */
    public Optional<RejectedWrite> retryWrite(RejectedWrite write) throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
        while (true) {
            DeviceBatch batch = DeviceBatch.createRetry(write);
            try {
                if (session.decideWrites(List.of(batch)) != null && batch.decidedCount > 0) {
                    return findWrite(write.key());
                }
            } catch (UnavailableException e) {
                throw new ConfigurationException(String.valueOf(e.getMessage()), e);
            }
            awaitLock(write, deadlineNanos);
        }
    }

    private Optional<RejectedWrite> findWrite(UUID key) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.queryFirstRow(
                    connection,
                    "SELECT *, slicerelay.to_micros(rejected_at) AS rejected_micros FROM slicerelay.rejected_write WHERE write_key = ?",
                    RejectedWrites::readWrite,
                    key);
        }
    }

    /** Removes {@code write} from the source and from its outbox. Returns false if it is no longer rejected. */
    public boolean discardWrite(RejectedWrite write) throws SQLException, InterruptedException {
        long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
        try (Connection connection = source.getConnection()) {
            try {
                while (true) {
                    WriteLog log =
                            WriteLog.beginTransaction(connection, List.of(write.getDevice()), List.of(write.key()));
                    if (log.hasLock(write.getDevice())) {
                        return discardWrite(log, write);
                    }
                    Sql.executeScript(connection, "ROLLBACK");
                    awaitLock(write, deadlineNanos);
                }
            } catch (SQLException e) {
                if (!connection.isClosed()) {
                    Sql.executeScript(connection, "ROLLBACK");
                }
                throw e;
            }
        }
    }

    private static boolean discardWrite(WriteLog log, RejectedWrite write) throws SQLException {
        LogEntry entry = log.findEntry(write.key());
        boolean isRejected = entry != null && entry.state() == LogEntry.State.REJECTED;
        if (entry != null && isRejected) {
            log.putEntry(entry.markDiscarded());
            log.deleteRejectedWrite(write.key());
            write.nonces().forEach(nonce -> log.addReceipt(write.getDevice(), nonce, entry.markDiscarded()));
        }
        log.commitTransaction(null);
        return isRejected;
    }

    private static void awaitLock(RejectedWrite write, long deadlineNanos) throws SQLException, InterruptedException {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new SQLException(
                    "the write " + Rejection.quoteText(write.write().writeId()) + " of office " + write.officeId()
                            + " has waited " + LOCK_TIMEOUT.toSeconds()
                            + " s for a lock, and stays rejected; try again",
                    SqlStates.LOCK_NOT_AVAILABLE);
        }
        Thread.sleep(LOCK_RETRY_DELAY);
    }

    @Override
    public void close() {
        session.close();
    }
}
