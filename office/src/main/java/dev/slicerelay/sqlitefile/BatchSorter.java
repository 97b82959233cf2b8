package dev.slicerelay.sqlitefile;

/** Sorts the rows of several batches in memory. Their rowids must be a permutation of consecutive numbers. Not thread-safe. */
public final class BatchSorter {
    private static final int OUTPUT_ROW_COUNT = 256;

    private final ChangeBlock rows = new ChangeBlock(KeyOrder.ROWID);

    /** The index in {@link #rows} of the row with each rank. */
    private int[] indexes = new int[0];

    public void clearRows() {
        rows.count = 0;
    }

    /** Copies the encoded rows of {@code batch}. The sorter will get {@code totalCount} rows in all. */
    public void addRows(RecordBatch batch, int totalCount) {
        ChangeBlock cells = batch.cells;
        if (rows.count == 0) {
            // Growing by doubling would leave megabytes of garbage in the old generation.
            rows.reserveCapacity(totalCount, Math.toIntExact((long) cells.getByteCount() * totalCount / cells.count));
        }
        rows.reserveCapacity(cells.count, cells.getByteCount());
        rows.copyChanges(cells, 0, cells.count);
    }

    public void sortRows() {
        long minRowid = Long.MAX_VALUE;
        for (int index = 0; index < rows.count; index++) {
            minRowid = Math.min(minRowid, rows.highKeys[index]);
        }
        indexes = indexes.length < rows.count ? new int[rows.count] : indexes;
        for (int index = 0; index < rows.count; index++) {
            indexes[(int) (rows.highKeys[index] - minRowid)] = index;
        }
    }

    /** Replaces the content of {@code target} with at least one of the sorted rows, starting at {@code firstRank}. */
    public void copyRows(int firstRank, RecordBatch target) {
        int count = Math.min(OUTPUT_ROW_COUNT, rows.count - firstRank);
        ChangeBlock cells = target.replaceRows(count);
        for (int rank = firstRank; rank < firstRank + count; rank++) {
            cells.copyChange(rows, indexes[rank]);
        }
    }
}
