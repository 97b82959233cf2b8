package dev.slicerelay.sqlitefile;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory budget and the spill file that any number of {@link ChangeSorter}s share. Not thread-safe.
 *
 * <p>A sorter keeps only its last, incomplete block in memory. Those blocks get a quarter of the budget. So do the
 * cells being sorted, the arrays of the radix sort, and the blocks of a cursor. A single change may exceed the budget.
 */
public final class SortSpace implements Closeable {
    final RadixSorter radixSorter = new RadixSorter();
    final int blockByteCount;
    final int blockChangeCount;
    final int maxSortByteCount;
    final int maxSortEntryCount;

    private final Path spillDirectory;
    private final List<ChangeSorter> sorters = new ArrayList<>();
    private long bufferedByteCount;
    private ChangeBlock sortBlock = new ChangeBlock(KeyOrder.ROWID);
    private @Nullable SpillFile file;
    private @Nullable PackedRunMerger runMerger;
    private long[] entryBuffer = new long[0];

    public SortSpace(Path spillDirectory, long memoryBudgetBytes) {
        this.spillDirectory = spillDirectory;
        blockByteCount = Math.clamp(Long.highestOneBit(memoryBudgetBytes / 64), 64, SpillFile.MAX_BLOCK_BYTE_COUNT);
        blockChangeCount = blockByteCount / (SpillFile.MAX_BLOCK_BYTE_COUNT / SpillFile.MAX_BLOCK_CHANGE_COUNT);
        maxSortByteCount = Math.clamp(memoryBudgetBytes / 4, blockByteCount, 1 << 28);
        maxSortEntryCount = maxSortByteCount / (3 * Long.BYTES);
    }

    public Path getDirectory() {
        return spillDirectory;
    }

    void registerSorter(ChangeSorter sorter) {
        sorters.add(sorter);
    }

    /** Records that a sorter's buffers grew, or shrank if {@code byteCount} is negative. */
    void addBufferedBytes(long byteCount) {
        bufferedByteCount += byteCount;
    }

    /** Spills and releases the buffers of all sorters if they exceed their share of the budget. */
    void enforceBudget() throws IOException {
        if (bufferedByteCount > maxSortByteCount) {
            for (ChangeSorter sorter : sorters) {
                sorter.spillBuffers();
            }
        }
    }

    /** Returns whether {@code block} must be written before it takes a cell of {@code cellSize} bytes. */
    boolean isBlockFull(ChangeBlock block, int cellSize) {
        return block.count >= blockChangeCount || (block.count > 0 && cellSize > blockByteCount - block.getByteCount());
    }

    /** Returns an empty block that takes over the cell buffer of the previous result. */
    ChangeBlock createSortBlock(KeyOrder order) {
        sortBlock = sortBlock.transferBytes(order);
        return sortBlock;
    }

    /** Returns an array of at least {@code count} elements that no sort uses. */
    long[] reserveEntryBuffer(int count) {
        if (entryBuffer.length < count) {
            entryBuffer = new long[count];
        }
        return entryBuffer;
    }

    PackedRunMerger getRunMerger() throws IOException {
        if (runMerger == null) {
            runMerger = new PackedRunMerger(getFile(), blockChangeCount);
        }
        return runMerger;
    }

    SpillFile getFile() throws IOException {
        if (file == null) {
            file = new SpillFile(spillDirectory);
        }
        return file;
    }

    @Override
    public void close() throws IOException {
        sorters.clear();
        if (file != null) {
            file.close();
        }
    }
}
