package dev.slicerelay.office.apply.sqlite.schema;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.session.PlaceholderCollations;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.office.apply.sqlite.values.ExactNumberFunction;
import dev.slicerelay.office.apply.sqlite.values.SqliteValueCodec;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * SQLite's DDL. What ALTER TABLE cannot do follows the two procedures in its documentation: a change that leaves the
 * stored records valid edits the table's definition, and any other change rebuilds the table.
 */
public final class SqliteSchemaStatements extends SchemaStatements {
    private static final TableName REBUILT_TABLE = new TableName("", SqlText.OWN_PREFIX + "rebuilt");
    private static final Pattern OWN_FOREIGN_KEY = Pattern.compile(SqlText.OWN_PREFIX + "reference_\\p{XDigit}{16}");

    public SqliteSchemaStatements(Dialect dialect) {
        super(dialect);
    }

    @Override
    public String getColumnType(Column column) {
        return SqliteValueCodec.getDeclaredType(column);
    }

    @Override
    protected String readAddedColumnType(TableName table, Column column) throws SQLException {
        SqliteTableDefinition definition = readDefinition(table);
        boolean wasStrict = definition.isStrict();
        String type = definition.adaptType(getColumnType(column));
        if (wasStrict && !definition.isStrict()) {
            writeDefinitions(Map.of(table, definition));
        }
        return type;
    }

    @Override
    public void createTable(Table table, boolean isScattered) throws SQLException {
        session.executeSql(new TableOrder(dialect).formatCreateTable(table, isScattered));
    }

    @Override
    public boolean hasLocalObjects(TableName table) throws SQLException {
        // SQLite records no dependencies, but a rename edits every object that names the table.
        TableName probe = new TableName("", SqlText.OWN_PREFIX + "probe");
        session.executeSql("SAVEPOINT probe");
        boolean hasObjects = dialect.getTransactions().runInSavepoint(() -> renameTable(table, probe)) != null
                || session.hasRows(
                        "SELECT 1 FROM sqlite_schema WHERE type <> 'table' AND instr(sql, ?) AND instr(name, ?) <> 1",
                        probe.toSql(),
                        SqlText.OWN_PREFIX);
        session.executeSql("ROLLBACK TO probe");
        session.executeSql("RELEASE probe");
        return hasObjects;
    }

    @Override
    public boolean hasRelation(TableName name) throws SQLException {
        return session.hasRows(
                "SELECT 1 FROM sqlite_schema WHERE type <> 'trigger' AND name = ? COLLATE NOCASE", name.name());
    }

    @Override
    public void renameRelation(TableName from, TableName to) throws SQLException {
        new RelationRename(dialect).renameRelation(from, to);
    }

    @Override
    public void renameTable(TableName from, TableName to) throws SQLException {
        new FullTextContent(dialect).interposeViews(from, null);
        runRename(() -> alterTable(from, "RENAME TO " + to.toSql()));
    }

    @Override
    public void renameColumn(TableName table, String from, String to) throws SQLException {
        new FullTextContent(dialect).interposeViews(table, from);
        new JoinAliases(dialect, table).interposeSubqueries(from);
        runRename(() -> super.renameColumn(table, from, to));
        DigitsColumns.followRename(this, session, table, from, to);
    }

    /** Runs {@code rename}, and makes the views and triggers follow that this connection cannot resolve. */
    private void runRename(SqlAction rename) throws SQLException {
        PlaceholderCollations.runWithCollations(session, () -> {
            if (dialect.getTransactions().runInSavepoint(rename) == null) {
                return;
            }
            Map<RenameProbe.SchemaObject, String> definitions =
                    new RenameProbe(dialect, rename).readRenamedDefinitions();
            runDespiteInvalidObjects(rename);
            editSchema(() -> {
                for (Map.Entry<RenameProbe.SchemaObject, String> entry : definitions.entrySet()) {
                    session.executeUpdate(
                            "UPDATE sqlite_schema SET sql = ? WHERE type = ? AND name = ?",
                            entry.getValue(),
                            entry.getKey().type(),
                            entry.getKey().name());
                }
            });
        });
    }

