package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PagedArray;
import java.nio.ByteBuffer;

/**
 * Multisets of set ids, from which a parent computes the union of its children's sets without visiting the children. The
 * caller stores an int handle, which every update replaces, and keeps the sets alive. Each thread has its own
 * instance, which {@link Worker#getMultisets} points at a heap. Instances may update distinct multisets concurrently.
 *
 * <ul>
 *   <li>0 is the empty multiset.
 *   <li>A negative handle packs a count and one set of at most one office.
 *   <li>A positive handle is a block: a length, then set ids, each followed by its negated count if that exceeds 1. A
 *       list that grows too long becomes a block of {@link SlotCounters} until it is empty.
 * </ul>
 */
public final class SetMultisets {
    /** Stands for no element in {@link #replaceSet}. */
    public static final int NO_SET = -1;

    private static final int MAX_PACKED_COUNT = Integer.MAX_VALUE / SetStore.FIRST_STORED_SET;
    private static final int MAX_LIST_LENGTH = 1023;

    /** Counters that are larger than a list of this length justify only a list as long as a bitmap has words. */
    private static final int LONG_LIST_LENGTH = 255;

    /** A union pays a cache miss for each stored set of a list, and none for a set of one office. A store that keeps unions bounds their weight instead. */
    private static final int MAX_LISTED_STORED_SETS = 40;

    /** Shared sets stay cached. The counters of more bitmaps than this that are not shared are smaller than those bitmaps, and are read faster. */
    public static final int MAX_LISTED_UNSHARED_BITMAPS = 4;

    private final SetStore sets;
    private final int workerIndex;
    private final SetDelta delta;
    private final int[] entries = new int[MAX_LIST_LENGTH + 2];
    private int length;
    private boolean mayChangeUnion;
    private BlockHeap heap;
    private BlockAllocator allocator;
    private SlotCounters counters;

    /** {@link #selectHeap} must precede any use of a handle. */
    @SuppressWarnings("NullAway.Init")
    SetMultisets(SetStore sets, SetDelta delta, int workerIndex) {
        this.sets = sets;
        this.delta = delta;
        this.workerIndex = workerIndex;
    }

    SetMultisets selectHeap(MultisetHeap selected) {
        if (!selected.blocks.equals(heap)) {
            heap = selected.blocks;
            allocator = selected.getAllocator(workerIndex);
            counters = new SlotCounters(heap, allocator, sets, delta);
        }
        return this;
    }

    private boolean isPackable() {
        return length > 0
                && entries[0] < SetStore.FIRST_STORED_SET
                && length == Math.min(getCount(0), 2)
                && getCount(0) <= MAX_PACKED_COUNT;
    }

    /** Removes one occurrence of {@code removedSet}, adds one of {@code addedSet}, and returns the new handle. */
    public int replaceSet(int handle, int removedSet, int addedSet) {
        if (hasCounters(handle)) {
            int newHandle = counters.replaceSet(handle, removedSet, addedSet);
            mayChangeUnion = counters.hasChangedMembers();
            return newHandle;
        }
        boolean hasHeavierSet = sets.keepsUnions() && sets.getWeight(addedSet) > sets.getWeight(removedSet);
        if (!hasHeavierSet && tryOverwriteEntry(handle, removedSet, addedSet)) {
            mayChangeUnion = true;
            return handle;
        }
        readList(handle);
        int oldLength = length;
        mayChangeUnion = removedSet != NO_SET && removeEntry(removedSet) && removedSet != OfficeSets.EMPTY;
        mayChangeUnion |= addedSet != NO_SET && addEntry(addedSet) && addedSet != OfficeSets.EMPTY;
        boolean hasNewStoredSet = addedSet >= SetStore.FIRST_STORED_SET && length > oldLength;
        return writeList(
                handle, (hasHeavierSet || hasNewStoredSet) && hasTooManyStoredSets(isUnsharedBitmap(addedSet)));
    }

    /** Replaces the only occurrence of {@code removedSet} in a block of several sets, unless that has {@code addedSet} already. */
    private boolean tryOverwriteEntry(int handle, int removedSet, int addedSet) {
        if (handle <= 0 || removedSet == NO_SET || addedSet == NO_SET) {
            return false;
        }
        ByteBuffer chunk = heap.getChunk(handle);
        int start = BlockHeap.getOffset(chunk, handle);
        int count = chunk.getInt(start);
        int removedIndex = 0;
        for (int index = 1; index <= count; index++) {
            int entry = chunk.getInt(start + index * Integer.BYTES);
            if (entry == addedSet) {
                return false;
            }
            removedIndex = entry == removedSet ? index : removedIndex;
        }
        boolean isOnlyOccurrence =
                removedIndex > 0 && (removedIndex == count || heap.getInt(handle, removedIndex + 1) >= 0);
        if (count == 1 || !isOnlyOccurrence) {
            return false;
        }
        heap.setInt(handle, removedIndex, addedSet);
        return true;
    }

    /** Returns false only if the last {@link #replaceSet} call has left the inputs of {@link SetUnion#finishAcyclicUnion} as they were. */
    public boolean mayChangeUnion() {
        return mayChangeUnion;
    }

    /** Returns the handle of a multiset of the ints of {@code source} with indexes in [fromIndex, toIndex). */
    public int createMultiset(PagedArray source, long fromIndex, long toIndex) {
        length = 0;
        long index = fromIndex;
        for (int maxLength = getMaxListLength(); index < toIndex && length <= maxLength; index++) {
            addEntry(source.getInt(index));
        }
        int handle = writeList(0, hasTooManyStoredSets(true));
        for (; index < toIndex; index++) {
            handle = counters.replaceSet(handle, NO_SET, source.getInt(index));
        }
        return handle;
    }

