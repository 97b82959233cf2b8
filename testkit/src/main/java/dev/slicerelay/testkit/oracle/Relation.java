package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A table in a PostgreSQL catalog.
 *
 * @param name the name in the rules file's syntax, which is also the table's name in SQLite
 * @param sqlName the quoted name for a FROM clause in PostgreSQL
 */
record Relation(long oid, String name, String sqlName, List<String> columnNames, List<String> keyColumnNames) {
    private static final String QUERY = Queries.loadResource(Relation.class, "read-relations.sql");

    static List<Relation> readAll(Connection connection) throws SQLException {
        List<Relation> relations = new ArrayList<>();
        Queries.forEachRow(
                connection,
                QUERY,
                result -> relations.add(new Relation(
                        result.getLong("oid"),
                        result.getString("name"),
                        result.getString("sql_name"),
                        Queries.getStringList(result, "column_names"),
                        Queries.getStringList(result, "key_column_names"))));
        return relations;
    }

    /** Returns a FROM item with the rows that satisfy {@code predicate}, and their {@code tableoid} and {@code ctid}. */
    String formatSubquery(String predicate, String alias) {
        return "(SELECT tableoid, ctid, * FROM " + sqlName + " WHERE " + predicate + "\n) " + alias;
    }
}
