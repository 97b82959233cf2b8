package dev.slicerelay.edge.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.slicerelay.admin.SourceProgress;
import dev.slicerelay.security.PublicCredential;
import java.util.List;
import java.util.Map;

/** A request or a notification of an edge's parent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "call")
@JsonSubTypes({
    @JsonSubTypes.Type(DownwardCall.Credentials.class),
    @JsonSubTypes.Type(DownwardCall.Progress.class),
    @JsonSubTypes.Type(DownwardCall.ToChild.class),
    @JsonSubTypes.Type(DownwardCall.Command.class)
})
sealed interface DownwardCall {
    /**
     * Replaces the credentials of some offices. An office without any has left the scope, or has no token.
     *
     * @param isComplete whether all other offices have none
     * @param tokenKey that of the edge's own token
     * @param fingerprints those of the central relays' certificates, oldest first
     */
    record Credentials(
            boolean isComplete, Map<String, List<PublicCredential>> offices, String tokenKey, List<String> fingerprints)
            implements DownwardCall {}

    record Progress(SourceProgress progress) implements DownwardCall {}

    /** Passes {@code request} to the edge with the {@link UpwardCall.Child#connectionId}. */
    record ToChild(long connectionId, Command request) implements DownwardCall {}

    record Command(EdgeRequest command) implements DownwardCall {}
}
