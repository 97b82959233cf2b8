package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds what the application has attached to the rows of replicated tables. */
public final class LocalData {
    private final Dialect dialect;
    private final LocalCatalog catalog;
    private final Map<TableName, Table> replicatedTables = new LinkedHashMap<>();

    /** {@code catalog} must have the names of {@code schema}. */
    public LocalData(Dialect dialect, LocalCatalog catalog, Schema schema) {
        this.dialect = dialect;
        this.catalog = catalog;
        for (Table table : schema.tables()) {
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local != null) {
                replicatedTables.put(local.name(), table);
            }
        }
    }

    public Set<TableName> listReplicatedTables() {
        return replicatedTables.keySet();
    }

    /** Returns whether the catalog allows local data on the rows of {@code table} or of a descendant, which would retain its parents. */
    public boolean mayHaveLocalData(TableName table) {
        return mayHaveLocalData(table, new HashSet<>(), local -> local.hasTriggers() || local.hasRules());
    }

    /** As {@link #mayHaveLocalData}, but a trigger counts only if a delete fires it. */
    public boolean mayLoseLocalData(TableName table) throws SQLException {
        List<TableName> triggerTables = new ArrayList<>();
        boolean hasData = mayHaveLocalData(table, new HashSet<>(), local -> {
            if (local.hasTriggers() || local.hasRules()) {
                triggerTables.add(local.name());
            }
            return false;
        });
        for (TableName name : triggerTables) {
            hasData = hasData || dialect.getSchemaStatements().hasDeleteTrigger(name);
        }
        return hasData;
    }

    private boolean mayHaveLocalData(TableName name, Set<TableName> visited, Predicate<LocalTable> hasTrigger) {
        LocalTable local = catalog.findTable(name);
        Table table = local == null ? null : replicatedTables.get(local.name());
        if (local == null || table == null) {
            return true;
        }
        return visited.add(local.name())
                && (!local.managed()
                        || hasTrigger.test(local)
                        || !local.listLocalColumns(table).isEmpty()
                        || catalog.getForeignKeysTo(name).stream()
                                .anyMatch(key -> mayHaveLocalData(key.child(), visited, hasTrigger)));
    }

    /** Returns whether one of the rows with {@code keys} has a value in a local column, or a local child. */
    public boolean hasLocalData(BoundTable table, RowBatch keys) throws SQLException {
        List<String> conditions = new ArrayList<>(listChildConditions(table));
        table.getLocalColumns().forEach(column -> conditions.add(new LocalValues(dialect).formatHasValue(column)));
        return matchesAny(table, conditions, keys);
    }

    public boolean hasLocalChild(BoundTable table, RowBatch keys) throws SQLException {
        return matchesAny(table, listChildConditions(table), keys);
    }

    private List<String> listChildConditions(BoundTable table) {
        return catalog.getForeignKeysTo(table.getLocal().name()).stream()
                .filter(this::hasLocalChildColumn)
                .map(key -> "EXISTS (SELECT 1 FROM " + key.child().toSql() + " c WHERE " + key.formatJoin("c") + ")")
                .toList();
    }

    private boolean hasLocalChildColumn(LocalForeignKey key) {
        return !key.childColumns().stream().allMatch(column -> isReplicatedColumn(key.child(), column));
    }

    public boolean isReplicatedColumn(TableName table, String column) {
        LocalTable local = catalog.getTable(table);
        Table replicated = replicatedTables.get(local.name());
        return replicated != null && local.findIndex(local.listLocalColumns(replicated), column) < 0;
    }

    private boolean matchesAny(BoundTable table, List<String> conditions, RowBatch keys) throws SQLException {
        boolean[] isFound = new boolean[1];
        if (!conditions.isEmpty()) {
            dialect.getRowStatements()
                    .findMatches(
                            new Lookup(
                                    String.join(" OR ", conditions),
                                    table.getRowSource() + " AS p",
                                    table.getRowLookup().matches(),
                                    false),
                            keys,
                            (_, result) -> isFound[0] |= result.getBoolean(1));
        }
        return isFound[0];
    }

    /** Returns the failure of a delivery that would separate local data from its rows, which only an operator can identify. */
    public static OfficeDatabaseException createDeclarationRequest(Table table) {
        String command = "slicerelay declare key " + table.getDisplayName();
        return new OfficeDatabaseException(
                "the keys of table " + table.getDisplayName() + " have changed, and nothing proves which rows"
                        + " have this office's local data now. If each key has kept its value, run: " + command
                        + " --copy. If other columns"
                        + " identify the rows, use --by COLUMNS instead, and if the rows are new, --none");
    }
}
