package dev.slicerelay.ledger.window;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Position;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The recent batches, from which connected offices are served, and the pins that keep old versions readable.
 *
 * <p>A pin is active only while its owner computes. An owner that waits for an office suspends it, and the window revokes a
 * suspended pin that keeps it over its byte budget. No reader can therefore see a row id or an image being reused.
 *
 * <p>This object's monitor guards the mutable state, including that of the pins. Only the capture thread appends and evicts.
 */
public final class BatchWindow {
    /** The objects around a change set, which are all that an empty batch takes. */
    private static final long BATCH_OVERHEAD_BYTES = 256;

    private final long retentionNanos;
    private final Map<Long, Batch> batches = new ConcurrentHashMap<>();
    private final SlotActivity activity = new SlotActivity();
    private final TreeMap<Long, Integer> graphPins = new TreeMap<>();
    private final TreeMap<Long, Integer> imagePins = new TreeMap<>();
    private final Set<Pin> suspendedPins = new HashSet<>();
    private final AtomicLong planBytes = new AtomicLong();
    private Batch oldest;
    private volatile Batch head;
    private long byteCount;

    /** The batches before this horizon are evicted as soon as no pin holds them. */
    private long expiredHorizon;

    public BatchWindow(Position position, long nowNanos, Duration retention) {
        Batch first = new Batch(position, ChangeSet.EMPTY, nowNanos, 0);
        retentionNanos = retention.toNanos();
        oldest = first;
        head = first;
        batches.put(first.getPosition().horizon(), first);
    }

    /** The oldest horizons at which the key graph and the row images must stay readable. */
    public record Bounds(long graphHorizon, long imageHorizon) {}

    public Batch getHead() {
        return head;
    }

    public void appendBatch(Position position, ChangeSet changes, long nowNanos) {
        Batch last = head;
        activity.recordBatch(last.getPosition().horizon(), position.horizon(), changes);
        publishBatch(new Batch(
                position,
                changes,
                nowNanos,
                last.getFirstSequence() + last.getChanges().size()));
    }

    private synchronized void publishBatch(Batch batch) {
        batches.put(batch.getPosition().horizon(), batch);
        byteCount += BATCH_OVERHEAD_BYTES + batch.getByteCount();
        head.setNext(batch);
        head = batch;
    }

    public @Nullable Batch findBatch(long horizon) {
        return batches.get(horizon);
    }

    /** Returns false only if no batch after {@code horizon}, up to a head that was read earlier, concerns the office. */
    public boolean isAffectedAfter(int slot, long horizon) {
        return activity.isAffectedAfter(slot, horizon);
    }

    /** Clears the {@code slots} for which {@link #isAffectedAfter} is false. */
    public void retainAffectedSlots(BitSet slots, long horizon) {
        activity.retainAffectedSlots(slots, horizon);
    }

    /** Returns the last batch from {@code start} on up to which nothing changes for the office. */
    public Batch skipUnaffectedBatches(Batch start, int slot) {
        Batch batch = findUnaffectedHead(start, slot);
        for (Batch next = batch.getNext();
                slot != Slices.NOT_FOUND
                        && next != null
                        && !next.togglesOffice(slot)
                        && next.getChanges().countEntries(slot) == 0;
                next = next.getNext()) {
            batch = next;
        }
        return batch;
    }

    /** Returns the head if no batch after {@code start} concerns the office, and otherwise {@code start}, in constant time. */
    private Batch findUnaffectedHead(Batch start, int slot) {
        Batch last = head;
        long horizon = start.getPosition().horizon();
        // A batch is linked before it becomes the head.
        return last.getPosition().horizon() <= horizon || isAffectedAfter(slot, horizon) ? start : last;
    }

    /** Pins {@code horizon} and all later ones, or returns null if it is not in the window. */
    public synchronized @Nullable Pin pinHorizon(long horizon) {
        Batch batch = batches.get(horizon);
        if (batch == null) {
            return null;
        }
        addPins(graphPins, horizon, 1);
        return new Pin(batch);
    }

    public synchronized Pin pinHead() {
        return requireNonNull(pinHorizon(head.getPosition().horizon()));
    }

