package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.sqlite.FieldEncoder;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordBatch;
import java.io.IOException;
import java.util.List;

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

    /** The entries of an index, or the keys of a table WITHOUT ROWID. */
    record Entries(List<FieldEncoder> fields, KeyOrder order, boolean isDelete) implements RecordEncoder {
        @Override
        public void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) throws IOException {
            batch.startBatch(fields.size(), rows.getRowCount() - firstRow, rows.getArray());
            for (FieldEncoder field : fields) {
                field.encodeValues(rows, firstRow, batch);
            }
            batch.encodeEntries(order, isDelete);
        }
    }

    /** Whole rows, with the defaults of local columns. {@code rowidColumn} is -1 unless a replicated column is the rowid. */
    record Rows(List<FieldEncoder> fields, TableMerge merge, int rowidColumn) implements RecordEncoder {
        @Override
        public void encodeBatch(RowBlock rows, int firstRow, RecordBatch batch) throws IOException {
            TableLayout layout = merge.getLayout();
            batch.startBatch(layout.fields().size(), rows.getRowCount() - firstRow, rows.getArray());
            for (FieldEncoder field : fields) {
                field.encodeValues(rows, firstRow, batch);
            }
            merge.requireValues(batch);
            merge.getLocalFields().setDefaults(batch);
            if (rowidColumn >= 0) {
                batch.setNulls(layout.rowidField());
                batch.encodeRows(rows.getValues(rowidColumn), firstRow);
            } else if (layout.tree().isKeyedByRowid()) {
                batch.encodeRows(null, 0);
            } else {
                batch.encodeEntries(layout.tree().order(), false);
            }
        }
    }
}
