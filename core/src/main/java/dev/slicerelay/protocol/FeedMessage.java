package dev.slicerelay.protocol;

/** The messages with which an edge follows its parent. The content of the stream is defined by the package {@code edge}. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface FeedMessage extends Message.Group {
    /**
     * Sent once by the edge.
     *
     * @param state what the edge holds
     * @param streamId the stream that the edge can continue after {@code consumedBytes}, or 0
     */
    record Subscribe(byte[] state, long streamId, long consumedBytes) implements FeedMessage {}

    /** Answers {@link Subscribe}. With another id than the edge has named, the stream starts from the edge's state. */
    record StreamStart(long streamId) implements FeedMessage {}

    /** A record of the stream, or a part of one that the next message continues. */
    record Data(byte[] bytes, boolean last) implements FeedMessage {}

    /**
     * Sent regularly by the edge, after {@link StreamStart}.
     *
     * @param sentNanos the edge's clock, which the stream echoes once it has every commit that preceded this message
     * @param consumedBytes the total size of the {@link Data} that the edge has processed of the stream
     */
    record Poll(long sentNanos, long consumedBytes) implements FeedMessage {}
}
