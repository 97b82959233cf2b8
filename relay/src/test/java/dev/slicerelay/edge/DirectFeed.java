package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.FeedMessage;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A relay's replica and one edge, joined by a link without delay. The caller's thread runs their tasks, one at a time. */
public final class DirectFeed implements AutoCloseable {
    public final Replica parent;
    public final AssignedReplica edge;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final EdgeHub edgeHub;
    private ParentFeed feed;
    private final Map<String, Long> joinHorizons = new HashMap<>();
    private EdgeOffices offices = EdgeOffices.NONE;
    private Consumer<FeedMessage.Data> dataListener = _ -> {};
    private @Nullable End edgeEnd;
    private boolean isStepRunning;
    private long clockNanos;
    private long receivedBytes;
    private long parentNanos;
    private long edgeNanos;
    private long backgroundNanos;

    public DirectFeed(Path directory) {
        this(directory, AssignedReplica.DEFAULT_EARLY_ROW_COUNT);
    }

    DirectFeed(Path directory, int earlyRowCount) {
        parent =
                new Replica(directory.resolve("parent"), createHub(), createOptions(Runnable::run), Duration.ofDays(1));
        edge = new AssignedReplica(
                directory.resolve("edge"),
                createHub(),
                createOptions(task -> backgroundNanos += measureNanos(task)),
                Duration.ofDays(1),
                earlyRowCount);
        edgeHub = new EdgeHub(parent, () -> clockNanos, new SplittableRandom(1), this::submitParentTask);
        feed = createFeed();
    }

    /** The helpers that a step starts get threads of their own. */
    private void submitParentTask(Runnable task) {
        if (isStepRunning) {
            ForkJoinPool.commonPool().execute(task);
            return;
        }
        tasks.add(() -> {
            isStepRunning = true;
            parentNanos += measureNanos(task);
            isStepRunning = false;
        });
    }

    private static long measureNanos(Runnable task) {
        long startNanos = System.nanoTime();
        task.run();
        return System.nanoTime() - startNanos;
    }

    private LedgerOptions createOptions(Executor fileExecutor) {
        return new LedgerOptions(
                Duration.ofSeconds(45),
                Duration.ofDays(1),
                64 << 20,
                4096,
                128 << 10,
                512 << 20,
                2L << 30,
                fileExecutor,
                new SplittableRandom(1),
                () -> clockNanos);
    }

    private DeliveryHub createHub() {
        Executor executor = tasks::add;
        return new DeliveryHub(
                new DeliveryRuntime(
                        () -> clockNanos,
                        new SplittableRandom(1),
                        executor,
                        executor,
                        executor,
                        executor,
                        executor,
                        executor),
                DeliveryOptions.DEFAULT,
                new SessionObserver() {
                    @Override
                    public CompletableFuture<Void> storeExceptions(String officeId, Message.ExceptionPage page) {
                        throw new UnsupportedOperationException("no office connects");
                    }

                    @Override
                    public void onDelivered(long rowCount, long byteCount, long lagMillis) {}

                    @Override
                    public void onSessionClosed(SessionStatus status) {}
                });
    }

    public SliceStore getParentStore() {
        return requireNonNull(parent.getLoadedStore()).sliceStore();
    }

    public AssignedStore getEdgeStore() {
        return requireNonNull(edge.getPublished()).store();
    }

    /** Opens the parent's checkpoint from an earlier run, or returns false. */
    public boolean tryOpenParent(Definition definition) {
        if (parent.openCheckpoint(definition).equals(Position.NONE)) {
            return false;
        }
        parent.applyPolicy(DeliveryPolicy.UNRESTRICTED);
        confirmParent();
        parent.awaitCheckpoint();
        return true;
    }

    /** Commits the parent's load or batch at the next horizon. */
    public void commitBatch() {
        boolean isLoad = parent.getLoadedStore() == null;
        parent.commitBatch(
                new Position(1, isLoad ? 1 : getParentStore().getPosition().horizon() + 1, clockNanos / 1000));
        if (isLoad) {
            parent.applyPolicy(DeliveryPolicy.UNRESTRICTED);
        }
        confirmParent();
    }

    private void confirmParent() {
        parent.confirmCurrent(++clockNanos, new History(Map.of(1L, Long.MAX_VALUE), 0));
    }

