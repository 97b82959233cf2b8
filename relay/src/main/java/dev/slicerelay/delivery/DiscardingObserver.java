package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import java.util.concurrent.CompletableFuture;

/** Ignores the events of a session that does not represent its office. */
final class DiscardingObserver implements SessionObserver {
    @Override
    public CompletableFuture<Void> storeExceptions(String officeId, Message.ExceptionPage page) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onDelivered(long rowCount, long byteCount, long lagMillis) {}

    @Override
    public void onSessionClosed(SessionStatus status) {}
}
