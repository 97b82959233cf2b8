package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CopyPreemptionsTest {
    @Test
    void repeatedCopyYieldsToDdlAsSoonAsTheFirst() throws SQLException {
        Database database =
                TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE item (id int PRIMARY KEY)");
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        CopyPreemptions preemptions = new CopyPreemptions(new RetryLimit(Duration.ofMinutes(1)), () -> {}, _ -> {});
        List<Duration> lockWaits = new ArrayList<>();
        try (Source source = Source.open(database.jdbcUrl())) {
            for (int attempt = 0; attempt < 5; attempt++) {
                assertThatThrownBy(() -> preemptions.runPinned(source, Optional.empty(), pinned -> {
                            Sql.executeScript(pinned.getConnection(), "LOCK public.item IN ACCESS SHARE MODE");
                            long startNanos = System.nanoTime();
                            database.execute("BEGIN; LOCK item; COMMIT");
                            lockWaits.add(Duration.ofNanos(System.nanoTime() - startNanos));
                            return Sql.queryLong(pinned.getConnection(), "SELECT 1");
                        }))
                        .isInstanceOf(LockWatchdog.PreemptedException.class);
            }
        }

        KnownIssue.expectFailure(
                "A repeated copy delays DDL",
                "to be less than: 2S",
                () -> assertThat(lockWaits.getLast()).isLessThan(Duration.ofSeconds(2)));
    }
}