    /** ALTER TABLE fails on any invalid view or trigger, even an unrelated one, unless the schema is writable. */
    private void runDespiteInvalidObjects(SqlAction action) throws SQLException {
        runWithPragma("writable_schema", action);
    }

    void runWithPragma(String pragma, SqlAction action) throws SQLException {
        session.executeSql("PRAGMA " + pragma + " = ON");
        try {
            action.run();
        } finally {
            session.executeSql("PRAGMA " + pragma + " = OFF");
        }
    }

    @Override
    public boolean needsRetype(Column from, Column to) {
        return from.kind() != to.kind() || from.scale() > to.scale();
    }

    /** Accepts the conversions whose result is always a valid stored value of the new kind. */
    @Override
    public boolean canConvert(TableName table, Column from, Column to) throws SQLException {
        if (SqliteConversions.isExactNumber(to)) {
            return SqliteConversions.isExactNumber(from)
                    || from.kind() == ValueKind.INTEGER
                    || from.kind() == ValueKind.DECIMAL;
        }
        return switch (to.kind()) {
            case TEXT, PADDED_TEXT ->
                from.kind() == ValueKind.INTEGER
                        || from.kind() == ValueKind.DATE
                        || !(from.kind().isLong() || from.kind() == ValueKind.BYTES);

            case DECIMAL, INTEGER ->
                from.kind() == ValueKind.INTEGER
                        || from.kind() == ValueKind.BOOLEAN
                        || (to.kind() == ValueKind.INTEGER && holdsOnlyIntegers(table, from));
            default -> false;
        };
    }

    private boolean holdsOnlyIntegers(TableName table, Column column) throws SQLException {
        String value = SqlText.quoteName(column.name());
        return !session.hasRows("SELECT 1 FROM " + table.toSql() + " WHERE CAST(CAST(" + value
                + " AS INTEGER) AS TEXT) <> CAST(" + value + " AS TEXT)");
    }

    @Override
    public String formatConversion(String columnName, Column to) {
        if (SqliteConversions.isExactNumber(to)) {
            return ExactNumberFunction.formatCall(SqlText.quoteName(columnName), to);
        }
        return "CAST(" + SqlText.quoteName(columnName) + (to.kind().isLong() ? " AS INTEGER)" : " AS TEXT)");
    }

    @Override
    public String formatInitialValue(Column column) {
        Row row = PostgresText.parseInitialValues(List.of(column));
        return switch (requireNonNull(dialect.getRowStatements().getCodec().encodeValue(column, row, 0))) {
            case Number number -> number.toString();
            case byte[] bytes -> "x'" + HexFormat.of().formatHex(bytes) + "'";
            case Object text -> "'" + text.toString().replace("'", "''") + "'";
        };
    }

    @Override
    public void retypeColumn(TableName table, Column column, String expression) throws SQLException {
        SqliteTableDefinition definition = readDefinition(table);
        definition.setColumnType(column.name(), getColumnType(column));
        List<String> key = session.queryList(
                "SELECT name FROM pragma_table_info(?) WHERE pk", result -> result.getString(1), table.name());
        if (getColumnType(column).equals("INTEGER")
                && key.size() == 1
                && SqliteSyntax.NAME_ORDER.compare(key.getFirst(), column.name()) == 0) {
            preventRowidChange(table, definition, column.name(), expression);
        }
        UnaryOperator<String> formatValue = name ->
                SqliteSyntax.NAME_ORDER.compare(name, column.name()) == 0 ? expression : SqlText.quoteName(name);
        new FullTextContent(dialect)
                .runColumnChange(table, column.name(), () -> rebuildTable(table, definition, formatValue));
    }

