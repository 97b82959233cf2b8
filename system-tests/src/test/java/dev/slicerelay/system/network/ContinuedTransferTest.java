package dev.slicerelay.system.network;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delivery on a link of 10 Mbit/s continues on another relay, and after a restart of either end, while its rows change. */
class ContinuedTransferTest {
    private static final long DELIVERY_BYTES = 16_000 * 1024L;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @ParameterizedTest
    @CsvSource({"SQLITE, true", "POSTGRESQL, false"})
    void repeatsLessThanATenthForEachInterruption(DatabaseKind kind, boolean isFirstLoad) {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        installSchema(isFirstLoad ? 1 : 2);
        RelayProcess first = cluster.startRelay();
        RelayProcess second = cluster.startRelay();
        // A relay that copies the source after the office's position can only reconcile it, which reports no progress.
        Polling.waitUntil(
                "both relays are ready",
                TIMEOUT,
                () -> fixture.readJson("status")
                                .at("/summary/relayCounts/ready")
                                .asInt()
                        == 2);
        TcpProxy proxy = cluster.startProxy(first.getPort());
        proxy.setBandwidth(1_250_000);
        OfficeProcess office =
                cluster.startOffice("1", cluster.createOfficeDatabase("1", kind), List.of(proxy.getAddress()));
        if (!isFirstLoad) {
            fixture.awaitExactSlices();
            fixture.commitSql("UPDATE customer SET branch_id = 1");
        }

        interruptAfter(proxy, DELIVERY_BYTES / 2, 1);
        first.kill();
        proxy.setTargetPort(second.getPort());
        proxy.dropConnections();
        interruptAfter(proxy, DELIVERY_BYTES / 6, 2);
        office.kill();
        proxy.dropConnections();
        office.start();
        interruptAfter(proxy, DELIVERY_BYTES / 6, 3);
        second.stop();
        proxy.dropConnections();
        second.start();
        proxy.heal();

        fixture.awaitExactSlices();
        assertThat(proxy.getDownstreamByteCount()).isBetween(DELIVERY_BYTES * 9 / 10, DELIVERY_BYTES * 13 / 10);
        assertThat(office.getDirectory()).isDirectoryNotContaining("glob:**.progress");
    }

    /** A relay that copied the source after the spooled rows were planned cannot correct them, so it sends them again, once. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void relayThatStartsDuringTheTransferReplacesTheSpooledRows(boolean isFirstLoad) {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        installSchema(isFirstLoad ? 1 : 2);
        RelayProcess first = cluster.startRelay();
        TcpProxy proxy = cluster.startProxy(first.getPort());
        proxy.setBandwidth(1_250_000);
        OfficeProcess office = cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(proxy.getAddress()));
        if (!isFirstLoad) {
            fixture.awaitExactSlices();
            fixture.commitSql("UPDATE customer SET branch_id = 1");
        }

        interruptAfter(proxy, DELIVERY_BYTES / 2, 1);
        first.kill();
        proxy.setTargetPort(cluster.startRelay().getPort());
        proxy.dropConnections();
        proxy.heal();

        fixture.awaitExactSlices();
        assertThat(proxy.getDownstreamByteCount()).isBetween(DELIVERY_BYTES * 14 / 10, DELIVERY_BYTES * 17 / 10);
        assertThat(office.getDirectory()).isDirectoryNotContaining("glob:**.progress");
    }

    /** Changes rows that the office has spooled, and rows that it has not. */
    private void interruptAfter(TcpProxy proxy, long byteCount, int remainder) {
        proxy.blackholeAfter(byteCount);
        Polling.waitUntil(byteCount + " more bytes", TIMEOUT, proxy::isBlackholed);
        fixture.commitSql(String.format(Locale.ROOT, """
                UPDATE document SET version = version + 1 WHERE id %% 500 = %1$d;
                DELETE FROM document WHERE id %% 500 = 10 + %1$d;
                INSERT INTO document SELECT id - 2, 1, customer_id FROM document WHERE id %% 500 = 11 + %1$d AND %1$d > 1;
                INSERT INTO document VALUES (-%1$d, 1, 0);
                UPDATE customer SET branch_id = 3 - branch_id WHERE id = 7""", remainder));
    }

    private void installSchema(int branchId) {
        fixture.commitSql(String.format(Locale.ROOT, """
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch);
                CREATE TABLE document (id int PRIMARY KEY, version int, customer_id int REFERENCES customer, body bytea);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer SELECT id, %d FROM generate_series(0, 199) id;
                INSERT INTO document
                SELECT id, 1, id %% 200, (SELECT string_agg(sha256(int4send(id * 32 + n)), '') FROM generate_series(0, 31) n)
                FROM generate_series(0, 15999) id""", branchId));
        fixture.installRules(
                "{offices: branch, rules: [{table: customer, office_column: branch_id}, {table: document, child_of: customer}]}");
    }
}
