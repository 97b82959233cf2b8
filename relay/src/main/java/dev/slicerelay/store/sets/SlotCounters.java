package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The large form of a multiset of office sets: for each slot, the number of sets that contain it. The counters are
 * bit-sliced: plane p is a bitmap of bit p of every counter, so one word operation updates 64 offices, and the cost does
 * not depend on the number of sets. A block has the counters of up to 65,536 slots, and links to that of the next ones.
 */
final class SlotCounters {
    /** Negated, which distinguishes the block from a list of {@link SetMultisets}. */
    private static final int PLANE_COUNT = 0;

    private static final int WORD_COUNT = 1;
    private static final int SET_COUNT = 2;
    private static final int ALL_COUNT = 3;
    private static final int NEXT_BLOCK = 4;
    private static final int HEADER_BYTES = 24;

    /** A block with 31 planes of this length fits a chunk of the heap. */
    private static final int MAX_BLOCK_WORDS = 1024;

    private final BlockHeap heap;
    private final BlockAllocator allocator;
    private final SetStore sets;
    private final SetDelta delta;

    /** Whether a counter has reached or left 0 in the last {@link #replaceSet}. */
    private boolean hasChangedMembers;

    /** The counters that need another plane in the word at which {@link #addToWords} has stopped. */
    private long overflow;

    // The buffers of replaceBitmap.
    private long[] oldWords = {};
    private long[] newWords = {};

    SlotCounters(BlockHeap heap, BlockAllocator allocator, SetStore sets, SetDelta delta) {
        this.delta = delta;
        this.allocator = allocator;
        this.heap = heap;
        this.sets = sets;
    }

    /** Returns the block of an empty multiset. */
    int createCounters() {
        return createBlock(1, getBlockWordCount(0));
    }

    private int getBlockWordCount(int firstWord) {
        return Math.min(MAX_BLOCK_WORDS, sets.getWordCount() - firstWord);
    }

    private int createBlock(int planeCount, int wordCount) {
        int byteCount = HEADER_BYTES + planeCount * wordCount * Long.BYTES;
        int block = allocator.allocateBlock(byteCount);
        ByteBuffer chunk = heap.editChunk(block, byteCount);
        MemorySegment.ofBuffer(chunk)
                .asSlice(BlockHeap.getOffset(chunk, block), byteCount)
                .fill((byte) 0);
        heap.setInt(block, PLANE_COUNT, -planeCount);
        heap.setInt(block, WORD_COUNT, wordCount);
        return block;
    }

    /** Implements {@link SetMultisets#replaceSet}. */
    int replaceSet(int block, int removedSet, int addedSet) {
        if (Math.min(removedSet, addedSet) >= SetStore.FIRST_STORED_SET
                && !sets.keepsUnions()
                && heap.getInt(block, WORD_COUNT) == sets.getWordCount()) {
            return replaceBitmap(block, removedSet, addedSet);
        }
        hasChangedMembers = true;
        int growth = Boolean.compare(addedSet != SetMultisets.NO_SET, removedSet != SetMultisets.NO_SET);
        if (growth != 0 && heap.addInt(block, SET_COUNT, growth) == 0) {
            freeBlocks(block);
            return 0;
        }
        int allGrowth = Boolean.compare(addedSet == OfficeSets.ALL, removedSet == OfficeSets.ALL);
        if (allGrowth != 0) {
            heap.addInt(block, ALL_COUNT, allGrowth);
        }
        hasChangedMembers = allGrowth != 0;
        delta.compareSets(removedSet, addedSet);
        return addToCounters(addToCounters(block, 0, delta.getLostSlots(), 0, -1), 0, delta.getGainedSlots(), 0, 0);
    }

    /** Decrements and increments the counters of a single block in one pass, whose branches do not depend on their values. */
    private int replaceBitmap(int block, int removedSet, int addedSet) {
        oldWords = sets.clearBitmap(oldWords);
        newWords = sets.clearBitmap(newWords);
        long[] removed = oldWords;
        long[] added = newWords;
        sets.addWords(removedSet, removed);
        sets.addWords(addedSet, added);
        int planeCount = -heap.getInt(block, PLANE_COUNT);
        int planeBytes = added.length * Long.BYTES;
        ByteBuffer chunk = heap.editChunk(block, HEADER_BYTES + planeCount * planeBytes);
        int firstOffset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES;
        long changedMembers = 0;
        long overflows = 0;
        for (int index = 0; index < added.length; index++) {
            long borrowMask = removed[index];
            long carry = borrowMask ^ added[index];
            long oldMembers = 0;
            long newMembers = 0;
            int offset = firstOffset + index * Long.BYTES;
            for (int plane = carry == 0 ? 0 : planeCount; plane > 0; plane--, offset += planeBytes) {
                long word = chunk.getLong(offset);
                chunk.putLong(offset, word ^ carry);
                oldMembers |= word;
                newMembers |= word ^ carry;
                carry &= word ^ borrowMask;
            }
            changedMembers |= oldMembers ^ (newMembers | carry);
            overflows |= carry;
            added[index] = carry;
        }
        hasChangedMembers = changedMembers != 0;
        if (overflows == 0) {
            return block;
        }
        int newBlock = resizeBlock(block, planeCount + 1, added.length);
        for (int index = 0; index < added.length; index++) {
            heap.setLong(newBlock, HEADER_BYTES / Long.BYTES + planeCount * added.length + index, added[index]);
        }
        return newBlock;
    }

    boolean hasChangedMembers() {
        return hasChangedMembers;
    }

    int countSets(int block) {
        return heap.getInt(block, SET_COUNT);
    }

