package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.DeferredTypes;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the columns and key of one table, which already has its new name, and keeps all local data. */
final class TableMigration {
    private static final Logger LOG = LoggerFactory.getLogger(TableMigration.class);

    private static final String REPLACED_COLUMN = SqlText.OWN_PREFIX + "replaced_column";
    private static final String SAVED_VALUES_CONDITION = " WHERE table_name = ? AND column_name = ?";

    private final Dialect dialect;
    private final SqlSession session;
    private final SchemaStatements statements;
    private final TableMapping mapping;
    private final Table previous;
    private final LocalTable local;
    private final TableName name;
    private final RenamedColumnViews views;
    private final Map<Integer, String> unwrittenValues = new HashMap<>();
    private final List<ColumnRetype> retypes = new ArrayList<>();
    private final RetypedReferences retypedReferences;
    private final DisplacedColumns displacedColumns = new DisplacedColumns();

    TableMigration(Dialect dialect, TableMapping mapping, Table previous, RetypedReferences retypedReferences)
            throws SQLException {
        this.retypedReferences = retypedReferences;
        this.dialect = dialect;
        this.mapping = mapping;
        this.previous = previous;
        session = dialect.getSession();
        statements = dialect.getSchemaStatements();
        local = mapping.local();
        name = dialect.getTableName(mapping.table());
        views = new RenamedColumnViews(dialect, mapping, previous);
    }

    /** Returns, by column index, the expressions of the initial values that {@link TableChanges} must write. */
    Map<Integer, String> migrateTable(TableReloads reloads, boolean isCopy, boolean isRenumbered) throws SQLException {
        boolean replacesKey = mapping.keyChanged()
                && local.isSameSet(local.getPrimaryKey(), SqlText.getColumnNames(previous, previous.keyColumns()));
        List<String> removedColumns =
                mapping.listRemovedColumns().stream().map(Column::name).toList();
        LocalReferences references = new LocalReferences(dialect, mapping);
        references.detachKeys(removedColumns, replacesKey, reloads, isCopy, isRenumbered);
        if (replacesKey) {
            statements.dropPrimaryKey(name);
            for (String column : local.getPrimaryKey()) {
                allowNulls(column, column);
            }
        }
        List<String> replacedColumns = views.listReplacedColumns();
        for (String column : removedColumns) {
            List<LocalForeignKey> keys = references.listKeysTo(column);
            if (!keys.isEmpty() || (!mapping.hasColumnName(column) && reloads.isReferenced(name, local, column))) {
                keepReferencedValues(column, keys);
            } else if (!replacedColumns.contains(column)) {
                removeColumn(column);
                views.restoreFormerName(column);
            }
        }
        for (Column column : mapping.listRemovedColumns()) {
            Optional<String> displacedName = references.findDisplacedName(column.name());
            if (displacedName.isPresent()) {
                moveValues(column, displacedName.get());
            }
        }
        renameColumns();
        for (ColumnMapping column : mapping.columns()) {
            migrateColumn(column);
        }
        views.redirectViews();
        for (String column : replacedColumns) {
            removeColumn(column);
        }
        if (UnkeyedRows.hasMarkColumn(local) && mapping.keyChanged()) {
            separateUnkeyedRows(references);
        }
        if (replacesKey && UnkeyedRows.hasMarkColumn(local)) {
            statements.postponePrimaryKey(name);
        } else if (replacesKey) {
            statements.addPrimaryKey(mapping.table(), local);
        }
        references.attachKeys();
        displacedColumns.redirectWrites(dialect, mapping.table());
        return unwrittenValues;
    }

