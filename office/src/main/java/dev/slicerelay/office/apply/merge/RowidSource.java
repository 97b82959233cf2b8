package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.RowBlock;

/** The rowids of the rows of a chunk. */
sealed interface RowidSource {

    /** Returns an array, valid until the next call, with the rowids of {@code rowCount} rows from index {@code firstRow} on. */
    long[] readRowids(RowBlock rows, int firstRow, int rowCount);

    /** The values of the key column. */
    record KeyColumn(int column) implements RowidSource {
        @Override
        public long[] readRowids(RowBlock rows, int firstRow, int rowCount) {
            return rows.getValues(column);
        }
    }

    /** Consecutive numbers. */
    final class Sequence implements RowidSource {
        private final long firstRowid;
        private final long[] buffer;

        /** Instances may share {@code buffer}, which must have an element for each row of the chunk. */
        Sequence(long firstRowid, long[] buffer) {
            this.firstRowid = firstRowid;
            this.buffer = buffer;
        }

        @Override
        public long[] readRowids(RowBlock rows, int firstRow, int rowCount) {
            long[] rowids = buffer;
            long base = firstRowid;
            for (int row = firstRow, endRow = firstRow + rowCount; row < endRow; row++) {
                rowids[row] = base + row;
            }
            return rowids;
        }
    }
}
