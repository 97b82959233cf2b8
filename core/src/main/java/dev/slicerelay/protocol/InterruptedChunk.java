package dev.slicerelay.protocol;

import java.nio.ByteBuffer;

/** The received part of a chunk whose connection has ended. One later {@link FrameSocket} may complete it. */
public final class InterruptedChunk {
    private final ByteBuffer body;

    /** {@code body} has the length of the frame's body, and is filled up to its position. */
    InterruptedChunk(ByteBuffer body) {
        this.body = body;
    }

    ByteBuffer getBody() {
        return body;
    }

    Message.ChunkPrefix describePrefix() {
        return new Message.ChunkPrefix(
                body.capacity(), body.position(), Token.computeDigest(body.slice(0, body.position())));
    }
}
