package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.PauseStore;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.source.LocalCommits;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the state of one relay and its offices to the source, where {@link FleetStatus} reads it. One thread writes
 * in batches and in autocommit mode, so a paused relay holds no lock. An idle relay updates one row every 10 seconds.
 */
public final class StatePublisher implements SessionObserver, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StatePublisher.class);
    private static final String POLL_SOURCE = Sql.getResource(StatePublisher.class, "poll-source.sql");
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final long MIN_POLL_INTERVAL_MILLIS = 10;

    /** A poll visits every session, so a pause in proportion keeps this thread under a tenth of a processor. */
    private static final int SESSIONS_PER_PAUSE_MILLI = 40;

    private static final long RETRY_INTERVAL_MILLIS = 1_000;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);
    private static final int NETWORK_TIMEOUT_MILLIS = 10_000;

    private final Source source;
    private final String relay;
    private final ExceptionQueue exceptions;
    private final DeliveryStatistics statistics = new DeliveryStatistics();
    private final Map<String, SessionTable.Observation> closedSessions = new ConcurrentHashMap<>();
    private final Map<String, RefusedRemoval> refusedRemovals = new ConcurrentHashMap<>();
    private final Semaphore wakeup = new Semaphore(0);
    private volatile boolean stopping;
    private volatile boolean closed;
    private volatile @Nullable Thread thread;

    // Owned by the publisher's thread.
    private final SessionTable sessions;
    private final RelayTable relayTable;

    /** When each office's exception list was found to be lost. */
    private final Map<String, Long> lostListNanos = new HashMap<>();

    private PollListener pollListener = _ -> {};

    /** Receives a connection in autocommit mode. */
    @FunctionalInterface
    public interface PollListener {
        void onPoll(Connection connection) throws SQLException;
    }

    private record RefusedRemoval(Position position, long targetHorizon, String description) {}

    private record SourcePoll(SourceClock clock, long awaitedHorizon, long relayLagMillis) {}

    /** Creates the publisher of the relay that commands reach at {@code advertised}. */
    public StatePublisher(Source source, Endpoint advertised) {
        this.source = source;
        relay = advertised.toString();
        exceptions = new ExceptionQueue(relay);
        sessions = new SessionTable(relay, exceptions);
        relayTable = new RelayTable(relay, statistics);
    }

    /** Deletes the published state that a copy of the source has of the original's relays and offices. */
    public static void clearState(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            Sql.executeUpdate(connection, Sql.getResource(StatePublisher.class, "clear-state.sql"));
        }
    }

    /** Sets an action that shares the publisher's connection, and runs at each poll. The call precedes {@link #start}. */
    public void setPollListener(PollListener listener) {
        pollListener = listener;
    }

    public void start(RelayOperations operations) {
        thread = Thread.ofPlatform().name("state-publisher").daemon().start(() -> runPublisher(operations));
    }

    public DeliveryStatistics getStatistics() {
        return statistics;
    }

    @Override
    public CompletableFuture<Void> storeExceptions(String officeId, Message.ExceptionPage page) {
        CompletableFuture<Void> stored = exceptions.addPage(officeId, page);
        wakeup.release();
        return stored;
    }

    @Override
    public void onSchemaCommitted(String officeId, long schemaHash, @Nullable Schema schema) {
        exceptions.setSchema(officeId, schemaHash, schema);
    }

    @Override
    public void onDelivered(long rowCount, long byteCount, long lagMillis) {
        statistics.recordDelivery(rowCount, byteCount, lagMillis);
    }

    @Override
    public void onRemovalRefused(String officeId, Position position, Position target, String removal) {
        refusedRemovals.put(officeId, new RefusedRemoval(position, target.horizon(), removal));
        wakeup.release();
    }

    @Override
    public void onSessionClosed(SessionStatus status) {
        closedSessions.put(status.officeId(), new SessionTable.Observation(status, System.nanoTime()));
        wakeup.release();
    }

    /** Attributes the sessions that close from now on to the relay's shutdown. */
    public void beginShutdown() {
        stopping = true;
    }

    /** Publishes that the relay has stopped, if the source answers promptly. */
    @Override
    public void close() {
        closed = true;
        wakeup.release();
        Thread started = thread;
        try {
            if (started != null && !started.join(CLOSE_TIMEOUT)) {
                started.interrupt();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runPublisher(RelayOperations operations) {
        try {
            while (!closed) {
                publishUntilFailure(operations);
                Thread.sleep(closed ? 0 : RETRY_INTERVAL_MILLIS);
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped before the final state was published");
        }
    }

    private void publishUntilFailure(RelayOperations operations) throws InterruptedException {
        try (Connection connection = source.openConnection();
                LocalCommits _ = LocalCommits.openScope(connection)) {
            connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
            Sql.executeUpdate(connection, Sql.getResource(StatePublisher.class, "prune-state.sql"));
            SourceClock clock = pollSource(connection, 0).clock();
            sessions.restoreSessions(connection, clock);
            exceptions.discardLostLists(connection).forEach(id -> lostListNanos.put(id, System.nanoTime()));
            while (!closed) {
                clock = publishChanges(connection, operations, clock, true);
                long pauseMillis = exceptions.isEmpty() ? sessions.size() / SESSIONS_PER_PAUSE_MILLI : 0;
                Thread.sleep(Math.max(MIN_POLL_INTERVAL_MILLIS, pauseMillis));
                boolean _ = wakeup.tryAcquire(exceptions.isEmpty() ? POLL_INTERVAL_MILLIS : 0, TimeUnit.MILLISECONDS);
                wakeup.drainPermits();
            }
            var _ = publishChanges(connection, operations, clock, false);
        } catch (SQLException | RuntimeException e) {
            if (relayTable.isStored() || e instanceof RuntimeException) {
                // The message of a failed batch quotes its statement, with the values of rows.
                Throwable cause = e instanceof BatchUpdateException && e.getCause() != null ? e.getCause() : e;
                LOG.warn("Cannot publish the relay's state, will retry: {}", cause.getMessage());
            }
            relayTable.markUnstored();
        }
    }

    /** Returns the clock of this poll. */
    private SourceClock publishChanges(
            Connection connection, RelayOperations operations, SourceClock previousClock, boolean running)
            throws SQLException {
        RelayOperations.RelayState state = operations.getState();
        SourcePoll poll = pollSource(connection, state.position().horizon());
        SourceClock clock = poll.clock();
        if (clock.hasSteppedSince(previousClock)) {
            // Readers compute ages from the stored times.
            relayTable.markUnstored();
            sessions.markAllUnstored();
        }
        pollListener.onPoll(connection);
        storePauses(connection);
        exceptions.storeBatch(connection);
        requestLostLists(operations);
        relayTable.storeRelayIfDue(
                connection, state, operations.listWarnings(), poll.relayLagMillis(), poll.awaitedHorizon(), running);
        List<SessionTable.Observation> ended = List.copyOf(closedSessions.keySet()).stream()
                .map(officeId -> requireNonNull(closedSessions.remove(officeId)))
                .toList();
        List<SessionStatus> open = running ? operations.listSessions() : List.of();
        boolean closedByRelay =
                stopping || !state.ready() || !operations.getState().ready();
        if (!ended.isEmpty()) {
            // An office's next session continues from the stored row.
            sessions.closeSessions(connection, ended, clock, closedByRelay);
            sessions.storeDueSessions(connection, operations, poll.awaitedHorizon(), clock);
        }
        sessions.updateSessions(connection, open, clock, closedByRelay);
        sessions.storeDueSessions(connection, operations, poll.awaitedHorizon(), clock);
        return clock;
    }

    /** A request ends the session, and a relay admits no office until it is current with the restored source. */
    private void requestLostLists(RelayOperations operations) {
        operations.findConfirmedPosition().ifPresent(confirmed -> {
            for (String officeId : List.copyOf(lostListNanos.keySet())) {
                if (confirmed.asOfNanos() - requireNonNull(lostListNanos.get(officeId)) > 0) {
                    lostListNanos.remove(officeId);
                    operations.requestExceptionList(officeId);
                }
            }
        });
    }

    /** An office whose pause is lost reconnects, and its session then reports the removal again. */
    private void storePauses(Connection connection) throws SQLException {
        for (String officeId : List.copyOf(refusedRemovals.keySet())) {
            RefusedRemoval removal = requireNonNull(refusedRemovals.remove(officeId));
            PauseStore.pauseForRemoval(
                    connection, officeId, removal.position(), removal.targetHorizon(), removal.description());
        }
    }

    private static SourcePoll pollSource(Connection connection, long relayHorizon) throws SQLException {
        return Sql.queryOneRow(
                connection,
                POLL_SOURCE,
                row -> new SourcePoll(
                        new SourceClock(row.getLong(1), System.nanoTime()), row.getLong(2), row.getLong(3)),
                relayHorizon);
    }
}