    /**
     * Evicts the unpinned batches that have expired, and the oldest batches that no active pin holds until batches and plans fit
     * in {@code maxByteCount}. Half of that is always left to batches, without which no office could be served live.
     */
    public synchronized Bounds evictBatches(long nowNanos, long maxByteCount) {
        long maxBatchBytes = Math.max(maxByteCount / 2, maxByteCount - planBytes.get());
        for (Batch next = oldest.getNext(); next != null; next = oldest.getNext()) {
            long horizon = oldest.getPosition().horizon();
            boolean isOverBudget = byteCount > maxBatchBytes;
            if (isOverBudget && graphPins.containsKey(horizon)) {
                suspendedPins.stream()
                        .filter(pin -> pin.position.horizon() == horizon)
                        .toList()
                        .forEach(Pin::close);
            }
            if (graphPins.containsKey(horizon)
                    || (!isOverBudget
                            && horizon >= expiredHorizon
                            && nowNanos - next.getPublishedNanos() < retentionNanos)) {
                break;
            }
            batches.remove(horizon);
            byteCount -= BATCH_OVERHEAD_BYTES + next.getByteCount();
            oldest = next;
        }
        long graphHorizon = oldest.getPosition().horizon();
        return new Bounds(
                graphHorizon, imagePins.isEmpty() ? graphHorizon : Math.min(graphHorizon, imagePins.firstKey()));
    }

    /** Ends the retention of the batches before {@code horizon}. */
    public synchronized void expireBatches(long horizon) {
        expiredHorizon = horizon;
    }

    /** If the head is the only batch and has been for {@code minAgeNanos}, revokes the suspended pins. Returns whether no pin is left. */
    public synchronized boolean tryUnpinHead(long nowNanos, long minAgeNanos) {
        if (!oldest.equals(head) || nowNanos - head.getPublishedNanos() < minAgeNanos) {
            return false;
        }
        List.copyOf(suspendedPins).forEach(Pin::close);
        return graphPins.isEmpty() && imagePins.isEmpty();
    }

    private synchronized void addPins(Map<Long, Integer> pins, long horizon, int count) {
        pins.merge(horizon, count, (left, right) -> left + right == 0 ? null : left + right);
    }

    /** Keeps the batches, row ids and images from one horizon on valid until it is closed or revoked. */
    public final class Pin implements AutoCloseable {
        private final Position position;

        /** Null once the pin is closed, because a batch keeps all later ones reachable. */
        private volatile @Nullable Batch batch;

        private Pin(Batch batch) {
            this.batch = batch;
            position = batch.getPosition();
        }

        public Position getPosition() {
            return position;
        }

        public Batch getBatch() {
            Batch pinned = batch;
            if (pinned == null) {
                throw new IllegalStateException("horizon " + position.horizon() + " is no longer pinned");
            }
            return pinned;
        }

        /** Returns the head if it is no later than {@code maxHorizon} and nothing changes for the office up to it, or else the pinned batch. */
        public Batch skipUnaffectedBatches(int slot, long maxHorizon) {
            Batch last = findUnaffectedHead(getBatch(), slot);
            return last.getPosition().horizon() <= maxHorizon ? last : getBatch();
        }

        /** Allows the window to revoke this pin. Its owner must read nothing until {@link #tryResume} succeeds. */
        public void suspend() {
            synchronized (BatchWindow.this) {
                if (batch != null) {
                    suspendedPins.add(this);
                }
            }
        }

        /** Ends a suspension, or returns false if the pin was revoked. */
        public boolean tryResume() {
            synchronized (BatchWindow.this) {
                suspendedPins.remove(this);
                return batch != null;
            }
        }

        /** Pins only the images, which must still be pinned, beyond the life of this pin, until the returned action runs. */
        public Runnable retainImages() {
            return pinImages(position.horizon());
        }

        /** Counts a plan's memory against the window's budget until the returned action runs. */
        public Runnable reserveBytes(long reservedBytes) {
            planBytes.addAndGet(reservedBytes);
            return () -> planBytes.addAndGet(-reservedBytes);
        }

        @Override
        public void close() {
            synchronized (BatchWindow.this) {
                if (tryResume()) {
                    batch = null;
                    addPins(graphPins, position.horizon(), -1);
                }
            }
        }
    }

    private Runnable pinImages(long horizon) {
        addPins(imagePins, horizon, 1);
        return () -> addPins(imagePins, horizon, -1);
    }
}
