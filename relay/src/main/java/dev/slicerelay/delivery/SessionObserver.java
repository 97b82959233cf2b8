package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import java.util.concurrent.CompletableFuture;

/** Receives the events of sessions. Called on link threads, so no method may block. */
public interface SessionObserver {
    /** Stores one page of an office's exception list. The session limits the pages whose result is incomplete. */
    CompletableFuture<Void> storeExceptions(String officeId, Message.ExceptionPage page);

    /** Reports an acknowledged delivery. */
    void onDelivered(long rowCount, long byteCount, long lagMillis);

    /** Requests the pause of an office at {@code position}, whose delivery to {@code target} has the excessive {@code removal}. */
    default void onRemovalRefused(String officeId, Position position, Position target, String removal) {}

    /** Reports the final status of a session, which may have been rejected for its history. */
    void onSessionClosed(SessionStatus status);
}
