package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.List;

/** A run in the spill file. */
record SpilledRun(SpillFile file, KeyOrder order, List<SpillFile.Extent> extents) implements RunReader.Factory {
    @Override
    public RunReader openReader(boolean readsRecords) {
        return createReader(readsRecords, false);
    }

    @Override
    public RunReader openLastReader() {
        return createReader(true, true);
    }

    private RunReader createReader(boolean readsRecords, boolean releasesExtents) {
        return new RunReader(new ChangeBlock(order)) {
            private int extentIndex;
            private long[] packedEntries = new long[0];

            @Override
            boolean loadBlock() throws IOException {
                if (extentIndex == extents.size()) {
                    return false;
                }
                SpillFile.Extent extent = extents.get(extentIndex++);
                index = 0;
                if (extent.isPacked()) {
                    if (packedEntries.length < extent.changeCount()) {
                        packedEntries = new long[extent.changeCount()];
                    }
                    file.readEntries(extent, packedEntries, 0);
                    PackedEntries.unpackEntries(packedEntries, extent.changeCount(), block);
                } else {
                    block.count = 0;
                    file.readBlock(extent, block, readsRecords || order.isIndex());
                }
                if (releasesExtents) {
                    file.releaseExtent(extent);
                }
                return true;
            }
        };
    }
}
