package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the full-text indexes that have no external content, and so cannot be rebuilt. Only the update triggers of a table tell
 * what such an index contains. A migration runs those of their statements that write one, and no others.
 */
final class FullTextTriggers {
    private static final Logger LOG = LoggerFactory.getLogger(FullTextTriggers.class);

    private final Dialect dialect;
    private final SqlSession session;
    private final TableName table;
    private final Map<String, String> definitionsByName = new LinkedHashMap<>();
    private final Set<String> conditionNames = new TreeSet<>(SqliteDialect.NAME_ORDER);

    FullTextTriggers(Dialect dialect, TableName table) throws SQLException {
        this.dialect = dialect;
        this.table = table;
        session = dialect.getSession();
        List<String> indexes = new FullTextContent(dialect).listIndexesWithoutExternalContent();
        for (Map.Entry<String, String> trigger : new SqliteSchemaStatements(dialect).readTriggers(table)) {
            addTrigger(trigger.getKey(), SqliteTableDefinition.splitTokens(trigger.getValue()), indexes);
        }
    }

    private void addTrigger(String name, List<String> tokens, List<String> indexes) {
        List<String> keywords =
                tokens.stream().map(SqliteTableDefinition::toKeyword).toList();
        int bodyStart = keywords.indexOf("BEGIN") + 1;
        StringBuilder body = new StringBuilder();
        int start = bodyStart;
        for (int end = start; end < tokens.size(); end++) {
            if (keywords.get(end).equals(";")) {
                int target = findTarget(keywords.subList(start, end + 1));
                String targetName = SqliteTableDefinition.unquoteName(tokens.get(start + target));
                if (target > 0
                        && indexes.stream()
                                .anyMatch(index -> SqliteDialect.NAME_ORDER.compare(index, targetName) == 0)) {
                    body.append(String.join("", tokens.subList(start, end + 1)));
                    tokens.subList(start, end).stream()
                            .dropWhile(token ->
                                    !SqliteTableDefinition.toKeyword(token).equals("WHERE"))
                            .forEach(token -> conditionNames.add(SqliteTableDefinition.unquoteName(token)));
                }
                start = end + 1;
            }
        }
        if (!body.isEmpty() && keywords.subList(0, bodyStart).contains("UPDATE")) {
            definitionsByName.put(name, String.join("", tokens.subList(0, bodyStart)) + body + " END");
        }
    }

    /** Returns the index of the table that a statement writes, or 0 if it writes none or may end the update. */
    private static int findTarget(List<String> keywords) {
        if (keywords.size() < 4 || keywords.contains("ROLLBACK") || keywords.contains("RAISE")) {
            return 0;
        }
        int policyLength = keywords.get(1).equals("OR") ? 2 : 0;
        return switch (keywords.getFirst()) {
            case "INSERT", "REPLACE", "DELETE" -> policyLength + 2;
            case "UPDATE" -> policyLength + 1;
            default -> 0;
        };
    }

    /** Runs {@code update}, perhaps twice. It maintains the indexes if it can. */
    void runUpdate(SqlAction update) throws SQLException {
        if (!tryUpdate(update)) {
            dialect.getSchemaStatements().runWithoutTriggers(table, update);
        }
    }

    /** As {@link #runUpdate}, for an {@code update} that sets {@code column} to NULL. The entries keep a column that may identify them. */
    void runClearingUpdate(String column, SqlAction update) throws SQLException {
        if (mayIdentifyEntries(column)) {
            dialect.getSchemaStatements().runWithoutTriggers(table, update);
        } else {
            runUpdate(update);
        }
    }

    /** Gives the indexes the values of {@code targetName}, before the triggers read it instead of the empty {@code column}. */
    void indexReplacement(String column, String targetName) throws SQLException {
        if (!mayIdentifyEntries(column) && tryUpdate(() -> setColumn(column, SqlText.quoteName(targetName)))) {
            dialect.getSchemaStatements().runWithoutTriggers(table, () -> setColumn(column, "NULL"));
        }
    }

    /** An integer may be the rowid of an entry. */
    private boolean mayIdentifyEntries(String column) throws SQLException {
        return conditionNames.contains(column)
                || session.hasRows(
                        "SELECT 1 FROM pragma_table_info(?) WHERE name = ? COLLATE NOCASE AND type LIKE '%INT%'",
                        table.name(), column);
    }

    private void setColumn(String column, String value) throws SQLException {
        String sql = dialect.getLocalValueSyntax()
                        .formatUpdatePrefix(dialect.readCatalog().getTable(table)) + " SET " + SqlText.quoteName(column)
                + " = " + value;
        new SqliteSchemaStatements(dialect).runWithPragma("ignore_check_constraints", () -> session.executeSql(sql));
    }

    /** As {@link #tryUpdate}, sets {@code column} to {@code expression}. The column loses its affinity, so that triggers see both types. */
    boolean tryConversion(Column column, String expression) throws SQLException {
        return tryUpdate(() -> {
            SqliteSchemaStatements statements = new SqliteSchemaStatements(dialect);
            SqliteTableDefinition definition = statements.readDefinition(table);
            definition.setColumnType(column.name(), "");
            statements.rebuildTable(table, definition, SqlText::quoteName);
            String integer = "CAST(" + expression + " AS INTEGER)";
            String value =
                    List.of("INTEGER", "NUMERIC").contains(definition.adaptType(statements.getColumnType(column)))
                            ? "iif(" + integer + " = " + expression + ", " + integer + ", " + expression + ")"
                            : expression;
            setColumn(column.name(), value);
        });
    }

    /** Runs {@code update} and returns true, or changes nothing if there is no index to maintain or a statement fails. */
    private boolean tryUpdate(SqlAction update) throws SQLException {
        if (definitionsByName.isEmpty()) {
            return false;
        }
        SQLException error = dialect.getTransactions()
                .runInSavepoint(() -> dialect.getSchemaStatements().runWithoutTriggers(table, () -> {
                    for (String definition : definitionsByName.values()) {
                        session.executeSql(definition);
                    }
                    update.run();
                    for (String name : definitionsByName.keySet()) {
                        session.executeSql("DROP TRIGGER main." + SqlText.quoteName(name));
                    }
                }));
        if (error != null) {
            LOG.warn(
                    "The full-text indexes of table {} may be outdated after a migration: {}",
                    table,
                    dialect.describeError(error));
        }
        return error == null;
    }
}
