package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteWriter;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The messages with which a client proves its token without revealing it, and the control messages between an edge and its parent.
 *
 * <p>An office that has reached an edge opens with {@link Proof}, and sends Hello, without a secret, after a valid {@link Permit}. An edge
 * does the same with any parent, and sends {@link EdgeHello}.
 */
public sealed interface AccessMessage extends Message.Group {
    /** Proves a token on one connection. The client sends another after it has stored a {@link ReplacementToken}. */
    record Proof(TokenClaim claim, byte[] signature) implements AccessMessage {
        /** {@code binding} is the connection's {@link ChannelBinding}. */
        public static Proof create(Token token, TokenClaim claim, byte[] binding) {
            return new Proof(claim, TokenKeys.fromToken(token).signProof(claim.encodeWith(binding)));
        }

        public boolean isValid(byte[] publicKey, byte[] binding) {
            return TokenKeys.verifyProof(publicKey, claim.encodeWith(binding), signature);
        }
    }

    /**
     * A central relay's statement of the edges that may serve one token. It is sent again whenever it changes.
     *
     * @param regionId that of the token's office, or empty if it has none
     * @param issuedMicros the source's clock when the statement was true
     * @param revokedEdgeKeys the {@link TokenHolder#tokenKey} of each revoked edge of that region and that office
     * @param tag proves that the statement is from a central relay, and for this token
     */
    record Permit(String regionId, long issuedMicros, List<String> revokedEdgeKeys, byte[] tag)
            implements AccessMessage {
        public static Permit create(TokenKeys keys, String regionId, long issuedMicros, List<String> revokedEdgeKeys) {
            return new Permit(
                    regionId,
                    issuedMicros,
                    revokedEdgeKeys,
                    keys.computeTag(
                            TokenKeys.Purpose.PERMIT, encodeStatement(regionId, issuedMicros, revokedEdgeKeys)));
        }

        boolean hasValidTag(TokenKeys keys) {
            return keys.verifyTag(
                    TokenKeys.Purpose.PERMIT, encodeStatement(regionId, issuedMicros, revokedEdgeKeys), tag);
        }

        /** Returns whether only the time and the token distinguish this from {@code other}. */
        public boolean namesSameEdges(@Nullable Permit other) {
            return other != null && regionId.equals(other.regionId) && revokedEdgeKeys.equals(other.revokedEdgeKeys);
        }

        private static byte[] encodeStatement(String regionId, long issuedMicros, List<String> revokedEdgeKeys) {
            return new FieldWriter(new ByteWriter(), Message.VERSION)
                    .writeFields(regionId, issuedMicros, revokedEdgeKeys)
                    .getOutput()
                    .toByteArray();
        }
    }

    /** As {@link NewToken}, but encrypted by a central relay for the client of one {@link TokenClaim}. */
    record ReplacementToken(byte[] encryptedToken) implements AccessMessage {
        public static ReplacementToken create(Token held, TokenClaim claim, Token replacement) {
            return new ReplacementToken(TokenKeys.fromToken(held)
                    .encryptText(TokenKeys.Purpose.REPLACEMENT, claim.encryptedToken(), replacement.formatLine()));
        }

        Optional<String> decryptLine(Token held, TokenClaim claim) {
            return TokenKeys.fromToken(held)
                    .decryptText(TokenKeys.Purpose.REPLACEMENT, claim.encryptedToken(), encryptedToken);
        }
    }

    /** Replaces the rejection {@code UNAUTHORIZED}, which no edge is trusted to make. It is signed with the key of the pinned certificate. */
    record TokenRefusal(byte[] signature) implements AccessMessage {
        public static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

        public static final String DETAIL =
                "the token is unknown, revoked or for another office; create a new one with 'slicerelay token create'";

        boolean isValid(TokenClaim claim, PublicKey pinnedKey) {
            try {
                Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
                verifier.initVerify(pinnedKey);
                verifier.update(claim.encodeRefusal());
                return verifier.verify(signature);
            } catch (GeneralSecurityException _) {
                return false;
            }
        }
    }

    /** Opens an edge's session. {@code address} tells the edges of one scope apart. */
    record EdgeHello(String address, Peer peer) implements AccessMessage {}

    /** A request as JSON, between an edge and its parent in either direction. Unless {@code id} is 0, an {@link Answer} follows. */
    record Call(long id, String json) implements AccessMessage {}

    /** The result of a {@link Call} as JSON or, if {@code isFailure}, the text of its error. */
    record Answer(long id, boolean isFailure, String text) implements AccessMessage {}
}
