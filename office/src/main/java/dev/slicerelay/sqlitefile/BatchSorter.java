package dev.slicerelay.sqlitefile;

/** Sorts the rows of several batches in memory. Their rowids must be a permutation of consecutive numbers. Not thread-safe. */
public final class BatchSorter {
    private final ChangeBlock rows = new ChangeBlock(KeyOrder.ROWID);
    private int[] indexes = new int[0];

    /** Copies the encoded rows of {@code batch}. */
    public void addRows(RecordBatch batch) {
        rows.reserveCapacity(batch.cells.count, batch.cells.getByteCount());
        rows.copyChanges(batch.cells, 0, batch.cells.count);
    }

    /** Replaces the content of {@code target} with the added rows, and empties this sorter. */
    public void moveRowsTo(RecordBatch target) {
        int count = rows.count;
        long minRowid = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            minRowid = Math.min(minRowid, rows.highKeys[index]);
        }
        indexes = indexes.length < count ? new int[count] : indexes;
        for (int index = 0; index < count; index++) {
            indexes[(int) (rows.highKeys[index] - minRowid)] = index;
        }
        ChangeBlock cells = target.replaceRows(count, rows.getByteCount());
        for (int rank = 0; rank < count; rank++) {
            cells.copyChange(rows, indexes[rank]);
        }
        rows.count = 0;
    }
}
