package dev.slicerelay.system.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An office's proxy, rate limit and record of when it was last current. */
class BranchNetworkTest {
    /** Only the proxy can resolve these names. */
    private static final List<String> RELAY_NAMES = List.of("first.invalid:7400", "second.invalid:7400");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void edgeReachesItsRelayThroughAProxy() throws IOException {
        RegionSchema.install(fixture);
        Map<String, Integer> ports =
                Map.of(RELAY_NAMES.getFirst(), cluster.startRelay().getPort());
        try (ConnectProxy proxy = new ConnectProxy("edge:s3cret", ports)) {
            EdgeProcess edge =
                    cluster.startRegionEdge(RegionSchema.NORTH, RELAY_NAMES, "--proxy", proxy.formatUrl("edge:s3cret"));
            OfficeProcess office = cluster.startOffice(
                    "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(edge.getAddress()));
            fixture.awaitExactSlices();
            assertThat(edge.readLog())
                    .contains("connected to relay " + RELAY_NAMES.getFirst())
                    .doesNotContain("s3cret");
            office.stop();
            edge.stop();
        }
    }

    @Test
    void loadsAtTheLimitedRateAndFailsOverThroughAProxy() throws IOException {
        ShopSchema.install(fixture);
        List<RelayProcess> relays = List.of(cluster.startRelay(), cluster.startRelay());
        Map<String, Integer> ports = Map.of(
                RELAY_NAMES.get(0),
                relays.get(0).getPort(),
                RELAY_NAMES.get(1),
                relays.get(1).getPort());
        try (ConnectProxy proxy = new ConnectProxy("till:s3cret@+", ports)) {
            OfficeProcess refused = startOffice("2", "--proxy", proxy.formatUrl("till:s3cret"));
            await().atMost(ClusterFixture.TIMEOUT).until(() -> refused.readLog().contains("HTTP status 407"));
            refused.stop();
            OfficeProcess office =
                    startOffice("1", "--proxy", proxy.formatUrl("till:s3cret%40+"), "--max-rate", "128kbit");
            fixture.awaitExactSlices();

            // One chunk of at least 64,000 bytes, which takes longer than the threshold for a silent relay.
            long startNanos = System.nanoTime();
            fixture.commitSql(ShopSchema.formatCustomerInsert(1, 4000));
            fixture.awaitExactSlices();
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(3_800));

            // A paused process keeps its connections open, so only a probe can find the other relay.
            String log = office.readLog();
            boolean usesFirst =
                    log.lastIndexOf("connected to relay first") > log.lastIndexOf("connected to relay second");
            RelayProcess current = relays.get(usesFirst ? 0 : 1);
            fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY, office);
            fixture.allowWarningFromNow(FaultWarnings.UNPUBLISHED_STATE, current);
            current.pause();
            fixture.commitSql("DELETE FROM customer WHERE id >= 1010");
            fixture.awaitExactSlices();
            current.resume();

            assertThat(office.readLog().substring(log.length())).contains("Moving from relay");
            assertThat(office.readLog() + refused.readLog()).doesNotContain("s3cret");
            office.stop();
        }
    }

    @Test
    void freshnessAdvancesOnAnIdleSourceUnlessDeliveriesAreOutstanding() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        List<OfficeProcess> offices = List.of(
                cluster.startOffice("1", DatabaseKind.SQLITE), cluster.startOffice("2", DatabaseKind.POSTGRESQL));
        OfficeProcess paused = cluster.startOffice("3", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        cluster.runHelperCommand("pause", "--office", "3").requireSuccess();
        fixture.commitSql(ShopSchema.formatCustomerInsert(3, 1));
        Instant afterCommit = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 1);

        for (OfficeProcess office : offices) {
            awaitFreshness(office, afterCommit.plusSeconds(10));
        }
        assertThat(wasCurrentAt(paused, afterCommit)).isFalse();

        cluster.runHelperCommand("resume", "--office", "3").requireSuccess();
        awaitFreshness(paused, afterCommit);
        assertThat(ShopSchema.readIds(paused, "customer")).contains(1000);
    }

    private OfficeProcess startOffice(String officeId, String... options) {
        return cluster.startOffice(
                officeId, cluster.createOfficeDatabase(officeId, DatabaseKind.SQLITE), RELAY_NAMES, options);
    }

    private static void awaitFreshness(OfficeProcess office, Instant time) {
        await().atMost(ClusterFixture.TIMEOUT)
                .pollInterval(Duration.ofMillis(500))
                .until(() -> wasCurrentAt(office, time));
    }

    private static boolean wasCurrentAt(OfficeProcess office, Instant time) {
        return office.getDatabase()
                        .queryLong("SELECT count(*) FROM _slicerelay_freshness WHERE current_at >= '" + time + "'")
                == 1;
    }
}
