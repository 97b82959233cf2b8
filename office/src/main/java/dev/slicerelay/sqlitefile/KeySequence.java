package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** Checks that consecutive batches have strictly ascending keys. */
public final class KeySequence {
    private final CellComparator comparator;
    private final SavedKey lastKey;

    public KeySequence(KeyOrder order) {
        comparator = new CellComparator(order);
        lastKey = new SavedKey(order);
    }

    /** Returns whether the first key of {@code batch} follows the last key that was appended, if any. */
    public boolean precedesBatch(RecordBatch batch) throws IOException {
        return !lastKey.isPresent() || comparator.compareKeys(lastKey, 0, batch.cells, 0) < 0;
    }

    /** Returns whether the keys within {@code batch} ascend. */
    public boolean appendBatch(RecordBatch batch) throws IOException {
        lastKey.saveCell(batch.cells, batch.cells.count - 1);
        return comparator.isStrictlyAscending(batch.cells);
    }
}
