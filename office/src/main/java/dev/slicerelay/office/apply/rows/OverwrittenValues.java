package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table {@code _slicerelay_overwritten_value}, which holds what an audit's repair has overwritten until an operator deletes it
 * (journal/overwritten-values.md). Of an edited row it keeps only the values that differ, so that it has no value of the source.
 */
public final class OverwrittenValues {
    private final Dialect dialect;
    private final LocalValueSyntax syntax;
    private final Instant time = Instant.now();

    public OverwrittenValues(Dialect dialect) {
        this.dialect = dialect;
        syntax = dialect.getLocalValueSyntax();
    }

    void createTable() throws SQLException {
        dialect.getSession()
                .executeSql(SqlText.loadResource("overwritten-value-table").replace("%s", syntax.getSavedType()));
    }

    /** Returns whether the first {@code chunkCount} of {@code chunks} update or delete a row. */
    public static boolean overwritesRows(Iterable<Message.Chunk> chunks, int chunkCount) {
        if (chunkCount == 0) {
            return false;
        }
        Iterator<Message.Chunk> iterator = chunks.iterator();
        for (int index = 0; index < chunkCount && iterator.hasNext(); index++) {
            if (overwritesRows(iterator.next())) {
                return true;
            }
        }
        return false;
    }

    private static boolean overwritesRows(Message.Chunk chunk) {
        return chunk.rowCount() > 0 && chunk.operation() != Operation.INSERT && RowStub.findImage(chunk) == null;
    }

    /** Saves the stored values that the first {@code chunkCount} of {@code chunks} are about to overwrite. */
    void saveValues(BoundSchema schema, PendingChanges pending, Iterable<Message.Chunk> chunks, int chunkCount)
            throws SQLException {
        Iterator<Message.Chunk> iterator = chunks.iterator();
        for (int index = 0; index < chunkCount && iterator.hasNext(); index++) {
            Message.Chunk chunk = iterator.next();
            if (!overwritesRows(chunk)) {
                continue;
            }
            BoundTable table = schema.getTable(chunk.table());
            List<Change> changes = listChanges(table, chunk, pending);
            if (chunk.operation() == Operation.DELETE) {
                saveInsertedRows(table, changes);
            } else {
                saveEditedColumns(table, changes);
            }
        }
    }

    /** Omits the rows with a pending change, whose stored version the comparison has not seen. */
    private static List<Change> listChanges(BoundTable table, Message.Chunk chunk, PendingChanges pending)
            throws SQLException {
        RowBatch rows = RowBatch.fromBlock(ChunkCodec.decodeChunk(table.getSchema(), chunk));
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.getRow(index);
            Change change = chunk.operation() == Operation.DELETE
                    ? new Change(chunk.table(), RowWriter.encodeRow(row), null)
                    : new Change(chunk.table(), RowWriter.encodeKey(table.getTable(), row), RowWriter.encodeRow(row));
            if (!pending.hasChange(change.table, change.key)) {
                changes.add(change);
            }
        }
        return changes;
    }

    private void saveInsertedRows(BoundTable table, List<Change> changes) throws SQLException {
        RowBatch keys = table.createKeyBatch(changes, change -> change.key);
        // The lookup locks the rows, so that no value is committed between the copy and the delete.
        dialect.getRowStatements().findMatches(table.getSizeLookup(), keys, (_, _) -> {});
        for (LocalColumn column : table.getLocal().columns()) {
            if (!column.generated()) {
                saveColumn(table, column, keys, "inserted");
            }
        }
    }

    private void saveEditedColumns(BoundTable table, List<Change> changes) throws SQLException {
        Map<Integer, List<Change>> changesByColumn = new TreeMap<>();
        dialect.getRowStatements()
                .findMatches(
                        table.getRowLookup(), table.createKeyBatch(changes, change -> change.key), (index, result) -> {
                            Change change = changes.get(index);
                            byte[] stored =
                                    table.alignAmounts(table.getRowDecoder().mapRow(result), change.image);
                            table.findChangedColumns(stored, change.getImage()).stream()
                                    .forEach(column -> changesByColumn
                                            .computeIfAbsent(column, _ -> new ArrayList<>())
                                            .add(change));
                        });
        for (Map.Entry<Integer, List<Change>> edits : changesByColumn.entrySet()) {
            saveColumn(
                    table,
                    table.getLocal()
                            .getColumn(table.getTable()
                                    .columns()
                                    .get(edits.getKey())
                                    .name()),
                    table.createKeyBatch(edits.getValue(), change -> change.key),
                    "edited");
        }
    }

    private void saveColumn(BoundTable table, LocalColumn column, RowBatch keys, String localChange)
            throws SQLException {
        Table definition = table.getTable();
        String value = syntax.formatSavedValue("p." + SqlText.quoteName(column.name()), column);
        String outputs = String.join(
                ", ",
                syntax.quoteLiteral(definition.getDisplayName()),
                new LocalValues(dialect).formatRowKey(table.getLocal(), definition.getColumns(definition.keyColumns())),
                syntax.quoteLiteral(time.toString()),
                syntax.quoteLiteral(column.name()),
                value,
                syntax.quoteLiteral(localChange));
        dialect.getRowStatements()
                .executeForMatches(
                        "INSERT INTO _slicerelay_overwritten_value SELECT " + outputs + " FROM " + table.getRowSource()
                                + " AS p, ",
                        table.getRowLookup().matches(),
                        " ON CONFLICT DO NOTHING",
                        keys);
    }

    /** Returns a warning for each table with entries. */
    public List<Warning> listWarnings() throws SQLException {
        return dialect.getSession()
                .queryList(
                        "SELECT table_name, count(DISTINCT row_key) FROM _slicerelay_overwritten_value GROUP BY 1 ORDER BY 1",
                        result -> new Warning(
                                Warning.Kind.LOCAL_WRITES_OVERWRITTEN,
                                "An audit has undone local writes to " + result.getLong(2) + " of the rows of table "
                                        + result.getString(1) + ". The office has their values in"
                                        + " _slicerelay_overwritten_value. To acknowledge them, delete those entries there."));
    }
}
