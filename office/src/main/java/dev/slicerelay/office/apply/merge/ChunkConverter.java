package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.sqlite.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.SqliteValueCodec;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one table's chunks to the records that SQL statements would have stored. Not thread-safe. */
final class ChunkConverter {
    private final SqliteValueCodec codec;
    private final TableMerge merge;
    /** In record order. Null for a local field and for the rowid. */
    private final @Nullable Source[] rowSources;
    /** Empty if the key is the rowid. */
    private final Source[] keySources;
    /** The replicated column that is the rowid, or -1. */
    private final int rowidColumn;

    private final RecordWriter writer;
    private final RecordReader reader = new RecordReader();

    /** The value at {@code index} of a chunk's rows, and how it is stored. */
    private record Source(int index, Column column, SqliteAffinity affinity) {}

    /** {@code writer} is a buffer that instances may share. */
    ChunkConverter(SqliteValueCodec codec, Table table, TableMerge merge, RecordWriter writer) {
        this.codec = codec;
        this.merge = merge;
        this.writer = writer;
        TableLayout layout = merge.getLayout();
        rowSources = new Source[layout.fields().size()];
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            int field = layout.findRecordField(column.name());
            String type = layout.fields().get(field).type();
            boolean isRowid = field == layout.rowidField();
            if (isRowid
                    ? column.kind() != ValueKind.INTEGER && column.kind() != ValueKind.BOOLEAN
                    : !codec.isExactType(column, type)) {
                throw new MergeDeclinedException(
                        layout.getName(),
                        "has column " + column.name() + " of type " + type + ", which may alter values");
            }
            if (!isRowid) {
                rowSources[field] =
                        new Source(index, SqliteValueCodec.getBoundColumn(column, type), layout.getAffinity(field));
            }
        }
        rowidColumn = layout.rowidField() < 0 ? -1 : table.keyColumns().getFirst();
        keySources = new Source[rowidColumn < 0 ? table.keyColumns().size() : 0];
        for (int position = 0; position < keySources.length; position++) {
            Source source =
                    requireNonNull(rowSources[merge.getRows().getKeyFields().get(position)]);
            keySources[position] =
                    new Source(table.keyColumns().indexOf(source.index()), source.column(), source.affinity());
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
        for (int field = 0; field < rowSources.length; field++) {
            Source source = rowSources[field];
            if (source == null) {
                merge.getLocalFields().appendDefault(writer, field);
            } else {
                codec.appendValue(writer, source.column(), source.affinity(), row, source.index());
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
        for (Source source : keySources) {
            codec.appendValue(writer, source.column(), source.affinity(), key, source.index());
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
