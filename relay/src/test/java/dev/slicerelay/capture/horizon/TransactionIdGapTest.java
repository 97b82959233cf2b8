package dev.slicerelay.capture.horizon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Batches in which few of the transaction ids have a record. */
class TransactionIdGapTest {
    private final Database database =
            TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE item (id integer PRIMARY KEY)");

    @Test
    void readsEachRecordOnceWithoutVisitingUnusedIds() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        Random random = new Random(1);
        List<Long> gaps = List.of(1L, 15L, 16L, 1023L, 1024L, 1025L, 2048L, 1_000_003L, 5_000_000_011L);
        TreeSet<Long> ids = new TreeSet<>(List.of(1_000_000L));
        while (ids.size() < 300) {
            ids.add(ids.last() + gaps.get(random.nextInt(gaps.size())));
        }
        try (Connection connection = database.connect()) {
            for (long id : ids) {
                Sql.executeScript(
                        connection,
                        "INSERT INTO slicerelay.journal_" + random.nextInt(4) + " VALUES (" + id % 16 + ", '" + id
                                + "')");
            }
            Sql.executeScript(connection, "SET statement_timeout = '30s'; SET jit = off");
            long openId = ids.ceiling(ids.last() / 2);
            long endId = ids.last();

            List<Long> readIds = Sql.queryRows(
                    connection,
                    "SELECT xid FROM slicerelay.read_batch('3:3:', ?::pg_snapshot)",
                    row -> row.getLong(1),
                    openId + ":" + endId + ":" + openId);

            assertThat(readIds)
                    .containsExactlyInAnyOrderElementsOf(ids.stream()
                            .filter(id -> id != openId && id != endId)
                            .toList());
            assertThat(Sql.queryRows(
                            connection,
                            "SELECT slicerelay.has_records(?::pg_snapshot, '9000000000000:9000000000000:')",
                            row -> row.getBoolean(1),
                            (endId + 1) + ":" + (endId + 1) + ":"))
                    .containsExactly(false);
        }
    }
}
