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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * A temporary file of blocks, which has no name on POSIX systems. Sorted blocks overwrite the unsorted ones, because
 * new pages of the page cache cost more CPU time than the copy.
 */
final class SpillFile implements Closeable {
    static final int MAX_BLOCK_CHANGE_COUNT = 4096;
    static final int MAX_BLOCK_BYTE_COUNT = 64 * 1024;

    record Range(long position, int length) {}

    /**
     * The storage of one block. A block of {@link PackedEntries} has no cells, and so a {@code byteCount} of 0.
     *
     * @param hasDifferences whether it stores its first entry, and then one byte for the difference to each next one
     */
    record Extent(List<Range> ranges, int changeCount, int byteCount, boolean hasDifferences) {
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
    /** The first element is always 0. */
    private final byte[] differences = new byte[MAX_BLOCK_CHANGE_COUNT];

    private final Deque<Range> freeRanges = new ArrayDeque<>();
    private long size;

    SpillFile(Path directory) throws IOException {
        channel = FileChannel.open(
                Files.createTempFile(directory, "sort", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    Extent writeEntries(long[] entries, int fromIndex, int count) throws IOException {
        int index = 1;
        for (; index < count; index++) {
            long difference = entries[fromIndex + index] - entries[fromIndex + index - 1];
            if (difference != (byte) difference) {
                break;
            }
            differences[index] = (byte) difference;
        }
        Extent extent = new Extent(new ArrayList<>(2), count, 0, index == count);
        if (extent.hasDifferences) {
            buffer.putLong(0, entries[fromIndex]).put(Long.BYTES, differences, 0, count);
            writeBuffer(extent, Long.BYTES + count);
        } else {
            longs.put(0, entries, fromIndex, count);
            writeBuffer(extent, count * Long.BYTES);
        }
        return extent;
    }

    void readEntries(Extent extent, long[] target, int targetIndex) throws IOException {
        int count = extent.changeCount;
        if (!extent.hasDifferences) {
            readBuffer(extent.ranges.iterator(), count * Long.BYTES);
            longs.get(0, target, targetIndex, count);
            return;
        }
        readBuffer(extent.ranges.iterator(), Long.BYTES + count);
        long entry = buffer.get(Long.BYTES, differences, 0, count).getLong(0);
        for (int index = 0; index < count; index++) {
            entry += differences[index];
            target[targetIndex + index] = entry;
        }
    }

    /** Writes the high keys, the low keys of an index, the cell offsets, the delete flags and the cells. */
    Extent writeBlock(ChangeBlock block) throws IOException {
        int count = block.count;
        Extent extent = new Extent(new ArrayList<>(2), count, block.getByteCount(), false);
        int keyCount = block.order.isIndex() ? 2 * count : count;
        int flagsOffset = keyCount * Long.BYTES + count * Integer.BYTES;
        longs.put(0, block.highKeys, 0, count).put(count, block.lowKeys, 0, keyCount - count);
        integers.put(2 * keyCount, block.bounds, 1, count);
        buffer.put(flagsOffset, block.deleteFlags, 0, count);
        writeBuffer(extent, flagsOffset + count);
        for (int offset = block.bounds[count]; offset < block.bytes.length; ) {
            int length = Math.min(block.bytes.length - offset, buffer.capacity());
            buffer.put(0, block.bytes, offset, length);
            writeBuffer(extent, length);
            offset += length;
        }
        return extent;
    }

    /** Appends the changes of {@code extent} to {@code block}. It has no cells unless {@code readsCells}. */
    void readBlock(Extent extent, ChangeBlock block, boolean readsCells) throws IOException {
        int count = extent.changeCount;
        block.reserveCapacity(count, readsCells ? extent.byteCount : 0);
        int firstIndex = block.count;
        int keyCount = block.order.isIndex() ? 2 * count : count;
        int flagsOffset = keyCount * Long.BYTES + count * Integer.BYTES;
        int[] bounds = block.bounds;
        Iterator<Range> ranges = extent.ranges.iterator();
        readBuffer(ranges, flagsOffset + count);
        longs.get(0, block.highKeys, firstIndex, count).get(count, block.lowKeys, firstIndex, keyCount - count);
        integers.get(2 * keyCount, bounds, firstIndex + 1, count);
        buffer.get(flagsOffset, block.deleteFlags, firstIndex, count);
        int end = bounds[firstIndex];
        for (int offset = end - extent.byteCount; readsCells && offset < end; ) {
            int length = Math.min(end - offset, buffer.capacity());
            readBuffer(ranges, length);
            buffer.get(0, block.bytes, offset, length);
            offset += length;
        }
        block.count += count;
        int shift = end - extent.byteCount - bounds[block.count];
        for (int index = firstIndex + count; shift != 0 && index > firstIndex; index--) {
            bounds[index] += shift;
        }
    }

    /** Lets later blocks overwrite {@code extent}. */
    void releaseExtent(Extent extent) {
        for (Range range : extent.ranges) {
            freeRanges.addLast(range);
        }
    }

    private void writeBuffer(Extent extent, int length) throws IOException {
        for (int offset = 0; offset < length; offset = buffer.position()) {
            Range range = allocateRange(length - offset);
            extent.ranges.add(range);
            buffer.limit(offset + range.length);
            while (buffer.hasRemaining()) {
                channel.write(buffer, range.position + buffer.position() - offset);
            }
        }
        buffer.clear();
    }

    private Range allocateRange(int maxLength) {
        Range range = freeRanges.pollFirst();
        if (range == null) {
            size += maxLength;
            return new Range(size - maxLength, maxLength);
        }
        if (range.length <= maxLength) {
            return range;
        }
        freeRanges.addFirst(new Range(range.position + maxLength, range.length - maxLength));
        return new Range(range.position, maxLength);
    }

    /** Reads what one call of {@link #writeBuffer} wrote. */
    private void readBuffer(Iterator<Range> ranges, int length) throws IOException {
        for (int offset = 0; offset < length; offset = buffer.position()) {
            Range range = ranges.next();
            buffer.limit(offset + range.length);
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, range.position + buffer.position() - offset) < 0) {
                    throw new EOFException("the spill file ends before offset " + (range.position + range.length));
                }
            }
        }
        buffer.clear();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
