package dev.slicerelay.system.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.TcpProxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which edge may serve which office, and how tokens change behind edges. */
final class EdgeAccessTest {
    private static final String OUTSIDE_SCOPE = "rejected the session \\(OUTSIDE_SCOPE\\)";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final EdgeFixture edges = new EdgeFixture(fixture);
    private final LocalCluster cluster = edges.cluster;

    @Test
    void edgeOfAnotherRegionTurnsAnOfficeAwayUntilItMovesThere() {
        fixture.allowWarning(OUTSIDE_SCOPE);
        EdgeProcess south = edges.startEdge(RegionSchema.SOUTH);
        OfficeProcess office = fixture.observeOffice(edges.startOffice("1", south.getAddress()));

        EdgeFixture.awaitLog(office, "this edge serves region south east, and so not office 1");
        Polling.waitUntil(
                "status shows the rejection",
                ClusterFixture.TIMEOUT,
                () -> edges.readOffice("1").path("error").asText().contains("turns office 1 away"));
        assertThat(edges.readEdge(south).path("refusedOffices"))
                .map(JsonNode::asText)
                .containsExactly("1");
        assertThat(edges.runCommand("status")).contains("Give the office the edges of its own region");

        fixture.commitSql("UPDATE branch SET region = 'south east' WHERE id = 1");
        fixture.awaitExactSlices();
        assertThat(edges.readOffice("1").path("error").asText()).isEmpty();
        assertThat(edges.readEdge(south).path("refusedOffices")).isEmpty();
    }

    @Test
    void officeThatFindsAnotherRelayCausesNoWarning() {
        fixture.allowWarning(OUTSIDE_SCOPE + "|" + FaultWarnings.LOST_RELAY);
        EdgeProcess south = edges.startEdge(RegionSchema.SOUTH);
        TcpProxy address = cluster.startProxy(south.getPort());
        edges.startOffice("1", address.getAddress());
        Polling.waitUntil(
                "status shows the rejection",
                ClusterFixture.TIMEOUT,
                () -> !edges.readEdge(south).path("refusedOffices").isEmpty());

        address.setTargetPort(edges.relay.getPort());
        edges.awaitOffice("1", "state", "live");
        assertThat(edges.runCommand("status")).doesNotContain("turns office 1 away");
    }

    @Test
    void updateOfTheRegionColumnMovesAnOfficeAndItsOwnEdge() {
        fixture.allowWarning(OUTSIDE_SCOPE + "|Cannot follow relay .* and so not the edge of office 2");
        EdgeProcess north = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess south = edges.startEdge(RegionSchema.SOUTH);
        EdgeProcess own = cluster.startOfficeEdge("2", List.of(north.getAddress(), south.getAddress()));
        fixture.observeOffice(edges.startOffice("1", north.getAddress(), south.getAddress()));
        fixture.observeOffice(edges.startOffice("2", own.getAddress()));
        fixture.awaitExactSlices();
        assertThat(edges.readOffice("1").path("relay").asText()).isEqualTo(north.getAddress());

        fixture.commitSql("UPDATE branch SET region = 'south east'; UPDATE customer SET name = name || ' moved'");
        fixture.awaitExactSlices();
        edges.awaitOffice("1", "relay", south.getAddress());
        edges.awaitEdge(own, "parent", south.getAddress());
        edges.awaitEdge(north, "rowCount", "0");
    }

    @Test
    void rotationsPassThroughEdgesThatNeverSeeASecret() {
        EdgeProcess regionEdge = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess officeEdge = cluster.startOfficeEdge("1", List.of(regionEdge.getAddress()));
        OfficeProcess first = edges.startOffice("1", officeEdge.getAddress());
        OfficeProcess second = edges.startOffice("2", regionEdge.getAddress());
        edges.runCommand("token", "revoke", "--office", "3");
        fixture.awaitExactSlices();
        List<Path> files = List.of(
                regionEdge.getTokenFile(), officeEdge.getTokenFile(), first.getTokenFile(), second.getTokenFile());
        List<Token> before = files.stream().map(Token::readFile).toList();

        edges.runCommand("certificate", "rotate");
        edges.runCommand("token", "rotate", "--all");
        Polling.waitUntil(
                "no rotation is pending",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("token", "list")
                        .valueStream()
                        .noneMatch(token -> token.path("rotationPending").asBoolean()));
        edges.runCommand("certificate", "retire");

        for (int index = 0; index < files.size(); index++) {
            Token after = Token.readFile(files.get(index));
            assertThat(after.secret()).isNotEqualTo(before.get(index).secret());
            assertThat(after.fingerprint()).isNotEqualTo(before.get(index).fingerprint());
        }
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        List.of(regionEdge, officeEdge, first, second).forEach(NodeProcess::restart);
        fixture.commitSql("UPDATE customer SET name = 'Changed'");
        fixture.awaitExactSlices();
    }