    @Override
    public Optional<SqlAction> convertReferences(
            TableName table, Column from, Column to, boolean isConvertible, BiPredicate<TableName, String> isReplicated)
            throws SQLException {
        UnaryOperator<String> formatValue = name -> isConvertible
                ? formatConversion(name, to)
                : SqliteConversions.formatConversion(
                        from, new Column(to.id(), name, to.kind(), to.scale(), to.sqlType(), false));
        return new ReferenceConversion(dialect, formatValue, isReplicated)
                .convertReferences(table, from, to, isConvertible);
    }

    @Override
    public boolean hasUntypedColumns() {
        return true;
    }

    @Override
    public void convertSavedReferences(TableName table, Column from, Column to) throws SQLException {
        UnaryOperator<String> formatValue = name -> SqliteConversions.formatConversion(
                from, new Column(to.id(), name, to.kind(), to.scale(), to.sqlType(), false));
        new ReferenceConversion(dialect, formatValue, (_, _) -> false).convertSavedValues(table, from.name());
    }

    @Override
    public void createScratchTable(String sqlName, String query) throws SQLException {
        PlaceholderCollations.runWithCollations(
                session, () -> session.executeSql("CREATE TEMP TABLE " + sqlName + " AS " + query));
    }

    /** Lets a column of a STRICT table hold any storage class if it refuses a value. Its stored records stay valid. */
    @Override
    public void runRestoringUpdate(TableName table, String columnName, SqlAction update) throws SQLException {
        SqlAction restore = () -> runWithoutTriggers(table, () -> runWithPragma("ignore_check_constraints", update));
        SqliteTableDefinition definition = readDefinition(table);
        new FullTextContent(dialect).runColumnChange(table, columnName, () -> {
            if (!definition.isStrict() || dialect.getTransactions().runInSavepoint(restore) != null) {
                if (definition.permitAnyStorageClass(columnName)) {
                    writeDefinitions(Map.of(table, definition));
                }
                restore.run();
            }
        });
    }

    @Override
    public boolean hasDeleteTrigger(TableName table) throws SQLException {
        return session.queryList(
                        "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE",
                        result -> "DELETE"
                                .equals(SqliteTableDefinition.findFirstKeyword(
                                        result.getString(1), List.of("DELETE", "INSERT", "UPDATE"))),
                        table.name())
                .contains(true);
    }

    @Override
    public List<SqlAction> listRedirections(TableName table, String temporaryName, String targetName) {
        SqlAction redirectObjects = () -> {
            editSchema(() -> session.executeUpdate(
                    "UPDATE sqlite_schema SET sql = replace(sql, ?, ?) WHERE type IN ('view', 'trigger')",
                    SqlText.quoteName(temporaryName),
                    SqlText.quoteName(targetName)));
            new FullTextContent(dialect).rebuildIndexes(table, targetName);
        };
        return List.of(redirectObjects, () -> {
            SqliteTableDefinition definition = readDefinition(table);
            if (definition.redirectGeneratedColumns(temporaryName, targetName)) {
                rebuildTable(table, definition, SqlText::quoteName);
            }
        });
    }

    @Override
    public void convertColumn(TableName table, Column from, Column to) throws SQLException {
        retypeColumn(table, to, SqliteConversions.formatConversion(from, to));
    }

    /** Foreign keys are off during a migration, so only the definition has to change. */
    @Override
    public SqlConsumer<List<String>> detachForeignKey(LocalForeignKey key) {
        return parentColumns -> {
            SqliteTableDefinition definition = readDefinition(key.child());
            definition.setReferencedColumns(Integer.parseInt(key.name()), parentColumns);
            writeDefinitions(Map.of(key.child(), definition));
        };
    }

    @Override
    public void dropPrimaryKey(TableName table) throws SQLException {
        SqliteTableDefinition definition = readDefinition(table);
        definition.removePrimaryKey();
        rebuildTable(table, definition, SqlText::quoteName);
    }

