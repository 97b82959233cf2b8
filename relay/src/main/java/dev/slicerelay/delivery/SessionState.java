package dev.slicerelay.delivery;

import java.util.concurrent.CompletableFuture;

/** The state of a {@link Session}. {@link DeliveryState} refines {@link Serving}. */
sealed interface SessionState {
    /** The office waits for the relay's next confirmation. The session holds the work of the office's previous session. */
    record Admitting(CompletableFuture<DeliveryWork> inheritedWork) implements SessionState {}

    /** The office is admitted, and the loop owns the work. */
    record Serving(DeliveryLoop loop) implements SessionState {}

    /** The connection has ended. The session holds the unfinished work until the office reconnects or it expires. */
    record Closed(CompletableFuture<DeliveryWork> suspendedWork) implements SessionState {}

    /** The work is handed over or discarded. */
    record Released() implements SessionState {}

    /** Lists the legal transitions. */
    default boolean allowsTransitionTo(SessionState next) {
        return switch (this) {
            case Admitting _ -> next instanceof Serving || next instanceof Closed;
            case Serving _ -> next instanceof Closed;
            case Closed _ -> next instanceof Released;
            case Released _ -> false;
        };
    }
}
