package dev.slicerelay.system.network;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static dev.slicerelay.system.DocumentSchema.SLICE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in the middle of the first load of office 1, which reaches the relay through a proxy. */
class InterruptedTransferTest {
    @AutoClose
    private final PostgresServer sourceServer = PostgresServer.start();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(sourceServer.createDatabase());

    private final LocalCluster cluster = fixture.getCluster();

    @BeforeEach
    void installSchema() {
        DocumentSchema.installSchema(fixture);
        fixture.recordCommits("1", "2");
    }

    @Test
    void loadSurvivesKilledRelayKilledOfficeAndLostAcknowledgement() {
        RelayProcess relay = cluster.startRelay();
        TcpProxy proxy = cluster.startProxy(relay.getPort());
        OfficeProcess office = startStalledLoad(proxy);

        relay.restart();
        continueLoad(proxy, SLICE_BYTES / 3);
        office.kill();
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        office.start();
        continueLoad(proxy, SLICE_BYTES / 3);

        // The delay keeps the acknowledgement in the proxy until the blackhole starts.
        proxy.setDelay(Duration.ofSeconds(1));
        proxy.blackholeAfter(10 * SLICE_BYTES);
        Polling.waitUntil("the commit", TIMEOUT, () -> hasTables(office));
        proxy.blackhole();
        office.kill();
        proxy.dropConnections();
        proxy.heal();
        long loadedByteCount = proxy.getDownstreamByteCount();
        office.start();

        fixture.awaitExactSlices();
        assertThat(proxy.getDownstreamByteCount() - loadedByteCount).isLessThan(SLICE_BYTES / 20);
        assertThat(cluster.runCommand("ledger", "--office", "1", "--table", "document")
                        .requireSuccess()
                        .lines()
                        .sorted())
                .isEqualTo(office.getDatabase().queryRows("SELECT id FROM document ORDER BY CAST(id AS TEXT)"));
    }

    @Test
    void silentOfficeDelaysNoOtherAndFinishesAfterSourceRestart() {
        fixture.allowWarning(DocumentSchema.SOURCE_OUTAGE_WARNINGS);
        TcpProxy proxy = cluster.startProxy(cluster.startRelay().getPort());
        List<OfficeProcess> current = List.of(fixture.observeOffice(cluster.startOffice("2", DatabaseKind.SQLITE)));
        OfficeProcess silent = startStalledLoad(proxy);
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        fixture.awaitExactSlices(current);

        sourceServer.crash();
        sourceServer.restart();
        fixture.commitSql("UPDATE customer SET branch_id = 2 WHERE id IN (1, 58)");
        fixture.awaitExactSlices(current);
        Polling.waitUntil("status to show the silence", TIMEOUT, () -> readSilenceMillis("1") > 3_000);
        assertThat(hasTables(silent)).isFalse();
        silent.getDatabase().execute("BEGIN IMMEDIATE; ROLLBACK");

        proxy.heal();
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void loadResumesOnLinkThatDropsRepeatedlyUnderWrites(int balancedRelayCount) {
        List<Integer> ports = Stream.generate(() -> cluster.startRelay().getPort())
                .limit(balancedRelayCount)
                .toList();
        TcpProxy proxy = cluster.startProxy(ports.getFirst());
        proxy.setTargetPorts(ports);
        proxy.setBandwidth(1_250_000);
        OfficeProcess office = startStalledLoad(proxy);
        int dropCount = 0;
        while (!hasTables(office)) {
            assertThat(++dropCount)
                    .as("connections that each carried a quarter of the slice")
                    .isLessThan(12);
            fixture.commitSql("UPDATE customer SET branch_id = 3 - branch_id WHERE id IN (1, 58);"
                    + " UPDATE document SET version = version + 1 WHERE id % 500 = " + dropCount);
            proxy.dropConnections();
            proxy.blackholeAfter(SLICE_BYTES / 4);
            Polling.waitUntil("more chunks", TIMEOUT, () -> proxy.isBlackholed() || hasTables(office));
        }
        proxy.heal();
        fixture.awaitExactSlices();
    }

    private OfficeProcess startStalledLoad(TcpProxy proxy) {
        proxy.blackholeAfter(SLICE_BYTES / 3);
        Database database = cluster.createOfficeDatabase("1", DatabaseKind.SQLITE);
        OfficeProcess office = fixture.observeOffice(cluster.startOffice("1", database, List.of(proxy.getAddress())));
        Polling.waitUntil("a third of the load", TIMEOUT, proxy::isBlackholed);
        return office;
    }

    private static void continueLoad(TcpProxy proxy, long byteCount) {
        proxy.dropConnections();
        proxy.blackholeAfter(byteCount);
        Polling.waitUntil(byteCount + " more bytes", TIMEOUT, proxy::isBlackholed);
    }

    private static boolean hasTables(OfficeProcess office) {
        return office.getDatabase().queryLong("SELECT count(*) FROM sqlite_schema WHERE name = 'document'") == 1;
    }

    private long readSilenceMillis(String officeId) {
        return fixture.readJson("status")
                .path("offices")
                .valueStream()
                .filter(office -> office.path("office").asText().equals(officeId))
                .mapToLong(office -> office.required("silenceMillis").asLong())
                .sum();
    }
}
