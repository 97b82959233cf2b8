package dev.slicerelay.system.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Seeded random answers to comparison queries, which are the only row data that a relay decodes from an office. */
class MalformedComparisonAnswerTest {
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final OfficeReport EMPTY_REPORT = new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, "");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void relayAcceptsOrRejectsEachAnswerAndServesOtherOffices() throws IOException {
        LocalCluster cluster = fixture.getCluster();
        DocumentSchema.installSchema(fixture);
        fixture.allowWarning("office 2: .*ProtocolViolationException");
        Endpoint relay = Endpoint.parse(cluster.startRelay().getAddress());
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        Token token = Token.readFile(cluster.getDirectory().resolve("tokens/2.token"));
        TlsClient tls = new TlsClient(token.fingerprint());

        Set<String> outcomes = new HashSet<>();
        Random random = new Random(1);
        for (int iteration = 0; iteration < 100; iteration++) {
            try (FrameSocket socket = tls.connect(relay, TIMEOUT_MILLIS)) {
                socket.writeMessage(new Message.Hello("2", token.getSecretBytes(), EMPTY_REPORT, 0, 0, 0));
                outcomes.add(answerQueries(socket, random));
            }
        }

        assertThat(outcomes).containsOnly("accepted", "PROTOCOL_ERROR");
        cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        fixture.awaitExactSlices();
    }

    private static String answerQueries(FrameSocket socket, Random random) throws IOException {
        while (true) {
            switch (socket.readMessage(TIMEOUT_MILLIS)) {
                case Message.ComparisonRequest(long comparisonId, ComparisonQuery query) ->
                    socket.writeMessage(new Message.ComparisonPage(comparisonId, generateAnswer(query, random), true));
                case Message.Rejection rejection -> {
                    return rejection.reason().name();
                }
                case Message.Commit _ -> {
                    return "accepted";
                }
                default -> {}
            }
        }
    }

    /** Returns an answer with random digests and keys, sometimes with one changed byte. */
    private static byte[] generateAnswer(ComparisonQuery query, Random random) {
        ByteWriter output = new ByteWriter();
        for (ComparisonQuery.Scope scope : query.scopes()) {
            if (scope.splitBits() == ComparisonQuery.LIST_KEYS) {
                RowWriter key = new RowWriter(1);
                key.addLong(random.nextLong() >> random.nextInt(Long.SIZE));
                output.writeBytes(key.finishRow());
                output.writeFixedLong(random.nextLong());
                output.writeVarint(0);
            } else {
                for (int bucket = 0; bucket < (scope.buckets().length << scope.splitBits()); bucket++) {
                    output.writeVarint(random.nextInt(scope.depth() == 0 ? 200 : 20));
                    output.writeFixedLong(random.nextLong());
                }
            }
        }
        byte[] answer = output.toByteArray();
        if (random.nextBoolean()) {
            answer[random.nextInt(answer.length)] = (byte) random.nextInt();
        }
        return answer;
    }
}
