package dev.slicerelay.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The processes that last connected with one office id. A restarted office never has an earlier id again, so a process
 * that returns after another one shows that both are running.
 *
 * @param processIds distinct, the latest last
 * @param conflictMicros the source's clock when a process last returned, or 0
 */
record ProcessHistory(List<Long> processIds, long conflictMicros) {
    static final ProcessHistory NONE = new ProcessHistory(List.of(), 0);

    private static final int MAX_PROCESS_COUNT = 4;

    /** An evicted office reconnects within 4 seconds. */
    private static final long CONFLICT_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(10);

    ProcessHistory addConnection(long processId, long nowMicros) {
        if (processId == 0) {
            return this;
        }
        boolean returned = processIds.contains(processId) && processIds.getLast() != processId;
        List<Long> ids = new ArrayList<>(processIds);
        ids.remove(Long.valueOf(processId));
        ids.add(processId);
        if (ids.size() > MAX_PROCESS_COUNT) {
            ids.removeFirst();
        }
        return new ProcessHistory(List.copyOf(ids), returned ? nowMicros : conflictMicros);
    }

    ProcessHistory applyLimits() {
        return new ProcessHistory(
                List.copyOf(processIds.subList(0, Math.min(processIds.size(), MAX_PROCESS_COUNT))), conflictMicros);
    }

    boolean hasRecentConflict(long nowMicros) {
        return Math.abs(nowMicros - conflictMicros) < CONFLICT_TIMEOUT_MICROS;
    }
}
