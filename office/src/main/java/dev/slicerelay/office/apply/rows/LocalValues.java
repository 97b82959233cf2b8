package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table {@code _slicerelay_local_value}, which holds the values that removed rows had in local columns until their keys
 * return. Values move inside the database and in the caller's transaction, so a rollback restores both tables.
 *
 * <p>An entry names its key columns. After the table's key has moved to other columns, it is therefore still matched by the
 * former ones, and never by an equal value of the new key.
 */
public final class LocalValues {
    private static final Logger LOG = LoggerFactory.getLogger(LocalValues.class);
    private static final String ON_CONFLICT =
            " ON CONFLICT (table_name, key_columns, row_key, column_name) DO UPDATE SET value = excluded.value";
    private static final String LIST_GROUPS = SqlText.loadResource("local-value-groups");
    private static final String IN_GROUP = " WHERE table_name = ? AND key_columns = ?";
    private static final String IS_ENTRY = IN_GROUP + " AND row_key = ? AND column_name = ?";
    private static final Pattern QUOTED_NAME = Pattern.compile("\"((?:[^\"]|\"\")*+)\"");

    private final Dialect dialect;
    private final SqlSession session;
    private final RowStatements statements;
    private final LocalValueSyntax syntax;

    /** A table before and after a migration. {@code columnNames} maps previous column names to new ones. */
    public record Rename(Table previous, Table table, Map<String, String> columnNames) {}

    /** The entries with equal {@code table_name} and {@code key_columns}. */
    private record Group(String tableName, String keyColumns) {
        /** The result has -1 for a column that {@code table} lacks. */
        List<Integer> findKeyColumns(Table table, LocalTable local) {
            List<String> columnNames =
                    table.columns().stream().map(Column::name).toList();
            return parseKeyNames().stream()
                    .map(name -> local.findIndex(columnNames, name))
                    .toList();
        }

        List<String> parseKeyNames() {
            return QUOTED_NAME
                    .matcher(keyColumns)
                    .results()
                    .map(match -> match.group(1).replace("\"\"", "\""))
                    .toList();
        }
    }

    /** A local column, and the columns by which its entries identify a row. */
    record SavedColumn(List<Column> key, LocalColumn column) {}

    /** An entry that belongs to the row at {@code rowIndex} of a batch. */
    record Entry(int rowIndex, String rowKey) {}

    /** A query for all columns of the entry of one row and the local column {@code columnName}. Its parameters are the row's {@code key}. */
    public record EntryQuery(String columnName, List<Column> key, String sql) {}

    public LocalValues(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
        statements = dialect.getRowStatements();
        syntax = dialect.getLocalValueSyntax();
    }

    /**
     * Saves the local values of the rows that satisfy {@code condition}, in which the table has the alias {@code p}. The caller
     * must have locked the table, and {@code local} must have the columns of {@code table}.
     */
    public void saveWhere(Table table, LocalTable local, String condition) throws SQLException {
        for (String name : local.listLocalColumns(table)) {
            LocalColumn column = local.getColumn(name);
            session.executeSql(formatSavePrefix(table, table.keyColumns(), local, column) + " WHERE (" + condition + ")"
                    + formatSaveSuffix(column));
        }
    }

    /** Saves the local values of the rows with {@code keys}, which are about to be deleted. Returns the number of entries. */
    public int saveRows(BoundTable table, RowBatch keys) throws SQLException {
        if (!table.getLocalColumns().isEmpty() && dialect.getTransactions().hasConcurrentWriters()) {
            // The lookup locks the rows, so that no value is committed between the save and the delete.
            statements.findMatches(table.getSizeLookup(), keys, (_, _) -> {});
        }
        int entryCount = 0;
        for (LocalColumn column : table.getLocalColumns()) {
            entryCount += statements.executeForMatches(
                    formatSavePrefix(table.getTable(), table.getTable().keyColumns(), table.getLocal(), column) + ", ",
                    table.getRowLookup().matches(),
                    formatSaveSuffix(column),
                    keys);
        }
        return entryCount;
    }