    /** A new office joins at the parent's present horizon. */
    public void setOffices(Collection<String> ids) {
        setOffices(ids, getParentStore().getPosition().horizon());
    }

    public void setOffices(Collection<String> ids, long joinHorizon) {
        joinHorizons.keySet().retainAll(Set.copyOf(ids));
        ids.forEach(id -> joinHorizons.putIfAbsent(id, joinHorizon));
        offices = new EdgeOffices(joinHorizons);
    }

    public Set<String> getOffices() {
        return offices.getIds();
    }

    public void setDataListener(Consumer<FeedMessage.Data> listener) {
        dataListener = listener;
    }

    /** Replaces the connection, and loses what is in transit. */
    public void connect() {
        disconnect();
        End near = new End();
        End far = new End();
        near.peer = far;
        far.peer = near;
        near.listener = feed.openConnection(near);
        far.listener = edgeHub.openSession("edge", () -> offices, far);
        edgeEnd = near;
    }

    /** Disconnects the edge, and makes it forget its stream, as a new process does. It opens its checkpoint unless it {@code wipes}. */
    public void restartEdge(boolean wipes) {
        disconnect();
        runTasks(Long.MAX_VALUE);
        if (wipes) {
            edge.close();
        } else {
            edge.openCheckpoint();
        }
        feed = createFeed();
    }

    private ParentFeed createFeed() {
        return new ParentFeed(edge, task -> tasks.add(() -> edgeNanos += measureNanos(task)), () -> clockNanos);
    }

    public void disconnect() {
        if (edgeEnd != null) {
            edgeEnd.close();
        }
    }

    /** Runs up to {@code maxCount} tasks, and returns whether none is left. */
    public boolean runTasks(long maxCount) {
        for (long count = 0; count < maxCount && !tasks.isEmpty(); count++) {
            tasks.remove().run();
        }
        return tasks.isEmpty();
    }

    /** Lets time pass, and runs each timer once. */
    public void advanceClock(Duration duration) {
        clockNanos += duration.toNanos();
        tasks.addAll(timers);
        timers.clear();
        tasks.add(feed::maintainStore);
        confirmParent();
    }

    /** Lets time pass in which the edge receives nothing, and only maintains its store. */
    public void stallLink(Duration duration) {
        clockNanos += duration.toNanos();
        feed.maintainStore();
    }

    /** Runs both nodes until the edge is at the parent's position. It fails if the connection ends. */
    public void awaitEdge() {
        runTasks(Long.MAX_VALUE);
        for (int round = 0; !edge.getState().position().equals(getParentStore().getPosition()); round++) {
            if (round > 1000 || requireNonNull(edgeEnd).isClosed) {
                throw new AssertionError("the edge stays behind: " + edge.getState());
            }
            advanceClock(Duration.ofMillis(1));
            runTasks(Long.MAX_VALUE);
        }
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns the time that the parent has spent on this edge. */
    public long getParentNanos() {
        return parentNanos;
    }

    /** Returns the time of the edge's writer, without {@link #getBackgroundNanos}. */
    public long getEdgeNanos() {
        return edgeNanos - backgroundNanos;
    }

    /** Returns the time of the edge's membership log and compaction, for which a running edge has other threads. */
    public long getBackgroundNanos() {
        return backgroundNanos;
    }

    @Override
    public void close() {
        edge.close();
        parent.close();
    }

    private final class End implements Link {
        @Nullable
        End peer;

        Link.@Nullable Listener listener;
        boolean isClosed;

        @Override
        public void send(Message message) {
            tasks.add(() -> {
                if (!isClosed) {
                    if (message instanceof FeedMessage.Data data) {
                        receivedBytes += Integer.BYTES + (long) MessageCodec.encodeMessage(data).length;
                        dataListener.accept(data);
                    }
                    requireNonNull(requireNonNull(peer).listener).onMessage(message);
                }
            });
        }

        @Override
        public void flush() {}

        @Override
        public boolean isWritable() {
            return !isClosed;
        }

        @Override
        public long getProgressCount() {
            return 0;
        }

        @Override
        public long getReadCount() {
            return 0;
        }

        @Override
        public void setReading(boolean reading) {
            throw new UnsupportedOperationException("a feed never stops reading");
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            (delayNanos == 0 ? tasks : timers).add(task);
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                requireNonNull(listener).onClosed();
                requireNonNull(peer).close();
            }
        }
    }
}
