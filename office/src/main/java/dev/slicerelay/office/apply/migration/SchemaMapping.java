package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.DiscardedRows;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Maps the tables and columns of a schema to those that the office database has. A comparison reports, and a migration
 * stores, the result of the same expressions, so the relay's difference applies to exactly the migrated rows.
 */
public final class SchemaMapping {
    /** The expression of a column whose values the relay has to send. */
    static final String NO_VALUE = "NULL";

    /**
     * The expression of values that a comparison cannot compute, such as those that are converted one by one. It equals
     * no value of the source, so the relay sends every row. Rows that it does not replace keep their converted values.
     */
    static final String UNKNOWN_VALUE = "'{_slicerelay_unknown}'";

    private final Dialect dialect;
    private final LocalCatalog catalog;
    private final Schema schema;

    private final List<Table> storedTables;
    private final Set<TableName> storedNames;
    private final SchemaDiff diff;

    /**
     * One column of the new schema.
     *
     * @param previous the column's definition in the stored schema, or null if the office does not have the column
     * @param expression the value after the migration, in terms of the columns before it
     */
    public record ColumnMapping(Column column, @Nullable Column previous, String expression, boolean retyped) {
        /** Returns whether this column equals {@code other} in each row of the unmigrated {@code table} that has both values. */
        boolean isCopyOf(Dialect dialect, LocalTable table, Column other) throws SQLException {
            return column.kind() == other.kind()
                    && !hasDifference(dialect, table.name(), SqlText.quoteName(other.name()), expression);
        }

        /** Returns the output expression with which a comparison reads this column. */
        public String formatOutput(ValueCodec codec) {
            return expression.equals(UNKNOWN_VALUE) ? expression : codec.formatOutput(column, expression);
        }
    }

    /**
     * A table that exists in the office database.
     *
     * @param previous its definition in the stored schema, or null if it has not been replicated to before
     * @param reloaded whether only the delivered rows can give its rows their new keys, so that a comparison omits them
     * @param hasConclusiveIds whether a column with another id is another column
     */
    public record TableMapping(
            Table table,
            @Nullable Table previous,
            LocalTable local,
            List<ColumnMapping> columns,
            boolean keyChanged,
            boolean reloaded,
            boolean hasConclusiveIds) {
        TableMapping withColumns(List<ColumnMapping> newColumns, boolean isReloaded) {
            return new TableMapping(table, previous, local, newColumns, keyChanged, isReloaded, hasConclusiveIds);
        }

        List<ColumnMapping> listKeyColumns() {
            return table.keyColumns().stream().map(columns::get).toList();
        }

        /** Returns whether {@code column} continues another column of the source, only because it has taken its name. */
        boolean isReplacement(ColumnMapping column) {
            return hasConclusiveIds
                    && column.previous() != null
                    && column.previous().id() != column.column().id();
        }

        boolean hasReplacedKey() {
            return listKeyColumns().stream().anyMatch(this::isReplacement);
        }

        /** Returns the stored columns that the office database has, and that no column of the new schema continues. */
        List<Column> listRemovedColumns() {
            return previous == null
                    ? List.of()
                    : previous.columns().stream()
                            .filter(column -> local.findColumn(column.name()).isPresent()
                                    && findSuccessor(column).isEmpty())
                            .toList();
        }

        Optional<ColumnMapping> findSuccessor(Column previousColumn) {
            return columns.stream()
                    .filter(column -> previousColumn.equals(column.previous()))
                    .findFirst();
        }

        boolean hasColumnName(String name) {
            return table.columns().stream().anyMatch(column -> local.nameOrder().compare(column.name(), name) == 0);
        }

        boolean isRetyped() {
            return columns.stream().anyMatch(ColumnMapping::retyped);
        }

        /** Returns whether the migration discards stored rows or values that the new schema still replicates. */
        boolean discardsValues() {
            return reloaded
                    || columns.stream()
                            .anyMatch(column ->
                                    column.retyped() && column.expression().equals(UNKNOWN_VALUE));
        }

        /** Returns whether the migration may change the table's name, columns or key. */
        boolean isAltered() {
            return previous != null
                    && (keyChanged
                            || !previous.getDisplayName().equals(table.getDisplayName())
                            || !previous.columns().equals(table.columns()));
        }
    }

