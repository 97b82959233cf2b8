package dev.slicerelay.office.apply.postgres;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.CatalogIds;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLState;

/** PostgreSQL's DDL. */
final class PostgresSchemaStatements extends SchemaStatements {
    private final PostgresUserTypes userTypes;

    PostgresSchemaStatements(Dialect dialect, PostgresUserTypes userTypes) {
        super(dialect);
        this.userTypes = userTypes;
    }

    @Override
    public String getColumnType(Column column) {
        return userTypes.getColumnType(column);
    }

    @Override
    public void createTable(Table table, boolean isScattered) throws SQLException {
        createNamespace(session, table.namespace());
        // An update that finds space in its page writes no index entry.
        session.executeSql(formatCreateTable(table) + " WITH (fillfactor = 85)");
    }

    /** CREATE SCHEMA IF NOT EXISTS needs a privilege on the database even when the schema exists. */
    static void createNamespace(SqlSession session, String namespace) throws SQLException {
        if (!session.hasRows("SELECT 1 FROM pg_namespace WHERE nspname = ?", namespace)) {
            session.executeSql("CREATE SCHEMA " + SqlText.quoteName(namespace));
        }
    }

    /**
     * Runs the script {@code resource} in the schema of {@code _slicerelay_state}. A schema that has since been created may precede
     * it in the search path, and IF NOT EXISTS would create an empty duplicate there.
     */
    static void createStateObjects(SqlSession session, String resource) throws SQLException {
        runInStateNamespace(session, () -> session.executeScript(resource));
    }

    static void runInStateNamespace(SqlSession session, SqlSession.SqlAction action) throws SQLException {
        String searchPath = session.queryList("SHOW search_path", result -> result.getString(1))
                .getFirst();
        session.executeSql("SELECT set_config('search_path', relnamespace::regnamespace::text, true)"
                + " FROM pg_class WHERE oid = '_slicerelay_state'::regclass");
        action.run();
        session.hasRows("SELECT set_config('search_path', ?, true)", searchPath);
    }

    @Override
    public boolean isSourceTable(TableName table, long catalogId) throws SQLException {
        return session.hasRows(
                        "SELECT 1 FROM pg_trigger WHERE tgrelid = ?::regclass AND starts_with(tgname, 'slicerelay_capture_')",
                        table.toSql())
                && CatalogIds.readCatalogId(session.getConnection()) == catalogId;
    }

    @Override
    public boolean hasLocalObjects(TableName table) throws SQLException {
        return session.hasRows(SqlText.loadResource("postgres/local-objects"), table.toSql());
    }

    @Override
    public boolean hasRelation(TableName name) throws SQLException {
        // The server itself renames the array type of another type.
        return hasClass(name)
                || session.hasRows(
                        "SELECT 1 FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = ? AND typname = ?"
                                + " AND NOT EXISTS (SELECT FROM pg_type WHERE oid = t.typelem AND typarray = t.oid)",
                        name.namespace(),
                        name.name());
    }

    @Override
    public void renameRelation(TableName from, TableName to) throws SQLException {
        if (session.hasRows("SELECT 1 FROM pg_class WHERE oid = to_regclass(?) AND relkind <> 'c'", from.toSql())) {
            renameTable(from, to);
        } else {
            session.executeSql("ALTER TYPE " + from.toSql() + " RENAME TO " + SqlText.quoteName(to.name()));
        }
    }

    private boolean hasClass(TableName name) throws SQLException {
        return session.hasRows(
                "SELECT 1 FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = ? AND relname = ?",
                name.namespace(),
                name.name());
    }

    @Override
    public void renameTable(TableName from, TableName to) throws SQLException {
        if (!from.namespace().equals(to.namespace())) {
            createNamespace(session, to.namespace());
            alterTable(from, "SET SCHEMA " + SqlText.quoteName(to.namespace()));
        }
        alterTable(new TableName(to.namespace(), from.name()), "RENAME TO " + SqlText.quoteName(to.name()));
    }

    @Override
    public boolean needsRetype(Column from, Column to) {
        return !from.sqlType().equals(to.sqlType())
                || (from.userType() != null && !PostgresUserTypes.acceptsValues(from.userType(), to.userType()));
    }

    @Override
    public boolean canConvert(TableName table, Column from, Column to) throws SQLException {
        return new PostgresConversions(dialect).canConvert(dialect.readRowSource(table), from.name(), to.sqlType());
    }

    @Override
    public String formatConversion(String columnName, Column to) {
        return PostgresConversions.formatConversion(columnName, to.sqlType());
    }