    /** Saves the local values of the one of the {@link UnkeyedRows} that satisfies {@code condition}, under {@code identity} or else its mark. */
    void saveUnkeyedRow(BoundTable table, List<Integer> identity, String condition) throws SQLException {
        Column mark = new Column(0, UnkeyedRows.MARK_COLUMN, ValueKind.TEXT, 0, "text", false);
        List<Column> key = identity.isEmpty() ? List.of(mark) : table.getTable().getColumns(identity);
        for (LocalColumn column : table.getLocalColumns()) {
            String entryKey = formatEntryKey(table.getTable(), table.getLocal(), new SavedColumn(key, column));
            String rows = " FROM " + table.getRowSource() + " AS p WHERE " + condition;
            session.executeSql(
                    "DELETE FROM _slicerelay_local_value WHERE (table_name, key_columns, row_key, column_name) IN (SELECT "
                            + entryKey + rows + ")");
            session.executeSql("INSERT INTO _slicerelay_local_value SELECT " + entryKey + ", "
                    + syntax.formatSavedValue(qualifyColumn(column.name()), column) + rows + formatSaveSuffix(column));
        }
    }

    /** Saves the values that the rows with {@code keys} have in a replicated column, under its name with the suffix {@code ~}. */
    void archiveValues(BoundTable table, int columnIndex, RowBatch keys) throws SQLException {
        Table definition = table.getTable();
        LocalColumn column =
                table.getLocal().getColumn(definition.columns().get(columnIndex).name());
        String entryKey = formatEntryKey(
                definition, table.getLocal(), definition.getColumns(definition.keyColumns()), column.name() + "~");
        statements.executeForMatches(
                "INSERT INTO _slicerelay_local_value SELECT " + entryKey + ", "
                        + syntax.formatSavedValue(qualifyColumn(column.name()), column) + " FROM "
                        + table.getRowSource() + " AS p, ",
                table.getRowLookup().matches(),
                ON_CONFLICT,
                keys);
    }

    /** Returns the condition that the row {@code p} has a value in {@code column} that a delete would save. */
    String formatHasValue(LocalColumn column) {
        return "true" + formatSaveCondition(column);
    }

    /** Moves the entries that were saved under {@code previousKey} to {@code key}. */
    void moveEntries(BoundTable table, byte[] previousKey, byte[] key) throws SQLException {
        List<Column> keyColumns = table.getTable().getColumns(table.getTable().keyColumns());
        List<Lookup.Match> matches = table.getRowLookup().matches();
        for (LocalColumn column : table.getLocalColumns()) {
            SavedColumn saved = new SavedColumn(keyColumns, column);
            for (Entry entry :
                    readEntries(table, saved, matches, table.createKeyBatch(List.of(previousKey), row -> row))) {
                List<Entry> targets = new ArrayList<>();
                statements.evaluateExpression(
                        formatRowKey(table.getLocal(), keyColumns),
                        matches,
                        table.createKeyBatch(List.of(key), row -> row),
                        collectEntries(targets));
                deleteEntries(table, saved, targets);
                session.executeUpdate(
                        "UPDATE _slicerelay_local_value SET row_key = ?" + IS_ENTRY,
                        targets.getFirst().rowKey(),
                        table.getTable().getDisplayName(),
                        formatKeyColumns(keyColumns),
                        entry.rowKey(),
                        column.name());
            }
        }
    }

    /** Gives the name of the key a suffix in the entries that were saved under {@code keys}, so that no delivered row matches them. */
    void detachEntries(BoundTable table, RowBatch keys) throws SQLException {
        List<Column> key = table.getTable().getColumns(table.getTable().keyColumns());
        String tableName = table.getTable().getDisplayName();
        for (LocalColumn column : table.getLocalColumns()) {
            for (Entry entry : readEntries(
                    table, new SavedColumn(key, column), table.getRowLookup().matches(), keys)) {
                List<String> names = key.stream().map(Column::name).toList();
                do {
                    names = names.stream().map(name -> name + "~").toList();
                } while (session.hasRows(
                        "SELECT 1 FROM _slicerelay_local_value" + IS_ENTRY,
                        tableName,
                        SqlText.quoteNames(names),
                        entry.rowKey(),
                        column.name()));
                session.executeUpdate(
                        "UPDATE _slicerelay_local_value SET key_columns = ?" + IS_ENTRY,
                        SqlText.quoteNames(names),
                        tableName,
                        formatKeyColumns(key),
                        entry.rowKey(),
                        column.name());
            }
        }
    }

