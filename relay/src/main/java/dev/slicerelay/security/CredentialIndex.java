package dev.slicerelay.security;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.OfficeClaim;
import dev.slicerelay.control.OfficeIdentity;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.protocol.TokenHolder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The credentials of the control log, by office. A change or a lookup costs as much as one office's entries. Thread-safe. */
final class CredentialIndex {
    private final Map<String, List<ControlEntry>> entriesByOffice = new HashMap<>();
    private final Map<String, ControlEntry> sharedEntries = new HashMap<>();
    private final Map<String, String> regionIdsByOffice = new HashMap<>();
    private final Map<String, Map<String, Long>> officesByRegion = new HashMap<>();
    private Map<String, List<String>> revokedKeysByRegion = Map.of();
    private boolean hasRegionEdge;
    private volatile @Nullable SecuritySettings settings;

    /** A valid token. {@code rotation} is null unless one is pending. */
    record Credential(TokenHolder holder, StoredToken token, StoredToken.@Nullable Rotation rotation, Grant grant) {
        String key() {
            return holder.tokenKey();
        }
    }

    /** The region of an office, and the revoked edges of that region and that office. See {@link dev.slicerelay.protocol.AccessMessage.Permit}. */
    record Edges(String regionId, List<String> revokedKeys) {}

    synchronized void applyChanges(
            long installationId, Collection<ControlEntry> removed, Collection<ControlEntry> added) {
        for (ControlEntry entry : removed) {
            sharedEntries.remove(entry.key());
            if (entry.hasKind(ControlEntry.OFFICE)) {
                setRegion(requireNonNull(entry.officeId()), "", 0);
            }
            entriesByOffice.computeIfPresent(findOfficeId(entry), (_, entries) -> {
                entries.removeIf(other -> other.key().equals(entry.key()));
                return entries.isEmpty() ? null : entries;
            });
        }
        for (ControlEntry entry : added) {
            String officeId = findOfficeId(entry);
            // The text test spares an installation without regions the parsing.
            if (entry.hasKind(ControlEntry.OFFICE) && entry.value().contains("regionId")) {
                OfficeIdentity office = entry.parseValue(OfficeIdentity.class);
                setRegion(requireNonNull(officeId), office.regionId(), office.regionHorizon());
            }
            if (officeId != null) {
                entriesByOffice
                        .computeIfAbsent(officeId, _ -> new ArrayList<>(4))
                        .add(entry);
            } else if (entry.hasKind(ControlEntry.CERTIFICATE) || entry.hasKind(ControlEntry.SECRETS)) {
                sharedEntries.put(entry.key(), entry);
            }
        }
        settings = SecuritySettings.fromEntries(installationId, sharedEntries.values())
                .orElse(settings);
        if (Stream.concat(removed.stream(), added.stream())
                .anyMatch(entry -> AccessControl.REGION_EDGES.equals(findOfficeId(entry)))) {
            List<ControlEntry> entries = listEntries(AccessControl.REGION_EDGES);
            revokedKeysByRegion = listRevokedEdges(entries)
                    .collect(Collectors.groupingBy(
                            TokenHolder::regionId, Collectors.mapping(TokenHolder::tokenKey, Collectors.toList())));
            hasRegionEdge = !revokedKeysByRegion.isEmpty()
                    || entries.stream().anyMatch(entry -> entry.hasKind(ControlEntry.TOKEN));
        }
    }

    /** Returns the office id under which {@code entry} is indexed, {@link AccessControl#REGION_EDGES}, or null if it is about no token. */
    static @Nullable String findOfficeId(ControlEntry entry) {
        boolean isAboutToken =
                entry.hasKind(ControlEntry.TOKEN) || entry.hasKind(ControlEntry.ROTATION) || isEdgeRevocation(entry);
        return entry.officeId() == null && isAboutToken ? AccessControl.REGION_EDGES : entry.officeId();
    }

    static boolean isEdgeRevocation(ControlEntry entry) {
        return entry.hasKind(ControlEntry.REVOCATION)
                && entry.parseValue(StoredToken.class).edge() != null;
    }

    synchronized Map<String, Long> listRegionOffices(String regionId) {
        return Map.copyOf(officesByRegion.getOrDefault(regionId, Map.of()));
    }

    synchronized Edges findEdges(String officeId) {
        String regionId = regionIdsByOffice.getOrDefault(officeId, "");
        return officeId.equals(AccessControl.REGION_EDGES)
                ? new Edges("", List.of())
                : new Edges(
                        regionId,
                        Stream.concat(
                                        revokedKeysByRegion.getOrDefault(regionId, List.of()).stream(),
                                        listRevokedEdges(listEntries(officeId)).map(TokenHolder::tokenKey))
                                .toList());
    }

    /** Returns whether any region has had an edge. */
    synchronized boolean hasRegionEdge() {
        return hasRegionEdge;
    }

    /** Returns the present and the revoked tokens of {@code officeId}. A revocation from format 6 has no values. */
    List<StoredToken> listKnownTokens(String officeId) {
        return listEntries(officeId).stream()
                .filter(entry -> entry.hasKind(ControlEntry.TOKEN) || entry.hasKind(ControlEntry.REVOCATION))
                .map(entry -> entry.parseValue(StoredToken.class))
                .toList();
    }

    private void setRegion(String officeId, String regionId, long joinHorizon) {
        officesByRegion.computeIfPresent(regionIdsByOffice.remove(officeId), (_, officeIds) -> {
            officeIds.remove(officeId);
            return officeIds.isEmpty() ? null : officeIds;
        });
        if (!regionId.isEmpty()) {
            regionIdsByOffice.put(officeId, regionId.intern());
            officesByRegion.computeIfAbsent(regionId, _ -> new HashMap<>()).put(officeId, joinHorizon);
        }
    }

    private static Stream<TokenHolder> listRevokedEdges(List<ControlEntry> entries) {
        return entries.stream()
                .filter(CredentialIndex::isEdgeRevocation)
                .sorted(Comparator.comparing(ControlEntry::key))
                .map(entry -> entry.parseValue(StoredToken.class).describeHolder(entry.key(), entry.officeId()));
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
     * Returns whether a revocation or a rotation has ended the secret whose hash passes {@code isSecretHash}, which is not valid. A revocation from format 6
     * has no hashes, and ends every secret of an office that has had no token since.
     */
    boolean hasEndedSecret(String officeId, Predicate<String> isSecretHash) {
        List<String> hashes = listKnownTokens(officeId).stream()
                .flatMap(token -> token.listHashes().stream())
                .toList();
        return hashes.isEmpty() ? hasRevokedOffice(officeId) : hashes.stream().anyMatch(isSecretHash);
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
        Grant grant = entry.officeId() == null
                ? Grant.UNRESTRICTED
                : findGrant(entry, entries).withDevice(requireNonNullElse(token.device(), ""));
        boolean isSuperseded = !grant.ownsOfficeId()
                && entries.stream()
                        .anyMatch(other -> other.hasKind(ControlEntry.TOKEN)
                                && other.parseValue(StoredToken.class).edge() == null
                                && findGrant(other, entries).ownsOfficeId());
        return new Credential(
                token.describeHolder(entry.key(), entry.officeId()),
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
