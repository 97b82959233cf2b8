package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One relay's rows of {@code office_state}, and which of them are due to be written. Not thread-safe. */
final class SessionTable {
    private static final long MIN_PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Routine progress costs the source 100 row updates a second, as long as that keeps it within the interval below. */
    private static final long PROGRESS_INTERVAL_PER_OFFICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long TARGET_PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** It never costs more than 1,000 a second. */
    private static final long MIN_PROGRESS_INTERVAL_PER_OFFICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ExceptionQueue exceptions;
    private final ConfirmationLog confirmations = new ConfirmationLog();
    private final Map<String, TrackedSession> sessions = new HashMap<>();
    private long lastChangeCount;

    /** The status of a session at the {@link System#nanoTime} {@code nanos}. */
    record Observation(SessionStatus status, long nanos) {}

    SessionTable(ExceptionQueue exceptions) {
        this.exceptions = exceptions;
    }

    /** Takes over the closed {@code rows} that an earlier process or connection of this relay left. */
    void restoreSessions(List<PublishedState.OfficeRow> rows, SourceClock clock) {
        rows.forEach(row -> sessions.computeIfAbsent(row.id(), _ -> TrackedSession.restore(row, clock)));
        markAllUnstored();
    }

    /** Records the final status of sessions. */
    void closeSessions(StateStore store, List<Observation> closed, SourceClock clock, boolean byRelay)
            throws SQLException, IOException {
        // The end of a session can be reported after the start of the one that replaced it.
        List<Observation> latest = closed.stream()
                .filter(observation -> {
                    TrackedSession session = sessions.get(observation.status().getKey());
                    return session == null || !session.isConnected() || session.isContinuedBy(observation.status());
                })
                .toList();
        recordObservations(store, latest, clock).forEach(session -> session.markClosed(byRelay));
    }

    /** Records the status of the {@code open} sessions, and closes all others. */
    void updateSessions(StateStore store, List<SessionStatus> open, SourceClock clock, boolean byRelay)
            throws SQLException, IOException {
        long nanos = System.nanoTime();
        var _ = recordObservations(
                store,
                open.stream().map(status -> new Observation(status, nanos)).toList(),
                clock);
        for (TrackedSession session : sessions.values()) {
            if (session.isConnected() && session.getSeenNanos() != nanos) {
                session.markClosed(byRelay);
            }
        }
    }

    void markAllUnstored() {
        sessions.values().forEach(TrackedSession::markUnstored);
    }

    /** Brings each office's lag up to date, and writes the due rows in one statement. */
    void storeDueSessions(StateStore store, NodeOperations operations, long awaitedHorizon, SourceClock clock)
            throws SQLException, IOException {
        operations.findConfirmedPosition().ifPresent(confirmations::addConfirmation);
        sessions.values().forEach(session -> session.updateLag(confirmations, clock, operations));
        long changeCount = operations.getState().changeCount();
        sessions.values().forEach(session -> session.updateIdlePosition(operations, changeCount != lastChangeCount));
        lastChangeCount = changeCount;
        // The few offices that an operator is waiting for do not queue behind the many that are current.
        long intervalNanos = computeIntervalNanos(TrackedSession::isConnected);
        long behindIntervalNanos = computeIntervalNanos(session -> session.isConnected() && session.isBehind());
        List<TrackedSession> due = sessions.values().stream()
                .filter(session ->
                        session.isDue(awaitedHorizon, session.isBehind() ? behindIntervalNanos : intervalNanos))
                .toList();
        if (due.isEmpty()) {
            return;
        }
        store.storeSessions(due.stream()
                .map(session -> new StateStore.SessionRow(
                        session.getKey(),
                        session.getReport(),
                        session.isConnected(),
                        session.isInterrupted(),
                        session.getConnectedMicros(),
                        clock.toMicros(session.getSeenNanos())))
                .toList());
        due.forEach(TrackedSession::markStored);
    }

    private long computeIntervalNanos(Predicate<TrackedSession> isCounted) {
        return computeIntervalNanos(sessions.values().stream().filter(isCounted).count());
    }

    /** Returns how often the progress of each of {@code officeCount} offices is written. */
    static long computeIntervalNanos(long officeCount) {
        return Math.max(
                Math.clamp(
                        officeCount * PROGRESS_INTERVAL_PER_OFFICE_NANOS,
                        MIN_PROGRESS_INTERVAL_NANOS,
                        TARGET_PROGRESS_INTERVAL_NANOS),
                officeCount * MIN_PROGRESS_INTERVAL_PER_OFFICE_NANOS);
    }

    int size() {
        return sessions.size();
    }

    /** Returns the sessions that {@code observations} have opened or updated. */
    private List<TrackedSession> recordObservations(StateStore store, List<Observation> observations, SourceClock clock)
            throws SQLException, IOException {
        // A relay that has not admitted an office knows less about it than its previous relay does.
        List<Observation> informative = observations.stream()
                .filter(observation -> observation.status().phase() != SessionStatus.Phase.CONNECTING
                        || !observation.status().report().error().isEmpty())
                .toList();
        Map<String, Observation> opened = informative.stream()
                .filter(observation -> !isTracked(observation.status()))
                .collect(Collectors.toMap(observation -> observation.status().getKey(), observation -> observation));
        if (!opened.isEmpty()) {
            Map<String, Position> positions = new HashMap<>();
            opened.forEach((key, observation) ->
                    positions.put(key, observation.status().report().position()));
            Map<String, PublishedState.OfficeRow> previousRows = store.beginSessions(positions).stream()
                    .collect(Collectors.toMap(PublishedState.OfficeRow::id, row -> row));
            opened.forEach((key, observation) -> sessions.put(
                    key, TrackedSession.open(observation.status(), observation.nanos(), previousRows.get(key), clock)));
        }
        List<TrackedSession> updated = new ArrayList<>();
        for (Observation observation : informative) {
            String key = observation.status().getKey();
            TrackedSession session = requireNonNull(sessions.get(key));
            session.updateStatus(observation.status(), exceptions.getStoredList(key), observation.nanos());
            updated.add(session);
        }
        return updated;
    }

    private boolean isTracked(SessionStatus status) {
        TrackedSession session = sessions.get(status.getKey());
        return session != null && session.isContinuedBy(status);
    }
}
