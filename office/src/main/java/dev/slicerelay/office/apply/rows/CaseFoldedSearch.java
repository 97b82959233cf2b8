package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows at either end of a foreign key that folds case, during one transaction. Not thread-safe.
 *
 * <p>No index of the office database follows the source's case folding, so a value that a lookup misses needs a table scan. A
 * table that is scanned repeatedly without a write in between gets a temporary index, which keeps a large delivery from
 * taking quadratic time.
 */
final class CaseFoldedSearch {
    /** A small delivery searches a table only a few times, which does not repay an index. */
    private static final int MAX_UNINDEXED_SCAN_COUNT = 3;

    private final Dialect dialect;
    private final PendingChanges pending;
    private final Map<KeyEnd, Integer> scanCounts = new HashMap<>();
    private final Map<KeyEnd, Integer> indexIds = new HashMap<>();
    private int createdIndexCount;

    /** The parent or the child table of {@code reference}. */
    record KeyEnd(BoundTable table, Reference reference, boolean isParent) {
        static KeyEnd forParent(BoundSchema schema, Reference reference) {
            return new KeyEnd(schema.getTable(reference.getForeignKey().parentTable()), reference, true);
        }

        static KeyEnd forChild(BoundSchema schema, Reference reference) {
            return new KeyEnd(schema.getTable(reference.getForeignKey().childTable()), reference, false);
        }

        private boolean needsColumn(int column) {
            List<Integer> columns = isParent
                    ? reference.getForeignKey().parentColumns()
                    : reference.getForeignKey().listInputColumns(table.getTable());
            return columns.contains(column) || table.getTable().keyColumns().contains(column);
        }
    }

    @FunctionalInterface
    private interface EntryConsumer {
        void accept(ByteBuffer value, byte[] rowKey) throws SQLException;
    }

    /** The indexes are stored in the temporary database of {@code pending}. */
    CaseFoldedSearch(Dialect dialect, PendingChanges pending) {
        this.dialect = dialect;
        this.pending = pending;
    }

    /** Must precede each write to {@code table}. */
    void invalidateTable(BoundTable table) {
        scanCounts.keySet().removeIf(end -> end.table().getIndex() == table.getIndex());
        indexIds.keySet().retainAll(scanCounts.keySet());
    }

    int getCreatedIndexCount() {
        return createdIndexCount;
    }

    /** Must follow a rollback to a savepoint at which {@link #getCreatedIndexCount} returned {@code indexCount}. */
    void invalidateIndexesAfter(int indexCount) {
        indexIds.values().removeIf(id -> id >= indexCount);
    }

    /**
     * Maps each of {@code values}, as {@link Reference} encodes them, to the key of a row of {@code end} that has it, if any.
     *
     * @param lookup is tried first, with {@code rows} as its input; null to skip it
     */
    Map<ByteBuffer, byte[]> findRowKeys(KeyEnd end, List<ByteBuffer> values, @Nullable Lookup lookup, RowBatch rows)
            throws SQLException {
        Map<ByteBuffer, byte[]> rowKeys = new HashMap<>();
        Set<ByteBuffer> missingValues = new HashSet<>(values);
        EntryConsumer collector = (value, rowKey) -> {
            if (missingValues.remove(value)) {
                rowKeys.put(value, rowKey);
            }
        };
        if (lookup != null && !values.isEmpty()) {
            // Each match is compared again, because the office's citext may equate values that the source's does not.
            dialect.getRowStatements()
                    .findMatches(
                            new Lookup(formatOutputs(end), lookup.from(), lookup.matches(), false),
                            rows,
                            (_, result) -> readEntry(end, result, collector));
        }
        if (missingValues.isEmpty()) {
            return rowKeys;
        }
        if (scanCounts.merge(end, 1, Integer::sum) <= MAX_UNINDEXED_SCAN_COUNT) {
            scanEntries(end, collector);
            return rowKeys;
        }
        int indexId = getOrCreateIndex(end);
        for (ByteBuffer value : missingValues) {
            pending.getSession()
                    .queryList(
                            "SELECT row_key FROM folded_value WHERE index_id = ? AND value = ?",
                            result -> result.getBytes(1),
                            indexId,
                            value.array())
                    .forEach(rowKey -> rowKeys.put(value, rowKey));
        }
        return rowKeys;
    }

    private int getOrCreateIndex(KeyEnd end) throws SQLException {
        Integer existingId = indexIds.get(end);
        if (existingId != null) {
            return existingId;
        }
        SqlSession session = pending.getSession();
        int indexId = createdIndexCount++;
        if (indexId == 0) {
            session.executeUpdate("DELETE FROM folded_value");
        }
        scanEntries(
                end,
                (value, rowKey) -> session.executeUpdate(
                        "INSERT OR IGNORE INTO folded_value VALUES (?, ?, ?)", indexId, value.array(), rowKey));
        indexIds.put(end, indexId);
        return indexId;
    }

    private void scanEntries(KeyEnd end, EntryConsumer consumer) throws SQLException {
        dialect.getSession()
                .scanRows(
                        "SELECT " + formatOutputs(end) + " FROM " + end.table().getRowSource(),
                        result -> readEntry(end, result, consumer));
    }

    private static void readEntry(KeyEnd end, ResultSet result, EntryConsumer consumer) throws SQLException {
        byte[] image = end.table().getRowDecoder().mapRow(result);
        byte[] value = end.isParent()
                ? end.reference().encodeParent(image)
                : end.reference().encodeChild(image);
        if (value != null) {
            consumer.accept(
                    ByteBuffer.wrap(value), RowWriter.extractKey(end.table().getTable(), image));
        }
    }

    /** Returns a select list with NULL for the columns that {@code end} does not need, which may be large. */
    private String formatOutputs(KeyEnd end) {
        BoundTable table = end.table();
        return SqlText.joinRange(
                table.getTable().columns().size(),
                ", ",
                column -> end.needsColumn(column)
                        ? dialect.getRowStatements()
                                .getCodec()
                                .formatOutput(table.getTable().columns().get(column), table.getSqlColumn(column))
                        : "NULL");
    }
}
