package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Horizons that became visible although the synchronous standby lacks them. */
class StandbyConfirmationTest {
    private static final String WAITING_BACKENDS = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database superuser = server.getDatabase("postgres");
    private final Database database = TestFeed.createDatabase(
            server, "CREATE TABLE item (id integer PRIMARY KEY, version integer); INSERT INTO item VALUES (1, 0)");

    @ParameterizedTest
    @CsvSource({
        "crash, UPDATE item SET version = 1",
        "pg_terminate_backend, UPDATE item SET version = 1",
        "pg_cancel_backend, UPDATE item SET version = 1",
        "pg_cancel_backend, ALTER TABLE item ADD tier integer DEFAULT 1"
    })
    void batchWaitsForTheStandby(String interruption, String change) throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        try (TestFeed feed = TestFeed.start(database)) {
            setStandbyNames("absent");
            database.execute("SET synchronous_commit = local; " + change);

            // The first interruption is of the horizon's commit, and the second of the commit that confirms it.
            for (int count = 0; count < 2; count++) {
                TestFeed.waitUntil(
                        () -> hasWaitingCommit() || !feed.getRows("item").contains("1|0"));
                if (interruption.equals("crash")) {
                    server.crash();
                    server.restart();
                } else {
                    superuser.execute("SELECT " + interruption + "(pid)" + WAITING_BACKENDS);
                }
                Awaitility.await()
                        .during(Duration.ofSeconds(1))
                        .untilAsserted(() -> assertThat(feed.getRows("item")).containsExactly("1|0"));
            }

            setStandbyNames("");
            feed.assertExact();
        }
    }

    private boolean hasWaitingCommit() {
        return superuser.queryLong("SELECT count(*)" + WAITING_BACKENDS) > 0;
    }

    private void setStandbyNames(String names) {
        superuser.execute("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
        superuser.execute("SELECT pg_reload_conf()");
        TestFeed.waitUntil(
                () -> superuser.queryRows("SHOW synchronous_standby_names").contains(names));
        // The checkpointer publishes the setting to committing backends.
        superuser.execute("CHECKPOINT");
    }
}