    @Override
    public void addPrimaryKey(Table table, LocalTable previous) throws SQLException {
        SqliteTableDefinition definition = readDefinition(dialect.getTableName(table));
        definition.addConstraint(formatPrimaryKey(table));
        if (new SqliteTableDefinition(previous.definition()).isWithoutRowid()) {
            definition.setWithoutRowid(!TableOrder.hasRowidKey(table));
        } else if (TableOrder.hasRowidKey(table)) {
            String key = SqlText.getColumnNames(table, table.keyColumns()).getFirst();
            preventRowidChange(dialect.getTableName(table), definition, key, SqlText.quoteName(key));
        }
        rebuildTable(dialect.getTableName(table), definition, SqlText::quoteName);
    }

    @Override
    public void postponePrimaryKey(TableName table) throws SQLException {
        SqliteTableDefinition definition = readDefinition(table);
        definition.addConstraint("CONSTRAINT " + SqlText.quoteName(POSTPONED_KEY) + " CHECK (1)");
        writeDefinitions(Map.of(table, definition));
    }

    @Override
    public void restorePrimaryKey(Table table, LocalTable local) throws SQLException {
        dropForeignKey(local.name(), POSTPONED_KEY);
        for (String index : findOwnKeyIndex(table, local).stream().toList()) {
            session.executeSql("DROP INDEX " + SqlText.quoteName(index));
        }
        addPrimaryKey(table, local);
    }

    /** SQLite compares by the parent's affinity and collation, which is not PostgreSQL's equality for two pairs. */
    @Override
    public boolean canDeclareForeignKey(Column child, Column parent) {
        return !(child.kind() == ValueKind.PADDED_TEXT && parent.kind() == ValueKind.TEXT)
                && !(child.kind() == ValueKind.DECIMAL && parent.kind() == ValueKind.NUMERIC);
    }

    @Override
    public List<String> listOwnForeignKeyNames(LocalCatalog catalog, TableName table) {
        // Only the statement has the names.
        return OWN_FOREIGN_KEY
                .matcher(catalog.getTable(table).definition())
                .results()
                .map(MatchResult::group)
                .toList();
    }

    @Override
    public void addForeignKeys(List<NewForeignKeys> additions) throws SQLException {
        Map<TableName, SqliteTableDefinition> definitions = new LinkedHashMap<>();
        for (NewForeignKeys keys : additions) {
            SqliteTableDefinition definition = readDefinition(keys.table());
            keys.definitions().forEach(definition::addConstraint);
            definitions.put(keys.table(), definition);
        }
        writeDefinitions(definitions);
        LocalCatalog catalog = dialect.readCatalog();
        for (NewForeignKeys keys : additions) {
            for (LocalCatalog.LocalForeignKey key : catalog.getForeignKeysFrom(keys.table())) {
                if (keys.validate() && dialect.getRowStatements().hasUndetectedOrphan(key)) {
                    throw RejectedWriteException.forOrphan(keys.table());
                }
            }
        }
    }

    @Override
    public void dropForeignKey(TableName table, String name) throws SQLException {
        SqliteTableDefinition definition = readDefinition(table);
        definition.removeConstraint(name);
        writeDefinitions(Map.of(table, definition));
    }

    /** Drops the indexes of the column first, as PostgreSQL does. */
    @Override
    public void dropColumn(TableName table, String columnName) throws SQLException {
        String sql =
                "SELECT DISTINCT i.name FROM pragma_index_list(?) i, pragma_index_info(i.name) c WHERE i.origin = 'c' AND c.name = ?";
        for (String index : session.queryList(sql, result -> result.getString(1), table.name(), columnName)) {
            session.executeSql("DROP INDEX " + SqlText.quoteName(index));
        }
        new JoinAliases(dialect, table).interposeSubqueries(columnName);
        List<String> quotedStringObjects = new DependencyProbe(this, session).listObjectsWithQuotedStrings();
        PlaceholderCollations.runWithCollations(session, () -> super.dropColumn(table, columnName));
        for (String object : new DependencyProbe(this, session).listObjectsWithQuotedStrings()) {
            if (!quotedStringObjects.contains(object)) {
                throw new RejectedWriteException(object + " uses the column");
            }
        }
    }

