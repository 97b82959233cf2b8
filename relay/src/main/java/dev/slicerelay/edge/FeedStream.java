package dev.slicerelay.edge;

import dev.slicerelay.delivery.FeedThrottle;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.protocol.FeedMessage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * A {@link FeedProducer} and its output, which it keeps until the edge has processed it. The stream can therefore continue on another
 * connection. The thread of one {@link EdgeSession} at a time owns it.
 */
final class FeedStream implements AutoCloseable {
    /** What the edge may have received and not yet processed. */
    static final long MAX_UNCONSUMED_BYTES = 16 << 20;

    /** Other messages of the connection wait for at most this much of a large row. */
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

    final long id;
    final FeedProducer producer;

    private final Deque<FeedMessage.Data> unconsumed = new ArrayDeque<>();
    private final Deque<FeedMessage.Data> unsent = new ArrayDeque<>();
    private long consumedBytes;
    private long sentBytes;
    private long unsentBytes;

    /** What the edge has processed in about its last four polls. A pause of an office waits behind this much. */
    private long readAheadBytes;

    private boolean isRebuild;

    FeedStream(long id, FeedProducer producer) {
        this.id = id;
        this.producer = producer;
    }

    void addStep(FeedProducer.Step step) {
        isRebuild = step.isRebuild();
        step.records().forEach(this::addRecord);
    }

    boolean isRebuild() {
        return isRebuild;
    }

    private void addRecord(byte[] record) {
        unsentBytes += record.length;
        for (int start = 0; start < record.length; ) {
            int end = start + Math.min(MAX_MESSAGE_BYTES, record.length - start);
            unsent.add(new FeedMessage.Data(
                    end - start == record.length ? record : Arrays.copyOfRange(record, start, end),
                    end == record.length));
            start = end;
        }
    }

    boolean hasUnsentData() {
        return !unsent.isEmpty();
    }

    /** Returns whether the producer should run, so that it converts the next rows while the link sends the last. */
    boolean needsStep() {
        return unsentBytes <= Math.min(readAheadBytes, MAX_READ_AHEAD_BYTES);
    }

    /** Sends what {@code link}, the edge's credit and {@code throttle} allow. */
    void sendData(Link link, FeedThrottle throttle) {
        long previousBytes = sentBytes;
        while (!unsent.isEmpty()
                && link.isWritable()
                && sentBytes - consumedBytes < MAX_UNCONSUMED_BYTES
                && throttle.tryAcquireBytes(unsent.element().bytes().length, isRebuild)) {
            unconsumed.add(unsent.remove());
            sentBytes += unconsumed.getLast().bytes().length;
            unsentBytes -= unconsumed.getLast().bytes().length;
            link.send(unconsumed.getLast());
        }
        if (sentBytes > previousBytes) {
            link.flush();
        }
    }

    void acknowledgeBytes(long totalBytes) {
        long previousBytes = consumedBytes;
        while (!unconsumed.isEmpty() && consumedBytes + unconsumed.element().bytes().length <= totalBytes) {
            consumedBytes += unconsumed.remove().bytes().length;
        }
        readAheadBytes = readAheadBytes * 3 / 4 + consumedBytes - previousBytes;
    }

    /** Makes the stream continue after {@code totalBytes}, or returns false if no retained message starts there. */
    boolean tryRewind(long totalBytes) {
        acknowledgeBytes(totalBytes);
        while (!unconsumed.isEmpty()) {
            unsent.addFirst(unconsumed.removeLast());
        }
        unsentBytes += sentBytes - consumedBytes;
        sentBytes = consumedBytes;
        return consumedBytes == totalBytes;
    }

    /** Returns whether a new stream might have to repeat much. No step may be running. */
    boolean hasUnfinishedWork() {
        return producer.isInUpdate() || hasUnsentData() || sentBytes - consumedBytes > MAX_MESSAGE_BYTES;
    }

    @Override
    public void close() {
        producer.close();
    }
}
