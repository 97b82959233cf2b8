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

    private final StoredTable table;
    private final PackedArray sliceSets;
    private final OfficeSets officeSets;
    private final int slot;
    private final long changedAfter;
    private final Slices.RowConsumer consumer;
    private final IntPredicate filter;

    /** The set ids of a page, and then its rows in the slice. The last element takes the results of prefetches. */
    private final int[] buffer = new int[PAGE_LENGTH + 1];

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
                int block = table.blockHorizons.findLongAbove(firstRow >> BLOCK_SHIFT, endBlock, changedAfter);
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

    private void scanPage(int firstRow, int rowCount) {
        int page = firstRow >> PAGE_SHIFT;
        boolean isConstant = sliceSets.isConstantPage(page);
        if (isConstant
                ? !filter.test(sliceSets.getInt(firstRow))
                : !sliceSets.mayContainValue(
                        page, SetStore.getSingleton(slot), OfficeSets.ALL, BlockHeap.RESERVED_ID_COUNT)) {
            return;
        }
        sliceSets.copyInts(firstRow, rowCount, buffer);
        clearUnchangedRows(firstRow, rowCount);
        if (!isConstant && buffer[rowCount / 2] >= BlockHeap.RESERVED_ID_COUNT) {
            officeSets.prefetchSlot(buffer, rowCount, slot);
        }
        int memberCount = selectMembers(firstRow, rowCount);
        for (int member = 0; member < memberCount; member++) {
            consumer.accept(buffer[member], table.index.getAddress(buffer[member]));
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

    /** Replaces the set ids in {@link #buffer} by the rows in the slice, and returns their number. */
    private int selectMembers(int firstRow, int rowCount) {
        int singleton = slot < 0 ? -1 : SetStore.getSingleton(slot);
        int all = slot < 0 ? -1 : OfficeSets.ALL;
        int lastStoredSet = OfficeSets.EMPTY;
        boolean isLastMember = false;
        int memberCount = 0;
        for (int offset = 0; offset < rowCount; offset++) {
            int set = buffer[offset];
            if (set >= BlockHeap.RESERVED_ID_COUNT && set != lastStoredSet) {
                lastStoredSet = set;
                isLastMember = filter.test(set);
            }
            buffer[memberCount] = firstRow + offset;
            memberCount += (set >= BlockHeap.RESERVED_ID_COUNT ? isLastMember : set == singleton || set == all) ? 1 : 0;
        }
        return memberCount;
    }
}
