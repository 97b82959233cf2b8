package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Message;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Receives the events of sessions. Called on link threads, so no method may block. A {@code key} is a {@link SessionStatus#getKey}. */
public interface SessionObserver {
    /** Stores one page of an office's exception list. The session limits the pages whose result is incomplete. */
    CompletableFuture<Void> storeExceptions(String key, Message.ExceptionPage page);

    /** Reports the schema whose table names the office's later pages have. {@code schema} is null if only its hash is known. */
    default void onSchemaCommitted(String key, long schemaHash, @Nullable Schema schema) {}

    /** Reports an acknowledged delivery. */
    void onDelivered(long rowCount, long byteCount, long lagMillis);

    /** Follows {@link #onDelivered}. */
    default void onLargeDelivery(LargeDelivery delivery) {}

    /** Requests the pause of an office at {@code position}, whose delivery to {@code target} has the excessive {@code removal}. */
    default void onRemovalRefused(String key, Position position, Position target, String removal) {}

    /** Reports the final status of a session, which may have been rejected for its history. */
    void onSessionClosed(SessionStatus status);
}
