package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds how a rename changes the views and triggers that this connection cannot resolve, such as those that use a virtual table
 * module of the application. SQLite edits only objects that it resolves.
 *
 * <p>In a savepoint, each missing table gets a stub, and each missing column is added to a stub, until the rename succeeds. A stub
 * is an FTS5 table, because only a virtual table can be called with arguments. The savepoint is then rolled back.
 */
final class RenameProbe {
    private static final Pattern OBJECT_ERROR =
            Pattern.compile("(?s)error in (view|trigger) (.*?)(?: after rename)?: (?:no such (table|column): )?(.*)");

    private final Dialect dialect;
    private final SqlSession session;
    private final SqlAction rename;
    private final Map<String, List<String>> columnsByStub = new LinkedHashMap<>();

    /** A view or trigger. The two have separate namespaces. */
    record SchemaObject(String type, String name) {}

    RenameProbe(Dialect dialect, SqlAction rename) {
        this.dialect = dialect;
        this.rename = rename;
        session = dialect.getSession();
    }

    /** Returns the definitions after the rename, except those that no stub makes valid. Changes nothing. */
    Map<SchemaObject, String> readRenamedDefinitions() throws SQLException {
        Map<SchemaObject, String> definitions = new HashMap<>();
        dialect.getTransactions().runInSavepoint(() -> {
            replaceVirtualTables();
            for (String error = tryRename(); error != null; error = tryRename()) {
                Matcher match = OBJECT_ERROR.matcher(error);
                if (!match.matches()) {
                    break;
                }
                if (!addStubObject(match.group(3), match.group(4))) {
                    session.executeSql("DROP " + match.group(1) + " " + SqlText.quoteName(match.group(2)));
                }
            }
            rename.run();
            session.scanRows(
                    "SELECT type, name, sql FROM sqlite_schema WHERE type IN ('view', 'trigger')",
                    result -> definitions.put(
                            new SchemaObject(result.getString(1), result.getString(2)), result.getString(3)));
            dialect.getTransactions().rollbackToSavepoint();
        });
        return definitions;
    }

    /** Hides each virtual table whose module fails, so that it gets a stub. */
    private void replaceVirtualTables() throws SQLException {
        for (String name : session.queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'table' AND coalesce(rootpage, 0) = 0",
                result -> result.getString(1))) {
            String probe = "SELECT * FROM " + SqlText.quoteName(name) + " LIMIT 0";
            if (dialect.getTransactions().runInSavepoint(() -> session.executeSql(probe)) != null) {
                new SqliteSchemaStatements(dialect)
                        .editSchema(() -> session.executeUpdate(
                                // The stub's shadow tables may have the names of those of the table.
                                "DELETE FROM sqlite_schema WHERE tbl_name IN (?1, ?1 || '_data', ?1 || '_idx', ?1 || '_content', ?1 || '_docsize', ?1 || '_config')",
                                name));
            }
        }
    }

    /** Returns the rename's error, or null. Changes nothing. */
    private @Nullable String tryRename() throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> {
            rename.run();
            dialect.getTransactions().rollbackToSavepoint();
        });
        return error == null ? null : dialect.describeError(error);
    }

    /** Returns whether a stub now provides the missing table or column {@code reference}. {@code kind} is null for other errors. */
    private boolean addStubObject(@Nullable String kind, String reference) throws SQLException {
        if ("table".equals(kind)) {
            String name = reference.replaceFirst("^main\\.", "");
            return !columnsByStub.containsKey(name) && tryStub(name, List.of(SqlText.OWN_PREFIX + "column"), null);
        }
        if ("column".equals(kind)) {
            String column =
                    reference.replaceFirst("^\"(.*)\" - should this be.*", "$1").replaceFirst("^.*\\.", "");
            for (String name : List.copyOf(columnsByStub.keySet())) {
                List<String> columns = new ArrayList<>(columnsByStub.getOrDefault(name, List.of()));
                if (!columns.contains(column) && columns.add(column) && tryStub(name, columns, tryRename())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Creates or replaces a stub, unless the rename then still fails with {@code previousError}, or its last column is ambiguous. */
    private boolean tryStub(String name, List<String> columns, @Nullable String previousError) throws SQLException {
        boolean[] isKept = new boolean[1];
        dialect.getTransactions().runInSavepoint(() -> {
            session.executeSql("DROP TABLE IF EXISTS " + SqlText.quoteName(name));
            session.executeSql("CREATE VIRTUAL TABLE " + SqlText.quoteName(name) + " USING fts5("
                    + SqlText.quoteNames(columns) + ")");
            String error = String.valueOf(tryRename());
            isKept[0] = previousError == null
                    || !(error.equals(previousError) || error.endsWith("ambiguous column name: " + columns.getLast()));
            if (!isKept[0]) {
                dialect.getTransactions().rollbackToSavepoint();
            }
        });
        if (isKept[0]) {
            columnsByStub.put(name, columns);
        }
        return isKept[0];
    }
}
