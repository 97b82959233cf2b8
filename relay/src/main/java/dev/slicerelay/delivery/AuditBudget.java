package dev.slicerelay.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Spaces out the background audits of all offices, so that they take a small share of one core, and few offices read their slices at once. Thread-safe. */
final class AuditBudget {
    private static final long SCAN_NANOS_PER_STORED_ROW = 2;
    private static final long HASH_NANOS_PER_OFFICE_ROW = 200;
    private static final long DIGEST_AUDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Offices that are due together start evenly over this part of their interval, and their first audit is due in the rest. */
    private static final double SPREAD_FRACTION = 0.7;

    /** An office has read its slice well within this time, so a longer gap would separate nothing. */
    private static final long MAX_SPACING_NANOS_PER_OFFICE_ROW = 10_000;

    private static final int ROUTINE_DUTY_DIVISOR = 30;
    private static final int REQUESTED_DUTY_DIVISOR = 5;
    /** Requested audits that wait longer than this take a whole core, because an edit stays visible meanwhile. */
    private static final long LONG_WAIT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LongSupplier nanoClock;
    private final Map<String, OfficeHistory> histories = new HashMap<>();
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

    /** When an office was last audited, or else first connected. Its sessions share and update it. */
    static final class OfficeHistory {
        private volatile long lastAuditNanos;
        private volatile boolean isAudited;

        private OfficeHistory(long connectedNanos) {
            lastAuditNanos = connectedNanos;
        }

        long getLastAuditNanos() {
            return lastAuditNanos;
        }

        /** Returns how long after {@link #getLastAuditNanos} a routine audit is due. */
        long getDueNanos(long intervalNanos) {
            return isAudited ? intervalNanos : (long) (intervalNanos * (1 - SPREAD_FRACTION));
        }

        void recordAudit(long nowNanos) {
            lastAuditNanos = nowNanos;
            isAudited = true;
        }
    }

    synchronized OfficeHistory getHistory(String officeId) {
        return histories.computeIfAbsent(officeId, _ -> new OfficeHistory(nanoClock.getAsLong()));
    }

    /** Returns whether the routine audit of an office with that {@code intervalNanos} may start now. */
    synchronized boolean tryReserveRoutine(long intervalNanos, long officeRowCount, boolean hasDigests) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - nextRoutineNanos < 0) {
            return false;
        }
        long costNanos = hasDigests ? DIGEST_AUDIT_NANOS : estimateCostNanos(officeRowCount);
        long spacingNanos = Math.min(
                (long) (intervalNanos * SPREAD_FRACTION / histories.size()),
                Math.min(officeRowCount, storedRowCount) * MAX_SPACING_NANOS_PER_OFFICE_ROW);
        nextRoutineNanos = nowNanos + Math.max(spacingNanos, costNanos * ROUTINE_DUTY_DIVISOR);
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
