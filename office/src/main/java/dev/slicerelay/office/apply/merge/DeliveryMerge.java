package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.changelog.LoggedChange;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.ExceptionOverlap;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The merges of all tables that one segment of a delivery changes, the office's own included. Not thread-safe. */
final class DeliveryMerge {
    private final Dialect dialect;
    private final Remainder remainder;
    private final Schema schema;
    private final LayoutCatalog catalog;
    private final SortSpace space;
    private final ReferenceValidator validator;
    private final Map<Integer, ChunkConverter> converters = new TreeMap<>();
    private final List<TableMerge> ownTables = new ArrayList<>();
    private final RecordBatch rowBuffer;
    private final Deque<ChunkBuffers> idleBuffers;
    /** The pages that earlier segments of the delivery have changed, or null. SQL does not see them. */
    private final @Nullable DatabaseEditor earlierPages;

    private @Nullable TableMerge savedEntries;
    private long rowCount;

    DeliveryMerge(Dialect dialect, Remainder remainder, SortSpace space) {
        this(dialect, remainder, space, null, null);
    }

    private DeliveryMerge(
            Dialect dialect,
            Remainder remainder,
            SortSpace space,
            @Nullable DeliveryMerge predecessor,
            @Nullable DatabaseEditor earlierPages) {
        this.earlierPages = earlierPages;
        rowBuffer = predecessor == null ? new RecordBatch() : predecessor.rowBuffer;
        idleBuffers = predecessor == null ? new ArrayDeque<>() : predecessor.idleBuffers;
        this.dialect = dialect;
        this.remainder = remainder;
        this.space = space;
        schema = remainder.getSchema();
        catalog = remainder.getCatalog();
        validator = new ReferenceValidator(
                dialect.getSession(), remainder, predecessor == null ? null : predecessor.validator);
    }

    /** Returns the merge of the next segment, after this one has been merged into {@code editor}. */
    DeliveryMerge createSuccessor(DatabaseEditor editor) {
        return new DeliveryMerge(dialect, remainder, space, this, editor);
    }

    /** Sorts the index entries of the next segment, and its rows that are not in key order. It needs no lock. */
    void prepareChunks(ChunkSegments chunks, ExceptionOverlap exceptions) throws IOException, SQLException {
        ChunkBuffers buffers = idleBuffers.isEmpty() ? new ChunkBuffers() : idleBuffers.pop();
        for (Message.Chunk chunk; (chunk = chunks.pollChunk(remainder::isEmpty)) != null; ) {
            boolean isSqlTable = remainder.getPlan().findSqlReason(chunk.table()) != null;
            if (isSqlTable) {
                remainder.addSqlRows(chunk.table(), chunk.rowCount());
            }
            byte[] stub = RowStub.findImage(chunk);
            if (stub != null) {
                if (!isSqlTable) {
                    remainder.getMergedTable(chunk.table()).addStub(stub);
                }
                continue;
            }
            RowBlock rows = ChunkCodec.openChunk(schema, chunk, buffers);
            if (chunk.operation() != Operation.DELETE) {
                dialect.getAmountStorage()
                        .inspectMergedRows(
                                schema.getTable(chunk.table()),
                                catalog.getTable(getTableName(chunk.table())),
                                RowBatch.fromBlock(rows));
            }
            if (isSqlTable) {
                continue;
            }
            rowCount += chunk.rowCount();
            addUndecidedRows(chunk, rows, exceptions);
            Supplier<Message.Chunk> reader = chunks.createChunkReader(chunk);
            getConverter(chunk.table())
                    .convertRows(chunk.operation(), rows, target -> ChunkCodec.openChunk(schema, reader.get(), target));
        }
        idleBuffers.push(buffers);
        for (ChunkConverter converter : List.copyOf(converters.values()).reversed()) {
            converter.finishRows(validator);
        }
    }

    /** Leaves the rows to SQL of which that is known before the merge. */
    private void addUndecidedRows(Message.Chunk chunk, RowBlock rows, ExceptionOverlap exceptions)
            throws IOException, SQLException {
        TableRemainder table = remainder.getMergedTable(chunk.table());
        BitSet undecided = exceptions.findOverlappingRows(chunk, rows);
        if (!remainder.getPlan().isMerged(chunk.table(), chunk.operation())) {
            undecided.set(0, rows.getRowCount());
        }
        for (int column : chunk.operation() == Operation.DELETE ? List.<Integer>of() : table.getNarrowedColumns()) {
            for (int row : rows.getNullRows(column)) {
                undecided.set(row);
                getConverter(chunk.table()).getMerge().permitNulls();
            }
        }
        undecided.stream().forEach(row -> table.addDeliveredKey(table.encodeKey(chunk.operation(), rows.moveTo(row))));
    }

