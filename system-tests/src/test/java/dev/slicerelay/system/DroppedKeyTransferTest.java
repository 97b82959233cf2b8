package dev.slicerelay.system;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The wait for the removal of a foreign key does not restart a transfer that began before it. */
class DroppedKeyTransferTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void transferOutlastsUpdateOfParentUnderDroppedKey() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        Database source = fixture.getSource();
        LocalCluster cluster = fixture.getCluster();
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY, city text);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int CONSTRAINT owner REFERENCES branch, body bytea);
                INSERT INTO branch VALUES (1, 'Leeds')""");
        fixture.installRules(
                "{offices: branch, rules: [{table: branch, all_offices: true}, {table: price, all_offices: true}]}");
        RelayProcess relay = cluster.startRelay();
        TcpProxy link = cluster.startProxy(relay.getPort());
        OfficeProcess office = cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(link.getAddress()));
        fixture.awaitExactSlices();
        long startByteCount = link.getDownstreamByteCount();
        link.setBandwidth(100_000);
        source.execute(
                "INSERT INTO price SELECT n / 100, 1, string_agg(sha256(int4send(n)), '') FROM generate_series(1, 400000) n GROUP BY 1");
        Polling.waitUntil(
                "the transfer has begun", TIMEOUT, () -> link.getDownstreamByteCount() > startByteCount + 50_000);

        source.execute("BEGIN; ALTER TABLE price DROP CONSTRAINT owner; UPDATE branch SET city = 'York'; COMMIT");
        Polling.waitUntil(
                "the removal of the key", TIMEOUT, () -> relay.readLog().contains("Switching to the changed"));
        link.heal();

        fixture.awaitExactSlices();
        assertThat(office.readLog()).doesNotContain("were paused");
    }
}
