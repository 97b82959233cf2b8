package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Edits the column aliases in a definition that PostgreSQL has printed. After the rename of a column in a USING clause, it prints
 * the table with a list of aliases, which denote columns by position.
 */
final class ColumnAliases {
    private static final String NAME = "(?:(?:\"[^\"]*\")++|\\w++)";
    private static final String UNUSED_PREFIX = SqlText.OWN_PREFIX + "unused_";
    private static final String LITERAL = "'[^']*'";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME);
    private static final Pattern JOIN_ALIASES = Pattern.compile("\\)\\) " + NAME + "\\(");

    private final SqlSession session;
    private final TableName table;
    private final List<String> printedColumns;
    private final Pattern referencePattern;

    /** {@code table} must have the columns with which the definitions are printed. */
    ColumnAliases(SqlSession session, TableName table) throws SQLException {
        this.session = session;
        this.table = table;
        printedColumns = readColumns(session, table);
        String printedName = session.queryList("SELECT ?::regclass::text", result -> result.getString(1), table.toSql())
                .getFirst();
        referencePattern = Pattern.compile("(?<!\\.)(" + Pattern.quote(printedName) + " " + NAME + ")\\((" + NAME
                + "(?:, " + NAME + ")*+)\\)|" + LITERAL + "|" + NAME);
    }

    private static List<String> readColumns(SqlSession session, TableName table) throws SQLException {
        return session.queryList(
                "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
                result -> result.getString(1),
                table.toSql());
    }

    /** Returns {@code definition} with each use of {@code temporaryName}, or of its alias, replaced by one of {@code targetName}. */
    String redirectColumn(String definition, String temporaryName, String targetName) throws SQLException {
        // A generated column that is created again has another position.
        List<String> columns = readColumns(session, table);
        // The aliases of a join denote its columns by position too, and that order would change.
        boolean canReorder = !JOIN_ALIASES.matcher(definition).find();
        return referencePattern
                .matcher(definition)
                .replaceAll(match -> Matcher.quoteReplacement(
                        canReorder && match.group(1) != null
                                ? reorderAliases(match, columns, temporaryName, targetName)
                                : match.group()))
                .replace(temporaryName, SqlText.quoteName(targetName));
    }

    private String reorderAliases(
            MatchResult reference, List<String> columns, String temporaryName, String targetName) {
        List<String> aliases = new ArrayList<>(NAME_PATTERN
                .matcher(reference.group(2))
                .results()
                .map(MatchResult::group)
                .toList());
        if (aliases.size() != printedColumns.size()
                || !printedColumns.containsAll(List.of(temporaryName, targetName))) {
            return reference.group();
        }
        int oldIndex = printedColumns.indexOf(temporaryName);
        // An earlier redirection may have moved the alias.
        if (!aliases.get(oldIndex).startsWith(UNUSED_PREFIX)) {
            aliases.set(printedColumns.indexOf(targetName), aliases.set(oldIndex, UNUSED_PREFIX + oldIndex));
        }
        return reference.group(1) + "("
                + SqlText.joinEach(columns, ", ", name -> aliases.get(printedColumns.indexOf(name))) + ")";
    }
}
