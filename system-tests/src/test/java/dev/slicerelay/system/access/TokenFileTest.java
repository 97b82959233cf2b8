package dev.slicerelay.system.access;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Token files that an operator replaces while their office runs. */
class TokenFileTest {
    private static final String WRITE_REFUSAL = "Cannot replace token file";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @BeforeEach
    void startCluster() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @ValueSource(strings = {"certificate rotate", "token rotate --all"})
    void rotationKeepsNewlyInstalledToken(String rotation) throws IOException {
        fixture.allowWarning(WRITE_REFUSAL + "|UNAUTHORIZED");
        Token installed = installNewToken();

        runCommand(rotation);
        awaitStoreAttempt();

        assertThat(Token.readFile(getOffice().getTokenFile())).isEqualTo(installed);
        runCommand("token revoke --id 1");
        awaitRotation();
        fixture.commitSql("UPDATE customer SET name = 'new token'");
        fixture.awaitExactSlices();
    }

    @Test
    void rotationContinuesOnceTheFileCanBeReplaced() throws IOException {
        fixture.allowWarning(WRITE_REFUSAL);
        Path file = getOffice().getTokenFile();
        Token original = Token.readFile(file);
        Files.writeString(file, "");

        runCommand("token rotate --all");
        awaitStoreAttempt();
        assertThat(file).isEmptyFile();
        original.writeFile(file);

        awaitRotation();
        assertThat(Token.readFile(file).secret()).isNotEqualTo(original.secret());
        assertThat(getOffice().readLog()).containsOnlyOnce(WRITE_REFUSAL);
    }

    @Test
    void officeReadsTokenForNewCertificate() throws IOException {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        cluster.getRelays().getFirst().stop();
        runCommand("certificate rotate");
        runCommand("certificate retire --force");

        cluster.createAllTokens();
        Token.readFile(cluster.getDirectory().resolve("tokens/1.token"))
                .writeFile(getOffice().getTokenFile());
        fixture.commitSql("UPDATE customer SET name = 'new certificate'");
        cluster.getRelays().getFirst().start();

        fixture.awaitExactSlices();
    }

    private OfficeProcess getOffice() {
        return cluster.getOffices().getFirst();
    }

    private Token installNewToken() throws IOException {
        Token token = Token.parse(runCommand("token create --office 1"));
        token.writeFile(getOffice().getTokenFile());
        return token;
    }

    private void awaitStoreAttempt() {
        Polling.waitUntil(
                "the office has received a token",
                TIMEOUT,
                () -> getOffice().readLog().contains("token file"));
    }

    private void awaitRotation() {
        Polling.waitUntil(
                "the rotation of office 1",
                TIMEOUT,
                () -> fixture.readJson("token", "list")
                        .valueStream()
                        .noneMatch(token -> token.path("office").asText().equals("1")
                                && token.path("rotationPending").asBoolean()));
    }

    private String runCommand(String command) {
        return cluster.runHelperCommand(command.split(" ", -1)).requireSuccess();
    }
}
