package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine;

@CommandLine.Command(
        name = "statements",
        description = "The writer's time and WAL for COPY, UPDATE and DELETE, against an uncaptured table.")
final class StatementsCase extends BulkCase {
    @CommandLine.Option(
            names = "--rows",
            paramLabel = "N",
            defaultValue = "1000000",
            description = "Default: ${DEFAULT-VALUE}.")
    private int rowCount;

    @CommandLine.Option(
            names = "--wide",
            description = "Rows of 350 bytes with uuid keys, in place of 50 bytes with integer keys.")
    private boolean isWide;

    @CommandLine.Option(names = "--partitioned", description = "Tables with four partitions.")
    private boolean isPartitioned;

    @CommandLine.Option(names = "--statement-triggers", description = "Rules with \"capture: statement\".")
    private boolean hasStatementTriggers;

    @Override
    void setUp(BulkCluster cluster) {
        for (String table : List.of("captured", "uncaptured")) {
            cluster.getSource()
                    .execute("CREATE TABLE " + table + " (id " + (isWide ? "uuid" : "bigint")
                            + " PRIMARY KEY, branch_id int, quantity int, amount numeric(12, 2), updated_at timestamptz"
                            + (isWide ? ", name text, address text, note text)" : ")")
                            + (isPartitioned ? " PARTITION BY HASH (id)" : " WITH (autovacuum_enabled = off)"));
            for (int index = 0; isPartitioned && index < 4; index++) {
                cluster.getSource()
                        .execute("CREATE TABLE " + table + "_" + index + " PARTITION OF " + table
                                + " FOR VALUES WITH (MODULUS 4, REMAINDER " + index
                                + ") WITH (autovacuum_enabled = off)");
            }
        }
        cluster.getSource()
                .execute("COPY (SELECT " + (isWide ? "md5(n::text)::uuid" : "n")
                        + ", CASE WHEN n % 1000 = 0 THEN 2 + n / 1000 % 10 END, n % 97, n % 9973 / 7.0, now()"
                        + (isWide
                                ? ", 'Customer ' || md5('a' || n), repeat(md5('b' || n) || ' ', 3), repeat(md5('c' || n) || ' ', 4)"
                                : "")
                        + " FROM generate_series(1, " + rowCount + ") n) TO '" + cluster.resolveServerFile("rows.copy")
                        + "'");
        cluster.startNodes("  - {table: captured, office_column: branch_id}\n"
                + (hasStatementTriggers ? "tables: {captured: {capture: statement}}\n" : ""));
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        cluster.measureStatement("TRUNCATE captured, uncaptured");
        ObjectNode figures = Figures.createObject();
        for (Map.Entry<String, String> statement : List.of(
                Map.entry("copy", "COPY %s FROM '" + cluster.resolveServerFile("rows.copy") + "'"),
                Map.entry("update", "UPDATE %s SET quantity = quantity + 1"),
                Map.entry("unchangedUpdate", "UPDATE %s SET quantity = quantity"),
                Map.entry("delete", "DELETE FROM %s WHERE quantity > 48"))) {
            ObjectNode uncaptured =
                    cluster.measureStatement(String.format(Locale.ROOT, statement.getValue(), "uncaptured"));
            ObjectNode captured =
                    cluster.measureStatement(String.format(Locale.ROOT, statement.getValue(), "captured"));
            figures.set(statement.getKey(), Comparison.compareFigures(captured, uncaptured, "seconds", "walBytes"));
        }
        return figures;
    }

    @Override
    String getMainFigure() {
        return "/copy/secondsRatio";
    }
}