    /** Returns a query for the text of the saved values of a column, except NULL. */
    public String formatValueQuery(TableName table, String columnName) {
        return "SELECT DISTINCT CAST(value AS TEXT) FROM _slicerelay_local_value"
                + formatValueCondition(table, columnName);
    }

    private String formatValueCondition(TableName table, String columnName) {
        String tableName = List.of("", "public").contains(table.namespace())
                ? table.name()
                : table.namespace() + "." + table.name();
        return " WHERE value IS NOT NULL AND table_name = " + syntax.quoteLiteral(tableName) + " AND column_name = "
                + syntax.quoteLiteral(columnName);
    }

    /** Moves the saved values of a column whose text {@code keptValueQuery} does not return to a name with a suffix. */
    public void detachValues(TableName table, String columnName, String keptValueQuery) throws SQLException {
        String unusedName = columnName + "~";
        while (session.hasRows(formatValueQuery(table, unusedName))) {
            unusedName += "~";
        }
        int count = session.executeUpdate(
                "UPDATE _slicerelay_local_value SET column_name = ?" + formatValueCondition(table, columnName)
                        + " AND CAST(value AS TEXT) IN (" + formatValueQuery(table, columnName) + " EXCEPT "
                        + keptValueQuery + ")",
                unusedName);
        if (count > 0) {
            LOG.warn(
                    "{} saved values of column {} of table {} reference absent rows by a renumbered key, and stay in"
                            + " _slicerelay_local_value under the name {}",
                    count,
                    columnName,
                    table,
                    unusedName);
        }
    }

    /** Sets the local columns of the rows with {@code keys} to their defaults, except one that is referenced or refuses its default. */
    void resetRows(BoundTable table, RowBatch keys) throws SQLException {
        LocalTable local = table.getLocal();
        SchemaStatements schemaStatements = dialect.getSchemaStatements();
        List<LocalForeignKey> foreignKeys = dialect.readCatalog().getForeignKeysTo(local.name());
        for (LocalColumn column : table.getLocalColumns()) {
            if (foreignKeys.stream().allMatch(key -> local.findIndex(key.parentColumns(), column.name()) < 0)) {
                String prefix = syntax.formatUpdatePrefix(local) + " AS p SET " + SqlText.quoteName(column.name())
                        + " = " + schemaStatements.readDefaultExpression(local.name(), column.name()) + " FROM ";
                dialect.getTransactions()
                        .runInSavepoint(() -> schemaStatements.runDespiteViolatedChecks(
                                local.name(),
                                () -> statements.executeForMatches(
                                        prefix, table.getRowLookup().matches(), "", keys)));
            }
        }
    }

    /** Deletes the entries that were saved under the values that the stored rows with {@code keys} have in {@code entryKey}. */
    void deleteEntries(BoundTable table, List<Integer> entryKey, RowBatch keys) throws SQLException {
        for (LocalColumn column : table.getLocalColumns()) {
            SavedColumn saved = new SavedColumn(table.getTable().getColumns(entryKey), column);
            List<Entry> entries = new ArrayList<>();
            statements.findMatches(
                    new Lookup(
                            formatEntryQuery("v.row_key", table, saved),
                            table.getRowSource() + " AS p",
                            table.getRowLookup().matches(),
                            false),
                    keys,
                    collectEntries(entries));
            deleteEntries(table, saved, entries);
        }
    }

    /** Returns the names of the columns of each key under which {@code table} has entries. */
    public List<List<String>> listEntryKeys(Table table) throws SQLException {
        return listGroups(table).stream().map(Group::parseKeyNames).toList();
    }

    /** Returns a warning for each table with entries that no row can match, because it has lost their key columns. */
    public List<Warning> listWarnings(Schema schema) throws SQLException {
        List<Warning> warnings = new ArrayList<>();
        for (Table table : schema.tables()) {
            List<String> columnNames =
                    table.columns().stream().map(Column::name).toList();
            List<String> lostKeys = listGroups(table).stream()
                    .filter(group -> !columnNames.containsAll(group.parseKeyNames()))
                    .map(Group::keyColumns)
                    .toList();
            if (!lostKeys.isEmpty()) {
                warnings.add(new Warning(
                        Warning.Kind.LOCAL_VALUES_UNMATCHED,
                        "Local values of table " + table.getDisplayName()
                                + " are saved under a key that it no longer has: "
                                + String.join("; ", lostKeys)
                                + ". Copy them from _slicerelay_local_value to their rows, and delete the entries."));
            }
        }
        return warnings;
    }

