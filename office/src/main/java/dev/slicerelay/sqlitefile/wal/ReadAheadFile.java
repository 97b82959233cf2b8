package dev.slicerelay.sqlitefile.wal;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;

/**
 * Reads a file of equal-sized records. The size of a read doubles while accesses are nearly sequential, and halves
 * otherwise. A single access elsewhere, such as to an interior page between two leaves, leaves the buffer as it is.
 */
final class ReadAheadFile {
    private static final int MAX_READ_BYTES = 64 * 1024;

    /** Copying this many unused records costs about as much as another system call. */
    private static final int MAX_SKIPPED_COUNT = 3;

    private final RandomAccessFile file;
    private final int headerBytes;
    private final int recordBytes;
    private final int pageSize;
    private final byte[] buffer;
    private int firstIndex;
    private int bufferedCount;
    private int missedIndex;

    /** The records follow {@code headerBytes} bytes, and each ends with a page. */
    ReadAheadFile(RandomAccessFile file, int headerBytes, int recordBytes, int pageSize) {
        this.file = file;
        this.headerBytes = headerBytes;
        this.recordBytes = recordBytes;
        this.pageSize = pageSize;
        buffer = new byte[MAX_READ_BYTES / pageSize * recordBytes];
    }

    /** Reads the page of record {@code index}. Records from {@code endIndex} on may still change, and are not buffered. */
    void readPage(int index, int endIndex, byte[] target) throws IOException {
        if (index < firstIndex || index >= firstIndex + bufferedCount) {
            if (isNear(index, firstIndex + bufferedCount)) {
                fillBuffer(index, 2 * bufferedCount, endIndex);
            } else if (isNear(index, missedIndex + 1)) {
                fillBuffer(index, bufferedCount / 2, endIndex);
            } else {
                missedIndex = index;
                file.seek(headerBytes + (index + 1L) * recordBytes - pageSize);
                readBytes(target, pageSize, pageSize);
                return;
            }
        }
        System.arraycopy(buffer, (index - firstIndex + 1) * recordBytes - pageSize, target, 0, pageSize);
    }

    private static boolean isNear(int index, int expectedIndex) {
        return index >= expectedIndex && index - expectedIndex <= MAX_SKIPPED_COUNT;
    }

    private void fillBuffer(int index, int preferredCount, int endIndex) throws IOException {
        int count = Math.min(Math.max(2, preferredCount), Math.min(buffer.length / recordBytes, endIndex - index));
        firstIndex = index;
        bufferedCount = 0;
        file.seek(headerBytes + (long) index * recordBytes);
        bufferedCount = readBytes(buffer, recordBytes, count * recordBytes) / recordBytes;
    }

    private int readBytes(byte[] target, int minLength, int maxLength) throws IOException {
        int length = 0;
        while (length < minLength) {
            int count = file.read(target, length, maxLength - length);
            if (count <= 0) {
                throw new EOFException("a page is missing at file offset " + file.getFilePointer());
            }
            length += count;
        }
        return length;
    }
}
