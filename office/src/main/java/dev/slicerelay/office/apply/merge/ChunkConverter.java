package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sqlite.values.FieldEncoder;
import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.KeySequence;
import dev.slicerelay.sqlitefile.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of one table's chunks to the records that SQL statements would have stored. Of a chunk in key order, it decodes
 * only the key and the indexed columns, and leaves the rest to a {@link ChunkRun}. Not thread-safe.
 */
final class ChunkConverter {
    /** Each run holds a decoded chunk during the merge. */
    private static final int MAX_RUN_COUNT = 4;
    /** A smaller chunk starts only the table's first run, which leaves the others to large ones. */
    private static final int MIN_RUN_ROW_COUNT = 1024;

    private final ValueCodec codec;
    private final Table table;
    private final TableMerge merge;
    private final RecordBatch batch;
    private final Deque<ChunkBuffers> idleBuffers;
    /** The record field of each replicated column. */
    private final List<Integer> columnFields = new ArrayList<>();
    /** The replicated column that is the rowid, or -1. */
    private final int rowidColumn;

    /** Null unless the table has a hidden rowid. */
    private final @Nullable ArrivingRows arrivingRows;

    private final List<FieldEncoder> rowFields = new ArrayList<>();
    private final List<FieldEncoder> keyFields;
    private final RecordEncoder deleteEncoder;
    private final KeySequence keys;
    /** The chunks of an empty table whose rows may be clustered, once those of its children are known. */
    private final List<DeferredChunk> deferredChunks = new ArrayList<>();

    private record DeferredChunk(Operation operation, ChunkRun.ChunkSource source) {}

    /** The run that ends with the table's latest chunk. */
    private @Nullable ChunkRun openRun;

    private int runCount;

