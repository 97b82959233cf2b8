package dev.slicerelay.security;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenHolder;

/**
 * What a node needs to admit the holder of one secret. It does not let the node act as that holder anywhere. A token has two during its
 * rotation.
 *
 * @param holder the token, and the office or region that it is for
 * @param keyId see {@link dev.slicerelay.protocol.TokenKeys#deriveKeyId}
 * @param publicKey checks a {@link AccessMessage.Proof}
 * @param isRotationPending whether the holder has yet to store or to confirm another secret or certificate
 */
public record PublicCredential(
        TokenHolder holder,
        long keyId,
        byte[] publicKey,
        AccessMessage.Permit permit,
        Grant grant,
        boolean isRotationPending) {
    /** Returns the argument of {@link AccessControl#listCredentials} for the token of {@code kind} and {@code subject}. */
    public static String findOfficeId(Token.Kind kind, String subject) {
        return kind == Token.Kind.REGION_EDGE ? AccessControl.REGION_EDGES : subject;
    }

    public boolean matchesClaim(TokenClaim claim) {
        return keyId == claim.keyId()
                && holder.kind() == claim.kind()
                && holder.subject().equals(claim.subject());
    }

    /**
     * Returns whether the edge with this credential may admit {@code client}, whose office is in its scope. If the edge's office id has
     * passed to another branch, it admits only the tokens that have lost the id too.
     */
    public boolean admitsClient(PublicCredential client) {
        return holder.kind() == Token.Kind.REGION_EDGE
                ? client.holder.kind() != Token.Kind.REGION_EDGE
                : client.holder.kind() == Token.Kind.OFFICE && client.grant.ownsOfficeId() == grant.ownsOfficeId();
    }
}
