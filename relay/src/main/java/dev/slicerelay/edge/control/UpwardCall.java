package dev.slicerelay.edge.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.slicerelay.admin.StateRequest;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenHolder;
import java.util.List;

/** A request of an edge. Only a central relay decides one, and a region's edge passes on those of the edges that follow it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "call")
@JsonSubTypes({
    @JsonSubTypes.Type(UpwardCall.SubmitClaim.class),
    @JsonSubTypes.Type(UpwardCall.SignCertificates.class),
    @JsonSubTypes.Type(UpwardCall.RecordUses.class),
    @JsonSubTypes.Type(UpwardCall.Publish.class),
    @JsonSubTypes.Type(UpwardCall.SubmitWrites.class),
    @JsonSubTypes.Type(UpwardCall.FromChild.class),
    @JsonSubTypes.Type(UpwardCall.ChildClosed.class)
})
sealed interface UpwardCall {
    /** See {@link dev.slicerelay.security.AccessControl#submitClaim}. */
    record SubmitClaim(TokenClaim claim, String fingerprint) implements UpwardCall {}

    /** See {@link dev.slicerelay.security.Authenticator#signCertificates}. */
    record SignCertificates(byte[] publicKey, byte[] tag) implements UpwardCall {}

    /** Names the tokens that have opened a connection. */
    record RecordUses(List<TokenHolder> holders) implements UpwardCall {}

    record Publish(StateRequest request) implements UpwardCall {}

    /** {@code batch} is an encoded message, and so is the result. */
    record SubmitWrites(String officeId, byte[] batch) implements UpwardCall {}

    record FromChild(Child child, UpwardCall request) implements UpwardCall {}

    record ChildClosed(Child child, boolean isStopped) implements UpwardCall {}

    /** One connection of an office's edge to a region's. */
    record Child(long connectionId, TokenHolder holder, String address) {}
}
