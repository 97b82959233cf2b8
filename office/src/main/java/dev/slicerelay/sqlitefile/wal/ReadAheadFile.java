package dev.slicerelay.sqlitefile.wal;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;

/**
 * Reads pages from a file. The size of a read doubles while accesses are nearly sequential, and halves when they continue
 * elsewhere. A single access elsewhere, such as to an interior page between two leaves, leaves the buffer as it is.
 */
final class ReadAheadFile {
    /** Copying this fraction of a full buffer in vain costs about as much as another read. */
    private static final int SKIP_DIVISOR = 8;

    private final Source source;
    private final int pageSize;
    private final byte[] buffer;
    private long bufferOffset;
    private int bufferedBytes;
    private long missedOffset;

    /** A file that is read by offset. */
    interface Source {
        /** Returns the number of bytes read, which is not positive at the end of the file. */
        int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException;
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
        buffer = new byte[maxReadBytes];
    }

    /** The page at {@code offset} must not have changed since {@code source} first returned any of its bytes. */
    void readPage(long offset, byte[] target) throws IOException {
        if (offset < bufferOffset || offset + pageSize > bufferOffset + bufferedBytes) {
            if (isNear(offset, bufferOffset, bufferedBytes)) {
                fillBuffer(offset, 2 * bufferedBytes);
            } else if (isNear(offset, missedOffset + pageSize, 0)) {
                fillBuffer(offset, bufferedBytes / 2);
            } else {
                missedOffset = offset;
                readAtLeastOnePage(offset, target, pageSize);
                return;
            }
        }
        System.arraycopy(buffer, (int) (offset - bufferOffset), target, 0, pageSize);
    }

    private boolean isNear(long offset, long rangeOffset, int rangeBytes) {
        return offset >= rangeOffset && offset <= rangeOffset + rangeBytes + buffer.length / SKIP_DIVISOR;
    }

    private void fillBuffer(long offset, int preferredBytes) throws IOException {
        bufferOffset = offset;
        bufferedBytes = 0;
        bufferedBytes = readAtLeastOnePage(offset, buffer, Math.clamp(preferredBytes, pageSize, buffer.length));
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
}
