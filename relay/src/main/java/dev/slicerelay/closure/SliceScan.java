package dev.slicerelay.closure;

import static dev.slicerelay.closure.StoredTable.BLOCK_SHIFT;
import static dev.slicerelay.store.memory.PackedArray.PAGE_LENGTH;
import static dev.slicerelay.store.memory.PackedArray.PAGE_SHIFT;

import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetStore;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * One call of {@link Slices#scanRows}. It decodes only the pages of set ids that have a changed row and may have a set with the slot.
 * Loads that miss the cache have loops of their own, so that they overlap.
 */
final class SliceScan {
    private static final int PREFETCHED_PAGE_COUNT = 16;
    private static final int CACHE_BITS = 13;

    private final StoredTable table;
    private final PackedArray sliceSets;
    private final OfficeSets officeSets;
    private final int slot;
    private final long changedAfter;
    private final Slices.RowConsumer consumer;
    private final IntPredicate filter;

    /** The set ids of a page, and then its rows in the slice. The last element takes the results of prefetches. */
    private final int[] buffer = new int[PAGE_LENGTH + 1];

    private final long[] addresses = new long[PAGE_LENGTH];
    private final int[] newSets = new int[PAGE_LENGTH + 1];

    /** By hash, a stored set and whether it has the slot, because the rows of one list need not be adjacent. Empty until it is needed. */
    private int[] results = {};

    SliceScan(StoredTable table, OfficeSets officeSets, int slot, long changedAfter, Slices.RowConsumer consumer) {
        this.table = table;
        this.officeSets = officeSets;
        this.slot = slot;
        this.changedAfter = changedAfter;
        this.consumer = consumer;
        sliceSets = table.sliceSets;
        filter = officeSets.createFilter(slot);
    }

    void scanRows(int fromRow, int toRow) {
        int endBlock = Math.ceilDiv(toRow, 1 << BLOCK_SHIFT);
        for (int firstRow = fromRow; firstRow < toRow; ) {
            if (changedAfter >= 0) {
                int block = table.findChangedBlock(firstRow >> BLOCK_SHIFT, endBlock, changedAfter);
                if (block == endBlock) {
                    return;
                }
                firstRow = Math.max(firstRow, block << BLOCK_SHIFT);
            } else if (firstRow % (PREFETCHED_PAGE_COUNT * PAGE_LENGTH) == 0) {
                buffer[PAGE_LENGTH] = sliceSets.prefetchCodes(firstRow >> PAGE_SHIFT, PREFETCHED_PAGE_COUNT);
            }
            int rowCount = Math.min(toRow - 1, firstRow | (PAGE_LENGTH - 1)) + 1 - firstRow;
            scanPage(firstRow, rowCount);
            firstRow += rowCount;
        }
    }

    /** Scans the range that {@code index} describes. */
    void scanRange(int fromRow, int toRow, SlotIndex index) {
        int pageCount = Math.ceilDiv(toRow - fromRow, PAGE_LENGTH);
        int sum = 0;
        for (int page = 0; page < pageCount; page++) {
            if (index.isTransposed(page)) {
                sum += (int) index.getRows(page, slot, 0);
            } else if (index.isCandidate(page, slot)) {
                sum += sliceSets.prefetchCodes((fromRow >> PAGE_SHIFT) + page, 1);
            }
        }
        buffer[PAGE_LENGTH] = sum;
        for (int page = 0; page < pageCount; page++) {
            int firstRow = fromRow + page * PAGE_LENGTH;
            if (!index.mayHaveRows(page, slot) || !hasChangedRows(firstRow)) {
                continue;
            }
            if (index.isTransposed(page)) {
                scanTransposedPage(firstRow, page, index);
            } else if (index.isCandidate(page, slot)) {
                scanDecodedPage(firstRow, Math.min(PAGE_LENGTH, toRow - firstRow), index.isMixed(page));
            } else {
                scanPage(firstRow, Math.min(PAGE_LENGTH, toRow - firstRow));
            }
        }
    }

    private boolean hasChangedRows(int firstRow) {
        int endBlock = (firstRow >> BLOCK_SHIFT) + (PAGE_LENGTH >> BLOCK_SHIFT);
        return changedAfter < 0 || table.findChangedBlock(firstRow >> BLOCK_SHIFT, endBlock, changedAfter) < endBlock;
    }

    /** Returns a bit for each of the 64 rows from {@code firstRow} on that may have changed. */
    private long findChangedRows(int firstRow) {
        long rows = changedAfter < 0 ? -1 : 0;
        for (int offset = 0; changedAfter >= 0 && offset < Long.SIZE; offset += 1 << BLOCK_SHIFT) {
            if (table.blockHorizons.getLong((firstRow + offset) >> BLOCK_SHIFT) > changedAfter) {
                rows |= ((1L << (1 << BLOCK_SHIFT)) - 1) << offset;
            }
        }
        return rows;
    }

    private void scanTransposedPage(int firstRow, int page, SlotIndex index) {
        int memberCount = 0;
        for (int word = 0; word < SlotIndex.WORDS_PER_PAGE; word++) {
            long staleRows = index.getStaleRows(page, word);
            for (long rows = (index.getRows(page, slot, word) | staleRows)
                            & findChangedRows(firstRow + word * Long.SIZE);
                    rows != 0;
                    rows &= rows - 1) {
                int row = firstRow + word * Long.SIZE + Long.numberOfTrailingZeros(rows);
                if ((staleRows & (1L << row)) == 0 || filter.test(sliceSets.getInt(row))) {
                    buffer[memberCount++] = row;
                }
            }
        }
        visitMembers(memberCount);
    }

    private void scanPage(int firstRow, int rowCount) {
        int page = firstRow >> PAGE_SHIFT;
        boolean isConstant = sliceSets.isConstantPage(page);
        if (isConstant
                ? !filter.test(sliceSets.getInt(firstRow))
                : !sliceSets.mayContainValue(
                        page, SetStore.getSingleton(slot), OfficeSets.ALL, BlockHeap.RESERVED_ID_COUNT)) {
            return;
        }
        scanDecodedPage(firstRow, rowCount, !isConstant);
    }

    private void scanDecodedPage(int firstRow, int rowCount, boolean prefetchesSets) {
        sliceSets.copyInts(firstRow, rowCount, buffer);
        clearUnchangedRows(firstRow, rowCount);
        if (prefetchesSets) {
            prefetchNewSets(rowCount);
        }
        visitMembers(selectMembers(firstRow, rowCount));
    }

    /** Passes the first rows of {@link #buffer} to the consumer. */
    private void visitMembers(int memberCount) {
        table.index.copyAddresses(buffer, memberCount, addresses);
        for (int member = 0; member < memberCount; member++) {
            consumer.accept(buffer[member], addresses[member]);
        }
    }

    private void clearUnchangedRows(int firstRow, int rowCount) {
        for (int offset = 0; changedAfter >= 0 && offset < rowCount; ) {
            int end = Math.min(rowCount, ((firstRow + offset) | ((1 << BLOCK_SHIFT) - 1)) - firstRow + 1);
            if (table.blockHorizons.getLong((firstRow + offset) >> BLOCK_SHIFT) <= changedAfter) {
                Arrays.fill(buffer, offset, end, OfficeSets.EMPTY);
            }
            offset = end;
        }
    }

    private void prefetchNewSets(int rowCount) {
        int newSetCount = 0;
        for (int offset = 0; offset < rowCount; offset++) {
            if (buffer[offset] >= BlockHeap.RESERVED_ID_COUNT
                    && getResults()[hashSet(buffer[offset])] >>> 1 != buffer[offset]) {
                newSets[newSetCount++] = buffer[offset];
            }
        }
        officeSets.prefetchSlot(newSets, newSetCount, slot);
    }

    /** Returns 1 if the set has the slot, and otherwise 0. */
    private int testStoredSet(int set) {
        int[] cache = getResults();
        if (cache[hashSet(set)] >>> 1 != set) {
            cache[hashSet(set)] = (set << 1) | (filter.test(set) ? 1 : 0);
        }
        return cache[hashSet(set)] & 1;
    }

    private int[] getResults() {
        if (results.length == 0) {
            results = new int[1 << CACHE_BITS];
        }
        return results;
    }

    private static int hashSet(int set) {
        return (set * 0x9E3779B1) >>> -CACHE_BITS;
    }

    /** Replaces the set ids in {@link #buffer} by the rows in the slice, and returns their number. */
    private int selectMembers(int firstRow, int rowCount) {
        int singleton = slot < 0 ? -1 : SetStore.getSingleton(slot);
        int all = slot < 0 ? -1 : OfficeSets.ALL;

        int memberCount = 0;
        for (int offset = 0; offset < rowCount; offset++) {
            int set = buffer[offset];

            buffer[memberCount] = firstRow + offset;
            memberCount +=
                    set >= BlockHeap.RESERVED_ID_COUNT ? testStoredSet(set) : set == singleton || set == all ? 1 : 0;
        }
        return memberCount;
    }
}
