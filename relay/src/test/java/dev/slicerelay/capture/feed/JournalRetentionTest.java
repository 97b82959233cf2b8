package dev.slicerelay.capture.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.status.JournalPins;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that leave the journal too early, and records that stay too long. */
class JournalRetentionTest {
    private static final String COUNT_FIRST_RECORD = "SELECT count(*) FROM slicerelay.journal WHERE new_row = '(1,1)'";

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
                "TRUNCATE slicerelay.journal_0",
                "ALTER TABLE slicerelay.journal_0 DISABLE TRIGGER USER; DELETE FROM slicerelay.journal_0",
                "TRUNCATE slicerelay.journal_0, slicerelay.journal_state, slicerelay.journal_lease, slicerelay.horizon",
                "TRUNCATE slicerelay.journal_0, slicerelay.journal_1, slicerelay.journal_2, slicerelay.journal_3"
            })
    void everyFeedRebuildsAfterRemovalOfUnreadRecords(String removal) {
        try (TestFeed first = TestFeed.start(database);
                TestFeed second = TestFeed.start(database)) {
            Position before = first.sink.getPosition();
            first.stopFeed();
            second.stopFeed();
            database.execute("UPDATE item SET version = 1");
            database.execute(removal);
            database.execute("INSERT INTO item VALUES (2, 0)");
            for (TestFeed feed : List.of(first, second)) {
                feed.resumeFeed();
                feed.assertCopies("rebuild");
                assertThat(feed.sink.getHistory().containsPosition(before)).isTrue();
            }
            first.assertCopies();
        }
    }

    @Test
    void runningFeedRebuildsAfterTruncationButNotAfterVacuum() {
        try (TestFeed feed = TestFeed.start(database)) {
            database.execute("VACUUM FULL slicerelay.journal_0, slicerelay.journal_1");
            database.execute("UPDATE item SET version = 1");
            feed.assertCopies();
            database.execute("UPDATE item SET version = 2; TRUNCATE slicerelay.journal_0, slicerelay.journal_1");
            feed.assertCopies("rebuild");
        }
    }

    @Test
    void checkpointThatNeverAdvancesIsLeasedOnlyForTheRetention() {
        try (TestFeed feed = new TestFeed(database, Duration.ofSeconds(2))) {
            feed.assertExact();
            Position checkpoint = feed.sink.getPosition();
            TestFeed.waitUntil(() -> {
                database.execute("UPDATE item SET version = version + 1");
                feed.markDurable(checkpoint);
                return database.queryLong(COUNT_FIRST_RECORD) == 0;
            });
            feed.assertExact();
        }
    }

    @Test
    void feedThatHangsInBatchIsLeasedOnlyForTheRetention() {
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try (TestFeed hung = new TestFeed(database, Duration.ofSeconds(2))) {
            hung.assertExact();
            hung.sink.setCommitHook(released::join);
            try {
                database.execute("UPDATE item SET version = 1");
                TestFeed.waitUntil(() -> database.queryLong(COUNT_FIRST_RECORD) == 0);
            } finally {
                released.complete(true);
            }
            database.execute("UPDATE item SET version = 2");
            hung.assertExact();
        }
    }

    @Test
    void statusNamesLaggingLease() throws SQLException {
        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            Horizons.appendHorizon(feed.source);
            assertThat(readWarnings()).isEmpty();
            database.execute("UPDATE slicerelay.horizon SET created_at = created_at - interval '10 minutes'");
            assertThat(readWarnings())
                    .singleElement()
                    .asString()
                    .contains("Relay "
                            + database.queryRows("SELECT reader FROM slicerelay.journal_lease")
                                    .getFirst());
        }
    }

    @Test
    void statusHasAgeAndHolderOfLockedSegment() throws SQLException {
        try (TestFeed feed = new TestFeed(database, Duration.ofSeconds(1));
                Connection dump = database.connect()) {
            feed.assertExact();
            dump.setAutoCommit(false);
            Sql.executeScript(
                    dump, "SET application_name = pg_dump; LOCK slicerelay.journal_tuple IN ACCESS SHARE MODE");
            long pid = Sql.queryLong(dump, "SELECT pg_backend_pid()");
            TestFeed.waitUntil(() -> {
                database.execute("UPDATE item SET version = version + 1");
                feed.markDurable();
                return SourceStatus.read(feed.source).journalAge().toSeconds() >= 5
                        && !readWarnings().isEmpty();
            });
            assertThat(requireNonNull(SourceStatus.read(feed.source).oldestTransaction())
                            .pid())
                    .isEqualTo(pid);
            assertThat(readWarnings()).anySatisfy(text -> assertThat(text).contains("process " + pid, "pg_dump"));

            dump.rollback();
            TestFeed.waitUntil(() -> SourceStatus.read(feed.source).journalAge().isZero()
                    && readWarnings().isEmpty());
        }
    }

    private List<String> readWarnings() throws SQLException {
        try (Connection connection = database.connect()) {
            return JournalPins.readWarnings(connection).stream()
                    .map(Warning::text)
                    .toList();
        }
    }
}
