package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.Rounding;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.OriginalValues;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.UnconvertedValues;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the office database match a schema, inside one transaction: {@link #prepareTables} before the rows are written,
 * and {@link #finishTables} afterwards. With an unchanged schema it restores what has been dropped by hand.
 *
 * <p>A new table gets its indexes and foreign keys after its rows, which is much faster than maintaining them.
 */
public final class Migration {

    private final Dialect dialect;
    private final SqlSession session;
    private final SchemaStatements statements;
    private final Schema schema;
    private final SchemaObjects objects;
    private final TableRemovals removals;
    private final TableReloads reloads;
    private final KeyMigration keys;
    private final List<TableMapping> mappings = new ArrayList<>();
    private final UnconvertedValues unconvertedValues = new UnconvertedValues();
    private final List<Map.Entry<Table, Column>> clearedColumns = new ArrayList<>();
    private final BitSet createdTables = new BitSet();
    private final BitSet unindexedTables = new BitSet();
    private final List<String> problems = new ArrayList<>();
    private final List<String> dropProblems = new ArrayList<>();
    private final Map<Integer, Map<Integer, String>> unwrittenValuesByTable = new TreeMap<>();
    private final Map<Long, Table> storedTablesById = new HashMap<>();

    /** Includes the columns that {@link KeyMigration} has added. */
    private @Nullable Schema stored;

    /** The catalog as last read, or null after DDL. */
    private @Nullable LocalCatalog currentCatalog;

    private boolean isBindingCurrent;
    private boolean restoredObjects;
    private boolean changedCatalog;
    private boolean keptAllRows;
    private boolean discardedValues;
    private boolean hasUnconvertedRows;

    /** Migrates from the local schema {@code stored}, which is null before the first delivery, to that of {@code removals}. */
    public Migration(Dialect dialect, @Nullable Schema stored, TableRemovals removals, KeyMigration keys) {
        this.keys = keys;
        this.removals = removals;
        this.dialect = dialect;
        this.stored = stored;
        schema = removals.getLocalSchema();
        session = dialect.getSession();
        statements = dialect.getSchemaStatements();
        objects = new SchemaObjects(dialect, schema);
        reloads = new TableReloads(dialect, schema, mappings, keys::isMoved);
        if (stored != null) {
            stored.tables().forEach(table -> storedTablesById.put(table.id(), table));
        }
    }

    /** Returns whether a table or column of the stored schema was missing, so that its values are missing now. */
    public boolean hasRestoredObjects() {
        return restoredObjects;
    }

    /** Returns whether some row may lack the converted value that the comparison has reported for it. */
    public boolean hasUnconvertedRows() {
        return hasUnconvertedRows;
    }

    /** Returns whether {@link #prepareTables} has created, adopted, emptied, restored or removed a table. */
    public boolean mayHaveChangedRowCount() {
        return restoredObjects || !keptAllRows;
    }

    public boolean hasChangedCatalog() {
        return changedCatalog || restoredObjects || !schema.equals(stored);
    }

    /** Returns whether no DDL has followed {@link #prepareTables}, so that its result stays valid after the commit. */
    public boolean isBindingCurrent() {
        return isBindingCurrent;
    }

    /** Returns why indexes could not be created. A unique one fails while an outdated row has a duplicate value. */
    public List<String> getProblems() {
        return problems;
    }

    public UnconvertedValues getUnconvertedValues() {
        return unconvertedValues;
    }

    /** {@code isScattered} is that of {@link SchemaStatements#createTable}. */
    public BoundSchema prepareTables(Predicate<Table> isScattered) throws SQLException {
        changedCatalog = SyntheticKeyColumns.addMissingColumns(dialect, removals.getCatalog(), stored, schema);
        changedCatalog |= dialect.getAmountStorage().prepareMigration(removals.getCatalog(), stored, schema);
        LocalCatalog catalog = changedCatalog ? dialect.readCatalog() : removals.getCatalog();
        requireDistinctNames(catalog);
        if (stored != null && !stored.equals(schema)) {
            KeyLabels labels = new KeyLabels(dialect, catalog, stored, schema);
            Schema extended = keys.replaceKeys(catalog, stored, schema);
            labels.renameLabels();
            catalog = extended.equals(stored) ? catalog : dialect.readCatalog();
            stored = extended;
        }
        Map<Integer, TableMapping> mappingsByTable = mapTables(catalog);
        if (mappings.stream().anyMatch(TableMapping::isRetyped)) {
            statements.prepareRetype();
        }
        if (stored != null
                && (!stored.equals(schema) || !removals.listUnblockableTables().isEmpty())) {
            new TableSetMigration(dialect, objects, reloads).migrateTables(catalog, stored, removals, mappings);
        } else if (!createdTables.isEmpty()) {
            LocalNames.renameRelations(dialect, catalog, List.of(), schema, mappings);
        } else if (stored != null) {
            dropUnreferencedIndexes(catalog);
        }
        migrateColumns(mappingsByTable);
        for (int table : createdTables.stream().toArray()) {
            statements.createTable(schema.getTable(table), isScattered.test(schema.getTable(table)));
        }
        changedCatalog |= dialect.getAmountStorage().completeMigration(schema);
        unindexedTables.or(createdTables);
        currentCatalog = hasChangedCatalog() ? null : catalog;
        createIndexes(table -> !createdTables.get(table));
        isBindingCurrent = true;
        LocalCatalog migrated = readCatalog();
        return new BoundSchema(
                schema,
                dialect.getRowStatements().getCodec(),
                dialect::getTableName,
                migrated,
                key -> createdTables.get(key.childTable())
                        && objects.isDeclarable(key, migrated)
                        && problems.isEmpty());
    }

    private void migrateColumns(Map<Integer, TableMapping> mappingsByTable) throws SQLException {
        RetypedReferences references = RetypedReferences.convertValues(dialect, mappings);
        List<ColumnRetype> retypes = new ArrayList<>();
        for (Map.Entry<Integer, TableMapping> entry : mappingsByTable.entrySet()) {
            TableMapping mapping = entry.getValue();
            if (mapping.previous() != null && (mapping.isAltered() || restoredObjects)) {
                TableMigration migration = new TableMigration(dialect, mapping, mapping.previous(), references);
                unwrittenValuesByTable.put(
                        entry.getKey(),
                        migration.migrateTable(
                                reloads, keys.isCopy(entry.getKey()), keys.isRenumbered(entry.getKey())));
                retypes.addAll(migration.getRetypes());
            }
        }
        ColumnRetype.retryTogether(dialect, retypes);
        for (ColumnRetype retype : retypes) {
            hasUnconvertedRows |= retype.hasUnconvertedRows();
            retype.findClearedColumn().ifPresent(clearedColumns::add);
        }
    }

    /** Waits for no reader, because the delivery does not depend on it. A problem makes the next retry repeat it. */
    private void dropUnreferencedIndexes(LocalCatalog catalog) throws SQLException {
        for (TableMapping mapping : mappings) {
            TableName table = mapping.local().name();
            for (LocalTable.LocalIndex index : objects.listUnreferencedIndexes(catalog, mapping.local())) {
                if (statements.tryLockTable(table)
                        && dialect.getTransactions()
                                        .runInSavepoint(() -> session.executeSql(index.formatDropStatement(table)))
                                == null) {
                    changedCatalog = true;
                } else {
                    dropProblems.add("table " + table + ": the obsolete index " + index.name() + " is in use");
                }
            }
        }
    }

    private Map<Integer, TableMapping> mapTables(LocalCatalog catalog) throws SQLException {
        Map<Integer, TableMapping> mappingsByTable = new TreeMap<>();
        SchemaMapping schemaMapping = new SchemaMapping(dialect, catalog, stored, schema);
        for (int table = 0; table < schema.tables().size(); table++) {
            TableMapping mapping = schemaMapping.mapTable(table, !keys.requiresMappingById(table));
            if (mapping == null) {
                createdTables.set(table);
            } else {
                requireColumns(mapping);
                mappings.add(mapping);
                mappingsByTable.put(table, mapping);
                registerLossyConversions(table, mapping);
                saveOriginalValues(catalog, table, mapping);
            }
            restoredObjects |= lacksStoredColumn(schema.getTable(table), mapping);
        }
        discardedValues = keys.hasReloadedTable() || mappings.stream().anyMatch(TableMapping::discardsValues);
        keptAllRows = createdTables.isEmpty()
                && !schemaMapping.hasRemovedTables()
                && mappings.stream().allMatch(mapping -> mapping.previous() != null && !mapping.reloaded());
        return mappingsByTable;
    }

    private LocalCatalog readCatalog() throws SQLException {
        if (currentCatalog == null) {
            currentCatalog = dialect.readCatalog();
        }
        return currentCatalog;
    }

    private void recordCatalogChange() {
        changedCatalog = true;
        currentCatalog = null;
        isBindingCurrent = false;
    }

    private void registerLossyConversions(int tableIndex, TableMapping mapping) throws SQLException {
        ValueCodec codec = dialect.getRowStatements().getCodec();
        List<Integer> key = mapping.table().keyColumns();
        for (SchemaMapping.ColumnMapping column : mapping.columns()) {
            if (!mapping.reloaded()
                    && column.previous() != null
                    && column.expression().equals(SchemaMapping.UNKNOWN_VALUE)) {
                RowDecoder decoder = codec.createDecoder(schema, tableIndex, key);
                LongStream.Builder keyHashes = LongStream.builder();
                String outputs = SqlText.joinEach(
                        key, ", ", index -> mapping.columns().get(index).formatOutput(codec));
                session.scanRows(
                        "SELECT " + outputs + " FROM " + mapping.local().formatRowSource() + " WHERE "
                                + SqlText.quoteName(column.previous().name()) + " IS NOT NULL",
                        result -> keyHashes.add(Hashing.hashBytes(decoder.mapRow(result))));
                unconvertedValues.addColumn(tableIndex, mapping.columns().indexOf(column), keyHashes.build());
            }
        }
    }

    /** Omits keys, by which rows are identified. */
    private void saveOriginalValues(LocalCatalog catalog, int tableIndex, TableMapping mapping) throws SQLException {
        if (mapping.reloaded() || !mapping.isRetyped()) {
            return;
        }
        LocalTable local = mapping.local();
        List<String> keyColumns = TableMigration.listKeyColumns(catalog, local.name());
        for (int index = 0; index < mapping.columns().size(); index++) {
            SchemaMapping.ColumnMapping column = mapping.columns().get(index);
            Column previous = column.previous();
            if (previous == null
                    || !column.retyped()
                    || !Rounding.mayRound(previous, column.column())
                    || local.findIndex(local.getPrimaryKey(), previous.name()) >= 0
                    || mapping.listKeyColumns().contains(column)) {
                continue;
            }
            boolean isCompared = local.findIndex(keyColumns, previous.name()) >= 0
                    || schema.listComparedColumns(tableIndex).contains(index);

            OriginalValues values = new OriginalValues(dialect, tableIndex, index);
            values.saveValues(
                    local,
                    previous,
                    mapping.listKeyColumns().stream()
                            .map(SchemaMapping.ColumnMapping::expression)
                            .toList());
            if (isCompared && statements.hasUntypedColumns()) {
                int columnIndex = index;
                unconvertedValues.addOriginalReferences(
                        values, () -> getReferenceChanges().requireParents(tableIndex, columnIndex));
            } else {
                unconvertedValues.addOriginalValues(values);
            }
        }
    }

    /** Returns whether the database lacks a column of {@code table} that the stored schema has too. */
    private boolean lacksStoredColumn(Table table, @Nullable TableMapping mapping) {
        Table previous = storedTablesById.get(table.id());
        return previous != null
                && previous.columns().stream()
                        .anyMatch(known -> mapping == null
                                || mapping.columns().stream()
                                        .anyMatch(column -> column.previous() == null
                                                && column.column().id() == known.id()));
    }

    /**
     * Visits the changes that must follow {@link #prepareTables} and precede the delivery's: the deletes from retired tables, and
     * the initial values of added columns that the office already had as local ones.
     */
    public void scanChanges(BoundSchema bound, PendingChanges pending, SqlSession.SqlConsumer<Message.Chunk> consumer)
            throws SQLException {
        for (int table : removals.listBlockableTables()) {
            TableChanges.scanChanges(dialect, bound.getTable(table), pending, Operation.DELETE, Map.of(), consumer);
        }
        for (Map.Entry<Integer, Map<Integer, String>> entry : unwrittenValuesByTable.entrySet()) {
            if (!entry.getValue().isEmpty()) {
                TableChanges.scanChanges(
                        dialect, bound.getTable(entry.getKey()), pending, Operation.UPDATE, entry.getValue(), consumer);
            }
        }
    }

    public void createPostponedIndexes() throws SQLException {
        if (!unindexedTables.isEmpty()) {
            createIndexes(unindexedTables::get);
            unindexedTables.clear();
        }
    }

    /** Returns the changes of foreign keys. Follows {@link #prepareTables}. */
    public ReferenceChanges getReferenceChanges() {
        return new ReferenceChanges(dialect, stored, schema, mappings);
    }

    public void finishTables() throws SQLException {
        statements.finishWrites();
        if (!problems.isEmpty() || !unindexedTables.isEmpty()) {
            problems.clear();
            createIndexes(table -> true);
        }
        problems.addAll(dropProblems);
        if (!clearedColumns.isEmpty()
                || keys.hasReloadedTable()
                || mappings.stream().anyMatch(TableMapping::reloaded)) {
            exposeRows();
        }
        reloads.restoreForeignKeys();
        if (discardedValues || !createdTables.isEmpty()) {
            recordCatalogChange();
        }
        LocalCatalog catalog = readCatalog();
        List<SchemaStatements.NewForeignKeys> additions = new ArrayList<>();
        for (int table = 0; table < schema.tables().size(); table++) {
            LocalTable local = catalog.getTable(dialect.getTableName(schema.getTable(table)));
            List<String> missingKeys = local.managed() ? objects.listMissingForeignKeys(table, catalog) : List.of();
            if (!missingKeys.isEmpty()) {
                additions.add(new SchemaStatements.NewForeignKeys(local.name(), missingKeys, createdTables.get(table)));
            }
            recordProblem(local, dialect.getTransactions().runInSavepoint(() -> statements.watchWrites(local.name())));
        }
        if (!additions.isEmpty()) {
            statements.addForeignKeys(additions);
            recordCatalogChange();
        }
    }

    /** If a local object prevents this, the next attempt clears no value, and so does not need it. */
    private void exposeRows() throws SQLException {
        SQLException error = dialect.getTransactions()
                .runInSavepoint(() -> statements.exposeRows(
                        schema.tables().stream().map(dialect::getTableName).toList()));
        if (error != null) {
            clearedColumns.forEach(entry ->
                    dialect.getUserTypes().getDeferredTypes().requestWiderType(entry.getKey(), entry.getValue()));
            throw error;
        }
    }

    private void createIndexes(IntPredicate tableFilter) throws SQLException {
        LocalCatalog catalog = readCatalog();
        for (int table :
                IntStream.range(0, schema.tables().size()).filter(tableFilter).toArray()) {
            LocalTable local = catalog.getTable(dialect.getTableName(schema.getTable(table)));
            for (String sql : objects.listMissingIndexes(table, local)) {
                SQLException error = dialect.getTransactions().runInSavepoint(() -> session.executeSql(sql));
                if (error == null) {
                    recordCatalogChange();
                }
                recordProblem(local, error);
            }
        }
    }

    private void recordProblem(LocalTable table, @Nullable SQLException error) {
        if (error != null) {
            problems.add("table " + table.name() + ": " + dialect.describeError(error));
        }
    }

    /** A table that the user has prepared for its first delivery must have every column. */
    private static void requireColumns(TableMapping mapping) {
        if (mapping.previous() == null) {
            mapping.table().columns().forEach(column -> mapping.local().getColumn(column.name()));
        }
    }

    private void requireDistinctNames(LocalCatalog catalog) {
        Map<TableName, TableName> names = new TreeMap<>(catalog.getTableOrder());
        for (Table table : schema.tables()) {
            TableName name = dialect.getTableName(table);
            TableName earlier = names.put(name, name);
            if (earlier != null) {
                throw new OfficeDatabaseException("the office database cannot distinguish the table names " + earlier
                        + " and " + name + "; rename one at the source, or use PostgreSQL for this office");
            }
        }
    }
}
