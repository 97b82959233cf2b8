package dev.slicerelay.admin;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One relay's rows of {@code office_state}, and which of them are due to be written. Not thread-safe. */
final class SessionTable {
    private static final String STORE_OFFICES = Sql.getResource(SessionTable.class, "store-offices.sql");
    private static final long MIN_PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Routine progress costs the source at most 100 row updates a second, whatever the number of offices. */
    private static final long PROGRESS_INTERVAL_PER_OFFICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final String relay;
    private final Map<String, TrackedSession> sessions = new HashMap<>();

    private static final class TrackedSession {
        final String officeId;
        final long connectedNanos;
        long updatedNanos;
        boolean connected;
        boolean interrupted;
        SessionReport report = SessionReport.NONE;

        @Nullable
        SessionReport storedReport;

        long storedNanos;

        TrackedSession(String officeId, long connectedNanos) {
            this.officeId = officeId;
            this.connectedNanos = connectedNanos;
        }
    }

    SessionTable(String relay) {
        this.relay = relay;
    }

    /** Records the state of a session at the {@link System#nanoTime} {@code nanos}. */
    void updateSession(String officeId, SessionReport report, boolean connected, long nanos) {
        // A relay that has not admitted an office knows less about it than its previous relay does.
        if (report.phase() == SessionStatus.Phase.CONNECTING && report.error().isEmpty()) {
            return;
        }
        TrackedSession session = sessions.get(officeId);
        if (session == null || !session.connected) {
            session = new TrackedSession(officeId, nanos);
            sessions.put(officeId, session);
        }
        session.report = report;
        session.connected = connected;
        session.updatedNanos = nanos;
    }

    /** Marks the sessions that were not updated at {@code nanos} as disconnected. */
    void closeOtherSessions(long nanos, boolean relayServing) {
        for (TrackedSession session : sessions.values()) {
            session.connected &= session.updatedNanos == nanos;
            session.interrupted |= !session.connected && !relayServing;
        }
    }

    void markAllUnstored() {
        sessions.values().forEach(session -> session.storedReport = null);
    }

    /** Writes the due rows in one statement. {@code clockOffsetMicros} converts this process's clock to the source's. */
    void storeDueSessions(Connection connection, long awaitedHorizon, long clockOffsetMicros) throws SQLException {
        List<TrackedSession> due = sessions.values().stream()
                .filter(session -> isDue(session, awaitedHorizon))
                .toList();
        if (due.isEmpty()) {
            return;
        }
        Sql.executeUpdate(
                connection,
                STORE_OFFICES,
                relay,
                due.stream().map(session -> session.officeId).toArray(String[]::new),
                due.stream().map(session -> Json.formatValue(session.report)).toArray(String[]::new),
                due.stream().map(session -> session.connected).toArray(Boolean[]::new),
                due.stream().map(session -> session.interrupted).toArray(Boolean[]::new),
                due.stream()
                        .mapToLong(session -> session.connectedNanos / 1000 + clockOffsetMicros)
                        .toArray(),
                due.stream()
                        .mapToLong(session -> session.updatedNanos / 1000 + clockOffsetMicros)
                        .toArray());
        for (TrackedSession session : due) {
            session.storedReport = session.report;
            session.storedNanos = session.updatedNanos;
        }
        sessions.values().removeIf(session -> !session.connected);
    }

    private boolean isDue(TrackedSession session, long awaitedHorizon) {
        SessionReport stored = session.storedReport;
        if (stored == null || !session.connected || session.report.differsInState(stored)) {
            return true;
        }
        boolean reachedHorizon = stored.current().horizon() < awaitedHorizon
                && awaitedHorizon <= session.report.current().horizon();
        long intervalNanos =
                Math.max(MIN_PROGRESS_INTERVAL_NANOS, sessions.size() * PROGRESS_INTERVAL_PER_OFFICE_NANOS);
        return reachedHorizon
                || (session.updatedNanos - session.storedNanos >= intervalNanos && !session.report.equals(stored));
    }
}
