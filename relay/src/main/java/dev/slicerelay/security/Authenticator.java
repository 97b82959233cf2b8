package dev.slicerelay.security;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlReplica;
import dev.slicerelay.delivery.WriteStreams;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks credentials against a relay's copy of the control log. Thread-safe. */
public final class Authenticator implements ControlReplica.Listener {
    private final ControlReplica replica;
    private final CredentialIndex index = new CredentialIndex();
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
        Set<@Nullable String> officeIds = new HashSet<>();
        Stream.concat(removed.stream(), added.stream())
                .filter(entry -> entry.officeId() != null || entry.hasKind(ControlEntry.CERTIFICATE))
                .forEach(entry -> officeIds.add(entry.officeId()));
        if (!officeIds.isEmpty()) {
            notifyListeners(officeIds.contains(null) ? _ -> true : officeIds::contains);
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

    /** See {@link ControlReplica#isExpired}. */
    public boolean isExpired() {
        return replica.isExpired();
    }

    /** Adds a listener that receives a test for the office ids whose access may have changed. It must not block. */
    public void addChangeListener(Consumer<Predicate<String>> listener) {
        changeListeners.add(listener);
    }

    /** Runs {@code callback} on {@code executor}, with the result of {@link ControlReplica#requestRefresh}. */
    public void requestRefresh(Executor executor, Consumer<Boolean> callback) {
        var _ = replica.requestRefresh().thenAccept(fresh -> executor.execute(() -> callback.accept(fresh)));
    }

    /** See {@link ControlReplica#awaitRefresh}. */
    public boolean awaitRefresh() {
        return replica.awaitRefresh();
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
        return !index.hasEndedSecret(hello.officeId(), Token.computeDigest(hello.secret()))
                && (replica.provesRevocations() || (mayHaveLostPosition && !index.hasRevokedOffice(hello.officeId())));
    }

    /** Returns the secrets that may sign writes of {@code officeId}. There are none while this relay could miss a revocation. */
    public List<WriteStreams.Signer> listWriteSigners(String officeId) {
        return isExpired() ? List.of() : WriteSigners.listSigners(index.listCredentials(officeId));
    }

    Optional<CredentialIndex.Credential> findCredential(Token token) {
        return index.findCredential(token.officeId(), Token.computeDigest(token.getSecretBytes()));
    }

    /** Applies {@code update} to the stored form of {@code token}, unless that is invalid by then. */
    void queueUpdate(Token token, UnaryOperator<StoredToken> update) {
        replica.queueWrite(() ->
                findCredential(token)
                        .map(credential -> update.apply(credential.token()).toEntry(credential.key(), token.officeId()))
                        .stream()
                        .toList());
    }

    private void notifyListeners(Predicate<String> isAffected) {
        changeListeners.forEach(listener -> listener.accept(isAffected));
    }
}
