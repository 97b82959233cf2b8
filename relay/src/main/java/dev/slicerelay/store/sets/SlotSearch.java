package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import dev.slicerelay.store.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Searches nested unions for one slot, for one thread. A row that gains or loses an office makes each of its ancestors search the same
 * siblings for that office, so it caches the result for each union until set ids are reused.
 */
final class SlotSearch {
    private static final int UNION_CACHE_BITS = 15;

    /** The search usually ends early, so it prefetches few sets at a time. */
    private static final int PREFETCHED_SET_COUNT = 12;

    private static final int PREFETCHED_LINE_COUNT = 3;

    // A cache entry has the result in its lowest bit, then the slot, the set and the cache's generation.
    private static final int SET_SHIFT = 21;
    private static final int GENERATION_SHIFT = SET_SHIFT + 31;
    private static final int GENERATION_COUNT = 1 << (Long.SIZE - GENERATION_SHIFT);

    private final SetStore sets;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The parts that remain to be searched, on all levels. */
    private final IntArrayList stack = new IntArrayList();

    private long[] unionResults = {};

    private long reclaimCount = -1;
    private long generation = GENERATION_COUNT;
    private int slot;

    SlotSearch(SetStore sets) {
        this.sets = sets;
    }

    /** Returns whether any of {@code parts} has {@code searchedSlot}. It starts at the last one. */
    boolean containsSlot(IntArrayList parts, int searchedSlot) {
        if (reclaimCount != sets.getReclaimCount()) {
            reclaimCount = sets.getReclaimCount();
            if (++generation >= GENERATION_COUNT) {
                generation = 1;
                unionResults = new long[1 << UNION_CACHE_BITS];
            }
        }
        slot = searchedSlot;
        stack.addElements(0, parts.elements(), 0, parts.size());
        return searchStack(0);
    }

    private long createEntry(int set) {
        return (generation << GENERATION_SHIFT) | ((long) set << SET_SHIFT) | ((long) slot << 1);
    }

    private int getUnionIndex(int set) {
        return ((set * 31 + slot * 0x85EBCA6B) * 0x9E3779B1) >>> -UNION_CACHE_BITS;
    }

    /** Searches and removes the elements of {@link #stack} from {@code start} on. */
    private boolean searchStack(int start) {
        int[] parts = stack.elements();
        int end = start;
        boolean isFound = false;
        for (int index = start; index < stack.size(); index++) {
            int part = parts[index];
            long result = part < FIRST_STORED_SET
                    ? (part == SetStore.getSingleton(slot) ? 1 : 0)
                    : unionResults[getUnionIndex(part)] ^ createEntry(part);
            isFound |= result == 1;
            if (result >>> 1 != 0) {
                parts[end++] = part;
            }
        }
        stack.size(end);
        for (int count = 0; !isFound && stack.size() > start; count++) {
            if (count % PREFETCHED_SET_COUNT == 0) {
                prefetcher.startAt(
                        stack.elements(), Math.max(start, stack.size() - PREFETCHED_SET_COUNT), stack.size());
                sets.getHeap().prefetchBlocks(prefetcher, FIRST_STORED_SET, PREFETCHED_LINE_COUNT);
            }
            isFound = searchSet(stack.popInt());
        }
        stack.size(start);
        return isFound;
    }

    private boolean searchSet(int set) {
        int weight = sets.getWeight(set);
        int start = stack.size();
        if (weight == 1) {
            stack.add(set);
        } else {
            sets.appendParts(set, stack);
        }
        int[] parts = stack.elements();
        int firstStored = start;
        boolean isFound = false;
        for (; parts[firstStored] < FIRST_STORED_SET; firstStored++) {
            isFound |= parts[firstStored] == SetStore.getSingleton(slot);
        }
        if (!isFound) {
            boolean hasOnlyLeaves = weight <= 1 + stack.size() - firstStored;
            isFound = hasOnlyLeaves
                    ? sets.getLeafFilters().containsSlot(parts, firstStored, stack.size(), slot)
                    : searchStack(firstStored);
        }
        stack.size(start);
        if (weight > 1) {
            unionResults[getUnionIndex(set)] = createEntry(set) | (isFound ? 1 : 0);
        }
        return isFound;
    }
}
