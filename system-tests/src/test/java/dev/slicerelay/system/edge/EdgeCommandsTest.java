package dev.slicerelay.system.edge;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.model.Release;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Operators' commands for offices that only an edge serves. */
final class EdgeCommandsTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final EdgeFixture edges = new EdgeFixture(fixture);
    private final LocalCluster cluster = edges.cluster;

    @Test
    void edgeServesItsMetricsAndHealthWithAndWithoutARelay() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|Cannot follow relay");
        String http = "127.0.0.1:" + Ports.allocatePort();
        EdgeProcess edge =
                cluster.startRegionEdge(RegionSchema.NORTH, List.of(edges.relay.getAddress()), "--http", http);
        edges.startOffice("1", edge.getAddress());
        fixture.awaitExactSlices();
        awaitResponse(http, "/readyz", "200 ready");
        assertThat(readResponse(http, "/metrics"))
                .contains("slicerelay_edge_sessions 1.0", "slicerelay_edge_rows ", "slicerelay_delivered_rows_total")
                .doesNotContain("slicerelay_relay_ready");
        assertThat(readResponse(http, "/api/fleet")).startsWith("404");

        edges.relay.stop();
        awaitResponse(http, "/readyz", "503 not ready");
        assertThat(readResponse(http, "/livez")).isEqualTo("200 ok");
        assertThat(readResponse(http, "/metrics")).contains("slicerelay_edge_ready 0.0");
    }

    private static void awaitResponse(String address, String path, String expected) {
        Polling.waitUntil(
                path + " answers " + expected,
                ClusterFixture.TIMEOUT,
                () -> readResponse(address, path).equals(expected));
    }

    /** Returns the status code and the body. */
    private static String readResponse(String address, String path) {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<String> response = client.sendAsync(
                            HttpRequest.newBuilder(URI.create("http://" + address + path))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .join();
            return response.statusCode() + " " + response.body().strip();
        }
    }

    @Test
    void commandsReachOfficesBehindBothTiers() {

        EdgeProcess regionEdge = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess officeEdge = cluster.startOfficeEdge("1", List.of(regionEdge.getAddress()));
        OfficeProcess first = edges.startOffice("1", officeEdge.getAddress());
        OfficeProcess second = edges.startOffice("2", regionEdge.getAddress());
        fixture.awaitExactSlices();

        JsonNode status = fixture.readJson("status");
        assertThat(status.path("relays")).hasSize(1);
        assertThat(status.path("edges"))
                .map(edge -> edge.path("region").asText("") + ","
                        + edge.path("office").asText("") + ","
                        + edge.path("parent").asText() + ","
                        + edge.path("version").asText() + "," + edge.path("officeCount"))
                .containsExactlyInAnyOrder(
                        "north,," + edges.relay.getAddress() + "," + Release.VERSION + ",1",
                        ",1," + regionEdge.getAddress() + "," + Release.VERSION + ",1");
        assertThat(status.path("edges"))
                .allMatch(edge -> edge.path("platform").asText().equals(Release.PLATFORM));
        assertThat(edges.readOffice("1").path("relay").asText()).isEqualTo(officeEdge.getAddress());
        assertThat(edges.runCommand("status")).contains("region north", "office 1");
        assertThat(fixture.readJson("verify").path("offices"))
                .map(office -> office.path("result").asText())
                .containsExactly("exact", "exact");
        assertThat(edges.runCommand("ledger", "--office", "1", "--table", "customer")
                        .lines())
                .containsExactlyInAnyOrder("1", "2", "7");
        assertThat(fixture.readJson("explain", "--office", "2", "--table", "customer", "--key", "3")
                        .path("state")
                        .asText())
                .isEqualTo("delivered");
        Polling.waitUntil(
                "the uses of the tokens are recorded",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("token", "list")
                                .valueStream()
                                .filter(token -> !token.path("lastConnectedAt").isNull())
                                .count()
                        == 4);

        assertRefusedRowsAreReported(List.of(first, second));

        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        assertThat(officeEdge.stop()).isZero();
        edges.awaitEdge(officeEdge, "state", "stopped");
    }

    private void assertRefusedRowsAreReported(List<OfficeProcess> offices) {
        for (OfficeProcess office : offices) {
            office.getDatabase().execute("CREATE UNIQUE INDEX local_name ON customer (name)");
        }
        fixture.commitSql("INSERT INTO customer VALUES (8, 1, 'Ada'), (9, 2, 'Cy')");
        fixture.awaitExceptions("parked customer 8", "parked customer 9");
        assertThat(fixture.readJson("explain", "--office", "1", "--table", "customer", "--key", "8")
                        .path("state")
                        .asText())
                .isEqualTo("parked");
        for (OfficeProcess office : offices) {
            office.getDatabase().execute("DROP INDEX local_name");
        }
        assertThat(fixture.readJson("parked", "retry").path("offices"))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrder("1", "2");
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    @Test
    void verifyNamesTheRowsThatDifferBehindAnEdge() {
        fixture.allowWarning("differs from its slice");
        Database office = cluster.createOfficeDatabase("1", DatabaseKind.POSTGRESQL);
        cluster.startOffice(
                "1", office, List.of(edges.startEdge(RegionSchema.NORTH).getAddress()));
        fixture.awaitExactSlices();

        // The repair of either customer changes the other, so no audit can remove the difference before the command.
        office.execute("""
                SET slicerelay.applying = on; UPDATE customer SET name = 'edited' WHERE id = 1;
                CREATE FUNCTION edit_other() RETURNS trigger LANGUAGE plpgsql SET session_replication_role = replica
                    AS $$ BEGIN UPDATE public.customer SET name = 'edited' WHERE id = 3 - NEW.id; RETURN NULL; END $$;
                CREATE TRIGGER edit AFTER UPDATE ON customer FOR EACH ROW WHEN (NEW.name <> 'edited') EXECUTE FUNCTION edit_other()""");
        JsonNode result =
                fixture.readJson("verify", "--office", "1", "--repair").at("/offices/0");
        assertThat(result.path("result").asText()).isEqualTo("different");
        assertThat(result.path("differences"))
                .map(row -> row.path("table").asText() + " " + row.path("kind").asText() + " " + row.path("inRelay"))
                .containsExactly("customer changed false");

        office.execute("DROP TRIGGER edit ON customer");
        assertThat(fixture.readJson("verify", "--office", "1", "--repair")
                        .path("exact")
                        .asBoolean())
                .isTrue();
        fixture.awaitExactSlices();
    }

    @Test
    void pausesAndRemovalLimitsApplyAtAnEdge() {
        fixture.allowWarning("removes|max_removal_percent");
        fixture.installRules(RegionSchema.formatRules("region") + "tables:\n  customer: {max_removal_percent: 50}\n");
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 2000));
        OfficeProcess office = fixture.observeOffice(
                edges.startOffice("1", edges.startEdge(RegionSchema.NORTH).getAddress()));
        OfficeProcess other =
                edges.startOffice("2", cluster.getEdges().getFirst().getAddress());
        fixture.awaitExactSlices();

        edges.runCommand("pause", "--office", "1");
        fixture.commitSql("UPDATE customer SET name = 'Changed' WHERE id IN (1, 3)");
        fixture.awaitExactSlices(List.of(other));
        assertThat(ShopSchema.readNames(office, "customer")).doesNotContain("Changed");
        edges.runCommand("resume", "--office", "1");
        fixture.awaitExactSlices();

        fixture.commitSql("DELETE FROM customer WHERE id >= 1000");
        edges.awaitOffice("1", "state", "paused");
        assertThat(ShopSchema.readIds(office, "customer")).hasSize(2003);
        edges.runCommand("resume", "--office", "1");
        fixture.awaitExactSlices();
    }

    @Test
    void edgeWithoutParentServesOnAndIsNamedWhileItLacksRestrictions() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|stopped: the token is unknown, revoked");
        TcpProxy uplink = cluster.startProxy(edges.relay.getPort());
        EdgeProcess north = cluster.startRegionEdge(RegionSchema.NORTH, List.of(uplink.getAddress()));
        EdgeProcess south = cluster.startRegionEdge(RegionSchema.SOUTH, List.of(uplink.getAddress()));
        OfficeProcess revoked = edges.startOffice("1", north.getAddress());
        fixture.awaitExactSlices();
        edges.awaitEdge(south, "state", "ready");

        uplink.blackhole();
        edges.runCommand("token", "revoke", "--office", "1");
        edges.runCommand("pause", "--office", "3");
        edges.awaitEdge(north, "state", "down");
        edges.awaitEdge(south, "state", "down");
        assertThat(List.of(north, south))
                .map(edges::readEdge)
                .map(edge -> edge.path("lacksRevocations") + "," + edge.path("lacksPauses"))
                .containsExactly("true,false", "false,true");
        assertThat(edges.runCommand("status"))
                .contains("The edge " + north.getAddress() + " of region north lacks a revocation");
        long connectionCount = countConnections(revoked);
        revoked.restart();
        Polling.waitUntil(
                "the edge admits the office again",
                ClusterFixture.TIMEOUT,
                () -> countConnections(revoked) > connectionCount);

        uplink.heal();
        uplink.dropConnections();
        assertThat(revoked.awaitExit()).isEqualTo(1);
        edges.awaitEdge(north, "lacksRevocations", "false");
        edges.awaitEdge(south, "lacksPauses", "false");
    }

    @Test
    void edgeMovesToAnotherParentWhenItsOwnHasLostTheSource() {
        fixture.allowWarning(DocumentSchema.SOURCE_OUTAGE_WARNINGS + "|Cannot publish the state of edges");
        List<TcpProxy> sourceLinks = Stream.generate(
                        () -> cluster.startProxy(PostgresServer.getShared().getPort()))
                .limit(2)
                .toList();
        List<String> parents = sourceLinks.stream()
                .map(link -> cluster.startRelay(link.routeDatabase(fixture.getSource()))
                        .getAddress())
                .toList();
        EdgeProcess edge = cluster.startRegionEdge(RegionSchema.NORTH, parents);
        edges.awaitEdge(edge, "state", "ready");
        int index = parents.indexOf(edges.readEdge(edge).path("parent").asText());

        sourceLinks.get(index).blackhole();
        edges.awaitEdge(edge, "parent", parents.get(1 - index));
        edges.awaitEdge(edge, "state", "ready");
        sourceLinks.get(index).heal();
    }

    @Test
    void edgeMovesToAnotherParentWhenItsOwnIsSilent() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        RelayProcess second = cluster.startRelay();
        List<TcpProxy> uplinks = Stream.of(edges.relay, second)
                .map(relay -> cluster.startProxy(relay.getPort()))
                .toList();
        EdgeProcess edge = cluster.startRegionEdge(
                RegionSchema.NORTH, uplinks.stream().map(TcpProxy::getAddress).toList());
        fixture.observeOffice(edges.startOffice("1", edge.getAddress()));
        fixture.awaitExactSlices();
        int index = cluster.getRelayAddresses()
                .indexOf(edges.readEdge(edge).path("parent").asText());

        uplinks.get(index).blackhole();
        fixture.commitSql("UPDATE customer SET name = 'Changed'");
        fixture.awaitExactSlices();
        edges.awaitEdge(edge, "parent", cluster.getRelayAddresses().get(1 - index));
        assertThat(fixture.readJson("verify").path("exact").asBoolean()).isTrue();
    }

    private static long countConnections(OfficeProcess office) {
        return office.readLog()
                .lines()
                .filter(line -> line.contains("connected to relay"))
                .count();
    }
}
