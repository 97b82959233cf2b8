package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.ParallelTasks;
import dev.slicerelay.store.RowImages;
import java.util.Arrays;

/**
 * Finds the entries of a change set that concern one office. Immutable.
 *
 * <p>Entries form blocks, and each block has a bitmap of the offices that it concerns. Testing an entry's sets costs two cache
 * misses, for every office. So a block with several pairs of sets also has two masks of its entries for each concerned office,
 * which are built in one pass over the sets. A change set whose masks might not fit in memory has larger blocks and no masks.
 */
final class ChangeIndex {
    private static final long MAX_MASK_BYTES = 256L << 20;
    private static final int MAX_UNMASKED_BLOCK_COUNT = 2048;
    private static final int BLOCKS_PER_TASK = 64;
    private static final long[] NO_MASKS = {};

    private final ChangeSet changes;
    private final OfficeSets sets;
    private final int blockSize;
    private final int blockCount;
    private final int wordCount;

    /** The bitmap of each block, at {@code block * wordCount}. */
    private final long[] blockOffices;

    /** For each block and concerned office by rank: the entries that the office has before the change, and after it. */
    private final long[][] blockMasks;

    /** Receives a row's versions as one office sees them: {@link RowImages#ABSENT} outside its slice. */
    @FunctionalInterface
    interface RowChangeConsumer {
        void accept(int table, int row, long oldAddress, long newAddress);
    }

    ChangeIndex(ChangeSet changes, Slices slices) {
        this.changes = changes;
        sets = slices.getSets();
        wordCount = Math.ceilDiv(slices.getSlotLimit(), Long.SIZE);
        blockSize = 2L * Long.BYTES * wordCount * changes.size() <= MAX_MASK_BYTES
                ? Long.SIZE
                : Math.max(2 * Long.SIZE, Math.ceilDiv(changes.size(), MAX_UNMASKED_BLOCK_COUNT));
        blockCount = Math.ceilDiv(changes.size(), blockSize);
        blockOffices = new long[wordCount * blockCount];
        blockMasks = new long[blockCount][];
        ParallelTasks.runTasks(Math.ceilDiv(blockCount, BLOCKS_PER_TASK), task -> indexBlocks(task * BLOCKS_PER_TASK));
    }

    ChangeSet getChanges() {
        return changes;
    }

    long computeByteCount() {
        return Long.BYTES
                * (blockOffices.length
                        + Arrays.stream(blockMasks)
                                .mapToLong(masks -> masks.length)
                                .sum());
    }

    /** Returns an upper bound of the number of entries that concern the office. */
    int estimateEntryCount(int slot) {
        int count = 0;
        for (int block = 0; block < blockCount; block++) {
            int index = findMaskIndex(block, slot);
            if (index >= 0) {
                long[] masks = blockMasks[block];
                count += masks.length == 0
                        ? getBlockEnd(block) - block * blockSize
                        : Long.bitCount(masks[index] | masks[index + 1]);
            }
        }
        return count;
    }

    /** Visits the rows that change in the office's slice, by table and row id. */
    void scanChanges(int slot, RowChangeConsumer consumer) {
        for (int block = 0; block < blockCount; block++) {
            int index = findMaskIndex(block, slot);
            if (index >= 0 && blockMasks[block].length == 0) {
                scanSets(block, slot, consumer);
            } else if (index >= 0) {
                scanMasks(block, blockMasks[block][index], blockMasks[block][index + 1], consumer);
            }
        }
    }

    private void scanMasks(int block, long before, long after, RowChangeConsumer consumer) {
        for (long remaining = before | after; remaining != 0; remaining &= remaining - 1) {
            long bit = Long.lowestOneBit(remaining);
            visitEntry(
                    block * blockSize + Long.numberOfTrailingZeros(bit),
                    (before & bit) != 0,
                    (after & bit) != 0,
                    consumer);
        }
    }

    private void scanSets(int block, int slot, RowChangeConsumer consumer) {
        for (int entry = block * blockSize; entry < getBlockEnd(block); ) {
            boolean before = sets.containsOffice(changes.getOldSet(entry), slot);
            boolean after = sets.containsOffice(changes.getNewSet(entry), slot);
            for (int runEnd = findRunEnd(entry, getBlockEnd(block)); entry < runEnd; entry++) {
                visitEntry(entry, before, after, consumer);
            }
        }
    }

