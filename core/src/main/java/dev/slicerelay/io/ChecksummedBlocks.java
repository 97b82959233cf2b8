package dev.slicerelay.io;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/** Byte ranges in a file, each followed by its CRC-32C. */
public final class ChecksummedBlocks {
    public static final int CHECKSUM_BYTES = Integer.BYTES;

    private ChecksummedBlocks() {}

    /** Appends the first {@code length} bytes of {@code data} and returns their file offset. */
    public static long appendBlock(FileChannel file, byte[] data, int length) throws IOException {
        long offset = file.size();
        ByteBuffer block = ByteBuffer.allocate(length + CHECKSUM_BYTES)
                .put(data, 0, length)
                .putInt(FileOperations.computeChecksum(data, length));
        Channels.newOutputStream(file.position(offset)).write(block.array());
        return offset;
    }

    public static byte[] readBlock(FileChannel file, long offset, int length) throws IOException {
        if (offset < 0) {
            throw new EOFException("file of " + file.size() + " bytes is truncated");
        }
        byte[] block = new byte[length + CHECKSUM_BYTES];
        new DataInputStream(Channels.newInputStream(file.position(offset))).readFully(block);
        return extractBlock(block, 0, length, offset);
    }

    /** Returns the verified data of the block at {@code start} of {@code buffer}, which was read from {@code fileOffset}. */
    public static byte[] extractBlock(byte[] buffer, int start, int length, long fileOffset) throws IOException {
        byte[] data = Arrays.copyOfRange(buffer, start, start + length);
        if (ByteBuffer.wrap(buffer).getInt(start + length) != FileOperations.computeChecksum(data, length)) {
            throw new IOException("checksum mismatch in " + length + " bytes at offset " + fileOffset);
        }
        return data;
    }
}
