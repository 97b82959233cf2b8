package dev.slicerelay.office.apply.jdbc;

/**
 * Tracks what other connections may have done to replicated rows, and what inspections have found since. The writer's
 * thread and inspection threads share it.
 */
final class DriftMonitor {
    private long writeCount;
    private long inspectingWriteCount;
    private long inspectedWriteCount;
    private long repairedWriteCount;
    private long orphanFreeWriteCount;
    private long recountCount;
    private long totalRowCountDelta;
    private long rowCount;

    /** The counters at the snapshot of an inspection. */
    record Mark(long writeCount, long recountCount, long totalRowCountDelta) {}

    synchronized void recordExternalWrite() {
        writeCount++;
    }

    synchronized void recordNoOrphans() {
        orphanFreeWriteCount = writeCount;
    }

    synchronized boolean isAuditRequested() {
        return inspectingWriteCount < writeCount;
    }

    synchronized boolean mayHaveOrphans() {
        return orphanFreeWriteCount < writeCount;
    }

    /** Records that the differences which complete inspections have revealed are repaired. */
    synchronized void recordRepair() {
        repairedWriteCount = inspectedWriteCount;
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

    synchronized Mark startInspection() {
        inspectingWriteCount = writeCount;
        return new Mark(writeCount, recountCount, totalRowCountDelta);
    }

    /** Records an inspection that has scanned every table. */
    synchronized void completeInspection(Mark mark, long countedRows, boolean orphanFree) {
        inspectedWriteCount = Math.max(inspectedWriteCount, mark.writeCount());
        inspectingWriteCount = Math.max(inspectingWriteCount, inspectedWriteCount);
        if (orphanFree) {
            orphanFreeWriteCount = Math.max(orphanFreeWriteCount, mark.writeCount());
        }
        if (mark.recountCount() == recountCount) {
            rowCount = countedRows + totalRowCountDelta - mark.totalRowCountDelta();
        }
    }

    /** Requests the audit again, because an inspection has ended before it had scanned every table. */
    synchronized void abandonInspection() {
        inspectingWriteCount = inspectedWriteCount;
    }
}
