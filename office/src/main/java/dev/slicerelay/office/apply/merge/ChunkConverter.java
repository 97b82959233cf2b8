package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sqlite.FieldEncoder;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Converts the rows of one table's chunks to the records that SQL statements would have stored. Not thread-safe. */
final class ChunkConverter {
    private final TableMerge merge;
    // Neither list has an encoder for the rowid.
    private final List<FieldEncoder> rowEncoders = new ArrayList<>();
    private final List<FieldEncoder> keyEncoders = new ArrayList<>();
    /** The replicated column that is the rowid, or -1. */
    private final int rowidColumn;

    private final RecordBatch batch;

    /** {@code batch} is a buffer that instances may share. */
    ChunkConverter(ValueCodec codec, Table table, TableMerge merge, RecordBatch batch) {
        this.merge = merge;
        this.batch = batch;
        TableLayout layout = merge.getLayout();
        rowidColumn = layout.rowidField() < 0 ? -1 : table.keyColumns().getFirst();
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            int field = layout.findRecordField(column.name());
            String type = layout.fields().get(field).type();
            boolean isExact = index == rowidColumn
                    ? column.kind() == ValueKind.INTEGER || column.kind() == ValueKind.BOOLEAN
                    : codec.isExactType(column, type);
            if (!isExact) {
                throw new MergeDeclinedException(
                        layout.getName(),
                        "has column " + column.name() + " of type " + type + ", which may alter values");
            }
            if (index != rowidColumn) {
                rowEncoders.add(new FieldEncoder(codec, column, index, field, type));
            }
            int keyPosition = merge.getRows().getKeyFields().indexOf(field);
            if (keyPosition >= 0) {
                keyEncoders.add(
                        new FieldEncoder(codec, column, table.keyColumns().indexOf(index), keyPosition, type));
            }
        }
    }

    TableMerge getMerge() {
        return merge;
    }

    void convertRows(Operation operation, RowBlock rows) throws IOException {
        merge.announceRows(operation, rows.getRowCount());
        if (operation != Operation.DELETE) {
            putRows(rows);
        } else if (rowidColumn < 0) {
            deleteRows(rows);
        } else {
            for (long rowid : getRowids(rows, 0)) {
                merge.getRows().deleteRow(rowid);
            }
        }
    }

    private void putRows(RowBlock rows) throws IOException {
        TableLayout layout = merge.getLayout();
        long[] rowids = rowidColumn < 0 ? null : getRowids(rows, rowidColumn);
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            fillBatch(rows, firstRow, layout.fields().size(), rowEncoders);
            merge.getLocalFields().setDefaults(batch);
            if (rowids != null) {
                batch.setNulls(layout.rowidField());
            }
            batch.encodeRows(rowids, firstRow);
            merge.putRows(batch);
        }
    }

    private void deleteRows(RowBlock keys) throws IOException {
        for (int firstRow = 0; firstRow < keys.getRowCount(); firstRow += batch.getRowCount()) {
            fillBatch(keys, firstRow, keyEncoders.size(), keyEncoders);
            batch.encodeRows(null, 0);
            for (int row = 0; row < batch.getRowCount(); row++) {
                merge.getRows().deleteRow(batch.readRecord(row));
            }
        }
    }

    private void fillBatch(RowBlock rows, int firstRow, int fieldCount, List<FieldEncoder> encoders)
            throws IOException {
        batch.startBatch(fieldCount, rows.getRowCount() - firstRow, rows.getArray());
        for (FieldEncoder encoder : encoders) {
            encoder.encodeValues(rows, firstRow, batch);
        }
    }

    private long[] getRowids(RowBlock rows, int index) {
        if (rows.hasNulls(index)) {
            throw new MergeDeclinedException(merge.getLayout().getName(), "has a row with NULL in its key");
        }
        return rows.getValues(index);
    }
}