    public SchemaMapping(Dialect dialect, LocalCatalog catalog, @Nullable Schema stored, Schema schema) {
        this.dialect = dialect;
        this.catalog = catalog;
        this.schema = schema;

        storedTables = stored == null ? List.of() : stored.tables();
        storedNames = new TreeSet<>(catalog.getTableOrder());
        storedTables.forEach(table -> storedNames.add(dialect.getTableName(table)));
        diff = SchemaDiff.between(stored == null ? new Schema(0, List.of(), List.of()) : stored, schema);
    }

    boolean hasRemovedTables() {
        return diff.listRemovedTables().length > 0;
    }

    /** Counts the rows of the removed and the {@linkplain TableMapping#reloaded reloaded} tables. */
    public List<DiscardedRows> countDiscardedRows() throws SQLException {
        List<DiscardedRows> tables = new ArrayList<>();
        for (int index = 0; index < storedTables.size(); index++) {
            int nextIndex = diff.getNextIndex(index);
            LocalTable local = catalog.findTable(dialect.getTableName(storedTables.get(index)));
            if (local != null
                    && (nextIndex == SchemaDiff.ABSENT
                            || (!diff.getTable(nextIndex).keepsKey()
                                    && requireNonNull(mapTable(nextIndex)).reloaded()))) {
                Table table = nextIndex == SchemaDiff.ABSENT ? storedTables.get(index) : schema.getTable(nextIndex);
                long rowCount = dialect.getSession().queryLong("SELECT count(*) FROM " + local.formatRowSource());
                tables.add(new DiscardedRows(table.id(), table.getDisplayName(), rowCount));
            }
        }
        return tables;
    }

    /** Returns null if the office database does not have the table. May scan the table if its types or key change. */
    @Nullable
    public TableMapping mapTable(int tableIndex) throws SQLException {
        return mapTable(tableIndex, true);
    }

    /** Unless {@code mapsKeyByName}, a copy of a key column is a column of its own even if it has taken the name. */
    @Nullable
    TableMapping mapTable(int tableIndex, boolean mapsKeyByName) throws SQLException {
        Table table = schema.getTable(tableIndex);
        int previousIndex = diff.getPreviousIndex(tableIndex);
        Table previous = previousIndex == SchemaDiff.ABSENT ? null : storedTables.get(previousIndex);
        TableName name = dialect.getTableName(previous == null ? table : previous);
        LocalTable local = catalog.findTable(name);
        boolean isNameReused = previous == null && storedNames.contains(name);
        if (local == null || isNameReused) {
            return null;
        }
        if (previous == null && !isAdoptable(local, table)) {
            return null;
        }
        Table known = previous == null ? table : previous;
        TableDiff tableDiff = previous == null ? TableDiff.between(table, table) : diff.getTable(tableIndex);
        Map<Column, Column> previousColumns = new HashMap<>();
        for (int column = 0; column < table.columns().size(); column++) {
            if (tableDiff.getPreviousColumn(column) != SchemaDiff.ABSENT) {
                previousColumns.put(
                        table.columns().get(column), known.columns().get(tableDiff.getPreviousColumn(column)));
            }
        }
        TableMapping mapping = mapColumns(table, previous, local, previousColumns, tableDiff.hasConclusiveIds());
        if (mapping.hasReplacedKey()) {
            return mapping.withColumns(mapping.columns(), true);
        }
        return previous != null && mapping.keyChanged() && !mapping.reloaded() && mapsKeyByName
                ? mapKeyByName(mapping, previous, previousColumns)
                : mapping;
    }

    /** Lets a copy that has taken the name of a key column continue that column, with its local objects. */
    private TableMapping mapKeyByName(TableMapping mapping, Table previous, Map<Column, Column> previousColumns)
            throws SQLException {
        List<Column> displacedColumns = new ArrayList<>();
        for (ColumnMapping key : mapping.listKeyColumns()) {
            for (Column previousKey : previous.getColumns(previous.keyColumns())) {
                if (previousKey.name().equals(key.column().name())
                        && !previousKey.equals(key.previous())
                        && key.column().kind() == previousKey.kind()
                        && (previousKey.kind() == ValueKind.INTEGER
                                || key.column().sqlType().equals(previousKey.sqlType()))
                        && key.isCopyOf(dialect, mapping.local(), previousKey)) {
                    mapping.findSuccessor(previousKey).ifPresent(column -> displacedColumns.add(column.column()));
                    previousColumns.values().remove(previousKey);
                    previousColumns.put(key.column(), previousKey);
                }
            }
        }
        TableMapping byName =
                mapColumns(mapping.table(), previous, mapping.local(), previousColumns, mapping.hasConclusiveIds());
        // The relay must send every row, because only their previous keys show whether the copy is still exact.
        return byName.withColumns(
                byName.columns().stream()
                        .map(column -> column.previous() == null && displacedColumns.contains(column.column())
                                ? new ColumnMapping(column.column(), null, UNKNOWN_VALUE, false)
                                : column)
                        .toList(),
                byName.reloaded());
    }

