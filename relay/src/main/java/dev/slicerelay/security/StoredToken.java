package dev.slicerelay.security;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.OfficeClaim;
import dev.slicerelay.control.OfficeRegion;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenHolder;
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
        @Nullable String previousHash,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String device,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Edge edge) {
    /** Marks the token of an edge. With a {@code region}, its entry has no office id. */
    record Edge(@Nullable OfficeRegion region) {}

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

    static StoredToken create(
            Token token, long createdMicros, OfficeClaim claim, @Nullable String device, @Nullable Edge edge) {
        return new StoredToken(
                createdMicros,
                claim.identity(),
                claim.rowDigest(),
                0,
                token.computeSecretHash(),
                token.fingerprint(),
                null,
                null,
                null,
                null,
                device,
                edge);
    }

    /** {@code key} and {@code officeId} are those of its entry. */
    TokenHolder describeHolder(String key, @Nullable String officeId) {
        OfficeRegion region = edge == null ? null : edge.region();
        return region != null
                ? new TokenHolder(key, Token.Kind.REGION_EDGE, region.name(), region.id())
                : new TokenHolder(
                        key, edge == null ? Token.Kind.OFFICE : Token.Kind.OFFICE_EDGE, requireNonNull(officeId), "");
    }

    boolean isForRegion(String name) {
        return edge != null && edge.region() != null && edge.region().name().equals(name);
    }

    /** Returns the hashes of its valid secrets. */
    List<String> listAcceptedHashes() {
        return nextHash == null ? List.of(hash) : List.of(hash, nextHash);
    }

    ControlEntry toEntry(String key, @Nullable String officeId) {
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
                previousHash,
                device,
                edge);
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
                        hash,
                        device,
                        edge)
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
                        previousHash,
                        device,
                        edge);
    }
}
