package dev.slicerelay.ledger.window;

import dev.slicerelay.closure.ChangeSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The last horizon that concerned each office, so that an office which recent batches do not concern reads none of them. The
 * capture thread records a batch before it publishes it. Any thread may read, after it has read the head.
 */
final class SlotActivity {
    private volatile long[] lastHorizons = {};
    private volatile Step lastStep = new Step(-1, new BitSet());

    /** The offices that the batch after {@code fromHorizon} concerns. */
    private record Step(long fromHorizon, BitSet slots) {}

    void recordBatch(long fromHorizon, long toHorizon, ChangeSet changes) {
        BitSet slots = changes.findAffectedSlots();
        Arrays.stream(changes.getToggledSlots()).forEach(slots::set);
        long[] horizons = lastHorizons;
        if (horizons.length < slots.length()) {
            horizons = Arrays.copyOf(horizons, Math.max(slots.length(), horizons.length * 3 / 2));
        }
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            horizons[slot] = toHorizon;
        }
        lastHorizons = horizons;
        lastStep = new Step(fromHorizon, slots);
    }

    /** Returns false only if no recorded batch after {@code horizon} concerns the office. */
    boolean isAffectedAfter(int slot, long horizon) {
        long[] horizons = lastHorizons;
        return slot < 0 || (slot < horizons.length && horizons[slot] > horizon);
    }

    /** Clears the {@code slots} for which {@link #isAffectedAfter} is false. */
    void retainAffectedSlots(BitSet slots, long horizon) {
        Step step = lastStep;
        if (step.fromHorizon() == horizon) {
            slots.and(step.slots());
            return;
        }
        for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            slots.set(slot, isAffectedAfter(slot, horizon));
        }
    }
}