    long getRowCount() {
        return rowCount;
    }

    private TableName getTableName(int table) {
        return LayoutCatalog.getTableName(schema.getTable(table));
    }

    private ChunkConverter getConverter(int tableIndex) throws IOException, SQLException {
        ChunkConverter converter = converters.get(tableIndex);
        if (converter == null) {
            for (ForeignKey key : schema.foreignKeys()) {
                if ((key.childTable() == tableIndex || key.parentTable() == tableIndex)
                        && key.enforced()
                        && key.foldsCase(schema)) {
                    throw new MergeDeclinedException(
                            List.of(getTableName(key.childTable()), getTableName(key.parentTable())),
                            "table " + getTableName(tableIndex) + " is at one end of a citext foreign key");
                }
            }
            Table table = schema.getTable(tableIndex);
            TableMerge merge = createMerge(
                    table, catalog.getLayout(getTableName(tableIndex)), remainder.getMergedTable(tableIndex));
            converter = new ChunkConverter(
                    dialect.getRowStatements().getCodec(),
                    table,
                    merge,
                    merge.getRows().hasHiddenRowid() ? readMaxRowid(merge.getLayout()) : 0,
                    rowBuffer,
                    idleBuffers);
            validator.watchTable(merge);
            converters.put(tableIndex, converter);
        }
        return converter;
    }

    private TableMerge createMerge(Table table, TableLayout layout, @Nullable TableRemainder tableRemainder)
            throws IOException, SQLException {
        List<String> columns = new ArrayList<>();
        for (Column column : table.columns()) {
            columns.add(column.name());
            layout.local().findDigitsColumn(column).ifPresent(digits -> columns.add(digits.name()));
        }
        List<String> keyColumns = new ArrayList<>();
        boolean hasFloatKey = false;
        for (int index : table.keyColumns()) {
            Column column = table.columns().get(index);
            keyColumns.add(column.name());
            hasFloatKey |= column.kind() == ValueKind.REAL || column.kind() == ValueKind.DOUBLE;
        }
        SavedValues saved = layout.fields().size() > columns.size()
                ? new SavedValues(dialect, table, layout, getSavedEntries())
                : null;
        return new TableMerge(
                layout,
                new RowChanges(layout, keyColumns, hasFloatKey, space),
                new LocalFields(layout, columns, saved),
                tableRemainder,
                space);
    }

    private TableMerge getSavedEntries() throws IOException, SQLException {
        return savedEntries != null
                ? savedEntries
                : addSavedEntries(readMaxRowid(catalog.getLayout(SavedValues.ENTRY_TABLE)));
    }

    private long readMaxRowid(TableLayout layout) throws IOException, SQLException {
        return earlierPages == null ? catalog.readMaxRowid(layout) : Math.max(0, findMaxRowid(earlierPages, layout));
    }

    private long findMaxRowid(DatabaseEditor editor, TableLayout layout) throws IOException {
        return editor.openCursor(catalog.getRootPage(layout.tree()), KeyOrder.ROWID)
                .findMaxRowid();
    }

    private TableMerge addSavedEntries(long maxRowid) throws IOException, SQLException {
        TableLayout layout = catalog.getLayout(SavedValues.ENTRY_TABLE);
        if (!layout.fields().stream().map(LocalColumn::name).toList().equals(SavedValues.COLUMNS)) {
            throw new MergeDeclinedException(layout.getName(), "has been altered");
        }
        savedEntries = addOwnTable(layout, SavedValues.COLUMNS, SavedValues.KEY_COLUMNS);
        savedEntries.resolveRowids(maxRowid, idleBuffers);
        return savedEntries;
    }

    private TableMerge addOwnTable(TableLayout layout, List<String> columns, List<String> keyColumns)
            throws IOException {
        ownTables.add(new TableMerge(
                layout,
                new RowChanges(layout, keyColumns, false, space),
                new LocalFields(layout, columns, null),
                null,
                space));
        return ownTables.getLast();
    }

    void addLoggedChanges(List<LoggedChange> changes) throws IOException, SQLException {
        if (changes.isEmpty()) {
            return;
        }
        TableLayout layout = catalog.getLayout(new TableName("", LoggedChange.TABLE_NAME));
        if (!layout.fields().stream().map(LocalColumn::name).toList().equals(LoggedChange.COLUMNS)) {
            throw new MergeDeclinedException(layout.getName(), "has been altered");
        }
        TableMerge table = addOwnTable(layout, LoggedChange.COLUMNS, List.of("change_id"));
        RecordWriter writer = new RecordWriter();
        RecordReader reader = new RecordReader();
        for (LoggedChange change : changes) {
            writer.startRecord();
            writer.appendNull();
            appendText(writer, change.tableName());
            appendText(writer, change.rowKey());
            appendText(writer, change.operation());
            table.putRow(change.id(), Fields.finishRecord(writer, reader));
        }
    }