    /** Returns the queries for the entries that the delete of a stored row must add. */
    public List<EntryQuery> listSaveQueries(Table table, LocalTable local, boolean includesDefaults) {
        List<Column> key = table.getColumns(table.keyColumns());
        String condition = " WHERE " + SqlText.joinEach(key, " AND ", column -> qualifyColumn(column.name()) + " = ?");
        return local.listLocalColumns(table).stream()
                .map(local::getColumn)
                .map(column -> new EntryQuery(
                        column.name(),
                        key,
                        formatSaveQuery(table, table.keyColumns(), local, column)
                                + condition
                                + (includesDefaults ? "" : formatSaveCondition(column))))
                .toList();
    }

    /** Returns the queries for the stored entries of a row to insert. There are none if the table has no entry. */
    public List<EntryQuery> listRestoreQueries(Table table, LocalTable local) throws SQLException {
        List<EntryQuery> queries = new ArrayList<>();
        for (Group group : listGroups(table)) {
            List<Integer> keyIndexes = group.findKeyColumns(table, local);
            if (keyIndexes.contains(-1)) {
                continue;
            }
            List<Column> key = table.getColumns(keyIndexes);
            String input = "(SELECT "
                    + SqlText.joinEach(key, ", ", column -> "? AS " + SqlText.quoteName(column.name())) + ") p";
            for (String name : local.listLocalColumns(table)) {
                queries.add(new EntryQuery(
                        name,
                        key,
                        "SELECT v.* FROM " + input + " CROSS JOIN "
                                + formatEntrySource(table, local, new SavedColumn(key, local.getColumn(name)))));
            }
        }
        return queries;
    }

    /**
     * Returns WHERE clauses that together select all entries that the rows {@code p} of the clause {@code from} can save, or can restore
     * in the SQLite {@code database}.
     */
    public List<String> listEntryConditions(Table table, LocalTable local, String database, String from)
            throws SQLException {
        if (local.listLocalColumns(table).isEmpty()) {
            return List.of();
        }
        String name = table.getDisplayName();
        Set<Group> groups = new LinkedHashSet<>(session.queryList(
                LIST_GROUPS.replace("FROM _slicerelay", "FROM " + database + "._slicerelay"),
                result -> new Group(name, result.getString(1)),
                name,
                name));
        groups.add(new Group(name, formatKeyColumns(table.getColumns(table.keyColumns()))));
        List<String> conditions = new ArrayList<>();
        for (Group group : groups) {
            List<Integer> key = group.findKeyColumns(table, local);
            if (!key.contains(-1)) {
                conditions.add(" WHERE table_name = " + syntax.quoteLiteral(name) + " AND key_columns = "
                        + syntax.quoteLiteral(group.keyColumns()) + " AND row_key IN (SELECT "
                        + formatRowKey(local, table.getColumns(key)) + from + ")");
            }
        }
        return conditions;
    }

    boolean hasEntries(BoundTable table) throws SQLException {
        return !table.getLocalColumns().isEmpty()
                && !listGroups(table.getTable()).isEmpty();
    }

    /** Returns the entries for the keys of {@code rows}. */
    Map<SavedColumn, List<Entry>> findEntries(BoundTable table, RowBatch rows) throws SQLException {
        if (table.getLocalColumns().isEmpty()) {
            return Map.of();
        }
        Map<SavedColumn, List<Entry>> entries = new LinkedHashMap<>();
        for (Group group : listGroups(table.getTable())) {
            List<Integer> keyIndexes = table.findColumns(group.parseKeyNames());
            if (keyIndexes.contains(-1)) {
                continue;
            }
            for (LocalColumn column : table.getLocalColumns()) {
                SavedColumn saved = new SavedColumn(table.getTable().getColumns(keyIndexes), column);
                entries.put(saved, readEntries(table, saved, table.matchColumns(keyIndexes), rows));
            }
        }
        entries.values().removeIf(List::isEmpty);
        return entries;
    }

