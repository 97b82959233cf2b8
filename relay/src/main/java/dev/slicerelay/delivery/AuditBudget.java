package dev.slicerelay.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Spaces out the background audits of all offices, so that they take a small share of one core. Thread-safe. */
final class AuditBudget {
    private static final long SCAN_NANOS_PER_STORED_ROW = 2;
    private static final long HASH_NANOS_PER_OFFICE_ROW = 200;
    private static final int ROUTINE_DUTY_DIVISOR = 30;
    private static final int REQUESTED_DUTY_DIVISOR = 5;
    /** Requested audits that wait longer than this take a whole core, because an edit stays visible meanwhile. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LongSupplier nanoClock;
    private final Map<String, AtomicLong> lastAuditNanosByOffice = new HashMap<>();
    private final Map<String, Long> startNanosByOffice = new HashMap<>();
    private final AtomicLong nextRequestedNanos;
    private final AtomicLong nextRepeatedNanos;
    private long storedRowCount;
    private long nextRoutineNanos;

    AuditBudget(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        nextRoutineNanos = nanoClock.getAsLong();
        nextRequestedNanos = new AtomicLong(nextRoutineNanos);
        nextRepeatedNanos = new AtomicLong(nextRoutineNanos);
    }

    synchronized void setStoredRowCount(long rowCount) {
        storedRowCount = rowCount;
    }

    /** Returns the time of the office's last complete audit, or of its first connection. Its sessions share and update it. */
    synchronized AtomicLong getLastAuditNanos(String officeId) {
        return lastAuditNanosByOffice.computeIfAbsent(officeId, _ -> new AtomicLong(nanoClock.getAsLong()));
    }

    /** Returns whether a routine audit may start now. */
    synchronized boolean tryReserveRoutine(long officeRowCount) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - nextRoutineNanos < 0) {
            return false;
        }
        nextRoutineNanos = nowNanos + estimateCostNanos(officeRowCount) * ROUTINE_DUTY_DIVISOR;
        return true;
    }

    /**
     * Returns whether an audit that the office requests may start now. The first call assigns it a start time, so offices start in the
     * order of their requests. A request that follows an audit with no difference {@code isRepeated}, and has a queue of its own.
     */
    synchronized boolean tryReserveRequested(String officeId, boolean isRepeated, long officeRowCount) {
        long nowNanos = nanoClock.getAsLong();
        long startNanos = startNanosByOffice.computeIfAbsent(officeId, _ -> {
            AtomicLong queueEndNanos = isRepeated ? nextRepeatedNanos : nextRequestedNanos;
            long waitNanos = Math.max(0, queueEndNanos.get() - nowNanos);
            int dutyDivisor = waitNanos < LONG_WAIT_NANOS ? REQUESTED_DUTY_DIVISOR : 1;
            queueEndNanos.set(nowNanos + waitNanos + estimateCostNanos(officeRowCount) * dutyDivisor);
            return nowNanos + waitNanos;
        });
        if (nowNanos - startNanos < 0) {
            return false;
        }
        startNanosByOffice.remove(officeId);
        return true;
    }

    private long estimateCostNanos(long officeRowCount) {
        return storedRowCount * SCAN_NANOS_PER_STORED_ROW
                + Math.clamp(officeRowCount, 0, storedRowCount) * HASH_NANOS_PER_OFFICE_ROW;
    }
}
