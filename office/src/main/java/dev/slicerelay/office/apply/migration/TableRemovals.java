package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides what becomes of the tables that a delivered schema no longer has.
 *
 * <p>A table to which the office has added nothing is dropped. Any other is <em>retired</em>: it is appended to the delivered
 * schema, which gives the <em>local schema</em>. So its rows are deleted, parked and retained like those of any other table,
 * and it is migrated with its local additions if it returns. It keeps its foreign keys only while a row may stay in it.
 */
public final class TableRemovals {
    static final String DISPLACED_SUFFIX = "_retired";

    private final Dialect dialect;
    private final LocalCatalog catalog;
    private final Schema stored;
    private final int replicatedCount;
    private final Schema delivered;
    private final Schema localSchema;

    // These hold indexes into the stored schema.
    private final BitSet removedTables = new BitSet();
    private final BitSet blockableTables = new BitSet();
    private final BitSet droppedTables = new BitSet();
    private final TreeMap<Integer, Integer> localIndexes = new TreeMap<>();

    /**
     * Reads the catalog, and changes nothing.
     *
     * @param stored the stored local schema, whose first {@code replicatedCount} tables are replicated
     * @param dropsTables false outside a schema change, when readers must not be blocked
     */
    public TableRemovals(Dialect dialect, Schema stored, int replicatedCount, Schema delivered, boolean dropsTables)
            throws SQLException {
        this.dialect = dialect;
        this.stored = stored;
        this.replicatedCount = replicatedCount;
        this.delivered = delivered;
        catalog = dialect.readCatalog();
        for (int index : SchemaDiff.between(stored, delivered).listRemovedTables()) {
            Table table = stored.getTable(index);
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            removedTables.set(index, local != null && (index < replicatedCount || isIntact(table, local)));
        }
        for (int table : removedTables.stream().toArray()) {
            if (table < replicatedCount
                    ? mayBlockDelete(table) && hasRows(table)
                    : new StateTables(dialect).hasExceptions(table)) {
                markBlockable(table);
            }
        }
        for (int table : removedTables.stream().toArray()) {
            if (dropsTables && isDroppable(table)) {
                droppedTables.set(table);
            } else {
                localIndexes.put(table, delivered.tables().size() + localIndexes.size());
            }
        }
        localSchema = createLocalSchema();
    }

    public Schema getLocalSchema() {
        return localSchema;
    }

    /** Returns the new index of each table that was already retired and stays so, by its stored index. */
    public Map<Integer, Integer> getRetiredIndexes() {
        return localIndexes.tailMap(replicatedCount);
    }

    /** Returns the number of replicated tables in the stored schema. */
    public int getReplicatedCount() {
        return replicatedCount;
    }

    LocalCatalog getCatalog() {
        return catalog;
    }

    List<Table> listDroppedTables() {
        return droppedTables.stream().mapToObj(stored::getTable).toList();
    }

    /** Returns the newly retired tables, as stored, in which nothing can block a delete. One statement empties each. */
    List<Table> listUnblockableTables() {
        return localIndexes.keySet().stream()
                .filter(table -> table < replicatedCount && !blockableTables.get(table))
                .map(stored::getTable)
                .toList();
    }

    /** Returns the indexes in the local schema of the other newly retired tables, children first. */
    public List<Integer> listBlockableTables() {
        return blockableTables.stream()
                .filter(table -> table < replicatedCount)
                .mapToObj(localIndexes::get)
                .toList()
                .reversed();
    }

    /** A retired table that the user has altered so that it cannot be bound becomes an ordinary local table. */
    private static boolean isIntact(Table table, LocalTable local) {
        return table.columns().stream()
                        .allMatch(column -> local.findColumn(column.name()).isPresent())
                && local.hasUniqueIndex(SqlText.getColumnNames(table, table.keyColumns()));
    }

