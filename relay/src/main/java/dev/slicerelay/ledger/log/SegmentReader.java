package dev.slicerelay.ledger.log;

import dev.slicerelay.io.ChecksummedBlocks;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** Reads the {@link ChecksummedBlocks} of a segment file through a read-ahead buffer, because most partitions are tiny. */
final class SegmentReader implements LogValue.BlockSource, AutoCloseable {
    private static final int READ_AHEAD_BYTES = 8 << 10;

    private final RandomAccessFile file;
    private byte[] buffer = new byte[READ_AHEAD_BYTES];
    private long bufferOffset;
    private int bufferedByteCount;

    SegmentReader(Path path) throws IOException {
        file = new RandomAccessFile(path.toFile(), "r");
    }

    long getFileSize() throws IOException {
        return file.length();
    }

    @Override
    public byte[] readBlock(long offset, int length) throws IOException {
        int storedLength = length + ChecksummedBlocks.CHECKSUM_BYTES;
        if (offset < bufferOffset || offset + storedLength > bufferOffset + bufferedByteCount) {
            fillBuffer(offset, storedLength);
        }
        return ChecksummedBlocks.extractBlock(buffer, (int) (offset - bufferOffset), length, offset);
    }

    private void fillBuffer(long offset, int minByteCount) throws IOException {
        int maxByteCount = Math.max(minByteCount, READ_AHEAD_BYTES);
        if (buffer.length < maxByteCount) {
            buffer = new byte[maxByteCount];
        }
        file.seek(offset);
        bufferOffset = offset;
        bufferedByteCount = 0;
        while (bufferedByteCount < minByteCount) {
            int byteCount = file.read(buffer, bufferedByteCount, maxByteCount - bufferedByteCount);
            if (byteCount < 0) {
                throw new EOFException("the file ends inside the " + minByteCount + " bytes at offset " + offset);
            }
            bufferedByteCount += byteCount;
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
