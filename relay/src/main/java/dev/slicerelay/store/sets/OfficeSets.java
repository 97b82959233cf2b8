package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.Prefetcher;
import java.util.function.IntPredicate;

/**
 * Immutable sets of office slots by id. Thread-safe and lock-free. An id stays valid until the next batch is committed.
 */
public interface OfficeSets {
    int EMPTY = 0;

    /** The set of every slot, including those allocated later. */
    int ALL = 1;

    boolean containsOffice(int set, int slot);

    /** Returns {@link #containsOffice} for one slot, as a faster test for a scan. One thread uses it, until the next batch. */
    IntPredicate createFilter(int slot);

    /** Loads what a test for {@code slot} reads of the first {@code count} sets. Overwrites the element at {@code count}. */
    void prefetchSlot(int[] sets, int count, int slot);

    /** Returns a comparer of sets for one thread, which must exclude the writer while it compares. */
    SetDelta createDelta();

    /** Returns a reader of the members of sets that {@code mapping} has. */
    SetProjection createProjection(SlotMapping mapping);

    /** Ends a chain of set ids at the members of those sets. */
    void prefetchSets(Prefetcher sets);

    /** Overwrites all of {@code words} with the first {@code 64 * words.length} bits of the set. */
    void copyWords(int set, long[] words);
}
