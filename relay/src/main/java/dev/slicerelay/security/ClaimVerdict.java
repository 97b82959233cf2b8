package dev.slicerelay.security;

/** A central relay's answer to a {@link dev.slicerelay.protocol.TokenClaim}.  */
public record ClaimVerdict(Outcome outcome, byte[] payload) {
    public enum Outcome {
        VALID,
        /** The token is valid, and the payload is a {@link dev.slicerelay.protocol.AccessMessage.ReplacementToken}. */
        REPLACED,
        /** The token is valid, but not at the edge that asked. The payload is a plain sentence that says so. */
        OUTSIDE_SCOPE,
        /** The relay does not know the token, but the source may have it or may have lost it. */
        UNKNOWN,
        /** The payload is a {@link dev.slicerelay.protocol.AccessMessage.TokenRefusal}. */
        INVALID
    }

    static ClaimVerdict fromOutcome(Outcome outcome) {
        return new ClaimVerdict(outcome, new byte[0]);
    }
}
