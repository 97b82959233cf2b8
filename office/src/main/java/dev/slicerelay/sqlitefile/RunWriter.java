package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes strictly ascending changes to the spill file. */
final class RunWriter {
    private final SortSpace space;
    private final ChangeBlock block;
    private final List<SpillFile.Extent> extents = new ArrayList<>();

    RunWriter(SortSpace space, KeyOrder order) {
        this.space = space;
        block = new ChangeBlock(order);
    }

    void copyChange(ChangeBlock source, int index) throws IOException {
        if (space.isBlockFull(block, source.getCellSize(index))) {
            writeBlock();
        }
        block.copyChange(source, index);
    }

    /** Requires at least one change. */
    SpilledRun finishRun() throws IOException {
        writeBlock();
        return new SpilledRun(space.getFile(), block.order, extents);
    }

    private void writeBlock() throws IOException {
        extents.add(space.getFile().writeBlock(block));
        block.count = 0;
    }
}