    private List<Entry> readEntries(BoundTable table, SavedColumn saved, List<Lookup.Match> key, RowBatch rows)
            throws SQLException {
        List<Entry> entries = new ArrayList<>();
        statements.evaluateExpression(formatEntryQuery("v.row_key", table, saved), key, rows, collectEntries(entries));
        return entries;
    }

    private static RowStatements.MatchConsumer collectEntries(List<Entry> entries) {
        return (index, result) -> {
            String rowKey = result.getString(1);
            if (rowKey != null) {
                entries.add(new Entry(index, rowKey));
            }
        };
    }

    /** Inserts {@code rows}, each of which has an entry for each of {@code columns}, with the values of those entries. */
    int insertRows(BoundTable table, List<SavedColumn> columns, RowBatch rows) throws SQLException {
        Map<String, String> expressions = new LinkedHashMap<>();
        columns.forEach(saved -> expressions.put(saved.column().name(), formatRestoredValue(table, saved)));
        return statements.insertWithLocalValues(table, expressions, rows);
    }

    /** Deletes {@code entries} of the inserted {@code rows}, after writing each value that its row does not have yet. */
    void restoreEntries(BoundTable table, SavedColumn saved, List<Entry> entries, RowBatch rows) throws SQLException {
        LocalColumn column = saved.column();
        RowBatch restored = new RowBatch(
                entries.size(), index -> rows.getRow(entries.get(index).rowIndex()));
        String differs = syntax.formatSavedValue(qualifyColumn(column.name()), column) + " IS DISTINCT FROM "
                + formatEntryQuery("v.value", table, saved) + " OR NOT EXISTS " + formatEntryQuery("1", table, saved);
        List<Integer> outdated = new ArrayList<>();
        statements.findMatches(
                new Lookup(differs, table.getRowSource() + " AS p", matchKey(table), false),
                restored,
                (index, result) -> {
                    if (result.getBoolean(1)) {
                        outdated.add(index);
                    }
                });
        if (!outdated.isEmpty()) {
            RowBatch outdatedRows = new RowBatch(outdated.size(), index -> restored.getRow(outdated.get(index)));
            statements.runUpdate(table, () -> updateRows(table, saved, outdatedRows));
        }
        deleteEntries(table, saved, entries);
    }

    private void deleteEntries(BoundTable table, SavedColumn saved, List<Entry> entries) throws SQLException {
        String sql = "DELETE FROM _slicerelay_local_value" + IS_ENTRY;
        String keyColumns = formatKeyColumns(saved.key());
        for (Entry entry : entries) {
            session.bindParameters(
                            sql,
                            table.getTable().getDisplayName(),
                            keyColumns,
                            entry.rowKey(),
                            saved.column().name())
                    .addBatch();
        }
        if (!entries.isEmpty()) {
            session.prepareStatement(sql).executeBatch();
        }
    }

    private void updateRows(BoundTable table, SavedColumn saved, RowBatch rows) throws SQLException {
        String prefix = statements.formatUpdatePrefix(table) + " AS p SET "
                + SqlText.quoteName(saved.column().name()) + " = " + formatRestoredValue(table, saved) + " FROM ";
        try {
            if (statements.executeForMatches(
                            prefix, matchKey(table), " AND EXISTS " + formatEntryQuery("1", table, saved), rows)
                    < rows.size()) {
                throw RejectedWriteException.forIgnoredChange();
            }
        } catch (SQLException e) {
            // An identity column cannot be updated.
            throw dialect.classifyError(e) == Dialect.ErrorClass.STATEMENT
                    ? new RejectedWriteException(dialect.describeError(e))
                    : e;
        }
    }

    private String formatRestoredValue(BoundTable table, SavedColumn saved) {
        return syntax.formatRestoredValue(formatEntryQuery("v.value", table, saved), saved.column());
    }

    /** Makes the entries follow renamed tables and key columns, which may have swapped their names. */
    public void renameEntries(List<Rename> renames) throws SQLException {
        Map<Group, Group> targets = new LinkedHashMap<>();
        for (Rename rename : renames) {
            for (Group group : listGroups(rename.previous())) {
                List<String> keyNames = group.parseKeyNames().stream()
                        .map(name -> rename.columnNames().getOrDefault(name, name))
                        .toList();
                Group target = new Group(rename.table().getDisplayName(), SqlText.quoteNames(keyNames));
                if (!target.equals(group)) {
                    Group temporary = new Group(SqlText.OWN_PREFIX + targets.size(), "");
                    moveGroup(group, temporary);
                    targets.put(temporary, target);
                }
            }
        }
        for (Map.Entry<Group, Group> move : targets.entrySet()) {
            moveGroup(move.getKey(), move.getValue());
        }
    }

