package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.LargeDelivery;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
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
 * Publishes the state of one relay or edge, and of its offices, to the source, where {@link FleetStatus} reads it. One thread writes
 * in batches and in autocommit mode, so a paused relay holds no lock. An idle relay updates one row every 10 seconds.
 */
public final class StatePublisher implements SessionObserver, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StatePublisher.class);
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final long MIN_POLL_INTERVAL_MILLIS = 10;

    /** A poll visits every session, so a pause in proportion keeps this thread under a tenth of a processor. */
    private static final int SESSIONS_PER_PAUSE_MILLI = 40;

    private static final long RETRY_INTERVAL_MILLIS = 1_000;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    private final StateStore.Opener opener;
    private final ExceptionQueue exceptions = new ExceptionQueue();
    private final DeliveryStatistics statistics = new DeliveryStatistics();
    private final MoveRecorder moves = new MoveRecorder();
    private final Map<String, SessionTable.Observation> closedSessions = new ConcurrentHashMap<>();
    private final Map<String, StateStore.RefusedRemoval> refusedRemovals = new ConcurrentHashMap<>();
    private final Semaphore wakeup = new Semaphore(0);
    private volatile boolean stopping;
    private volatile boolean closed;
    private volatile @Nullable Thread thread;

    // Owned by the publisher's thread.
    private final SessionTable sessions = new SessionTable(exceptions);
    private final RelayTable relayTable = new RelayTable(statistics);

    /** When each office's exception list was found to be lost. */
    private final Map<String, Long> lostListNanos = new HashMap<>();

    private PollListener pollListener = _ -> {};

    /** Receives a connection in autocommit mode. */
    @FunctionalInterface
    public interface PollListener {
        void onPoll(Connection connection) throws SQLException;
    }

    /** Creates the publisher of the relay that commands reach at {@code advertised}. */
    public StatePublisher(Source source, Endpoint advertised) {
        opener = work -> SourceStateStore.runWithConnection(
                source,
                connection -> work.runWork(new SourceStateStore(connection, advertised.toString(), pollListener)));
    }

    /** Creates the publisher of an edge. */
    public StatePublisher(ParentStateStore parent) {
        opener = parent::runWithStore;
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

    public void start(NodeOperations operations) {
        thread = Thread.ofPlatform().name("state-publisher").daemon().start(() -> runPublisher(operations));
    }

    public DeliveryStatistics getStatistics() {
        return statistics;
    }

    @Override
    public CompletableFuture<Void> storeExceptions(String key, Message.ExceptionPage page) {
        CompletableFuture<Void> stored = exceptions.addPage(key, page);
        wakeup.release();
        return stored;
    }

    @Override
    public void onSchemaCommitted(String key, long schemaHash, @Nullable Schema schema) {
        exceptions.setSchema(key, schemaHash, schema);
    }

    @Override
    public void onDelivered(long rowCount, long byteCount, long lagMillis) {
        statistics.recordDelivery(rowCount, byteCount, lagMillis);
    }

    @Override
    public void onLargeDelivery(LargeDelivery delivery) {
        moves.addDelivery(delivery);
    }

    @Override
    public void onRemovalRefused(String key, Position position, Position target, String removal) {
        refusedRemovals.put(key, new StateStore.RefusedRemoval(key, position, target.horizon(), removal));
        wakeup.release();
    }

    @Override
    public void onSessionClosed(SessionStatus status) {
        closedSessions.put(status.getKey(), new SessionTable.Observation(status, System.nanoTime()));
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

    private void runPublisher(NodeOperations operations) {
        try {
            while (!closed) {
                publishUntilFailure(operations);
                Thread.sleep(closed ? 0 : RETRY_INTERVAL_MILLIS);
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped before the final state was published");
        }
    }

    private void publishUntilFailure(NodeOperations operations) throws InterruptedException {
        try {
            opener.runWithStore(store -> publishUntilClosed(store, operations));
        } catch (IOException e) {
            // The edge reports the loss of its parent, and the parent its own failure.
            LOG.debug("Cannot publish the edge's state", e);
            relayTable.markUnstored();
        } catch (SQLException | RuntimeException e) {
            if (relayTable.isStored() || e instanceof RuntimeException) {
                // The message of a failed batch quotes its statement, with the values of rows.
                Throwable cause = e instanceof BatchUpdateException && e.getCause() != null ? e.getCause() : e;
                LOG.warn("Cannot publish the relay's state, will retry: {}", cause.getMessage());
            }
            relayTable.markUnstored();
        }
    }

    private void publishUntilClosed(StateStore store, NodeOperations operations)
            throws SQLException, IOException, InterruptedException {
        SourceClock clock = store.pollSource(0).clock();
        StateStore.EarlierState earlier = store.takeOverState();
        sessions.restoreSessions(earlier.offices(), clock);
        exceptions.discardLostLists(earlier.pageCounts()).forEach(key -> lostListNanos.put(key, System.nanoTime()));
        while (!closed) {
            clock = publishChanges(store, operations, clock, true);
            long pauseMillis = exceptions.isEmpty() ? sessions.size() / SESSIONS_PER_PAUSE_MILLI : 0;
            Thread.sleep(Math.max(MIN_POLL_INTERVAL_MILLIS, pauseMillis));
            boolean _ = wakeup.tryAcquire(exceptions.isEmpty() ? POLL_INTERVAL_MILLIS : 0, TimeUnit.MILLISECONDS);
            wakeup.drainPermits();
        }
        var _ = publishChanges(store, operations, clock, false);
    }

    /** Returns the clock of this poll. */
    private SourceClock publishChanges(
            StateStore store, NodeOperations operations, SourceClock previousClock, boolean running)
            throws SQLException, IOException {
        RelayOperations.RelayState state = operations.getState();
        StateStore.Poll poll = store.pollSource(state.position().horizon());
        SourceClock clock = poll.clock();
        if (clock.hasSteppedSince(previousClock)) {
            // Readers compute ages from the stored times.
            relayTable.markUnstored();
            sessions.markAllUnstored();
        }

        storePauses(store);
        exceptions.storeBatch(store);
        requestLostLists(operations);
        relayTable.storeRelayIfDue(
                store, state, operations.listWarnings(), poll.relayLagMillis(), poll.awaitedHorizon(), running);
        List<SessionTable.Observation> ended = List.copyOf(closedSessions.keySet()).stream()
                .map(key -> requireNonNull(closedSessions.remove(key)))
                .toList();
        List<SessionStatus> open = running ? operations.listSessions() : List.of();
        // Once a session's row shows that the office has applied a move, the move and its delivery are stored too.
        Ledger ledger = operations.findLedger().orElse(null);
        if (ledger != null) {
            moves.storeMoves(store, ledger, clock);
        }
        moves.storeDeliveries(store, clock);
        boolean closedByRelay =
                stopping || !state.ready() || !operations.getState().ready();
        if (!ended.isEmpty()) {
            // An office's next session continues from the stored row.
            sessions.closeSessions(store, ended, clock, closedByRelay);
            sessions.storeDueSessions(store, operations, poll.awaitedHorizon(), clock);
        }
        sessions.updateSessions(store, open, clock, closedByRelay);
        sessions.storeDueSessions(store, operations, poll.awaitedHorizon(), clock);
        return clock;
    }

    /** A request ends the session, and a relay admits no office until it is current with the restored source. */
    private void requestLostLists(NodeOperations operations) {
        operations.findConfirmedPosition().ifPresent(confirmed -> {
            for (String key : List.copyOf(lostListNanos.keySet())) {
                if (confirmed.asOfNanos() - requireNonNull(lostListNanos.get(key)) > 0) {
                    lostListNanos.remove(key);
                    operations.requestExceptionList(key);
                }
            }
        });
    }

    /** An office whose pause is lost reconnects, and its session then reports the removal again. */
    private void storePauses(StateStore store) throws SQLException, IOException {
        for (String key : List.copyOf(refusedRemovals.keySet())) {
            store.pauseForRemoval(requireNonNull(refusedRemovals.remove(key)));
        }
    }
}
