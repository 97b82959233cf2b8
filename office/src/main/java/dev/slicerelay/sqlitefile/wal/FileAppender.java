package dev.slicerelay.sqlitefile.wal;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;

/**
 * Writes consecutive bytes of a file in large aligned calls, and reads any part of the file, buffered bytes included.
 *
 * <p>Writes that extend the file bypass the page cache, whose allocation can cost a virtual machine ten times as much as
 * the write (journal/wal-append.md). No other process can have cached those bytes. A sync must still follow.
 */
final class FileAppender implements ReadAheadFile.Source, Closeable {
    static final int MAX_READ_BYTES = 256 * 1024;

    private static final int WRITE_BYTES = BufferPool.WINDOW_BYTES;

    /** Smaller reads are probably random, and may recur. */
    private static final int MIN_DIRECT_READ_BYTES = 16 * 1024;

    /** The JDK copies each write of an array into memory from malloc, which maps new pages for 128 KiB or more. */
    private static final int CACHED_WRITE_BYTES = 64 * 1024;

    private final RandomAccessFile file;
    private final ReadAheadFile.Source cachedFile;
    private final DirectFile directFile;
    private final long initialLength;
    private final byte[] array = new byte[CACHED_WRITE_BYTES];

    /** Holds each unwritten byte at its offset modulo {@link #WRITE_BYTES}.  */
    private final ByteBuffer buffer;

    private long writtenOffset;
    private long endOffset;
    private boolean closed;

    FileAppender(RandomAccessFile file, DirectFile directFile, long startOffset) throws IOException {
        this.file = file;
        this.directFile = directFile;
        cachedFile = new ReadAheadFile.CachedFile(file);
        initialLength = file.length();
        writtenOffset = startOffset;
        endOffset = startOffset;
        buffer = BufferPool.WINDOWS.acquireBuffer();
    }

    private static int getBufferIndex(long offset) {
        return (int) offset & (WRITE_BYTES - 1);
    }

    void appendBytes(byte[] source, int length) throws IOException {
        int copiedCount = 0;
        while (copiedCount < length) {
            int index = getBufferIndex(endOffset);
            if (index == 0) {
                flushBytes();
            }
            int count = Math.min(length - copiedCount, WRITE_BYTES - index);
            buffer.put(index, source, copiedCount, count);
            copiedCount += count;
            endOffset += count;
        }
    }

    void flushBytes() throws IOException {
        if (endOffset - writtenOffset == WRITE_BYTES
                && writtenOffset >= initialLength
                && directFile.tryWrite(buffer.slice(0, WRITE_BYTES), writtenOffset)) {
            writtenOffset = endOffset;
        }
        while (writtenOffset < endOffset) {
            int index = getBufferIndex(writtenOffset);
            int count = (int) Math.min(endOffset - writtenOffset, CACHED_WRITE_BYTES - index % CACHED_WRITE_BYTES);
            buffer.get(index, array, 0, count);
            file.seek(writtenOffset);
            file.write(array, 0, count);
            writtenOffset += count;
        }
    }

    @Override
    public int readBytes(long offset, byte[] target, int targetIndex, int maxLength) throws IOException {
        if (offset >= writtenOffset) {
            int length = (int) Math.min(maxLength, endOffset - offset);
            buffer.get(getBufferIndex(offset), target, targetIndex, length);
            return length;
        }
        int length = (int) Math.min(maxLength, writtenOffset - offset);
        int paddingBytes = (int) (offset % DirectFile.BLOCK_BYTES);
        int alignedLength = Math.ceilDiv(paddingBytes + length, DirectFile.BLOCK_BYTES) * DirectFile.BLOCK_BYTES;
        if (offset >= initialLength + WRITE_BYTES && length >= MIN_DIRECT_READ_BYTES) {
            ByteBuffer readBuffer = BufferPool.WINDOWS.acquireBuffer();
            try {
                if (directFile.tryRead(readBuffer.slice(0, alignedLength), offset - paddingBytes)) {
                    readBuffer.get(paddingBytes, target, targetIndex, length);
                    return length;
                }
            } finally {
                BufferPool.WINDOWS.releaseBuffer(readBuffer);
            }
        }
        return cachedFile.readBytes(offset, target, targetIndex, length);
    }

    /** Releases the buffer without writing it. No other call may follow. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            BufferPool.WINDOWS.releaseBuffer(buffer);
        }
    }
}
