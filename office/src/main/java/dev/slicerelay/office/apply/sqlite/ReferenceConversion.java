package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the local values that reference a column before it is retyped, because SQLite compares only their stored forms. */
final class ReferenceConversion {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceConversion.class);

    private final Dialect dialect;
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
        catalog = dialect.readCatalog();
    }

    /** Converts descendants first, while they still equal their parents. */
    void convertChildren(TableName table, String column) throws SQLException {
        for (LocalForeignKey key : catalog.getForeignKeysTo(table)) {
            int index = catalog.getTable(table).findIndex(key.parentColumns(), column);
            if (index < 0) {
                continue;
            }
            String childColumn = key.childColumns().get(index);
            if (!isReplicated.test(key.child(), childColumn)
                    && visitedColumns.add(Map.entry(key.child(), childColumn))) {
                convertChildren(key.child(), childColumn);
                convertColumn(key, childColumn, column);
            }
        }
    }

    private void convertColumn(LocalForeignKey key, String childColumn, String parentColumn) throws SQLException {
        String parentRow = " FROM " + key.parent().toSql() + " p WHERE " + key.formatJoin("c");
        SqlAction update = () -> dialect.getSession()
                .executeSql("UPDATE OR ABORT " + key.child().toSql() + " AS c SET " + SqlText.quoteName(childColumn)
                        + " = (SELECT " + formatValue.apply(parentColumn) + parentRow + ") WHERE EXISTS (SELECT 1"
                        + parentRow + ")");
        SqliteSchemaStatements statements = new SqliteSchemaStatements(dialect);
        SQLException error = dialect.getTransactions()
                .runInSavepoint(() -> statements.runWithoutTriggers(
                        key.child(), () -> statements.runWithPragma("ignore_check_constraints", update)));
        if (error == null) {
            new FullTextContent(dialect).rebuildIndexes(key.child(), childColumn);
        } else {
            LOG.warn(
                    "Column {} of table {} cannot follow the new type of the column that it references: {}",
                    childColumn,
                    key.child(),
                    dialect.describeError(error));
        }
    }
}
