package dev.slicerelay.system.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes and deliveries while nodes die, and while a write waits. */
class WriteFailoverTest {
    private static final String SALE_COUNTS =
            "SELECT (SELECT count(*) FROM sale_merged), (SELECT count(*) FROM sale_line_merged)," + " (SELECT "
                    + Tills.INITIAL_QUANTITY + " - quantity FROM stock_merged WHERE branch_id = 1)";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();

    @ParameterizedTest
    @EnumSource
    void aTillSeesEachOfItsSalesOnceWhileNodesAreKilled(DatabaseKind kind) {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        Tills.installShop(fixture);
        List<NodeProcess> relays = List.of(cluster.startRelay(), cluster.startRelay());
        OfficeProcess office = cluster.startOffice("1", kind);
        Database local = office.getDatabase();
        fixture.awaitExactSlices();
        AtomicBoolean isSelling = new AtomicBoolean(true);
        CompletableFuture<Integer> till = CompletableFuture.supplyAsync(
                () -> {
                    int saleCount = 0;
                    while (isSelling.get()) {
                        Tills.insertSale(local, Integer.toString(saleCount++));
                        assertThat(local.queryRows(SALE_COUNTS))
                                .containsExactly(saleCount + "|" + saleCount + "|" + saleCount);
                        Polling.sleep(Duration.ofMillis(10));
                    }
                    return saleCount;
                },
                Thread.ofPlatform()::start);

        try {
            for (NodeProcess node : List.of(office, relays.getFirst(), office, relays.getLast(), office)) {
                long appliedCount = source.queryLong("SELECT count(*) FROM sale");
                Polling.waitUntil(
                        "more sales reach the source",
                        ClusterFixture.TIMEOUT,
                        () -> till.isDone() || source.queryLong("SELECT count(*) FROM sale") > appliedCount + 20);
                node.kill();
                node.start();
            }
        } finally {
            isSelling.set(false);
        }

        int saleCount = till.join();
        assertThat(Tills.awaitOutcomes(local)).hasSize(saleCount).allMatch(outcome -> outcome.endsWith(" applied"));
        assertThat(Tills.listSales(source))
                .isEqualTo(IntStream.range(0, saleCount)
                        .mapToObj(Integer::toString)
                        .toList());
        fixture.awaitExactSlices();
    }

    @Test
    void theTillsOfAnOfficeWriteThroughItsEdge() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        Tills.installShop(fixture);
        cluster.startRelay();
        EdgeProcess edge = cluster.startOfficeEdge("1", cluster.getRelayAddresses());
        List<Database> tills = Stream.of("a", "b")
                .map(name -> cluster.startDevice("1", name, List.of(edge.getAddress()))
                        .getDatabase())
                .toList();
        fixture.awaitExactSlices();
        for (int index = 0; index < 20; index++) {
            Tills.insertSale(tills.get(0), "a" + index);
            Tills.insertSale(tills.get(1), "b" + index);
            if (index == 10) {
                edge.kill();
            }
        }
        edge.start();

        tills.forEach(till ->
                assertThat(Tills.awaitOutcomes(till)).hasSize(20).allMatch(outcome -> outcome.endsWith(" applied")));
        for (String name : List.of("a", "b")) {
            assertThat(Tills.listSales(source))
                    .filteredOn(note -> note.startsWith(name))
                    .isEqualTo(IntStream.range(0, 20)
                            .mapToObj(index -> name + index)
                            .toList());
        }
        fixture.awaitExactSlices();
    }

    @Test
    void deliveriesContinueWhileAWriteWaitsForALock() throws SQLException {
        fixture.allowWarning("Cannot send the office's writes");
        Tills.installShop(fixture);
        cluster.startRelay();
        Database local = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();

        try (Connection _ = fixture.beginTransaction("SELECT FROM stock FOR UPDATE")) {
            Tills.insertSale(local, "first");
            Tills.insertWrite(local, "later", "[{'update': 'customer', 'key': {'id': 2}, 'set': {'phone': 'later'}}]");
            source.execute("UPDATE customer SET phone = 'new' WHERE id = 1");
            fixture.awaitExactSlices();
            assertThat(local.queryRows("SELECT state FROM slicerelay_outbox")).containsExactly("pending", "pending");
            Polling.waitUntil(
                    "status shows the backlog",
                    ClusterFixture.TIMEOUT,
                    () -> cluster.runHelperCommand("status").stdout().contains("2 pending writes"));
        }
        assertThat(Tills.awaitOutcomes(local)).allMatch(outcome -> outcome.endsWith(" applied"));
    }
}
