package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.DeferredTypes;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The columns of one PostgreSQL connection that have a provisional type. A CHECK constraint that accepts every row marks each, so
 * the mark follows renames, survives a dump, and ends with its column. Not thread-safe.
 */
final class PostgresDeferredTypes implements DeferredTypes {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresDeferredTypes.class);
    private static final String MARK_PREFIX = SqlText.OWN_PREFIX + "provisional_type_";

    private final Dialect dialect;
    private final Set<TableColumn> widenedColumns = new HashSet<>();
    private @Nullable SQLException snapshotError;

    private record TableColumn(Table table, Column column) {}

    /** {@code localType} is the provisional type of {@code column}. */
    record MarkedColumn(TableName table, Column column, String localType) {
        ColumnConversion.Target createTarget(String toType) {
            return new ColumnConversion.Target(table, column.name(), localType, toType);
        }
    }

    PostgresDeferredTypes(Dialect dialect) {
        this.dialect = dialect;
    }

    void awaitOlderSnapshots() throws SQLException {
        snapshotError = dialect.getTransactions().runInSavepoint(new TableRewrite(dialect)::awaitOlderSnapshots);
    }

    @Override
    public void requireNoOlderSnapshot() throws SQLException {
        if (snapshotError != null) {
            throw snapshotError;
        }
    }

    @Override
    public boolean keepType(TableName table, Column column, boolean convertsValues, SQLException cause)
            throws SQLException {
        LOG.warn(
                "Column {} of table {} keeps its type for now: {}", column.name(), table, dialect.describeError(cause));
        markColumn(table, column.name());
        if (!convertsValues) {
            return false;
        }
        SchemaStatements statements = dialect.getSchemaStatements();
        LocalTable local = dialect.readCatalog().getTable(table);
        String name = SqlText.quoteName(column.name());
        String text = statements.formatConversion(column.name(), column) + "::text";
        String condition = " WHERE " + name + "::text <> " + text;
        String update = "UPDATE " + local.formatRowSource() + " SET " + name + " = " + text + "::"
                + local.getColumn(column.name()).castType() + condition;
        if (!hasResettingReference(table, column.name())) {
            // It fails if the provisional type cannot hold a value, or a constraint refuses one.
            dialect.getTransactions()
                    .runInSavepoint(() -> statements.runWithoutTriggers(
                            table, () -> dialect.getSession().executeSql(update)));
        }
        return dialect.getSession().hasRows("SELECT 1 FROM " + local.formatRowSource() + condition);
    }

    /** Returns whether a foreign key references {@code column} with ON UPDATE SET NULL or SET DEFAULT. */
    private boolean hasResettingReference(TableName table, String column) throws SQLException {
        return dialect.getSession()
                .hasRows(
                        "SELECT 1 FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)"
                                + " WHERE confrelid = ?::regclass AND attname = ? AND confupdtype IN ('n', 'd')",
                        table.toSql(),
                        column);
    }

    @Override
    public void retypeTogether(
            List<Map.Entry<TableName, String>> columns, SqlSession.SqlAction retype, SQLException cause)
            throws SQLException {
        TableRewrite rewrite = new TableRewrite(dialect);
        List<String> definitions = new ArrayList<>();
        for (String resource : List.of("postgres/column-policies", "postgres/column-views")) {
            for (Map.Entry<TableName, String> column : columns) {
                rewrite.requireNoMaterializedView(column.getKey(), column.getValue());
                definitions.addAll(rewrite.dropObjects(resource, column.getKey(), column.getValue()));
            }
        }
        for (Map.Entry<TableName, String> column : columns) {
            unmarkColumn(column.getKey(), column.getValue());
        }
        retype.run();
        for (String sql : definitions.reversed()) {
            SQLException error = dialect.getTransactions()
                    .runInSavepoint(() -> dialect.getSession().executeSql(sql));
            if (error != null) {
                throw new RejectedWriteException("a local view or policy is invalid with the new type of "
                        + SqlText.joinEach(
                                columns,
                                " or ",
                                column -> "column " + SqlText.quoteName(column.getValue()) + " of table "
                                        + column.getKey())
                        + ": " + dialect.describeError(error));
            }
        }
    }

    @Override
    public boolean requestWiderType(Table table, Column column) {
        return widenedColumns.add(new TableColumn(table, column));
    }

    @Override
    public boolean needsWiderType(Table table, Column column) {
        return widenedColumns.contains(new TableColumn(table, column));
    }

    @Override
    public void widenType(TableName table, Column from, Column to, boolean isConvertible) throws SQLException {
        String localType =
                dialect.readCatalog().getTable(table).getColumn(to.name()).type();
        String commonType = PostgresConversions.selectCommonType(localType, to.sqlType());
        // A delivery writes a boolean as t or f.
        String textCast = to.kind() == ValueKind.BOOLEAN ? "::varchar(1)" : "::text";
        String name = SqlText.quoteName(to.name());
        // The original amounts are restored later, except those that are no numbers.
        UnaryOperator<String> formatValue = conversion -> MoneyText.isMoney(to)
                ? conversion + "::" + commonType
                : "coalesce(" + conversion + textCast + ", " + name + "::text)::" + commonType;
        SqlSession.SqlConsumer<String> retype = conversion ->
                new TableRewrite(dialect).retypeColumn(table, to.name(), commonType, formatValue.apply(conversion));
        if (isConvertible) {
            retype.accept(PostgresConversions.formatConversion(to.name(), to.sqlType()));
        } else {
            new PostgresConversions(dialect).runWithConversion(from, to, retype);
        }
        markColumn(table, to.name());
    }

    private void markColumn(TableName table, String column) throws SQLException {
        if (listMarks(table, column).isEmpty()) {
            // A renamed column may have taken along the mark that had this name.
            long nonce = dialect.getSession().queryLong("SELECT txid_current()");
            String name = MARK_PREFIX
                    + HexFormat.of().toHexDigits(Hashing.hashBytes((nonce + column).getBytes(StandardCharsets.UTF_8)));
            // A child that lacked an inheritable constraint could not be attached again.
            String option = dialect.readRowSource(table).equals(table.toSql()) ? "" : " NO INHERIT";
            dialect.getSchemaStatements()
                    .alterTable(
                            table,
                            "ADD CONSTRAINT " + name + " CHECK (num_nulls(" + SqlText.quoteName(column) + ") >= 0)"
                                    + option + " NOT VALID");
        }
    }

    void unmarkColumn(TableName table, String column) throws SQLException {
        for (String name : listMarks(table, column)) {
            dialect.getSchemaStatements().alterTable(table, "DROP CONSTRAINT " + SqlText.quoteName(name));
        }
    }

    private List<String> listMarks(TableName table, String column) throws SQLException {
        return dialect.getSession()
                .queryList(
                        "SELECT conname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)"
                                + " WHERE conrelid = ?::regclass AND attname = ? AND starts_with(conname, ?)",
                        result -> result.getString(1),
                        table.toSql(),
                        column,
                        MARK_PREFIX);
    }

    /** {@code schema} is the committed one, so the requests of its migration have ended. */
    List<MarkedColumn> listMarkedColumns(Schema schema) throws SQLException {
        widenedColumns.removeIf(request -> schema.tables().contains(request.table()));
        SqlSession session = dialect.getSession();
        List<List<String>> rows = session.queryList(
                SqlText.loadResource("postgres/marked-columns"),
                result -> List.of(result.getString(1), result.getString(2), result.getString(3), result.getString(4)),
                MARK_PREFIX);
        List<MarkedColumn> columns = new ArrayList<>();
        for (List<String> row : rows) {
            TableName name = new TableName(row.get(0), row.get(1));
            schema.tables().stream()
                    .filter(table -> dialect.getTableName(table).equals(name))
                    .flatMap(table -> table.columns().stream())
                    .filter(column -> column.name().equals(row.get(2)))
                    .forEach(column -> columns.add(new MarkedColumn(name, column, row.get(3))));
        }
        return columns;
    }
}
