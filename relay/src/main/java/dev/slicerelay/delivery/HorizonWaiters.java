package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of idle sessions that wait for a new horizon. A batch at once wakes only the sessions that it concerns. The others
 * merely advance their cursors, so they are woken together at a bounded rate. Thread-safe.
 */
final class HorizonWaiters {
    private static final long MIN_SWEEP_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

    /** At most 10,000 sessions a second are woken without a change. */
    private static final long SWEEP_NANOS_PER_TASK = Duration.ofMillis(1).toNanos() / 10;

    private final LongSupplier nanoClock;

    /** A deleted office waits under a negative slot. */
    private final Int2ObjectMap<List<Runnable>> tasksBySlot = new Int2ObjectLinkedOpenHashMap<>();

    private final BitSet waitingSlots = new BitSet();
    private int taskCount;

    /** No task waits for an earlier horizon than this. */
    private long oldestHorizon = Long.MAX_VALUE;

    private @Nullable Ledger notifiedLedger;
    private long notifiedHorizon;
    private long lastSweepNanos;

    HorizonWaiters(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastSweepNanos = nanoClock.getAsLong();
    }

    /** Runs {@code task} once {@code ledger} has passed {@code horizon}: at once if the office with {@code slot} has a change. */
    void runAfterHorizon(Ledger ledger, long horizon, int slot, Runnable task) {
        synchronized (this) {
            if (ledger.getHead().horizon() <= horizon || !ledger.isAffectedAfter(slot, horizon)) {
                tasksBySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(task);
                if (slot >= 0) {
                    waitingSlots.set(slot);
                }
                taskCount++;
                oldestHorizon = Math.min(oldestHorizon, horizon);
                return;
            }
        }
        task.run();
    }

    /** Runs the due tasks. The capture thread calls it after each batch, and regularly while there is none. */
    void runDueTasks(Ledger ledger) {
        List<Runnable> dueTasks = new ArrayList<>();
        synchronized (this) {
            long horizon = ledger.getHead().horizon();
            long nowNanos = nanoClock.getAsLong();
            boolean isSweepDue = horizon > oldestHorizon
                    && nowNanos - lastSweepNanos
                            >= Math.max(MIN_SWEEP_INTERVAL_NANOS, taskCount * SWEEP_NANOS_PER_TASK);
            if (isSweepDue || !ledger.equals(notifiedLedger)) {
                tasksBySlot.values().forEach(dueTasks::addAll);
                tasksBySlot.clear();
                waitingSlots.clear();
                oldestHorizon = Long.MAX_VALUE;
                lastSweepNanos = nowNanos;
            } else if (horizon > notifiedHorizon) {
                BitSet slots = (BitSet) waitingSlots.clone();
                ledger.retainAffectedSlots(slots, notifiedHorizon);
                slots.stream().forEach(slot -> dueTasks.addAll(tasksBySlot.remove(slot)));
                waitingSlots.andNot(slots);
            }
            taskCount -= dueTasks.size();
            notifiedLedger = ledger;
            notifiedHorizon = horizon;
        }
        dueTasks.forEach(Runnable::run);
    }
}
