package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uses its own server, because it crashes it, and because any other test's transaction would delay VACUUM. */
class StateTableVacuumTest {
    private final PostgresServer server = PostgresServer.start();
    private final Database database = TestFeed.createDatabase(server, "");
    private final StateTableVacuum vacuum = new StateTableVacuum();

    @BeforeEach
    void installRules() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("branch"));
    }

    @AfterEach
    void closeServer() {
        server.close();
    }

    private void appendAndPruneHorizons() {
        database.execute("""
                INSERT INTO slicerelay.horizon (number, epoch, catalog_state)
                SELECT number + generate_series(1, 4000), epoch, catalog_state FROM slicerelay.horizon""");
        database.execute(FileOperations.readResource(JournalMaintainer.class, "prune-horizons.sql")
                .replace("?", "(SELECT max(number) FROM slicerelay.horizon)"));
    }

    private void vacuumTables(int runCount) throws SQLException {
        try (Connection connection = database.connect()) {
            for (int run = 0; run < runCount; run++) {
                vacuum.vacuumTables(connection);
            }
        }
    }

    private long readKib(String function, String table) {
        return database.queryLong("SELECT " + function + "('slicerelay." + table + "') / 1024");
    }

    @Test
    void horizonIndexShrinksAfterCrashes() throws SQLException {
        for (int run = 1; run < StateTableVacuum.OVERSIZED_COUNT_BEFORE_REWRITE; run++) {
            appendAndPruneHorizons();
            vacuumTables(1);
            server.crash();
            server.restart();
        }
        assertThat(readKib("pg_indexes_size", "horizon")).isGreaterThan(500);
        vacuumTables(1);
        assertThat(readKib("pg_total_relation_size", "horizon")).isLessThan(128);
    }

    @Test
    void tablesShrinkOnceOpenTransactionEnds() throws SQLException {
        database.execute(
                "INSERT INTO slicerelay.office_state SELECT generate_series(1, 10), 'r', '{}', true, false, now(), now()");
        String fileNodeQuery = "SELECT pg_relation_filenode('slicerelay.office_state')";
        long fileNode = database.queryLong(fileNodeQuery);
        try (Connection reader = database.connect()) {
            Sql.executeScript(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            database.execute(
                    "DO 'BEGIN FOR i IN 1..500 LOOP UPDATE slicerelay.office_state SET report = i; COMMIT; END LOOP; END'");
            appendAndPruneHorizons();
            vacuumTables(StateTableVacuum.OVERSIZED_COUNT_BEFORE_REWRITE);
            assertThat(readKib("pg_relation_size", "office_state")).isGreaterThan(256);
            assertThat(database.queryLong(fileNodeQuery)).isEqualTo(fileNode);
            Sql.executeScript(reader, "COMMIT");
        }
        vacuumTables(StateTableVacuum.OVERSIZED_COUNT_BEFORE_REWRITE);
        assertThat(readKib("pg_total_relation_size", "office_state")).isLessThan(128);
        assertThat(readKib("pg_total_relation_size", "horizon")).isLessThan(128);
        assertThat(database.queryRows("SELECT report FROM slicerelay.office_state"))
                .hasSize(10)
                .containsOnly("500");
    }
}
