package dev.slicerelay.store.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Appends records to the image log through a buffer, in segments that no other appender writes. Not thread-safe. */
final class LogAppender implements AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;

    private final IntFunction<LogSegment> segmentFactory;
    private ByteWriter body = new ByteWriter();
    private ByteWriter buffer = new ByteWriter();
    private @Nullable LogSegment segment;
    private @Nullable RandomAccessFile file;

    /** {@code segmentFactory} creates a segment with at least the given capacity in bytes. */
    LogAppender(IntFunction<LogSegment> segmentFactory) {
        this.segmentFactory = segmentFactory;
    }

    boolean isWriting(LogSegment candidate) {
        return candidate.equals(segment);
    }

    /** Returns the address of the record, which is readable after {@link #flushBuffer}. */
    long appendRecord(LogRecord record) {
        if (buffer.size() >= BUFFER_BYTES) {
            flushBuffer();
        }
        ByteWriter encoded = body;
        encoded.clear();
        record.writeTo(encoded);
        int maxFrameBytes = encoded.size() + LogSegment.MAX_FRAME_OVERHEAD;
        LogSegment target = segment;
        if (target == null || target.getCapacity() - target.usedBytes < maxFrameBytes) {
            target = startSegment(maxFrameBytes);
        }
        long address = ImageLog.toAddress(target, target.usedBytes);
        target.appendFrame(encoded, buffer);
        return address;
    }

    void flushBuffer() {
        if (buffer.size() == 0) {
            return;
        }
        try {
            requireNonNull(file).write(buffer.getArray(), 0, buffer.size());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot append to " + requireNonNull(segment).path, e);
        }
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

    /** Closes the file without flushing the buffer. */
    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + requireNonNull(segment).path, e);
        }
    }
}
