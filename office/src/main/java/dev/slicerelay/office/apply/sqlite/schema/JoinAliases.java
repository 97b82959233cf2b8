package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Keeps the views and triggers valid that join on a column by its name, with USING or NATURAL. No rename can edit such a join,
 * because it names the columns of two tables at once. The object therefore gets a subquery in place of the table, whose aliases
 * keep the current names.
 */
final class JoinAliases {
    private static final TableName PROBE = new TableName("", SqlText.OWN_PREFIX + "joined");
    private static final String SOURCE_ALIAS = SqlText.OWN_PREFIX + "source";
    private static final Pattern AFTER_TABLE =
            Pattern.compile("[),;]?|JOIN|NATURAL|LEFT|RIGHT|FULL|INNER|CROSS|ON|USING"
                    + "|WHERE|GROUP|HAVING|WINDOW|ORDER|LIMIT|UNION|INTERSECT|EXCEPT|INDEXED|NOT");
    private static final Set<String> BEFORE_WILDCARD = Set.of("SELECT", "DISTINCT", "ALL", ",", ".");

    private final Dialect dialect;
    private final SqlSession session;
    private final TableName table;

    /** A view or trigger. */
    private record Definition(String type, String name, List<String> tokens) {
        String getKeyword(int index) {
            return index < 0 || index >= tokens.size() ? "" : SqliteTableDefinition.toKeyword(tokens.get(index));
        }

        IntStream findKeyword(String keyword) {
            return IntStream.range(0, tokens.size())
                    .filter(index -> getKeyword(index).equals(keyword));
        }

        IntStream findName(String identifier) {
            return IntStream.range(0, tokens.size())
                    .filter(index -> SqliteSyntax.NAME_ORDER.compare(
                                    SqliteTableDefinition.unquoteName(tokens.get(index)), identifier)
                            == 0);
        }

        boolean hasName(String identifier) {
            return findName(identifier).findAny().isPresent();
        }

        boolean usesAllColumns() {
            return findKeyword("NATURAL").findAny().isPresent()
                    || findKeyword("*").anyMatch(index -> BEFORE_WILDCARD.contains(getKeyword(index - 1)));
        }

        boolean isInUsingClause(int index) {
            int start = index - 1;
            while (getKeyword(start).equals(",")) {
                start -= 2;
            }
            return getKeyword(start - 1).equals("USING");
        }
    }

    JoinAliases(Dialect dialect, TableName table) {
        this.dialect = dialect;
        this.table = table;
        session = dialect.getSession();
    }

    /** Precedes a rename or drop of {@code column}. An object that cannot be edited stays as it is, and SQLite may refuse the rename. */
    void interposeSubqueries(String column) throws SQLException {
        for (Definition definition : listJoiningObjects(column)) {
            if (definition.hasName(table.name())) {
                dialect.getTransactions().runInSavepoint(() -> interposeSubquery(definition));
            }
        }
    }

    private void interposeSubquery(Definition definition) throws SQLException {
        String sql = replaceReferences(markReferences(definition));
        // A syntax error in a stored definition would make the database unreadable.
        session.getConnection()
                .prepareStatement(SqliteTableDefinition.replaceObjectName(sql, definition.getKeyword(1), PROBE.name()))
                .close();
        new SqliteSchemaStatements(dialect)
                .editSchema(() -> session.executeUpdate(
                        "UPDATE sqlite_schema SET sql = ? WHERE type = ? AND name = ?",
                        sql,
                        definition.type(),
                        definition.name()));
        markReferences(definition);
    }

    /** Returns the current definition of {@code object}, with {@link #PROBE} for each token that denotes the table. Throws if it is invalid. */
    private Definition markReferences(Definition object) throws SQLException {
        List<Definition> definitions = new ArrayList<>();
        dialect.getTransactions().runInSavepoint(() -> {
            dialect.getSchemaStatements().renameTable(table, PROBE);
            definitions.addAll(readDefinitions());
            dialect.getTransactions().rollbackToSavepoint();
        });
        return definitions.stream()
                .filter(definition -> definition.type().equals(object.type())
                        && definition.name().equals(object.name())
                        && definition.hasName(PROBE.name()))
                .findFirst()
                .orElseThrow(() -> new RejectedWriteException(
                        object.type() + " " + object.name() + " is invalid, or does not use table " + table));
    }

    /** Includes the views through which such an object may read {@code column}, because their columns must keep their names. */
    private List<Definition> listJoiningObjects(String column) throws SQLException {
        List<Definition> definitions = readDefinitions();
        List<Definition> objects = new ArrayList<>();
        for (Definition definition : definitions) {
            if (mayJoinByName(definition, column)) {
                objects.add(definition);
            }
        }
        for (int index = 0; index < objects.size(); index++) {
            for (Definition view : definitions) {
                if (view.type().equals("view")
                        && !objects.contains(view)
                        && objects.get(index).hasName(view.name())
                        && (view.hasName(column) || view.usesAllColumns())) {
                    objects.add(view);
                }
            }
        }
        return objects;
    }

