package dev.slicerelay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.ClaimVerdict;
import dev.slicerelay.security.PublicCredential;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The token of a connection that has opened with a {@link AccessMessage.Proof}, through revocation and rotation. The link's thread owns it.
 * A central relay takes each step of a rotation as {@link dev.slicerelay.security.OfficeAccess} describes, and this passes the messages on.
 */
final class ProvedAccess {
    private final AccessControl access;
    private final ChannelLink link;
    private final byte[] binding;
    private final String fingerprint;

    private AccessMessage.Proof proof;
    private boolean isProofVerified;
    private @Nullable PublicCredential credential;
    private AccessMessage.@Nullable Permit sentPermit;
    private boolean hasOfferedToken;
    private boolean hasReplacedToken;
    private boolean isClaimPending;
    private boolean hasMissedChange;

    /** {@code fingerprint} is that of the certificate which the client pins. */
    ProvedAccess(
            AccessControl access, ChannelLink link, byte[] binding, String fingerprint, AccessMessage.Proof proof) {
        this.access = access;
        this.link = link;
        this.binding = binding;
        this.fingerprint = fingerprint;
        this.proof = proof;
    }

    /** Returns the credential once the client has been sent its permit, and null before. */
    @Nullable
    PublicCredential getCredential() {
        return credential;
    }

    /** Sends the permit or a rejection. A token that this node does not know may have just been created. */
    void start() {
        access.requestRefresh(link, _ -> {
            access.findCredential(proof.claim())
                    .ifPresentOrElse(
                            this::admitClient,
                            () -> submitClaim(verdict -> access.findCredential(proof.claim())
                                    .ifPresentOrElse(this::admitClient, () -> rejectClient(verdict))));
        });
    }

    /** Accepts the proof of a replacement token. */
    void replaceProof(AccessMessage.Proof next) {
        if (!hasOfferedToken) {
            throw new MalformedDataException("the client proved a token that the relay did not offer");
        }
        proof = next;
        isProofVerified = false;
        hasOfferedToken = false;
        hasReplacedToken = true;
        checkAccess();
    }

    /** Follows a change of the credentials. A client that has lost its access learns the reason when it connects again. */
    void checkAccess() {
        PublicCredential previous = credential;
        if (previous == null || !link.isOpen()) {
            return;
        }
        access.findCredential(proof.claim())
                .filter(current -> current.holder().equals(previous.holder())
                        && current.grant().equals(previous.grant()))
                .ifPresentOrElse(
                        this::acceptCredential,
                        () -> link.rejectConnection(
                                Reason.UNAVAILABLE,
                                "the token was revoked or reinstated, or its office was removed, added, replaced or moved to another region"));
    }

    private void admitClient(PublicCredential found) {
        acceptCredential(found);
        access.recordUse(found);
    }

    private void acceptCredential(PublicCredential current) {
        if (!isProofVerified && !proof.isValid(current.publicKey(), binding)) {
            throw new MalformedDataException("the proof is not valid for this token and connection");
        }
        isProofVerified = true;
        credential = current;
        if (!current.permit().namesSameEdges(sentPermit)) {
            sentPermit = current.permit();
            link.sendAndFlush(current.permit());
        }
        if (!hasOfferedToken && (current.isRotationPending() || !pinsLatestCertificate())) {
            continueRotation();
        }
    }

    /** After a replacement, the connection's certificate says nothing about the token. */
    private boolean pinsLatestCertificate() {
        return hasReplacedToken
                || access.listIdentities().getLast().computeFingerprint().equals(fingerprint);
    }

    private void continueRotation() {
        hasMissedChange = isClaimPending;
        if (isClaimPending) {
            return;
        }
        isClaimPending = true;
        submitClaim(verdict -> {
            isClaimPending = false;
            if (verdict != null && verdict.outcome() == ClaimVerdict.Outcome.REPLACED) {
                hasOfferedToken = true;
                link.sendAndFlush(new AccessMessage.ReplacementToken(verdict.payload()));
            } else if (hasMissedChange) {
                checkAccess();
            }
        });
    }

    /** {@code callback} receives null if no central relay is reachable. The reconnection of an edge changes every credential. */
    private void submitClaim(Consumer<@Nullable ClaimVerdict> callback) {
        var _ = access.submitClaim(proof.claim(), fingerprint)
                .whenComplete((verdict, _) -> link.execute(() -> callback.accept(verdict)));
    }

    private void rejectClient(@Nullable ClaimVerdict verdict) {
        if (verdict == null) {
            link.rejectConnection(
                    Reason.UNAVAILABLE,
                    "the edge does not know the token, and cannot reach a central relay to check it");
            return;
        }
        switch (verdict.outcome()) {
            case INVALID -> {
                link.send(new AccessMessage.TokenRefusal(verdict.payload()));
                link.close();
            }
            case OUTSIDE_SCOPE -> link.rejectConnection(Reason.OUTSIDE_SCOPE, new String(verdict.payload(), UTF_8));
            case UNKNOWN -> link.rejectConnection(Reason.UNAVAILABLE, ConnectionHandler.LOST_TOKEN_DETAIL);
            case VALID, REPLACED ->
                link.rejectConnection(Reason.UNAVAILABLE, "the credentials have changed during their check");
        }
    }
}
