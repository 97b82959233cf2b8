package dev.slicerelay.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PostgresServerTest {
    @Test
    void keepsCommittedRowsAcrossCrashAndLeavesNothingAfterClose() {
        PostgresServer server = PostgresServer.start();
        long pid;
        try (server) {
            Database database = server.createDatabase();
            database.execute("CREATE TABLE item (id int, name text); INSERT INTO item VALUES (1, NULL)");
            server.crash();
            server.restart();
            pid = server.getPid();

            assertThat(database.queryRows("TABLE item")).containsExactly("1|null");
            assertThat(server.getLogFile()).content(UTF_8).contains("automatic recovery in progress");
        }
        assertThat(ProcessHandle.of(pid)).isEmpty();
        assertThat(server.getDataDirectory()).doesNotExist();
    }

    @Test
    void promotedStandbyHasOnlyReplicatedRowsAndDivergesFromItsPrimary() {
        try (PostgresServer primary = PostgresServer.start();
                PostgresServer standby = primary.startStandby()) {
            Database original = primary.createDatabase("shop");
            original.execute("CREATE TABLE item AS SELECT 1 AS id");
            standby.awaitReplay(primary);
            standby.stopReplication();
            original.execute("INSERT INTO item VALUES (2)");
            standby.promote();
            standby.getDatabase("shop").execute("INSERT INTO item VALUES (3)");

            assertThat(original.queryRows("TABLE item")).containsExactly("1", "2");
            assertThat(standby.getDatabase("shop").queryRows("TABLE item")).containsExactly("1", "3");
        }
    }
}