    private List<Definition> readDefinitions() throws SQLException {
        return session.queryList(
                "SELECT type, name, sql FROM sqlite_schema WHERE type IN ('view', 'trigger')",
                result -> new Definition(
                        result.getString(1),
                        result.getString(2),
                        SqliteTableDefinition.splitTokens(result.getString(3))));
    }

    private boolean mayJoinByName(Definition definition, String column) throws SQLException {
        if (definition.findKeyword("NATURAL").findAny().isEmpty()) {
            return definition.findName(column).anyMatch(definition::isInUsingClause);
        }
        boolean[] isShared = {
            definition
                    .findName(column)
                    .anyMatch(index -> definition.isInUsingClause(index)
                            || definition.getKeyword(index - 1).equals("AS"))
        };
        for (String relation : session.queryList(
                "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') AND name <> ? COLLATE NOCASE",
                result -> result.getString(1),
                table.name())) {
            if (definition.hasName(relation)) {
                // This connection cannot resolve a relation that uses an extension of the application.
                dialect.getTransactions()
                        .runInSavepoint(() -> isShared[0] |= session.hasRows(
                                "SELECT 1 FROM pragma_table_xinfo(?) WHERE name = ? COLLATE NOCASE", relation, column));
            }
        }
        return isShared[0];
    }

    /** Returns {@code definition} with a subquery for {@link #PROBE} in each FROM clause, and with the table's name elsewhere. */
    private String replaceReferences(Definition definition) throws SQLException {
        String outputs = formatOutputs(definition);
        List<String> tokens = definition.tokens();
        for (int index : definition.findName(PROBE.name()).toArray()) {
            int start = definition.getKeyword(index - 1).equals(".") ? index - 2 : index;
            String previous = definition.getKeyword(start - 1);
            // No schema name can qualify a subquery.
            tokens.subList(start, index).replaceAll(_ -> " ");
            tokens.set(
                    index, (start < index ? table.toSql() : tokens.get(index).replace(PROBE.toSql(), table.toSql())));
            if (Set.of("FROM", "JOIN", ",", "(").contains(previous)
                    && !definition.getKeyword(start - 2).equals("DELETE")
                    && !definition.getKeyword(index + 1).equals(".")
                    && !definition.getKeyword(index + 1).equalsIgnoreCase(SOURCE_ALIAS)) {
                replaceReference(definition, index, outputs);
            }
        }
        return String.join("", tokens);
    }

    private void replaceReference(Definition definition, int index, String outputs) {
        String next = definition.getKeyword(index + 1);
        boolean hasAlias = !AFTER_TABLE.matcher(next).matches();
        int hintStart = index + (next.equals("AS") ? 3 : hasAlias ? 2 : 1);
        int hintLength = switch (definition.getKeyword(hintStart)) {
            case "INDEXED" -> 3;
            case "NOT" -> 2;
            default -> 0;
        };
        List<String> hint = definition.tokens().subList(hintStart, hintStart + hintLength);
        String subquery =
                " (SELECT " + outputs + " FROM " + table.toSql() + " " + SOURCE_ALIAS + String.join("", hint) + ") ";
        hint.replaceAll(_ -> " ");
        definition.tokens().set(index, hasAlias ? subquery : subquery + "AS " + table.toSql());
    }

    /** Omits the columns that {@code definition} cannot use, so that they can still be dropped. */
    private String formatOutputs(Definition definition) throws SQLException {
        boolean usesAll = definition.usesAllColumns();
        List<String> columns = new ArrayList<>(session.queryList(
                "SELECT name FROM pragma_table_xinfo(?)", result -> result.getString(1), table.name()));
        columns.removeIf(name -> !usesAll && !definition.hasName(name));
        for (String rowid : List.of("rowid", "_rowid_", "oid")) {
            String probe = "SELECT t." + rowid + " FROM " + table.toSql() + " t";
            if (definition.hasName(rowid)
                    && columns.stream().noneMatch(rowid::equalsIgnoreCase)
                    && dialect.getTransactions().runInSavepoint(() -> session.hasRows(probe)) == null) {
                if (usesAll) {
                    throw new RejectedWriteException(
                            definition.type() + " " + definition.name() + " uses both " + rowid + " and * or NATURAL");
                }
                columns.add(rowid);
            }
        }
        return SqlText.joinEach(
                columns, ", ", name -> SOURCE_ALIAS + "." + SqlText.quoteName(name) + " AS " + SqlText.quoteName(name));
    }
}
