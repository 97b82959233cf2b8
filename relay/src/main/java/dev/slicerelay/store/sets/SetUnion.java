package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.OfficeSets.ALL;
import static dev.slicerelay.store.sets.OfficeSets.EMPTY;

import dev.slicerelay.store.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes unions of office sets and compares sets, for one thread. A union of one distinct input decodes no set. */
public final class SetUnion {
    private final SetStore sets;
    private final SetDelta delta;
    private final SetInterner interner;
    private final SetDecoder decoder;
    private final IntArrayList parts = new IntArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private long[] words = {};
    private boolean hasWords;
    private boolean hasAllOffices;

    private @Nullable SetIntersection intersection;

    SetUnion(SetStore sets, SetDelta delta) {
        this(sets, delta, new SetInterner(sets));
    }

    private SetUnion(SetStore sets, SetDelta delta, SetInterner interner) {
        this.sets = sets;
        this.delta = delta;
        this.interner = interner;
        decoder = new SetDecoder(sets);
    }

    /** Returns the buffers in which this thread computes an input that is an intersection. */
    public SetIntersection getIntersection() {
        if (intersection == null) {
            intersection = new SetIntersection(sets, new SetUnion(sets, delta, interner));
        }
        return intersection;
    }

    /** Returns the union if it is one of the added sets, and otherwise {@code fallback}. */
    int findOnlySet(int fallback) {
        if (hasAllOffices) {
            return ALL;
        }
        return hasWords || parts.size() > 1 ? fallback : parts.isEmpty() ? EMPTY : parts.getInt(0);
    }

    /** Returns the members of a union that lacks the set of all offices. */
    long[] decodeInputs() {
        long[] bitmap = editWords();
        decoder.addWords(parts, bitmap);
        return bitmap;
    }

    public void addSet(int set) {
        hasAllOffices |= set == ALL;
        if (set > ALL && (parts.isEmpty() || set != parts.getInt(0))) {
            parts.add(set);
        }
    }

    void discardInputs() {
        reset(EMPTY);
    }

    SetInterner getInterner() {
        return interner;
    }

    /** Returns a bitmap of further members of the union, in which the caller may set bits. */
    long[] editWords() {
        if (!hasWords) {
            hasWords = true;
            words = sets.clearBitmap(words);
        }
        return words;
    }

    /**
     * Returns the union and starts an empty one. The caller must retain a result other than {@code currentSet}. Repeated calls
     * with the same members and the previous result reach a fixed point, as a cycle of rows needs.
     */
    public int finishUnion(int currentSet) {
        int firstPart = parts.isEmpty() ? EMPTY : parts.getInt(0);
        if (hasAllOffices) {
            return reset(ALL);
        }
        if (!hasWords && parts.size() <= 1) {
            return reset(hasEqualMembers(currentSet, firstPart) ? currentSet : firstPart);
        }
        return reset(interner.internBitmap(decodeInputs(), currentSet, firstPart));
    }

    /**
     * As {@link #finishUnion}, for a row that does not depend on itself. If the store {@link SetStore#keepsUnions keeps unions},
     * the result follows the ids of the inputs, and may differ from {@code currentSet} although it has the same members. A union
     * then never keeps an outdated part alive, and two versions of it differ only in the parts that have changed.
     */
    public int finishAcyclicUnion(int currentSet) {
        if (hasWords || hasAllOffices || parts.isEmpty() || !sets.keepsUnions()) {
            return finishUnion(currentSet);
        }
        sortDistinctParts(parts);
        int lastPart = parts.topInt();
        if (parts.size() == 1) {
            boolean followsId = lastPart == currentSet || sets.isUnion(lastPart) || sets.isUnion(currentSet);
            return followsId ? reset(lastPart) : finishUnion(currentSet);
        }
        sets.prefetchHeaders(prefetcher.startAt(parts.elements(), 0, Math.min(parts.size(), Prefetcher.GROUP_SIZE)));
        int weight = sets.computeWeight(parts.elements(), parts.size());
        boolean listsParts = weight == 1
                ? SetInterner.prefersList(parts.size(), SetStore.getSlot(lastPart) / Long.SIZE + 1)
                : weight <= SetStore.MAX_WEIGHT && parts.size() <= sets.getMaxPartCount();
        return listsParts ? reset(interner.internParts(parts, weight, currentSet)) : finishUnion(currentSet);
    }

    private int reset(int result) {
        parts.clear();
        hasWords = false;
        hasAllOffices = false;
        return result;
    }

    static void sortDistinctParts(IntArrayList parts) {
        int[] elements = parts.elements();
        int sortedCount = 1;
        while (sortedCount < parts.size() && elements[sortedCount - 1] <= elements[sortedCount]) {
            sortedCount++;
        }
        if (sortedCount < parts.size()) {
            Arrays.sort(elements, 0, parts.size());
        }
        int count = 1;
        for (int index = 1; index < parts.size(); index++) {
            if (elements[index] != elements[count - 1]) {
                elements[count++] = elements[index];
            }
        }
        parts.size(count);
    }

    public boolean hasEqualMembers(int oldSet, int newSet) {
        return delta.hasEqualMembers(oldSet, newSet);
    }

    /** Returns whether {@code oldSet} has a member that {@code newSet} lacks.  */
    public boolean hasLostMembers(int oldSet, int newSet) {
        if (oldSet == EMPTY || newSet == ALL) {
            return false;
        }
        delta.compareSets(oldSet, newSet);
        return oldSet == ALL || delta.getLostSlots().size() > 0;
    }
}
