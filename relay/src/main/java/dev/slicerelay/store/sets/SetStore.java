package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.RetirementQueue;
import dev.slicerelay.store.memory.Scalar;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reference-counted immutable office sets. A set of one office is encoded in its id. A larger set is a block that holds a
 * reference count, a length, and either a bitmap of that many words or, if the length is negative, a sorted list of 16-bit
 * slots. Sets are not interned: rows share a set only by inheriting its id.
 *
 * <p>The methods of {@link OfficeSets} are thread-safe. Workers may also create sets and replace references concurrently.
 */
public final class SetStore implements OfficeSets {
    public static final int MAX_SLOTS = 1 << 16;
    static final int MAX_WORDS = MAX_SLOTS / Long.SIZE;
    static final int FIRST_STORED_SET = BlockHeap.RESERVED_ID_COUNT;
    private static final int FIRST_SINGLETON = 2;
    private static final int HEADER_BYTES = 8;
    private static final long MAX_SPARE_BYTES = 64L << 20;

    private final BlockHeap heap;
    private final RetirementQueue retired;
    private final Scalar wordCount;

    private final BlockAllocator reclaimer;
    private long reclaimCount;

    public SetStore(PagedMemory memory) {
        heap = new BlockHeap(memory);
        reclaimer = heap.createAllocator();
        retired = new RetirementQueue(memory);
        wordCount = memory.createScalar();
    }

    public static int getSingleton(int slot) {
        return FIRST_SINGLETON + slot;
    }

    static int getSlot(int singleton) {
        return singleton - FIRST_SINGLETON;
    }

    /** Declares the exclusive upper bound of the slots in any set but {@link #ALL}. It never decreases. */
    public void setSlotLimit(int slotLimit) {
        wordCount.set(Math.ceilDiv(slotLimit, Long.SIZE));
    }

    /** Allocates room for the sets that the first large batch replaces, which would otherwise wait for page faults. */
    public void reserveSpareMemory() {
        heap.reserveSpareBytes(MAX_SPARE_BYTES);
    }

    BlockHeap getHeap() {
        return heap;
    }

    int getWordCount() {
        return (int) wordCount.get();
    }

    @Override
    public boolean containsOffice(int set, int slot) {
        if (set < FIRST_STORED_SET) {
            return slot >= 0 && (set == ALL || set == getSingleton(slot));
        }
        int block = set - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        int length = chunk.getInt(offset - Integer.BYTES);
        if (length > 0) {
            int word = slot >>> 6;
            return word < length && (chunk.getLong(offset + word * Long.BYTES) & (1L << slot)) != 0;
        }
        for (int index = 0; index < -length; index++) {
            int member = chunk.getChar(offset + index * Character.BYTES);
            if (member >= slot) {
                return member == slot;
            }
        }
        return false;
    }

    @Override
    public void copyWords(int set, long[] words) {
        Arrays.fill(words, set == ALL ? -1L : 0);
        addWords(set, words);
    }

    @Override
    public void prefetchSets(Prefetcher sets) {
        heap.prefetchBlocks(sets, FIRST_STORED_SET, getPrefetchedLineCount());
    }

    /** Returns the number of cache lines of a bitmap, up to that from which the processor prefetches by itself. */
    private int getPrefetchedLineCount() {
        return Math.clamp(1L + getWordCount() / 8, 2, 4);
    }

    /** Sets the bits of the members of {@code set} in {@code words}. {@link #ALL} and negative ids set none. */
    void addWords(int set, long[] words) {
        if (set < FIRST_STORED_SET) {
            if (set >= FIRST_SINGLETON) {
                addSlot(getSlot(set), words);
            }
            return;
        }
        int block = set - FIRST_STORED_SET;
        ByteBuffer chunk = heap.getChunk(block);
        int offset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        int length = Math.min(chunk.getInt(offset - Integer.BYTES), words.length);
        for (int index = 0; index < length; index++) {
            words[index] |= chunk.getLong(offset + index * Long.BYTES);
        }
        for (int index = 0; index < -length; index++) {
            addSlot(chunk.getChar(offset + index * Character.BYTES), words);
        }
    }

    private static void addSlot(int slot, long[] words) {
        if (slot >>> 6 < words.length) {
            words[slot >>> 6] |= 1L << slot;
        }
    }

