package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Finds the rows in which a migration has replaced a value by NULL, because the new type has no equivalent, and whose delivered
 * change is blocked. Those that {@link OrphanEvictor} cannot delete are listed in {@code _slicerelay_unconverted} until their
 * exceptions clear. That table is created with its first entry.
 */
public final class UnconvertedValues {
    private final List<ConvertedColumn> columns = new ArrayList<>();
    private final List<OriginalValues> originals = new ArrayList<>();
    private final Map<OriginalValues, SqlAction> referenceChecks = new LinkedHashMap<>();

    /** {@code keyHashes} is sorted, and identifies the rows that had a value before the conversion. */
    private record ConvertedColumn(int tableIndex, int columnIndex, long[] keyHashes) {}

    /** Registers a column before its conversion. {@code keyHashes} are those of the encoded keys of the rows that have a value. */
    public void addColumn(int tableIndex, int columnIndex, LongStream keyHashes) {
        columns.add(
                new ConvertedColumn(tableIndex, columnIndex, keyHashes.sorted().toArray()));
    }

    /** Registers saved values, which {@link #saveEntries} restores. */
    public void addOriginalValues(OriginalValues values) {
        originals.add(values);
    }

    /** As {@link #addOriginalValues}, for one end of a foreign key. {@code requireParents} throws if that key has an orphan. */
    public void addOriginalReferences(OriginalValues values, SqlAction requireParents) {
        referenceChecks.put(values, requireParents);
    }

    /** Restores both ends, or neither. A reference stays converted if its parent has received that value from the source. */
    private void restoreReferences(Dialect dialect, BoundSchema schema, PendingChanges pending) throws SQLException {
        for (OriginalValues values : referenceChecks.keySet()) {
            values.findAlteredRows(schema, pending);
        }
        if (referenceChecks.keySet().stream().anyMatch(OriginalValues::hasAlteredRows)) {
            dialect.getTransactions().runInSavepoint(() -> {
                for (OriginalValues values : referenceChecks.keySet()) {
                    values.restoreValues(schema);
                }
                for (SqlAction check : referenceChecks.values()) {
                    check.run();
                }
            });
        }
        for (OriginalValues values : referenceChecks.keySet()) {
            values.dropCopy();
        }
    }

    /** Visits the blocked change of each row that has lost a value. */
    void forEachRow(BoundSchema schema, PendingChanges pending, ChangeWriter writer, SqlConsumer<Change> consumer)
            throws SQLException {
        for (ConvertedColumn column : columns) {
            scanColumn(column, schema.getTable(column.tableIndex()), pending, writer, consumer);
        }
    }

    private static void scanColumn(
            ConvertedColumn column,
            BoundTable table,
            PendingChanges pending,
            ChangeWriter writer,
            SqlConsumer<Change> consumer)
            throws SQLException {
        if (!pending.mayHaveChanges(table.getIndex())) {
            return;
        }
        pending.forEachInPhase(
                table.getIndex(),
                Phase.BLOCKED,
                batch -> writer.readStoredImages(table, batch, rows -> {
                    for (Change row : rows) {
                        if (row.storedImage != null
                                && table.parseImage(row.storedImage).isNull(column.columnIndex())
                                && Arrays.binarySearch(column.keyHashes(), Hashing.hashBytes(row.key)) >= 0) {
                            consumer.accept(row);
                        }
                    }
                }));
    }

    /**
     * Follows the delivery's writes. If a stored row has lost a value, it fails the attempt so that the next one keeps the value, or
     * else adds an entry.
     */
    public void saveEntries(Dialect dialect, BoundSchema schema, PendingChanges pending, ChangeWriter writer)
            throws SQLException {
        requestWiderTypes(dialect, schema, pending, writer);
        for (OriginalValues values : originals) {
            values.restoreValues(schema);
            values.dropCopy();
        }
        restoreReferences(dialect, schema, pending);
        for (ConvertedColumn column : columns) {
            BoundTable table = schema.getTable(column.tableIndex());
            boolean[] hasTable = new boolean[1];
            scanColumn(column, table, pending, writer, row -> {
                if (!hasTable[0]) {
                    dialect.getSession().executeSql(SqlText.loadResource("unconverted-table"));
                    hasTable[0] = true;
                }
                dialect.getSession()
                        .executeUpdate(
                                "INSERT INTO _slicerelay_unconverted VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
                                table.getTable().id(),
                                table.getTable()
                                        .columns()
                                        .get(column.columnIndex())
                                        .id(),
                                row.key);
            });
        }
    }

    private void requestWiderTypes(Dialect dialect, BoundSchema schema, PendingChanges pending, ChangeWriter writer)
            throws SQLException {
        boolean[] isRequested = new boolean[1];
        for (ConvertedColumn column : columns) {
            BoundTable table = schema.getTable(column.tableIndex());
            scanColumn(
                    column,
                    table,
                    pending,
                    writer,
                    _ -> isRequested[0] |= dialect.getUserTypes()
                            .getDeferredTypes()
                            .requestWiderType(
                                    table.getTable(), table.getTable().columns().get(column.columnIndex())));
        }
        for (OriginalValues values : originals) {
            values.findAlteredRows(schema, pending);
            isRequested[0] |= values.requestWiderType(schema);
        }
        if (isRequested[0]) {
            throw new RejectedWriteException("a row that must stay has a value that its new type cannot hold");
        }
    }

    public static boolean hasEntries(Dialect dialect) throws SQLException {
        return ExceptionDetails.hasEntries(dialect, "_slicerelay_unconverted");
    }

    /** Deletes the entries whose rows have no exception any more. Requires {@link #hasEntries}. */
    public static void pruneEntries(Dialect dialect, Schema schema) throws SQLException {
        ExceptionDetails.pruneEntries(dialect, "_slicerelay_unconverted", schema);
    }

    public static List<Warning> listWarnings(Dialect dialect, Schema schema) throws SQLException {
        if (!hasEntries(dialect)) {
            return List.of();
        }
        List<List<Long>> ids = dialect.getSession()
                .queryList(
                        "SELECT DISTINCT table_id, column_id FROM _slicerelay_unconverted",
                        result -> List.of(result.getLong(1), result.getLong(2)));
        List<Warning> warnings = new ArrayList<>();
        for (Table table : schema.tables()) {
            table.columns().stream()
                    .filter(column -> ids.contains(List.of(table.id(), (long) column.id())))
                    .forEach(column -> warnings.add(new Warning(
                            Warning.Kind.VALUE_NOT_CONVERTED,
                            "Column " + column.name() + " of table " + table.getDisplayName()
                                    + " is NULL in rows whose values have no equivalent in its new type."
                                    + " Remove the causes that parked list shows for that table.")));
        }
        return warnings;
    }
}