    /** Later inserts omit the column, and would store its initial value. */
    @Override
    public void clearColumn(TableName table, String columnName, String condition) throws SQLException {

        runWithoutTriggers(
                table,
                () -> runWithPragma("ignore_check_constraints", () -> {
                    updateToNull(table, columnName, condition);
                    // A record that predates the column has its value only from the default.
                    String column = SqlText.quoteName(columnName);
                    session.executeSql("UPDATE " + table.toSql() + " SET " + column + " = " + column + " WHERE "
                            + column + " NOTNULL");
                }));
        SqliteTableDefinition definition = readDefinition(table);
        definition.removeDefault(columnName);
        writeDefinitions(Map.of(table, definition));
        new FullTextContent(dialect).rebuildIndexes(table, columnName);
    }

    @Override
    public void runRefreshingCopies(TableName table, String columnName, SqlAction change) throws SQLException {
        new FullTextContent(dialect).runRefreshingCopies(table, columnName, change);
    }

    @Override
    public void dropNullRejectingIndexes(TableName table, String columnName) throws SQLException {
        for (String index : new DependencyProbe(this, session).listDependents(table, columnName, "index")) {
            if (session.hasRows(
                    "SELECT 1 FROM pragma_index_list(?) i, pragma_index_info(i.name) c"
                            + " WHERE i.name = ? AND i.\"unique\" AND (i.partial OR c.name ISNULL)",
                    table.name(),
                    index)) {
                session.executeSql("DROP INDEX " + SqlText.quoteName(index));
            }
        }
    }

    @Override
    public void emptyTable(TableName table) throws SQLException {
        RollbackTriggers triggers = new RollbackTriggers(session);
        triggers.replaceTriggers();
        super.emptyTable(table);
        triggers.restoreTriggers();
    }

    @Override
    public void runWithoutTriggers(TableName table, SqlAction action) throws SQLException {
        List<Map.Entry<String, String>> triggers = session.queryList(
                "SELECT name, sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE ORDER BY rowid",
                result -> Map.entry(result.getString(1), result.getString(2)),
                table.name());
        for (Map.Entry<String, String> trigger : triggers) {
            session.executeSql("DROP TRIGGER " + SqlText.quoteName(trigger.getKey()));
        }
        action.run();
        for (Map.Entry<String, String> trigger : triggers) {
            session.executeSql(trigger.getValue());
        }
    }

    @Override
    public String readDefaultExpression(TableName table, String columnName) throws SQLException {
        return session.queryList(
                        "SELECT coalesce('(' || dflt_value || ')', 'NULL') FROM pragma_table_info(?) WHERE name = ?",
                        result -> result.getString(1),
                        table.name(),
                        columnName)
                .getFirst();
    }

