package dev.slicerelay.security;

import dev.slicerelay.protocol.TokenClaim;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides who may connect to one node, from the source's control log or from a parent. Thread-safe. */
public interface AccessControl {
    /** Stands for all edges of regions in place of an office id, none of which has a NUL. */
    String REGION_EDGES = "\0";

    /** Returns the node's certificates, oldest first. An edge has none until it has reached a parent. */
    List<TlsIdentity> listIdentities();

    /** Runs {@code callback} on {@code executor} once the credentials are current, or with false if that fails. */
    void requestRefresh(Executor executor, Consumer<Boolean> callback);

    /** As {@link #requestRefresh}, but blocks. */
    boolean awaitRefresh();

    /** Returns whether the node may have received changes for more than a few seconds without the revocations that preceded them. */
    boolean isExpired();

    /** Adds a listener that receives a test for the office ids whose credentials may have changed. It must not wait for another thread. */
    void addChangeListener(Consumer<Predicate<String>> listener);

    /** Returns the credentials of an office and its edges, or of {@link #REGION_EDGES}. */
    List<PublicCredential> listCredentials(String officeId);

    /** Returns the offices whose region has {@code regionId}, each with the horizon since which it has been there. */
    Map<String, Long> listRegionOffices(String regionId);

    /** Returns the credential that {@code claim} names, if this node admits it. The caller checks the proof. */
    Optional<PublicCredential> findCredential(TokenClaim claim);

    /**
     * Asks a central relay about a token, and lets it continue the token's rotation. The result fails if none is reachable.
     *
     * @param fingerprint the certificate that the client pins
     */
    CompletableFuture<ClaimVerdict> submitClaim(TokenClaim claim, String fingerprint);

    /** Notes that a connection was opened with {@code credential}. */
    void recordUse(PublicCredential credential);
}
