package dev.slicerelay.closure;

import dev.slicerelay.model.condition.TimeBound;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Finds the rows whose time a moving threshold passes, without a scan and without sorting.
 *
 * <p>It stores the time of each row, and a tree over ranges of row ids. Each node has the nearest time below the threshold and
 * the nearest one above it, among its rows. A move descends only where one of those lies between the old and the new threshold,
 * and recomputes the nodes that it visits. In any other node no row changes sides, so it stays valid. A write only moves these
 * times toward the threshold: one that no row has any longer costs a single visit later.
 *
 * <p>A move in either direction therefore costs at most 32 reads on each level for each passed row.
 */
final class TimeIndex {
    private static final int FANOUT_BITS = 5;
    private static final int LEVEL_COUNT = 5;
    /** Makes both encodings of each time positive, so that 0 means that there is none. */
    private static final long BIAS = TimeBound.MAX_TIME + 1;

    /** The encoded time of each row. */
    private final PagedArray times;
    /** For each node, the greatest encoded time at or below the threshold, and the greatest encoded negation of one at or above it. */
    private final PagedArray[] levels = new PagedArray[LEVEL_COUNT];

    private long threshold;

    /** A restored index needs the {@code threshold} that it had. */
    TimeIndex(PagedMemory memory, long threshold) {
        this.threshold = threshold;
        times = memory.createArray();
        Arrays.setAll(levels, _ -> memory.createArray());
    }

    /** Allows concurrent {@link #storeTime} calls for distinct rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        times.reserveBytes((long) rowLimit * Long.BYTES);
    }

    /** {@link #indexRow} must follow before the next move. */
    void storeTime(int row, long time) {
        times.setLong(row, BIAS + time);
    }

    void indexRow(int row) {
        for (int side = 0; side < 2; side++) {
            long value = getRowValue(row, side);
            int node = row >>> FANOUT_BITS;
            for (int level = 0; level < LEVEL_COUNT && levels[level].getLong(2L * node + side) < value; level++) {
                levels[level].setLong(2L * node + side, value);
                node >>>= FANOUT_BITS;
            }
        }
    }

    /** Visits each row below {@code rowLimit} whose time lies between the threshold and {@code newThreshold}, inclusive. */
    void moveThreshold(long newThreshold, int rowLimit, IntConsumer consumer) {
        Move move =
                new Move(BIAS + Math.min(threshold, newThreshold), BIAS - Math.max(threshold, newThreshold), consumer);
        if (newThreshold != threshold) {
            threshold = newThreshold;
            for (int node = 0; node <= rowLimit >>> (FANOUT_BITS * LEVEL_COUNT); node++) {
                visitNode(LEVEL_COUNT - 1, node, move);
            }
        }
    }

    /** The least values of each side that a move passes. */
    private record Move(long minBelow, long minAbove, IntConsumer consumer) {}

    private void visitNode(int level, int node, Move move) {
        PagedArray values = levels[level];
        if (values.getLong(2L * node) < move.minBelow && values.getLong(2L * node + 1) < move.minAbove) {
            return;
        }
        long below = 0;
        long above = 0;
        for (int offset = 0; offset < 1 << FANOUT_BITS; offset++) {
            int child = (node << FANOUT_BITS) + offset;
            if (level > 0) {
                visitNode(level - 1, child, move);
            } else if (times.getLong(child) >= move.minBelow && 2 * BIAS - times.getLong(child) >= move.minAbove) {
                move.consumer.accept(child);
            }
            below = Math.max(below, getChildValue(level, child, 0));
            above = Math.max(above, getChildValue(level, child, 1));
        }
        values.setLong(2L * node, below);
        values.setLong(2L * node + 1, above);
    }

    private long getChildValue(int level, int child, int side) {
        return level == 0 ? getRowValue(child, side) : levels[level - 1].getLong(2L * child + side);
    }

    /** Returns what {@code row} contributes to side 0, below the threshold, or to side 1, above it. */
    private long getRowValue(int row, int side) {
        long encoded = times.getLong(row);
        long sign = side == 0 ? 1 : -1;
        long signedTime = sign * (encoded - BIAS);
        return encoded != 0 && signedTime <= sign * threshold ? BIAS + signedTime : 0;
    }
}
