package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sqlite.FieldEncoder;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one table's chunks to the records that SQL statements would have stored. Not thread-safe. */
final class ChunkConverter {
    private final TableMerge merge;
    /** In record order. Null for a local field and for the rowid. */
    private final @Nullable FieldEncoder[] rowEncoders;
    /** Empty if the key is the rowid. */
    private final FieldEncoder[] keyEncoders;
    /** The replicated column that is the rowid, or -1. */
    private final int rowidColumn;

    private final RecordWriter writer;
    private final RecordReader reader = new RecordReader();

    /** {@code writer} is a buffer that instances may share. */
    ChunkConverter(ValueCodec codec, Table table, TableMerge merge, RecordWriter writer) {
        this.merge = merge;
        this.writer = writer;
        TableLayout layout = merge.getLayout();
        rowidColumn = layout.rowidField() < 0 ? -1 : table.keyColumns().getFirst();
        rowEncoders = new FieldEncoder[layout.fields().size()];
        keyEncoders = new FieldEncoder[rowidColumn < 0 ? table.keyColumns().size() : 0];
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
                rowEncoders[field] = new FieldEncoder(codec, column, type, index);
            }
            int keyPosition = merge.getRows().getKeyFields().indexOf(field);
            if (keyPosition >= 0) {
                keyEncoders[keyPosition] =
                        new FieldEncoder(codec, column, type, table.keyColumns().indexOf(index));
            }
        }
    }

    TableMerge getMerge() {
        return merge;
    }

    void convertRows(Operation operation, RowBlock rows) throws IOException {
        merge.announceRows(operation, rows.getRowCount());
        for (int index = 0; index < rows.getRowCount(); index++) {
            rows.moveTo(index);
            if (operation == Operation.DELETE) {
                deleteRow(rows);
            } else {
                putRow(rows);
            }
        }
    }

    private void putRow(RowBlock row) throws IOException {
        writer.startRecord();
        for (int field = 0; field < rowEncoders.length; field++) {
            FieldEncoder encoder = rowEncoders[field];
            if (encoder == null) {
                merge.getLocalFields().appendDefault(writer, field);
            } else {
                encoder.appendValue(writer, row);
            }
        }
        merge.putRow(rowidColumn < 0 ? 0 : getRowid(row, rowidColumn), Fields.finishRecord(writer, reader));
    }

    private void deleteRow(RowBlock key) throws IOException {
        if (rowidColumn >= 0) {
            merge.getRows().deleteRow(getRowid(key, 0));
            return;
        }
        writer.startRecord();
        for (FieldEncoder encoder : keyEncoders) {
            encoder.appendValue(writer, key);
        }
        merge.getRows().deleteRow(Fields.finishRecord(writer, reader));
    }

    private long getRowid(RowBlock row, int index) {
        if (row.isNull(index)) {
            throw new MergeDeclinedException(merge.getLayout().getName(), "has a row with NULL in its key");
        }
        return row.getLong(index);
    }
}