    public int countSets(int handle) {
        if (!readList(handle)) {
            return counters.countSets(handle);
        }
        int count = 0;
        for (int index = 0; index < length; index++) {
            count += entries[index] < 0 ? 0 : getCount(index);
        }
        return count;
    }

    /** Returns whether {@link #replaceSet} reads the members of its sets for this multiset. */
    public boolean hasCounters(int handle) {
        return handle > 0 && heap.getInt(handle, 0) < 0;
    }

    static int getByteCount(BlockHeap heap, int block) {
        int length = heap.getInt(block, 0);
        return length < 0 ? SlotCounters.getByteCount(heap, block) : (1 + length) * Integer.BYTES;
    }

    /** Adds the multiset's sets to {@code union}. */
    public void addUnion(int handle, SetUnion union) {
        if (!readList(handle)) {
            counters.addUnion(handle, union);
            return;
        }
        for (int index = 0; index < length; index++) {
            union.addSet(entries[index]);
        }
    }

    private boolean isUnsharedBitmap(int storedSet) {
        return sets.isBitmap(storedSet) && !sets.isShared(storedSet);
    }

    /** With unions or {@code countsBitmaps}, it reads the header of each stored set. */
    private boolean hasTooManyStoredSets(boolean countsBitmaps) {
        if (sets.keepsUnions()) {
            return sets.computeWeight(entries, length) > SetStore.MAX_WEIGHT;
        }
        int storedCount = 0;
        int unsharedCount = 0;
        for (int index = 0; length > MAX_LISTED_UNSHARED_BITMAPS && index < length; index++) {
            if (entries[index] >= SetStore.FIRST_STORED_SET) {
                storedCount++;
                unsharedCount += countsBitmaps && isUnsharedBitmap(entries[index]) ? 1 : 0;
            }
        }
        return storedCount > MAX_LISTED_STORED_SETS || unsharedCount > MAX_LISTED_UNSHARED_BITMAPS;
    }

    /** Returns the length at which a list is about as large as the smallest useful counters. */
    private int getMaxListLength() {
        return Math.clamp(
                6L * sets.getWordCount(), 15, Math.clamp(sets.getWordCount(), LONG_LIST_LENGTH, MAX_LIST_LENGTH));
    }

    /** Loads {@link #entries}, or returns false if the multiset is in the form of counters. */
    private boolean readList(int handle) {
        if (handle <= 0) {
            entries[0] = -handle % SetStore.FIRST_STORED_SET;
            entries[1] = handle / SetStore.FIRST_STORED_SET;
            length = Math.min(-entries[1], 2);
            return true;
        }
        ByteBuffer chunk = heap.getChunk(handle);
        int offset = BlockHeap.getOffset(chunk, handle);
        length = chunk.getInt(offset);
        for (int index = 0; index < length; index++) {
            entries[index] = chunk.getInt(offset + (1 + index) * Integer.BYTES);
        }
        return length > 0;
    }

    private int writeList(int oldHandle, boolean needsCounters) {
        boolean isPacked = isPackable();
        boolean isList = length > 0 && !isPacked && length <= getMaxListLength() && !needsCounters;
        int byteCount = (1 + length) * Integer.BYTES;
        int block = oldHandle;
        if (block > 0) {
            int oldByteCount = (1 + heap.getInt(block, 0)) * Integer.BYTES;
            if (!isList || BlockHeap.getSizeClass(oldByteCount) != BlockHeap.getSizeClass(byteCount)) {
                allocator.freeBlock(block, oldByteCount);
                block = 0;
            }
        }
        if (isPacked) {
            return -(getCount(0) * SetStore.FIRST_STORED_SET + entries[0]);
        }
        if (!isList) {
            return length == 0 ? 0 : convertToCounters();
        }
        if (block <= 0) {
            block = allocator.allocateBlock(byteCount);
        }
        ByteBuffer chunk = heap.editChunk(block, byteCount);
        chunk.putInt(BlockHeap.getOffset(chunk, block), length);
        for (int index = 0; index < length; index++) {
            chunk.putInt(BlockHeap.getOffset(chunk, block) + (1 + index) * Integer.BYTES, entries[index]);
        }
        return block;
    }

    private int convertToCounters() {
        int block = counters.createCounters();
        for (int index = 0; index < length; index++) {
            for (int count = entries[index] < 0 ? 0 : getCount(index); count > 0; count--) {
                block = counters.replaceSet(block, NO_SET, entries[index]);
            }
        }
        return block;
    }

    private int getCount(int index) {
        return index + 1 < length && entries[index + 1] < 0 ? -entries[index + 1] : 1;
    }

    private int findEntry(int set) {
        for (int index = 0; index < length; index++) {
            if (entries[index] == set) {
                return index;
            }
        }
        return -1;
    }

    /** Returns whether it is the first occurrence. */
    private boolean addEntry(int set) {
        int index = findEntry(set);
        if (index < 0) {
            entries[length++] = set;
        } else if (getCount(index) > 1) {
            entries[index + 1]--;
        } else {
            System.arraycopy(entries, index + 1, entries, index + 2, length - index - 1);
            entries[index + 1] = -2;
            length++;
        }
        return index < 0;
    }

    /** Returns whether it was the last occurrence. */
    private boolean removeEntry(int set) {
        int index = findEntry(set);
        if (index < 0) {
            throw new IllegalStateException("set " + set + " is not in the multiset from which it is removed");
        }
        int count = getCount(index);
        if (count > 2) {
            entries[index + 1]++;
        } else {
            System.arraycopy(entries, index + count, entries, index + count - 1, length - index - count);
            length--;
        }
        return count == 1;
    }
}
