package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The large form of a multiset of office sets: for each slot, the number of sets that contain it. The counters are
 * bit-sliced: plane p is a bitmap of bit p of every counter, so one word operation updates 64 offices, and the cost does
 * not depend on the number of sets.
 */
final class SlotCounters {
    /** Negated, which distinguishes the block from a list of {@link SetMultisets}. */
    private static final int PLANE_COUNT = 0;

    private static final int WORD_COUNT = 1;
    private static final int SET_COUNT = 2;
    private static final int ALL_COUNT = 3;
    private static final int HEADER_BYTES = 16;

    private final BlockHeap heap;
    private final BlockAllocator allocator;
    private final SetStore sets;
    private final SetDelta delta;
    private final long[] carries;

    /** {@code carries} is a buffer of {@link SetStore#MAX_WORDS} words. */
    SlotCounters(BlockHeap heap, BlockAllocator allocator, SetStore sets, SetDelta delta, long[] carries) {
        this.carries = carries;
        this.delta = delta;
        this.allocator = allocator;
        this.heap = heap;
        this.sets = sets;
    }

    /** Returns the block of an empty multiset. */
    int createBlock(int planeCount) {
        int byteCount = HEADER_BYTES + planeCount * sets.getWordCount() * Long.BYTES;
        int block = allocator.allocateBlock(byteCount);
        ByteBuffer chunk = heap.editChunk(block, byteCount);
        MemorySegment.ofBuffer(chunk)
                .asSlice(BlockHeap.getOffset(chunk, block), byteCount)
                .fill((byte) 0);
        heap.setInt(block, PLANE_COUNT, -planeCount);
        heap.setInt(block, WORD_COUNT, sets.getWordCount());
        return block;
    }

    /** Implements {@link SetMultisets#replaceSet}. */
    int replaceSet(int block, int removedSet, int addedSet) {
        int growth = Boolean.compare(addedSet != SetMultisets.NO_SET, removedSet != SetMultisets.NO_SET);
        if (growth != 0 && heap.addInt(block, SET_COUNT, growth) == 0) {
            freeBlock(block);
            return 0;
        }
        int allGrowth = Boolean.compare(addedSet == OfficeSets.ALL, removedSet == OfficeSets.ALL);
        if (allGrowth != 0) {
            heap.addInt(block, ALL_COUNT, allGrowth);
        }
        delta.compareSets(sets, removedSet, addedSet);
        return delta.hasChanges() ? applyDelta(block) : block;
    }

    private void freeBlock(int block) {
        allocator.freeBlock(block, getByteCount(block));
    }

    /** Increments the gained slots and decrements the lost ones in one ripple-carry pass. */
    private int applyDelta(int oldBlock) {
        int wordCount = sets.getWordCount();
        int planeCount = -heap.getInt(oldBlock, PLANE_COUNT);
        int block = heap.getInt(oldBlock, WORD_COUNT) < wordCount ? resizeBlock(oldBlock, planeCount) : oldBlock;
        ByteBuffer chunk = heap.editChunk(block, HEADER_BYTES + planeCount * wordCount * Long.BYTES);
        System.arraycopy(delta.changedWords, 0, carries, 0, wordCount);
        for (int plane = 0; ; plane++) {
            if (plane == planeCount) {
                block = resizeBlock(block, planeCount + 1);
                chunk = heap.getChunk(block);
            }
            if (!addCarries(chunk, getPlaneOffset(chunk, block, plane, wordCount), wordCount, delta.oldWords)) {
                return block;
            }
        }
    }

    /** Toggles the carried bits of one plane. An increment carries on from a set bit, and a decrement from a clear bit. */
    private boolean addCarries(ByteBuffer chunk, int offset, int wordCount, long[] decremented) {
        long remaining = 0;
        for (int index = 0; index < wordCount; index++) {
            long word = chunk.getLong(offset + index * Long.BYTES);
            chunk.putLong(offset + index * Long.BYTES, word ^ carries[index]);
            carries[index] &= word ^ decremented[index];
            remaining |= carries[index];
        }
        return remaining != 0;
    }

    boolean containsOffice(int block, int slot) {
        ByteBuffer chunk = heap.getChunk(block);
        int wordCount = heap.getInt(block, WORD_COUNT);
        long word = 0;
        for (int plane = -heap.getInt(block, PLANE_COUNT) - 1; plane >= 0 && slot >>> 6 < wordCount; plane--) {
            word |= chunk.getLong(getPlaneOffset(chunk, block, plane, wordCount) + (slot >>> 6) * Long.BYTES);
        }
        return (word & (1L << slot)) != 0 || heap.getInt(block, ALL_COUNT) > 0;
    }

    void addUnion(int block, SetUnion union) {
        if (heap.getInt(block, ALL_COUNT) > 0) {
            union.addSet(OfficeSets.ALL);
            return;
        }
        long[] words = union.editWords();
        ByteBuffer chunk = heap.getChunk(block);
        int wordCount = heap.getInt(block, WORD_COUNT);
        for (int plane = -heap.getInt(block, PLANE_COUNT) - 1; plane >= 0; plane--) {
            int offset = getPlaneOffset(chunk, block, plane, wordCount);
            for (int index = 0; index < wordCount; index++) {
                words[index] |= chunk.getLong(offset + index * Long.BYTES);
            }
        }
    }

    private int resizeBlock(int oldBlock, int planeCount) {
        int block = createBlock(planeCount);
        heap.setInt(block, SET_COUNT, heap.getInt(oldBlock, SET_COUNT));
        heap.setInt(block, ALL_COUNT, heap.getInt(oldBlock, ALL_COUNT));
        int oldWordCount = heap.getInt(oldBlock, WORD_COUNT);
        ByteBuffer chunk = heap.getChunk(block);
        ByteBuffer oldChunk = heap.getChunk(oldBlock);
        for (int plane = 0; plane < -heap.getInt(oldBlock, PLANE_COUNT); plane++) {
            chunk.put(
                    getPlaneOffset(chunk, block, plane, sets.getWordCount()),
                    oldChunk,
                    getPlaneOffset(oldChunk, oldBlock, plane, oldWordCount),
                    oldWordCount * Long.BYTES);
        }
        freeBlock(oldBlock);
        return block;
    }

    private static int getPlaneOffset(ByteBuffer chunk, int block, int plane, int wordCount) {
        return BlockHeap.getOffset(chunk, block) + HEADER_BYTES + plane * wordCount * Long.BYTES;
    }

    private int getByteCount(int block) {
        return HEADER_BYTES - heap.getInt(block, PLANE_COUNT) * heap.getInt(block, WORD_COUNT) * Long.BYTES;
    }
}
