package dev.slicerelay.sqlitefile.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes a file without the page cache. Not every file system can, and an interrupt closes the channel, so a call
 * may return false, and the caller then uses ordinary I/O. The process must hold no lock on the file. Not thread-safe.
 */
public final class DirectFile implements Closeable {
    /** Offsets, lengths and buffer addresses must be multiples of this. */
    static final int BLOCK_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(DirectFile.class);

    private final Path path;
    private @Nullable FileChannel channel;

    public DirectFile(Path path) {
        this.path = path;
        try {
            // An embedding application's runtime may lack the module jdk.unsupported.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, direct);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
            LOG.debug("Cannot open {} for direct I/O", path, e);
        }
    }

    static long alignDown(long offset) {
        return offset & -BLOCK_BYTES;
    }

    static long alignUp(long offset) {
        return alignDown(offset + BLOCK_BYTES - 1);
    }

    /** Returns whether all of {@code source} was written. */
    boolean tryWrite(ByteBuffer source, long offset) throws IOException {
        try {
            return channel != null && channel.write(source, offset) > 0 && !source.hasRemaining();
        } catch (IOException e) {
            return closeAfterFailure(e);
        }
    }

    /** Returns whether all of {@code target} was filled. */
    boolean tryRead(ByteBuffer target, long offset) throws IOException {
        try {
            return channel != null && channel.read(target, offset) > 0 && !target.hasRemaining();
        } catch (IOException e) {
            return closeAfterFailure(e);
        }
    }

    private boolean closeAfterFailure(IOException failure) throws IOException {
        LOG.debug("Direct I/O on {} failed", path, failure);
        close();
        return false;
    }

    @Override
    public void close() throws IOException {
        try (FileChannel _ = channel) {
            channel = null;
        }
    }
}
