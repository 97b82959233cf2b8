package dev.slicerelay.rules.query;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Completes a cycle of {@link SliceStep}s with one recursive query, which visits one row at a time. */
final class RecursiveSteps {
    private final Connection connection;
    private final SourceRelations relations;
    private final String prefix;
    private int linkTableCount;

    /** The table of row ids of each table is {@code prefix} followed by the table's index. */
    RecursiveSteps(Connection connection, SourceRelations relations, String prefix) {
        this.connection = connection;
        this.relations = relations;
        this.prefix = prefix;
    }

    /** Adds all rows that {@code steps} reach from the rows after {@code consumedRowCounts}, and updates {@code rowCounts}. */
    void insertRows(List<SliceStep> steps, Map<SliceStep, Long> consumedRowCounts, long[] rowCounts)
            throws SQLException {
        StringJoiner seeds = new StringJoiner(" UNION ALL ");
        StringJoiner lookups = new StringJoiner(" UNION ALL ");
        for (SliceStep step : steps) {
            seeds.add("SELECT " + step.getSourceTable() + ", relation, row_id FROM " + prefix + step.getSourceTable()
                    + " WHERE batch_offset >= " + consumedRowCounts.getOrDefault(step, 0L));
            lookups.add(formatResource(
                    "follow-slice-step.sql", step.getSourceTable(), step.getTargetTable(), prepareLinks(step)));
        }
        List<Integer> tables =
                steps.stream().map(SliceStep::getTargetTable).distinct().toList();
        String query = formatResource(
                "insert-recursive-rows.sql",
                seeds,
                lookups,
                tables.stream()
                        .map(table -> formatResource("insert-found-rows.sql", table, prefix + table, rowCounts[table]))
                        .collect(Collectors.joining(",\n")),
                tables.stream()
                        .map(table -> "(SELECT count(*) FROM added_" + table + ")")
                        .collect(Collectors.joining(", ")));
        Sql.executeScript(connection, "SET LOCAL enable_seqscan = off");
        Long[] addedCounts = Sql.queryOneRow(
                connection, query, row -> (Long[]) row.getArray(1).getArray());
        Sql.executeScript(connection, "SET LOCAL enable_seqscan TO DEFAULT");
        for (int index = 0; index < tables.size(); index++) {
            rowCounts[tables.get(index)] += addedCounts[index];
        }
    }

    /** Returns the pairs of rows that {@code step} connects. If no index finds them, one join copies them to an indexed table. */
    private String prepareLinks(SliceStep step) throws SQLException {
        String query = "SELECT member.tableoid, member.ctid, target.tableoid, target.ctid FROM "
                + step.formatSourceRows(relations) + " member JOIN " + step.formatTargetRows(relations) + " target ON "
                + step.formatJoin(relations);
        if (relations.hasEqualTypes(step.key()) && (!step.toChildren() || relations.hasChildIndex(step.key()))) {
            return "(" + query + ")";
        }
        String table = prefix + "links_" + linkTableCount++;
        relations.executeDdl(
                "CREATE TABLE " + table
                        + " (relation pg_catalog.oid, row_id pg_catalog.tid, next_relation pg_catalog.oid, next_row_id pg_catalog.tid)");
        Sql.executeUpdate(connection, "INSERT INTO " + table + " " + query);
        relations.executeDdl("CREATE INDEX ON " + table + " (row_id); ANALYZE " + table);
        return table;
    }

    private static String formatResource(String name, Object... arguments) {
        return String.format(Locale.ROOT, Sql.getResource(RecursiveSteps.class, name), arguments);
    }
}
