package dev.slicerelay.testkit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.history.CommitRecorder;
import dev.slicerelay.testkit.oracle.CanonicalRowFormatter;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** A table that is added to every scenario, to give it a high commit rate and deliveries of many rows. */
record LoadTable(int rowCount) {
    private static final String NAME = CommitRecorder.LOAD_TABLE;
    private static final int MAX_SMALL_TRANSACTION_ROWS = 20;
    private static final double BULK_PROBABILITY = 0.001;

    /** Returns {@code rulesText} with a rule that sends this table's visible rows to every office. */
    static String appendRule(String rulesText) {
        JsonNode document = ResolvedRules.parseYaml(rulesText);
        document.withArrayProperty("rules")
                .addObject()
                .put("table", NAME)
                .put("all_offices", true)
                .put("where", "visible = true");
        return document.toPrettyString();
    }

    /** Creates and fills the table, and returns its digest. */
    long createTable(Connection connection) throws SQLException {
        Queries.execute(
                connection,
                "CREATE TABLE " + NAME + " (id integer PRIMARY KEY, visible boolean, payload text);" + " INSERT INTO "
                        + NAME + " SELECT n, false FROM generate_series(0, " + (rowCount - 1) + ") n");
        return rewriteRange(connection, 0, rowCount);
    }

    /** Rewrites the table with the same rows, which no trigger sees, so that relays must copy it. */
    static void rewriteTable(Database database) {
        database.execute("ALTER TABLE " + NAME + " ALTER payload TYPE text USING payload || ''");
    }

    /** Updates random rows and returns the change of the digest. */
    long updateRandomRows(Connection connection, RandomGenerator random) throws SQLException {
        int maxLength = random.nextDouble() < BULK_PROBABILITY ? rowCount : MAX_SMALL_TRANSACTION_ROWS;
        return rewriteRange(connection, random.nextInt(rowCount), 1 + random.nextInt(maxLength));
    }

    private static long rewriteRange(Connection connection, int firstId, int length) throws SQLException {
        String range = " WHERE id >= " + firstId + " AND id < " + (firstId + length);
        long oldDigest = digestVisibleRows(connection, "SELECT * FROM " + NAME + range + " ORDER BY id FOR UPDATE");
        String update = "UPDATE " + NAME + " SET visible = random() < 0.5, payload = md5(random()::text)";
        return digestVisibleRows(connection, update + range + " RETURNING *") - oldDigest;
    }

    private static long digestVisibleRows(Connection connection, String sql) throws SQLException {
        CanonicalRowFormatter formatter = new CanonicalRowFormatter(NAME, 1);
        LongAdder digest = new LongAdder();
        Queries.forEachRow(connection, sql, result -> {
            if (result.getBoolean("visible")) {
                digest.add(CanonicalRowFormatter.hashRow(formatter.formatRow(result)));
            }
        });
        return digest.sum();
    }
}
