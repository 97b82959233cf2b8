package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresDeadlockTest {
    private static final String WAITING_SESSIONS =
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'";

    @Test
    void commitsAlthoughALocalTransactionLocksRowsInReverseOrderDuringEachAttempt(@TempDir Path directory)
            throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                TestOffice office = new TestOffice(TestOffice.Engine.POSTGRES, directory)) {
            office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
            office.deliverChanges("+item|1|old", "+item|2|old");
            office.executeSql("ALTER TABLE item ADD sold integer DEFAULT 0");
            List<Future<?>> localTransactions = new ArrayList<>();

            office.deliverChunks(() -> Stream.of(1, 2)
                    .<Message.Chunk>map(id -> {
                        if (id == 2) {
                            localTransactions.add(executor.submit(() -> updateInReverseOrder(office.getTarget())));
                            await().atMost(Duration.ofMinutes(1))
                                    .until(() ->
                                            !office.queryRows(WAITING_SESSIONS).isEmpty());
                        }
                        return office.encodeChanges(List.of("~item|" + id + "|new"))
                                .getFirst();
                    })
                    .iterator());

            for (Future<?> transaction : localTransactions) {
                transaction.get();
            }
            assertThat(office.queryRows("SELECT name, sold FROM item")).containsExactly("new|2", "new|2");
        }
    }

    /** The long timeout stands for a transaction whose only deadlock check has passed before the deadlock begins. */
    private static boolean updateInReverseOrder(String url) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            return statement.execute(
                    "BEGIN; SET LOCAL deadlock_timeout = '1h'; UPDATE item SET sold = sold + 1 WHERE id = 2;"
                            + " UPDATE item SET sold = sold + 1 WHERE id = 1; COMMIT");
        }
    }
}