    /** Entries that {@code target} already has belong to a former table of that name, and get a suffix. */
    private void moveGroup(Group source, Group target) throws SQLException {
        if (session.hasRows(
                "SELECT 1 FROM _slicerelay_local_value" + IN_GROUP, target.tableName(), target.keyColumns())) {
            moveGroup(target, new Group(target.tableName() + "~", target.keyColumns()));
        }
        session.executeUpdate(
                "UPDATE _slicerelay_local_value SET table_name = ?, key_columns = ?" + IN_GROUP,
                target.tableName(),
                target.keyColumns(),
                source.tableName(),
                source.keyColumns());
    }

    /** Probes the index once for each group, where DISTINCT would read every entry. */
    private List<Group> listGroups(Table table) throws SQLException {
        String name = table.getDisplayName();
        return session.queryList(LIST_GROUPS, result -> new Group(name, result.getString(1)), name, name);
    }

    private String formatSavePrefix(Table table, List<Integer> entryKey, LocalTable local, LocalColumn column) {
        return "INSERT INTO _slicerelay_local_value " + formatSaveQuery(table, entryKey, local, column);
    }

    private String formatSaveQuery(Table table, List<Integer> entryKey, LocalTable local, LocalColumn column) {
        List<Column> key = table.getColumns(entryKey);
        return "SELECT " + formatEntryKey(table, local, new SavedColumn(key, column))
                + ", " + syntax.formatSavedValue(qualifyColumn(column.name()), column) + " FROM "
                + local.formatRowSource()
                + " AS p";
    }

    private String formatSaveSuffix(LocalColumn column) {
        return formatSaveCondition(column) + ON_CONFLICT;
    }

    private String formatSaveCondition(LocalColumn column) {
        String constant = column.constantDefault();
        if (constant == null) {
            return "";
        }
        // A cast of NULL to a NOT NULL domain would fail.
        // On the right side, SQLite would take TRUE and FALSE for tests of the truth value.
        return " AND " + (constant.equals("NULL") ? constant : syntax.formatSavedValue(constant, column))
                + " IS DISTINCT FROM " + syntax.formatSavedValue(qualifyColumn(column.name()), column);
    }

    /** Returns a scalar subquery for {@code output} of the entry {@code v} of the row {@code p}. */
    private String formatEntryQuery(String output, BoundTable table, SavedColumn saved) {
        return "(SELECT " + output + " FROM " + formatEntrySource(table.getTable(), table.getLocal(), saved) + ")";
    }

    private String formatEntrySource(Table table, LocalTable local, SavedColumn saved) {
        return "_slicerelay_local_value v WHERE (v.table_name, v.key_columns, v.row_key, v.column_name) = ("
                + formatEntryKey(table, local, saved) + ")";
    }

    /** Returns the four expressions of the primary key of the entry of the row {@code p}. */
    private String formatEntryKey(Table table, LocalTable local, SavedColumn saved) {
        return formatEntryKey(table, local, saved.key(), saved.column().name());
    }

    private String formatEntryKey(Table table, LocalTable local, List<Column> key, String columnName) {
        return String.join(
                ", ",
                syntax.quoteLiteral(table.getDisplayName()),
                syntax.quoteLiteral(formatKeyColumns(key)),
                formatRowKey(local, key),
                syntax.quoteLiteral(columnName));
    }

    String formatRowKey(LocalTable local, List<Column> key) {
        return syntax.formatJsonArray(SqlText.joinEach(
                key,
                ", ",
                column -> syntax.formatKeyText(
                        qualifyColumn(column.name()), column.kind(), local.getColumn(column.name()))));
    }

    private static String formatKeyColumns(List<Column> key) {
        return SqlText.quoteNames(key.stream().map(Column::name).toList());
    }

    private static String qualifyColumn(String name) {
        return "p." + SqlText.quoteName(name);
    }

    private static List<Lookup.Match> matchKey(BoundTable table) {
        return table.matchColumns(table.getTable().keyColumns());
    }
}
