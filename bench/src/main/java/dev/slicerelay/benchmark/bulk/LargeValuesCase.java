package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;

@CommandLine.Command(
        name = "large-values",
        description = "Updates of a counter beside an unchanged value of 16 kB, which one table excludes.")
final class LargeValuesCase extends BulkCase {
    private static final int ROW_COUNT = 10_000;
    private static final int CLIENT_COUNT = 16;

    @Override
    void setUp(BulkCluster cluster) {
        cluster.getSource()
                .execute(
                        "CREATE TABLE uncaptured (id int PRIMARY KEY, branch_id int, stock int, document text);"
                                + " INSERT INTO uncaptured SELECT id, 2 + id % 1499, 0, (SELECT string_agg('attribute ' || n || ' is ' || left(md5(id || '.' || n), 14), ' ')"
                                + " FROM generate_series(100, 599) n) FROM generate_series(1, " + ROW_COUNT + ") id;"
                                + " CREATE TABLE included (LIKE uncaptured INCLUDING ALL); INSERT INTO included TABLE uncaptured;"
                                + " CREATE TABLE excluded (LIKE uncaptured INCLUDING ALL); INSERT INTO excluded TABLE uncaptured; ANALYZE");
        cluster.startNodes("""
                  - {table: included, office_column: branch_id}
                  - {table: excluded, office_column: branch_id}
                tables: {excluded: {exclude_columns: [document]}}
                """);
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        ObjectNode uncaptured = measureTable(cluster, "uncaptured");
        ObjectNode figures = Figures.createObject();
        for (String table : List.of("included", "excluded")) {
            figures.set(
                    table,
                    Comparison.compareFigures(
                            measureTable(cluster, table),
                            uncaptured,
                            "commitsPerSecond",
                            "walBytesPerCommit",
                            "bulkSeconds"));
        }
        return figures;
    }

    private static ObjectNode measureTable(BulkCluster cluster, String table) throws Exception {
        String update = "UPDATE " + table + " SET stock = stock + 1";
        return Comparison.measureThroughput(
                        cluster, update + " WHERE id = ?", ROW_COUNT, CLIENT_COUNT, Duration.ofSeconds(5))
                .set("bulkSeconds", cluster.measureStatement(update).get("seconds"));
    }

    @Override
    String getMainFigure() {
        return "/included/commitsPerSecondRatio";
    }
}
