package dev.slicerelay.system.access;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tokens and certificates on real processes. After each test, no log may contain a secret. */
class CredentialsTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final List<String> secrets = new ArrayList<>();

    @BeforeEach
    void startCluster() {
        DocumentSchema.installSchema(fixture);
        // The server trusts local connections, so it ignores the password.
        secrets.add("source-password");
        cluster.startRelay(new Database(fixture.getSource().jdbcUrl() + "&password=" + secrets.getFirst()));
        readToken(cluster.startOffice("1", DatabaseKind.SQLITE));
        readToken(cluster.startOffice("2", DatabaseKind.SQLITE));
        fixture.awaitExactSlices();
    }

    @AfterEach
    void checkLogs() {
        secrets.addAll(
                fixture.getSource()
                        .queryRows(
                                "SELECT secret.value FROM slicerelay.control_entry e, jsonb_each_text(e.value) secret WHERE kind = 'secrets'"));
        for (NodeProcess node : cluster.getNodes()) {
            assertThat(node.readLog()).isNotEmpty().doesNotContain(secrets);
        }
    }

    @Test
    void revocationStopsLiveOfficeUntilItGetsNewToken() throws IOException {
        fixture.allowWarning("revoked");
        OfficeProcess office = cluster.getOffices().getFirst();
        cluster.runCommand("token", "revoke", "--office", "1").requireSuccess();
        assertThat(office.awaitExit()).isEqualTo(1);
        assertThat(office.readLog()).contains("revoked");

        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        office.start();
        assertThat(office.awaitExit()).isEqualTo(1);
        fixture.awaitExactSlices();
        assertThat(office.getDatabase().queryLong("SELECT max(version) FROM customer"))
                .isOne();

        Files.writeString(
                office.getTokenFile(),
                cluster.runCommand("token", "create", "--office", "1").requireSuccess());
        readToken(office);
        office.start();
        fixture.awaitExactSlices();
    }

    @Test
    void rotationReplacesTokensAndCertificateOnOpenConnections() throws IOException {
        fixture.allowWarning("revoked");
        OfficeProcess connected = cluster.getOffices().getFirst();
        OfficeProcess stopped = cluster.getOffices().getLast();
        Token oldToken = readToken(connected);
        stopped.stop();

        cluster.runCommand("token", "rotate", "--all").requireSuccess();
        cluster.runCommand("certificate", "rotate").requireSuccess();
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        fixture.awaitExactSlices();
        assertThat(cluster.runCommand("certificate", "retire").stderr())
                .containsPattern("earlier certificate: (1, )?2");
        stopped.start();
        Polling.waitUntil(
                "both rotations",
                TIMEOUT,
                () -> !fixture.readJson("token", "list")
                        .findValuesAsText("rotationPending")
                        .contains("true"));

        assertThat(connected.readLog()).containsOnlyOnce("connected to relay");
        assertThat(readToken(connected).secret()).isNotEqualTo(oldToken.secret());
        assertThat(readToken(stopped).fingerprint()).isNotEqualTo(oldToken.fingerprint());
        cluster.runCommand("certificate", "retire").requireSuccess();
        fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
        cluster.getNodes().forEach(NodeProcess::restart);
        fixture.awaitExactSlices();

        oldToken.writeFile(connected.getTokenFile());
        connected.restart();
        Polling.waitUntil(
                "a refusal of the relay", TIMEOUT, () -> connected.readLog().contains("wrong relay identity"));

        assertThat(cluster.runHelperCommand("certificate", "retire").exitStatus())
                .isOne();
        cluster.runHelperCommand("certificate", "rotate").requireSuccess();
        assertThat(cluster.runHelperCommand("certificate", "retire").exitStatus())
                .isEqualTo(2);
        assertThat(cluster.runHelperCommand("certificate", "retire", "--force").requireSuccess())
                .contains("1 certificate");
    }

    private Token readToken(OfficeProcess office) {
        Token token = Token.readFile(office.getTokenFile());
        secrets.add(token.secret());
        return token;
    }
}
