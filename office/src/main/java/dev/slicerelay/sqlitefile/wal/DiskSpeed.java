package dev.slicerelay.sqlitefile.wal;

/**
 * Tells from the first uncached reads of a merge whether the disk limits it. The page cache then pays for its CPU time, by longer
 * requests and by serving the pages that the merge reads twice. Not thread-safe.
 */
final class DiskSpeed {
    private static final int SAMPLE_COUNT = 3;

    /** About 60 MB/s, with the seeks. */
    private static final long SLOW_NANOS_PER_BYTE = 16;

    private int slowReadCount;
    private boolean hasFastRead;

    /** {@code mergeCount} merges have shared the disk during the read. */
    void recordRead(int byteCount, long elapsedNanos, int mergeCount) {
        if (elapsedNanos > SLOW_NANOS_PER_BYTE * byteCount * mergeCount) {
            slowReadCount++;
        } else {
            hasFastRead = true;
        }
    }

    boolean isSlow() {
        return slowReadCount >= SAMPLE_COUNT && !hasFastRead;
    }
}
