package dev.slicerelay.system.edge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;

/** A central relay on the {@link RegionSchema}, and the state that {@code status} shows of edges and offices. */
final class EdgeFixture {
    final LocalCluster cluster;
    final RelayProcess relay;

    private final ClusterFixture fixture;

    EdgeFixture(ClusterFixture fixture) {
        this.fixture = fixture;
        cluster = fixture.getCluster();
        RegionSchema.install(fixture);
        relay = cluster.startRelay();
    }

    EdgeProcess startEdge(String region) {
        return cluster.startRegionEdge(region, List.of(relay.getAddress()));
    }

    OfficeProcess startOffice(String officeId, String... relayAddresses) {
        return cluster.startOffice(
                officeId, cluster.createOfficeDatabase(officeId, DatabaseKind.SQLITE), List.of(relayAddresses));
    }

    String runCommand(String... arguments) {
        return cluster.runHelperCommand(arguments).requireSuccess();
    }

    JsonNode readEdge(EdgeProcess edge) {
        return fixture.readJson("status")
                .path("edges")
                .valueStream()
                .filter(node -> node.path("address").asText().equals(edge.getAddress()))
                .findAny()
                .orElse(MissingNode.getInstance());
    }

    JsonNode readOffice(String officeId) {
        return fixture.readJson("status", "--office", officeId).path("offices").path(0);
    }

    void awaitEdge(EdgeProcess edge, String property, String expected) {
        Polling.waitUntil(
                edge.getName() + " has the " + property + " " + expected,
                ClusterFixture.TIMEOUT,
                () -> readEdge(edge).path(property).asText().equals(expected));
    }

    void awaitOffice(String officeId, String property, String expected) {
        Polling.waitUntil(
                "office " + officeId + " has the " + property + " " + expected,
                ClusterFixture.TIMEOUT,
                () -> readOffice(officeId).path(property).asText().equals(expected));
    }

    static void awaitLog(NodeProcess node, String text) {
        Polling.waitUntil(
                node.getName() + " logs '" + text + "'",
                ClusterFixture.TIMEOUT,
                () -> node.readLog().contains(text));
    }
}
