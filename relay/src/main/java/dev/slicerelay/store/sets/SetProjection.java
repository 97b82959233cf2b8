package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Restricts office sets to the slots of a {@link SlotMapping}, for one thread, which excludes the writer during each call. Targets are bitmaps of
 * {@link SlotMapping#getTargetWordCount} words. The <em>leaves</em> of a union are its direct and indirect parts that are no unions. Any other set
 * is its own leaf.
 */
public final class SetProjection {
    private static final int MAX_CACHED_SET_COUNT = 1 << 14;

    private final SetStore sets;
    private final SlotMapping mapping;
    private final long[] slotWords;
    private final long[] noTargets;
    private final long[] allTargets;
    private final IntArrayList unvisitedParts = new IntArrayList();

    /** Has only leaves that several rows or unions share. */
    private final Int2ObjectOpenHashMap<long[]> cachedLeaves = new Int2ObjectOpenHashMap<>();

    private long cachedReclaimCount;

    /** The last leaf that {@link #cachedLeaves} lacked, and its targets. */
    private int lastLeaf = OfficeSets.EMPTY;

    private final long[] lastTargets;
    private long visitCount;

    SetProjection(SetStore sets, SlotMapping mapping) {
        this.sets = sets;
        this.mapping = mapping;
        slotWords = new long[mapping.getSlotWords().length];
        noTargets = new long[mapping.getTargetWordCount()];
        lastTargets = noTargets.clone();
        allTargets = mapping.getTargets().toLongArray();
    }

    /** Returns false only if {@code set} has no mapped member. It reads no set. */
    public boolean mayHaveTargets(int set) {
        return set >= SetStore.FIRST_STORED_SET
                || set == OfficeSets.ALL
                || mapping.findTarget(SetStore.getSlot(set)) != SlotMapping.UNMAPPED;
    }

    /** Overwrites {@code targets} with those of the members of {@code set}. */
    public void projectSet(int set, long[] targets) {
        Arrays.fill(targets, 0);
        var _ = findLeaf(set, leaf -> {
            for (int index = 0; index < leaf.length; index++) {
                targets[index] |= leaf[index];
            }
            return false;
        });
    }

    /**
     * Returns a leaf of {@code set} whose targets pass {@code test}, or {@link OfficeSets#EMPTY}. The test sees no leaf without targets. It must
     * neither keep nor modify its argument, nor call this object.
     */
    @SuppressWarnings("ReferenceEquality") // Leaves without targets share one array.
    public int findLeaf(int set, Predicate<long[]> test) {
        if (cachedReclaimCount != sets.getReclaimCount() || cachedLeaves.size() > MAX_CACHED_SET_COUNT) {
            cachedReclaimCount = sets.getReclaimCount();
            cachedLeaves.clear();
            lastLeaf = OfficeSets.EMPTY;
        }
        unvisitedParts.clear();
        unvisitedParts.add(set);
        for (; !unvisitedParts.isEmpty(); visitCount++) {
            int part = unvisitedParts.popInt();
            long[] targets = findLeafTargets(part);
            if (targets == null) {
                sets.appendParts(part, unvisitedParts);
            } else if (targets != noTargets && test.test(targets)) {
                return part;
            }
        }
        return OfficeSets.EMPTY;
    }

    /** Returns how many sets and parts all calls have read, as a measure of their time. */
    public long getVisitCount() {
        return visitCount;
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

    /** Returns null for a union. */
    private long @Nullable [] findLeafTargets(int set) {
        if (!mayHaveTargets(set) || allTargets.length == 0) {
            return noTargets;
        } else if (set == OfficeSets.ALL) {
            return allTargets;
        } else if (set == lastLeaf) {
            return lastTargets;
        } else if (set < SetStore.FIRST_STORED_SET) {
            int target = mapping.findTarget(SetStore.getSlot(set));
            Arrays.fill(lastTargets, 0);
            lastTargets[target / Long.SIZE] = 1L << target;
            lastLeaf = set;
            return lastTargets;
        }
        long[] targets = cachedLeaves.get(set);
        return targets != null || sets.isUnion(set) ? targets : projectLeaf(set);
    }

    private long[] projectLeaf(int set) {
        sets.copyWords(set, slotWords);
        mapping.mapSlots(slotWords, lastTargets);
        boolean isEmpty = Arrays.equals(lastTargets, noTargets);
        lastLeaf = isEmpty ? OfficeSets.EMPTY : set;
        if (sets.isShared(set)) {
            cachedLeaves.put(set, isEmpty ? noTargets : lastTargets.clone());
        }
        return isEmpty ? noTargets : lastTargets;
    }
}
