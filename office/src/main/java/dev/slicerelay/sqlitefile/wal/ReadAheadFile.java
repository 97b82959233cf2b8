package dev.slicerelay.sqlitefile.wal;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;

/**
 * Reads pages from a file. The size of a read doubles while accesses are nearly sequential. There are two buffers,
 * because the leaves of a b-tree that has grown alternate between its old pages and appended ones. A single access
 * elsewhere, such as to an interior page between two leaves, leaves both as they are.
 */
final class ReadAheadFile {
    /** Copying this fraction of a full buffer in vain costs about as much as another read. */
    private static final int SKIP_DIVISOR = 8;

    private final Source source;
    private final int pageSize;
    private final int maxReadBytes;
    private Window current = new Window();
    private Window previous = new Window();
    private long missedOffset;

    /** A file that is read by offset. */
    interface Source {
        /** Returns the number of bytes read, which is not positive at the end of the file. */
        int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException;

        default void readFully(long offset, byte[] target) throws IOException {
            for (int length = 0; length < target.length; ) {
                int count = readBytes(offset + length, target, length, target.length - length);
                if (count <= 0) {
                    throw new EOFException("the file ends at offset " + (offset + length));
                }
                length += count;
            }
        }
    }

    /** Reads through the page cache, without the file position that other threads use. */
    record SharedFile(NativeFile file) implements Source {
        private static final BufferPool BUFFERS = new BufferPool(DirectFile.BLOCK_BYTES);

        @Override
        public int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException {
            ByteBuffer buffer = BUFFERS.acquireBuffer();
            try {
                int count = file.readBytes(offset, buffer, maxLength);
                buffer.get(0, target, targetIndex, count);
                return count;
            } finally {
                BUFFERS.releaseBuffer(buffer);
            }
        }
    }

    /** Reads through the page cache. */
    record CachedFile(RandomAccessFile file) implements Source {
        @Override
        public int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException {
            file.seek(offset);
            return file.read(target, targetIndex, maxLength);
        }
    }

    ReadAheadFile(Source source, int pageSize, int maxReadBytes) {
        this.source = source;
        this.pageSize = pageSize;
        this.maxReadBytes = maxReadBytes;
    }

    /** The page at {@code offset} must not have changed since {@code source} first returned any of its bytes. */
    void readPage(long offset, byte[] target) throws IOException {
        if (!current.containsPage(offset)) {
            if (previous.containsPage(offset) || (!current.isNear(offset) && previous.isNear(offset))) {
                swapWindows();
            } else if (!current.isNear(offset)) {
                if (!isNearRange(offset, missedOffset + pageSize, 0)) {
                    missedOffset = offset;
                    readAtLeastOnePage(offset, target, pageSize);
                    return;
                }
                swapWindows();
                current.length = Math.min(current.length, pageSize);
            }
        }
        current.readPage(offset, target);
    }

    private void swapWindows() {
        Window next = previous;
        previous = current;
        current = next;
    }

    private boolean isNearRange(long offset, long rangeOffset, int rangeBytes) {
        return offset >= rangeOffset && offset <= rangeOffset + rangeBytes + maxReadBytes / SKIP_DIVISOR;
    }

    private int readAtLeastOnePage(long offset, byte[] target, int maxLength) throws IOException {
        int length = 0;
        while (length < pageSize) {
            int count = source.readBytes(offset + length, target, length, maxLength - length);
            if (count <= 0) {
                throw new EOFException("the file has no page at offset " + offset);
            }
            length += count;
        }
        return length;
    }

    private final class Window {
        private byte[] buffer = new byte[0];
        private long startOffset;
        private int length;

        boolean containsPage(long offset) {
            return offset >= startOffset && offset + pageSize <= startOffset + length;
        }

        boolean isNear(long offset) {
            return isNearRange(offset, startOffset, length);
        }

        void readPage(long offset, byte[] target) throws IOException {
            if (!containsPage(offset)) {
                int readBytes = Math.clamp(2L * length, pageSize, maxReadBytes);
                if (buffer.length < readBytes) {
                    buffer = new byte[readBytes];
                }
                startOffset = offset;
                length = 0;
                length = readAtLeastOnePage(offset, buffer, readBytes);
            }
            System.arraycopy(buffer, (int) (offset - startOffset), target, 0, pageSize);
        }
    }
}
