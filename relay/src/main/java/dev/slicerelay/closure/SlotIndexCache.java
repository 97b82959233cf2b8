package dev.slicerelay.closure;

import dev.slicerelay.store.sets.OfficeSets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SlotIndex}es of the ranges that many offices scan in a short time, as when a fleet loads or returns. They take up to a sixth of the heap
 * limit, and are dropped after a minute with few scans.
 *
 * <p>The store's readers call {@link #findIndex}. The writer calls the other methods while they are excluded.
 */
final class SlotIndexCache {
    /** Building an index costs about what it saves this many scans. */
    private static final int MIN_SCAN_COUNT = 6;

    /** A scan of all rows counts as this many scans of changed rows. */
    private static final int FULL_SCAN_WEIGHT = 4;

    private static final int MIN_ROW_COUNT = 4096;
    private static final long PERIOD_MICROS = 60_000_000;

    /** By table id in the high half and range in the low half. */
    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

    private final long maxByteCount;
    private final AtomicLong byteCount = new AtomicLong();
    private final LongAdder periodScanCount = new LongAdder();
    private volatile boolean hasIndexes;
    private long periodStartMicros;

    private static final class Entry {
        final AtomicInteger scanCount = new AtomicInteger();
        volatile @Nullable SlotIndex index;

        /** Returns true once, when the scans justify an index. */
        boolean countScan(int weight) {
            int remainingWeight = MIN_SCAN_COUNT * FULL_SCAN_WEIGHT - scanCount.getAndAdd(weight);
            return remainingWeight > 0 && remainingWeight <= weight;
        }
    }

    SlotIndexCache(long maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    private static long toKey(TableGraph table, int row) {
        return ((long) table.getId() << 32) | (row >> SlotIndex.RANGE_SHIFT);
    }

    /** Counts a scan of [fromRow, toRow) for {@code slot}, and returns an index for it if that is a whole range and has one. */
    @Nullable
    SlotIndex findIndex(
            TableGraph table, int fromRow, int toRow, int slot, long changedAfter, OfficeSets sets, int slotLimit) {
        if (fromRow % SlotIndex.RANGE_LENGTH != 0
                || toRow - fromRow != Math.min(SlotIndex.RANGE_LENGTH, table.getRowLimit() - fromRow)
                || toRow - fromRow < MIN_ROW_COUNT
                || (changedAfter >= 0 && !hasChangedRows(table, fromRow, toRow, changedAfter))) {
            return null;
        }
        int weight = changedAfter < 0 ? FULL_SCAN_WEIGHT : 1;
        periodScanCount.add(weight);
        Entry entry = entries.computeIfAbsent(toKey(table, fromRow), _ -> new Entry());
        // Other scans go without the index while one builds it.
        if (entry.index == null && entry.countScan(weight)) {
            entry.index = new SlotIndex(table.rows.sliceSets, sets, fromRow, slotLimit, this::tryReserveBytes);
            hasIndexes = true;
        }
        SlotIndex index = entry.index;
        return index != null && index.coversSlot(slot) ? index : null;
    }

    private static boolean hasChangedRows(TableGraph table, int fromRow, int toRow, long changedAfter) {
        int endBlock = Math.ceilDiv(toRow, 1 << StoredTable.BLOCK_SHIFT);
        return table.rows.findChangedBlock(fromRow >> StoredTable.BLOCK_SHIFT, endBlock, changedAfter) < endBlock;
    }

    private boolean tryReserveBytes(long addedBytes) {
        return byteCount.getAndUpdate(used -> used + addedBytes <= maxByteCount ? used + addedBytes : used) + addedBytes
                <= maxByteCount;
    }

    /** Applies the batch's changes of {@code table}, whose sets are final. */
    void updateIndexes(TableGraph table) {
        long key = -1;
        SlotIndex index = null;
        for (int change = 0; hasIndexes && change < table.changes.size(); change++) {
            int row = table.changes.getRow(change);
            int set = table.rows.getSet(row);
            // A batch frees no set id, so an equal one has the same members.
            if (set == table.changes.getOldSet(change)) {
                continue;
            }
            if (toKey(table, row) != key) {
                key = toKey(table, row);
                Entry entry = entries.get(key);
                index = entry == null ? null : entry.index;
            }
            if (index != null) {
                index.updateRow(row, set);
                if (index.isOutdated()) {
                    entries.remove(key);
                    byteCount.addAndGet(-index.getByteCount());
                    index = null;
                }
            }
        }
    }

    /** Drops all indexes if a period has ended in which they were hardly used. {@code nowMicros} is the time of a horizon. */
    void evictUnusedIndexes(long nowMicros) {
        if (Math.abs(nowMicros - periodStartMicros) < PERIOD_MICROS) {
            return;
        }
        periodStartMicros = nowMicros;
        if (periodScanCount.sumThenReset() < (long) MIN_SCAN_COUNT * FULL_SCAN_WEIGHT * entries.size()) {
            entries.clear();
            byteCount.set(0);
            hasIndexes = false;
        }
    }
}
