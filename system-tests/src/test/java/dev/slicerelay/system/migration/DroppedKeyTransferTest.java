package dev.slicerelay.system.migration;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The wait for the removal of a foreign key does not restart a transfer that began before it. */
class DroppedKeyTransferTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Database source = fixture.getSource();
    private RelayProcess relay;
    private TcpProxy link;
    private OfficeProcess office;

    @BeforeEach
    void startCluster() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        LocalCluster cluster = fixture.getCluster();
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY, city text);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int CONSTRAINT owner REFERENCES branch, body bytea);
                INSERT INTO branch VALUES (1, 'Leeds')""");
        fixture.installRules(
                "{offices: branch, rules: [{table: branch, all_offices: true}, {table: price, all_offices: true}]}");
        relay = cluster.startRelay();
        link = cluster.startProxy(relay.getPort());
        office = cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(link.getAddress()));
        fixture.awaitExactSlices();
    }

    private void beginTransfer(int hashesPerRow) {
        long startByteCount = link.getDownstreamByteCount();
        link.setBandwidth(100_000);
        source.execute("INSERT INTO price SELECT n / " + hashesPerRow
                + ", 1, string_agg(sha256(int4send(n)), '') FROM generate_series(1, 400000) n GROUP BY 1");
        Polling.waitUntil(
                "the transfer has begun", TIMEOUT, () -> link.getDownstreamByteCount() > startByteCount + 50_000);
    }

    @Test
    void transferOutlastsUpdateOfParentUnderDroppedKey() {
        beginTransfer(100);

        source.execute("BEGIN; ALTER TABLE price DROP CONSTRAINT owner; UPDATE branch SET city = 'York'; COMMIT");
        Polling.waitUntil(
                "the removal of the key", TIMEOUT, () -> relay.readLog().contains("Switching to the changed"));
        link.heal();

        fixture.awaitExactSlices();
        assertThat(office.readLog()).doesNotContain("were paused");
    }

    @Test
    void transferResumesWhileDroppedKeyIsPending() {
        beginTransfer(10);
        ActivationTest.suppressActivation(source);
        link.blackholeAfter(8_000_000);
        link.setBandwidth(Long.MAX_VALUE);
        Polling.waitUntil("the break", TIMEOUT, link::isBlackholed);

        source.execute("BEGIN; ALTER TABLE price DROP CONSTRAINT owner; UPDATE branch SET city = 'York'; COMMIT");
        Polling.waitUntil(
                "deliveries wait",
                TIMEOUT,
                () -> fixture.readJson("status").toString().contains("deliveries wait for the switch"));
        link.dropConnections();
        link.heal();

        Polling.waitUntil("the remaining rows", TIMEOUT, () -> link.getDownstreamByteCount() > 12_800_000);
        assertThat(office.getDatabase().queryRows("SELECT city FROM branch")).containsExactly("Leeds");
        source.execute("ALTER TABLE price ADD CONSTRAINT owner FOREIGN KEY (branch_id) REFERENCES branch");
        fixture.awaitExactSlices();
        assertThat(link.getDownstreamByteCount()).isLessThan(19_000_000);
    }
}
