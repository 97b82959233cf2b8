package dev.slicerelay.closure;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The entries of a small {@link ChangeSet}, listed by office. An office finds its own in two reads of memory, whereas the masks take
 * several for each block. Immutable.
 */
final class SlotEntries {
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final int MAX_OFFICE_CHANGE_COUNT = 1 << 20;

    /** The entries of a slot are between its element and the next one. */
    private final int[] bounds;

    /** In the form of {@link ChangeSet#listEntries}. */
    private final char[] entries;

    SlotEntries(ChangeSet changes) {
        int[] ends = new int[changes.getSlotLimit() + 2];
        for (int index = 0; index < changes.getBlockCount() * ChangeSet.MAP_COUNT; index++) {
            changes.scanMasks(
                    index % ChangeSet.MAP_COUNT,
                    index / ChangeSet.MAP_COUNT,
                    (slot, mask) -> ends[slot + 2] += Long.bitCount(mask));
        }
        for (int slot = 2; slot < ends.length; slot++) {
            ends[slot] += ends[slot - 1];
        }
        bounds = ends;
        entries = new char[ends[ends.length - 1]];
        for (int block = 0; block < changes.getBlockCount(); block++) {
            addEntries(changes, ChangeSet.LOSSES, block, ChangeSet.HAD_ROW);
            addEntries(changes, ChangeSet.GAINS, block, ChangeSet.HAS_ROW);
            addEntries(changes, ChangeSet.UPDATES, block, ChangeSet.HAD_ROW | ChangeSet.HAS_ROW);
        }
    }

    static boolean canList(ChangeSet changes) {
        return changes.size() <= MAX_ENTRY_COUNT
                && changes.countOfficeChanges(0, changes.size()) <= MAX_OFFICE_CHANGE_COUNT;
    }

    private void addEntries(ChangeSet changes, int kind, int block, int sides) {
        changes.scanMasks(kind, block, (slot, mask) -> {
            for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
                entries[bounds[slot + 1]++] =
                        (char) (4 * (block * ChangeSet.BLOCK_SIZE + Long.numberOfTrailingZeros(remaining)) + sides);
            }
        });
    }

    /** Appends the office's entries to {@code target}, and returns their number. */
    int copyEntries(int slot, IntArrayList target) {
        if (slot < 0 || slot >= bounds.length - 2) {
            return 0;
        }
        for (int index = bounds[slot]; index < bounds[slot + 1]; index++) {
            target.add(entries[index]);
        }
        return bounds[slot + 1] - bounds[slot];
    }
}
