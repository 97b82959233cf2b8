package dev.slicerelay.system.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.system.RecordingOffice;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 on the decoded traffic: every row on a connection was in the slice at some time since the connection began. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SliceIsolationTest {
    private static final String SLICE_ROWS = """
            SELECT 'branch', id, version FROM branch WHERE id = 1
            UNION ALL SELECT 'customer', id, version FROM customer WHERE branch_id = 1
            UNION ALL SELECT 'document', id, version FROM document
                WHERE customer_id IN (SELECT id FROM customer WHERE branch_id = 1)
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @BeforeEach
    void installSchema() {
        DocumentSchema.installSchema(fixture);
    }

    @Test
    void liveDeliveriesOmitRowsAndKeysOfOtherOffices() throws IOException {
        try (RecordingOffice office = new RecordingOffice(cluster)) {
            office.connectTo(cluster.startRelay());
            receiveUntilExact(office);
            Set<String> allowedRows = readSliceRows();
            for (String sql : List.of(
                    "UPDATE document SET version = 2 WHERE customer_id IN (1, 60)",
                    "DELETE FROM document WHERE customer_id IN (2, 60) AND id % 2 = 0",
                    formatMove(2, "id BETWEEN 10 AND 20"),
                    "INSERT INTO document VALUES (9000, 1, 3);" + formatMove(2, "id = 3"),
                    "INSERT INTO document VALUES (9001, 1, 10)",
                    "DELETE FROM document WHERE id = 9001;" + formatMove(1, "id = 10"),
                    formatMove(1, "id = 60") + formatMove(2, "id = 60"),
                    "DELETE FROM customer WHERE id IN (4, 60)")) {
                fixture.commitSql(sql);
                allowedRows.addAll(readSliceRows());
            }
            receiveUntilExact(office);
            assertReceivedOnly(office, allowedRows);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void resumedTransferOmitsRowsThatLeftSlice(int seed) throws IOException {
        Random random = new Random(seed);
        RelayProcess relay = cluster.startRelay();
        try (RecordingOffice office = new RecordingOffice(cluster)) {
            int receivedRowCount = 0;
            for (int connection = 0; connection < 8; connection++) {
                office.connectTo(relay);
                office.receiveChunks(connection == 0 ? 4 : 1);
                office.closeConnection();
                assertReceivedOnly(office, readSliceRows());
                receivedRowCount += office.getConnectionRows().size();
                commitRandomChanges(random, connection);
            }
            office.connectTo(relay);
            assertThat(office.receiveChunks(Integer.MAX_VALUE)).isTrue();
            assertReceivedOnly(office, readSliceRows());
            assertThat(isExact(office)).as("the first delivery is exact").isTrue();
            assertThat(receivedRowCount).isPositive();
            assertThat(office.getConnectionRows().size())
                    .as("rows after the last resumption")
                    .isLessThan(readSliceRows().size());
        }
    }

    @Test
    void relayWithOldDiskOmitsRowsThatLeftSlice() throws IOException {
        cluster.startRelay();
        RelayProcess stale = cluster.startRelay();
        try (RecordingOffice office = new RecordingOffice(cluster)) {
            office.connectTo(stale);
            office.closeConnection();
            stale.stop();
            for (int round = 0; round < 10; round++) {
                fixture.commitSql("UPDATE document SET version = version + 1");
            }
            fixture.commitSql(formatMove(2, "id >= 10"));
            stale.start();
            office.connectTo(stale);
            receiveUntilExact(office);
            assertReceivedOnly(office, readSliceRows());
        }
    }

    @Test
    void relayWithoutSourceSendsNothingUntilItIsCurrent() throws IOException {
        fixture.allowWarning(DocumentSchema.SOURCE_OUTAGE_WARNINGS);
        TcpProxy sourceProxy = cluster.startProxy(PostgresServer.getShared().getPort());
        RelayProcess relay = cluster.startRelay(sourceProxy.routeDatabase(fixture.getSource()));
        try (RecordingOffice office = new RecordingOffice(cluster)) {
            office.connectTo(relay);
            office.receiveChunks(4);
            office.closeConnection();
            sourceProxy.blackhole();
            fixture.commitSql(formatMove(2, "id >= 10"));
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(sourceProxy::heal);
            office.connectTo(relay);
            assertThat(sourceProxy.isBlackholed())
                    .as("Welcome arrived during the partition")
                    .isFalse();
            receiveUntilExact(office);
            assertReceivedOnly(office, readSliceRows());
        }
    }

    private void commitRandomChanges(Random random, int round) {
        fixture.commitSql(formatMove(2, "id % 20 = " + random.nextInt(20)));
        // These documents leave and return unchanged.
        fixture.commitSql("UPDATE customer SET branch_id = 3 - branch_id, version = version + 1 WHERE id % 10 = "
                + random.nextInt(3));
        fixture.commitSql("UPDATE document SET version = version + 1 WHERE id % 100 = " + random.nextInt(100));
        fixture.commitSql("DELETE FROM document WHERE id % 100 = " + random.nextInt(100));
        fixture.commitSql("INSERT INTO document VALUES (" + (9000 + round) + ", 1, " + random.nextInt(60) + ")");
    }

    /** Moves customers, and in the same transaction gives their rows versions that the old office must not see. */
    private static String formatMove(int officeId, String predicate) {
        return "UPDATE customer SET version = version + 1, branch_id = " + officeId + " WHERE " + predicate
                + "; UPDATE document SET version = version + 1 WHERE customer_id IN (SELECT id FROM customer WHERE "
                + predicate + ");";
    }

    private Set<String> readSliceRows() {
        return new HashSet<>(fixture.getSource().queryRows(SLICE_ROWS));
    }

    private void receiveUntilExact(RecordingOffice office) throws IOException {
        do {
            office.receiveChunks(Integer.MAX_VALUE);
        } while (!isExact(office));
    }

    private boolean isExact(RecordingOffice office) {
        return fixture.getOracle()
                .compareOffice("1", office.getDatabase())
                .differences()
                .isEmpty();
    }

    private static void assertReceivedOnly(RecordingOffice office, Set<String> allowedRows) {
        assertThat(office.getConnectionRows().stream().filter(row -> !allowedRows.contains(row)))
                .as("received rows outside the slice")
                .isEmpty();
    }
}
