package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.Predicate;

/** Restricts office sets to the slots of a {@link SlotMapping}, for one thread, which excludes the writer during each call. */
public final class SetProjection {
    private static final int MAX_CACHED_SET_COUNT = 1 << 14;
    private static final int TYPICAL_PART_COUNT = 32;
    private static final BitSet NO_SLOTS = new BitSet();

    private final SetStore sets;
    private final SlotMapping mapping;
    private final long[] mappedWords;
    private final long[] words;

    /** Has no union, because most of those belong to one row. */
    private final Int2ObjectOpenHashMap<BitSet> cachedSets = new Int2ObjectOpenHashMap<>();

    private long cachedReclaimCount;

    SetProjection(SetStore sets, SlotMapping mapping) {
        this.sets = sets;
        this.mapping = mapping;
        mappedWords = mapping.getSlotWords();
        words = new long[mappedWords.length];
    }

    /** Returns false only if {@link #projectSet} would be empty. It reads no set. */
    public boolean mayHaveTargets(int set) {
        return set >= SetStore.FIRST_STORED_SET
                || set == OfficeSets.ALL
                || mapping.findTarget(SetStore.getSlot(set)) != SlotMapping.UNMAPPED;
    }

    /** Returns the targets of the members of {@code set}. The caller must not modify them. */
    public BitSet projectSet(int set) {
        if (!mayHaveTargets(set)) {
            return NO_SLOTS;
        } else if (set == OfficeSets.ALL) {
            return mapping.getTargets();
        }
        if (cachedReclaimCount != sets.getReclaimCount() || cachedSets.size() > MAX_CACHED_SET_COUNT) {
            cachedReclaimCount = sets.getReclaimCount();
            cachedSets.clear();
        }
        BitSet targets = cachedSets.get(set);
        if (targets == null && sets.isUnion(set)) {
            return projectUnion(set);
        } else if (targets == null) {
            targets = projectMembers(set);
            cachedSets.put(set, targets);
        }
        return targets;
    }

    /**
     * Returns whether {@code test} accepts the projection of {@code set} or, if that is a union, of one of its parts. It first tries
     * the part that {@code hint} names, and stores the accepted one there, because neighboring rows share parts.
     */
    public boolean matchesAnyPart(int set, Predicate<BitSet> test, int[] hint) {
        if (!sets.isUnion(set)) {
            return test.test(projectSet(set));
        }
        IntArrayList parts = new IntArrayList(TYPICAL_PART_COUNT);
        sets.appendParts(set, parts);
        if (parts.contains(hint[0]) && test.test(projectSet(hint[0]))) {
            return true;
        }
        for (int index = parts.size() - 1; index >= 0; index--) {
            if (test.test(projectSet(parts.getInt(index)))) {
                hint[0] = parts.getInt(index);
                return true;
            }
        }
        return false;
    }

    private BitSet projectUnion(int union) {
        IntArrayList parts = new IntArrayList(TYPICAL_PART_COUNT);
        sets.appendParts(union, parts);
        BitSet targets = new BitSet(mapping.getTargets().length());
        for (int index = 0; index < parts.size(); index++) {
            targets.or(projectSet(parts.getInt(index)));
        }
        return targets;
    }

    private BitSet projectMembers(int set) {
        BitSet targets = new BitSet();
        if (set < SetStore.FIRST_STORED_SET) {
            targets.set(mapping.findTarget(SetStore.getSlot(set)));
            return targets;
        }
        sets.copyWords(set, words);
        for (int index = words.length - 1; index >= 0; index--) {
            for (long word = words[index] & mappedWords[index]; word != 0; word &= word - 1) {
                targets.set(mapping.findTarget(index * Long.SIZE + Long.numberOfTrailingZeros(word)));
            }
        }
        return targets;
    }
}
