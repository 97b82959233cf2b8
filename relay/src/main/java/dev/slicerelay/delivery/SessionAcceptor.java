package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;

/** Where the transport hands over authenticated offices. Thread-safe. */
public interface SessionAcceptor {
    /** Returns whether the relay is current with the source and accepts offices. */
    boolean isReady();

    /** Starts a session, which sends the welcome or a rejection. Called on the thread that owns {@code link}. */
    Link.Listener openSession(Message.Hello hello, Link link);
}
