package dev.slicerelay.system.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.TcpProxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A link on which one TLS record takes longer than the threshold for a silent relay. */
class SlowLinkTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void deliveryArrivesOnTheFirstConnection() {
        ShopSchema.install(fixture);
        TcpProxy link = cluster.startProxy(cluster.startRelay().getPort());
        link.setSegmentBytes(500);
        OfficeProcess office = cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(link.getAddress()));
        fixture.awaitExactSlices();
        link.setBandwidth(2_000);

        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 1500));
        // The proxy has the delivery by then, so a busy relay can cause no silence.
        long startByteCount = link.getDownstreamByteCount();
        Polling.waitUntil(
                "the start of the delivery",
                ClusterFixture.TIMEOUT,
                () -> link.getDownstreamByteCount() > startByteCount + 2_500);
        int logLength = office.readLog().length();

        Polling.waitUntil(
                "the rows",
                ClusterFixture.TIMEOUT,
                () -> office.getDatabase().queryLong("SELECT count(*) FROM customer WHERE id >= 1000") == 1500);
        assertThat(office.readLog().substring(logLength)).doesNotContain("SILENT");
    }
}
