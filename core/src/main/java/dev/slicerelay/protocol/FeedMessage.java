package dev.slicerelay.protocol;

/** The messages with which an edge follows its parent. The content of the stream is defined by the package {@code edge}. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface FeedMessage extends Message.Group {
    /** Sent once by the edge: what it holds. */
    record Subscribe(byte[] state) implements FeedMessage {}

    /** A record of the stream, or a part of one that the next message continues. */
    record Data(byte[] bytes, boolean last) implements FeedMessage {}

    /**
     * Sent regularly by the edge.
     *
     * @param sentNanos the edge's clock, which the stream echoes once it has every commit that preceded this message
     * @param consumedBytes the total size of the {@link Data} that the edge has processed on this connection
     */
    record Poll(long sentNanos, long consumedBytes) implements FeedMessage {}
}
