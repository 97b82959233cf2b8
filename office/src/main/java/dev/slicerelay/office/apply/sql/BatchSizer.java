package dev.slicerelay.office.apply.sql;

/** Chooses how many stored rows to read at once, since their size is known only afterwards. Not thread-safe. */
public final class BatchSizer {
    private static final int TARGET_BYTES = 4 << 20;
    private static final int MAX_ROW_COUNT = 1024;
    private static final int GROWTH_FACTOR = 4;

    private int rowCount = 16;
    private long largestRowBytes = 1;

    public int getRowCount() {
        return rowCount;
    }

    /** Sets the size of the next batch, given that the previous one had a row of {@code rowBytes}. */
    public void recordBatch(long rowBytes) {
        largestRowBytes = Math.max(largestRowBytes, rowBytes);
        rowCount = Math.clamp(TARGET_BYTES / largestRowBytes, 1, Math.min(MAX_ROW_COUNT, rowCount * GROWTH_FACTOR));
        // One large row must not make the rest of a table slow to read.
        largestRowBytes -= largestRowBytes / 16;
    }
}
