package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Reads a {@link SortedRun}, and checks its order, since any other would corrupt the b-tree. */
record ExternalRun(SortedRun source, KeyOrder order) implements RunReader.Factory {
    @Override
    public RunReader openReader(boolean readsRecords) {
        SortedRun.Reader reader = source.openReader(readsRecords);
        KeySequence keys = new KeySequence(order);
        return new RunReader(new ChangeBlock(order)) {
            @Override
            boolean loadBlock() throws IOException {
                RecordBatch batch = reader.readBatch();
                if (batch == null) {
                    return false;
                }
                if (!keys.precedesBatch(batch) || !keys.appendBatch(batch)) {
                    throw new IOException("the keys of a sorted run are not in ascending order");
                }
                block = batch.cells;
                index = 0;
                return true;
            }
        };
    }
}
