package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.Rounding;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the local values that reference a column before it is retyped, because SQLite compares only their stored forms. */
final class ReferenceConversion {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceConversion.class);

    private final Dialect dialect;
    private final SqliteSchemaStatements statements;
    private final LocalCatalog catalog;
    private final UnaryOperator<String> formatValue;
    private final BiPredicate<TableName, String> isReplicated;
    private final Set<Map.Entry<TableName, String>> visitedColumns = new HashSet<>();

    /** {@code formatValue} maps a column's name to the expression of its converted value. */
    ReferenceConversion(Dialect dialect, UnaryOperator<String> formatValue, BiPredicate<TableName, String> isReplicated)
            throws SQLException {
        this.dialect = dialect;
        this.formatValue = formatValue;
        this.isReplicated = isReplicated;
        statements = new SqliteSchemaStatements(dialect);
        catalog = dialect.readCatalog();
    }

    /** One column of a foreign key. */
    private record ChildColumn(LocalForeignKey key, String name) {}

    /** See {@link SqliteSchemaStatements#convertReferences}. */
    Optional<SqlAction> convertReferences(TableName table, Column from, Column to, boolean isConvertible)
            throws SQLException {
        List<String> queries = listValueQueries(table, from.name());
        if (queries.isEmpty()) {
            return Optional.empty();
        }
        String name = SqlText.quoteName(to.name());
        if (mergesValues(table, from.name())) {
            // The delivery replaces the values, except those that local rows retain.
            return Optional.of(() -> retypeWithoutLoss(table, to, name));
        }
        String converted = formatValue.apply(to.name());
        if (tryConversion(table, from.name())) {
            return !isConvertible && statements.readDefinition(table).isStrict()
                    ? Optional.of(() -> retypeWithoutLoss(table, to, converted))
                    : Optional.empty();
        }
        return Optional.of(() -> retypeWithoutLoss(
                table,
                to,
                "iif(" + name + " IN (" + String.join(" UNION ", queries) + "), " + name + ", " + converted + ")"));
    }

    /** Converts the saved values that reference {@code column}, unless one would be rounded. Their parents may have been removed too. */
    void convertSavedValues(TableName table, String column) throws SQLException {
        String converted = formatValue.apply("value");
        String condition = " WHERE table_name = ? COLLATE NOCASE AND column_name = ? COLLATE NOCASE";
        for (ChildColumn child : listChildColumns(table, column)) {
            String tableName = child.key().child().name();
            if (visitedColumns.add(Map.entry(child.key().child(), child.name()))
                    && !dialect.getSession()
                            .queryList(
                                    "SELECT DISTINCT value, " + converted + " FROM _slicerelay_local_value" + condition,
                                    result -> Rounding.isRounded(result.getObject(1), result.getObject(2)),
                                    tableName,
                                    child.name())
                            .contains(true)) {
                dialect.getSession()
                        .executeUpdate(
                                "UPDATE _slicerelay_local_value SET value = " + converted + condition,
                                tableName,
                                child.name());
            }
        }
    }

    private boolean mergesValues(TableName table, String column) throws SQLException {
        return dialect.getSession()
                        .queryLong("SELECT count(DISTINCT " + SqlText.quoteName(column) + ") - count(DISTINCT "
                                + formatValue.apply(column) + ") FROM " + table.toSql())
                > 0;
    }

    /** If the declared type of {@code column} refuses or equates values, it gets that of a double, which has no affinity. */
    private void retypeWithoutLoss(TableName table, Column column, String expression) throws SQLException {
        if (dialect.getTransactions().runInSavepoint(() -> statements.retypeColumn(table, column, expression))
                != null) {
            statements.retypeColumn(table, column.withKind(ValueKind.DOUBLE, 0), expression);
        }
    }

    /** Returns a query for the values of each local column that references {@code column}. */
    private List<String> listValueQueries(TableName table, String column) {
        return listChildColumns(table, column).stream()
                .map(child -> "SELECT +" + SqlText.quoteName(child.name()) + " FROM "
                        + child.key().child().toSql())
                .toList();
    }

    /** Converts the values of all descendants and returns true, or converts none if one would be rounded or is refused. */
    private boolean tryConversion(TableName table, String column) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> convertChildren(table, column));
        if (error != null) {
            LOG.warn(
                    "The values of column {} of table {} that local rows reference are not converted to its new type: {}",
                    column,
                    table,
                    dialect.describeError(error));
        }
        return error == null;
    }

    private List<ChildColumn> listChildColumns(TableName table, String column) {
        List<ChildColumn> children = new ArrayList<>();
        for (LocalForeignKey key : catalog.getForeignKeysTo(table)) {
            int index = catalog.getTable(table).findIndex(key.parentColumns(), column);
            if (index >= 0 && !isReplicated.test(key.child(), key.childColumns().get(index))) {
                children.add(new ChildColumn(key, key.childColumns().get(index)));
            }
        }
        return children;
    }

    /** Converts descendants first, while they still equal their parents. */
    private void convertChildren(TableName table, String column) throws SQLException {
        for (ChildColumn child : listChildColumns(table, column)) {
            if (visitedColumns.add(Map.entry(child.key().child(), child.name()))) {
                convertChildren(child.key().child(), child.name());
                convertColumn(child.key(), child.name(), column);
            }
        }
    }

    private void convertColumn(LocalForeignKey key, String childColumn, String parentColumn) throws SQLException {
        String parentRow = " FROM " + key.parent().toSql() + " p WHERE " + key.formatJoin("c");
        String converted = "(SELECT " + formatValue.apply(parentColumn) + parentRow + ")";
        String condition = " WHERE EXISTS (SELECT 1" + parentRow + ")";
        String name = SqlText.quoteName(childColumn);
        dialect.getSession()
                .scanRows(
                        "SELECT c." + name + ", " + converted + " FROM "
                                + key.child().toSql() + " c" + condition,
                        result -> {
                            if (Rounding.isRounded(result.getObject(1), result.getObject(2))) {
                                throw new RejectedWriteException("a value of column " + childColumn + " of table "
                                        + key.child() + " would be rounded");
                            }
                        });
        SqlAction update = () -> dialect.getSession()
                .executeSql(
                        "UPDATE OR ABORT " + key.child().toSql() + " AS c SET " + name + " = " + converted + condition);
        statements.runWithoutTriggers(key.child(), () -> statements.runWithPragma("ignore_check_constraints", update));
        new FullTextContent(dialect).rebuildIndexes(key.child(), childColumn);
    }
}
