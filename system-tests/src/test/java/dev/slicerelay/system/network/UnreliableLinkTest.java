package dev.slicerelay.system.network;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.TcpProxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that break sooner than one row arrives, or whose round trip exceeds the timeout of a connection attempt. */
class UnreliableLinkTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private TcpProxy link;
    private OfficeProcess office;

    @BeforeEach
    void startNodes() {
        fixture.getSource().execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, body bytea);
                INSERT INTO branch VALUES (1);
                INSERT INTO price VALUES (1, 1, '')""");
        fixture.installRules("{offices: branch, rules: [{table: price, office_column: branch_id}]}");
        LocalCluster cluster = fixture.getCluster();
        link = cluster.startProxy(cluster.startRelay().getPort());
        office = cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(link.getAddress()));
        fixture.awaitExactSlices();
    }

    /** A relay holds the smaller row on its heap, and the larger one in a file. */
    @ParameterizedTest
    @ValueSource(ints = {480_000, 4_000_000})
    void rowArrivesOverConnectionsThatEachCarryAPart(int rowBytes) {
        link.blackholeAfter(rowBytes / 4);
        writeRandomBody(rowBytes);

        breakLinkUntilReceived(rowBytes);
    }

    @Test
    void liveDeliveryOfFewWideRowsResumes() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        link.blackholeAfter(3_200_000);
        fixture.commitSql("""
                INSERT INTO price SELECT n % 200 + 2, 1, string_agg(sha256(int4send(n)), '')
                FROM generate_series(1, 400000) n GROUP BY 1""");

        breakLinkUntilReceived(12_800_000);
    }

    /** Ends each connection after a quarter of {@code rowBytes}, until the office has that many bytes of rows. */
    private void breakLinkUntilReceived(int rowBytes) {
        Polling.waitUntil("all rows", TIMEOUT, () -> {
            if (link.isBlackholed()) {
                link.dropConnections();
                link.blackholeAfter(rowBytes / 4);
            }
            return office.getDatabase().queryLong("SELECT sum(length(body)) FROM price") == rowBytes;
        });
        link.heal();
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 3_999_000})
    void rowThatChangesDuringTheBreakArrivesExactly(int changedByteIndex) {
        link.blackholeAfter(2_000_000);
        writeRandomBody(4_000_000);
        Polling.waitUntil("half of the row", TIMEOUT, link::isBlackholed);
        fixture.commitSql("UPDATE price SET body = set_byte(body, n, 255 - get_byte(body, n)) FROM (VALUES ("
                + changedByteIndex + ")) v (n)");
        link.dropConnections();
        link.heal();

        fixture.awaitExactSlices();
    }

    @Test
    void officeConnectsOverRoundTripOfSevenSeconds() {
        fixture.allowWarning("Cannot connect to relay");
        office.stop();
        link.setDelay(Duration.ofMillis(3_500));
        fixture.commitSql("DELETE FROM price");
        office.start();

        Polling.waitUntil(
                "the removal", TIMEOUT, () -> office.getDatabase().queryLong("SELECT count(*) FROM price") == 0);
    }

    private void writeRandomBody(int byteCount) {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.commitSql("UPDATE price SET body = (SELECT string_agg(sha256(int4send(n)), '') FROM generate_series(1, "
                + byteCount / 32 + ") n)");
    }
}
