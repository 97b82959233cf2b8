package dev.slicerelay.protocol;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.MalformedDataException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A client's blocking connection to a relay. One thread may read while another writes, and any thread may close it. */
public final class FrameSocket implements AutoCloseable {
    /** A shorter part of a chunk is not worth continuing. */
    private static final int MIN_PREFIX_BYTES = 8 * 1024;

    private final CountingSocket socket;
    private final InputStream input;
    private final OutputStream output;
    private final int version;
    private final @Nullable ServerIdentity server;
    private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);

    private @Nullable ByteBuffer body;
    private @Nullable InterruptedChunk offeredChunk;
    private long silenceMillis;
    private int maxBodyBytes;
    private @Nullable RateLimiter rateLimiter;

    /** Creates a connection without TLS, for a test. */
    FrameSocket(CountingSocket socket, InputStream input, OutputStream output, int version) {
        this(socket, input, output, version, null);
    }

    FrameSocket(
            CountingSocket socket,
            InputStream input,
            OutputStream output,
            int version,
            @Nullable ServerIdentity server) {
        this.server = server;
        maxBodyBytes = server != null && server.edge() != null
                ? MessageCodec.MAX_OFFICE_FRAME_BYTES
                : MessageCodec.MAX_RELAY_FRAME_BYTES;
        this.version = version;
        this.socket = socket;
        this.input = input;
        this.output = output;
    }

    public ServerIdentity getServer() {
        return requireNonNull(server);
    }

    /** Lifts the limit that keeps an edge without a permit from filling the heap. */
    void allowLargeFrames() {
        maxBodyBytes = MessageCodec.MAX_RELAY_FRAME_BYTES;
    }

    /** Returns how many bytes have arrived, also within a message. */
    public long getReceivedByteCount() {
        return socket.getReceivedByteCount();
    }

    /** Returns the protocol version of the connection. */
    public int getVersion() {
        return version;
    }

    /** Limits the rate of later reads. The delays do not count as silence. */
    public void setRateLimiter(@Nullable RateLimiter limiter) {
        rateLimiter = limiter;
    }

    /** Asks the relay to omit the bytes of {@code chunk} if it sends them again. It must precede Hello. */
    public void offerChunk(InterruptedChunk chunk) throws IOException {
        offeredChunk = chunk;
        writeMessage(chunk.describePrefix());
    }

    /** Returns what the next connection should pass to {@link #offerChunk}, or null. No read may follow. */
    public @Nullable InterruptedChunk getInterruptedChunk() {
        return body != null && body.position() >= MIN_PREFIX_BYTES && body.get(0) == DeliveryFormats.CHUNK_TYPE
                ? new InterruptedChunk(body)
                : offeredChunk;
    }

    /** Several threads may call this, except for a chunk, which takes two writes. */
    public void writeMessage(Message message) throws IOException {
        for (byte[] part : MessageCodec.encodeFrame(message, version)) {
            writeBytes(part);
        }
    }

    /** Writes bytes that are already framed. */
    public void writeBytes(byte[] bytes) throws IOException {
        output.write(bytes);
    }

    /** Returns the next message, or throws {@link SocketTimeoutException} after {@code timeoutMillis} without data. */
    public Message readMessage(int timeoutMillis) throws IOException {
        Message message = pollMessage(timeoutMillis);
        if (message == null) {
            throw new SocketTimeoutException("the relay sent nothing for " + timeoutMillis + " ms");
        }
        return message;
    }

    /**
     * Returns the next message, or null after {@code timeoutMillis} without data or of delays by the rate limiter. The next call
     * continues a frame.
     */
    public @Nullable Message pollMessage(int timeoutMillis) throws IOException {
        socket.setSoTimeout(timeoutMillis);
        long previousByteCount = socket.getReceivedByteCount();
        try {
            if (body == null) {
                fillBuffer(header, Long.MAX_VALUE);
                body = ByteBuffer.allocate(MessageCodec.checkFrameLength(header.getInt(0), maxBodyBytes));
                header.clear();
            }
            byte[] bytes = fillBuffer(body, TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
            if (body.hasRemaining()) {
                return null;
            }
            body = null;
            Message message = MessageCodec.decodeMessage(bytes, version);
            if (message instanceof Message.ChunkContinuation && offeredChunk != null) {
                body = offeredChunk.getBody();
                offeredChunk = null;
                return pollMessage(timeoutMillis);
            }
            if (message instanceof Message.Commit) {
                offeredChunk = null;
            }
            return message;
        } catch (SocketTimeoutException _) {
            silenceMillis = timeoutMillis + (socket.getReceivedByteCount() == previousByteCount ? silenceMillis : 0);
            return null;
        } catch (MalformedDataException e) {
            throw new IOException("the relay sent a malformed frame: " + e.getMessage(), e);
        }
    }

    /**
     * Returns the sum of the timeouts that expired since data last arrived. It excludes time in which this process was
     * busy or suspended, which says nothing about the relay.
     */
    public long getSilenceMillis() {
        return silenceMillis;
    }

    /** Closes the TCP socket. A TLS closure alert could block behind a stalled write, and frames delimit themselves. */
    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // Both buffers come from ByteBuffer.allocate.
    private byte[] fillBuffer(ByteBuffer buffer, long maxDelayNanos) throws IOException {
        long totalDelayNanos = 0;
        while (buffer.hasRemaining() && totalDelayNanos <= maxDelayNanos) {
            int readSize = rateLimiter == null ? buffer.remaining() : rateLimiter.limitReadSize(buffer.remaining());
            int byteCount = input.read(buffer.array(), buffer.position(), readSize);
            if (byteCount < 0) {
                throw new EOFException("the relay closed the connection");
            }
            buffer.position(buffer.position() + byteCount);
            silenceMillis = 0;

            if (rateLimiter != null) {
                long delayNanos = rateLimiter.recordRead(byteCount, System.nanoTime());
                LockSupport.parkNanos(delayNanos);
                totalDelayNanos += delayNanos;
            }
        }
        return buffer.array();
    }
}
