package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The full-text indexes that triggers fill from one column, and that have no {@code content} table from which to rebuild them. An index is
 * refreshed only if its data proves, before the column changes, that it is a plain copy.
 */
final class FullTextCopies {
    private static final Logger LOG = LoggerFactory.getLogger(FullTextCopies.class);
    private static final String REPLICA = SqlText.OWN_PREFIX + "replica";

    private final Dialect dialect;
    private final SqlSession session;
    private final TableName table;
    private final String column;

    /** The name of an index, with a statement that refreshes it. */
    private final List<Map.Entry<String, SqlAction>> refreshes = new ArrayList<>();

    FullTextCopies(Dialect dialect, TableName table, String column) {
        this.dialect = dialect;
        this.table = table;
        this.column = column;
        session = dialect.getSession();
    }

    /** Precedes the change of the column. {@code storesValues} is false for a contentless index. */
    void inspectIndex(String index, String definition, boolean storesValues) throws SQLException {
        boolean isFilled = session
                .queryList(
                        "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE",
                        result -> result.getString(1),
                        table.name())
                .stream()
                .anyMatch(sql -> FullTextContent.mentionsName(sql, index) && FullTextContent.mentionsName(sql, column));
        if (!isFilled) {
            return;
        }
        int refreshCount = refreshes.size();
        SQLException error = dialect.getTransactions().runInSavepoint(() -> {
            LocalTable local = dialect.readCatalog().getTable(table);
            List<String> columns =
                    session.queryList("SELECT name FROM pragma_table_info(?)", result -> result.getString(1), index);
            if (storesValues) {
                inspectStoredValues(index, definition, columns, local);
            } else {
                inspectTokens(index, definition, columns, local);
            }
        });
        if (refreshes.size() == refreshCount) {
            logOutdatedIndex(index, error == null ? "it is no plain copy of its table" : dialect.describeError(error));
        }
    }

    /** Returns the expressions over the table {@code t} by which an index may identify a row. */
    private static List<String> listRowIds(LocalTable local) {
        List<String> names = new ArrayList<>(local.getPrimaryKey().size() == 1 ? local.getPrimaryKey() : List.of());
        new SqliteTableDefinition(local.definition()).findRowidName().ifPresent(names::add);
        return names.stream().map(name -> "t." + SqlText.quoteName(name)).toList();
    }

    /** Finds each column of the index that equals the table's in every row, under some identification of the rows. */
    private void inspectStoredValues(String index, String definition, List<String> columns, LocalTable local)
            throws SQLException {
        String indexName = SqlText.quoteName(index);
        String value = "t." + SqlText.quoteName(column);
        List<String> joins = new ArrayList<>();
        for (String rowId : listRowIds(local)) {
            joins.add(rowId + " = " + indexName + ".rowid");
            columns.forEach(name -> joins.add(rowId + " = " + indexName + "." + SqlText.quoteName(name)));
        }
        for (String name : columns) {
            if (isUnindexed(definition, name)) {
                continue;
            }
            String copy = indexName + "." + SqlText.quoteName(name);
            for (String join : joins) {
                String row = " FROM " + table.toSql() + " t WHERE " + join;
                String isEqual = "EXISTS (SELECT 1" + row + " AND CAST(" + value + " AS TEXT) IS CAST(" + copy
                        + " AS TEXT) COLLATE BINARY)";
                if (!session.hasRows("SELECT 1 FROM " + indexName + " WHERE NOT " + isEqual)) {
                    String update = "UPDATE " + indexName + " SET " + SqlText.quoteName(name) + " = (SELECT " + value
                            + row + ") WHERE NOT " + isEqual + " AND EXISTS (SELECT 1" + row + ")";
                    refreshes.add(Map.entry(index, () -> session.executeSql(update)));
                    break;
                }
            }
        }
    }

    /** Such a column has no words, and often identifies the row to the triggers. */
    private static boolean isUnindexed(String definition, String name) {
        List<String> tokens = SqliteTableDefinition.splitTokens(definition).stream()
                .map(token -> SqliteTableDefinition.toKeyword(SqliteTableDefinition.unquoteName(token)))
                .toList();
        return Collections.indexOfSubList(tokens, List.of(SqliteTableDefinition.toKeyword(name), "UNINDEXED")) >= 0;
    }

    /** Tests whether the index has the tokens that it would get from the table's columns of the same names. */
    private void inspectTokens(String index, String definition, List<String> columns, LocalTable local)
            throws SQLException {
        if (local.findIndex(columns, column) < 0
                || !columns.stream().allMatch(name -> local.findColumn(name).isPresent())) {
            return;
        }
        for (String rowId : listRowIds(local)) {
            String rows = " (rowid, " + SqlText.quoteNames(columns) + ") SELECT " + rowId + ", "
                    + SqlText.quoteNames(columns) + " FROM " + table.toSql() + " t WHERE typeof(" + rowId
                    + ") = 'integer'";
            if (hasSameTokens(index, definition, rows)) {
                String name = SqlText.quoteName(index);
                refreshes.add(Map.entry(index, () -> {
                    session.executeSql("INSERT INTO " + name + " (" + name + ") VALUES ('delete-all')");
                    session.executeSql("INSERT INTO " + name + rows);
                }));
                return;
            }
        }
    }

    private boolean hasSameTokens(String index, String definition, String rows) throws SQLException {
        String indexTokens = "temp." + REPLICA + "_expected";
        String replicaTokens = "temp." + REPLICA + "_actual";
        List<String> tokens = SqliteTableDefinition.splitTokens(definition);
        session.executeSql("CREATE VIRTUAL TABLE temp." + REPLICA + " "
                + String.join("", tokens.subList(SqliteTableDefinition.findKeyword(tokens, "USING"), tokens.size())));
        session.executeSql("INSERT INTO temp." + REPLICA + rows);
        session.executeSql("CREATE VIRTUAL TABLE " + indexTokens + " USING fts5vocab(main, " + SqlText.quoteName(index)
                + ", instance)");
        session.executeSql(
                "CREATE VIRTUAL TABLE " + replicaTokens + " USING fts5vocab(temp, " + REPLICA + ", instance)");
        boolean isSame = !session.hasRows("SELECT * FROM " + indexTokens + " EXCEPT SELECT * FROM " + replicaTokens)
                && !session.hasRows("SELECT * FROM " + replicaTokens + " EXCEPT SELECT * FROM " + indexTokens);
        for (String name : List.of(indexTokens, replicaTokens, "temp." + REPLICA)) {
            session.executeSql("DROP TABLE " + name);
        }
        return isSame;
    }

    /** Follows the change of the column. */
    void refreshIndexes() throws SQLException {
        for (Map.Entry<String, SqlAction> refresh : refreshes) {
            SQLException error = dialect.getTransactions().runInSavepoint(refresh.getValue());
            if (error != null) {
                logOutdatedIndex(refresh.getKey(), dialect.describeError(error));
            }
        }
    }

    private void logOutdatedIndex(String index, String cause) {
        LOG.warn(
                "Full-text index {} keeps the former values of column {} of table {}, so fill it again: {}",
                index,
                column,
                table,
                cause);
    }
}
