package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import java.time.Duration;

/** Where the transport hands over authenticated offices. Thread-safe. */
public interface SessionAcceptor {
    /** Returns whether the relay is current with the source and accepts offices. */
    default boolean isReady() {
        return hasBeenReady(Duration.ZERO);
    }

    /** Returns whether the relay is ready, and has been without interruption for at least {@code duration}. */
    boolean hasBeenReady(Duration duration);

    /** Returns the {@link Message.Welcome#acceptedMicros} of new sessions. */
    long getAcceptedMicros();

    /** Returns the {@link Message.Welcome#relayId} of all sessions. */
    long getRelayId();

    /** Returns whether the office may have applied changes that the source has lost, without an {@code accept-history} since. */
    default boolean mayHaveLostPosition(Message.Hello hello) {
        return false;
    }

    /** Starts a session, which sends the welcome or a rejection. Called on the thread that owns {@code link}. */
    Link.Listener openSession(Message.Hello hello, Grant grant, Link link);
}