    /** Lets each of the {@link UnkeyedRows} that has a free key keep it, and removes that of the others. */
    private void separateUnkeyedRows(LocalReferences references) throws SQLException {
        List<String> key =
                SqlText.getColumnNames(mapping.table(), mapping.table().keyColumns());
        LocalTable table = dialect.readCatalog().getTable(name);
        String hasKey = UnkeyedRows.MARK_COLUMN + " IS NOT NULL"
                + SqlText.joinEach(key, "", column -> " AND " + SqlText.quoteName(column) + " IS NOT NULL");
        String prefix = dialect.getLocalValueSyntax().formatUpdatePrefix(table) + " SET ";
        String hasRows = "SELECT 1 FROM " + table.formatRowSource() + " WHERE " + hasKey;
        if (session.hasRows(hasRows)) {
            statements.runUncheckedUpdate(
                    name,
                    () -> session.executeSql(prefix + UnkeyedRows.MARK_COLUMN + " = NULL WHERE " + hasKey + " AND ("
                            + SqlText.quoteNames(key) + ") IN (SELECT " + SqlText.quoteNames(key) + " FROM "
                            + table.formatRowSource() + " GROUP BY " + SqlText.quoteNames(key)
                            + " HAVING count(*) = 1)"));
        }
        if (session.hasRows(hasRows)) {
            references.requireNoChild(key.getLast(), hasKey);
            if (table.getColumn(key.getLast()).notNull()) {
                statements.dropNotNull(name, key.getLast());
            }
            statements.runUncheckedUpdate(
                    name,
                    () -> session.executeSql(prefix + SqlText.quoteName(key.getLast()) + " = NULL WHERE " + hasKey));
        }
        SchemaObjects.createReferencedIndex(dialect, name, key);
    }

    /** Returns the changes of type that {@link #migrateTable} has attempted. */
    List<ColumnRetype> getRetypes() {
        return retypes;
    }

    /** Returns the columns of the primary key of {@code table}, and those at either end of its foreign keys. */
    static List<String> listKeyColumns(LocalCatalog catalog, TableName table) {
        List<String> columns = new ArrayList<>(catalog.getTable(table).getPrimaryKey());
        catalog.getForeignKeysFrom(table).forEach(key -> columns.addAll(key.childColumns()));
        catalog.getForeignKeysTo(table).forEach(key -> columns.addAll(key.parentColumns()));
        return columns;
    }

