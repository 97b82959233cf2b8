package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sqlite.values.FieldEncoder;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.BatchSorter;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordBatch;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a chunk as the changes of one b-tree. */
interface RecordEncoder {
    /** Replaces the content of {@code batch} with at least one of {@code rows}, starting at {@code firstRow}. */
    void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) throws IOException;

    /** The keys of a rowid table, without records. */
    record Rowids(int column, boolean isDelete) implements RecordEncoder {
        @Override
        public void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) {
            batch.encodeRowids(rows.getValues(column), firstRow, rows.getRowCount() - firstRow, isDelete);
        }
    }

    /** The entries of an index, or the keys of a table WITHOUT ROWID. If {@code rowids} is given, it supplies a last field. */
    record Entries(List<FieldEncoder> fields, @Nullable RowidSource rowids, KeyOrder order, boolean isDelete)
            implements RecordEncoder {
        @Override
        public void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) throws IOException {
            if (rowids != null && fields.size() == 1 && tryEncodeIntegerKeys(rows, firstRow, rowids, batch)) {
                return;
            }
            batch.startBatch(fields.size() + (rowids == null ? 0 : 1), rows.getRowCount() - firstRow, rows.getArray());
            for (FieldEncoder field : fields) {
                field.encodeValues(rows, firstRow, batch);
            }
            if (rowids != null) {
                batch.setIntegers(fields.size(), rowids.readRowids(rows, firstRow, batch.getRowCount()), firstRow);
            }
            batch.encodeEntries(order, isDelete);
        }

        private boolean tryEncodeIntegerKeys(RowBlock rows, int firstRow, RowidSource source, RecordBatch batch) {
            long[] keys = fields.getFirst().findIntegers(rows);
            int count = Math.min(rows.getRowCount() - firstRow, RecordBatch.MAX_PAIR_COUNT);
            return keys != null
                    && batch.tryEncodeIntegerKeys(
                            keys, source.readRowids(rows, firstRow, count), firstRow, count, order, isDelete);
        }
    }

    /** Whole rows, with the defaults of local columns. {@code rowids} is null for a table WITHOUT ROWID. */
    record Rows(
            List<FieldEncoder> fields,
            TableMerge merge,
            @Nullable RowidSource rowids) implements RecordEncoder {
        @Override
        public void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) throws IOException {
            TableLayout layout = merge.getLayout();
            batch.startBatch(layout.fields().size(), rows.getRowCount() - firstRow, rows.getArray());
            for (FieldEncoder field : fields) {
                field.encodeValues(rows, firstRow, batch);
            }
            merge.requireValues(batch);
            merge.getLocalFields().setDefaults(batch);
            if (layout.rowidField() >= 0) {
                batch.setNulls(layout.rowidField());
            }
            if (rowids == null) {
                batch.encodeEntries(layout.tree().order(), false);
            } else {
                batch.encodeRows(rowids.readRowids(rows, firstRow, batch.getRowCount()), firstRow);
            }
        }
    }

    /** Rows in the order of their rowids, which must be a permutation of consecutive numbers. The batches of a chunk must be consecutive. */
    record Sorted(RecordEncoder unsorted, BatchSorter sorter) implements RecordEncoder {
        @Override
        public void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) throws IOException {
            if (firstRow == 0) {
                sorter.clearRows();
                for (int row = 0; row < rows.getRowCount(); row += batch.getRowCount()) {
                    unsorted.encodeBatch(rows, row, batch);
                    sorter.addRows(batch, rows.getRowCount());
                }
                sorter.sortRows();
            }
            sorter.copyRows(firstRow, batch);
        }
    }
}
