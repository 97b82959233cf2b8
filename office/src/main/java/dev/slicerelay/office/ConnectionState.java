package dev.slicerelay.office;

import dev.slicerelay.model.Schema;

/**
 * The state of an {@link OfficeSession}'s connection. It advances from {@link Disconnected} through {@link AwaitingWelcome}
 * to {@link Welcomed}, and returns from either to {@link Disconnected}.
 */
sealed interface ConnectionState {
    /** There is no link. */
    record Disconnected() implements ConnectionState {}

    /** A state that has a link. */
    sealed interface Connected extends ConnectionState {
        RelayLink link();
    }

    /** Hello is sent. */
    record AwaitingWelcome(RelayLink link) implements Connected {}

    /** The relay may send deliveries and comparisons, all under {@code schema}. */
    record Welcomed(RelayLink link, Schema schema, ExceptionReporter exceptions) implements Connected {}
}