    private void removeColumn(String column) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> statements.dropColumn(name, column));
        if (error != null) {
            LOG.warn(
                    "Column {} of table {} is no longer replicated, and is set to NULL because it cannot be dropped: {}",
                    column,
                    name,
                    dialect.describeError(error));
            if (mapping.hasColumnName(column)) {
                clearColumn(column, "1 = 1");
            } else {
                statements.runRefreshingCopies(name, column, () -> clearColumn(column, "1 = 1"));
            }
        }
    }

    /** Makes a removed column a local one, with only the values that rows or saved values reference through {@code keys}. */
    private void keepReferencedValues(String column, List<LocalForeignKey> keys) throws SQLException {
        LOG.warn(
                "Column {} of table {} is no longer replicated, and keeps only the values that local foreign keys reference",
                column,
                name);
        String sqlColumn = SqlText.quoteName(column);
        clearColumn(
                column,
                sqlColumn + " IS NOT NULL"
                        + SqlText.joinEach(
                                keys,
                                "",
                                key -> " AND NOT " + LocalReferences.formatHasSavedChild(dialect, key)
                                        + " AND NOT EXISTS (SELECT 1 FROM (SELECT DISTINCT p." + sqlColumn
                                        + " AS _slicerelay_value FROM " + name.toSql() + " p JOIN "
                                        + key.child().toSql() + " c ON " + key.formatJoin("c")
                                        + ") r WHERE _slicerelay_value = " + sqlColumn + ")"));
    }

    /** Copies instead of renaming, so that views stay with the name and read the column that takes it. */
    private void moveValues(Column removed, String targetName) throws SQLException {
        Column target = new Column(removed.id(), targetName, removed.kind(), removed.scale(), removed.sqlType(), false);
        statements.addColumn(name, target);
        statements.retypeColumn(name, target, SqlText.quoteName(removed.name()));
        removeColumn(removed.name());
    }

    private void clearColumn(String column, String condition) throws SQLException {
        // The column may have been renamed since the catalog was read.
        if (dialect.readCatalog().getTable(name).getColumn(column).notNull()) {
            statements.dropNotNull(name, column);
        }
        SqlSession.SqlAction clear = () -> statements.clearColumn(name, column, condition);
        if (dialect.getTransactions().runInSavepoint(clear) == null) {
            return;
        }
        allowGeneratedNulls();
        if (dialect.getTransactions().runInSavepoint(clear) != null) {
            LOG.warn("Dropping the unique indexes that keep column {} of table {} from being NULL", column, name);
            statements.dropNullRejectingIndexes(name, column);
            clear.run();
        }
    }

    private void allowGeneratedNulls() throws SQLException {
        for (LocalTable.LocalColumn column :
                dialect.readCatalog().getTable(name).columns()) {
            if (column.generated() && column.notNull()) {
                statements.dropNotNull(name, column.name());
            }
        }
    }

    /** Renames through temporary names, since columns may have swapped theirs. */
    private void renameColumns() throws SQLException {
        List<ColumnMapping> renamed = new ArrayList<>();
        for (ColumnMapping column : mapping.columns()) {
            if (column.previous() != null
                    && !column.previous().name().equals(column.column().name())) {
                statements.renameColumn(name, column.previous().name(), SqlText.OWN_PREFIX + renamed.size());
                views.recordViews(column, SqlText.OWN_PREFIX + renamed.size());
                renamed.add(column);
            }
        }
        for (int index = 0; index < renamed.size(); index++) {
            ColumnMapping column = renamed.get(index);
            if (vacateName(column.column().name())) {
                statements.renameColumn(
                        name, SqlText.OWN_PREFIX + index, column.column().name());
            } else {
                replaceLocalColumn(
                        SqlText.OWN_PREFIX + index, column.column().name(), requireNonNull(column.previous()));
            }
        }
    }

    /**
     * Gives a column the name of an empty local one, which is usually a dropped column that a view has kept. The values move
     * there, so that the view reads them. If the column is in a key, or a local object prevents the move, the local column gets
     * another name instead, and its dependents are redirected.
     */
    private void replaceLocalColumn(String currentName, String newName, Column column) throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        String unusedName = newName;
        while (catalog.getTable(name).findColumn(unusedName).isPresent()) {
            unusedName += TableRemovals.DISPLACED_SUFFIX;
        }
        Column target = new Column(column.id(), newName, column.kind(), column.scale(), column.sqlType(), false);
        if (listKeyColumns(catalog, name).contains(currentName)
                || !tryCopyValues(catalog.getTable(name), currentName, target)) {
            statements.renameColumn(name, newName, REPLACED_COLUMN);
            statements.renameColumn(name, currentName, newName);
            for (SqlSession.SqlAction redirection : statements.listRedirections(name, REPLACED_COLUMN, newName)) {
                SQLException error = dialect.getTransactions().runInSavepoint(redirection);
                if (error != null) {
                    LOG.warn(
                            "A local object stays with the empty column {} of table {}: {}",
                            unusedName,
                            name,
                            dialect.describeError(error));
                }
            }
            statements.renameColumn(name, REPLACED_COLUMN, unusedName);
        } else {
            statements.renameColumn(name, currentName, unusedName);
            removeColumn(unusedName);
        }
    }

    /** Returns whether it has copied {@code sourceName} to {@code target}, whose type stays if a local object prevents its change. */
    private boolean tryCopyValues(LocalTable table, String sourceName, Column target) throws SQLException {
        String source = SqlText.quoteName(sourceName);
        SQLException error =
                dialect.getTransactions().runInSavepoint(() -> statements.retypeColumn(name, target, source));
        if (error == null) {
            return true;
        }
        LocalTable.LocalColumn localColumn = table.getColumn(target.name());
        String sourceText = "CAST(" + source + " AS TEXT)";
        SqlSession.SqlAction copy = () -> {
            boolean hasSameType =
                    localColumn.type().equals(table.getColumn(sourceName).type());
            if (!hasSameType) {
                dialect.getUserTypes().getDeferredTypes().keepType(name, target, false, error);
            }
            String value = hasSameType ? source : "CAST(" + sourceText + " AS " + localColumn.castType() + ")";
            statements.runDespiteViolatedChecks(name, () -> statements.fillColumn(table, target.name(), value));
            if (session.hasRows("SELECT 1 FROM " + table.formatRowSource() + " WHERE CAST("
                    + SqlText.quoteName(target.name()) + " AS TEXT) IS DISTINCT FROM " + sourceText)) {
                throw error;
            }
        };
        return dialect.getTransactions().runInSavepoint(copy) == null;
    }

    private void migrateColumn(ColumnMapping columnMapping) throws SQLException {
        Column column = columnMapping.column();
        Column previousColumn = columnMapping.previous();
        if (previousColumn == null) {
            addColumn(columnMapping);
            return;
        }
        if (previousColumn.notNull() && !column.notNull()) {
            allowNulls(previousColumn.name(), column.name());
        }
        if (columnMapping.retyped()) {
            ColumnRetype retype = new ColumnRetype(
                    dialect,
                    mapping,
                    columnMapping,
                    previousColumn,
                    retypedReferences.findPartialRetype(mapping.table(), column));
            retype.retypeOrDefer();
            retypes.add(retype);
        }
    }

    private void addColumn(ColumnMapping columnMapping) throws SQLException {
        Column column = columnMapping.column();
        boolean hasInitialValue =
                !List.of(SchemaMapping.NO_VALUE, SchemaMapping.UNKNOWN_VALUE).contains(columnMapping.expression());
        if (!vacateName(column.name()) && adoptColumn(column)) {
            if (hasInitialValue) {
                unwrittenValues.put(mapping.columns().indexOf(columnMapping), columnMapping.expression());
            }
        } else {
            statements.addColumn(name, hasInitialValue ? column : column.withInitialValue(null));
        }
    }

    /** Gives an empty local column the type of {@code column} and returns true, or renames it if a local object prevents that. */
    private boolean adoptColumn(Column column) throws SQLException {
        String localType =
                dialect.readCatalog().getTable(name).getColumn(column.name()).type();
        if (dialect.getRowStatements().getCodec().isExactType(column, localType)) {
            return true;
        }
        DeferredTypes deferredTypes = dialect.getUserTypes().getDeferredTypes();
        statements.prepareRetype();
        SQLException snapshotError = dialect.getTransactions().runInSavepoint(deferredTypes::requireNoOlderSnapshot);
        if (snapshotError != null) {
            deferredTypes.keepType(name, column, false, snapshotError);
        } else if (dialect.getTransactions()
                        .runInSavepoint(() -> statements.retypeColumn(name, column, SchemaMapping.NO_VALUE))
                != null) {
            displaceColumn(column.name());
            return false;
        }
        return true;
    }

    /** Renames the column that has {@code columnName}, unless it is empty. Returns whether no column has that name then. */
    private boolean vacateName(String columnName) throws SQLException {
        Optional<LocalTable.LocalColumn> column = local.findColumn(columnName).isEmpty()
                ? Optional.empty()
                : dialect.readCatalog().getTable(name).findColumn(columnName);
        if (column.isEmpty()) {
            return true;
        }
        if (!column.get().generated()
                // IS NOT NULL is false for a composite value with a NULL field, which count includes.
                && session.queryLong("SELECT count(" + SqlText.quoteName(columnName) + ") FROM " + name.toSql()) == 0
                && !hasSavedValues(column.get().name())) {
            return false;
        }
        displaceColumn(column.get().name());
        return true;
    }

    /** Renames a local column with its saved values, because a replicated one takes its name. */
    private void displaceColumn(String column) throws SQLException {
        LocalTable table = dialect.readCatalog().getTable(name);
        String unusedName = LocalNames.chooseName(
                column,
                candidate -> table.findColumn(candidate).isPresent()
                        || mapping.hasColumnName(candidate)
                        || hasSavedValues(candidate));
        LOG.warn(
                "Local column {} of table {} is renamed to {}, because a replicated column takes its name",
                column,
                name,
                unusedName);
        statements.renameColumn(name, column, unusedName);
        displacedColumns.addColumn(column, unusedName);
        session.executeUpdate(
                "UPDATE _slicerelay_local_value SET column_name = ?" + SAVED_VALUES_CONDITION,
                unusedName,
                mapping.table().getDisplayName(),
                column);
    }

    private boolean hasSavedValues(String column) throws SQLException {
        return session.hasRows(
                "SELECT 1 FROM _slicerelay_local_value" + SAVED_VALUES_CONDITION,
                mapping.table().getDisplayName(),
                column);
    }

    private void allowNulls(String previousName, String currentName) throws SQLException {
        if (local.getColumn(previousName).notNull()) {
            statements.dropNotNull(name, currentName);
        }
    }
}
