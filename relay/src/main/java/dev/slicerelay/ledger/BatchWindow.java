package dev.slicerelay.ledger;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent batches, from which connected offices are served, and the pins that keep old versions readable.
 *
 * <p>This object's monitor guards the mutable state. Only the capture thread appends and evicts.
 */
final class BatchWindow {
    private static final long MAX_BYTE_COUNT = 512L << 20;

    private final long retentionNanos;
    private final Map<Long, Batch> batches = new HashMap<>();
    private final TreeMap<Long, Integer> graphPins = new TreeMap<>();
    private final TreeMap<Long, Integer> imagePins = new TreeMap<>();
    private Batch oldest;
    private volatile Batch head;
    private long byteCount;

    BatchWindow(Batch first, Duration retention) {
        retentionNanos = retention.toNanos();
        oldest = first;
        head = first;
        batches.put(first.getPosition().horizon(), first);
    }

    /** The oldest horizons at which the key graph and the row images must stay readable. */
    record Bounds(long graphHorizon, long imageHorizon) {}

    Batch getHead() {
        return head;
    }

    synchronized void appendBatch(Batch batch) {
        batches.put(batch.getPosition().horizon(), batch);
        byteCount += batch.getByteCount();
        head.setNext(batch);
        head = batch;
    }

    synchronized @Nullable Batch findBatch(long horizon) {
        return batches.get(horizon);
    }

    /** Pins {@code horizon} and all later ones, or returns null if it is not in the window. */
    synchronized @Nullable Pin pinHorizon(long horizon) {
        Batch batch = batches.get(horizon);
        if (batch == null) {
            return null;
        }
        addPins(graphPins, horizon, 1);
        return new Pin(batch);
    }

    synchronized Bounds evictBatches(long nowNanos) {
        long pinned = graphPins.isEmpty() ? Long.MAX_VALUE : graphPins.firstKey();
        for (Batch next = oldest.getNext();
                next != null && oldest.getPosition().horizon() < pinned;
                next = oldest.getNext()) {
            if (nowNanos - next.getPublishedNanos() < retentionNanos && byteCount <= MAX_BYTE_COUNT) {
                break;
            }
            batches.remove(oldest.getPosition().horizon());
            byteCount -= next.getByteCount();
            oldest = next;
        }
        long graphHorizon = oldest.getPosition().horizon();
        return new Bounds(
                graphHorizon, imagePins.isEmpty() ? graphHorizon : Math.min(graphHorizon, imagePins.firstKey()));
    }

    private synchronized void addPins(Map<Long, Integer> pins, long horizon, int count) {
        pins.merge(horizon, count, (left, right) -> left + right == 0 ? null : left + right);
    }

    /** Keeps the batches, row ids, sets and images from one horizon on valid. Its owner closes it once. */
    final class Pin implements AutoCloseable {
        private final Batch batch;

        private Pin(Batch batch) {
            this.batch = batch;
        }

        Batch getBatch() {
            return batch;
        }

        /** Pins only the images, beyond the life of this pin, until the returned action runs. */
        Runnable retainImages() {
            return pinImages(batch.getPosition().horizon());
        }

        @Override
        public void close() {
            addPins(graphPins, batch.getPosition().horizon(), -1);
        }
    }

    private Runnable pinImages(long horizon) {
        addPins(imagePins, horizon, 1);
        return () -> addPins(imagePins, horizon, -1);
    }
}
