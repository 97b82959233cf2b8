package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetUpdater;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The replaced sets of the children of one layer's rows, in one batch. After {@link #groupByRow}, any thread may read it. */
final class InputChanges {
    /** Bounds the memory, which is 16 bytes for each change. */
    private static final int MAX_CHANGE_COUNT = 1 << 21;

    /** For each change, its row in the high half and its index in the low half. */
    private final LongArrayList keys = new LongArrayList();

    /** For each change, the old set and the new set. */
    private final IntArrayList sets = new IntArrayList();

    /** By the rank of a row, the index of its first element of {@link #keys}. The last element is their count. */
    private final IntArrayList bounds = new IntArrayList();

    boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Returns false if there are too many changes. */
    boolean tryAddChange(int row, int oldSet, int newSet) {
        if (keys.size() == MAX_CHANGE_COUNT) {
            return false;
        }
        keys.add(((long) row << 32) | keys.size());
        sets.add(oldSet);
        sets.add(newSet);
        return true;
    }

    /** Returns the distinct rows that are not among {@code excludedRows}, in ascending order. Their indexes are their ranks. */
    int[] groupByRow(RowSet excludedRows) {
        if (!excludedRows.isUnused()) {
            keys.removeIf((long key) -> excludedRows.contains((int) (key >>> 32)));
        }
        long[] elements = keys.elements();
        Arrays.parallelSort(elements, 0, keys.size());
        IntArrayList rows = new IntArrayList(keys.size());
        bounds.ensureCapacity(keys.size() + 1);
        for (int index = 0; index < keys.size(); index++) {
            if (index == 0 || (elements[index] ^ elements[index - 1]) >>> 32 != 0) {
                rows.add((int) (elements[index] >>> 32));
                bounds.add(index);
            }
        }
        bounds.add(keys.size());
        return rows.toIntArray();
    }

    private int getOldSet(int index) {
        return sets.getInt(2 * (int) keys.getLong(index));
    }

    private int getNewSet(int index) {
        return sets.getInt(2 * (int) keys.getLong(index) + 1);
    }

    /** Returns false only if no child of the row with {@code rank} has lost an office. */
    boolean mayLoseOffices(int rank) {
        int maxOldSet = OfficeSets.EMPTY;
        for (int index = bounds.getInt(rank); index < bounds.getInt(rank + 1); index++) {
            maxOldSet = Math.max(maxOldSet, getOldSet(index));
        }
        return maxOldSet > OfficeSets.EMPTY;
    }

    /** Loads the old and new sets of the first changes of the rows with ranks in [fromRank, toRank). */
    void prefetchSets(int fromRank, int toRank, OfficeSets officeSets, Prefetcher prefetcher) {
        int first = bounds.getInt(fromRank);
        int count = Math.min(2 * Prefetcher.GROUP_SIZE, bounds.getInt(toRank) - first);
        int[] ids = new int[2 * count];
        for (int index = 0; index < count; index++) {
            ids[index] = getOldSet(first + index);
            ids[count + index] = getNewSet(first + index);
        }
        for (int start = 0; start < ids.length; start += Prefetcher.GROUP_SIZE) {
            officeSets.prefetchSets(
                    prefetcher.startAt(ids, start, Math.min(ids.length, start + Prefetcher.GROUP_SIZE)));
        }
    }

    /** Adds the changes of the row with {@code rank} to the current row of {@code updater}. */
    void addChanges(int rank, SetUpdater updater) {
        for (int index = bounds.getInt(rank); index < bounds.getInt(rank + 1); index++) {
            updater.addChange(getOldSet(index), getNewSet(index));
        }
    }
}
