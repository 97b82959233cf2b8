package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.FeedMessage;
import dev.slicerelay.protocol.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parent's end of one edge's feed: runs the {@link FeedProducer} on workers, as fast as the link and the edge accept its records.
 * The link's thread owns the state, and a worker owns the producer during a step.
 */
final class EdgeSession implements Link.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(EdgeSession.class);

    /** What the edge may have received and not yet processed. */
    static final long MAX_UNCONSUMED_BYTES = 16 << 20;

    /** Other messages of the connection wait for at most this much of a large row. */
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    private final String edgeName;
    private final Link link;
    private final Executor workers;
    private final Function<Subscription, FeedProducer> producerFactory;
    private final Consumer<EdgeSession> closeHandler;
    private final AtomicBoolean isStepRequested = new AtomicBoolean();
    private final Deque<byte[]> unsentRecords = new ArrayDeque<>();

    private @Nullable FeedProducer producer;

    /** The number of bytes of the first unsent record that have been sent. */
    private int recordOffset;

    private long sentBytes;
    private long consumedBytes;
    private boolean hasWork;
    private boolean isStepRunning;
    private boolean isClosed;

    EdgeSession(
            String edgeName,
            Link link,
            Executor workers,
            Function<Subscription, FeedProducer> producerFactory,
            Consumer<EdgeSession> closeHandler) {
        this.edgeName = edgeName;
        this.link = link;
        this.workers = workers;
        this.producerFactory = producerFactory;
        this.closeHandler = closeHandler;
    }

    /** Any thread may call it. */
    void requestStep() {
        if (!isStepRequested.getAndSet(true)) {
            link.execute(() -> {
                isStepRequested.set(false);
                hasWork = true;
                continueFeed();
            });
        }
    }

    @Override
    public void onMessage(Message message) {
        if (message instanceof FeedMessage.Subscribe subscribe && producer == null) {
            producer = producerFactory.apply(Subscription.decodeState(subscribe.state()));
            hasWork = true;
        } else if (message instanceof FeedMessage.Poll poll && producer != null) {
            producer.addPoll(poll.sentNanos());
            // A parent that has lost its own source reports no progress, and its edge's offices may still change.
            hasWork = true;
            consumedBytes = poll.consumedBytes();
        } else {
            throw new MalformedDataException("unexpected " + message.getClass().getSimpleName() + " from an edge");
        }
        continueFeed();
    }

    @Override
    public void onWritable() {
        link.execute(this::continueFeed);
    }

    @Override
    public void onClosed() {
        link.execute(this::endSession);
    }

    private void continueFeed() {
        FeedProducer current = producer;
        if (isClosed || current == null) {
            return;
        }
        sendRecords();
        if (hasWork && !isStepRunning && unsentRecords.isEmpty()) {
            hasWork = false;
            isStepRunning = true;
            var _ = CompletableFuture.supplyAsync(current::runStep, workers)
                    .whenCompleteAsync((step, failure) -> finishStep(current, step, failure), link);
        }
    }

    private void sendRecords() {
        long previousBytes = sentBytes;
        while (!unsentRecords.isEmpty() && link.isWritable() && sentBytes - consumedBytes < MAX_UNCONSUMED_BYTES) {
            byte[] record = unsentRecords.element();
            int end = recordOffset + Math.min(MAX_MESSAGE_BYTES, record.length - recordOffset);
            link.send(new FeedMessage.Data(
                    end - recordOffset == record.length ? record : Arrays.copyOfRange(record, recordOffset, end),
                    end == record.length));
            sentBytes += (long) end - recordOffset;
            recordOffset = end == record.length ? 0 : end;
            if (recordOffset == 0) {
                unsentRecords.remove();
            }
        }
        if (sentBytes > previousBytes) {
            link.flush();
        }
    }

    private void finishStep(FeedProducer current, FeedProducer.@Nullable Step step, @Nullable Throwable failure) {
        isStepRunning = false;
        if (isClosed) {
            current.close();
        } else if (step != null) {
            unsentRecords.addAll(step.records());
            hasWork |= step.hasMore();
            continueFeed();
        } else {
            if (!current.isStoreClosed()) {
                LOG.warn(
                        "Closing the connection of edge {}: {}",
                        edgeName,
                        String.valueOf(requireNonNull(failure).getCause()));
                LOG.debug("Cause of the closed connection", failure);
            }
            endSession();
            link.close();
        }
    }

    private void endSession() {
        if (!isClosed) {
            isClosed = true;
            unsentRecords.clear();
            closeHandler.accept(this);
            if (producer != null && !isStepRunning) {
                producer.close();
            }
        }
    }
}
