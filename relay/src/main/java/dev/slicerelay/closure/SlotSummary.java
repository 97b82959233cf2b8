package dev.slicerelay.closure;

import dev.slicerelay.store.sets.WorkerPool;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Each office's number of entries of each kind in a {@link ChangeSet}, and the <em>sections</em> of blocks in which it has a mask of each kind. An office
 * that a move does not concern therefore reads none of the move's masks. Immutable after construction.
 */
final class SlotSummary {
    private static final int SECTION_BLOCK_COUNT = 128;

    /** By slot and kind of mask. */
    private final int[] entryCounts;

    /** By section and kind of mask. */
    private final BitSet[] sectionSlots;

    SlotSummary(SlotMaps maps, long[] descriptors, int size, WorkerPool workers) {
        int sectionLength = SECTION_BLOCK_COUNT * ChangeSet.BLOCK_SIZE;
        entryCounts = new int[maps.slotLimit() * ChangeSet.MAP_COUNT];
        sectionSlots = new BitSet[Math.ceilDiv(size, sectionLength) * ChangeSet.MAP_COUNT];
        workers.processRanges(size, sectionLength, (_, start, end) -> {
            int[] counts = new int[entryCounts.length];
            for (int kind = 0; kind < ChangeSet.MAP_COUNT; kind++) {
                sectionSlots[start / sectionLength * ChangeSet.MAP_COUNT + kind] = countEntries(
                        maps,
                        descriptors,
                        kind,
                        start / ChangeSet.BLOCK_SIZE,
                        Math.ceilDiv(end, ChangeSet.BLOCK_SIZE),
                        counts);
            }
            synchronized (entryCounts) {
                for (int index = 0; index < counts.length; index++) {
                    entryCounts[index] += counts[index];
                }
            }
        });
    }

    /** Returns the slots that have entries. It reads a map that consecutive blocks share only once. */
    private static BitSet countEntries(
            SlotMaps maps, long[] descriptors, int kind, int fromBlock, int toBlock, int[] counts) {
        int block = fromBlock;
        while (block < toBlock) {
            long map = descriptors[block * ChangeSet.DESCRIPTOR_LENGTH + kind];
            int firstBlock = block;
            while (block < toBlock && descriptors[block * ChangeSet.DESCRIPTOR_LENGTH + kind] == map) {
                block++;
            }
            int blockCount = block - firstBlock;
            maps.scanMasks(
                    map,
                    -1L,
                    (slot, mask) -> counts[slot * ChangeSet.MAP_COUNT + kind] += blockCount * Long.bitCount(mask));
        }
        long[] slots = new long[Math.ceilDiv(maps.slotLimit(), Long.SIZE)];
        for (int slot = 0; slot < maps.slotLimit(); slot++) {
            slots[slot / Long.SIZE] |= (long) Integer.signum(counts[slot * ChangeSet.MAP_COUNT + kind]) << slot;
        }
        return BitSet.valueOf(slots);
    }

    int countEntries(int kind, int slot) {
        int index = slot * ChangeSet.MAP_COUNT + kind;
        return slot >= 0 && index < entryCounts.length ? entryCounts[index] : 0;
    }

    /** Returns false only if the office's mask of {@code kind} is empty in {@code block}. */
    boolean mayHaveMask(int kind, int block, int slot) {
        return slot >= 0 && sectionSlots[block / SECTION_BLOCK_COUNT * ChangeSet.MAP_COUNT + kind].get(slot);
    }

    BitSet findAffectedSlots() {
        BitSet slots = new BitSet();
        Arrays.stream(sectionSlots).forEach(slots::or);
        return slots;
    }

    long getByteCount() {
        return (long) Integer.BYTES * entryCounts.length
                + Arrays.stream(sectionSlots)
                        .mapToLong(slots -> slots.size() / Byte.SIZE)
                        .sum();
    }
}
