package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import dev.slicerelay.store.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Computes the bitmap of the members of several sets, for one thread. */
final class SetDecoder {
    private final SetStore sets;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The stored sets that are read from the heap. */
    private int[] storedSets = {};

    /** The other stored sets, as offsets in {@link SharedBitmaps}. */
    private int[] offsets = {};

    SetDecoder(SetStore sets) {
        this.sets = sets;
    }

    /** As {@link SetStore#addWords} for each of {@code parts}. {@code target} has {@link SetStore#getWordCount} words. */
    void addWords(IntArrayList parts, long[] target) {
        SharedBitmaps shared = sets.findSharedBitmaps();
        storedSets = IntArrays.grow(storedSets, parts.size());
        offsets = IntArrays.grow(offsets, parts.size());
        int[] elements = parts.elements();
        int storedCount = 0;
        int offsetCount = 0;
        for (int index = 0; index < parts.size(); index++) {
            int part = elements[index];
            if (part < FIRST_STORED_SET) {
                sets.addWords(part, target);
                continue;
            }
            int offset = shared == null ? SharedBitmaps.NOT_FOUND : shared.findOffset(part);
            if (offset == SharedBitmaps.NOT_FOUND) {
                storedSets[storedCount++] = part;
            } else {
                offsets[offsetCount++] = offset;
            }
        }
        if (shared != null && offsetCount > 0) {
            shared.addBitmaps(offsets, offsetCount, target);
        }
        if (storedCount > 1) {
            sets.prefetchSets(prefetcher.startAt(storedSets, 0, Math.min(storedCount, Prefetcher.GROUP_SIZE)));
        }
        for (int index = 0; index < storedCount; index++) {
            sets.addWords(storedSets[index], target);
            // The set of one row is an input of few unions, and would only fill the array.
            if (shared != null && sets.isShared(storedSets[index])) {
                shared.addSet(storedSets[index]);
            }
        }
    }
}
