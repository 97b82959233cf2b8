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
}
