package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.FeedThrottle;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.FeedMessage;
import dev.slicerelay.protocol.Message;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parent's end of one edge's connection: runs the {@link FeedProducer} on workers, as fast as the link and the edge accept its
 * records. The link's thread owns the state, and a worker owns the producer during a step.
 */
final class EdgeSession implements Link.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(EdgeSession.class);

    /** How long an unfinished update can continue after its connection has ended. */
    private static final long RESUME_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

    final String edgeName;

    private final EdgeHub hub;
    private final Supplier<EdgeOffices> offices;
    private final Link link;
    private final FeedThrottle throttle;
    private final AtomicBoolean isStepRequested = new AtomicBoolean();

    private @Nullable FeedStream stream;
    private volatile long streamId;

    /** Completes on the link's thread, after the last step's records were added to the stream. */
    private CompletableFuture<?> step = CompletableFuture.completedFuture(null);

    private boolean isStepRunning;
    private boolean isSubscribed;
    private boolean hasWork;
    private volatile boolean isClosed;

    EdgeSession(EdgeHub hub, String edgeName, Supplier<EdgeOffices> offices, Link link) {
        this.hub = hub;
        this.edgeName = edgeName;
        this.offices = offices;
        this.link = link;
        throttle = hub.createThrottle(link, () -> link.execute(this::continueFeed));
    }

    /** Any thread may call it. */
    long getStreamId() {
        return streamId;
    }

    /** A parent may have thousands of edges for one office each, so only their polls start their steps. Any thread may call it. */
    void requestStep() {
        if (!isClosed && offices.get().getIds().size() > 1 && !isStepRequested.getAndSet(true)) {
            link.execute(() -> {
                isStepRequested.set(false);
                hasWork = true;
                continueFeed();
            });
        }
    }

    /** Ends this session in favour of a newer one. Any thread may call it. */
    CompletableFuture<Optional<FeedStream>> takeStream() {
        CompletableFuture<Optional<FeedStream>> result = new CompletableFuture<>();
        link.execute(() -> {
            markClosed();
            link.close();
            runAfterStep(() -> result.complete(removeStream()));
        });
        return result;
    }

    /** Any thread may call it. */
    void releaseIfClosed() {
        if (isClosed) {
            link.execute(() -> runAfterStep(this::releaseStream));
        }
    }

    @Override
    public void onMessage(Message message) {
        if (message instanceof FeedMessage.Subscribe subscribe && !isSubscribed) {
            isSubscribed = true;
            Subscription subscription = Subscription.decodeState(subscribe.state());
            var _ = hub.takeStream(edgeName, subscribe.streamId())
                    .thenAccept(previous ->
                            link.execute(() -> startStream(previous, subscribe.consumedBytes(), subscription)));
        } else if (message instanceof FeedMessage.Poll poll && stream != null) {
            stream.producer.addPoll(poll.sentNanos());
            stream.acknowledgeBytes(poll.consumedBytes());
            // A parent that has lost its own source reports no progress, and its edge's offices may still change.
            hasWork = true;
            continueFeed();
        } else if (!isClosed) {
            throw new MalformedDataException("unexpected " + message.getClass().getSimpleName() + " from an edge");
        }
    }

    private void startStream(Optional<FeedStream> previous, long consumedBytes, Subscription subscription) {
        boolean continues = previous.isPresent()
                && previous.get().producer.canContinue(offices)
                && previous.get().tryRewind(consumedBytes);
        if (!continues) {
            previous.ifPresent(FeedStream::close);
        }
        FeedStream started = continues ? previous.orElseThrow() : hub.createStream(edgeName, subscription);
        if (isClosed) {
            started.close();
            return;
        }
        started.producer.setOffices(offices);
        stream = started;
        streamId = started.id;
        link.send(new FeedMessage.StreamStart(started.id));
        link.flush();
        hasWork = true;
        continueFeed();
    }

    @Override
    public void onWritable() {
        link.execute(this::continueFeed);
    }

    @Override
    public void onClosed() {
        link.execute(() -> {
            if (!isClosed) {
                markClosed();
                runAfterStep(this::suspendStream);
            }
        });
    }

    private void continueFeed() {
        FeedStream current = stream;
        if (isClosed || current == null) {
            return;
        }
        current.sendData(link, throttle);
        if (!hasWork && !isStepRunning && !current.hasUnsentData()) {
            throttle.endBurst();
        }
        if (hasWork && !isStepRunning && current.needsStep()) {
            hasWork = false;
            isStepRunning = true;
            step = CompletableFuture.supplyAsync(current.producer::runStep, hub.workers)
                    .handleAsync(
                            (result, failure) -> {
                                finishStep(current, result, failure);
                                return null;
                            },
                            link);
        }
    }

    private void finishStep(FeedStream current, FeedProducer.@Nullable Step result, @Nullable Throwable failure) {
        isStepRunning = false;
        if (result != null) {
            // A catch-up delays a whole region, so only a rebuild yields to the transfers to offices.
            if (result.isRebuild() != current.isRebuild()) {
                throttle.endBurst();
            }
            current.addStep(result);
            hasWork |= result.hasMore();
            link.execute(this::continueFeed);
            return;
        }
        if (!current.producer.isStoreClosed()) {
            LOG.warn(
                    "Closing the connection of edge {}: {}",
                    edgeName,
                    String.valueOf(requireNonNull(failure).getCause()));
            LOG.debug("Cause of the closed connection", failure);
        }
        markClosed();
        releaseStream();
        link.close();
    }

    private void markClosed() {
        isClosed = true;
        throttle.endBurst();
    }

    /** The session must be closed, so that no other step follows. */
    private void runAfterStep(Runnable task) {
        var _ = step.whenComplete((_, _) -> task.run());
    }

    private void suspendStream() {
        if (stream != null && stream.hasUnfinishedWork()) {
            link.schedule(this::releaseStream, RESUME_TIMEOUT_NANOS);
        } else {
            releaseStream();
        }
    }

    private void releaseStream() {
        removeStream().ifPresent(FeedStream::close);
    }

    private Optional<FeedStream> removeStream() {
        Optional<FeedStream> removed = Optional.ofNullable(stream);
        stream = null;
        hub.removeSession(this);
        return removed;
    }
}
