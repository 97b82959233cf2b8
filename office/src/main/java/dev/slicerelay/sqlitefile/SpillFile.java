package dev.slicerelay.sqlitefile;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** An append-only temporary file of blocks. On POSIX systems it has no name while it is open. */
final class SpillFile implements Closeable {
    static final int MAX_BLOCK_CHANGE_COUNT = 4096;
    static final int MAX_BLOCK_BYTE_COUNT = 64 * 1024;

    /** The position of one block. A block of {@link PackedEntries} has no cells, and so a {@code byteCount} of 0. */
    record Extent(long position, int changeCount, int byteCount) {
        boolean isPacked() {
            return byteCount == 0;
        }
    }

    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(
                    MAX_BLOCK_BYTE_COUNT + MAX_BLOCK_CHANGE_COUNT * ChangeBlock.CHANGE_OVERHEAD)
            .order(ByteOrder.nativeOrder());
    private final LongBuffer longs = buffer.asLongBuffer();
    private final IntBuffer integers = buffer.asIntBuffer();
    private long size;

    SpillFile(Path directory) throws IOException {
        channel = FileChannel.open(
                Files.createTempFile(directory, "sort", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    Extent writeEntries(long[] entries, int fromIndex, int count) throws IOException {
        Extent extent = new Extent(size, count, 0);
        longs.put(0, entries, fromIndex, count);
        writeBuffer(count * Long.BYTES);
        return extent;
    }

    void readEntries(Extent extent, long[] target, int targetIndex) throws IOException {
        readBuffer(extent.position, extent.changeCount * Long.BYTES);
        longs.get(0, target, targetIndex, extent.changeCount);
    }

    /** Writes the high keys, the low keys of an index, the cell offsets, the delete flags and the cells. */
    Extent writeBlock(ChangeBlock block) throws IOException {
        int count = block.count;
        Extent extent = new Extent(size, count, block.getByteCount());
        int keyCount = block.order.isIndex() ? 2 * count : count;
        int flagsOffset = keyCount * Long.BYTES + count * Integer.BYTES;
        longs.put(0, block.highKeys, 0, count).put(count, block.lowKeys, 0, keyCount - count);
        integers.put(2 * keyCount, block.bounds, 1, count);
        buffer.put(flagsOffset, block.deleteFlags, 0, count);
        int headerSize = flagsOffset + count;
        for (int offset = block.bounds[count]; offset < block.bytes.length; headerSize = 0) {
            int length = Math.min(block.bytes.length - offset, buffer.capacity() - headerSize);
            buffer.put(headerSize, block.bytes, offset, length);
            writeBuffer(headerSize + length);
            offset += length;
        }
        return extent;
    }

    /** Appends the changes of {@code extent} to {@code block}. */
    void readBlock(Extent extent, ChangeBlock block) throws IOException {
        int count = extent.changeCount;
        block.reserveCapacity(count, extent.byteCount);
        int firstIndex = block.count;
        int keyCount = block.order.isIndex() ? 2 * count : count;
        int flagsOffset = keyCount * Long.BYTES + count * Integer.BYTES;
        int headerSize = flagsOffset + count;
        int[] bounds = block.bounds;
        int end = bounds[firstIndex];
        long position = extent.position;
        for (int offset = end - extent.byteCount; offset < end; headerSize = 0) {
            int length = Math.min(end - offset, buffer.capacity() - headerSize);
            readBuffer(position, headerSize + length);
            if (headerSize > 0) {
                longs.get(0, block.highKeys, firstIndex, count).get(count, block.lowKeys, firstIndex, keyCount - count);
                integers.get(2 * keyCount, bounds, firstIndex + 1, count);
                buffer.get(flagsOffset, block.deleteFlags, firstIndex, count);
            }
            buffer.get(headerSize, block.bytes, offset, length);
            position += headerSize + length;
            offset += length;
        }
        block.count += count;
        int shift = end - extent.byteCount - bounds[block.count];
        for (int index = firstIndex + count; index > firstIndex; index--) {
            bounds[index] += shift;
        }
    }

    private void writeBuffer(int length) throws IOException {
        buffer.limit(length);
        while (buffer.hasRemaining()) {
            size += channel.write(buffer, size);
        }
        buffer.clear();
    }

    private void readBuffer(long position, int length) throws IOException {
        buffer.limit(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new EOFException("the spill file ends before offset " + (position + length));
            }
        }
        buffer.clear();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
