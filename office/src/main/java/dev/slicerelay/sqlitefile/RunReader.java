package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads a run, which is a strictly ascending sequence of changes, one block at a time. */
final class RunReader {
    final ChangeBlock block;
    /** The index in {@link #block} of the next change. */
    int index;
    /** Among equal keys, the change of the run with the highest sequence number wins. */
    int sequenceNumber;
    /** False if the reader of a rowid table's run needs only rowids and delete flags. */
    boolean readsCells = true;

    private final SortSpace space;
    private final List<SpillFile.Extent> extents;
    private int extentIndex;
    private long[] packedEntries = new long[0];

    /** The run consists of the changes in {@code block}, and then those in {@code extents}. */
    RunReader(SortSpace space, ChangeBlock block, List<SpillFile.Extent> extents) {
        this.space = space;
        this.block = block;
        this.extents = extents;
    }

    /** Loads the next block if {@link #index} is at the end of this one. Returns false at the end of the run. */
    boolean loadChange() throws IOException {
        return index < block.count || loadBlock();
    }

    private boolean loadBlock() throws IOException {
        if (extentIndex == extents.size()) {
            return false;
        }
        SpillFile.Extent extent = extents.get(extentIndex++);
        index = 0;
        if (extent.source() != null) {
            loadDeferredRows(extent, extent.source());
        } else if (extent.isPacked()) {
            if (packedEntries.length < extent.changeCount()) {
                packedEntries = new long[extent.changeCount()];
            }
            space.getFile().readEntries(extent, packedEntries, 0);
            PackedEntries.unpackEntries(packedEntries, extent.changeCount(), block);
        } else {
            block.count = 0;
            space.getFile().readBlock(extent, block, readsCells);
        }
        return true;
    }

    private void loadDeferredRows(SpillFile.Extent extent, RowSource source) throws IOException {
        block.count = 0;
        block.reserveCapacity(extent.changeCount(), 0);
        if (readsCells) {
            source.readRows(batch -> {
                ChangeBlock cells = batch.encodeCells();
                block.reserveCapacity(cells.count, cells.getByteCount());
                block.copyChanges(cells, 0, cells.count);
            });
            if (block.count != extent.changeCount()) {
                throw new IOException("a row source has " + block.count + " rows, expected " + extent.changeCount());
            }
        } else {
            block.count = extent.changeCount();
            space.getFile().readEntries(extent, block.highKeys, 0);
            Arrays.fill(block.deleteFlags, 0, block.count, (byte) 0);
        }
    }
}
