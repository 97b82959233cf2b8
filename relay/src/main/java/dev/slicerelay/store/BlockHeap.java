package dev.slicerelay.store;

import java.nio.ByteBuffer;

/**
 * Allocates blocks of up to one chunk from a {@link PagedArray}, with a free list for each of four size classes per power
 * of two. A block is identified by its positive offset in 8-byte words, and never crosses a chunk boundary.
 */
final class BlockHeap {
    /** The array starts with the heads of the free lists. */
    private static final int HEADER_WORDS = 32;

    private static final int CHUNK_WORDS = PagedArray.CHUNK_BYTES / Long.BYTES;
    private static final int MAX_WORDS = Integer.MAX_VALUE - SetStore.FIRST_STORED_SET;

    private final PagedArray array;
    private final Scalar usedWords;

    BlockHeap(PagedMemory memory) {
        array = memory.createArray();
        usedWords = memory.createScalar();
        usedWords.set(HEADER_WORDS);
    }

    static int getSizeClass(int byteCount) {
        int lastWord = (byteCount - 1) / Long.BYTES;
        int shift = getClassShift(lastWord);
        return 4 * shift + (lastWord >> shift);
    }

    private static int getClassShift(int lastWord) {
        return Math.max(0, 29 - Integer.numberOfLeadingZeros(lastWord));
    }

    /** Returns a block with undefined contents. */
    int allocateBlock(int byteCount) {
        int sizeClass = getSizeClass(byteCount);
        int reused = array.getInt(sizeClass);
        if (reused != 0) {
            array.setInt(sizeClass, getInt(reused, 0));
            return reused;
        }
        int lastWord = (byteCount - 1) / Long.BYTES;
        int wordCount = (lastWord | ((1 << getClassShift(lastWord)) - 1)) + 1;
        long block = usedWords.get();
        if (block % CHUNK_WORDS + wordCount > CHUNK_WORDS) {
            block += CHUNK_WORDS - block % CHUNK_WORDS;
        }
        if (block + wordCount > MAX_WORDS) {
            throw new IllegalStateException("the office sets or their counts exceed the limit of 16 GiB");
        }
        usedWords.set(block + wordCount);
        return (int) block;
    }

    void freeBlock(int block, int byteCount) {
        int sizeClass = getSizeClass(byteCount);
        setInt(block, 0, array.getInt(sizeClass));
        array.setInt(sizeClass, block);
    }

    int getInt(int block, int index) {
        return array.getInt(2L * block + index);
    }

    void setInt(int block, int index, int value) {
        array.setInt(2L * block + index, value);
    }

    /** Adds {@code delta} to an int of the block and returns the sum. */
    int addInt(int block, int index, int delta) {
        int sum = getInt(block, index) + delta;
        setInt(block, index, sum);
        return sum;
    }

    void prefetchBlocks(Prefetcher ids, int firstId, int lineCount) {
        ids.loadBlocks(array, firstId, lineCount);
    }

    /** Returns the byte offset of {@code block} in its chunk. */
    static int getOffset(int block) {
        return PagedArray.toChunkOffset((long) block * Long.BYTES);
    }

    ByteBuffer getChunk(int block) {
        return array.getChunk((long) block * Long.BYTES);
    }

    ByteBuffer editChunk(int block, int byteCount) {
        return array.editChunk((long) block * Long.BYTES, byteCount);
    }
}