    private void visitEntry(int entry, boolean before, boolean after, RowChangeConsumer consumer) {
        long oldAddress = before ? changes.getOldAddress(entry) : RowImages.ABSENT;
        long newAddress = after ? changes.getNewAddress(entry) : RowImages.ABSENT;
        if (oldAddress != newAddress) {
            consumer.accept(changes.getTable(entry), changes.getRow(entry), oldAddress, newAddress);
        }
    }

    /** Returns the index of the office's first mask, or -1 if the block does not concern it. */
    private int findMaskIndex(int block, int slot) {
        int word = block * wordCount + (slot >> 6);
        if (slot < 0 || slot >> 6 >= wordCount || (blockOffices[word] & (1L << slot)) == 0) {
            return -1;
        }
        int rank = Long.bitCount(blockOffices[word] & ((1L << slot) - 1));
        for (int earlier = block * wordCount; earlier < word; earlier++) {
            rank += Long.bitCount(blockOffices[earlier]);
        }
        return 2 * rank;
    }

    private int getBlockEnd(int block) {
        return Math.min(changes.size(), (block + 1) * blockSize);
    }

    /** Returns the end of the entries from {@code start} on that concern the same offices in the same way. */
    private int findRunEnd(int start, int limit) {
        int end = start + 1;
        while (end < limit
                && changes.getOldSet(end) == changes.getOldSet(start)
                && changes.getNewSet(end) == changes.getNewSet(start)
                && hasNewVersion(end) == hasNewVersion(start)) {
            end++;
        }
        return end;
    }

    private boolean hasNewVersion(int entry) {
        return changes.getOldAddress(entry) != changes.getNewAddress(entry);
    }

    private void indexBlocks(int firstBlock) {
        int endBlock = Math.min(blockCount, firstBlock + BLOCKS_PER_TASK);

        BlockIndexer indexer = new BlockIndexer();
        for (int block = firstBlock; block < endBlock; block++) {
            changes.prefetchSets(sets, block * blockSize, getBlockEnd(block));
            indexer.indexBlock(block);
        }
    }

    /** The buffers of one indexing task. */
    private final class BlockIndexer {
        private final long[] oldWords = new long[wordCount];
        private final long[] newWords = new long[wordCount];
        private final long[] masksBySlot = new long[2 * Long.SIZE * wordCount];

        void indexBlock(int block) {
            int start = block * blockSize;
            int end = getBlockEnd(block);
            boolean masked = blockSize == Long.SIZE && findRunEnd(start, end) < end;
            for (int entry = start; entry < end; ) {
                int runEnd = findRunEnd(entry, end);
                addRun(block, entry, masked ? (-1L >>> (Long.SIZE - (runEnd - entry))) << (entry - start) : 0);
                entry = runEnd;
            }
            blockMasks[block] = masked ? collectMasks() : NO_MASKS;
        }

        private void addRun(int block, int entry, long runMask) {
            sets.copyWords(changes.getOldSet(entry), oldWords);
            sets.copyWords(changes.getNewSet(entry), newWords);
            boolean newVersion = hasNewVersion(entry);
            for (int word = 0; word < wordCount; word++) {
                long concerned = newVersion ? oldWords[word] | newWords[word] : oldWords[word] ^ newWords[word];
                blockOffices[block * wordCount + word] |= concerned;
                for (; runMask != 0 && concerned != 0; concerned &= concerned - 1) {
                    int slot = word * Long.SIZE + Long.numberOfTrailingZeros(concerned);
                    masksBySlot[2 * slot] |= runMask & -((oldWords[word] >>> slot) & 1);
                    masksBySlot[2 * slot + 1] |= runMask & -((newWords[word] >>> slot) & 1);
                }
            }
        }

        private long[] collectMasks() {
            int length = 0;
            for (int index = 0; index < masksBySlot.length; index += 2) {
                if ((masksBySlot[index] | masksBySlot[index + 1]) != 0) {
                    masksBySlot[length++] = masksBySlot[index];
                    masksBySlot[length++] = masksBySlot[index + 1];
                }
            }
            long[] masks = Arrays.copyOf(masksBySlot, length);
            Arrays.fill(masksBySlot, 0);
            return masks;
        }
    }
}
