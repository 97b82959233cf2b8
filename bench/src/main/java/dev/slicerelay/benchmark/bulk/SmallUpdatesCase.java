package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;

@CommandLine.Command(
        name = "small-updates",
        description = "The throughput that clients with small transactions keep, against an uncaptured table.")
final class SmallUpdatesCase extends BulkCase {
    private static final int ROW_COUNT = 300_000;

    @CommandLine.Option(
            names = "--rows",
            paramLabel = "N",
            defaultValue = "1",
            description = "Rows that each transaction updates. Default: ${DEFAULT-VALUE}.")
    private int statementRowCount;

    @CommandLine.Option(
            names = "--clients",
            paramLabel = "N",
            defaultValue = "96",
            description = "Default: ${DEFAULT-VALUE}.")
    private int clientCount;

    @Override
    void setUp(BulkCluster cluster) {
        for (String table : List.of("captured", "uncaptured")) {
            cluster.getSource()
                    .execute("CREATE TABLE " + table
                            + " (id bigint PRIMARY KEY, branch_id int REFERENCES branch, product_id bigint,"
                            + " amount numeric(12, 2), minimum_quantity int, valid_from date, updated_at timestamptz);"
                            + " INSERT INTO " + table
                            + " SELECT n, 2 + n / 200 % 1499, n, n % 9973 / 7.0, 1, now(), now()"
                            + " FROM generate_series(1, " + ROW_COUNT + ") n; CREATE INDEX ON " + table
                            + " (branch_id); ANALYZE " + table);
        }
        cluster.startNodes("  - {table: captured, office_column: branch_id}\n");
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        ObjectNode uncaptured = measureTable(cluster, "uncaptured");
        return Comparison.compareFigures(
                measureTable(cluster, "captured"), uncaptured, "commitsPerSecond", "walBytesPerCommit");
    }

    /** The ranges of ids are disjoint, so that two updates cannot deadlock. */
    private ObjectNode measureTable(BulkCluster cluster, String table) throws Exception {
        String filter = statementRowCount == 1
                ? "?"
                : "ANY (ARRAY(SELECT last_id - generate_series(0, " + (statementRowCount - 1) + ") FROM int8(? * "
                        + statementRowCount + ") last_id))";
        return Comparison.measureThroughput(
                cluster,
                "UPDATE " + table + " SET amount = amount + 0.01, updated_at = now() WHERE id = " + filter,
                ROW_COUNT / statementRowCount,
                clientCount,
                Duration.ofSeconds(6));
    }

    @Override
    String getMainFigure() {
        return "/commitsPerSecondRatio";
    }
}
