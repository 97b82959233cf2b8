package dev.slicerelay.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage.Permit;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an office believes of an edge. */
class ProofExchangeTest {
    private static final Token TOKEN = new Token("7", 1, "1".repeat(64), "f".repeat(64));
    private static final Token OTHER_TOKEN = new Token("7", 1, "2".repeat(64), "f".repeat(64));
    private static final TokenKeys KEYS = TokenKeys.fromToken(TOKEN);
    private static final TokenHolder NORTH = new TokenHolder("north-key", Token.Kind.REGION_EDGE, "north", "n");
    private static final TokenHolder SOUTH = new TokenHolder("south-key", Token.Kind.REGION_EDGE, "south", "s");

    @TempDir
    Path directory;

    @Test
    void oldPermitDoesNotTakeAnOfficeBackToItsFormerRegion() {
        Permit north = Permit.create(KEYS, "n", 10, List.of());
        assertThat(openExchange(NORTH).translateInbound(north)).isNull();
        assertThat(openExchange(SOUTH).translateInbound(Permit.create(KEYS, "s", 20, List.of())))
                .isNull();

        assertRefused(openExchange(NORTH).translateInbound(north), "no longer in region north");
        assertThat(openExchange(NORTH).translateInbound(Permit.create(KEYS, "n", 30, List.of())))
                .isNull();
    }

    @Test
    void centralRelayOverridesAPermitFromALaterClock() {
        assertThat(openExchange(SOUTH).translateInbound(Permit.create(KEYS, "s", 20, List.of())))
                .isNull();
        assertThat(openExchange(null).translateInbound(new Permit("n", 5, List.of(), new byte[0])))
                .isNull();
        assertThat(openExchange(NORTH).translateInbound(Permit.create(KEYS, "n", 4, List.of())))
                .isNull();
    }

    @Test
    void noLaterPermitUndoesARevocation() {
        assertThat(openExchange(null).translateInbound(new Permit("n", 10, List.of(NORTH.tokenKey()), new byte[0])))
                .isNull();
        assertRefused(openExchange(NORTH).translateInbound(Permit.create(KEYS, "n", 20, List.of())), "was revoked");
    }

    @Test
    void edgeOfAnotherOfficeIsRefused() {
        TokenHolder edge = new TokenHolder("key", Token.Kind.OFFICE_EDGE, "8", "");
        assertRefused(openExchange(edge).translateInbound(Permit.create(KEYS, "", 10, List.of())), "office 8");
    }

    @Test
    void alteredPermitChangesNothing() {
        byte[] tag = Permit.create(KEYS, "n", 10, List.of()).tag();
        for (Permit forged : List.of(
                new Permit("s", 10, List.of(), tag),
                new Permit("n", 11, List.of(), tag),
                new Permit("n", 10, List.of("south-key"), tag),
                Permit.create(TokenKeys.fromToken(OTHER_TOKEN), "s", 10, List.of()))) {
            assertThatThrownBy(() -> openExchange(SOUTH).translateInbound(forged))
                    .isInstanceOf(MalformedDataException.class);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void edgeCannotEndOrReplaceAToken() {
        ProofExchange exchange = openExchange(NORTH);
        TokenClaim claim =
                ((AccessMessage.Proof) exchange.translateOutbound(new Message.NewToken(TOKEN.formatLine()))).claim();
        Message.Rejection unauthorized = new Message.Rejection(Message.Rejection.Reason.UNAUTHORIZED, "text");

        assertThat(exchange.getHelloSecret()).isEmpty();
        assertThat(exchange.translateInbound(unauthorized))
                .isEqualTo(new Message.Rejection(Message.Rejection.Reason.UNAVAILABLE, "text"));
        assertThat(((Message.Rejection)
                                requireNonNull(exchange.translateInbound(new AccessMessage.TokenRefusal(new byte[70]))))
                        .reason())
                .isEqualTo(Message.Rejection.Reason.UNAVAILABLE);
        for (Message forged : List.of(
                new Message.NewToken(OTHER_TOKEN.formatLine()),
                new AccessMessage.ReplacementToken(new byte[3]),
                AccessMessage.ReplacementToken.create(
                        TOKEN, TokenClaim.create(TOKEN, true, NORTH.tokenKey()), OTHER_TOKEN))) {
            assertThatThrownBy(() -> exchange.translateInbound(forged)).isInstanceOf(MalformedDataException.class);
        }
        assertThat(exchange.translateInbound(AccessMessage.ReplacementToken.create(TOKEN, claim, OTHER_TOKEN)))
                .isEqualTo(new Message.NewToken(OTHER_TOKEN.formatLine()));
        assertThat(openExchange(null).translateInbound(unauthorized)).isEqualTo(unauthorized);
    }

    @Test
    void claimOpensOnlyForItsTokenAndEdge() {
        TokenClaim claim = TokenClaim.create(TOKEN, true, "north-key");
        assertThat(claim.decryptToken(TOKEN.computeSecretHash())).contains(TOKEN);
        assertThat(claim.decryptToken(OTHER_TOKEN.computeSecretHash())).isEmpty();
        assertThat(new TokenClaim(claim.kind(), "7", claim.keyId(), true, "south-key", claim.encryptedToken())
                        .decryptToken(TOKEN.computeSecretHash()))
                .isEmpty();
        assertThat(new TokenClaim(claim.kind(), "8", claim.keyId(), true, "north-key", claim.encryptedToken())
                        .decryptToken(TOKEN.computeSecretHash()))
                .isEmpty();
    }

    @Test
    void trustIsSavedInTheSecondDirectoryIfTheFirstIsUnusable() {
        List<Path> directories = List.of(directory.resolve("missing"), directory);
        new EdgeTrust(TOKEN, directories).addPermit(new Permit("n", 10, List.of(NORTH.tokenKey()), new byte[0]), true);
        assertThat(new EdgeTrust(TOKEN, directories).isRevoked(NORTH)).isTrue();
        assertThat(new EdgeTrust(new Token("8", 1, TOKEN.secret(), TOKEN.fingerprint()), directories).isRevoked(NORTH))
                .isFalse();
    }

    @Test
    void keysOfDevicesAndLinesOfEdgeTokensAreUnambiguous() {
        for (String officeId : List.of("", "7", "7/till", "7\u001f", "7\u001ftill", "a:b c")) {
            for (String device : List.of("", "till")) {
                assertThat(DeviceId.parseKey(new DeviceId(officeId, device).formatKey()))
                        .isEqualTo(new DeviceId(officeId, device));
            }
            for (Token.Kind kind : Token.Kind.values()) {
                Token token = new Token(kind, officeId, 1, TOKEN.secret(), TOKEN.fingerprint());
                assertThat(Token.parse(token.formatLine())).isEqualTo(token);
            }
        }
    }

    /** Reads the saved trust again, as a restarted office does. {@code edge} is null for a central relay. */
    private ProofExchange openExchange(@Nullable TokenHolder edge) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            return new ProofExchange(
                    new ServerIdentity(generator.generateKeyPair().getPublic(), edge, new byte[32]),
                    new EdgeTrust(TOKEN, List.of(directory)),
                    TOKEN,
                    true);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void assertRefused(@Nullable Message message, String detail) {
        assertThat(message)
                .isInstanceOfSatisfying(
                        Message.Rejection.class,
                        rejection -> assertThat(rejection.detail()).contains(detail));
    }
}