    private static void appendText(RecordWriter writer, @Nullable String text) {
        if (text == null) {
            writer.appendNull();
        } else {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            writer.appendText(bytes, 0, bytes.length);
        }
    }

    /** Writes {@code rows} to one of the office's own tables. Each has all columns, of which the first is the rowid. */
    void putRows(TableName name, List<List<@Nullable Object>> rows) throws IOException, SQLException {
        if (rows.isEmpty()) {
            return;
        }
        TableLayout layout = catalog.getLayout(name);
        List<String> columns = layout.fields().stream().map(LocalColumn::name).toList();
        TableMerge table = addOwnTable(layout, columns, columns.subList(0, 1));
        for (List<@Nullable Object> row : rows) {
            List<@Nullable Object> values = new ArrayList<>(row);
            table.putRow(((Number) requireNonNull(values.set(0, null))).longValue(), Fields.createRecord(values));
        }
    }

    /** Writes {@code values} to the only row of one of the office's own tables, which has the id 1. */
    void putSingletonRow(String table, Map<String, Object> values) throws IOException, SQLException {
        TableLayout layout = catalog.getLayout(new TableName("", table));
        List<String> columns = new ArrayList<>(values.keySet());
        columns.add("id");
        List<@Nullable Object> row = new ArrayList<>();
        for (LocalColumn field : layout.fields()) {
            row.add(values.get(field.name()));
        }
        addOwnTable(layout, columns, List.of("id")).putRow(1, Fields.createRecord(row));
    }

    /** Merges and validates the replicated tables, and returns the number of inserted minus deleted rows. */
    long mergeReplicatedTables(DatabaseEditor editor) throws IOException, SQLException {
        long rowCountDelta = 0;
        for (ChunkConverter converter : converters.values()) {
            validator.startProofs(converter.getMerge(), editor, space);
            rowCountDelta += converter.getMerge().mergeChanges(editor, catalog);
            validator.finishProofs(converter.getMerge(), editor);
        }
        validator.validateReferences(editor);
        return rowCountDelta;
    }

    void mergeOwnTables(DatabaseEditor editor) throws IOException, SQLException {
        for (TableMerge table : ownTables) {
            table.sortChanges();
            table.mergeChanges(editor, catalog);
        }
    }

    /**
     * Merges the local values among {@code changes}, and adds to {@code rootPages} the b-trees in which that accounts for all of them. It
     * skips the tables that are already among those.
     */
    void mergeLocalChanges(DatabaseEditor editor, ConcurrentChanges changes, Set<Integer> rootPages)
            throws IOException, SQLException {
        for (Map.Entry<Integer, ChunkConverter> converter : converters.entrySet()) {
            TableLayout layout = converter.getValue().getMerge().getLayout();
            if (rootPages.contains(catalog.getRootPage(layout.tree()))) {
                continue;
            }
            LocalChanges localChanges = new LocalChanges(layout, catalog, changes);
            if (localChanges.findChangedRows()) {
                Table table = schema.getTable(converter.getKey());
                DeliveryMerge followUp = new DeliveryMerge(dialect, remainder, space);
                followUp.addSavedEntries(findMaxRowid(editor, catalog.getLayout(SavedValues.ENTRY_TABLE)));
                TableMerge merge = followUp.createMerge(table, layout.withoutDeclineReasons(), null);
                localChanges.mergeChangedRows(editor, merge.getLocalFields(), createLocalUpdate(table, merge));
                followUp.mergeOwnTables(editor);
            }
            for (TreeLayout tree : layout.listAllTrees()) {
                rootPages.add(catalog.getRootPage(tree));
            }
        }
    }

    /** Returns a merge that is supplied with the key and the local columns, and treats the other replicated ones as local. */
    private TableMerge createLocalUpdate(Table table, TableMerge unusedMerge) throws IOException {
        TableLayout layout = unusedMerge.getLayout();
        List<String> columns = new ArrayList<>(layout.local().listLocalColumns(table));
        for (Column column : table.getColumns(table.keyColumns())) {
            columns.add(column.name());
        }
        return new TableMerge(layout, unusedMerge.getRows(), new LocalFields(layout, columns, null), null, space);
    }

    /** Checks the foreign keys against {@code changes}, to which {@code editor} has been rebased. */
    void revalidateReferences(DatabaseEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
        validator.revalidateReferences(editor, changes);
    }
}
