package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A schema matched with the office database's catalog: its tables, and every foreign key from or to them. */
public final class BoundSchema {
    private final Schema schema;
    private final LocalCatalog catalog;
    private final List<BoundTable> tables = new ArrayList<>();
    /** For each table, the first table of its foreign key cycle, or -1 if it is in none. */
    private final int[] cycleStarts;

    private final ForeignKeyBinder.BoundKeys keys;
    private final boolean hasTriggersOrRules;
    private final boolean hasLocalForeignKeys;
    private final List<LocalForeignKey> actionKeys;

    /** {@code validatedLater} selects the foreign keys that are added, with validation, before the commit. */
    public BoundSchema(
            Schema schema,
            ValueCodec codec,
            Function<Table, TableName> nameOf,
            LocalCatalog catalog,
            Predicate<ForeignKey> validatedLater) {
        this.schema = schema;
        this.catalog = catalog;

        for (Table table : schema.tables()) {
            LocalTable local = catalog.getTable(nameOf.apply(table));
            tables.add(new BoundTable(schema, tables.size(), local, codec));
            List<String> key = SqlText.getColumnNames(table, table.keyColumns());
            if (!local.hasUniqueIndex(key)) {
                throw new OfficeDatabaseException("table " + local.name()
                        + " in the office database needs a primary key or unique index on " + key);
            }
        }
        keys = new ForeignKeyBinder(schema, codec, catalog, tables).bindForeignKeys(validatedLater);
        cycleStarts = ForeignKeyCycles.findCycleStarts(schema);
        hasTriggersOrRules =
                tables.stream().map(BoundTable::getLocal).anyMatch(table -> table.hasTriggers() || table.hasRules());
        actionKeys = tables.stream()
                .flatMap(table -> catalog.getForeignKeysTo(table.getLocal().name()).stream())
                .filter(key -> !key.actions().isEmpty())
                .toList();
        hasLocalForeignKeys = tables.stream()
                .anyMatch(table -> table.getParentLinks().stream().anyMatch(link -> link.reference() == null)
                        || table.getChildLinks().stream().anyMatch(link -> link.reference() == null));
    }

    public boolean hasTriggersOrRules() {
        return hasTriggersOrRules;
    }

    /** Returns whether a replicated table is at either end of a foreign key that the source does not have. */
    public boolean hasLocalForeignKeys() {
        return hasLocalForeignKeys;
    }

    /** Returns the declared foreign keys to replicated tables that have an action. */
    public List<LocalForeignKey> getActionKeys() {
        return actionKeys;
    }

    /** Returns the foreign keys with an action from {@code table} to local tables. */
    public List<LocalForeignKey> listLocalActionKeys(BoundTable table) {
        return catalog.getForeignKeysFrom(table.getLocal().name()).stream()
                .filter(key -> !key.actions().isEmpty() && !actionKeys.contains(key))
                .filter(key -> {
                    LocalTable parent = catalog.findTable(key.parent());
                    return parent != null && parent.hasUniqueIndex(key.parentColumns());
                })
                .toList();
    }

    public LocalCatalog getCatalog() {
        return catalog;
    }

    public Schema getSchema() {
        return schema;
    }

    public List<BoundTable> getTables() {
        return tables;
    }

    public BoundTable getTable(int table) {
        return tables.get(table);
    }

    /** Returns a number that the tables of one foreign key cycle share, or -1 for a table in no cycle. */
    public int getCycle(int table) {
        return cycleStarts[table];
    }

    /** Returns the declared foreign keys that the source has too. */
    public List<LocalForeignKey> getReplicatedKeys() {
        return keys.replicatedKeys();
    }

    /** Returns the tables with a foreign key that only a local trigger or default can make a delivery violate. */
    public Set<TableName> getTablesWithUncheckedKeys() {
        return keys.tablesWithUncheckedKeys();
    }

    /** Returns the declared foreign keys, local ones included, that {@code operation} on {@code table} can violate.
     *
     * @param changedColumns the columns that an update writes, or null for all
     */
    public List<LocalForeignKey> listViolableKeys(
            BoundTable table, Operation operation, @Nullable BitSet changedColumns) {
        // A local column may be generated from any other.
        Predicate<List<String>> isWritten = names -> table.findColumns(names).stream()
                .anyMatch(column -> !table.getTable().keyColumns().contains(column)
                        && (column < 0 || changedColumns == null || changedColumns.get(column)));
        TableName name = table.getLocal().name();
        return switch (operation) {
            case INSERT -> catalog.getForeignKeysFrom(name);
            case DELETE -> catalog.getForeignKeysTo(name);
            case UPDATE ->
                Stream.concat(
                                catalog.getForeignKeysFrom(name).stream()
                                        .filter(key -> isWritten.test(key.childColumns())),
                                catalog.getForeignKeysTo(name).stream()
                                        .filter(key -> isWritten.test(key.parentColumns())))
                        .toList();
        };
    }
}
