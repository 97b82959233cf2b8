package dev.slicerelay.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MovesTest {
    static final String SCHEMA = """
            CREATE TABLE price_list (id int PRIMARY KEY);
            CREATE TABLE branch (id int PRIMARY KEY, region_id int, list_id int REFERENCES price_list);
            CREATE TABLE price (id int PRIMARY KEY, list_id int REFERENCES price_list, amount int);
            INSERT INTO price_list VALUES (1);
            INSERT INTO branch VALUES (1, 1, 1), (2, 2, NULL), (3, 1, NULL), (4, 1, NULL), (5, 1, NULL);
            INSERT INTO price SELECT id, 1, id FROM generate_series(1, 30000) id""";

    static final String RULES = """
            offices: {table: branch, region_column: region_id}
            rules:
              - {table: branch, office_column: id}
              - {table: price_list, parent_of: branch}
              - {table: price, child_of: price_list}
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void showsWhoGainedLostAndWaitsAcrossRelaysAndEdges() {
        fixture.getSource().execute(SCHEMA);
        fixture.installRules(RULES);
        String first = cluster.startRelay().getAddress();
        String second = cluster.startRelay().getAddress();
        String edge = cluster.startRegionEdge("2", List.of(first)).getAddress();
        OfficeProcess loser = startOffice("1", first);
        OfficeProcess till = cluster.startDevice("2", "till", List.of(edge));
        OfficeProcess offline = startOffice("3", second, "--no-page-merge");
        fixture.awaitExactSlices();
        assertThat(cluster.runHelperCommand("moves").requireSuccess()).contains("No move is recorded");
        offline.stop();

        fixture.commitSql("UPDATE branch SET list_id = CASE WHEN id > 1 THEN 1 END WHERE id < 5");
        fixture.awaitExactSlices(List.of(loser, till));

        JsonNode move = awaitMove(1, "3");
        assertThat(move.path("gained").toString()).isEqualTo("[\"2\",\"3\",\"4\"]");
        assertThat(move.path("lost").toString()).isEqualTo("[\"1\"]");
        assertThat(move.path("totalMillis").isNull()).isTrue();
        assertThat(move.at("/tables/0/table").asText()).isEqualTo("price");
        assertThat(findOffice(move, "1").path("lostRows").asLong()).isEqualTo(30_001);
        assertThat(findOffice(move, "2").path("gainedRows").asLong()).isEqualTo(30_001);
        assertThat(findOffice(move, "4").path("state").asText()).isEqualTo("no_token");
        assertDelivery(findOffice(move, "1"), first);
        assertDelivery(findOffice(move, "2"), edge);
        assertThat(cluster.runHelperCommand("moves").requireSuccess())
                .contains("1 of 4 waiting", "3 gained, 1 lost", "2/till");

        fixture.commitSql("UPDATE price SET amount = 0 WHERE id <= 999");
        fixture.commitSql("ALTER TABLE price ADD note text");
        fixture.awaitExactSlices(List.of(loser, till));
        offline.start();
        fixture.awaitExactSlices();
        move = awaitMove(1);
        assertDelivery(findOffice(move, "3"), second);
        assertThat(move.at("/offices/0/detail").asText()).contains("connected", "after the commit", "--no-page-merge");
        assertThat(move.path("totalMillis")).isEqualTo(findOffice(move, "3").at("/delivery/totalMillis"));

        fixture.commitSql("UPDATE price SET amount = 1 WHERE id <= 1000 AND amount <> 1");
        fixture.awaitExactSlices();
        assertThat(findOffice(awaitMove(2), "2").path("updatedRows").asLong()).isEqualTo(1000);
        assertThat(fixture.readJson("moves", "--horizon", move.path("horizon").asText()))
                .containsExactly(move);
        assertThat(cluster.runHelperCommand("moves", "--horizon", "1").exitStatus())
                .isEqualTo(1);
        assertThat(cluster.runHelperCommand("moves", "--limit", "0").exitStatus())
                .isEqualTo(2);
    }

    @Test
    void smallMovesDoNotDisplaceALargeOne() {
        fixture.getSource().execute(SCHEMA);
        fixture.installRules(RULES);
        String relay = cluster.startRelay().getAddress();
        OfficeProcess online = startOffice("1", relay);
        OfficeProcess offline = startOffice("2", relay);
        fixture.awaitExactSlices();
        offline.stop();
        fixture.commitSql("UPDATE branch SET list_id = CASE id WHEN 2 THEN 1 END WHERE id < 3");
        fixture.awaitExactSlices(List.of(online));
        long horizon = awaitMove(1, "2").path("horizon").asLong();

        fixture.commitSql("INSERT INTO price_list VALUES (2); UPDATE branch SET list_id = 2 WHERE id = 1");
        for (int index = 0; index < 105; index++) {
            fixture.commitSql(
                    index == 0
                            ? "INSERT INTO price SELECT id, 2, 0 FROM generate_series(40001, 41000) id"
                            : "UPDATE price SET amount = amount + 1 WHERE list_id = 2");
            // Waiting gives each statement a horizon of its own.
            long expectedAmount = index;
            await().pollInterval(Duration.ofMillis(5))
                    .atMost(ClusterFixture.TIMEOUT)
                    .until(() -> online.getDatabase()
                                    .queryLong("SELECT count(*) FROM price WHERE amount = " + expectedAmount)
                            == 1000);
        }
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> fixture.getSource().queryLong("SELECT count(*) FROM slicerelay.move") == 101);

        JsonNode move = awaitMove(10, "2");
        assertThat(move.path("horizon").asLong()).isEqualTo(horizon);
        assertDelivery(findOffice(move, "1"), relay);
        assertThat(fixture.readJson("moves", "--limit", "1").at("/0/horizon").asLong())
                .isGreaterThan(horizon + 100);
    }

    private OfficeProcess startOffice(String officeId, String relay, String... options) {
        return cluster.startOffice(
                officeId, cluster.createOfficeDatabase(officeId, DatabaseKind.SQLITE), List.of(relay), options);
    }

    /** Returns the first of {@code moveCount} moves, once exactly {@code waitingIds} wait for it. */
    private JsonNode awaitMove(int moveCount, String... waitingIds) {
        return await().atMost(ClusterFixture.TIMEOUT)
                .until(
                        () -> fixture.readJson("moves"),
                        moves -> moves.size() == moveCount
                                && moves.at("/0/waiting")
                                        .valueStream()
                                        .map(JsonNode::asText)
                                        .toList()
                                        .equals(List.of(waitingIds)))
                .path(0);
    }

    private static JsonNode findOffice(JsonNode move, String officeId) {
        return move.path("offices")
                .valueStream()
                .filter(office -> office.path("office").asText().equals(officeId))
                .findAny()
                .orElseThrow();
    }

    private static void assertDelivery(JsonNode office, String expectedRelay) {
        JsonNode delivery = office.path("delivery");
        assertThat(delivery.path("relay").asText()).as("%s", office).isEqualTo(expectedRelay);
        assertThat(delivery.path("rowCount").asLong()).isGreaterThan(30_000);
        assertThat(delivery.path("applyMillis").asLong()).isPositive();
        assertThat(delivery.path("totalMillis").asLong())
                .isEqualTo(delivery.path("startMillis").asLong()
                        + delivery.path("transferMillis").asLong()
                        + delivery.path("applyMillis").asLong());
    }
}
