package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.UserTypes;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renames the labels of enum keys in SQLite, which stores them as text, together with the references to them and the keys of saved
 * values. Otherwise the delivery would address each row by a text that now denotes another row, or none.
 *
 * <p>A comparison must report the renamed values, so the constructor, which selects the columns, writes nothing.
 */
public final class KeyLabels {
    private static final Logger LOG = LoggerFactory.getLogger(KeyLabels.class);
    private static final String TEMPORARY_PREFIX = SqlText.OWN_PREFIX + "renamed_";

    private final Dialect dialect;
    private final SqlSession session;
    private final LocalCatalog catalog;
    private final Schema stored;
    private final Map<TableName, Table> storedTables = new HashMap<>();

    /** The replicated columns that have renames, in tables that keep their keys. */
    private final Map<ColumnName, LabelRenames> candidates = new HashMap<>();

    private final Map<ColumnName, LabelRenames> selectedColumns = new LinkedHashMap<>();

    /** The names before the migration, as the catalog spells them. */
    private record ColumnName(TableName table, String column) {}

    public KeyLabels(Dialect dialect, LocalCatalog catalog, Schema stored, Schema next) throws SQLException {
        this.dialect = dialect;
        this.catalog = catalog;
        this.stored = stored;
        session = dialect.getSession();
        if (dialect.getUserTypes().equals(UserTypes.NONE) && !stored.equals(next)) {
            for (Map.Entry<ColumnName, LabelRenames> key : findRenamedKeys(next).entrySet()) {
                Set<ColumnName> columns = new LinkedHashSet<>();
                addWithReferences(key.getKey(), key.getValue(), columns);
                if (shouldRename(columns, key.getValue())) {
                    columns.forEach(column -> selectedColumns.put(column, key.getValue()));
                }
            }
        }
    }

