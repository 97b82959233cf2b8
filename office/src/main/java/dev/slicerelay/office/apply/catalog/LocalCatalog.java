package dev.slicerelay.office.apply.catalog;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalIndex;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Operation;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables and foreign keys of an office database at one moment, local ones included. */
public final class LocalCatalog {
    private final Comparator<TableName> tableOrder;
    private final Map<TableName, LocalTable> tables;
    private final Map<TableName, TableName> partitionParents = new HashMap<>();
    private final Set<TableName> unreadableTables = new HashSet<>();
    private final Set<TableName> tablesWithExclusions = new HashSet<>();
    private final Set<TableName> unguardableTables = new HashSet<>();
    private final Map<MemberName, LocalForeignKey> foreignKeys = new LinkedHashMap<>();
    private final Map<TableName, List<LocalForeignKey>> keysByChild;
    private final Map<TableName, List<LocalForeignKey>> keysByParent;

    /**
     * A foreign key that the office database declares.
     *
     * @param defersDelete whether a referenced row can be deleted with no action on its children and no immediate error
     * @param defersUpdate the same for a change of the referenced values
     * @param deferrable whether a child can be written before its parent
     * @param enforced false if the key is NOT ENFORCED or its triggers do not fire
     * @param operandSuffixes for each child column, the cast and the collation with which the database compares it
     * @param actions the operations on a parent for which the key declares CASCADE, SET NULL or SET DEFAULT
     */
    public record LocalForeignKey(
            String name,
            TableName child,
            List<String> childColumns,
            TableName parent,
            List<String> parentColumns,
            List<String> equalityOperators,
            boolean defersDelete,
            boolean defersUpdate,
            boolean deferrable,
            boolean enforced,
            List<String> operandSuffixes,
            Set<Operation> actions) {
        /** Creates a key with no action, whose columns are compared as they are. */
        public LocalForeignKey(
                String name,
                TableName child,
                List<String> childColumns,
                TableName parent,
                List<String> parentColumns,
                List<String> equalityOperators,
                boolean defersDelete,
                boolean defersUpdate,
                boolean deferrable,
                boolean enforced) {
            this(
                    name,
                    child,
                    childColumns,
                    parent,
                    parentColumns,
                    equalityOperators,
                    defersDelete,
                    defersUpdate,
                    deferrable,
                    enforced,
                    Collections.nCopies(childColumns.size(), ""),
                    Set.of());
        }

        /** Returns a foreign key of the source as if the office had declared it. */
        public static LocalForeignKey forSourceKey(Schema schema, ForeignKey key, Function<Table, TableName> getName) {
            Table child = schema.getTable(key.childTable());
            Table parent = schema.getTable(key.parentTable());
            return new LocalForeignKey(
                    key.name(),
                    getName.apply(child),
                    SqlText.getColumnNames(child, key.childColumns()),
                    getName.apply(parent),
                    SqlText.getColumnNames(parent, key.parentColumns()),
                    Collections.nCopies(key.childColumns().size(), "="),
                    true,
                    true,
                    true,
                    true);
        }

        /** Returns the join condition between the parent, under the alias {@code p}, and {@code childAlias}. */
        public String formatJoin(String childAlias) {
            return SqlText.joinRange(
                    childColumns.size(),
                    " AND ",
                    index -> "p." + SqlText.quoteName(parentColumns.get(index)) + " " + equalityOperators.get(index)
                            + " " + childAlias + "." + SqlText.quoteName(childColumns.get(index))
                            + operandSuffixes.get(index));
        }
    }

    private record MemberName(TableName table, String name) {}

    /** Reads the catalog with the four queries in the resource directory {@code directory}. */
    public LocalCatalog(SqlSession session, String directory, Comparator<String> nameOrder) throws SQLException {
        tableOrder = Comparator.comparing(TableName::namespace).thenComparing(TableName::name, nameOrder);
        tables = new TreeMap<>(tableOrder);
        session.scanRows(SqlText.loadResource(directory + "/tables"), result -> {
            TableName name = readName(result, 1);
            tables.put(
                    name,
                    new LocalTable(
                            name,
                            result.getString(3),
                            result.getBoolean(4),
                            result.getBoolean(5),
                            result.getBoolean(6),
                            result.getBoolean(7),
                            new ArrayList<>(),
                            new ArrayList<>(),
                            nameOrder));
            if (result.getString(8) != null) {
                partitionParents.put(name, readName(result, 8));
            }
            if (!result.getBoolean(10)) {
                unreadableTables.add(name);
            }
            if (!result.getBoolean(11)) {
                unguardableTables.add(name);
            }
            if (result.getBoolean(12)) {
                tablesWithExclusions.add(name);
            }
        });
        session.scanRows(SqlText.loadResource(directory + "/columns"), this::addColumn);
        session.scanRows(SqlText.loadResource(directory + "/indexes"), this::addIndexColumn);
        session.scanRows(SqlText.loadResource(directory + "/foreign-keys"), this::addForeignKeyColumn);
        keysByChild = groupForeignKeys(LocalForeignKey::child);
        keysByParent = groupForeignKeys(LocalForeignKey::parent);
    }

