package dev.slicerelay.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Byte arrays that stay on the heap up to a total size, and go to a temporary file beyond it. Not thread-safe. */
public final class SpillBuffer implements AutoCloseable {
    private final Path directory;
    private final long maxHeapBytes;
    private @Nullable FileChannel file;
    private long heapBytes;

    /** A stored array: {@code data}, or else {@code length} bytes at {@code fileOffset}. */
    public record Handle(byte @Nullable [] data, long fileOffset, int length) {}

    public SpillBuffer(Path directory, long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
        this.directory = directory;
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
            return new Handle(null, ChecksummedBlocks.appendBlock(file, data, data.length), data.length);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write a temporary file in " + directory, e);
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
