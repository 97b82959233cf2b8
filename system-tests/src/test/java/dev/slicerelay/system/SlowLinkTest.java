package dev.slicerelay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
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
        int logLength = office.readLog().length();
        link.setBandwidth(4_000);

        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 3000));

        fixture.awaitExactSlices();
        assertThat(office.readLog().substring(logLength)).doesNotContain("SILENT");
    }
}
