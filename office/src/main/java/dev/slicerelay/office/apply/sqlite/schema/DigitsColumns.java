package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalIndex;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.AmountStorage;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.session.PlaceholderCollations;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.values.DigitsFunctions;
import dev.slicerelay.office.apply.sqlite.values.ExactNumberFunction;
import dev.slicerelay.office.apply.sqlite.values.SqliteAmounts;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each {@linkplain SqliteAmounts long amount} as a rounded number, which applications compare, sort and sum, and its exact text in a
 * digits column of the same row (journal/long-amounts.md). Not thread-safe.
 *
 * <p>An amount column gets its digits column with its first long amount. All other code sees the exact form: {@code AmountPart} splits it
 * for writes, and {@code SqliteValueCodec#formatStoredValue} joins it for reads. The column itself may also hold the exact form. It does
 * while a migration converts or drops it, and for good if a local constraint needs exact equality.
 */
public final class DigitsColumns implements AmountStorage {
    private static final Logger LOG = LoggerFactory.getLogger(DigitsColumns.class);

    private final Dialect dialect;
    private final SqlSession session;
    private final NumericBlobMonitor blobs;

    /** The columns for which a write has had a long amount. They outlast a rollback, as the write is repeated. */
    private final Set<ColumnId> requestedColumns = new HashSet<>();

    /** The columns in which the current migration may leave long amounts. */
    private final Set<ColumnId> convertedColumns = new HashSet<>();

    /** Survives renames. */
    record ColumnId(long tableId, int columnId) {
        ColumnId(Table table, Column column) {
            this(table.id(), column.id());
        }
    }

    public DigitsColumns(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
        blobs = new NumericBlobMonitor(session);
    }

    /** Follows the rename of the column {@code from}, and renames its digits column if it has one. */
    static void followRename(
            SqliteSchemaStatements statements, SqlSession session, TableName table, String from, String to)
            throws SQLException {
        String query = "SELECT 1 FROM pragma_table_info(?) WHERE name = ? COLLATE NOCASE";
        if (session.hasRows(query, table.name(), LocalTable.DIGITS_PREFIX + from)
                && !session.hasRows(query, table.name(), LocalTable.DIGITS_PREFIX + to)) {
            statements.renameColumn(table, LocalTable.DIGITS_PREFIX + from, LocalTable.DIGITS_PREFIX + to);
        }
    }

    /** Must precede each write of {@code columns}. */
    public void inspectWrites(Table table, LocalTable local, List<Integer> columns, RowBatch rows) {
        for (int index : columns) {
            Column column = table.columns().get(index);
            if (column.kind() == ValueKind.AMOUNT && wouldStoreBlob(local, column) && hasLongAmount(rows, index)) {
                if (requestedColumns.add(new ColumnId(table, column))) {
                    throw new MissingDigitsColumnException(table.getDisplayName(), column.name());
                }
                blobs.recordBlob(new ColumnId(table, column));
            }
        }
    }

    private static boolean wouldStoreBlob(LocalTable local, Column column) {
        return local.findDigitsColumn(column).isEmpty()
                && local.findColumn(column.name())
                        .filter(stored ->
                                !stored.generated() && SqliteAffinity.fromType(stored.type()) != SqliteAffinity.TEXT)
                        .isPresent();
    }

    private static boolean hasLongAmount(RowBatch rows, int column) {
        return IntStream.range(0, rows.size())
                .mapToObj(rows::getRow)
                .anyMatch(row -> !row.isNull(column)
                        && row.getLength(column) > SqliteAmounts.MAX_DOUBLE_DIGITS
                        && SqliteAmounts.encodeAmount(row.getString(column)) instanceof byte[]);
    }

    @Override
    public void inspectMergedRows(Table table, LocalTable local, RowBatch rows) {
        inspectWrites(table, local, BoundTable.listIndexes(table.columns()), rows);
    }

    @Override
    public void requestColumns(Schema schema, Iterable<Message.Chunk> chunks) {
        for (Message.Chunk chunk : chunks) {
            Table table = schema.getTable(chunk.table());
            List<Column> columns = listAmountColumns(table)
                    .filter(column -> !requestedColumns.contains(new ColumnId(table, column)))
                    .toList();
            if (!columns.isEmpty()
                    && chunk.rowCount() > 0
                    && chunk.operation() != Operation.DELETE
                    && RowStub.findImage(chunk) == null) {
                RowBatch rows = RowBatch.fromBlock(ChunkCodec.decodeChunk(schema, chunk));
                columns.stream()
                        .filter(column -> hasLongAmount(rows, table.columns().indexOf(column)))
                        .forEach(column -> requestedColumns.add(new ColumnId(table, column)));
            }
        }
    }

    private static Stream<Column> listAmountColumns(Table table) {
        return table.columns().stream().filter(column -> column.kind() == ValueKind.AMOUNT);
    }

    /** Removes the digits column of each amount column that the migration does more to than keep or rename. */
    @Override
    public boolean prepareMigration(LocalCatalog catalog, @Nullable Schema stored, Schema schema) throws SQLException {
        convertedColumns.clear();
        if (stored == null || stored.equals(schema)) {
            return false;
        }
        boolean hasChangedCatalog = false;
        SchemaDiff diff = SchemaDiff.between(stored, schema);
        for (int index = 0; index < schema.tables().size(); index++) {
            Table table = schema.getTable(index);
            int previousIndex = diff.getPreviousIndex(index);
            Table previous = previousIndex == SchemaDiff.ABSENT ? null : stored.getTable(previousIndex);
            LocalTable local = previous == null ? null : catalog.findTable(dialect.getTableName(previous));
            if (previous == null || local == null || previous.columns().equals(table.columns())) {
                continue;
            }
            Set<Column> keptColumns = new HashSet<>();
            for (Column column : listAmountColumns(table).toList()) {
                int previousColumn =
                        diff.getTable(index).getPreviousColumn(table.columns().indexOf(column));
                Column predecessor = previousColumn == SchemaDiff.ABSENT
                        ? null
                        : previous.columns().get(previousColumn);
                if (predecessor != null && isKept(local, predecessor, column)) {
                    keptColumns.add(predecessor);
                } else if (predecessor != null) {
                    convertedColumns.add(new ColumnId(table, column));
                }
            }
            for (Column column : listAmountColumns(previous).toList()) {
                if (!keptColumns.contains(column)
                        && local.findDigitsColumn(column).isPresent()) {
                    removeDigitsColumn(local, column.name());
                    hasChangedCatalog = true;
                }
            }
        }
        return hasChangedCatalog;
    }

    /** A rename onto the name of another column may copy the values. */
    private boolean isKept(LocalTable local, Column previous, Column column) {
        return !dialect.getSchemaStatements().needsRetype(previous, column)
                && (previous.name().equals(column.name())
                        || (local.findColumn(column.name()).isEmpty()
                                && local.findDigitsColumn(column).isEmpty()));
    }

    private void removeDigitsColumn(LocalTable table, String columnName) throws SQLException {
        if (table.findColumn(columnName).isPresent()) {
            // The migration creates them again, and those of unique keys as unique.
            for (LocalIndex index : listOwnIndexes(dialect.readCatalog().getTable(table.name()), columnName)) {
                session.executeSql(index.formatDropStatement(table.name()));
            }
            String digits = DigitsFunctions.quoteDigitsColumn(columnName);
            updateRows(
                    table,
                    SqlText.quoteName(columnName) + " = " + ExactNumberFunction.formatAmount(digits) + ", " + digits
                            + " = NULL WHERE " + digits + " NOTNULL");
        }
        String digitsName = LocalTable.DIGITS_PREFIX + columnName;
        SqliteSchemaStatements statements = new SqliteSchemaStatements(dialect);
        if (dialect.getTransactions().runInSavepoint(() -> statements.dropColumn(table.name(), digitsName)) != null) {
            // A view reads it. It stays empty, unless an amount column has its name afterwards.
            updateRows(
                    table,
                    SqlText.quoteName(digitsName) + " = NULL WHERE " + SqlText.quoteName(digitsName) + " NOTNULL");
        }
    }

    @Override
    public boolean completeMigration(Schema schema) throws SQLException {
        if (requestedColumns.isEmpty() && convertedColumns.isEmpty()) {
            return false;
        }
        boolean hasChangedCatalog = false;
        LocalCatalog catalog = dialect.readCatalog();
        for (Table table : schema.tables()) {
            for (Column column : listAmountColumns(table).toList()) {
                LocalTable local = catalog.findTable(dialect.getTableName(table));
                if (local != null && needsSplit(catalog, local, new ColumnId(table, column), column)) {
                    SQLException error = dialect.getTransactions().runInSavepoint(() -> splitAmounts(local, column));
                    if (error != null) {
                        LOG.warn(
                                "Column {} of table {} keeps long values as BLOBs: {}",
                                column.name(),
                                local.name(),
                                dialect.describeError(error));
                    }
                    catalog = dialect.readCatalog();
                    hasChangedCatalog |= error == null;
                }
            }
        }
        convertedColumns.clear();
        return hasChangedCatalog;
    }

    private boolean needsSplit(LocalCatalog catalog, LocalTable local, ColumnId id, Column column) throws SQLException {
        boolean lacksDigitsColumn = wouldStoreBlob(local, column);
        if (needsExactEquality(catalog, local, column.name())
                || !(lacksDigitsColumn || local.findDigitsColumn(column).isPresent())) {
            return false;
        }
        return (lacksDigitsColumn && requestedColumns.contains(id))
                || (convertedColumns.contains(id)
                        && session.hasRows("SELECT 1 FROM " + local.name().toSql() + " WHERE "
                                + DigitsFunctions.formatIsLong(SqlText.quoteName(column.name()))));
    }

    /** Returns whether the column is in a foreign key or in a unique index that the application has defined. */
    private static boolean needsExactEquality(LocalCatalog catalog, LocalTable table, String columnName) {
        return Stream.of(
                        table.indexes().stream()
                                .filter(index -> index.unique() && !isOwnIndex(index))
                                .map(LocalIndex::columns),
                        catalog.getForeignKeysFrom(table.name()).stream().map(key -> key.childColumns()),
                        catalog.getForeignKeysTo(table.name()).stream().map(key -> key.parentColumns()))
                .flatMap(columnLists -> columnLists)
                .anyMatch(columns -> table.findIndex(columns, columnName) >= 0);
    }

    private static boolean isOwnIndex(LocalIndex index) {
        return index.name().startsWith(SqlText.OWN_PREFIX) && !index.primary();
    }

    private void splitAmounts(LocalTable table, Column column) throws SQLException {
        String columnName = column.name();
        String value = SqlText.quoteName(columnName);
        String digits = DigitsFunctions.quoteDigitsColumn(columnName);
        for (LocalIndex index : listOwnIndexes(table, columnName)) {
            if (index.unique()) {
                session.executeSql(index.formatDropStatement(table.name()));
                session.executeSql(new LocalIndex(index.name(), index.columns(), false, false, false)
                        .formatCreateStatement(table.name()));
            }
        }
        if (table.findDigitsColumn(column).isEmpty()) {
            session.executeSql("ALTER TABLE " + table.name().toSql() + " ADD " + digits + " TEXT");
        }
        updateRows(
                table,
                value + " = " + DigitsFunctions.formatNumber(value) + ", " + digits + " = "
                        + DigitsFunctions.formatDigits(value) + " WHERE " + DigitsFunctions.formatIsLong(value));
    }

    private static List<LocalIndex> listOwnIndexes(LocalTable table, String columnName) {
        return table.indexes().stream()
                .filter(index -> isOwnIndex(index) && table.findIndex(index.columns(), columnName) >= 0)
                .toList();
    }

    /** Changes only the form of values, so it fires no trigger. A row whose new form a local index refuses keeps the other. */
    private void updateRows(LocalTable table, String assignments) throws SQLException {
        SqliteSchemaStatements statements = new SqliteSchemaStatements(dialect);
        PlaceholderCollations.runWithCollations(
                session,
                () -> statements.runWithoutTriggers(
                        table.name(),
                        () -> statements.runWithPragma(
                                "ignore_check_constraints",
                                () -> session.executeSql(
                                        "UPDATE OR IGNORE " + table.name().toSql() + " SET " + assignments))));
    }

    @Override
    public void upgradeValues(Schema schema) throws SQLException {
        schema.tables()
                .forEach(table ->
                        listAmountColumns(table).forEach(column -> convertedColumns.add(new ColumnId(table, column))));
        completeMigration(schema);
    }

    @Override
    public List<Warning> listWarnings(Schema schema) throws SQLException {
        return blobs.listWarnings(schema);
    }
}
