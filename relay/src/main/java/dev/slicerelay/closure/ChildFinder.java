package dev.slicerelay.closure;

import dev.slicerelay.store.sets.OfficeSets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the children through which a row is in one office's slice. The graph has no index for that, so it scans their table,
 * with the read lock held for one short range at a time. Its results may therefore be stale, and are checked when they are used.
 */
final class ChildFinder {
    private static final int RANGE_ROW_COUNT = 1 << 14;

    /** Outside a cycle, any child will do. */
    private static final int SUFFICIENT_CHILD_COUNT = 16;

    /** A search of a cycle visits many rows, so one scan finds the children of all. */
    private static final int ALL_VALUES = -2;

    private final OfficeSets sets;
    private final int slot;

    /** The value id and the row id of each child that a scan found, sorted. */
    private final Map<Scan, long[]> referencesByScan = new HashMap<>();

    private @Nullable Scan requestedScan;

    private record Scan(Flow.ToParent flow, int value) {}

    ChildFinder(OfficeSets sets, int slot) {
        this.sets = sets;
        this.slot = slot;
    }

    /** Returns children of {@code row} that had the office, or null if {@link #runRequestedScan} must come first. Needs the lock. */
    @Nullable
    IntStream findChildren(Flow.ToParent flow, int row) {
        int value = flow.findValue(row);
        if (value == Slices.NOT_FOUND) {
            return IntStream.empty();
        }
        Scan scan = new Scan(flow, flow.target().isCyclic() ? ALL_VALUES : value);
        long[] references = referencesByScan.get(scan);
        if (references == null) {
            requestedScan = scan;
            return null;
        }
        int first = Arrays.binarySearch(references, (long) value << 32);
        return Arrays.stream(references, first < 0 ? ~first : first, references.length)
                .takeWhile(reference -> reference >> 32 == value)
                .mapToInt(reference -> (int) reference)
                .filter(child -> flow.edge().getValue(child) == value);
    }

    /** Runs the scan that {@link #findChildren} lacked, or returns false if it lacked none. The caller must not hold the lock. */
    boolean runRequestedScan(Lock readLock) {
        Scan scan = requestedScan;
        if (scan == null) {
            return false;
        }
        requestedScan = null;
        LongArrayList references = new LongArrayList();
        boolean hasMoreRows = true;
        for (int firstRow = 0;
                hasMoreRows && (scan.value() == ALL_VALUES || references.size() < SUFFICIENT_CHILD_COUNT);
                firstRow += RANGE_ROW_COUNT) {
            readLock.lock();
            try {
                hasMoreRows = scanRange(scan, firstRow, references);
            } finally {
                readLock.unlock();
            }
        }
        references.unstableSort(null);
        referencesByScan.put(scan, references.toLongArray());
        return true;
    }

    /** Returns whether the table has rows after the range. */
    private boolean scanRange(Scan scan, int firstRow, LongArrayList references) {
        Layer source = scan.flow().source();
        int endRow = firstRow + Math.min(RANGE_ROW_COUNT, source.table.getRowLimit() - firstRow);
        for (int child = firstRow; child < endRow; child++) {
            int value = scan.flow().edge().getValue(child);
            if ((scan.value() == ALL_VALUES ? value != Slices.NOT_FOUND : value == scan.value())
                    && sets.containsOffice(source.getSet(child), slot)) {
                references.add(((long) value << 32) | child);
            }
        }
        return endRow < source.table.getRowLimit();
    }
}
