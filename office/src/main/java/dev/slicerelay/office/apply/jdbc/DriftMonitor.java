package dev.slicerelay.office.apply.jdbc;

/**
 * Tracks what other connections may have done to replicated rows, and what comparisons have found since. The writer's
 * thread and comparison threads share it.
 */
final class DriftMonitor {
    private long writeCount;
    private long comparingWriteCount;
    private long comparedWriteCount;
    private long repairedWriteCount;
    private long orphanFreeWriteCount;
    private long recountCount;
    private long totalRowCountDelta;
    private long rowCount;

    /** The counters at the snapshot of a comparison. */
    record Mark(long writeCount, long recountCount, long totalRowCountDelta) {}

    synchronized void recordExternalWrite() {
        writeCount++;
    }

    synchronized void recordNoOrphans() {
        orphanFreeWriteCount = writeCount;
    }

    synchronized boolean isAuditRequested() {
        return comparingWriteCount < writeCount;
    }

    synchronized boolean mayHaveOrphans() {
        return orphanFreeWriteCount < writeCount;
    }

    /** Records that the differences which complete comparisons have revealed are repaired. */
    synchronized void recordRepair() {
        repairedWriteCount = comparedWriteCount;
    }

    synchronized boolean isVerified() {
        return repairedWriteCount == writeCount && !mayHaveOrphans();
    }

    synchronized long getRowCount() {
        return Math.max(0, rowCount);
    }

    synchronized void setRowCount(long count) {
        rowCount = count;
        recountCount++;
    }

    synchronized void addRowCount(long delta) {
        rowCount += delta;
        totalRowCountDelta += delta;
    }

    synchronized Mark startComparison() {
        comparingWriteCount = writeCount;
        return new Mark(writeCount, recountCount, totalRowCountDelta);
    }

    /** Records a comparison that has scanned every table. */
    synchronized void completeComparison(Mark mark, long countedRows, boolean orphanFree) {
        comparedWriteCount = Math.max(comparedWriteCount, mark.writeCount());
        comparingWriteCount = Math.max(comparingWriteCount, comparedWriteCount);
        if (orphanFree) {
            orphanFreeWriteCount = Math.max(orphanFreeWriteCount, mark.writeCount());
        }
        if (mark.recountCount() == recountCount) {
            rowCount = countedRows + totalRowCountDelta - mark.totalRowCountDelta();
        }
    }

    /** Requests the audit again, because a comparison has ended before it had scanned every table. */
    synchronized void abandonComparison() {
        comparingWriteCount = comparedWriteCount;
    }
}
