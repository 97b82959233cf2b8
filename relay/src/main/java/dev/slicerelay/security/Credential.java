package dev.slicerelay.security;

import dev.slicerelay.delivery.Grant;
import org.jspecify.annotations.Nullable;

/**
 * What the source stores about one token.
 *
 * @param uid identifies the token through rotations, in every history of the source
 * @param officeRow identifies the row that has {@code officeId}, as JSON for compare-office-row.sql; null if the source has not tracked it
 */
record Credential(
        String uid,
        String officeId,
        long createdMicros,
        Secret secret,
        Presence presence,
        @Nullable String officeRow) {
    Credential withOfficeRow(@Nullable String row) {
        return new Credential(uid, officeId, createdMicros, secret, presence, row);
    }

    Credential withPresence(Presence newPresence) {
        return new Credential(uid, officeId, createdMicros, secret, newPresence, officeRow);
    }

    /**
     * The token's secret and the progress of its rotation.
     *
     * @param generation the number of completed rotations
     * @param fingerprint the certificate that the office pins
     */
    record Secret(
            long generation,
            String hash,
            String fingerprint,
            @Nullable String rotationNonce,
            @Nullable String nextHash) {
        /** Returns the later secret. A rotation that was requested for an earlier secret applies to it. */
        Secret mergeStored(Secret stored) {
            return supersedes(stored)
                    ? new Secret(
                            generation,
                            hash,
                            fingerprint,
                            rotationNonce == null ? stored.rotationNonce : rotationNonce,
                            nextHash)
                    : stored;
        }

        /** Returns whether this has a step of a rotation that {@code stored} lacks. */
        private boolean supersedes(Secret stored) {
            return hash.equals(stored.hash) ? countSteps() > stored.countSteps() : generation >= stored.generation;
        }

        private int countSteps() {
            return (rotationNonce == null ? 0 : 1) + (nextHash == null ? 0 : 1);
        }
    }

    /**
     * The token's relation to the offices table. The horizons are valid in one history only.
     *
     * @param observedHorizon the horizon to which {@code officeExists} refers
     * @param absentSinceMicros when the office's row was removed, or 0 if it exists and the token is not suspended
     */
    record Presence(
            long firstHorizon,
            long observedHorizon,
            boolean officeExists,
            long absentSinceMicros,
            boolean suspended,
            long reinstatementCount) {
        /** The result of the SQL function get_reuse_marker. */
        private static final long REUSE_MARKER_MICROS = 1_000_000;

        /** Never stored, because the row may still return. */
        private static final long UNVERIFIED_MARKER_MICROS = -1;

        /** Returns the presence of a lost token whose id has no row, or one that may be another office's. */
        static Presence createUnverified(boolean officeExists) {
            return new Presence(0, 0, officeExists, UNVERIFIED_MARKER_MICROS, false, 0);
        }

        /** Returns {@code stored} with the suspension or reinstatement of this version that it lacks, if any. */
        Presence mergeStored(Presence stored) {
            boolean supersedes = reinstatementCount == stored.reinstatementCount
                    ? suspended && !stored.suspended && absentSinceMicros != stored.absentSinceMicros
                    : reinstatementCount > stored.reinstatementCount;
            return supersedes
                    ? new Presence(
                            stored.firstHorizon,
                            stored.observedHorizon,
                            officeExists,
                            absentSinceMicros,
                            suspended,
                            reinstatementCount)
                    : stored;
        }

        Grant toGrant() {
            if (absentSinceMicros == 0) {
                return new Grant(Grant.Scope.SLICE, firstHorizon);
            }
            if (officeExists && absentSinceMicros == UNVERIFIED_MARKER_MICROS) {
                return new Grant(Grant.Scope.UNVERIFIED, firstHorizon);
            }
            return new Grant(
                    officeExists ? Grant.Scope.SUSPENDED : Grant.Scope.ABSENT,
                    firstHorizon,
                    officeExists && absentSinceMicros == REUSE_MARKER_MICROS);
        }
    }

    /** Returns {@code stored}, another version of this token, with the changes of this one that it lacks. */
    Credential mergeStored(Credential stored) {
        return new Credential(
                uid,
                stored.officeId,
                stored.createdMicros,
                secret.mergeStored(stored.secret),
                presence.mergeStored(stored.presence),
                stored.officeRow);
    }
}
