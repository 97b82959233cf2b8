package dev.slicerelay.transport;

import static dev.slicerelay.transport.ServerFixture.TIMEOUT;
import static dev.slicerelay.transport.ServerFixture.TIMEOUT_MILLIS;
import static dev.slicerelay.transport.ServerFixture.assertRejected;
import static dev.slicerelay.transport.ServerFixture.assertSessionOpen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AuthenticationTest {
    @AutoClose
    private final ServerFixture relay = new ServerFixture();

    private final Token token = relay.createToken("1");

    AuthenticationTest() throws SQLException {}

    @Test
    void rejectsWrongSecretAndTokenOfAnotherOffice() throws Exception {
        Token other = relay.createToken("2");
        FrameSocket session = relay.openSession(token);
        for (String secret : List.of("", "00".repeat(Token.SECRET_BYTES), other.secret())) {
            relay.assertUnauthorized(new Token("1", token.installationId(), secret, token.fingerprint()));
        }
        assertThat(relay.openSessionCount).hasValue(1);
        assertSessionOpen(session);
    }

    @Test
    void revocationEndsOnlyConnectionsOfThatToken() throws Exception {
        FrameSocket revoked = relay.openSession(token);
        FrameSocket sameOffice = relay.openSession(relay.createToken("1"));
        FrameSocket otherOffice = relay.openSession(relay.createToken("2"));

        assertThat(relay.tokens.revokeToken(relay.tokens.listTokens().getFirst().id()))
                .isOne();
        assertRejected(revoked, Reason.UNAUTHORIZED);
        relay.assertUnauthorized(token);
        assertSessionOpen(sameOffice);

        assertThat(relay.tokens.revokeOfficeTokens("1")).isOne();
        assertRejected(sameOffice, Reason.UNAUTHORIZED);
        assertSessionOpen(otherOffice);
        Polling.waitUntil("one open session", TIMEOUT, () -> relay.openSessionCount.get() == 1);
    }

    @Test
    void clientRejectsRelayWithAnotherCertificate() {
        assertThatThrownBy(() -> relay.openTlsConnection("0".repeat(64)))
                .isInstanceOf(SSLHandshakeException.class)
                .hasMessageContainingAll("wrong relay identity", token.fingerprint());
    }

    @Test
    void unknownTokenIsRetriableWhileCredentialsAreUnreadable() throws Exception {
        FrameSocket session = relay.openSession(token);
        relay.database.execute("ALTER TABLE slicerelay.control_head RENAME TO unreadable");
        Token unknown = new Token("2", 0, "00".repeat(Token.SECRET_BYTES), token.fingerprint());
        assertRejected(relay.sendHello(unknown), Reason.UNAVAILABLE);
        assertSessionOpen(session);
    }

    @Test
    void readyRelayEndsSessionsWhenItCannotReadRevocations() throws Exception {
        FrameSocket session = relay.openSession(token);
        relay.database.execute("ALTER TABLE slicerelay.control_head RENAME TO unreadable");
        Message.Rejection rejection = (Message.Rejection) session.readMessage(3 * TIMEOUT_MILLIS);
        assertThat(rejection.reason()).isEqualTo(Reason.UNAVAILABLE);
    }

    @Test
    void oldSecretStaysValidUntilOfficeConfirmsNewOne() throws Exception {
        FrameSocket interrupted = relay.openSession(token);
        assertThat(relay.tokens.rotateOfficeTokens("1")).isOne();
        Token replacement = readReplacement(interrupted);
        interrupted.close();

        FrameSocket session = relay.openSession(token);
        assertThat(readReplacement(session)).isEqualTo(replacement);
        confirmReplacement(session, replacement);
        assertSessionOpen(session);
        relay.assertUnauthorized(token);
        assertSessionOpen(relay.openSession(replacement));
    }

    @Test
    void newSecretCompletesRotationWhoseConfirmationWasLost() throws Exception {
        assertThat(relay.tokens.rotateAllTokens()).isOne();
        FrameSocket interrupted = relay.openSession(token);
        Token replacement = readReplacement(interrupted);
        interrupted.close();

        FrameSocket session = relay.openSession(replacement);
        waitForRotation();
        assertSessionOpen(session);
        relay.assertUnauthorized(token);
    }

    @Test
    void disconnectedOfficeReceivesLatestCertificateAndSecret() throws Exception {
        relay.security.rotateCertificate();
        relay.tokens.rotateAllTokens();
        String fingerprint = relay.security.rotateCertificate();

        FrameSocket session = relay.openSession(token);
        Token replacement = readReplacement(session);
        assertThat(replacement.fingerprint()).isEqualTo(fingerprint);
        assertThat(replacement.secret()).isNotEqualTo(token.secret());
        confirmReplacement(session, replacement);
        assertSessionOpen(session);
        assertSessionOpen(relay.openSession(replacement));
    }

    @Test
    void rejectsConfirmationOfTokenThatWasNotOffered() throws Exception {
        FrameSocket session = relay.openSession(token);
        session.writeMessage(new Message.NewToken(relay.createToken("2").formatLine()));
        assertRejected(session, Reason.PROTOCOL_ERROR);
    }

    @Test
    void createsTokensOnlyForExistingOffices() throws Exception {
        assertThat(relay.createToken("002").officeId()).isEqualTo("2");
        assertThat(relay.tokens.createAllTokens(ServerFixture.OFFICES))
                .map(Token::officeId)
                .containsExactly("1", "2");
        for (String officeId : List.of("3", "O'Hare")) {
            assertThatThrownBy(() -> relay.createToken(officeId))
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContainingAll(officeId, "branch");
        }
    }

    @Test
    void sourceStoresNoOfficeSecretAndIgnoresDefaultPrivileges() {
        assertThat(relay.database.queryRows("SELECT * FROM slicerelay.control_entry WHERE kind = 'token'"))
                .singleElement()
                .asString()
                .doesNotContain(token.secret());
        assertThat(relay.database.queryRows("SELECT has_table_privilege('public', oid, 'SELECT')::text FROM pg_class"
                        + " WHERE relname = 'control_entry'"))
                .containsExactly("false");
    }

    private static Token readReplacement(FrameSocket session) throws IOException {
        return Token.parse(((Message.NewToken) session.readMessage(TIMEOUT_MILLIS)).token());
    }

    private void confirmReplacement(FrameSocket session, Token replacement) throws IOException {
        session.writeMessage(new Message.NewToken(replacement.formatLine()));
        waitForRotation();
    }

    private void waitForRotation() {
        Awaitility.await()
                .atMost(TIMEOUT)
                .until(() -> relay.tokens.listTokens().stream().noneMatch(TokenStore.TokenInfo::rotationPending));
    }
}