    /** Returns whether two expressions have different values, other than NULL, in a row of {@code table}. */
    static boolean hasDifference(Dialect dialect, TableName table, String first, String second) throws SQLException {
        return dialect.getSession()
                .hasRows("SELECT 1 FROM " + dialect.readRowSource(table) + " WHERE CAST(" + first + " AS TEXT) <> CAST("
                        + second + " AS TEXT)");
    }

    private TableMapping mapColumns(
            Table table,
            @Nullable Table previous,
            LocalTable local,
            Map<Column, Column> previousColumns,
            boolean hasConclusiveIds)
            throws SQLException {
        Table known = previous == null ? table : previous;
        List<ColumnMapping> columns = new ArrayList<>();
        for (Column column : table.columns()) {
            columns.add(mapColumn(
                    local,
                    previousColumns.get(column),
                    column,
                    table.getColumns(table.keyColumns()).contains(column)));
        }
        List<ColumnMapping> key = table.keyColumns().stream().map(columns::get).toList();
        boolean keyChanged =
                !key.stream().map(ColumnMapping::previous).toList().equals(known.getColumns(known.keyColumns()));
        boolean reloaded = (keyChanged || key.stream().anyMatch(ColumnMapping::retyped)) && !isValidKey(local, key);
        return new TableMapping(table, previous, local, columns, keyChanged, reloaded, hasConclusiveIds);
    }

    /**
     * Reconciling an existing table deletes its rows outside the slice, so they must not be the only copy. {@link LocalNames}
     * renames a table that is not adopted.
     */
    private boolean isAdoptable(LocalTable local, Table table) throws SQLException {
        if (dialect.getSchemaStatements().isSourceTable(local.name(), schema.catalogId())) {
            throw new OfficeDatabaseException("the office database is the source itself, and a delivery would delete"
                    + " other offices' rows from table " + local.name() + "; give the office its own database");
        }
        return storedTables.isEmpty()
                || SchemaObjects.wasReplicated(local)
                || (table.columns().stream()
                                .allMatch(column -> column.name().equals(SyntheticKey.COLUMN.name())
                                        || local.findColumn(column.name()).isPresent())
                        && !dialect.getSession().hasRows("SELECT 1 FROM " + local.formatRowSource()));
    }

    private ColumnMapping mapColumn(LocalTable local, @Nullable Column previous, Column column, boolean isKey)
            throws SQLException {
        SchemaStatements statements = dialect.getSchemaStatements();
        if (previous == null && column.initialValue() != null) {
            return new ColumnMapping(column, null, statements.formatInitialValue(column), false);
        }
        if (previous == null || local.findColumn(previous.name()).isEmpty()) {
            return new ColumnMapping(column, null, NO_VALUE, false);
        }
        ValueCodec codec = dialect.getRowStatements().getCodec();
        String localType = local.getColumn(previous.name()).type();
        boolean retyped = statements.needsRetype(previous, column)
                && (local.managed()
                        || (codec.isExactType(previous, localType) && !codec.isExactType(column, localType)));
        String storedValue = codec.formatStoredValue(local, previous);
        if (!retyped) {
            return new ColumnMapping(column, previous, storedValue, false);
        }
        boolean convertible = statements.canConvert(local.name(), previous, column)
                && !(isKey && statements.roundsValue(local.name(), previous, column));
        return new ColumnMapping(
                column,
                previous,
                convertible
                        ? statements
                                .formatConversion(previous.name(), column)
                                .replace(SqlText.quoteName(previous.name()), storedValue)
                        : UNKNOWN_VALUE,
                true);
    }

    private boolean isValidKey(LocalTable local, List<ColumnMapping> key) throws SQLException {
        return key.stream().map(ColumnMapping::expression).noneMatch(Set.of(NO_VALUE, UNKNOWN_VALUE)::contains)
                && !dialect.getSession()
                        .hasRows("SELECT 1" + UnkeyedRows.formatKeyedRows(local) + " GROUP BY "
                                + SqlText.joinEach(key, ", ", ColumnMapping::expression) + " HAVING count(*) > 1 OR "
                                + SqlText.joinEach(key, " OR ", column -> column.expression() + " IS NULL"));
    }
}
