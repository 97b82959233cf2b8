package dev.slicerelay.system.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenKeys;
import dev.slicerelay.security.TlsIdentity;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the holder of an edge's token can learn and affect, whatever it sends. */
final class EdgeScopeTest {
    private static final String POSITION = "{'epoch':1,'horizon':1,'createdMicros':1}";
    private static final String TAKE_OVER = formatPublish("'TakeOver'");
    private static final String STORE_RELAY =
            formatPublish("'StoreRelay','running':true,'report':{'state':{'ready':true,'detail':'','position':"
                    + POSITION + "},'warnings':[{'kind':'table_awaits_init','text':'Forged'}],'version':'1'}");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final EdgeFixture edges = new EdgeFixture(fixture);
    private final LocalCluster cluster = edges.cluster;
    private final OfficeProcess southOffice = edges.startOffice("3", edges.relay.getAddress());
    private final Token edgeToken = createToken("--region", RegionSchema.NORTH);

    EdgeScopeTest() {
        fixture.awaitExactSlices();
    }

    @Test
    void edgeReceivesNoSecretAndNothingOfAnotherRegion() throws IOException {
        try (ScriptedEdge edge = connectEdge()) {
            assertThat(new ObjectMapper()
                            .readTree(edge.awaitNotification("Credentials"))
                            .path("offices")
                            .fieldNames())
                    .toIterable()
                    .containsExactlyInAnyOrder("1", "2");
            createToken("--office", "3", "--device", "south-till");
            edges.runCommand("token", "rotate", "--all");
            edges.runCommand("token", "revoke", "--office", "2");
            createToken("--office", "1", "--device", "north-till");
            edge.awaitNotification("north-till");
            assertThat(edge.sendCall(TAKE_OVER).isFailure()).isFalse();
            assertThat(edge.sendCall(formatPublish("'BeginSessions','positions':{'3':" + POSITION + "}"))
                            .text())
                    .isEqualTo("[]");

            String received = String.join("\n", edge.getNotifications());
            assertThat(received).doesNotContain("south", "\"3\"");
            List<String> secrets = new ArrayList<>(
                    fixture.getSource()
                            .queryRows(
                                    "SELECT v.value FROM slicerelay.control_entry e, jsonb_each_text(e.value) v WHERE v.key IN ('hash', 'privateKey', 'commandSecret', 'adminPassword')"));
            secrets.add(Token.readFile(cluster.getDirectory().resolve("tokens/1.token"))
                    .secret());
            assertThat(secrets)
                    .hasSizeGreaterThan(8)
                    .allSatisfy(secret -> assertThat(received)
                            .doesNotContain(
                                    secret,
                                    Base64.getEncoder()
                                            .encodeToString(HexFormat.of().parseHex(secret))));
        }
    }

    @Test
    void requestsAboutAnotherRegionHaveNoEffect() throws IOException {
        Token southEdge = createToken("--office", "3", "--edge");
        Token ownEdge = createToken("--office", "1", "--edge");
        try (ScriptedEdge edge = connectEdge()) {
            edge.awaitNotification("Credentials");
            for (String request : List.of(
                    TAKE_OVER,
                    STORE_RELAY,
                    formatSession("3"),
                    formatSession("1"),
                    formatSession("1\\u001finvented"),
                    formatPage("3"),
                    formatPage("1"),
                    formatPause("3"))) {
                assertThat(edge.sendCall(request).isFailure()).as(request).isFalse();
            }
            byte[] batch =
                    MessageCodec.encodeMessage(new Message.WriteBatch(1, 0, List.of(), Settlement.NONE, new byte[32]));
            assertThat(edge.sendCall("{'call':'SubmitWrites','officeId':'3','batch':'" + encodeBytes(batch) + "'}")
                            .text())
                    .contains("may not pass on");
            assertThat(edge.sendCall(formatFromChild(southEdge, TAKE_OVER)).text())
                    .contains("may not follow");
            assertThat(edge.sendCall(formatFromChild(ownEdge, formatSigning(edgeToken)))
                            .text())
                    .contains("not from the holder");
            assertThat(edge.sendCall(formatFromChild(ownEdge, formatSigning(ownEdge)))
                            .isFailure())
                    .isFalse();

            assertThat(fixture.readJson("status").path("offices"))
                    .map(office -> office.path("office").asText() + " "
                            + office.path("state").asText() + " "
                            + office.path("error").asText())
                    .containsExactlyInAnyOrder("1 failing Forged", "2 never_connected ", "3 live ");
            assertThat(fixture.readJson("parked", "list"))
                    .map(entry -> entry.path("office").asText())
                    .containsExactly("1");
            assertThat(fixture.readJson("verify", "--office", "3").path("exact").asBoolean())
                    .isTrue();

            // The session that the edge has dated far ahead must not hide the office's later ones.
            fixture.commitSql("UPDATE branch SET region = 'south east' WHERE id = 1");
            edges.awaitOffice("1", "connected", "false");
            OfficeProcess moved = edges.startOffice("1", edges.relay.getAddress());
            fixture.awaitExactSlices(List.of(moved, southOffice));
            assertThat(edge.sendCall(formatSession("1")).isFailure()).isFalse();
            assertThat(edges.readOffice("1").path("relay").asText()).isEqualTo(edges.relay.getAddress());
        }
    }