    private void freeBlocks(int block) {
        if (block != 0) {
            freeBlocks(heap.getInt(block, NEXT_BLOCK));
            allocator.freeBlock(block, getByteCount(heap, block));
        }
    }

    /**
     * Updates the counters of {@code slots} from {@code fromRank} on, and returns the block that replaces {@code oldBlock}.
     *
     * @param oldBlock the block that starts at {@code firstWord}, or 0
     * @param borrowMask 0 to increment, and -1 to decrement
     */
    private int addToCounters(int oldBlock, int firstWord, SlotWords slots, int fromRank, long borrowMask) {
        if (fromRank == slots.size()) {
            return oldBlock;
        }
        int wordCount = getBlockWordCount(firstWord);
        int block = oldBlock == 0 ? createBlock(1, wordCount) : oldBlock;
        if (heap.getInt(block, WORD_COUNT) < wordCount) {
            block = resizeBlock(block, -heap.getInt(block, PLANE_COUNT), wordCount);
        }
        int nextWord = firstWord + wordCount;
        int toRank = nextWord == sets.getWordCount() ? slots.size() : slots.findRank(nextWord);
        for (int rank = fromRank; rank < toRank; ) {
            rank = addToWords(block, firstWord, slots, rank, toRank, borrowMask);
            if (overflow != 0) {
                int plane = -heap.getInt(block, PLANE_COUNT);
                block = resizeBlock(block, plane + 1, wordCount);
                heap.setLong(
                        block,
                        HEADER_BYTES / Long.BYTES + plane * wordCount + slots.getWordIndex(rank - 1) - firstWord,
                        overflow);
            }
        }
        if (toRank < slots.size()) {
            heap.setInt(
                    block,
                    NEXT_BLOCK,
                    addToCounters(heap.getInt(block, NEXT_BLOCK), nextWord, slots, toRank, borrowMask));
        }
        return block;
    }

    /** Updates the words of one block up to {@code toRank} or to the first {@link #overflow}, and returns the next rank. */
    private int addToWords(int block, int firstWord, SlotWords slots, int fromRank, int toRank, long borrowMask) {
        int planeBytes = heap.getInt(block, WORD_COUNT) * Long.BYTES;
        int byteCount = -heap.getInt(block, PLANE_COUNT) * planeBytes;
        ByteBuffer chunk = heap.editChunk(block, HEADER_BYTES + byteCount);
        int firstOffset = BlockHeap.getOffset(chunk, block) + HEADER_BYTES - firstWord * Long.BYTES;
        long carry = 0;
        long changedMembers = 0;
        int rank = fromRank;
        for (; rank < toRank && carry == 0; rank++) {
            carry = slots.getWord(rank);
            // The counters that were 0 before an increment, or are 0 after a decrement.
            long zeros = carry;
            int start = firstOffset + slots.getWordIndex(rank) * Long.BYTES;
            for (int offset = start; offset < start + byteCount && (carry | zeros) != 0; offset += planeBytes) {
                long word = chunk.getLong(offset);
                chunk.putLong(offset, word ^ carry);
                zeros &= ~(word ^ (carry & borrowMask));
                // An increment carries on from a set bit, and a decrement from a clear bit.
                carry &= word ^ borrowMask;
            }
            changedMembers |= zeros;
        }
        hasChangedMembers |= changedMembers != 0;
        overflow = carry;
        return rank;
    }

    void addUnion(int firstBlock, SetUnion union) {
        if (heap.getInt(firstBlock, ALL_COUNT) > 0) {
            union.addSet(OfficeSets.ALL);
            return;
        }
        long[] words = union.editWords();
        int firstWord = 0;
        for (int block = firstBlock; block != 0; block = heap.getInt(block, NEXT_BLOCK)) {
            ByteBuffer chunk = heap.getChunk(block);
            int wordCount = heap.getInt(block, WORD_COUNT);
            for (int plane = -heap.getInt(block, PLANE_COUNT) - 1; plane >= 0; plane--) {
                int offset = getPlaneOffset(chunk, block, plane, wordCount);
                for (int index = 0; index < wordCount; index++) {
                    words[firstWord + index] |= chunk.getLong(offset + index * Long.BYTES);
                }
            }
            firstWord += MAX_BLOCK_WORDS;
        }
    }

    private int resizeBlock(int oldBlock, int planeCount, int wordCount) {
        int block = createBlock(planeCount, wordCount);
        for (int field = SET_COUNT; field <= NEXT_BLOCK; field++) {
            heap.setInt(block, field, heap.getInt(oldBlock, field));
        }
        int oldWordCount = heap.getInt(oldBlock, WORD_COUNT);
        ByteBuffer chunk = heap.getChunk(block);
        ByteBuffer oldChunk = heap.getChunk(oldBlock);
        for (int plane = 0; plane < -heap.getInt(oldBlock, PLANE_COUNT); plane++) {
            chunk.put(
                    getPlaneOffset(chunk, block, plane, wordCount),
                    oldChunk,
                    getPlaneOffset(oldChunk, oldBlock, plane, oldWordCount),
                    oldWordCount * Long.BYTES);
        }
        allocator.freeBlock(oldBlock, getByteCount(heap, oldBlock));
        return block;
    }

    private static int getPlaneOffset(ByteBuffer chunk, int block, int plane, int wordCount) {
        return BlockHeap.getOffset(chunk, block) + HEADER_BYTES + plane * wordCount * Long.BYTES;
    }

    static int getByteCount(BlockHeap heap, int block) {
        return HEADER_BYTES - heap.getInt(block, PLANE_COUNT) * heap.getInt(block, WORD_COUNT) * Long.BYTES;
    }
}
