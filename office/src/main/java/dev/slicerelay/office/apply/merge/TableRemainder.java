package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the merge of one table leaves to SQL: the rows to revert and apply again, and those whose triggers must fire. Not thread-safe. */
final class TableRemainder {
    /** The keys of reverted rows are kept in memory. Beyond this many, it is also faster not to merge the table. */
    static final int MAX_REVERTED_ROW_COUNT = 32_768;

    private final int tableIndex;
    private final Table table;
    private final TableLayout layout;
    private final MergePlan plan;
    private final List<Integer> narrowedColumns;
    /** Keys in the table's b-tree. */
    private final RecordLog refusedKeys;
    /** Keys as a chunk has them. */
    private final Set<ByteBuffer> deliveredKeys = new HashSet<>();

    private final Map<Operation, RecordLog> replayedRows = new EnumMap<>(Operation.class);

    TableRemainder(int tableIndex, Table table, TableLayout layout, MergePlan plan, SortSpace space) {
        this.tableIndex = tableIndex;
        this.table = table;
        this.layout = layout;
        this.plan = plan;
        refusedKeys = new RecordLog(layout.tree().uniqueFieldCount(), space);
        narrowedColumns = BoundTable.listIndexes(table.columns()).stream()
                .filter(index -> {
                    Column column = table.columns().get(index);
                    return !column.notNull()
                            && layout.local()
                                    .findColumn(column.name())
                                    .filter(LocalColumn::notNull)
                                    .isPresent();
                })
                .toList();
        for (Operation operation : layout.triggerOperations()) {
            if (plan.isReplayed(tableIndex, operation)) {
                replayedRows.put(operation, new RecordLog(layout.fields().size(), space));
            }
        }
    }

    int getTableIndex() {
        return tableIndex;
    }

    Table getTable() {
        return table;
    }

    TableLayout getLayout() {
        return layout;
    }

    RecordLog getRefusedKeys() {
        return refusedKeys;
    }

    Set<ByteBuffer> getDeliveredKeys() {
        return deliveredKeys;
    }

    /** Returns the new rows of inserts or the old ones of deletes, or null if no trigger is replayed for {@code operation}. */
    @Nullable
    RecordLog findReplayedRows(Operation operation) {
        RecordLog rows = replayedRows.get(operation);
        return rows == null || rows.getRecordCount() == 0 ? null : rows;
    }

    boolean isEmpty() {
        return refusedKeys.getRecordCount() == 0
                && deliveredKeys.isEmpty()
                && replayedRows.values().stream().allMatch(rows -> rows.getRecordCount() == 0);
    }

    ByteBuffer encodeKey(Operation operation, Row row) {
        return ByteBuffer.wrap(
                operation == Operation.DELETE ? RowWriter.encodeRow(row) : RowWriter.encodeKey(table, row));
    }

    void addStub(byte[] image) {
        addDeliveredKey(ByteBuffer.wrap(RowWriter.extractKey(table, image)));
    }

    /** Returns the columns that are NOT NULL only at the office. */
    List<Integer> getNarrowedColumns() {
        return narrowedColumns;
    }

    /** Leaves all changes of the row with {@code key} to SQL. */
    void addDeliveredKey(ByteBuffer key) {
        deliveredKeys.add(key);
        requireRevertibleCount(deliveredKeys.size());
    }

    /** As {@link #addDeliveredKey}, for the key of a delivered row in the table's b-tree. */
    void addRefusedKey(RecordReader key) throws IOException {
        refusedKeys.addRecord(key);
        // A duplicate may be reported twice for each index.
        requireRevertibleCount(refusedKeys.getRecordCount() / 4);
    }

    void requireRevertibleCount(long rowCount) {
        if (rowCount > MAX_REVERTED_ROW_COUNT) {
            throw new MergeDeclinedException(
                    layout.getName(),
                    "has over " + MAX_REVERTED_ROW_COUNT + " changes that are refused, blocked or fire a trigger");
        }
    }

    /** Receives each row that the merge inserts, changes or deletes, in its later version if it has one. */
    void recordChange(Operation operation, long rowid, RecordReader row) throws IOException {
        if (!layout.triggerOperations().contains(operation)) {
            return;
        }
        RecordLog rows = replayedRows.get(operation);
        if (rows != null) {
            rows.addRecord(layout.tree().isKeyedByRowid() ? rowid : rows.getRecordCount(), row);
        } else {
            plan.requireTriggerOrder(tableIndex, operation);
            addRefusedKey(Fields.selectFields(rowid, row, layout.tree().getUniqueFields()));
        }
    }

    /** As {@link #recordChange}. SQL writes no row that equals the stored one, so that fires no trigger. */
    void recordUpdate(long rowid, RecordReader oldRow, RecordReader newRow) throws IOException {
        if (layout.triggerOperations().contains(Operation.UPDATE)
                && !Fields.hasIdenticalPrefix(oldRow, newRow, layout.fields().size())) {
            recordChange(Operation.UPDATE, rowid, newRow);
        }
    }
}
