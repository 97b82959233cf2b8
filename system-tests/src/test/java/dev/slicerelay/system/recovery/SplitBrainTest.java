package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.ShopSchema.readNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A standby is promoted while its former primary stays writable, and each has a relay. */
class SplitBrainTest {
    @AutoClose
    private final PostgresServer former = PostgresServer.start();

    @AutoClose
    private final PostgresServer standby = former.startStandby();

    @AutoClose
    private final TcpProxy endpoint = TcpProxy.start(former.getPort());

    private final Database formerSource = former.createDatabase("source");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(endpoint.routeDatabase(formerSource));

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void officeLeavesRelayOfFormerPrimaryOnlyAfterAcceptance() {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.allowWarning(FaultWarnings.FOREIGN_HISTORY);
        ShopSchema.install(fixture);
        RelayProcess formerRelay = cluster.startRelay(formerSource);
        RelayProcess promotedRelay = cluster.startRelay(standby.getDatabase("source"));
        promotedRelay.kill();
        OfficeProcess office = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        standby.awaitReplay(former);
        standby.promote();
        endpoint.setTargetPort(standby.getPort());
        fixture.getSource().execute("UPDATE customer SET name = 'promoted'");
        renameAtFormerPrimary(office, "before acceptance");

        formerRelay.stop();
        promotedRelay.start();
        Polling.waitUntil(
                "the office is rejected",
                ClusterFixture.TIMEOUT,
                () -> office.readLog().contains("FOREIGN_HISTORY"));
        assertThat(readNames(office, "customer")).containsExactly("before acceptance");

        // The office then reaches a position that is later than the acceptance, in an epoch that the promoted server
        // lacks.
        promotedRelay.stop();
        cluster.runHelperCommand("accept-history").requireSuccess();
        former.restart();
        formerRelay.start();
        renameAtFormerPrimary(office, "after acceptance");

        promotedRelay.start();
        fixture.awaitExactSlices();
        assertThat(readNames(office, "customer")).containsExactly("promoted");
    }

    @Test
    void restartedOfficeLeavesRestartedFormerPrimary() {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.allowWarning(FaultWarnings.FOREIGN_HISTORY);
        ShopSchema.install(fixture);
        RelayProcess formerRelay = cluster.startRelay(formerSource);
        RelayProcess promotedRelay = cluster.startRelay(standby.getDatabase("source"));
        promotedRelay.kill();
        OfficeProcess office = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        standby.awaitReplay(former);
        standby.promote();
        endpoint.setTargetPort(standby.getPort());
        cluster.runHelperCommand("accept-history").requireSuccess();
        former.restart();
        renameAtFormerPrimary(office, "after acceptance");

        office.stop();
        formerRelay.stop();
        promotedRelay.start();
        office.start();

        fixture.awaitExactSlices();
        assertThat(readNames(office, "customer")).doesNotContain("after acceptance");
    }

    @Test
    void edgeLeavesRelayOfFormerPrimaryAfterAcceptance() {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.allowWarning(FaultWarnings.FOREIGN_HISTORY);
        ShopSchema.install(fixture);
        cluster.startRelay(formerSource);
        RelayProcess promotedRelay = cluster.startRelay(standby.getDatabase("source"));
        promotedRelay.kill();
        String edgeAddress =
                cluster.startOfficeEdge("2", cluster.getRelayAddresses()).getAddress();
        OfficeProcess office =
                cluster.startOffice("2", cluster.createOfficeDatabase("2", DatabaseKind.SQLITE), List.of(edgeAddress));
        fixture.awaitExactSlices();
        standby.awaitReplay(former);
        standby.promote();
        endpoint.setTargetPort(standby.getPort());
        fixture.getSource().execute("UPDATE customer SET name = 'promoted'");
        cluster.runHelperCommand("accept-history").requireSuccess();
        renameAtFormerPrimary(office, "after acceptance");

        promotedRelay.start();

        fixture.awaitExactSlices();
        assertThat(readNames(office, "customer")).containsExactly("promoted");
    }

    @Test
    void writableFormerPrimaryFeedsItsOffices() {
        ShopSchema.install(fixture);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        cluster.startRelay(formerSource);
        OfficeProcess office = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        standby.awaitReplay(former);
        standby.promote();

        formerSource.execute("UPDATE customer SET name = 'former'");
        var _ = cluster.runHelperCommand("wait", "--office", "2", "--timeout", "120s");

        KnownIssue.expectFailure(
                "A writable former primary keeps feeding its offices",
                "but found [\"former\"]",
                () -> assertThat(readNames(office, "customer")).doesNotContain("former"));
    }

    private void renameAtFormerPrimary(OfficeProcess office, String name) {
        formerSource.execute("UPDATE customer SET name = '" + name + "'");
        Polling.waitUntil(
                "the office has the name " + name,
                ClusterFixture.TIMEOUT,
                () -> readNames(office, "customer").contains(name));
    }
}