    @Test
    void mutatedRequestsLeaveCommandsWorking() throws IOException {
        Random random = new Random(1);
        List<String> values =
                List.of("null", "-1", "9223372036854775807", "''", "'\\u0000'", "[]", "[null]", "{}", "true");
        Pattern valuePattern = Pattern.compile("(?<=:)('[^']*'|\\d+|true|\\[])");
        try (ScriptedEdge edge = connectEdge()) {
            edge.awaitNotification("Credentials");
            edge.sendCall(TAKE_OVER);
            for (String request : List.of(
                    STORE_RELAY,
                    formatSession("1"),
                    formatPage("1"),
                    formatPause("2"),
                    formatPublish("'BeginSessions','positions':{'1':" + POSITION + "}"))) {
                for (MatchResult match : valuePattern.matcher(request).results().toList()) {
                    for (String value : List.of("null", values.get(random.nextInt(values.size())))) {
                        if (!edge.sendCall(request.substring(0, match.start()) + value + request.substring(match.end()))
                                .isFailure()) {
                            assertThat(edges.runCommand("status")).contains("live");
                            edges.runCommand("parked", "list");
                        }
                    }
                }
                assertThat(edge.sendCall(request).isFailure()).as(request).isFalse();
            }
        }
        fixture.commitSql("UPDATE customer SET branch_id = 3 WHERE id = 1");
        fixture.awaitExactSlices();
    }

    @Test
    void proofIsValidOnlyOnItsOwnConnection() throws IOException {
        EdgeProcess edge = edges.startEdge(RegionSchema.NORTH);
        edges.awaitEdge(edge, "state", "ready");
        Token token = createToken("--office", "1");
        int timeoutMillis = Math.toIntExact(ClusterFixture.TIMEOUT.toMillis());
        try (FrameSocket first = ScriptedEdge.openSocket(edge.getAddress(), token);
                FrameSocket second = ScriptedEdge.openSocket(edge.getAddress(), token);
                FrameSocket central = ScriptedEdge.openSocket(edges.relay.getAddress(), token)) {
            AccessMessage.Proof proof = AccessMessage.Proof.create(
                    token,
                    TokenClaim.create(token, false, ""),
                    first.getServer().binding());
            for (FrameSocket socket : List.of(first, second, central)) {
                socket.writeMessage(proof);
                assertThat(socket.readMessage(timeoutMillis))
                        .isInstanceOf(socket.equals(first) ? AccessMessage.Permit.class : Message.Rejection.class);
            }
            first.writeMessage(new Message.Hello(
                    "2", new byte[0], new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, ""), 0, 0, 0));
            assertThat(first.readMessage(timeoutMillis)).isInstanceOf(Message.Rejection.class);
        }
        // As the client of a command, or an office of release 0.3.0.
        assertThatThrownBy(() ->
                        new TlsClient(token.fingerprint()).connect(Endpoint.parse(edge.getAddress()), timeoutMillis))
                .hasMessageContaining("not a central relay");
    }

    private ScriptedEdge connectEdge() throws IOException {
        return ScriptedEdge.connect(edges.relay.getAddress(), edgeToken, cluster.getDirectory());
    }

    private Token createToken(String... options) {
        return Token.parse(edges.runCommand(
                Stream.concat(Stream.of("token", "create"), Stream.of(options)).toArray(String[]::new)));
    }

    private String formatFromChild(Token child, String request) {
        String key = fixture.getSource()
                .queryRows("SELECT key FROM slicerelay.control_entry WHERE value ->> 'hash' = '"
                        + child.computeSecretHash() + "'")
                .getFirst();
        return "{'call':'FromChild','child':{'connectionId':1,'address':'child:1','holder':{'tokenKey':'" + key
                + "','kind':'office_edge','subject':'" + child.officeId() + "','regionId':''}},'request':" + request
                + "}";
    }

    private static String formatSigning(Token signer) {
        byte[] publicKey = TlsIdentity.generateKeys().getPublic().getEncoded();
        return "{'call':'SignCertificates','publicKey':'" + encodeBytes(publicKey) + "','tag':'"
                + encodeBytes(TokenKeys.fromToken(signer).computeTag(TokenKeys.Purpose.CERTIFICATE, publicKey)) + "'}";
    }

    private static String formatSession(String key) {
        return formatPublish("'StoreSessions','rows':[{'key':'" + key
                + "','connected':true,'connectedMicros':4000000000000000,'seenMicros':4000000000000000,'report':{'phase':'live','applied':"
                + POSITION + ",'current':" + POSITION
                + ",'lagMillis':0,'silenceMillis':0,'parkedCount':1,'error':'Forged','protocolVersion':5,'warnings':[{'kind':'table_awaits_init','text':'Forged'}],"
                + "'processes':{'processIds':[],'conflictMicros':0}}}]");
    }

    private static String formatPage(String key) {
        String entries =
                "[{'table':'customer','key':['1'],'state':'parked','reason':'Forged','blocker':'','effect':'missing'}]"
                        .replace("'", "\\'");
        return formatPublish("'StorePages','pages':[{'key':'" + key + "','listId':'" + new UUID(1, 1)
                + "','firstIndex':0,'last':true,'parts':['" + entries + "'],'schemaHash':1}]");
    }

    private static String formatPause(String key) {
        return formatPublish("'PauseForRemoval','removal':{'key':'" + key + "','position':" + POSITION
                + ",'targetHorizon':2,'description':'Forged'}");
    }

    private static String formatPublish(String request) {
        return "{'call':'Publish','request':{'request':" + request + "}}";
    }

    private static String encodeBytes(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
