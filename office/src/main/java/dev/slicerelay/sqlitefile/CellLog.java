package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;

/** Changes as cells. Consecutive blocks that are already in ascending order become a run without being read again. */
final class CellLog extends ChangeLog {
    /** Shorter ascending sequences are sorted with their neighbours, since each run slows every cursor. */
    private static final int MIN_RUN_BLOCK_COUNT = 8;

    private final CellComparator comparator;
    /** The indexes in {@link #unsortedExtents} of the blocks that are strictly ascending. */
    private final BitSet ascendingBlocks = new BitSet();
    /** The indexes of the ascending blocks that continue the order of an ascending predecessor. */
    private final BitSet continuingBlocks = new BitSet();

    private final SavedKey lastSpilledKey;
    private ChangeBlock buffer;

    CellLog(SortSpace space, KeyOrder order) {
        super(space, order);
        comparator = new CellComparator(order);
        lastSpilledKey = new SavedKey(order);
        buffer = new ChangeBlock(order);
    }

    /** Returns the block to which the caller adds a cell of {@code cellSize} bytes. */
    ChangeBlock reserveCell(int cellSize) throws IOException {
        if (buffer.count < space.blockChangeCount && buffer.hasCapacity(cellSize)) {
            return buffer;
        }
        if (space.isBlockFull(buffer, cellSize)) {
            writeBuffer();
            buffer.count = 0;
            if (buffer.bytes.length / 2 > Math.max(space.blockByteCount, cellSize)) {
                replaceBuffer(new ChangeBlock(order));
            }
        }
        space.enforceBudget();
        long oldSize = buffer.getMemorySize();
        buffer.reserveCapacity(1, cellSize);
        space.addBufferedBytes(buffer.getMemorySize() - oldSize);
        return buffer;
    }

    void addChanges(ChangeBlock source) throws IOException {
        int[] bounds = source.bounds;
        for (int start = 0; start < source.count; ) {
            ChangeBlock block = reserveCell(source.getCellSize(start));
            int freeCount = Math.min(block.highKeys.length, space.blockChangeCount) - block.count;
            int maxEnd = Math.min(source.count, start + freeCount);
            int minOffset = bounds[start] - block.bounds[block.count];
            int end = start + 1;
            while (end < maxEnd && bounds[end + 1] >= minOffset) {
                end++;
            }
            block.copyChanges(source, start, end);
            start = end;
        }
    }

    private void writeBuffer() throws IOException {
        if (buffer.count == 0) {
            return;
        }
        int blockIndex = unsortedExtents.size();
        if (comparator.isStrictlyAscending(buffer)) {
            ascendingBlocks.set(blockIndex);
            if (blockIndex > 0
                    && ascendingBlocks.get(blockIndex - 1)
                    && comparator.compareKeys(lastSpilledKey, 0, buffer, 0) < 0) {
                continuingBlocks.set(blockIndex);
            }
            lastSpilledKey.saveCell(buffer, buffer.count - 1);
        }
        unsortedExtents.add(space.getFile().writeBlock(buffer));
    }

    private void replaceBuffer(ChangeBlock replacement) {
        space.addBufferedBytes(replacement.getMemorySize() - buffer.getMemorySize());
        buffer = replacement;
    }

    @Override
    void sortSpilledBlocks() throws IOException {
        int unsortedStart = 0;
        for (int start = ascendingBlocks.nextSetBit(0); start >= 0; ) {
            int end = continuingBlocks.nextClearBit(start + 1);
            if (end - start >= Math.min(MIN_RUN_BLOCK_COUNT, unsortedExtents.size())) {
                sortBlocks(unsortedStart, start);
                runs.add(new SpilledRun(space.getFile(), order, new ArrayList<>(unsortedExtents.subList(start, end))));
                unsortedStart = end;
            }
            start = ascendingBlocks.nextSetBit(end);
        }
        sortBlocks(unsortedStart, unsortedExtents.size());
        clearUnsortedBlocks();
    }

    /** Writes a run for each group of blocks that fits in memory. */
    private void sortBlocks(int fromIndex, int toIndex) throws IOException {
        if (fromIndex == toIndex) {
            return;
        }
        ChangeBlock group = space.createSortBlock(order);
        for (int start = fromIndex, end = fromIndex; start < toIndex; start = end) {
            int changeCount = 0;
            int byteCount = 0;
            for (long memorySize = 0; end < toIndex; end++) {
                SpillFile.Extent extent = unsortedExtents.get(end);
                memorySize += extent.byteCount() + (long) ChangeBlock.CHANGE_OVERHEAD * extent.changeCount();
                if (end > start && memorySize > space.maxSortByteCount) {
                    break;
                }
                changeCount += extent.changeCount();
                byteCount += extent.byteCount();
            }
            group.count = 0;
            group.reserveCapacity(changeCount, byteCount);
            for (SpillFile.Extent extent : unsortedExtents.subList(start, end)) {
                space.getFile().readBlock(extent, group, true);
                space.getFile().releaseExtent(extent);
            }
            writeRun(group);
        }
    }

    private void writeRun(ChangeBlock group) throws IOException {
        BlockSorter sorter = new BlockSorter(group, space.radixSorter);
        int keptCount = sorter.sortBlock();
        hasDroppedChanges |= keptCount < group.count;
        RunWriter writer = new RunWriter(space, order);
        for (int rank = 0; rank < keptCount; rank++) {
            writer.copyChange(group, sorter.getChangeIndex(rank));
        }
        runs.add(writer.finishRun());
    }

    @Override
    void sortBuffer() throws IOException {
        if (comparator.isStrictlyAscending(buffer)) {
            return;
        }
        BlockSorter sorter = new BlockSorter(buffer, space.radixSorter);
        int keptCount = sorter.sortBlock();
        hasDroppedChanges |= keptCount < buffer.count;
        ChangeBlock sorted = new ChangeBlock(order);
        sorted.reserveCapacity(keptCount, buffer.getByteCount());
        for (int rank = 0; rank < keptCount; rank++) {
            sorted.copyChange(buffer, sorter.getChangeIndex(rank));
        }
        replaceBuffer(sorted);
    }

    @Override
    ChangeBlock readBuffer() {
        return buffer;
    }

    @Override
    void spillBuffer() throws IOException {
        if (buffer.getMemorySize() > 0) {
            writeBuffer();
            replaceBuffer(new ChangeBlock(order));
        }
    }

    @Override
    void discardChanges() {
        runs.clear();
        clearUnsortedBlocks();
        replaceBuffer(new ChangeBlock(order));
    }

    private void clearUnsortedBlocks() {
        unsortedExtents.clear();
        ascendingBlocks.clear();
        continuingBlocks.clear();
    }
}