    /** Returns a set with the members in {@code words}, which the caller must {@link #retainSet retain}. */
    int createSet(long[] words, BlockAllocator allocator) {
        int memberCount = 0;
        int usedWords = 0;
        for (int index = 0; index < getWordCount(); index++) {
            memberCount += Long.bitCount(words[index]);
            usedWords = words[index] != 0 ? index + 1 : usedWords;
        }
        if (memberCount <= 1) {
            return memberCount == 0
                    ? EMPTY
                    : getSingleton((usedWords - 1) * Long.SIZE + Long.numberOfTrailingZeros(words[usedWords - 1]));
        }
        // A list is slower to decode, so it is used only where it halves the size.
        int length = memberCount <= 2 * usedWords ? -memberCount : usedWords;
        int block = allocator.allocateBlock(getByteCount(length));
        ByteBuffer chunk = heap.editChunk(block, getByteCount(length));
        int offset = BlockHeap.getOffset(chunk, block);
        chunk.putInt(offset, 0);
        chunk.putInt(offset + Integer.BYTES, length);
        offset += HEADER_BYTES;
        if (length > 0) {
            for (int index = 0; index < length; index++) {
                chunk.putLong(offset + index * Long.BYTES, words[index]);
            }
        } else {
            for (int index = 0; index < usedWords; index++) {
                for (long word = words[index]; word != 0; word &= word - 1) {
                    chunk.putChar(offset, (char) (index * Long.SIZE + Long.numberOfTrailingZeros(word)));
                    offset += Character.BYTES;
                }
            }
        }
        return FIRST_STORED_SET + block;
    }

    private static int getByteCount(int length) {
        return HEADER_BYTES + (length > 0 ? length * Long.BYTES : -length * Character.BYTES);
    }

    /** Returns whether a stored set has several references. The result may be stale while workers run. */
    boolean isShared(int set) {
        return heap.getInt(set - FIRST_STORED_SET, 0) > 1;
    }

    public void retainSet(int set) {
        if (set >= FIRST_STORED_SET) {
            heap.addInt(set - FIRST_STORED_SET, 0, 1);
        }
    }

    /** Drops a reference. A set without references stays readable, but must not be retained again. */
    public void releaseSet(int set) {
        if (set >= FIRST_STORED_SET && heap.addInt(set - FIRST_STORED_SET, 0, -1) == 0) {
            retired.addItem(toRetiredItem(set), 0);
        }
    }

    /** Retains the elements of {@code newSets} in [start, end), and releases those of {@code oldSets}. */
    public void replaceReferences(int[] oldSets, int[] newSets, int start, int end) {
        LongArrayList retiredItems = new LongArrayList();
        int runEnd = start;
        while (runEnd < end) {
            int runStart = runEnd;
            int oldSet = oldSets[runStart];
            int newSet = newSets[runStart];
            while (runEnd < end && oldSets[runEnd] == oldSet && newSets[runEnd] == newSet) {
                runEnd++;
            }
            if (newSet != oldSet && newSet >= FIRST_STORED_SET) {
                heap.addIntAtomically(newSet - FIRST_STORED_SET, runEnd - runStart);
            }
            if (newSet != oldSet
                    && oldSet >= FIRST_STORED_SET
                    && heap.addIntAtomically(oldSet - FIRST_STORED_SET, runStart - runEnd) == 0) {
                retiredItems.add(toRetiredItem(oldSet));
            }
        }
        if (!retiredItems.isEmpty()) {

            synchronized (retired) {
                retiredItems.forEach((long item) -> retired.addItem(item, 0));
            }
        }
    }

    /** Returns the size and the block of a set, so that freeing the block need not read it. */
    private long toRetiredItem(int set) {
        int block = set - FIRST_STORED_SET;
        return ((long) getByteCount(heap.getInt(block, 1)) << 32) | block;
    }

    /** Frees the sets without references. No horizon needs them, because a change set has no set ids. */
    public void reclaimSets() {
        reclaimCount++;
        retired.drainItems(
                Long.MAX_VALUE, Long.MAX_VALUE, item -> reclaimer.freeBlock((int) item, (int) (item >>> 32)));
    }

    /** Returns a number that changes before any set id is reused. */
    long getReclaimCount() {
        return reclaimCount;
    }
}
