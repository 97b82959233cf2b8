package dev.slicerelay.sqlitefile;

import java.io.IOException;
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
        if (extent.isPacked()) {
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
}
