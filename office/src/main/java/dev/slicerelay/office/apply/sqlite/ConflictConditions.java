package dev.slicerelay.office.apply.sqlite;

import static dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition.findKeyword;
import static dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition.removeQualifiers;
import static dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition.splitTokens;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/** Conditions that find, through each unique index of a table, the row that a trigger's row {@code new} may conflict with. */
final class ConflictConditions {
    private static final String PLAIN_CONDITIONS =
            "SELECT condition FROM (" + SqlText.loadResource("sqlite/conflict-conditions") + ") WHERE is_exact";
    private static final String COMPUTED_INDEXES = SqlText.loadResource("sqlite/computed-unique-indexes");

    /** {@code column} is null for an expression. */
    private record IndexTerm(@Nullable String column, String collation) {}

    private ConflictConditions() {}

    static List<String> listConditions(SqlSession session, LocalTable table) throws SQLException {
        String tableName = table.name().name();
        List<String> conditions =
                new ArrayList<>(session.queryList(PLAIN_CONDITIONS, result -> result.getString(1), tableName));
        for (Map.Entry<String, String> index : session.queryList(
                COMPUTED_INDEXES, result -> Map.entry(result.getString(1), result.getString(2)), tableName)) {
            List<IndexTerm> terms = session.queryList(
                    "SELECT name, coll FROM pragma_index_xinfo(?) WHERE key ORDER BY seqno",
                    result -> new IndexTerm(result.getString(1), result.getString(2)),
                    index.getKey());
            conditions.add(formatCondition(table, index.getValue(), terms));
        }
        List<String> validConditions = new ArrayList<>();
        for (String condition : conditions) {
            if (canCompile(session, table, condition)) {
                validConditions.add(condition);
            }
        }
        return validConditions;
    }

    private static String formatCondition(LocalTable table, String indexDefinition, List<IndexTerm> terms) {
        List<String> tokens = removeQualifiers(splitTokens(indexDefinition));
        int whereIndex = findKeyword(tokens, "WHERE");
        String predicate = whereIndex < 0 ? "1" : String.join("", tokens.subList(whereIndex + 1, tokens.size()));
        List<String> expressions = new SqliteTableDefinition(indexDefinition).listIndexExpressions(terms.size());
        List<String> names =
                tokens.stream().map(SqliteTableDefinition::unquoteName).toList();
        String newRow = "1"
                + SqlText.joinEach(
                        table.columns(),
                        "",
                        column -> table.findIndex(names, column.name()) < 0
                                ? ""
                                : ", " + formatNewColumn(table, column.name()));
        StringJoiner condition = new StringJoiner(" AND ").add("(" + predicate + ")");
        for (int index = 0; index < terms.size(); index++) {
            IndexTerm term = terms.get(index);
            String expression = expressions.get(index);
            // An expression may fail for a row that the predicate excludes.
            String newValue = term.column() != null
                    ? "new." + SqlText.quoteName(term.column())
                    : "(SELECT " + expression + " FROM (SELECT " + newRow + ") WHERE " + predicate + ")";
            condition.add("(" + expression + ") COLLATE " + SqlText.quoteName(term.collation()) + " = " + newValue);
        }
        return condition.toString();
    }

    /** A value of {@code new} has no affinity, whereas a compound subquery has that of its last SELECT. */
    private static String formatNewColumn(LocalTable table, String columnName) {
        String column = SqlText.quoteName(columnName);
        return "(SELECT new." + column + " UNION ALL SELECT " + column + " FROM main."
                + table.name().toSql() + " WHERE 0) COLLATE "
                + SqlText.quoteName(new SqliteTableDefinition(table.definition()).getCollation(columnName)) + " AS "
                + column;
    }

    /** Returns false if {@code condition} needs a function or collation of the application, as each write to its index then does. */
    private static boolean canCompile(SqlSession session, LocalTable table, String condition) throws SQLException {
        String source = " FROM main." + table.name().toSql();
        try {
            session.executeSql("SELECT (SELECT 1" + source + " WHERE " + condition + ")" + source + " AS new LIMIT 0");
            return true;
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
                throw e;
            }
            return false;
        }
    }
}
