package dev.slicerelay.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Spaces out the background audits of all offices, so that they take a small share of one core. Thread-safe. */
final class AuditBudget {
    private static final long SCAN_NANOS_PER_STORED_ROW = 2;
    private static final long HASH_NANOS_PER_OFFICE_ROW = 200;
    private static final int ROUTINE_DUTY_DIVISOR = 30;
    private static final int REQUESTED_DUTY_DIVISOR = 5;

    private final LongSupplier nanoClock;
    private final Map<String, AtomicLong> lastAuditNanosByOffice = new HashMap<>();
    private long storedRowCount;
    private long nextRoutineNanos;
    private long nextRequestedNanos;

    AuditBudget(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        nextRoutineNanos = nanoClock.getAsLong();
        nextRequestedNanos = nextRoutineNanos;
    }

    synchronized void setStoredRowCount(long rowCount) {
        storedRowCount = rowCount;
    }

    /** Returns the time of the office's last complete audit, or of its first connection. Its sessions share and update it. */
    synchronized AtomicLong getLastAuditNanos(String officeId) {
        return lastAuditNanosByOffice.computeIfAbsent(officeId, _ -> new AtomicLong(nanoClock.getAsLong()));
    }

    /** Returns whether an audit may start now. Audits that offices request have a budget of their own. */
    synchronized boolean tryReserve(boolean requested, long officeRowCount) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - (requested ? nextRequestedNanos : nextRoutineNanos) < 0) {
            return false;
        }
        long costNanos = storedRowCount * SCAN_NANOS_PER_STORED_ROW
                + Math.clamp(officeRowCount, 0, storedRowCount) * HASH_NANOS_PER_OFFICE_ROW;
        if (requested) {
            nextRequestedNanos = nowNanos + costNanos * REQUESTED_DUTY_DIVISOR;
        } else {
            nextRoutineNanos = nowNanos + costNanos * ROUTINE_DUTY_DIVISOR;
        }
        return true;
    }
}
