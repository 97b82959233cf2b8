package dev.slicerelay.capture.rows;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a few runs of rows that are adjacent at the source, as they will be in a relay's store. */
public final class TableSampler {
    public static final int RUN_ROW_COUNT = 256;

    private static final Logger LOG = LoggerFactory.getLogger(TableSampler.class);
    private static final int MAX_RUN_COUNT = 12;
    private static final int MAX_RUN_PAGE_COUNT = 64;

    /** A smaller table matters too little, and a relay does not compress a larger row. */
    private static final int MIN_ROW_COUNT = 10_000;

    private static final int MAX_ROW_BYTES = 2048;

    private TableSampler() {}

    /** Returns the runs of images of each table. A table has none if it is small, has large rows, or cannot be read at once. */
    public static List<List<List<byte[]>>> sampleTables(Source source, Schema schema, List<TableSize> sizes)
            throws SQLException {
        List<List<List<byte[]>>> samples = new ArrayList<>();
        try (Connection connection = source.openConnection()) {
            Sql.executeScript(
                    connection,
                    "SET lock_timeout = '100ms'; SET statement_timeout = '5s'; SET enable_seqscan = off; SET jit = off");
            for (int table = 0; table < sizes.size(); table++) {
                TableSize size = sizes.get(table);
                samples.add(new ArrayList<>());
                try {
                    if (size.rowCount() >= MIN_ROW_COUNT && size.valueBytes() / size.rowCount() <= MAX_ROW_BYTES) {
                        readRuns(connection, schema, table, size.rowCount(), samples.getLast());
                    }
                } catch (SQLException e) {
                    LOG.debug("Cannot sample table {}", schema.getTable(table).getDisplayName(), e);
                }
            }
        }
        return samples;
    }

    private static void readRuns(
            Connection connection, Schema schema, int table, long rowCount, List<List<byte[]>> runs)
            throws SQLException {
        String member = Statements.quoteIdentifier(schema.getTable(table).namespace()) + "."
                + Statements.quoteIdentifier(schema.getTable(table).name()) + " member";
        List<String> conditions = Sql.queryRows(
                connection,
                String.format(Locale.ROOT, Sql.getResource(TableSampler.class, "sample-pages.sql"), member),
                row -> "tableoid = " + row.getLong(1) + " AND ctid >= '(" + row.getLong(2) + ",0)' AND ctid < '("
                        + (row.getLong(2) + MAX_RUN_PAGE_COUNT) + ",0)'",
                Math.min(100, 100.0 * MAX_RUN_COUNT * RUN_ROW_COUNT / rowCount),
                MAX_RUN_COUNT);
        for (String condition : conditions) {
            List<byte[]> run = new ArrayList<>();
            RowStream.streamRows(
                    connection,
                    schema,
                    table,
                    column -> "member." + Statements.quoteIdentifier(column.name()),
                    member + " WHERE " + condition,
                    " LIMIT " + RUN_ROW_COUNT,
                    run::add);
            if (run.size() == RUN_ROW_COUNT) {
                runs.add(run);
            }
        }
    }
}
