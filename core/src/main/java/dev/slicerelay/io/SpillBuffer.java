package dev.slicerelay.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Byte arrays that stay on the heap up to a total size, and go to a temporary file beyond it. Not thread-safe. */
public final class SpillBuffer implements AutoCloseable {
    private static final long MAX_RESERVE_BYTES = 1L << 30;
    private static final int RESERVE_DIVISOR = 32;
    private static final long CHECK_INTERVAL_BYTES = 256 << 10;

    private final Path directory;
    private final LongUnaryOperator reserveByCapacity;
    private long uncheckedBytes = CHECK_INTERVAL_BYTES;
    private final long maxHeapBytes;
    private @Nullable FileChannel file;
    private long heapBytes;

    /** A stored array: {@code data}, or else {@code length} bytes at {@code fileOffset}. */
    public record Handle(byte @Nullable [] data, long fileOffset, int length) {}

    public SpillBuffer(Path directory, long maxHeapBytes) {
        this(directory, maxHeapBytes, _ -> 0);
    }

    /** {@code reserveByCapacity} gives, for the size of the file system, the free bytes that writes must leave. */
    SpillBuffer(Path directory, long maxHeapBytes, LongUnaryOperator reserveByCapacity) {
        this.reserveByCapacity = reserveByCapacity;
        this.maxHeapBytes = maxHeapBytes;
        this.directory = directory;
    }

    /** Creates a buffer for work that can be repeated later. It fails before the disk is full, which leaves the rest to a relay's store. */
    public static SpillBuffer createWithDiskReserve(Path directory, long maxHeapBytes) {
        return new SpillBuffer(
                directory, maxHeapBytes, capacity -> Math.min(MAX_RESERVE_BYTES, capacity / RESERVE_DIVISOR));
    }

    public Handle writeBytes(byte[] data) {
        if (heapBytes + data.length <= maxHeapBytes) {
            heapBytes += data.length;
            return new Handle(data, 0, data.length);
        }
        try {
            if (file == null) {
                file = FileOperations.openTemporaryFile(
                        FileOperations.createPrivateDirectories(directory), "spill", ".tmp");
            }
            requireReserve(data.length);
            return new Handle(null, ChecksummedBlocks.appendBlock(file, data, data.length), data.length);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write a temporary file in " + directory + ": " + e.getMessage(), e);
        }
    }

    private void requireReserve(int addedBytes) throws IOException {
        uncheckedBytes += addedBytes;
        if (uncheckedBytes >= CHECK_INTERVAL_BYTES) {
            long reserveBytes = reserveByCapacity.applyAsLong(directory.toFile().getTotalSpace());
            if (reserveBytes > 0 && directory.toFile().getUsableSpace() - addedBytes < reserveBytes) {
                throw new IOException(
                        "the last " + (reserveBytes >> 20) + " MiB of the disk are reserved for the store");
            }
            uncheckedBytes = 0;
        }
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    public byte[] readBytes(Handle handle) {
        try {
            return handle.data() != null
                    ? handle.data()
                    : ChecksummedBlocks.readBlock(requireNonNull(file), handle.fileOffset(), handle.length());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a temporary file in " + directory, e);
        }
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
