package dev.slicerelay.office.apply.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The views that the office creates and replaces, within one transaction. Each has a comment with the hash of its query.
 *
 * <p>A replaced view keeps its grants. PostgreSQL can neither drop a view that another object reads, nor drop or retype its columns.
 * Such a view therefore keeps every column with its type, and a removed one is NULL.
 */
final class MaintainedViews {
    private static final String COMMENT_PREFIX = "Maintained by slicerelay: ";

    private final Dialect dialect;
    private final SqlSession session;

    /** The privileges of each dropped view, by the name under which it returns. */
    private final Map<TableName, List<String>> droppedGrantees = new HashMap<>();

    MaintainedViews(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    List<TableName> listViews() throws SQLException {
        return session.queryList(
                "SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v'"
                        + " AND pg_has_role(relowner, 'USAGE') AND starts_with(obj_description(c.oid, 'pg_class'), ?)",
                result -> new TableName(result.getString(1), result.getString(2)),
                COMMENT_PREFIX);
    }

    void putView(TableName view, List<String> columnNames, String query) throws SQLException {
        String comment = COMMENT_PREFIX + Long.toHexString(Hashing.hashBytes((columnNames + query).getBytes(UTF_8)));
        if (hasComment(view, comment)) {
            return;
        }
        if (readColumnTypes(view).isEmpty() || tryDropView(view, view)) {
            session.executeSql(
                    "CREATE VIEW " + view.toSql() + " (" + SqlText.quoteNames(columnNames) + ") AS " + query);
            for (String grantee : droppedGrantees.getOrDefault(view, List.of())) {
                session.executeSql("GRANT SELECT ON " + view.toSql() + " TO " + grantee);
            }
        } else {
            replaceKeepingColumns(view, SqlText.quoteNames(columnNames), query);
        }
        setComment(view, comment);
    }

    private void replaceKeepingColumns(TableName view, String columnList, String query) throws SQLException {
        TableName probe = new TableName(view.namespace(), SqlText.OWN_PREFIX + "probe");
        session.executeSql("CREATE VIEW " + probe.toSql() + " (" + columnList + ") AS " + query);
        Map<String, String> newTypes = readColumnTypes(probe);
        session.executeSql("DROP VIEW " + probe.toSql());
        List<String> columns = new ArrayList<>();
        readColumnTypes(view).forEach((name, type) -> {
            String column = SqlText.quoteName(name);
            String newType = newTypes.remove(name);
            String value = newType == null ? "NULL" : "_slicerelay_parse(" + column + "::text, NULL::" + type + ")";
            columns.add(type.equals(newType) ? column : value + "::" + type + " AS " + column);
        });
        newTypes.keySet().forEach(name -> columns.add(SqlText.quoteName(name)));
        session.executeSql("CREATE OR REPLACE VIEW " + view.toSql() + " AS SELECT " + String.join(", ", columns)
                + " FROM (" + query + ") q (" + columnList + ")");
    }

    void detachView(TableName view, TableName nextName, Map<String, String> nextColumnNames) throws SQLException {
        if (tryDropView(view, nextName)) {
            return;
        }
        Map<String, String> types = readColumnTypes(view);
        session.executeSql("CREATE OR REPLACE VIEW " + view.toSql() + " AS SELECT "
                + SqlText.joinEach(
                        List.copyOf(types.entrySet()),
                        ", ",
                        column -> "NULL::" + column.getValue() + " AS " + SqlText.quoteName(column.getKey()))
                + " WHERE false");
        setComment(view, COMMENT_PREFIX + "empty");
        List<String> renamed =
                types.keySet().stream().filter(nextColumnNames::containsKey).toList();
        // If a new name is taken, the view keeps the old one.
        dialect.getTransactions().runInSavepoint(() -> {
            for (int index = 0; index < renamed.size(); index++) {
                dialect.getSchemaStatements().renameColumn(view, renamed.get(index), SqlText.OWN_PREFIX + index);
            }
            for (int index = 0; index < renamed.size(); index++) {
                dialect.getSchemaStatements()
                        .renameColumn(
                                view, SqlText.OWN_PREFIX + index, nextColumnNames.getOrDefault(renamed.get(index), ""));
            }
        });
        if (!nextName.equals(view)) {
            dialect.getTransactions()
                    .runInSavepoint(() -> dialect.getSchemaStatements().renameRelation(view, nextName));
        }
    }

    private boolean tryDropView(TableName view, TableName nextName) throws SQLException {
        List<String> grantees = session.queryList(
                "SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END"
                        + " || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END"
                        + " FROM pg_class, aclexplode(relacl) WHERE oid = ?::regclass AND privilege_type = 'SELECT'",
                result -> result.getString(1),
                view.toSql());
        if (dialect.getTransactions().runInSavepoint(() -> session.executeSql("DROP VIEW " + view.toSql())) != null) {
            return false;
        }
        droppedGrantees.put(nextName, grantees);
        return true;
    }

    private Map<String, String> readColumnTypes(TableName view) throws SQLException {
        Map<String, String> types = new LinkedHashMap<>();
        session.queryList(
                        "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute"
                                + " WHERE attrelid = to_regclass(?) AND attnum > 0 ORDER BY attnum",
                        result -> Map.entry(result.getString(1), result.getString(2)),
                        view.toSql())
                .forEach(column -> types.put(column.getKey(), column.getValue()));
        return types;
    }

    private boolean hasComment(TableName view, String comment) throws SQLException {
        return session.hasRows("SELECT 1 WHERE obj_description(to_regclass(?), 'pg_class') = ?", view.toSql(), comment);
    }

    private void setComment(TableName view, String comment) throws SQLException {
        session.executeSql("COMMENT ON VIEW " + view.toSql() + " IS '" + comment + "'");
    }
}
