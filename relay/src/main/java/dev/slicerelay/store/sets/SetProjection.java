package dev.slicerelay.store.sets;

import org.jspecify.annotations.Nullable;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.Predicate;

/**
 * Restricts office sets to the slots of a {@link SlotMapping}, for one thread, which excludes the writer during each call. The <em>leaves</em> of
 * a union are its direct and indirect parts that are no unions. Any other set is its own leaf.
 */
public final class SetProjection {
    private static final int MAX_CACHED_SET_COUNT = 1 << 14;
    private static final BitSet NO_SLOTS = new BitSet();

    private final SetStore sets;
    private final SlotMapping mapping;
    private final long[] words;
    private final IntArrayList unvisitedParts = new IntArrayList();

    /** Has only leaves that several rows or unions share. */
    private final Int2ObjectOpenHashMap<BitSet> cachedSets = new Int2ObjectOpenHashMap<>();

    private final Int2ObjectOpenHashMap<BitSet> singletons = new Int2ObjectOpenHashMap<>();
    private long cachedReclaimCount;
    private int lastLeaf = OfficeSets.EMPTY;
    private BitSet lastTargets = NO_SLOTS;

    SetProjection(SetStore sets, SlotMapping mapping) {
        this.sets = sets;
        this.mapping = mapping;
        words = new long[mapping.getSlotWords().length];
    }

    /** Returns false only if {@link #projectSet} would be empty. It reads no set. */
    public boolean mayHaveTargets(int set) {
        return set >= SetStore.FIRST_STORED_SET
                || set == OfficeSets.ALL
                || mapping.findTarget(SetStore.getSlot(set)) != SlotMapping.UNMAPPED;
    }

    /** Returns the targets of the members of {@code set}. The caller must not modify them. */
    public BitSet projectSet(int set) {
        expireCache();
        BitSet leafTargets = findLeafTargets(set);
        if (leafTargets != null) {
            return leafTargets;
        }
        BitSet targets = new BitSet(mapping.getTargets().length());
        var _ = matchesAnyLeaf(set, leaf -> {
            targets.or(leaf);
            return false;
        });
        return targets;
    }

    /** Returns whether {@code test} accepts the targets of a leaf of {@code set}. It skips leaves without any, and must not call this object. */
    public boolean matchesAnyLeaf(int set, Predicate<BitSet> test) {
        return findLeaf(set, test) != OfficeSets.EMPTY;
    }

    /** As {@link #matchesAnyLeaf}, but returns the accepted leaf, or {@link OfficeSets#EMPTY}. */
    public int findLeaf(int set, Predicate<BitSet> test) {
        expireCache();
        unvisitedParts.clear();
        unvisitedParts.add(set);
        while (!unvisitedParts.isEmpty()) {
            int part = unvisitedParts.popInt();
            BitSet targets = findLeafTargets(part);
            if (targets == null) {
                sets.appendParts(part, unvisitedParts);
            } else if (!targets.isEmpty() && test.test(targets)) {
                return part;
            }
        }
        return OfficeSets.EMPTY;
    }

    /** Returns whether {@code set} is {@code part}, or a union with that direct part. It reads no part. */
    public boolean hasPart(int set, int part) {
        if (set == part || !sets.isUnion(set)) {
            return set == part;
        }
        unvisitedParts.clear();
        sets.appendParts(set, unvisitedParts);
        return unvisitedParts.contains(part);
    }

    private void expireCache() {
        if (cachedReclaimCount != sets.getReclaimCount() || cachedSets.size() > MAX_CACHED_SET_COUNT) {
            cachedReclaimCount = sets.getReclaimCount();
            cachedSets.clear();
            lastLeaf = OfficeSets.EMPTY;
        }
    }

    /** Returns null for a union. */
    private @Nullable BitSet findLeafTargets(int set) {
        if (!mayHaveTargets(set)) {
            return NO_SLOTS;
        } else if (set == OfficeSets.ALL) {
            return mapping.getTargets();
        } else if (set < SetStore.FIRST_STORED_SET) {
            return singletons.computeIfAbsent(set, _ -> createSingleton(set));
        }
        BitSet targets = set == lastLeaf ? lastTargets : cachedSets.get(set);
        if (targets == null && !sets.isUnion(set)) {
            sets.copyWords(set, words);
            targets = mapping.mapSlots(words);
            if (sets.isShared(set)) {
                cachedSets.put(set, targets);
            }
            lastLeaf = set;
            lastTargets = targets;
        }
        return targets;
    }

    private BitSet createSingleton(int set) {
        BitSet targets = new BitSet();
        targets.set(mapping.findTarget(SetStore.getSlot(set)));
        return targets;
    }
}
