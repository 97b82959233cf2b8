package dev.slicerelay.system.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TcpProxy;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An office works, or recovers by itself, on an unusual network and with an unresponsive database. */
final class OfficeEnvironmentTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @BeforeEach
    void installSchema() {
        ShopSchema.install(fixture);
    }

    @Test
    void reportsFrozenDatabaseAndRecovers() {
        fixture.allowWarning("office database|" + FaultWarnings.LOST_RELAY);
        cluster.startRelay();
        TcpProxy proxy = cluster.startProxy(PostgresServer.getShared().getPort());
        Database database = proxy.routeDatabase(cluster.createOfficeDatabase("1", DatabaseKind.POSTGRESQL));
        cluster.startOffice("1", new Database(database.jdbcUrl() + "&connectTimeout=3"), cluster.getRelayAddresses());
        fixture.awaitExactSlices();

        proxy.blackhole();
        fixture.commitSql("UPDATE customer SET name = 'Changed'");

        Polling.waitUntil(
                "status shows a failing office",
                ClusterFixture.TIMEOUT,
                () -> !fixture.readJson("status", "--state", "failing")
                        .path("offices")
                        .isEmpty());
        proxy.heal();
        fixture.awaitExactSlices();
    }

    @Test
    void reachesDualStackNameOverIpv6() throws SocketException {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        int port = Ports.allocatePort();
        cluster.startRelay(fixture.getSource(), "[::1]:" + port, List.of());
        Path hosts =
                FileTrees.writeText(cluster.getDirectory().resolve("hosts"), "127.0.0.1 relay.test\n::1 relay.test\n");
        Launcher launcher = Launcher.fromSystemProperty().withJavaOption("-Djdk.net.hosts.file=" + hosts);

        try (LocalCluster branch = LocalCluster.create(launcher, ClusterFixture::runInProcess, fixture.getSource())) {
            OfficeProcess office = branch.startOffice(
                    "1", branch.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of("relay.test:" + port));

            branch.waitForOffices(List.of(office));
            assertThat(fixture.getOracle().findDifferences(office)).isEmpty();
        }
    }
}
