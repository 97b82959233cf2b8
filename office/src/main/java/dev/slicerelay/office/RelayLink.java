package dev.slicerelay.office;

import dev.slicerelay.protocol.Message;

/** The outbound half of an office's connection to a relay. Thread-safe. */
public interface RelayLink {
    /** Queues a message without blocking, or discards it if the link is closed. */
    void send(Message message);

    /** Returns whether the link has room for another page of bulk data. */
    boolean isWritable();

    /** Blocks until the link is writable or closed. Only the comparison executor calls it. */
    void awaitWritable();

    /** Closes the connection, after which its reader calls {@link OfficeSession#onDisconnected}. */
    void close();
}
