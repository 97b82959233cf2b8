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
import java.util.function.Consumer;
import java.util.function.Supplier;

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

    /**
     * Adds inserted or updated {@code rows} without their records, which the merge encodes from the result of {@code reader}.
     * Returns false if they must be {@link #convertRows converted} now.
     */
    boolean tryDeferRows(RowBlock rows, Supplier<RowBlock> reader) throws IOException {
        if (rowidColumn < 0
                || !merge.getRows()
                        .tryDeferRows(
                                getRowids(rows, rowidColumn), target -> encodeDeferredRows(reader.get(), target))) {
            return false;
        }
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            fillRows(rows, firstRow, false);
            merge.prepareEntries(batch);
        }
        return true;
    }

    private void encodeDeferredRows(RowBlock rows, Consumer<RecordBatch> target) throws IOException {
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            fillRows(rows, firstRow, true);
            merge.requireNotNull(batch);
            target.accept(batch);
        }
    }

    void convertRows(Operation operation, RowBlock rows) throws IOException {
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
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            fillRows(rows, firstRow, true);
            merge.putRows(batch);
        }
    }

    /** Unless {@code needsAllFields}, a replicated field that is in no prepared entry becomes NULL. */
    private void fillRows(RowBlock rows, int firstRow, boolean needsAllFields) throws IOException {
        TableLayout layout = merge.getLayout();
        batch.startBatch(layout.fields().size(), rows.getRowCount() - firstRow, rows.getArray());
        for (FieldEncoder encoder : rowEncoders) {
            if (needsAllFields || merge.isInPreparedEntry(encoder.getField())) {
                encoder.encodeValues(rows, firstRow, batch);
            } else {
                batch.setNulls(encoder.getField());
            }
        }
        merge.getLocalFields().setDefaults(batch);
        if (rowidColumn >= 0) {
            batch.setNulls(layout.rowidField());
            batch.setRowids(getRowids(rows, rowidColumn), firstRow);
        }
    }

    private void deleteRows(RowBlock keys) throws IOException {
        for (int firstRow = 0; firstRow < keys.getRowCount(); firstRow += batch.getRowCount()) {
            batch.startBatch(keyEncoders.size(), keys.getRowCount() - firstRow, keys.getArray());
            for (FieldEncoder encoder : keyEncoders) {
                encoder.encodeValues(keys, firstRow, batch);
            }
            for (int row = 0; row < batch.getRowCount(); row++) {
                merge.getRows().deleteRow(batch.readRecord(row));
            }
        }
    }

    private long[] getRowids(RowBlock rows, int index) {
        if (rows.hasNulls(index)) {
            throw new MergeDeclinedException(merge.getLayout().getName(), "has a row with NULL in its key");
        }
        return rows.getValues(index);
    }
}