    @Test
    void officeRefusesAnEdgeOnceItHasLearnedOfItsRevocation() {
        fixture.allowWarning(OUTSIDE_SCOPE + "|" + FaultWarnings.LOST_RELAY);
        TcpProxy uplink = cluster.startProxy(edges.relay.getPort());
        EdgeProcess edge = cluster.startRegionEdge(RegionSchema.NORTH, List.of(uplink.getAddress()));
        edges.awaitEdge(edge, "state", "ready");
        uplink.blackhole();
        edges.runCommand("token", "revoke", "--region", RegionSchema.NORTH);
        OfficeProcess office = edges.startOffice("1", edges.relay.getAddress());
        fixture.awaitExactSlices();
        office.stop();

        OfficeProcess restarted = edges.startOffice("1", edge.getAddress());
        EdgeFixture.awaitLog(restarted, "the token of this edge of region north was revoked");
        assertThat(restarted.readLog()).doesNotContain("connected to relay " + edge.getAddress());

        uplink.heal();
        uplink.dropConnections();
        assertThat(edge.awaitExit()).isEqualTo(1);
        assertThat(edge.readLog()).contains("the edge's token is unknown or revoked", "--region north");
    }

    @Test
    void wrongTokenRegionOrParentGetsAnError() {
        fixture.allowWarning("Cannot follow relay .* follows only central relays|stopped: the token is unknown");
        int tokenCount = fixture.readJson("token", "list").size();
        assertUsageError("no office is in region 'west'", "token", "create", "--region", "west");
        assertUsageError("need --office", "token", "create", "--region", "north", "--edge");
        assertUsageError("exclude each other", "token", "create", "--office", "1", "--edge", "--device", "till");
        assertThat(fixture.readJson("token", "list")).hasSize(tokenCount);

        EdgeProcess north = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess behindEdge = cluster.startRegionEdge(RegionSchema.NORTH, List.of(north.getAddress()));
        EdgeProcess withOfficeToken =
                cluster.startEdge(edges.runCommand("token", "create", "--office", "1"), cluster.getRelayAddresses());
        Token valid = Token.parse(edges.runCommand("token", "create", "--office", "2"));
        FileTrees.writeText(
                cluster.getDirectory().resolve("tokens/2.token"),
                new Token("2", valid.installationId(), "0".repeat(64), valid.fingerprint()).formatLine());
        FileTrees.writeText(cluster.getDirectory().resolve("tokens/3.token"), FileTrees.readText(north.getTokenFile()));
        OfficeProcess withWrongSecret = edges.startOffice("2", north.getAddress());
        OfficeProcess withEdgeToken = edges.startOffice("3", north.getAddress());

        assertThat(withOfficeToken.awaitExit()).isEqualTo(2);
        assertThat(withOfficeToken.readLog()).contains("has the token of office 1, and not of an edge");
        assertThat(withOfficeToken.getDataDirectory()).doesNotExist();
        assertThat(withEdgeToken.awaitExit()).isEqualTo(2);
        assertThat(withEdgeToken.readLog()).contains("has the token of an edge for region north");
        assertThat(withWrongSecret.awaitExit()).isEqualTo(1);
        EdgeFixture.awaitLog(behindEdge, "the edge of a region follows only central relays");
    }

    @Test
    void initChangesTheRegionColumnAndRefusesAnUnsuitableOne() {
        fixture.commitSql("ALTER TABLE branch ADD zone smallint DEFAULT 7, ADD opened timestamptz");
        for (String column : List.of("id", "opened", "missing")) {
            assertThatThrownBy(() -> cluster.installRules(RegionSchema.formatRules(column)))
                    .hasMessageContainingAll("status 2", column);
        }
        fixture.installRules(RegionSchema.formatRules("zone"));
        edges.startOffice("3", edges.startEdge("007").getAddress());
        fixture.awaitExactSlices();

        fixture.commitSql("ALTER TABLE branch RENAME zone TO area; ALTER TABLE branch ALTER area TYPE bigint");
        fixture.installRules(RegionSchema.formatRules("area"));
        fixture.commitSql("UPDATE customer SET branch_id = 3 WHERE id = 1");
        fixture.awaitExactSlices();

        fixture.allowWarning(OUTSIDE_SCOPE);
        fixture.installRules(Queries.loadResource(ShopSchema.class, "shop.yaml"));
        assertUsageError("the rules have no regions", "token", "create", "--region", "7");
        edges.awaitOffice("3", "connected", "false");
    }

    private void assertUsageError(String message, String... arguments) {
        CommandResult result = cluster.runHelperCommand(arguments);
        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.stderr()).contains(message);
    }
}
