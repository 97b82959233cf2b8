package dev.slicerelay.closure;

import dev.slicerelay.store.OfficeSets;

/**
 * The net effect of one batch: an entry for each row whose version or office set changed, ordered by table and row id.
 * Immutable and thread-safe. An absent row has the address {@code RowImages.ABSENT} and the empty set, and a row with
 * unchanged values has equal addresses.
 */
public interface ChangeSet {
    int size();

    int getTable(int entry);

    int getRow(int entry);

    long getOldAddress(int entry);

    long getNewAddress(int entry);

    int getOldSet(int entry);

    int getNewSet(int entry);

    /** Returns the slots of the offices that the batch created or deleted. The entries do not describe their change. */
    int[] getToggledSlots();

    /** Loads the sets of the entries in [fromEntry, toEntry) into the cache. */
    default void prefetchSets(OfficeSets sets, int fromEntry, int toEntry) {}
}
