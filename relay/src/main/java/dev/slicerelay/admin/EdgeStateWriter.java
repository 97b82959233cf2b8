package dev.slicerelay.admin;

import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the state that the edges of one central relay publish. One thread does that on one connection, which it holds only while there
 * are edges. As for a relay, the activity of that connection shows that they are up. Thread-safe.
 */
public final class EdgeStateWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EdgeStateWriter.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Source source;
    private final String centralRelay;
    private final Authenticator authenticator;
    private final Consumer<SourceProgress> progressListener;
    private final Thread thread =
            Thread.ofPlatform().name("edge-state-writer").daemon().unstarted(this::runWriter);

    /** Each edge's connection limits its unanswered requests. */
    private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();

    private final Set<ConnectedEdge> edges = ConcurrentHashMap.newKeySet();
    private final Semaphore wakeup = new Semaphore(0);
    private volatile boolean isProgressDue;

    // Owned by the writer's thread.
    private final Map<String, EdgeRows> rowsByName = new HashMap<>();
    private boolean hasFailed;

    @FunctionalInterface
    private interface Work {
        Object runWork(Connection connection, SourceClock clock) throws SQLException;
    }

    private record Task(Work work, CompletableFuture<Object> result) {}

    /** {@code progressListener} sends its argument to every edge, and must not block. */
    public EdgeStateWriter(
            Source source,
            Endpoint advertised,
            Authenticator authenticator,
            Consumer<SourceProgress> progressListener) {
        this.source = source;
        this.authenticator = authenticator;
        this.progressListener = progressListener;
        centralRelay = advertised.toString();
    }

    public void start() {
        thread.start();
    }

    public void addEdge(ConnectedEdge edge) {
        edges.add(edge);
        isProgressDue = true;
        wakeup.release();
    }

    /** See {@link EdgeRows#markDisconnected}. */
    public void removeEdge(ConnectedEdge edge, boolean isStopped) {
        var _ = submitWork((_, _) -> {
            Optional<EdgeRows> rows = findRows(edge);
            if (rows.isPresent()) {
                rowsByName.remove(edge.formatName());
                rows.get().markDisconnected(isStopped);
            }
            return "";
        });
        edges.remove(edge);
    }

    /** Returns the value to answer with. */
    public CompletableFuture<Object> submitRequest(ConnectedEdge edge, StateRequest request) {
        return submitWork((connection, clock) -> {
            if (request instanceof StateRequest.TakeOver) {
                rowsByName.put(
                        edge.formatName(), new EdgeRows(edge, connection, centralRelay, authenticator::hasDevice));
            }
            return findRows(edge)
                    .orElseThrow(
                            () -> new IllegalStateException("another connection has the name " + edge.formatName()))
                    .handleRequest(request, clock);
        });
    }

    /** Shows in {@code status} that {@code edge} has turned {@code device} away. */
    public void recordRefusal(ConnectedEdge edge, DeviceId device) {
        var _ = submitWork((_, _) -> {
            Optional<EdgeRows> rows = findRows(edge);
            if (rows.isPresent()) {
                rows.get().recordRefusal(device.formatKey());
            }
            return "";
        });
    }

    /** The edges count as down once the connection has closed. */
    @Override
    public void close() {
        thread.interrupt();
    }

    private Optional<EdgeRows> findRows(ConnectedEdge edge) {
        return Optional.ofNullable(rowsByName.get(edge.formatName()))
                .filter(rows -> rows.getEdge().equals(edge));
    }

    private CompletableFuture<Object> submitWork(Work work) {
        Task task = new Task(work, new CompletableFuture<>());
        tasks.add(task);
        return task.result;
    }

    private void runWriter() {
        try {
            while (true) {
                wakeup.drainPermits();
                if (edges.isEmpty()) {
                    wakeup.acquire();
                }
                writeUntilIdle();
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped writing the state of edges");
        }
    }

    private void writeUntilIdle() throws InterruptedException {
        try {
            SourceStateStore.runWithConnection(source, this::runTasks);
        } catch (SQLException | IOException | RuntimeException e) {
            if (!hasFailed && !Thread.currentThread().isInterrupted()) {
                // The message of a failed batch quotes its statement, with the values of rows.
                LOG.warn(
                        "Cannot publish the state of edges, will retry: {}",
                        (e instanceof BatchUpdateException && e.getCause() != null ? e.getCause() : e).getMessage());
            }
            hasFailed = true;
            rowsByName.clear();
            for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
                task.result.completeExceptionally(
                        new IllegalStateException("the central relay cannot reach the source"));
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private void runTasks(Connection connection) throws SQLException, InterruptedException {
        SourceStateStore store = new SourceStateStore(connection, centralRelay, _ -> {});
        long writerId = ThreadLocalRandom.current().nextLong();
        StateStore.Poll sent = null;
        while (!edges.isEmpty() || !tasks.isEmpty()) {
            StateStore.Poll poll = store.pollSource(0);
            hasFailed = false;
            if (sent == null
                    || isProgressDue
                    || poll.awaitedHorizon() != sent.awaitedHorizon()
                    || poll.clock().nowNanos() - sent.clock().nowNanos() >= PROGRESS_INTERVAL.toNanos()) {
                isProgressDue = false;
                sent = poll;
                progressListener.accept(new SourceProgress(
                        poll.clock().nowMicros(), poll.awaitedHorizon(), authenticator.getBatchNumber(), writerId));
            }
            for (EdgeRows rows : rowsByName.values()) {
                rows.followScope();
            }
            long deadlineNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
            for (long waitNanos = POLL_INTERVAL.toNanos();
                    waitNanos > 0;
                    waitNanos = deadlineNanos - System.nanoTime()) {
                Task task = tasks.poll(waitNanos, TimeUnit.NANOSECONDS);
                if (task != null) {
                    runTask(task, connection, poll.clock());
                }
            }
        }
    }

    /** What one edge has caused must not end the connection of the others. */
    private static void runTask(Task task, Connection connection, SourceClock clock) throws SQLException {
        try {
            task.result.complete(task.work.runWork(connection, clock));
        } catch (SQLException | RuntimeException e) {
            LOG.debug("Cannot store the state of an edge", e);
            task.result.completeExceptionally(
                    new IllegalStateException("the central relay has not stored the edge's state"));
            if (e instanceof SQLException failure && (connection.isClosed() || Source.isConnectionFailure(failure))) {
                throw failure;
            }
        }
    }
}