    /** The role may lack TEMPORARY. No publication includes an unlogged table. */
    @Override
    public void createScratchTable(String sqlName, String query) throws SQLException {
        session.executeSql("CREATE UNLOGGED TABLE "
                + session.queryList(
                                "SELECT relnamespace::regnamespace FROM pg_class WHERE oid = '_slicerelay_state'::regclass",
                                result -> result.getString(1))
                        .getFirst()
                + "." + sqlName + " AS " + query);
    }

    @Override
    public boolean hasDeleteTrigger(TableName table) throws SQLException {
        return session.hasRows(
                SqlText.loadResource("postgres/table-tree") + SqlText.loadResource("postgres/delete-triggers"),
                table.toSql());
    }

    @Override
    public List<SqlSession.SqlAction> listRedirections(TableName table, String temporaryName, String targetName) {
        return new ColumnRedirection(dialect, table, temporaryName, targetName).listActions();
    }

    @Override
    public void lockTables(Set<TableName> tables) throws SQLException {
        TableLocks.lockTables(session, tables);
    }

    @Override
    public boolean tryLockTable(TableName table) throws SQLException {
        return TableLocks.tryLockTable(session, table);
    }

    @Override
    public void dropNullRejectingIndexes(TableName table, String columnName) throws SQLException {
        new TableRewrite(dialect).dropObjects("postgres/column-unique-indexes", table, columnName);
    }

    @Override
    public void clearColumn(TableName table, String columnName, String condition) throws SQLException {
        // Later inserts omit the column. NULL also overrides the default of a domain.
        String alterColumn = "ALTER COLUMN " + SqlText.quoteName(columnName);
        for (String action : List.of(" DROP IDENTITY IF EXISTS", " DROP EXPRESSION IF EXISTS", " SET DEFAULT NULL")) {
            alterTable(table, alterColumn + action);
        }
        runWithoutTriggers(
                table,
                () -> new TableRewrite(dialect).runDespiteChecks(table, columnName, () -> {
                    updateToNull(table, columnName, condition);
                    runDeferredChecks();
                }));
    }

    @Override
    public void emptyTable(TableName table) throws SQLException {
        super.emptyTable(table);
        runDeferredChecks();
    }

    @Override
    public void runWithoutTriggers(TableName table, SqlSession.SqlAction action) throws SQLException {
        runDeferredChecks();
        new TableRewrite(dialect).runWithoutTriggers(table, () -> {
            action.run();
            runDeferredChecks();
        });
    }

    @Override
    public void runDespiteViolatedChecks(TableName table, SqlSession.SqlAction update) throws SQLException {
        runDeferredChecks();
        // No CHECK can name this system column, so only the constraints that are NOT VALID are suspended.
        new TableRewrite(dialect).runDespiteChecks(table, "ctid", () -> {
            update.run();
            runDeferredChecks();
        });
    }

    /** A queued check prevents DDL on its table. */
    private void runDeferredChecks() throws SQLException {
        session.executeSql("SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED");
    }

    @Override
    public List<String> listViews(TableName table, String temporaryName) throws SQLException {
        return new TableRewrite(dialect).listViews(table, temporaryName);
    }

    @Override
    public void redirectView(TableName table, String temporaryName, String targetName, String view)
            throws SQLException {
        new TableRewrite(dialect).redirectView(table, temporaryName, targetName, view);
    }

    @Override
    public String formatInitialValue(Column column) {
        if (MoneyText.isMoney(column)) {
            String amount = MoneyText.formatNumeric(column, requireNonNull(column.initialValue()));
            return dialect.getLocalValueSyntax().quoteLiteral(amount) + "::" + MoneyText.getNumericType(column) + "::"
                    + column.sqlType();
        }
        return "CAST(" + dialect.getLocalValueSyntax().quoteLiteral(requireNonNull(column.initialValue())) + " AS "
                + column.sqlType() + ")";
    }

