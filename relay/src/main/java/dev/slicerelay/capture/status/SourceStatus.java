package dev.slicerelay.capture.status;

import dev.slicerelay.capture.History;
import dev.slicerelay.capture.horizon.Compilations;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.RestoreGuard;
import dev.slicerelay.capture.horizon.RestoreMarker;
import dev.slicerelay.capture.trigger.Triggers;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The state of capture, read from the source alone.
 *
 * @param latestHorizon {@link Position#NONE} if there is none
 * @param journalAge the age of the oldest stored horizon or of the oldest used segment, or zero if the journal is empty
 * @param pendingChanges whether a change has committed after {@code latestHorizon}
 * @param oldestTransaction the oldest open transaction that writes or pins the journal, of those that this role may see
 * @param blockedReason why no horizon can be appended, with the fix
 */
public record SourceStatus(
        Position latestHorizon,
        long journalBytes,
        Duration journalAge,
        boolean pendingChanges,
        @Nullable OpenTransaction oldestTransaction,
        @Nullable String blockedReason,
        History history) {

    private static final int RECORDING_ATTEMPT_COUNT = 8;
    private static final Duration RECORDING_POLL_INTERVAL = Duration.ofMillis(250);

    /** An open transaction. A prepared one has the {@code pid} 0. */
    public record OpenTransaction(int pid, Duration age) {}

    public static SourceStatus read(Source source) throws SQLException {
        String blockedReason = findBlockedReason(source);
        try (Connection connection = source.getConnection()) {
            History history = Installation.readHistory(connection);
            return Sql.queryOneRow(
                    connection,
                    Sql.getResource(SourceStatus.class, "read-status.sql"),
                    row -> new SourceStatus(
                            new Position(row.getLong(1), row.getLong(2), row.getLong(3)),
                            row.getLong("journal_bytes"),
                            readDuration(row, "journal_age_micros"),
                            row.getBoolean("pending_changes"),
                            row.getObject("pid") == null
                                    ? null
                                    : new OpenTransaction(
                                            row.getInt("pid"), readDuration(row, "transaction_age_micros")),
                            blockedReason,
                            history));
        }
    }

    private static Duration readDuration(ResultSet row, String label) throws SQLException {
        return Duration.of(Math.max(0, row.getLong(label)), ChronoUnit.MICROS);
    }

    /** A relay records an ordinary migration within a moment. */
    private static boolean awaitRecordedCatalog(Source source) throws SQLException {
        for (int attempt = 0; attempt < RECORDING_ATTEMPT_COUNT; attempt++) {
            LockSupport.parkNanos(RECORDING_POLL_INTERVAL.toNanos());
            try (Connection connection = source.getConnection()) {
                if (Horizons.readCandidate(connection).isPresent()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Uses one connection at a time, because a pooler may have only one backend. */
    private static @Nullable String findBlockedReason(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            Installation.readRules(connection);
            if (Horizons.readCandidate(connection).isPresent()) {
                return null;
            }
        }
        if (source.isRestricted()) {
            return awaitRecordedCatalog(source)
                    ? null
                    : "the source's schema, rules or server has changed, and no relay has been able to follow; for the cause, run status as the role that installed slicerelay";
        }
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(source)) {
            Installation.requireSameOrigin(snapshot);
            RestoreMarker.requireMarker(snapshot);
            Installation.StoredRules rules = Installation.readRules(snapshot);
            Compilations compilations = Compilations.compileRules(snapshot);
            var _ = RestoreGuard.checkCatalog(snapshot, compilations, rules.bindings());
            List<String> tables = Triggers.findUncapturedTables(
                    snapshot, compilations.getTarget().getRelationIds(), false);
            return tables.isEmpty()
                    ? null
                    : "the capture trigger of " + String.join(", ", tables)
                            + " is missing or disabled; a running relay repairs it once the open transactions on the table have ended";
        } catch (ConfigurationException e) {
            return e.getMessage();
        }
    }
}
