package dev.slicerelay.edge.control;

import dev.slicerelay.admin.Json;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenHolder;
import dev.slicerelay.protocol.TokenKeys;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.ClaimVerdict;
import dev.slicerelay.security.PublicCredential;
import dev.slicerelay.security.TlsIdentity;
import java.security.KeyPair;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The credentials that an edge's parent has sent, and the edge's own certificates. They stay in force while it has no parent. Thread-safe. */
final class ParentAccess implements AccessControl {
    private final Function<UpwardCall, CompletableFuture<String>> parent;
    private final KeyPair keys = TlsIdentity.generateKeys();
    private final Map<String, List<PublicCredential>> credentialsByOffice = new ConcurrentHashMap<>();
    private final List<Consumer<Predicate<String>>> listeners = new CopyOnWriteArrayList<>();
    private final Set<TokenHolder> usedHolders = ConcurrentHashMap.newKeySet();

    private volatile Certificates certificates = new Certificates("", List.of());

    private record Certificates(String tokenKey, List<TlsIdentity> identities) {}

    /** {@code parent} returns the JSON of a call's result, and fails without a connection. */
    ParentAccess(Function<UpwardCall, CompletableFuture<String>> parent) {
        this.parent = parent;
    }

    /** Applies {@code update}. One thread calls this. */
    void applyUpdate(DownwardCall.Credentials update) {
        update.offices()
                .forEach((officeId, credentials) ->
                        credentialsByOffice.compute(officeId, (_, _) -> credentials.isEmpty() ? null : credentials));
        if (update.isComplete()) {
            credentialsByOffice.keySet().retainAll(update.offices().keySet());
        }
        notifyListeners(update.isComplete() ? _ -> true : update.offices()::containsKey);
    }

    /** Requests certificates for the edge's key, unless it has those that {@code update} names. {@code token} is the edge's own. */
    CompletableFuture<Void> renewCertificates(DownwardCall.Credentials update, Token token) {
        Certificates current = certificates;
        if (current.tokenKey.equals(update.tokenKey())
                && current.identities.stream()
                        .map(TlsIdentity::computeFingerprint)
                        .toList()
                        .equals(update.fingerprints())) {
            return CompletableFuture.completedFuture(null);
        }
        byte[] publicKey = keys.getPublic().getEncoded();
        return parent.apply(new UpwardCall.SignCertificates(
                        publicKey, TokenKeys.fromToken(token).computeTag(TokenKeys.Purpose.CERTIFICATE, publicKey)))
                .thenAccept(json -> {
                    certificates = new Certificates(
                            update.tokenKey(),
                            Stream.of(Json.parseValue(json, TlsIdentity[].class))
                                    .map(signed -> new TlsIdentity(
                                            signed.certificate(),
                                            keys.getPrivate().getEncoded(),
                                            signed.issuer()))
                                    .toList());
                    notifyListeners(_ -> true);
                });
    }

    /** Reports the tokens that have opened a connection since the last call. */
    void flushUses() {
        List<TokenHolder> holders = List.copyOf(usedHolders);
        if (!holders.isEmpty()) {
            holders.forEach(usedHolders::remove);
            var _ = parent.apply(new UpwardCall.RecordUses(holders));
        }
    }

    @Override
    public List<TlsIdentity> listIdentities() {
        return certificates.identities;
    }

    /** The parent sends each change without being asked. */
    @Override
    public void requestRefresh(Executor executor, Consumer<Boolean> callback) {
        executor.execute(() -> callback.accept(true));
    }

    @Override
    public boolean awaitRefresh() {
        return true;
    }

    /** Rows and revocations arrive on one connection. */
    @Override
    public boolean isExpired() {
        return false;
    }

    @Override
    public void addChangeListener(Consumer<Predicate<String>> listener) {
        listeners.add(listener);
    }

    @Override
    public List<PublicCredential> listCredentials(String officeId) {
        return credentialsByOffice.getOrDefault(officeId, List.of());
    }

    /** The edge of a region follows only central relays. */
    @Override
    public Map<String, Long> listRegionOffices(String regionId) {
        return Map.of();
    }

    @Override
    public Optional<PublicCredential> findCredential(TokenClaim claim) {
        return listCredentials(claim.subject()).stream()
                .filter(credential -> credential.matchesClaim(claim))
                .findAny();
    }

    @Override
    public CompletableFuture<ClaimVerdict> submitClaim(TokenClaim claim, String fingerprint) {
        return parent.apply(new UpwardCall.SubmitClaim(claim, fingerprint))
                .thenApply(json -> Json.parseValue(json, ClaimVerdict.class));
    }

    @Override
    public void recordUse(PublicCredential credential) {
        usedHolders.add(credential.holder());
    }

    private void notifyListeners(Predicate<String> isAffected) {
        listeners.forEach(listener -> listener.accept(isAffected));
    }
}