    /** Must precede {@link TableMerge#trackValues}. Instances may share {@code batch} and {@code idleBuffers}. Only a hidden rowid needs {@code maxRowid}. */
    ChunkConverter(
            ValueCodec codec,
            Table table,
            TableMerge merge,
            long maxRowid,
            RecordBatch batch,
            Deque<ChunkBuffers> idleBuffers) {
        this.idleBuffers = idleBuffers;
        this.codec = codec;
        this.table = table;
        this.merge = merge;
        this.batch = batch;
        TableLayout layout = merge.getLayout();
        rowidColumn = layout.rowidField() < 0 ? -1 : table.keyColumns().getFirst();
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            int field = layout.findRecordField(column.name());
            columnFields.add(field);
            String type = layout.fields().get(field).type();
            if (!(index == rowidColumn ? isInteger(column) : codec.isExactType(column, type))) {
                throw new MergeDeclinedException(
                        layout.getName(),
                        "has column " + column.name() + " of type " + type + ", which may alter values");
            }
            if (index != rowidColumn) {
                rowFields.add(new FieldEncoder(codec, column, index, field, layout.local()));
            }
            LocalColumn digits = layout.local().findDigitsColumn(column).orElse(null);
            if (digits != null) {
                rowFields.add(FieldEncoder.forDigits(codec, column, index, layout.findRecordField(digits.name())));
            }
        }
        arrivingRows = merge.getRows().hasHiddenRowid() ? merge.resolveRowids(maxRowid, idleBuffers) : null;
        int[] key = Fields.toArray(merge.getRows().getKeyFields());
        keyFields = createEncoders(key, false);
        deleteEncoder = rowidColumn >= 0
                ? new RecordEncoder.Rowids(0, true)
                : new RecordEncoder.Entries(
                        createEncoders(key, true),
                        arrivingRows == null ? null : arrivingRows.getUnusedRowids(),
                        merge.getKeySorter().getOrder(),
                        true);
        keys = new KeySequence(merge.getKeySorter().getOrder());
    }

    private static boolean isInteger(Column column) {
        return column.kind() == ValueKind.INTEGER || column.kind() == ValueKind.BOOLEAN;
    }

    private int getColumnIndex(int field) {
        return field == TableLayout.ROWID ? rowidColumn : columnFields.indexOf(field);
    }

    /** The chunk of a delete has only the key columns. */
    private List<FieldEncoder> createEncoders(int[] fields, boolean isDelete) {
        List<FieldEncoder> encoders = new ArrayList<>();
        for (int field : fields) {
            int index = getColumnIndex(field);
            encoders.add(new FieldEncoder(
                    codec,
                    table.columns().get(index),
                    isDelete ? table.keyColumns().indexOf(index) : index,
                    encoders.size(),
                    merge.getLayout().local()));
        }
        return encoders;
    }

    TableMerge getMerge() {
        return merge;
    }

    /** {@code source} must return {@code rows} again, until the table is merged. */
    void convertRows(Operation operation, RowBlock rows, ChunkRun.ChunkSource source) throws IOException {
        merge.announceRows(operation, rows.getRowCount());
        if (arrivingRows != null
                && arrivingRows.isTableEmpty()
                && table.keyColumns().size() == 1
                && isInteger(table.columns().get(table.keyColumns().getFirst()))) {
            deferredChunks.add(new DeferredChunk(operation, source));
        } else {
            addRows(operation, rows, source, null);
        }
    }

    /** Follows the last chunk, and the same call for the table's children. {@code validator} must have watched all tables. */
    void finishRows(ReferenceValidator validator) throws IOException {
        if (!deferredChunks.isEmpty()) {
            ChangeCursor references = validator.findKeyReferences(merge);
            RowClustering clustering = references == null ? null : new RowClustering(references);
            ChunkBuffers buffers = idleBuffers.isEmpty() ? new ChunkBuffers() : idleBuffers.pop();
            for (DeferredChunk chunk : deferredChunks) {
                addRows(chunk.operation, chunk.source.openRows(buffers), chunk.source, clustering);
            }
            idleBuffers.push(buffers);
        }
        merge.sortChanges();
    }

    private void addRows(
            Operation operation, RowBlock rows, ChunkRun.ChunkSource source, @Nullable RowClustering clustering)
            throws IOException {
        boolean isDelete = operation == Operation.DELETE;
        for (int position = 0; position < table.keyColumns().size(); position++) {
            if (rows.getNullRows(isDelete ? position : table.keyColumns().get(position)).length > 0) {
                throw new MergeDeclinedException(merge.getLayout().getName(), "has a row with NULL in its key");
            }
        }
        if (isDelete) {
            addChanges(rows, source, deleteEncoder, deleteEncoder);
            return;
        }
        KeyOrder order = merge.getKeySorter().getOrder();
        RowidSource rowids = null;
        if (arrivingRows != null) {
            rowids = arrivingRows.addChunk(
                    source,
                    rows.getRowCount(),
                    clustering == null
                            ? null
                            : clustering.computeGroups(
                                    rows.getValues(table.keyColumns().getFirst()), rows.getRowCount()),
                    provisional -> new RecordEncoder.Rows(rowFields, merge, provisional));
            RecordEncoder entries = new RecordEncoder.Entries(keyFields, rowids, order, false);
            addChanges(rows, source, entries, entries);
        } else if (rowidColumn >= 0) {
            rowids = new RowidSource.KeyColumn(rowidColumn);
            addChanges(
                    rows,
                    source,
                    new RecordEncoder.Rowids(rowidColumn, false),
                    new RecordEncoder.Rows(rowFields, merge, rowids));
        } else {
            addChanges(
                    rows,
                    source,
                    new RecordEncoder.Entries(keyFields, null, order, false),
                    new RecordEncoder.Rows(rowFields, merge, null));
        }
        for (EntryChanges projection : merge.getPreparedProjections()) {
            addEntries(rows, rowids, projection);
        }
    }

    /** Adds the changes of the key's b-tree. */
    private void addChanges(
            RowBlock rows, ChunkRun.ChunkSource source, RecordEncoder keyEncoder, RecordEncoder changeEncoder)
            throws IOException {
        openRun = findRun(rows, keyEncoder);
        if (openRun != null) {
            openRun.addChunk(source, keyEncoder, changeEncoder);
            return;
        }
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            changeEncoder.encodeBatch(rows, firstRow, batch);
            merge.getKeySorter().addChanges(batch);
        }
    }

    /** Returns the run that {@code rows} continue or start, or null if the sorter must store them. */
    private @Nullable ChunkRun findRun(RowBlock rows, RecordEncoder encoder) throws IOException {
        boolean mayStartRun = runCount < (rows.getRowCount() < MIN_RUN_ROW_COUNT ? 1 : MAX_RUN_COUNT);
        ChunkRun run = openRun;
        if (run == null && !mayStartRun) {
            return null;
        }
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            encoder.encodeBatch(rows, firstRow, batch);
            boolean continuesKeys = keys.precedesBatch(batch);
            if (!keys.appendBatch(batch) || (!continuesKeys && firstRow > 0)) {
                return null;
            }
            run = continuesKeys ? run : null;
        }
        if (run == null && mayStartRun) {
            run = new ChunkRun(idleBuffers);
            runCount++;
            merge.getKeySorter().addRun(run);
        }
        return run;
    }

    /** {@code rowids} is null for a table WITHOUT ROWID, and otherwise supplies the last field of each entry. */
    private void addEntries(RowBlock rows, @Nullable RowidSource rowids, EntryChanges projection) throws IOException {
        int[] fields = projection.getFields();
        ChangeSorter sorter = projection.getSorter();
        int index = getColumnIndex(fields[0]);
        if (rowids != null
                && fields.length == 2
                && isInteger(table.columns().get(index))
                && sorter.tryAddIntegerEntries(
                        rows.getValues(index),
                        rows.getNullRows(index),
                        rowids.readRowids(rows, 0, rows.getRowCount()),
                        rows.getRowCount())) {
            return;
        }
        RecordEncoder encoder = new RecordEncoder.Entries(
                createEncoders(Arrays.copyOf(fields, fields.length - (rowids == null ? 0 : 1)), false),
                rowids,
                sorter.getOrder(),
                false);
        for (int firstRow = 0; firstRow < rows.getRowCount(); firstRow += batch.getRowCount()) {
            encoder.encodeBatch(rows, firstRow, batch);
            sorter.addChanges(batch);
        }
    }
}
