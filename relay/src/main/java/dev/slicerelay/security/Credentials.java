package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import dev.slicerelay.protocol.Token;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of one installation, as the source stores them or as a relay knows them. Immutable.
 *
 * <p>A restore or a failover can take changes away from the source, so a relay merges what it reads into what it knows.
 * Every deliberate removal leaves a revocation. A token or certificate that is missing without one was therefore lost,
 * and is kept. Revocations only accumulate, and win over everything else. No step depends on a clock.
 *
 * @param tokens by {@link Credential#uid}
 * @param restoreRequests the random id of the latest {@code accept-history} at the source, or of each that a relay has served
 */
record Credentials(
        SecuritySettings settings,
        Map<String, Credential> tokens,
        Set<Revocation> revocations,
        Set<String> restoreRequests) {
    /**
     * Ends a token, a certificate or the shared secrets.
     *
     * @param id a token's uid, a certificate's fingerprint or the hash of a console password; random with an office id
     * @param officeId if not null, this ends the tokens of that office which the source had lost when it was made
     */
    record Revocation(String id, @Nullable String officeId) {}

    /** Returns what a relay knows after it has read {@code stored}, which is of the same installation. */
    Credentials mergeStored(Credentials stored) {
        Set<Revocation> allRevocations = computeUnion(revocations, stored.revocations);
        Set<String> revokedIds = allRevocations.stream().map(Revocation::id).collect(toCollection(HashSet::new));
        Set<String> revokedOfficeIds = stored.revocations.stream()
                .filter(revocation -> !revocations.contains(revocation))
                .flatMap(revocation -> Stream.ofNullable(revocation.officeId()))
                .collect(toSet());
        Map<String, Credential> allTokens = new LinkedHashMap<>(stored.tokens);
        for (Credential known : tokens.values()) {
            Credential storedToken = stored.tokens.get(known.uid());
            allTokens.put(known.uid(), storedToken == null ? known : known.mergeStored(storedToken));
            if (storedToken == null && revokedOfficeIds.contains(known.officeId()) && revokedIds.add(known.uid())) {
                allRevocations.add(new Revocation(known.uid(), null));
            }
        }
        allTokens.keySet().removeAll(revokedIds);
        return new Credentials(mergeSettings(stored.settings, revokedIds), allTokens, allRevocations, restoreRequests);
    }

    /** Returns whether this result of {@link #mergeStored} has a token, a secret or a certificate that {@code stored} lacks. */
    boolean hasAdditionsTo(Credentials stored) {
        return !stored.tokens.entrySet().containsAll(tokens.entrySet())
                || !stored.settings.identities().containsAll(settings.identities());
    }

    /** Returns whether this result of {@link #mergeStored} has a revocation that {@code stored} lacks or has not applied. */
    boolean hasRevocationsFor(Credentials stored) {
        return !stored.revocations.equals(revocations)
                || !tokens.keySet().containsAll(stored.tokens.keySet())
                || !settings.identities().containsAll(stored.settings.identities())
                || !settings.adminPassword().equals(stored.settings.adminPassword());
    }

    Credentials addRestoreRequests(Set<String> requests) {
        return new Credentials(settings, tokens, revocations, computeUnion(restoreRequests, requests));
    }

    private SecuritySettings mergeSettings(SecuritySettings stored, Set<String> revokedIds) {
        boolean lostIdentity = settings.identities().stream()
                .anyMatch(identity ->
                        !stored.identities().contains(identity) && !revokedIds.contains(identity.computeFingerprint()));
        // A certificate that only the source has was made after the loss, so it stays the current one.
        List<TlsIdentity> identities = Stream.concat(
                        lostIdentity ? settings.identities().stream() : Stream.empty(), stored.identities().stream())
                .distinct()
                .filter(identity -> !revokedIds.contains(identity.computeFingerprint()))
                .toList();
        SecuritySettings secrets =
                revokedIds.contains(Token.computeDigest(stored.adminPassword().getBytes(UTF_8))) ? settings : stored;
        return new SecuritySettings(
                stored.installationId(), secrets.commandSecret(), secrets.adminPassword(), identities);
    }

    private static <T> Set<T> computeUnion(Set<T> first, Set<T> second) {
        Set<T> union = new HashSet<>(first);
        union.addAll(second);
        return union;
    }
}
