package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * Compares each index of a table with its rows by an order-independent checksum, which needs two sequential scans instead of a lookup for
 * each entry. It omits what the application's SQLite may compute differently: the order, expressions, virtual columns, and an index whose
 * predicate calls a function.
 */
final class IndexChecksums {
    private static final String STORED_FIELDS = SqlText.loadResource("sqlite/stored-index-fields");

    /** Operators whose results depend on a function, a collation or the formatting of numbers. */
    private static final Set<String> COMPUTED_OPERATORS =
            Set.of("LIKE", "GLOB", "REGEXP", "MATCH", "COLLATE", "|", "CAST");

    private static final Set<String> KEYWORDS_BEFORE_PARENTHESES = Set.of("AND", "OR", "NOT", "IN", "IS", "BETWEEN");

    private final SqlSession session;
    private final TableName table;

    /** {@code definition} is null for the index of a constraint. */
    private record Index(String name, @Nullable String definition) {}

    IndexChecksums(SqlSession session, TableName table) {
        this.session = session;
        this.table = table;
    }

    boolean hasWrongEntry() throws SQLException {
        SqliteTableDefinition definition = session.queryList(
                        "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE",
                        result -> new SqliteTableDefinition(result.getString(1)),
                        table.name())
                .getFirst();
        // The primary index of a table WITHOUT ROWID is the table, and has no row in the schema.
        for (Index index : session.queryList(
                "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? COLLATE NOCASE",
                result -> new Index(result.getString(1), result.getString(2)),
                table.name())) {
            Optional<String> predicate = findPredicate(index);
            if (predicate.isPresent() && hasWrongEntry(index, predicate.get(), definition)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasWrongEntry(Index index, String predicate, SqliteTableDefinition definition) throws SQLException {
        List<String> fields = session.queryList(
                STORED_FIELDS,
                result -> "quote(" + SqlText.quoteName(result.getString(1)) + ")",
                index.name(),
                table.name(),
                definition.findRowidName().orElse(null));
        String select = "SELECT CAST(" + (fields.isEmpty() ? "''" : String.join(" || ',' || ", fields))
                + " AS BLOB) FROM " + table.toSql();
        // NOT INDEXED does not keep a table WITHOUT ROWID from being read through a covering index.
        String tableSource = definition.isWithoutRowid()
                ? session.queryList(
                                "SELECT name FROM pragma_index_list(?) WHERE origin = 'pk'",
                                result -> " INDEXED BY " + SqlText.quoteName(result.getString(1)),
                                table.name())
                        .getFirst()
                : " NOT INDEXED";
        try {
            return sumHashes(select + " INDEXED BY " + SqlText.quoteName(index.name()) + predicate)
                    != sumHashes(select + tableSource + predicate);
        } catch (SQLException e) {
            // The index needs a function or collation of the application.
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
                throw e;
            }
            return false;
        }
    }

    private long sumHashes(String query) throws SQLException {
        long[] sum = new long[1];
        session.scanRows(query, result -> sum[0] += 1 + Hashing.hashBytes(result.getBytes(1)));
        return sum[0];
    }

    /** Returns the WHERE clause of {@code index}, which may be empty, unless SQLite's versions may evaluate it differently. */
    private Optional<String> findPredicate(Index index) throws SQLException {
        List<String> tokens = index.definition() == null
                ? List.of()
                : SqliteTableDefinition.removeQualifiers(SqliteTableDefinition.splitTokens(index.definition()));
        int start = SqliteTableDefinition.findKeyword(tokens, "WHERE");
        if (start < 0) {
            return Optional.of("");
        }
        List<String> predicate = tokens.subList(start + 1, tokens.size());
        List<String> keywords =
                predicate.stream().map(SqliteTableDefinition::toKeyword).toList();
        List<String> virtualColumns = session.queryList(
                "SELECT name FROM pragma_table_xinfo(?) WHERE hidden = 2", result -> result.getString(1), table.name());
        boolean isComputed = keywords.stream().anyMatch(COMPUTED_OPERATORS::contains)
                || IntStream.range(1, keywords.size())
                        .anyMatch(position ->
                                keywords.get(position).equals("(") && isFunctionName(keywords.get(position - 1)))
                || predicate.stream()
                        .map(SqliteTableDefinition::unquoteName)
                        .anyMatch(name -> virtualColumns.stream().anyMatch(name::equalsIgnoreCase));
        return isComputed ? Optional.empty() : Optional.of(" WHERE " + String.join("", predicate));
    }

    private static boolean isFunctionName(String keyword) {
        return !keyword.matches("\\p{Punct}") && !KEYWORDS_BEFORE_PARENTHESES.contains(keyword);
    }
}
