package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlReplica;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.WriteStreams;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenHolder;
import dev.slicerelay.protocol.TokenKeys;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks credentials against a relay's copy of the control log. Thread-safe. */
public final class Authenticator implements AccessControl, ControlReplica.Listener {
    private final ControlReplica replica;
    private final CredentialIndex index = new CredentialIndex();

    /** By secret hash. Each connection of an edge needs those of its whole region, and one takes a multiplication on the curve. */
    private final Cache<String, byte[]> publicKeys =
            Caffeine.newBuilder().maximumSize(1 << 17).executor(Runnable::run).build();

    private final List<Consumer<Predicate<String>>> changeListeners = new CopyOnWriteArrayList<>();

    private Authenticator(ControlReplica replica) {
        this.replica = replica;
    }

    /** Must precede the start of {@code replica}. */
    public static Authenticator follow(ControlReplica replica) {
        Authenticator authenticator = new Authenticator(replica);
        replica.addListener(authenticator);
        return authenticator;
    }

    @Override
    public void applyChanges(long installationId, Collection<ControlEntry> removed, Collection<ControlEntry> added) {
        index.applyChanges(installationId, removed, added);
        List<ControlEntry> changed =
                Stream.concat(removed.stream(), added.stream()).toList();
        Set<String> officeIds = changed.stream()
                .map(CredentialIndex::findOfficeId)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashSet::new));
        // The permit of each office lists the revoked edges of its region.
        changed.stream()
                .filter(entry -> entry.officeId() == null && CredentialIndex.isEdgeRevocation(entry))
                .forEach(entry -> officeIds.addAll(index.listRegionOffices(entry.parseValue(StoredToken.class)
                                .describeHolder(entry.key(), null)
                                .regionId())
                        .keySet()));
        if (changed.stream().anyMatch(entry -> entry.hasKind(ControlEntry.CERTIFICATE))) {
            notifyListeners(_ -> true);
        } else if (!officeIds.isEmpty()) {
            notifyListeners(officeIds::contains);
        }
    }

    @Override
    public void onFailure() {
        if (isExpired()) {
            notifyListeners(_ -> true);
        }
    }

    public SecuritySettings getSettings() {
        return index.getSettings();
    }

    /** See {@link ControlReplica#getBatchNumber}. */
    public long getBatchNumber() {
        return replica.getBatchNumber();
    }

    @Override
    public List<TlsIdentity> listIdentities() {
        return getSettings().identities();
    }

    @Override
    public boolean isExpired() {
        return replica.isExpired();
    }

    @Override
    public void addChangeListener(Consumer<Predicate<String>> listener) {
        changeListeners.add(listener);
    }

    @Override
    public void requestRefresh(Executor executor, Consumer<Boolean> callback) {
        var _ = replica.requestRefresh().thenAccept(fresh -> executor.execute(() -> callback.accept(fresh)));
    }

    @Override
    public boolean awaitRefresh() {
        return replica.awaitRefresh();
    }

    @Override
    public List<PublicCredential> listCredentials(String officeId) {
        CredentialIndex.Edges edges = index.findEdges(officeId);
        long issuedMicros = replica.getSourceMicros();
        String fingerprint = getSettings().getFingerprint();
        return index.listCredentials(officeId).stream()
                .flatMap(credential -> credential.token().listAcceptedHashes().stream()
                        .map(hash -> new PublicCredential(
                                credential.holder(),
                                new TokenKeys(hash).deriveKeyId(),
                                publicKeys.get(hash, _ -> new TokenKeys(hash).derivePublicKey()),
                                AccessMessage.Permit.create(
                                        new TokenKeys(hash), edges.regionId(), issuedMicros, edges.revokedKeys()),
                                credential.grant(),
                                credential.rotation() != null
                                        || credential.token().nextHash() != null
                                        || !credential.token().fingerprint().equals(fingerprint))))
                .toList();
    }

    @Override
    public Map<String, Long> listRegionOffices(String regionId) {
        return index.listRegionOffices(regionId);
    }

    /** The claim must have the secret itself, so the hashes in a leaked backup admit no edge. */
    @Override
    public Optional<PublicCredential> findCredential(TokenClaim claim) {
        return decryptToken(claim)
                .flatMap(_ -> listCredentials(PublicCredential.findOfficeId(claim.kind(), claim.subject())).stream()
                        .filter(credential -> credential.matchesClaim(claim))
                        .findAny());
    }

    @Override
    public CompletableFuture<ClaimVerdict> submitClaim(TokenClaim claim, String fingerprint) {
        return submitClaim(claim, fingerprint, _ -> Optional.empty());
    }

    /** {@code scopeCheck} returns why the edge that asks may not admit a valid token. It may run on any thread. */
    public CompletableFuture<ClaimVerdict> submitClaim(
            TokenClaim claim, String fingerprint, Function<PublicCredential, Optional<String>> scopeCheck) {
        // After a refresh, the edge has been sent every credential that the verdict depends on.
        return replica.requestRefresh().thenApplyAsync(isFresh -> {
            Token token = decryptToken(claim).orElse(null);
            PublicCredential credential = findCredential(claim).orElse(null);
            if (token == null || credential == null) {
                return isFresh
                        ? refuseClaim(claim, fingerprint)
                        : ClaimVerdict.fromOutcome(ClaimVerdict.Outcome.UNKNOWN);
            }
            return scopeCheck
                    .apply(credential)
                    .map(detail -> new ClaimVerdict(ClaimVerdict.Outcome.OUTSIDE_SCOPE, detail.getBytes(UTF_8)))
                    .or(() -> new OfficeAccess(this, token)
                            .pollReplacementToken()
                            .map(replacement -> new ClaimVerdict(
                                    ClaimVerdict.Outcome.REPLACED,
                                    AccessMessage.ReplacementToken.create(token, claim, replacement)
                                            .encryptedToken())))
                    .orElse(ClaimVerdict.fromOutcome(ClaimVerdict.Outcome.VALID));
        });
    }

    @Override
    public void recordUse(PublicCredential credential) {
        replica.queueUse(credential.holder().tokenKey());
    }

    /** Notes a connection that an edge has reported, if {@code officeId} has a token with {@code tokenKey}. */
    public void recordUse(String officeId, String tokenKey) {
        if (index.listCredentials(officeId).stream()
                .anyMatch(credential -> credential.key().equals(tokenKey))) {
            replica.queueUse(tokenKey);
        }
    }

    /** Returns whether {@code device} has no name, or has had a token. */
    public boolean hasDevice(DeviceId device) {
        return device.device().isEmpty()
                || index.listKnownTokens(device.officeId()).stream()
                        .anyMatch(token -> device.device().equals(token.device()));
    }

    /**
     * Returns the certificates of {@code edge}, one for each of {@link #listIdentities}, without a private key. {@code tag} shows that
     * {@code publicKey} is the edge's own, and not that of a parent which has passed the request on.
     */
    public List<TlsIdentity> signCertificates(TokenHolder edge, byte[] publicKey, byte[] tag) {
        if (index.listCredentials(PublicCredential.findOfficeId(edge.kind(), edge.subject())).stream()
                .filter(credential -> credential.holder().equals(edge))
                .flatMap(credential -> credential.token().listAcceptedHashes().stream())
                .noneMatch(hash -> new TokenKeys(hash).verifyTag(TokenKeys.Purpose.CERTIFICATE, publicKey, tag))) {
            throw new MalformedDataException(
                    "the request for a certificate is not from the holder of the edge's token");
        }
        return listIdentities().stream()
                .map(identity -> new TlsIdentity(
                        identity.signEdgeCertificate(edge, publicKey), new byte[0], identity.certificate()))
                .toList();
    }

    /** Returns the access that {@code hello} claims over a connection with the certificate {@code fingerprint}. */
    public OfficeAccess createAccess(Message.Hello hello, String fingerprint) {
        String secret = HexFormat.of().formatHex(hello.secret());
        Token token = new Token(hello.officeId(), getSettings().installationId(), secret, fingerprint);
        findCredential(token).ifPresent(credential -> replica.queueUse(credential.key()));
        return new OfficeAccess(this, token);
    }

    /**
     * Returns whether the invalid token of {@code hello}, whose office has applied a delivery, may be one that a restore has taken from the
     * source, and that another relay still knows. A revocation of format 6 has no hashes, so there that needs {@code mayHaveLostPosition}.
     */
    public boolean mayBeLost(Message.Hello hello, boolean mayHaveLostPosition) {
        return !index.hasEndedSecret(hello.officeId(), Token.computeDigest(hello.secret())::equals)
                && (replica.provesRevocations() || (mayHaveLostPosition && !index.hasRevokedOffice(hello.officeId())));
    }

    /** Returns the earliest {@link Grant#firstHorizon} of the tokens that may write for {@code officeId}. */
    public long findFirstHorizon(String officeId) {
        return index.listCredentials(officeId).stream()
                .map(CredentialIndex.Credential::grant)
                .filter(grant -> grant.scope() == Grant.Scope.SLICE)
                .mapToLong(Grant::firstHorizon)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the secrets that may sign writes of {@code officeId}. There are none while this relay could miss a revocation. */
    public List<WriteStreams.Signer> listWriteSigners(String officeId) {
        return isExpired() ? List.of() : WriteSigners.listSigners(index.listCredentials(officeId));
    }

    Optional<CredentialIndex.Credential> findCredential(Token token) {
        return index.findCredential(
                        PublicCredential.findOfficeId(token.kind(), token.officeId()), token.computeSecretHash())
                .filter(credential -> credential.holder().kind() == token.kind());
    }

    /** Returns the permit for a direct connection, which needs no tag, unless no edge can have served {@code officeId} wrongly. */
    Optional<AccessMessage.Permit> findPermit(String officeId) {
        CredentialIndex.Edges edges = index.findEdges(officeId);
        return Optional.of(new AccessMessage.Permit(
                        edges.regionId(), replica.getSourceMicros(), edges.revokedKeys(), new byte[0]))
                .filter(_ -> index.hasRegionEdge() || !edges.revokedKeys().isEmpty());
    }

    private Optional<Token> decryptToken(TokenClaim claim) {
        return index.listCredentials(PublicCredential.findOfficeId(claim.kind(), claim.subject())).stream()
                .flatMap(credential -> credential.token().listAcceptedHashes().stream())
                .filter(hash -> new TokenKeys(hash).deriveKeyId() == claim.keyId())
                .findAny()
                .flatMap(claim::decryptToken);
    }

    /** See {@link #mayBeLost}. */
    private ClaimVerdict refuseClaim(TokenClaim claim, String fingerprint) {
        if (claim.hasPosition()
                && !index.hasEndedSecret(
                        PublicCredential.findOfficeId(claim.kind(), claim.subject()),
                        hash -> new TokenKeys(hash).deriveKeyId() == claim.keyId())) {
            return ClaimVerdict.fromOutcome(ClaimVerdict.Outcome.UNKNOWN);
        }
        return listIdentities().stream()
                .filter(identity -> identity.computeFingerprint().equals(fingerprint))
                .findAny()
                .map(identity -> new ClaimVerdict(ClaimVerdict.Outcome.INVALID, identity.signRefusal(claim)))
                .orElse(ClaimVerdict.fromOutcome(ClaimVerdict.Outcome.UNKNOWN));
    }

    /** Applies {@code update} to the stored form of {@code token}, unless that is invalid by then. */
    void queueUpdate(Token token, UnaryOperator<StoredToken> update) {
        replica.queueWrite(() -> findCredential(token)
                .map(credential -> update.apply(credential.token())
                        .toEntry(credential.key(), token.kind() == Token.Kind.REGION_EDGE ? null : token.officeId()))
                .stream()
                .toList());
    }

    private void notifyListeners(Predicate<String> isAffected) {
        changeListeners.forEach(listener -> listener.accept(isAffected));
    }
}
