package dev.slicerelay.replica;

import dev.slicerelay.store.sets.SetStore;

/** Makes the store of a few offices represent its sets as that of thousands does. */
public final class UnionEnabler {
    private UnionEnabler() {}

    public static void enableUnions(Replica replica) {
        ((SetStore) replica.requireStore().getSets()).setSlotLimit(SetStore.MIN_UNION_SLOTS);
    }
}
