package dev.slicerelay.security;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.OfficeClaim;
import dev.slicerelay.control.OfficeIdentity;
import dev.slicerelay.delivery.Grant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The credentials of the control log, by office. A change or a lookup costs as much as one office's entries. Thread-safe. */
final class CredentialIndex {
    private final Map<String, List<ControlEntry>> entriesByOffice = new HashMap<>();
    private final Map<String, ControlEntry> sharedEntries = new HashMap<>();
    private volatile @Nullable SecuritySettings settings;

    /** A valid token. {@code rotation} is null unless one is pending. */
    record Credential(String key, StoredToken token, StoredToken.@Nullable Rotation rotation, Grant grant) {}

    synchronized void applyChanges(
            long installationId, Collection<ControlEntry> removed, Collection<ControlEntry> added) {
        for (ControlEntry entry : removed) {
            sharedEntries.remove(entry.key());
            entriesByOffice.computeIfPresent(entry.officeId(), (_, entries) -> {
                entries.removeIf(other -> other.key().equals(entry.key()));
                return entries.isEmpty() ? null : entries;
            });
        }
        for (ControlEntry entry : added) {
            if (entry.officeId() != null) {
                entriesByOffice
                        .computeIfAbsent(entry.officeId(), _ -> new ArrayList<>(4))
                        .add(entry);
            } else if (entry.hasKind(ControlEntry.CERTIFICATE) || entry.hasKind(ControlEntry.SECRETS)) {
                sharedEntries.put(entry.key(), entry);
            }
        }
        settings = SecuritySettings.fromEntries(installationId, sharedEntries.values())
                .orElse(settings);
    }

    SecuritySettings getSettings() {
        SecuritySettings current = settings;
        if (current == null) {
            throw SecurityStore.createUninitializedError();
        }
        return current;
    }

    /** Returns the valid token of {@code officeId} that accepts the secret of {@code secretHash}. */
    Optional<Credential> findCredential(String officeId, String secretHash) {
        List<ControlEntry> entries = listEntries(officeId);
        // The text test spares most entries their parsing.
        return entries.stream()
                .filter(entry ->
                        entry.hasKind(ControlEntry.TOKEN) && entry.value().contains(secretHash))
                .filter(entry -> entry.parseValue(StoredToken.class).acceptsHash(secretHash))
                .findAny()
                .map(entry -> createCredential(entry, entries));
    }

    /**
     * Returns whether a revocation or a rotation has ended the secret of {@code secretHash}, which is not valid. A revocation from format 6
     * has no hashes, and ends every secret of an office that has had no token since.
     */
    boolean hasEndedSecret(String officeId, String secretHash) {
        List<String> hashes = listEntries(officeId).stream()
                .filter(entry -> entry.hasKind(ControlEntry.TOKEN) || entry.hasKind(ControlEntry.REVOCATION))
                .flatMap(entry -> entry.parseValue(StoredToken.class).listHashes().stream())
                .toList();
        return hashes.isEmpty() ? hasRevokedOffice(officeId) : hashes.contains(secretHash);
    }

    List<Credential> listCredentials(String officeId) {
        List<ControlEntry> entries = listEntries(officeId);
        return entries.stream()
                .filter(entry -> entry.hasKind(ControlEntry.TOKEN))
                .map(entry -> createCredential(entry, entries))
                .toList();
    }

    /** Returns whether all tokens of {@code officeId} were revoked at some time. */
    boolean hasRevokedOffice(String officeId) {
        return listEntries(officeId).stream().anyMatch(entry -> entry.hasKind(ControlEntry.OFFICE_REVOCATION));
    }

    private synchronized List<ControlEntry> listEntries(String officeId) {
        return List.copyOf(entriesByOffice.getOrDefault(officeId, List.of()));
    }

    private static Credential createCredential(ControlEntry entry, List<ControlEntry> entries) {
        StoredToken token = entry.parseValue(StoredToken.class);
        StoredToken.Rotation rotation =
                findValue(entries, StoredToken.Rotation.formatKey(entry.key()), StoredToken.Rotation.class);
        Grant grant = findGrant(entry, entries);
        boolean isSuperseded = !grant.ownsOfficeId()
                && entries.stream()
                        .anyMatch(other -> other.hasKind(ControlEntry.TOKEN)
                                && findGrant(other, entries).ownsOfficeId());
        return new Credential(
                entry.key(),
                token,
                token.awaitsRotation(rotation) ? rotation : null,
                isSuperseded ? grant.markSuperseded() : grant);
    }

    /** The source decides the same in token-states.sql. */
    private static Grant findGrant(ControlEntry entry, List<ControlEntry> entries) {
        OfficeIdentity office =
                findValue(entries, OfficeIdentity.formatKey(requireNonNull(entry.officeId())), OfficeIdentity.class);
        StoredToken.Binding binding =
                findValue(entries, StoredToken.Binding.formatKey(entry.key()), StoredToken.Binding.class);
        OfficeClaim claim = binding == null
                ? entry.parseValue(OfficeClaim.class)
                : new OfficeClaim(binding.identity(), binding.rowDigest());
        String identity = claim.identity();
        Optional<ControlEntry> confirmation = findEntry(entries, claim.formatConfirmationKey(entry.key()));
        boolean isConfirmed = claim.rowDigest() == null || confirmation.isPresent();
        Grant.Scope scope;
        if ((binding != null && binding.suspended())
                || (office != null && office.closedIdentities().contains(identity))) {
            scope = Grant.Scope.SUSPENDED;
        } else if (office != null && !(office.identity().equals(identity) && isConfirmed)) {
            scope = Grant.Scope.PAUSED;
        } else {
            scope = office != null && office.hasRow() ? Grant.Scope.SLICE : Grant.Scope.ABSENT;
        }
        long firstHorizon = Math.max(
                entry.firstHorizon(),
                confirmation.map(ControlEntry::firstHorizon).orElse(0L));
        return new Grant(scope, Math.max(firstHorizon, office == null ? 0 : office.sinceHorizon()));
    }

    private static <T> @Nullable T findValue(List<ControlEntry> entries, String key, Class<T> type) {
        return findEntry(entries, key).map(entry -> entry.parseValue(type)).orElse(null);
    }

    private static Optional<ControlEntry> findEntry(List<ControlEntry> entries, String key) {
        return entries.stream().filter(entry -> entry.key().equals(key)).findAny();
    }
}