    @Override
    public List<String> listViews(TableName table, String temporaryName) throws SQLException {
        return session.queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'view' AND instr(sql, ?)",
                result -> result.getString(1),
                SqlText.quoteName(temporaryName));
    }

    @Override
    public void redirectView(TableName table, String temporaryName, String targetName, String view)
            throws SQLException {
        editSchema(() -> session.executeUpdate(
                "UPDATE sqlite_schema SET sql = replace(sql, ?, ?) WHERE type = 'view' AND name = ?",
                SqlText.quoteName(temporaryName),
                SqlText.quoteName(targetName),
                view));
    }

    @Override
    public void watchWrites(TableName table) {
        // PRAGMA data_version covers the whole file.
    }

    @Override
    public void finishWrites() {
        // SQLite allows DDL while deferred checks are outstanding.
    }

    SqliteTableDefinition readDefinition(TableName table) throws SQLException {
        return session.queryList(
                        "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE",
                        result -> new SqliteTableDefinition(result.getString(1)),
                        table.name())
                .getFirst();
    }

    private void writeDefinitions(Map<TableName, SqliteTableDefinition> definitions) throws SQLException {
        editSchema(() -> {
            for (Map.Entry<TableName, SqliteTableDefinition> entry : definitions.entrySet()) {
                requireValidDefinition(entry.getValue());
                session.executeUpdate(
                        "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE",
                        entry.getValue().formatStatement(entry.getKey()),
                        entry.getKey().name());
            }
        });
    }

    /** Compiles an edited definition before it is stored. SQLite loads one that names the application's functions or collations. */
    private void requireValidDefinition(SqliteTableDefinition definition) throws SQLException {
        try {
            session.getConnection()
                    .prepareStatement(definition.formatStatement(REBUILT_TABLE))
                    .close();
        } catch (SQLException e) {
            if (!dialect.describeError(e).matches("(?s)no such (collation sequence|function): .*")) {
                throw e;
            }
        }
    }

    void editSchema(SqlAction edit) throws SQLException {
        long version = dialect.readCatalogVersion();
        runWithPragma("writable_schema", edit);
        // RESET clears the flag that makes a rollback discard the parsed schema, and a new version sets it.
        session.executeSql("PRAGMA writable_schema = RESET");
        session.executeSql("PRAGMA schema_version = " + (version + 1));
    }

    /** A key that is declared INTEGER replaces the rowid, and one that is declared INT does not. */
    private void preventRowidChange(
            TableName table, SqliteTableDefinition definition, String keyColumn, String keyExpression)
            throws SQLException {
        Optional<String> rowid = definition.findRowidName();
        if (rowid.isPresent()
                && session.hasRows(
                        "SELECT 1 FROM " + table.toSql() + " WHERE " + rowid.get() + " IS NOT " + keyExpression)) {
            definition.setColumnType(keyColumn, "INT");
        }
    }

    void rebuildTable(TableName table, SqliteTableDefinition definition, UnaryOperator<String> expressionOf)
            throws SQLException {
        PlaceholderCollations.runWithCollations(session, () -> replaceTable(table, definition, expressionOf));
    }

    /** Keeps rowids, by which a full-text index or a local table may refer to rows. */
    private void replaceTable(TableName table, SqliteTableDefinition definition, UnaryOperator<String> expressionOf)
            throws SQLException {
        List<String> indexesAndTriggers = session.queryList(
                "SELECT sql FROM sqlite_schema WHERE type <> 'table' AND tbl_name = ? COLLATE NOCASE AND sql NOTNULL ORDER BY rowid",
                result -> result.getString(1),
                table.name());
        List<String> columns = new ArrayList<>(session.queryList(
                "SELECT name FROM pragma_table_info(?)", result -> result.getString(1), table.name()));
        if (!readDefinition(table).isWithoutRowid()) {
            definition.findRowidName().ifPresent(columns::addFirst);
        }
        session.executeSql(definition.formatStatement(REBUILT_TABLE));
        runWithPragma(
                "ignore_check_constraints",
                () -> session.executeSql("INSERT OR ABORT INTO " + REBUILT_TABLE.toSql() + " ("
                        + SqlText.quoteNames(columns) + ") SELECT " + SqlText.joinEach(columns, ", ", expressionOf)
                        + " FROM " + table.toSql()));
        session.executeSql("DROP TABLE " + table.toSql());
        // The legacy rename does not fail on the views and triggers that name the table that was just dropped.
        runDespiteInvalidObjects(() ->
                runWithPragma("legacy_alter_table", () -> alterTable(REBUILT_TABLE, "RENAME TO " + table.toSql())));
        for (String sql : indexesAndTriggers) {
            session.executeSql(sql);
        }
    }

    @Override
    public boolean hasStateTable() throws SQLException {
        return session.hasRows("SELECT 1 FROM sqlite_schema WHERE name = '_slicerelay_state'");
    }

    @Override
    public boolean hasUnicodeEncoding() {
        return true;
    }
}