    private Map<ColumnName, LabelRenames> findRenamedKeys(Schema next) {
        Map<ColumnName, LabelRenames> keys = new LinkedHashMap<>();
        SchemaDiff diff = SchemaDiff.between(stored, next);
        for (int storedIndex = 0; storedIndex < stored.tables().size(); storedIndex++) {
            Table table = stored.getTable(storedIndex);
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local == null) {
                continue;
            }
            storedTables.put(local.name(), table);
            int index = diff.getNextIndex(storedIndex);
            if (index == SchemaDiff.ABSENT || !diff.getTable(index).keepsKey()) {
                continue;
            }
            LabelRenames.listByColumn(stored, next, diff, index).forEach((nextColumn, renames) -> {
                int columnIndex = diff.getTable(index).getPreviousColumn(nextColumn);
                Column column = table.columns().get(columnIndex);
                if (!Objects.requireNonNull(column.userType()).isArray()
                        && local.findColumn(column.name()).isPresent()) {
                    candidates.put(getName(local, column.name()), renames);
                    if (table.keyColumns().contains(columnIndex)) {
                        keys.put(getName(local, column.name()), renames);
                    }
                }
            });
        }
        return keys;
    }

    private static ColumnName getName(LocalTable table, String column) {
        return new ColumnName(table.name(), table.getColumn(column).name());
    }

    private void addWithReferences(ColumnName column, LabelRenames renames, Set<ColumnName> columns) {
        if ((isLocal(column) || renames.equals(candidates.get(column))) && columns.add(column)) {
            for (LocalForeignKey key : catalog.getForeignKeysTo(column.table())) {
                int index = catalog.getTable(column.table()).findIndex(key.parentColumns(), column.column());
                if (index >= 0) {
                    addWithReferences(
                            getName(
                                    catalog.getTable(key.child()),
                                    key.childColumns().get(index)),
                            renames,
                            columns);
                }
            }
        }
    }

    private boolean isLocal(ColumnName column) {
        return !storedTables.containsKey(column.table())
                || listLocalColumns(column.table()).contains(column.column());
    }

    private List<String> listLocalColumns(TableName name) {
        Table table = storedTables.get(name);
        return table == null ? List.of() : catalog.getTable(name).listLocalColumns(table);
    }

    /** Leaves the rows to the delivery if triggers are all that depends on them, or if a stored text would become ambiguous. */
    private boolean shouldRename(Set<ColumnName> columns, LabelRenames renames) throws SQLException {
        List<String> addedTexts = renames.newTexts().values().stream()
                .filter(text -> !renames.newTexts().containsKey(text))
                .toList();
        for (ColumnName column : columns) {
            if (catalog.getTable(column.table()).getColumn(column.column()).generated()
                    || session.hasRows("SELECT 1 FROM " + column.table().toSql() + " WHERE "
                            + SqlText.quoteName(column.column()) + " IN (" + formatLiterals(addedTexts) + ") AND NOT "
                            + formatIsRenamed(SqlText.quoteName(column.column()), renames))) {
                return false;
            }
        }
        return columns.stream()
                        .anyMatch(column -> isLocal(column)
                                || !listLocalColumns(column.table()).isEmpty())
                || columns.stream().noneMatch(this::hasTriggers);
    }

    /** Returns the expression of the values that {@code column} has after {@link #renameLabels}, if that changes any. */
    public Optional<String> findExpression(LocalTable table, String column) {
        return Optional.ofNullable(selectedColumns.get(getName(table, column)))
                .map(renames -> formatNewText(SqlText.quoteName(column), renames));
    }

    /** Precedes all renames of tables and columns. Fires the update triggers, unless they refuse or alter the result. */
    void renameLabels() throws SQLException {
        if (selectedColumns.keySet().stream().noneMatch(this::hasTriggers)
                || !tryRename(() -> dialect.getTransactions().runWithoutTriggerRollbacks(this::renameWithTriggers))) {
            for (Map.Entry<ColumnName, LabelRenames> entry : selectedColumns.entrySet()) {
                updateWithoutTriggers(entry.getKey(), entry.getValue());
            }
        }
        for (Map.Entry<ColumnName, LabelRenames> entry : selectedColumns.entrySet()) {
            Table replicated = storedTables.get(entry.getKey().table());
            if (replicated != null) {
                renameSavedKeys(replicated, entry.getKey(), entry.getValue());
            }
        }
    }

    private boolean hasTriggers(ColumnName column) {
        return catalog.getTable(column.table()).hasTriggers();
    }

    private boolean tryRename(SqlAction rename) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(rename);
        if (error != null) {
            LOG.warn("Renaming the labels of an enum key without firing triggers: {}", dialect.describeError(error));
        }
        return error == null;
    }

    private void renameWithTriggers() throws SQLException {
        Map<TableName, Long> expectedHashes = hashTables(true);
        for (Map.Entry<ColumnName, LabelRenames> entry : selectedColumns.entrySet()) {
            ColumnName column = entry.getKey();
            dialect.getRowStatements().runGuarded(bindOtherTables(column.table()), () -> {
                if (!hasTriggers(column) || !tryRename(() -> updateWithTriggers(column, entry.getValue()))) {
                    updateWithoutTriggers(column, entry.getValue());
                }
            });
        }
        if (!hashTables(false).equals(expectedHashes)) {
            throw new RejectedWriteException("a local trigger alters one of the tables " + expectedHashes.keySet());
        }
    }

    /** Hashes the replicated and the selected columns of each table that has a selected one. The order of rows has no effect. */
    private Map<TableName, Long> hashTables(boolean appliesRenames) throws SQLException {
        Map<TableName, Long> hashes = new LinkedHashMap<>();
        for (TableName name : selectedColumns.keySet().stream()
                .map(ColumnName::table)
                .distinct()
                .toList()) {
            LocalTable table = catalog.getTable(name);
            List<String> outputs = table.columns().stream()
                    .filter(column -> !column.generated())
                    .map(column -> getName(table, column.name()))
                    .filter(column -> selectedColumns.containsKey(column) || !isLocal(column))
                    .map(column -> findExpression(table, column.column())
                            .filter(_ -> appliesRenames)
                            .orElse(SqlText.quoteName(column.column())))
                    .toList();
            session.scanRows(
                    "SELECT " + SqlText.joinEach(outputs, ", ", output -> "quote(" + output + ")") + " FROM "
                            + name.toSql(),
                    result -> {
                        long hash = 0;
                        for (int index = 1; index <= outputs.size(); index++) {
                            byte[] text = result.getBytes(index);
                            hash = Hashing.addBytes(hash, text, 0, text.length);
                        }
                        hashes.merge(name, hash, Long::sum);
                    });
        }
        return hashes;
    }

    /** Binds the replicated tables except {@code writtenTable}, and except those that lack a column. */
    private List<BoundTable> bindOtherTables(TableName writtenTable) {
        List<BoundTable> tables = new ArrayList<>();
        storedTables.forEach((name, table) -> {
            LocalTable local = catalog.getTable(name);
            if (!name.equals(writtenTable)
                    && table.columns().stream()
                            .allMatch(column -> local.findColumn(column.name()).isPresent())) {
                tables.add(new BoundTable(
                        stored,
                        stored.tables().indexOf(table),
                        local,
                        dialect.getRowStatements().getCodec()));
            }
        });
        return tables;
    }

    /**
     * Renames a label once no row has its new text. Labels that form a cycle take one statement. If a unique index refuses that, one
     * of them gets a temporary text first.
     */
    private void updateWithTriggers(ColumnName name, LabelRenames renames) throws SQLException {
        Map<String, String> remaining = new LinkedHashMap<>(renames.newTexts());
        while (!remaining.isEmpty()) {
            Map<String, String> unblocked = new LinkedHashMap<>(remaining);
            unblocked.values().removeIf(remaining::containsKey);
            if (unblocked.isEmpty()) {
                if (dialect.getTransactions().runInSavepoint(() -> updateTexts(name, remaining)) == null) {
                    return;
                }
                String text = Collections.min(remaining.keySet());
                unblocked.put(text, TEMPORARY_PREFIX + text);
                remaining.put(TEMPORARY_PREFIX + text, Objects.requireNonNull(remaining.get(text)));
            }
            updateTexts(name, unblocked);
            remaining.keySet().removeAll(unblocked.keySet());
        }
    }

    private void updateTexts(ColumnName name, Map<String, String> newTexts) throws SQLException {
        String column = SqlText.quoteName(name.column());
        LabelRenames renames = new LabelRenames(newTexts);
        updateTable(
                name.table(),
                column + " = " + formatNewText(column, renames) + " WHERE " + formatIsRenamed(column, renames));
    }

    /** Writes temporary texts first, since labels may have swapped theirs. */
    private void updateWithoutTriggers(ColumnName name, LabelRenames renames) throws SQLException {
        String column = SqlText.quoteName(name.column());
        dialect.getSchemaStatements().runWithoutTriggers(name.table(), () -> {
            updateTable(
                    name.table(),
                    column + " = '" + TEMPORARY_PREFIX + "' || " + formatNewText(column, renames) + " WHERE "
                            + formatIsRenamed(column, renames));
            updateTable(name.table(), formatPrefixRemoval(column));
        });
    }

    private void updateTable(TableName table, String clauses) throws SQLException {
        // A trigger may write to a table whose constraint would end the transaction.
        String prefix = dialect.getTransactions().mayHaveRollbackClause()
                ? "UPDATE OR ABORT " + table.toSql()
                : dialect.getLocalValueSyntax().formatUpdatePrefix(catalog.getTable(table));
        String sql = prefix + " SET " + clauses;
        dialect.getRowStatements().runWithoutChecks(() -> session.executeSql(sql));
    }

    private void renameSavedKeys(Table table, ColumnName column, LabelRenames renames) throws SQLException {
        String update = "UPDATE OR REPLACE _slicerelay_local_value SET ";
        for (List<String> keyNames : new LocalValues(dialect).listEntryKeys(table)) {
            int index = catalog.getTable(column.table()).findIndex(keyNames, column.column());
            if (index >= 0) {
                String text = "(iif(json_valid(row_key), row_key, '[]') ->> " + index + ")";
                session.executeUpdate(
                        update + "row_key = '" + TEMPORARY_PREFIX + "' || json_replace(row_key, '$[" + index + "]', "
                                + formatNewText(text, renames) + ") WHERE table_name = ? AND key_columns = ? AND "
                                + formatIsRenamed(text, renames),
                        table.getDisplayName(),
                        SqlText.quoteNames(keyNames));
            }
        }
        session.executeUpdate(update + formatPrefixRemoval("row_key") + " AND table_name = ?", table.getDisplayName());
    }

    private static String formatPrefixRemoval(String column) {
        return column + " = substr(" + column + ", " + (TEMPORARY_PREFIX.length() + 1) + ") WHERE " + column + " GLOB '"
                + TEMPORARY_PREFIX + "*'";
    }

    private String formatIsRenamed(String expression, LabelRenames renames) {
        return expression + " IN ("
                + formatLiterals(List.copyOf(renames.newTexts().keySet())) + ")";
    }

    private String formatNewText(String expression, LabelRenames renames) {
        return "CASE " + expression
                + SqlText.joinEach(
                        List.copyOf(renames.newTexts().entrySet()),
                        "",
                        rename -> " WHEN " + dialect.getLocalValueSyntax().quoteLiteral(rename.getKey()) + " THEN "
                                + dialect.getLocalValueSyntax().quoteLiteral(rename.getValue()))
                + " ELSE " + expression + " END";
    }

    private String formatLiterals(List<String> texts) {
        return SqlText.joinEach(texts, ", ", dialect.getLocalValueSyntax()::quoteLiteral);
    }
}
