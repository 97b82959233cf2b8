package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ConfigurationException;
import java.util.Optional;

/**
 * Names a client's token without revealing it. An edge passes it to a central relay, which alone can decrypt it.
 *
 * @param subject see {@link Token#officeId}
 * @param keyId see {@link TokenKeys#deriveKeyId}
 * @param hasPosition whether the client is an office that has applied a delivery
 * @param contactedEdgeKey the {@link TokenHolder#tokenKey} of the edge that the client has connected to, or empty for a central relay
 */
public record TokenClaim(
        Token.Kind kind,
        String subject,
        long keyId,
        boolean hasPosition,
        String contactedEdgeKey,
        byte[] encryptedToken) {
    public static TokenClaim create(Token token, boolean hasPosition, String contactedEdgeKey) {
        TokenKeys keys = TokenKeys.fromToken(token);
        return new TokenClaim(
                token.kind(),
                token.officeId(),
                keys.deriveKeyId(),
                hasPosition,
                contactedEdgeKey,
                keys.encryptText(TokenKeys.Purpose.CLAIM, contactedEdgeKey.getBytes(UTF_8), token.formatLine()));
    }

    /** Returns the token, if the holder of {@code secretHash} has made this claim. */
    public Optional<Token> decryptToken(String secretHash) {
        try {
            return new TokenKeys(secretHash)
                    .decryptText(TokenKeys.Purpose.CLAIM, contactedEdgeKey.getBytes(UTF_8), encryptedToken)
                    .map(Token::parse)
                    .filter(token -> token.kind() == kind
                            && token.officeId().equals(subject)
                            && token.computeSecretHash().equals(secretHash));
        } catch (ConfigurationException _) {
            return Optional.empty();
        }
    }

    /** Returns what a central relay signs for a {@link AccessMessage.TokenRefusal}. */
    public byte[] encodeRefusal() {
        return encodeWith("slicerelay refusal".getBytes(UTF_8));
    }

    byte[] encodeWith(byte[] prefix) {
        FieldWriter output = new FieldWriter(new ByteWriter(), Message.VERSION).writeFields((Object) prefix);
        AccessFormats.writeClaim(this, output);
        return output.getOutput().toByteArray();
    }
}
