package dev.slicerelay.store.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Appends frames to the image log through a buffer, in segments that no other appender writes. Not thread-safe. */
final class LogAppender implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;

    private final IntFunction<LogSegment> segmentFactory;
    private ByteWriter body = new ByteWriter();
    private ByteWriter buffer = new ByteWriter();
    private @Nullable LogSegment segment;
    private @Nullable RandomAccessFile file;

    /** A record or a block. It is readable after {@link #flushBuffer}, and garbage until the log counts it as live. */
    record Frame(long address, int byteCount) {}

    /** {@code segmentFactory} creates a segment with at least the given capacity in bytes. */
    LogAppender(IntFunction<LogSegment> segmentFactory) {
        this.segmentFactory = segmentFactory;
    }

    Frame appendRecord(LogRecord record) {
        body.clear();
        record.writeTo(body);
        return appendBody();
    }

    /** Appends an encoded record or block. */
    Frame appendBytes(byte[] bytes) {
        body.clear();
        body.writeRaw(bytes, 0, bytes.length);
        return appendBody();
    }

    private Frame appendBody() {
        ByteWriter encoded = body;
        if (buffer.size() >= BUFFER_BYTES) {
            flushBuffer();
        }
        int maxFrameBytes = encoded.size() + LogSegment.MAX_FRAME_OVERHEAD;
        LogSegment target = segment;
        if (target == null || target.getCapacity() - target.writtenBytes - buffer.size() < maxFrameBytes) {
            target = startSegment(maxFrameBytes);
        }
        int start = buffer.size();
        int offset = target.writtenBytes + start;
        target.appendFrame(offset, encoded, buffer);
        return new Frame(Addresses.toAddress(target, offset), buffer.size() - start);
    }

    void flushBuffer() {
        if (buffer.size() == 0) {
            return;
        }
        LogSegment target = requireNonNull(segment);
        int end = target.writtenBytes + buffer.size();
        try {
            requireNonNull(file).write(buffer.getArray(), 0, buffer.size());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot append to " + target.path, e);
        }
        target.writtenBytes = end;
        if (buffer.size() > 4 * BUFFER_BYTES) {
            // Releases the memory that one large row needed.
            body = new ByteWriter();
            buffer = new ByteWriter();
        }
        buffer.clear();
    }

    private LogSegment startSegment(int minCapacity) {
        flushBuffer();
        close();
        LogSegment created = segmentFactory.apply(minCapacity);
        try {
            file = new RandomAccessFile(created.path.toFile(), "rw");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + created.path, e);
        }
        segment = created;
        return created;
    }

    /** Makes the next frame start a new segment. */
    void finishSegment() {
        flushBuffer();
        close();
        segment = null;
        file = null;
    }

    /** Closes the file without flushing the buffer. */
    @Override
    public void close() {
        if (segment != null) {
            segment.isOpen = false;
        }
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + requireNonNull(segment).path, e);
        }
    }
}
