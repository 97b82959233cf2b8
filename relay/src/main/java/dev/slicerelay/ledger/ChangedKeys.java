package dev.slicerelay.ledger;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** The changes of one table around a rebuild, in horizon order and indexed by office. Read-only once it is published. */
final class ChangedKeys {
    /** Later than every horizon of the old store. */
    static final long REBUILD_HORIZON = Long.MAX_VALUE;

    private static final int CHANGE_OVERHEAD_BYTES = 40;

    private final List<byte[]> keys = new ArrayList<>();
    private final LongArrayList horizons = new LongArrayList();
    private final Int2ObjectOpenHashMap<OfficeChanges> changesBySlot = new Int2ObjectOpenHashMap<>();
    private long byteCount;

    /**
     * One changed row.
     *
     * @param horizon {@link #REBUILD_HORIZON} for a difference between the old store and the new one
     * @param concerned the offices whose slices it changes
     * @param holders the offices that had the row before
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Change(byte[] key, long horizon, BitSet concerned, BitSet holders) {}

    /** The indexes of the changes that concern an office, and of those before which it had the row. */
    private record OfficeChanges(RoaringBitmap all, RoaringBitmap previouslyInSlice) {}

    /** Receives a key, and whether the office had its row. */
    @FunctionalInterface
    interface KeyConsumer {
        void accept(byte[] key, boolean wasInSlice);
    }

    void addChange(Change change) {
        int index = keys.size();
        keys.add(change.key());
        horizons.add(change.horizon());
        BitSet concerned = change.concerned();
        for (int slot = concerned.nextSetBit(0); slot >= 0; slot = concerned.nextSetBit(slot + 1)) {
            OfficeChanges changes = changesBySlot.computeIfAbsent(
                    slot, _ -> new OfficeChanges(new RoaringBitmap(), new RoaringBitmap()));
            changes.all().add(index);
            if (change.holders().get(slot)) {
                changes.previouslyInSlice().add(index);
            }
        }
        // Each of the two bitmaps takes two bytes for a member, and at most a bit for each change.
        byteCount += CHANGE_OVERHEAD_BYTES
                + (long) change.key().length
                + Math.min(4L * concerned.cardinality(), changesBySlot.size() / 4);
    }

    long getByteCount() {
        return byteCount;
    }

    /** Visits once each key that changed for the office after {@code horizon}, with its state at that horizon. */
    void scanKeys(int slot, long horizon, KeyConsumer consumer) {
        OfficeChanges changes = changesBySlot.get(slot);
        if (changes == null) {
            return;
        }
        Set<ByteBuffer> visitedKeys = new HashSet<>();
        for (int index : changes.all().toArray()) {
            ByteBuffer key = ByteBuffer.wrap(keys.get(index));
            long changedHorizon = horizons.getLong(index);
            // The differences between the stores come last and have distinct keys, so they need not be remembered.
            if (changedHorizon == REBUILD_HORIZON
                    ? !visitedKeys.contains(key)
                    : changedHorizon > horizon && visitedKeys.add(key)) {
                consumer.accept(keys.get(index), changes.previouslyInSlice().contains(index));
            }
        }
    }
}
