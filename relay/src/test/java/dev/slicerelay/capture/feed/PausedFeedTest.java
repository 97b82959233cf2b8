package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.policy.PauseStore;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The order of a feed's delivery policies and batches. */
class PausedFeedTest {
    private final Database database = TestFeed.createDatabase(
            PostgresServer.getShared(),
            "CREATE TABLE price (id integer PRIMARY KEY, note text); INSERT INTO price VALUES (1, 'first')");

    @Test
    void noFeedOffersStateThatWasCorrectedBeforeResume() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("price"));
        try (TestFeed current = TestFeed.start(database);
                TestFeed lagging = TestFeed.start(database)) {
            Set<String> currentRows = recordDeliverableRows(current);
            Set<String> laggingRows = recordDeliverableRows(lagging);
            lagging.stopFeed();
            PauseStore.setAllPaused(current.source, true);
            database.execute("UPDATE price SET note = 'mistake'");
            current.assertExact();

            // One horizon has both the correction and the resume.
            current.stopFeed();
            database.execute("UPDATE price SET note = 'corrected'");
            PauseStore.setAllPaused(current.source, false);
            current.resumeFeed();
            current.assertCopies();
            lagging.resumeFeed();
            lagging.assertCopies();

            assertThat(laggingRows).containsExactlyInAnyOrder("1|first", "1|corrected");
            assertThat(currentRows).containsExactlyInAnyOrder("1|first", "1|corrected");
        }
    }

    /** Returns a set that receives each row that the sink holds while office 1 is not paused. */
    private static Set<String> recordDeliverableRows(TestFeed feed) {
        Set<String> rows = ConcurrentHashMap.newKeySet();
        AtomicBoolean isPaused = new AtomicBoolean();
        Runnable recordRows = () -> {
            if (!isPaused.get()) {
                rows.addAll(feed.getRows("price"));
            }
        };
        feed.sink.setCommitHook(recordRows);
        feed.sink.setPolicyHook(policy -> {
            recordRows.run();
            isPaused.set(policy.getPause("1").paused());
            recordRows.run();
        });
        return rows;
    }
}
