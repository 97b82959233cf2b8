package dev.slicerelay.security;

import dev.slicerelay.control.ControlEntry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value of a {@link ControlEntry#TOKEN} entry. Its key is random, and its version counts the steps of its rotations.
 *
 * @param identity that of its office when it was created, until a {@link Binding} replaces it. A source of format 6 assigns it for null.
 * @param rowDigest see {@link dev.slicerelay.control.OfficeClaim}
 * @param generation the number of completed rotations
 * @param fingerprint the certificate that the office pins
 * @param nextHash that of the secret which {@code nextNonce} yields, while both secrets are valid
 * @param completedNonce that of the last completed rotation
 * @param previousHash that of the secret which that rotation ended
 */
record StoredToken(
        long createdMicros,
        @Nullable String identity,
        @Nullable String rowDigest,
        long generation,
        String hash,
        String fingerprint,
        @Nullable String nextHash,
        @Nullable String nextNonce,
        @Nullable String completedNonce,
        @Nullable String previousHash) {
    /** The value of a {@link ControlEntry#ROTATION} entry. The next secret is HMAC-SHA256(secret, nonce). */
    record Rotation(String nonce) {
        static String formatKey(String tokenKey) {
            return "rotation/" + tokenKey;
        }
    }

    /** The value of a {@link ControlEntry#BINDING} entry: an operator's decision on the token's office. A suspended token can only empty it. */
    record Binding(@Nullable String identity, @Nullable String rowDigest, boolean suspended) {
        static String formatKey(String tokenKey) {
            return "binding/" + tokenKey;
        }
    }

    ControlEntry toEntry(String key, String officeId) {
        return ControlEntry.create(
                key, ControlEntry.TOKEN, 2 * generation + (nextHash == null ? 0 : 1), officeId, this);
    }

    /** Returns the hashes of its present, next and previous secret. */
    List<String> listHashes() {
        return Stream.of(hash, nextHash, previousHash)
                .flatMap(Stream::ofNullable)
                .toList();
    }

    boolean acceptsHash(String secretHash) {
        return secretHash.equals(hash) || secretHash.equals(nextHash);
    }

    boolean awaitsRotation(@Nullable Rotation rotation) {
        return rotation != null && !rotation.nonce().equals(completedNonce);
    }

    StoredToken withOffer(String offeredHash, String nonce) {
        return new StoredToken(
                createdMicros,
                identity,
                rowDigest,
                generation,
                hash,
                fingerprint,
                offeredHash,
                nonce,
                completedNonce,
                previousHash);
    }

    /** Returns the token after its office has stored the secret of {@code heldHash} and {@code pinned}. The next secret ends the earlier one. */
    StoredToken withHeldSecret(String heldHash, String pinned) {
        return heldHash.equals(nextHash)
                ? new StoredToken(
                        createdMicros,
                        identity,
                        rowDigest,
                        generation + 1,
                        heldHash,
                        pinned,
                        null,
                        null,
                        nextNonce,
                        hash)
                : new StoredToken(
                        createdMicros,
                        identity,
                        rowDigest,
                        generation,
                        hash,
                        pinned,
                        nextHash,
                        nextNonce,
                        completedNonce,
                        previousHash);
    }
}
