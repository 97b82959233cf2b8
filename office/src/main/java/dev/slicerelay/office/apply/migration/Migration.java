package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.UnconvertedValues;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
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
    private final @Nullable Schema stored;
    private final Schema schema;
    private final SchemaObjects objects;
    private final TableRemovals removals;
    private final TableReloads reloads;
    private final Set<Long> renumberedTableIds;
    private final List<TableMapping> mappings = new ArrayList<>();
    private final List<ReplacedKey> replacedKeys = new ArrayList<>();
    private final UnconvertedValues unconvertedValues = new UnconvertedValues();
    private final BitSet createdTables = new BitSet();
    private final BitSet unindexedTables = new BitSet();
    private final List<String> problems = new ArrayList<>();
    private final Map<Integer, Map<Integer, String>> unwrittenValuesByTable = new TreeMap<>();
    private boolean restoredObjects;
    private boolean changedCatalog;
    private boolean keptAllRows;
    private boolean discardedValues;

    /**
     * Migrates from the local schema {@code stored}, which is null before the first delivery, to that of {@code removals}.
     *
     * @param renumberedTableIds the tables whose new key an earlier attempt has found to be no copy. This one may add to it.
     */
    public Migration(Dialect dialect, @Nullable Schema stored, TableRemovals removals, Set<Long> renumberedTableIds) {
        this.renumberedTableIds = renumberedTableIds;
        this.removals = removals;
        this.dialect = dialect;
        this.stored = stored;
        schema = removals.getLocalSchema();
        session = dialect.getSession();
        statements = dialect.getSchemaStatements();
        objects = new SchemaObjects(dialect, schema);
        reloads = new TableReloads(dialect, mappings);
    }

    /** Returns whether a table or column of the stored schema was missing, so that its values are missing now. */
    public boolean hasRestoredObjects() {
        return restoredObjects;
    }

    /** Returns whether {@link #prepareTables} has created, adopted, emptied, restored or removed a table. */
    public boolean mayHaveChangedRowCount() {
        return restoredObjects || !keptAllRows;
    }

    public boolean hasChangedCatalog() {
        return changedCatalog || restoredObjects || !schema.equals(stored);
    }

    /** Returns why indexes could not be created. A unique one fails while an outdated row has a duplicate value. */
    public List<String> getProblems() {
        return problems;
    }

    public UnconvertedValues getUnconvertedValues() {
        return unconvertedValues;
    }

    public BoundSchema prepareTables() throws SQLException {
        LocalCatalog catalog = removals.getCatalog();
        requireDistinctNames(catalog);
        SchemaMapping schemaMapping = new SchemaMapping(dialect, catalog, stored, schema);
        for (int table = 0; table < schema.tables().size(); table++) {
            TableMapping mapping = schemaMapping.mapTable(
                    table, renumberedTableIds.contains(schema.getTable(table).id()));
            if (mapping == null) {
                createdTables.set(table);
            } else {
                mapping.local().requireNoInheritanceChild();
                requireColumns(mapping);
                mappings.add(mapping);
                registerLossyConversions(table, mapping);
            }
            restoredObjects |= lacksStoredColumn(schema.getTable(table), mapping);
        }
        discardedValues = mappings.stream().anyMatch(TableMapping::discardsValues);
        keptAllRows = createdTables.isEmpty()
                && !schemaMapping.hasRemovedTables()
                && mappings.stream().allMatch(mapping -> mapping.previous() != null && !mapping.reloaded());
        if (mappings.stream().anyMatch(TableMapping::isRetyped)) {
            statements.prepareRetype();
        }
        for (TableMapping mapping : mappings) {
            if (stored != null && stored.catalogId() == schema.catalogId() && ReplacedKey.affectsLocalValues(mapping)) {
                ReplacedKey key = new ReplacedKey(dialect, mapping);
                if (renumberedTableIds.contains(mapping.table().id())) {
                    key.detachLocalValues();
                } else {
                    key.sampleRows();
                    replacedKeys.add(key);
                }
            }
        }
        if (stored != null
                && (!stored.equals(schema) || !removals.listUnblockableTables().isEmpty())) {
            new TableSetMigration(dialect, objects, reloads).migrateTables(catalog, stored, removals, mappings);
        }
        for (TableMapping mapping : mappings) {
            if (mapping.previous() != null) {
                unwrittenValuesByTable.put(
                        schema.tables().indexOf(mapping.table()),
                        new TableMigration(dialect, mapping, mapping.previous()).migrateTable(reloads));
            }
        }
        for (int table : createdTables.stream().toArray()) {
            statements.createTable(schema.getTable(table));
        }
        unindexedTables.or(createdTables);
        createIndexes(hasChangedCatalog() ? dialect.readCatalog() : catalog, table -> !createdTables.get(table));
        return new BoundSchema(
                schema,
                dialect.getRowStatements().getCodec(),
                dialect::getTableName,
                hasChangedCatalog() ? dialect.readCatalog() : catalog,
                key -> createdTables.get(key.childTable()) && objects.isDeclarable(key) && problems.isEmpty());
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
                        "SELECT " + outputs + " FROM " + mapping.local().name().toSql() + " WHERE "
                                + SqlText.quoteName(column.previous().name()) + " IS NOT NULL",
                        result -> keyHashes.add(Hashing.hashBytes(decoder.mapRow(result))));
                unconvertedValues.addColumn(tableIndex, mapping.columns().indexOf(column), keyHashes.build());
            }
        }
    }

    /** Returns whether the database lacks a column of {@code table} that the stored schema has too. */
    private boolean lacksStoredColumn(Table table, @Nullable TableMapping mapping) {
        return stored != null
                && stored.tables().stream()
                        .filter(other -> other.id() == table.id())
                        .flatMap(other -> other.columns().stream())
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
            createIndexes(dialect.readCatalog(), unindexedTables::get);
            unindexedTables.clear();
        }
    }

    /** Returns whether a foreign key is added or removed, or one of its tables is renamed. */
    public boolean hasChangedReferences() {
        return stored != null && !describeReferences(stored).equals(describeReferences(schema));
    }

    private static Set<List<String>> describeReferences(Schema schema) {
        return schema.foreignKeys().stream()
                .map(key -> List.of(
                        SchemaObjects.getForeignKeyName(schema, key),
                        schema.getTable(key.childTable()).getDisplayName(),
                        schema.getTable(key.parentTable()).getDisplayName()))
                .collect(Collectors.toSet());
    }

    /** Returns the foreign keys that stored rows may violate: the new ones, and those of {@code storedOrphanTables}. */
    public List<ForeignKey> listUncheckedKeys(List<Integer> storedOrphanTables) {
        Set<String> checkedNames = new HashSet<>();
        if (stored != null) {
            for (ForeignKey key : stored.foreignKeys()) {
                if (key.enforced() && !storedOrphanTables.contains(key.childTable())) {
                    checkedNames.add(SchemaObjects.getForeignKeyName(stored, key));
                }
            }
        }
        return schema.foreignKeys().stream()
                .filter(key -> key.enforced()
                        && !createdTables.get(key.childTable())
                        && !checkedNames.contains(SchemaObjects.getForeignKeyName(schema, key)))
                .toList();
    }

    /** Fails the attempt if the delivered rows refute {@link TableMapping#assumedCopies}, so that the next one reloads the table. */
    private void verifyAssumedCopies() throws SQLException {
        boolean refuted = false;
        for (TableMapping mapping : mappings) {
            for (Map.Entry<String, String> copy : mapping.assumedCopies().entrySet()) {
                if (SchemaMapping.hasDifference(
                        dialect,
                        dialect.getTableName(mapping.table()),
                        SqlText.quoteName(copy.getKey()),
                        SqlText.quoteName(copy.getValue()))) {
                    refuted |= renumberedTableIds.add(mapping.table().id());
                }
            }
        }
        for (ReplacedKey key : replacedKeys) {
            if (key.hasRenumberedRows()) {
                refuted |= renumberedTableIds.add(key.getTableId());
            }
        }
        if (refuted) {
            throw new RejectedWriteException("a new key has renumbered the rows of its table");
        }
    }

    public void finishTables() throws SQLException {
        verifyAssumedCopies();
        statements.finishWrites();
        if (!problems.isEmpty() || !unindexedTables.isEmpty()) {
            problems.clear();
            createIndexes(dialect.readCatalog(), table -> true);
        }
        if (discardedValues) {
            statements.exposeRows(
                    schema.tables().stream().map(dialect::getTableName).toList());
        }
        reloads.restoreForeignKeys();
        LocalCatalog catalog = dialect.readCatalog();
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
            changedCatalog = true;
        }
    }

    private void createIndexes(LocalCatalog catalog, IntPredicate tableFilter) throws SQLException {
        for (int table :
                IntStream.range(0, schema.tables().size()).filter(tableFilter).toArray()) {
            LocalTable local = catalog.getTable(dialect.getTableName(schema.getTable(table)));
            for (String sql : objects.listMissingIndexes(table, local)) {
                SQLException error = dialect.getTransactions().runInSavepoint(() -> session.executeSql(sql));
                changedCatalog |= error == null;
                recordProblem(local, error);
            }
        }
    }

    private void recordProblem(LocalTable table, @Nullable SQLException error) {
        if (error != null) {
            problems.add("table " + table.name() + ": " + dialect.describeError(error));
        }
    }

    /** A table of the user's making must have every column, except those that the source has added since. */
    private static void requireColumns(TableMapping mapping) {
        if (mapping.previous() == null) {
            mapping.table().columns().forEach(column -> mapping.local().getColumn(column.name()));
        } else if (!mapping.local().managed()) {
            mapping.table().columns().stream()
                    .filter(mapping.previous().columns()::contains)
                    .forEach(column -> mapping.local().getColumn(column.name()));
        }
    }

    private void requireDistinctNames(LocalCatalog catalog) {
        List<TableName> names =
                schema.tables().stream().map(dialect::getTableName).toList();
        for (int index = 0; index < names.size(); index++) {
            for (TableName earlier : names.subList(0, index)) {
                if (catalog.isSameTable(earlier, names.get(index))) {
                    throw new OfficeDatabaseException("the office database cannot distinguish the table names "
                            + earlier + " and " + names.get(index)
                            + "; rename one at the source, or use PostgreSQL for this office");
                }
            }
        }
    }
}