    private boolean mayBlockDelete(int table) {
        LocalTable local = getLocal(table);
        Set<String> ownKeyNames = new HashSet<>();
        for (ForeignKey key : stored.foreignKeys()) {
            TableName child = dialect.getTableName(stored.getTable(key.childTable()));
            if (key.parentTable() == table && catalog.findTable(child) != null) {
                String name = SchemaObjects.getForeignKeyName(stored, key);
                if (dialect.getSchemaStatements()
                        .listOwnForeignKeyNames(catalog, child)
                        .contains(name)) {
                    ownKeyNames.add(name);
                }
            }
        }
        return local.hasTriggers()
                || local.hasRules()
                || catalog.getForeignKeysTo(local.name()).size() > ownKeyNames.size();
    }

    /** A row that stays retains its parents. */
    private void markBlockable(int table) {
        if (removedTables.get(table) && !blockableTables.get(table)) {
            blockableTables.set(table);
            stored.foreignKeys().stream()
                    .filter(key -> key.childTable() == table)
                    .forEach(key -> markBlockable(key.parentTable()));
        }
    }

    private boolean isDroppable(int table) throws SQLException {
        LocalTable local = getLocal(table);
        return local.managed()
                && !blockableTables.get(table)
                && local.listOrdinaryColumns().size()
                        <= stored.getTable(table).columns().size()
                && local.listLocalColumns(stored.getTable(table)).isEmpty()
                && (table < replicatedCount || !hasRows(table))
                && !mayBlockDelete(table)
                && !dialect.getSchemaStatements().hasLocalObjects(local.name());
    }

    private Schema createLocalSchema() {
        List<Table> tables = new ArrayList<>(delivered.tables());
        for (int index : localIndexes.keySet()) {
            Table table = stored.getTable(index);
            Table retired = table;
            while (hasName(tables, retired)
                    || (!retired.name().equals(table.name())
                            && catalog.findTable(dialect.getTableName(retired)) != null)) {
                retired = copyTable(table, retired.name() + DISPLACED_SUFFIX);
            }
            tables.add(retired);
        }
        List<ForeignKey> keys = new ArrayList<>(delivered.foreignKeys());
        for (ForeignKey key : stored.foreignKeys()) {
            if (blockableTables.get(key.childTable()) && stored.catalogId() == delivered.catalogId()) {
                convertKey(key, new Schema(delivered.catalogId(), tables, List.of()))
                        .ifPresent(keys::add);
            }
        }
        return new Schema(delivered.catalogId(), tables, keys);
    }

    /** Returns a retired table's {@code key} with the indexes of {@code target}, unless its parent has changed too much. */
    private Optional<ForeignKey> convertKey(ForeignKey key, Schema target) {
        Table previous = stored.getTable(key.parentTable());
        int parentIndex = target.tables().stream().map(Table::id).toList().indexOf(previous.id());
        if (parentIndex < 0) {
            return Optional.empty();
        }
        Table parent = target.getTable(parentIndex);
        List<Integer> columnIds = parent.columns().stream().map(Column::id).toList();
        List<Integer> columns = previous.getColumns(key.parentColumns()).stream()
                .map(column -> columnIds.indexOf(column.id()))
                .toList();
        boolean isUnique = Stream.concat(Stream.of(parent.keyColumns()), parent.uniqueKeys().stream())
                .anyMatch(unique -> Set.copyOf(unique).equals(Set.copyOf(columns)));
        ForeignKey converted = key.withEnds(requireNonNull(localIndexes.get(key.childTable())), parentIndex, columns);
        return isUnique
                        && SchemaObjects.getForeignKeyName(target, converted)
                                .equals(SchemaObjects.getForeignKeyName(stored, key))
                ? Optional.of(converted)
                : Optional.empty();
    }

    private boolean hasName(List<Table> tables, Table table) {
        return tables.stream()
                .anyMatch(other -> catalog.isSameTable(dialect.getTableName(other), dialect.getTableName(table)));
    }

    private static Table copyTable(Table table, String name) {
        return new Table(
                table.id(),
                table.namespace(),
                name,
                table.columns(),
                table.keyColumns(),
                table.uniqueKeys(),
                table.indexes());
    }

    private boolean hasRows(int table) throws SQLException {
        return dialect.getSession().hasRows("SELECT 1 FROM " + getLocal(table).formatRowSource());
    }

    private LocalTable getLocal(int table) {
        return catalog.getTable(dialect.getTableName(stored.getTable(table)));
    }
}