    @Override
    public void addColumn(TableName table, Column column) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> addColumnWithDefault(table, column));
        if (error == null) {
            return;
        }
        if (column.initialValue() == null
                || !PSQLState.NOT_IMPLEMENTED.getState().equals(error.getSQLState())) {
            throw error;
        }
        // PostgreSQL refuses a default while a column of another table has this table's row type.
        super.addColumn(table, column.withInitialValue(null));
        LocalTable local = dialect.readCatalog().getTable(table);
        String value = column.userType() == null ? formatInitialValue(column) : userTypes.formatInitialValue(column);
        runDespiteViolatedChecks(table, () -> fillColumn(local, column.name(), value));
    }

    private void addColumnWithDefault(TableName table, Column column) throws SQLException {
        if (column.userType() == null || column.initialValue() == null) {
            super.addColumn(table, column);
        } else if (dialect.getTransactions()
                        .runInSavepoint(() -> alterTable(
                                table,
                                "ADD COLUMN " + SqlText.quoteName(column.name()) + " " + getColumnType(column)
                                        + " DEFAULT " + userTypes.formatInitialValue(column)))
                != null) {
            // The local enum lacks the label. A later conversion gives the column its type.
            super.addColumn(table, column.withUserType(null));
        }
        alterTable(table, "ALTER COLUMN " + SqlText.quoteName(column.name()) + " DROP DEFAULT");
    }

    @Override
    public void prepareRetype() throws SQLException {
        userTypes.getDeferredTypes().awaitOlderSnapshots();
    }

    @Override
    public void retypeColumn(TableName table, Column column, String expression) throws SQLException {
        TableRewrite rewrite = new TableRewrite(dialect);
        String type = userTypes.getInstalledType(column);
        SqlSession.SqlAction retypeAsDelivered =
                () -> rewrite.retypeColumn(table, column.name(), column.sqlType(), expression);
        if (type.equals(column.sqlType()) || !expression.equals(formatConversion(column.name(), column))) {
            retypeAsDelivered.run();
            return;
        }
        // A local index may be valid with two extension types, and not with text. The delivery replaces the values that
        // the type refuses.
        SqlConsumer<String> retype = value -> rewrite.retypeColumn(table, column.name(), type, value);
        if (dialect.getTransactions()
                                .runInSavepoint(
                                        () -> retype.accept(PostgresConversions.formatConversion(column.name(), type)))
                        != null
                && dialect.getTransactions().runInSavepoint(retypeAsDelivered) != null) {
            new PostgresConversions(dialect)
                    .runWithConversion(
                            column, new Column(column.id(), column.name(), column.kind(), 0, type, false), retype);
        }
    }

    @Override
    public void convertColumn(TableName table, Column from, Column to) throws SQLException {
        new TableRewrite(dialect).requireNoMaterializedView(table, to.name());
        new PostgresConversions(dialect).runWithConversion(from, to, conversion -> retypeColumn(table, to, conversion));
    }

    @Override
    public void discardValues(TableName table, Column column) throws SQLException {
        new TableRewrite(dialect).requireNoMaterializedView(table, column.name());
        super.discardValues(table, column);
    }

    @Override
    public SqlConsumer<List<String>> detachForeignKey(LocalForeignKey key) throws SQLException {
        DroppedKey dropped = dropLocalKey(key);
        return parentColumns -> alterTable(key.child(), dropped.formatAddition(parentColumns, ""));
    }

    @Override
    public SqlConsumer<LocalForeignKey> suspendForeignKey(LocalForeignKey key) throws SQLException {
        DroppedKey dropped = dropLocalKey(key);
        return renamed -> {
            DroppedKey restored = new DroppedKey(renamed, dropped.options(), dropped.commentLiteral());
            SqlConsumer<String> addKey =
                    options -> alterTable(renamed.child(), restored.formatAddition(renamed.parentColumns(), options));
            if (dialect.getTransactions().runInSavepoint(() -> addKey.accept("")) != null) {
                addKey.accept(" NOT VALID");
            }
        };
    }

    private record DroppedKey(LocalForeignKey key, String options, String commentLiteral) {
        String formatAddition(List<String> parentColumns, String extraOptions) {
            return "ADD CONSTRAINT " + SqlText.quoteName(key.name()) + " FOREIGN KEY ("
                    + SqlText.quoteNames(key.childColumns()) + ") REFERENCES "
                    + key.parent().toSql() + " (" + SqlText.quoteNames(parentColumns) + ")" + options + extraOptions
                    + "; COMMENT ON CONSTRAINT " + SqlText.quoteName(key.name()) + " ON "
                    + key.child().toSql() + " IS " + commentLiteral;
        }
    }

    private DroppedKey dropLocalKey(LocalForeignKey key) throws SQLException {
        DroppedKey dropped = session.queryList(
                        SqlText.loadResource("postgres/foreign-key-options"),
                        result -> new DroppedKey(key, result.getString(1), result.getString(2)),
                        key.child().toSql(),
                        key.name())
                .getFirst();
        dropForeignKey(key.child(), key.name());
        return dropped;
    }

    @Override
    public void exposeRows(List<TableName> tables) throws SQLException {
        // Each reload locks its table until the commit, so no open transaction has read an earlier state of any.
        for (TableName table : tables) {
            new TableRewrite(dialect)
                    .reloadTable(table, "the schema change reloads table " + table + ", and cannot proceed until ");
        }
    }

    @Override
    public void dropPrimaryKey(TableName table) throws SQLException {
        for (String name : session.queryList(
                "SELECT conname FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'p'",
                result -> result.getString(1),
                table.toSql())) {
            alterTable(table, "DROP CONSTRAINT " + SqlText.quoteName(name));
        }
    }

    @Override
    public void addPrimaryKey(Table table, LocalTable previous) throws SQLException {
        alterTable(dialect.getTableName(table), "ADD " + formatPrimaryKey(table));
    }

    @Override
    public void postponePrimaryKey(TableName table) throws SQLException {
        String option = dialect.readRowSource(table).equals(table.toSql()) ? "" : " NO INHERIT";
        alterTable(table, "ADD CONSTRAINT " + POSTPONED_KEY + " CHECK (true)" + option + " NOT VALID");
    }

    /** Foreign keys depend on the index, so it must become that of the key. A partitioned table does not allow that. */
    @Override
    public void restorePrimaryKey(Table table, LocalTable local) throws SQLException {
        alterTable(local.name(), "DROP CONSTRAINT IF EXISTS " + POSTPONED_KEY);
        Optional<String> index = findOwnKeyIndex(table, local).filter(_ -> local.inheritable());
        String key = formatPrimaryKey(table);
        alterTable(
                local.name(),
                "ADD "
                        + index.map(name -> key.substring(0, key.indexOf(" PRIMARY KEY ("))
                                        + " PRIMARY KEY USING INDEX " + SqlText.quoteName(name))
                                .orElse(key));
    }

    @Override
    public boolean roundsValue(TableName table, Column from, Column to) throws SQLException {
        return new PostgresConversions(dialect).roundsValue(dialect.readRowSource(table), from.name(), to.sqlType());
    }

    @Override
    public boolean canDeclareForeignKey(Column child, Column parent) {
        return true;
    }

    @Override
    public boolean canCompareColumns(Column child, String childType, Column parent, String parentType) {
        ValueCodec codec = dialect.getRowStatements().getCodec();
        return PostgresConversions.areComparable(childType, parentType)
                || (codec.isExactType(child, childType) && codec.isExactType(parent, parentType));
    }

    @Override
    public List<String> listOwnForeignKeyNames(LocalCatalog catalog, TableName table) {
        return catalog.getForeignKeysFrom(table).stream()
                .map(LocalForeignKey::name)
                .filter(name -> name.startsWith(SqlText.OWN_PREFIX))
                .toList();
    }

    @Override
    public void addForeignKeys(List<NewForeignKeys> additions) throws SQLException {
        // New tables have no statistics, so the planner could validate a key with one index probe for each row.
        session.executeSql(
                "SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off");
        for (NewForeignKeys keys : additions) {
            alterTable(
                    keys.table(),
                    SqlText.joinEach(
                            keys.definitions(),
                            ", ",
                            definition -> "ADD " + definition + (keys.validate() ? "" : " NOT VALID")));
        }
        session.executeSql("SET LOCAL enable_nestloop = on");
    }

    @Override
    public void dropForeignKey(TableName table, String name) throws SQLException {
        alterTable(table, "DROP CONSTRAINT " + SqlText.quoteName(name));
    }

    @Override
    public void watchWrites(TableName table) throws SQLException {
        if (!isWatched(session, table)) {
            createStateObjects(session, "postgres/notify-function");
            session.executeSql(SqlText.loadResource("postgres/notify-trigger").replace("%s", table.toSql()));
            alterTable(table, "ENABLE ALWAYS TRIGGER _slicerelay_notify");
        }
    }

    /** Returns whether {@link #watchWrites} has run for {@code table}, as it does for each replicated one. */
    static boolean isWatched(SqlSession session, TableName table) throws SQLException {
        return session.hasRows(
                "SELECT 1 FROM pg_trigger WHERE tgrelid = ?::regclass AND tgname = '_slicerelay_notify'",
                table.toSql());
    }

    @Override
    public void finishWrites() throws SQLException {
        session.executeSql("SET CONSTRAINTS ALL IMMEDIATE");
    }

    @Override
    public boolean hasStateTable() throws SQLException {
        return session.hasRows("SELECT 1 WHERE to_regclass('_slicerelay_state') IS NOT NULL");
    }

    @Override
    public boolean hasUnicodeEncoding() throws SQLException {
        return "UTF8".equals(session.getConnection().unwrap(PGConnection.class).getParameterStatus("server_encoding"));
    }
}
