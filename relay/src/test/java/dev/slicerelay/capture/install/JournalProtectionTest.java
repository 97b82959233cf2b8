package dev.slicerelay.capture.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that would remove or alter single change records. */
class JournalProtectionTest {
    private static final String COUNT_TRIGGERS = "SELECT count(*) FROM pg_trigger WHERE tgname = 'protect_records'";

    private final Database database = TestFeed.createDatabase(
            PostgresServer.getShared(),
            "CREATE TABLE item (id integer PRIMARY KEY, version integer); INSERT INTO item VALUES (1, 0)");

    @BeforeEach
    void installRules() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM slicerelay.journal_0 WHERE xid IS NOT NULL",
                "UPDATE slicerelay.journal_0 SET new_row = old_row",
                "SET session_replication_role = replica; DELETE FROM slicerelay.journal_0 WHERE xid IS NOT NULL",
                "MERGE INTO slicerelay.journal_0 USING (SELECT) one ON xid IS NOT NULL WHEN MATCHED THEN DELETE"
            })
    void superuserCannotChangeRecords(String statement) {
        Database superuser = PostgresServer.getShared().getDatabase(TestFeed.getName(database));
        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            database.execute("UPDATE item SET version = 1");

            assertThatThrownBy(() -> superuser.execute(statement))
                    .hasMessageContaining("TRUNCATE slicerelay.journal_0");

            feed.resumeFeed();
            feed.assertCopies();
        }
    }

    @Test
    void relayProtectsSegmentThatHadAWriterDuringTheMigration() throws SQLException {
        database.execute("""
                DROP FUNCTION slicerelay.refuse_record_change CASCADE;
                UPDATE slicerelay.installation SET format_version = 4""");
        try (Connection writer = database.connect()) {
            Sql.executeScript(writer, "BEGIN; UPDATE item SET version = 1");
            TestFeed.installRules(database, TestFeed.formatRules("item"));
            TestFeed.waitUntil(() -> database.queryLong(COUNT_TRIGGERS) == 3);
            Sql.executeScript(writer, "COMMIT");
        }
        try (TestFeed feed = new TestFeed(database, Duration.ofSeconds(8))) {
            TestFeed.waitUntil(() -> database.queryLong(COUNT_TRIGGERS) == 4);
            feed.assertExact();
        }
    }

    @Test
    void relayLeavesTriggersToRestoreInProgress() {
        database.execute("""
                DROP POLICY restore_marker ON slicerelay.preparation;
                DROP TRIGGER protect_records ON slicerelay.journal_0""");
        try (TestFeed _ = new TestFeed(database, Duration.ofSeconds(8))) {
            // Each pass of the maintenance deletes the expired lease.
            for (int pass = 0; pass < 2; pass++) {
                database.execute("INSERT INTO slicerelay.journal_lease VALUES ('expired', 0, '-infinity')");
                TestFeed.waitUntil(() ->
                        database.queryLong("SELECT count(*) FROM slicerelay.journal_lease WHERE reader = 'expired'")
                                == 0);
            }
            assertThat(database.queryLong(COUNT_TRIGGERS)).isEqualTo(3);
        }
    }
}
