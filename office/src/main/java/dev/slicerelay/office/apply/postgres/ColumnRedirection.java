package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Implements {@link PostgresSchemaStatements#listRedirections} by creating each object again. */
record ColumnRedirection(Dialect dialect, TableName table, String temporaryName, String targetName) {
    private static final List<String> REDIRECTED_OBJECTS =
            List.of("column-policies", "column-views", "column-triggers");

    List<SqlAction> listActions() {
        List<SqlAction> actions = new ArrayList<>();
        REDIRECTED_OBJECTS.forEach(query -> actions.add(() -> recreateObjects(temporaryName, List.of(query))));
        actions.add(this::recreateGeneratedColumns);
        return actions;
    }

    /** PostgreSQL cannot alter a generation expression before version 17. */
    private void recreateGeneratedColumns() throws SQLException {
        List<String> columns = dialect.getSession()
                .queryList(
                        "SELECT attname FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)"
                                + " WHERE attrelid = ?::regclass AND attgenerated <> '' AND strpos(pg_get_expr(adbin, adrelid), ?) > 0 ORDER BY attnum",
                        result -> result.getString(1),
                        table.toSql(),
                        temporaryName);
        List<String> queries = new ArrayList<>(REDIRECTED_OBJECTS);
        queries.addAll(List.of("column-expressions", "column-foreign-keys", "generated-column"));
        for (String column : columns) {
            recreateObjects(column, queries);
        }
        if (!columns.isEmpty()) {
            new TableRewrite(dialect).reloadTable(table, "a generated column cannot be created again until ");
        }
    }

    private void recreateObjects(String column, List<String> queries) throws SQLException {
        ColumnAliases aliases = new ColumnAliases(dialect.getSession(), table);
        List<String> definitions = new ArrayList<>();
        for (String query : queries) {
            definitions.addAll(new TableRewrite(dialect).dropObjects("postgres/" + query, table, column));
        }
        for (String sql : definitions.reversed()) {
            dialect.getSession().executeSql(aliases.redirectColumn(sql, temporaryName, targetName));
        }
    }
}
