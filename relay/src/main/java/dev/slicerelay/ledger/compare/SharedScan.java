package dev.slicerelay.ledger.compare;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.ledger.window.SliceView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The {@link SharedRange}s that comparisons have read since one horizon, each at the horizon that was then the head. A range
 * costs more than one office's scan of it, so a table gets ranges only after it has been scanned repeatedly. Thread-safe.
 */
public final class SharedScan {
    /** Two reconciliations. */
    private static final int UNSHARED_SCAN_COUNT = 4;

    /** A range of rows that each have their own thousands of offices is not worth its memory. */
    private static final long MAX_RANGE_BYTES = 32 << 20;

    private final long maxByteCount;
    private final long startHorizon;
    private final long startNanos;

    private final Map<Integer, Integer> scanCounts = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();

    /** An entry is empty while a thread reads its range, and if that is too large. Other threads scan those rows themselves instead of waiting. */
    private final Map<RangeKey, Optional<SharedRange>> ranges = new ConcurrentHashMap<>();

    private record RangeKey(int table, int firstRow) {}

    public SharedScan(long startHorizon, long startNanos, long maxByteCount) {
        this.maxByteCount = maxByteCount;
        this.startHorizon = startHorizon;
        this.startNanos = startNanos;
    }

    /** Returns a horizon that is no later than that of any range. */
    public long getStartHorizon() {
        return startHorizon;
    }

    long getByteCount() {
        return byteCount.get();
    }

    public long getStartNanos() {
        return startNanos;
    }

    /** Counts a scan of {@code table}, and returns whether it should use shared ranges. */
    boolean recordScan(int table) {
        return scanCounts.merge(table, 1, Integer::sum) > UNSHARED_SCAN_COUNT;
    }

    /** Returns the range, and reads it through {@code view} if no thread has and the memory limit allows. */
    Optional<SharedRange> findRange(SliceView view, int table, int firstRow) {
        RangeKey key = new RangeKey(table, firstRow);
        if (byteCount.get() < maxByteCount && ranges.putIfAbsent(key, Optional.empty()) == null) {
            List<ChangeSet> parts = view.readStoredRange(table, firstRow, MAX_RANGE_BYTES);
            if (!parts.isEmpty()) {
                SharedRange range = new SharedRange(view, table, firstRow, parts);
                byteCount.addAndGet(range.getByteCount());
                ranges.put(key, Optional.of(range));
            }
        }
        return ranges.getOrDefault(key, Optional.empty());
    }
}