    private Map<TableName, List<LocalForeignKey>> groupForeignKeys(Function<LocalForeignKey, TableName> tableOf) {
        return foreignKeys.values().stream()
                .collect(Collectors.groupingBy(
                        tableOf, () -> new TreeMap<>(tableOrder), Collectors.toUnmodifiableList()));
    }

    /** Returns an order in which two names are equal if they denote the same table. */
    public Comparator<TableName> getTableOrder() {
        return tableOrder;
    }

    @Nullable
    public LocalTable findTable(TableName name) {
        return tables.get(name);
    }

    public LocalTable getTable(TableName name) {
        return requireNonNull(tables.get(name), name::toString);
    }

    public List<LocalForeignKey> getForeignKeys() {
        return List.copyOf(foreignKeys.values());
    }

    public List<LocalForeignKey> getForeignKeysFrom(TableName child) {
        return keysByChild.getOrDefault(child, List.of());
    }

    /** Includes the keys to a partition of {@code parent}, and to a table of which it is a partition. */
    public List<LocalForeignKey> getForeignKeysTo(TableName parent) {
        return partitionParents.isEmpty()
                ? keysByParent.getOrDefault(parent, List.of())
                : foreignKeys.values().stream()
                        .filter(key -> sharesRows(key.parent(), parent))
                        .toList();
    }

    /** Returns whether the tables are the same, or one is a direct or indirect partition of the other. */
    boolean sharesRows(TableName first, TableName second) {
        return isPartOf(first, second) || isPartOf(second, first);
    }

    private boolean isPartOf(TableName table, TableName ancestor) {
        TableName parent = partitionParents.get(table);
        return isSameTable(table, ancestor) || (parent != null && isPartOf(parent, ancestor));
    }

    /** Returns whether the office's role may read all rows of {@code table}. */
    boolean isReadable(TableName table) {
        return !unreadableTables.contains(table);
    }

    /** Returns whether the office can notice the foreign key actions that its writes to {@code table} run. */
    public boolean canGuardActions(TableName table) {
        return !unguardableTables.contains(table);
    }

    public boolean hasExclusionConstraint(TableName table) {
        return tablesWithExclusions.contains(table);
    }

    public boolean isEmpty() {
        return tables.isEmpty();
    }

    public boolean isSameTable(TableName first, TableName second) {
        return tableOrder.compare(first, second) == 0;
    }

    private void addColumn(ResultSet result) throws SQLException {
        LocalTable table = tables.get(readName(result, 1));
        if (table != null) {
            table.columns()
                    .add(new LocalColumn(
                            result.getString(3),
                            result.getString(4),
                            result.getString(5),
                            result.getBoolean(6),
                            result.getBoolean(7),
                            result.getString(8),
                            result.getString(9),
                            result.getString(10),
                            result.getBoolean(11)));
        }
    }

    private void addIndexColumn(ResultSet result) throws SQLException {
        LocalTable table = tables.get(readName(result, 1));
        if (table == null) {
            return;
        }
        String name = result.getString(3);
        LocalIndex index = table.indexes().stream()
                .filter(other -> other.name().equals(name))
                .findFirst()
                .orElse(null);
        if (index == null) {
            index = new LocalIndex(
                    name, new ArrayList<>(), result.getBoolean(5), result.getBoolean(6), result.getBoolean(7));
            table.indexes().add(index);
        }
        index.columns().add(result.getString(4));
    }

    private void addForeignKeyColumn(ResultSet result) throws SQLException {
        MemberName name = new MemberName(readName(result, 1), result.getString(3));
        LocalForeignKey key = foreignKeys.get(name);
        if (key == null) {
            key = new LocalForeignKey(
                    name.name(),
                    name.table(),
                    new ArrayList<>(),
                    readName(result, 4),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    result.getBoolean(8),
                    result.getBoolean(9),
                    result.getBoolean(10),
                    result.getBoolean(11),
                    new ArrayList<>(),
                    readActions(result));
            foreignKeys.put(name, key);
        }
        key.childColumns().add(result.getString(6));
        key.parentColumns().add(result.getString(7));
        key.equalityOperators().add(result.getString(12));
        key.operandSuffixes().add(result.getString(13));
    }

    private static Set<Operation> readActions(ResultSet result) throws SQLException {
        Set<Operation> actions = EnumSet.noneOf(Operation.class);
        if (result.getBoolean(14)) {
            actions.add(Operation.DELETE);
        }
        if (result.getBoolean(15)) {
            actions.add(Operation.UPDATE);
        }
        return actions;
    }

    private static TableName readName(ResultSet result, int column) throws SQLException {
        return new TableName(result.getString(column), result.getString(column + 1));
    }
}
