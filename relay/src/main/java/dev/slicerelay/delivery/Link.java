package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import java.util.concurrent.Executor;

/** The relay's end of one office connection. One thread owns it: all methods except {@link #execute} run there. */
public interface Link extends Executor {
    /** Queues a message until {@link #flush}. The link keeps no large chunk on the heap. */
    void send(Message message);

    void flush();

    /** Returns false while the outbound buffer is above its limit. */
    boolean isWritable();

    /** Returns a number that grows while the peer reads a large chunk. */
    long getProgressCount();

    /** Returns a number that grows with any byte from the peer, also within a message. */
    long getReadCount();

    /** Returns how many bytes of an interrupted chunk the peer had when it connected. Any thread may call this. */
    default int getChunkPrefixBytes() {
        return 0;
    }

    /** Stops or resumes reading from the peer. */
    void setReading(boolean reading);

    /** Runs {@code task} on the owning thread after {@code delayNanos}. */
    void schedule(Runnable task, long delayNanos);

    /**
     * Returns whether the owning thread has time to plan and encode a delivery that starts at {@code horizon}. If not, it runs {@code retry}
     * when it has, after those of earlier horizons.
     */
    default boolean tryStartWork(long horizon, Runnable retry) {
        return true;
    }

    /** Returns whether deliveries have been waiting for the owning thread for a second. */
    default boolean isOverloaded() {
        return false;
    }

    /** Flushes what can be sent promptly and closes the connection. */
    void close();

    /** Receives the events of a link, on the thread that owns it. */
    interface Listener {
        void onMessage(Message message);

        void onWritable();

        /** Called exactly once, whichever side closed the connection. */
        void onClosed();
    }
}
