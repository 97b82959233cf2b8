package dev.slicerelay.store.rows;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One file of the image log: a sequence of frames, each a varint length, a record or a block of that many bytes, and their CRC-32C. The checksum
 * is combined with the offset and a random salt, so stale or misplaced bytes fail it.
 *
 * <p>The file is read through a mapping and written through system calls, so a full disk is an {@link IOException}.
 */
final class LogSegment implements AutoCloseable {
    static final int MAX_FRAME_OVERHEAD = 9 + 2 * Addresses.BLOCK_ALIGNMENT;

    /** An access to a mapping that takes longer has probably waited for the disk. */
    static final long MIN_DISK_READ_NANOS = 30_000;

    private static final int PAGE_BYTES = 4 << 10;
    private static final int MAX_READ_AHEAD_BYTES = 512 << 10;

    final int number;
    final Path path;

    /** Whether the frames are blocks instead of records. */
    final boolean holdsBlocks;

    private final long salt;
    private final Arena arena;
    private final MemorySegment memory;
    private final ByteBuffer mapping;

    /** The end of the last frame that the file has. */
    volatile int writtenBytes;

    /** Whether an appender may still add frames. */
    volatile boolean isOpen;

    /** The size of the frames to which an index points. The monitor of the log guards its changes. */
    long liveBytes;

    /** The live size when its compaction began. */
    long copiedBytes;

    /** The last horizon at which an index pointed into this segment, once it is compacted. */
    long lastNeededHorizon = Long.MAX_VALUE;

    /** No version in it was written after this horizon. */
    volatile long maxChangedHorizon = Long.MAX_VALUE;

    // The range of the last read-ahead. Threads may race, because it affects only speed.
    private int readAheadStart;
    private int readAheadEnd;

    private LogSegment(Path directory, int number, boolean holdsBlocks, long salt, int capacity) throws IOException {
        this.number = number;
        this.holdsBlocks = holdsBlocks;
        this.salt = salt;
        path = directory.resolve(ImageLog.FILE_PREFIX + number);
        try (FileChannel channel = FileChannel.open(path)) {
            if (channel.size() < capacity) {
                throw new MalformedDataException(path + " has " + channel.size() + " bytes, expected " + capacity);
            }
            arena = Arena.ofShared();
            memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, capacity, arena);
            MappingAdvice.adviseRandomAccess(memory);
            mapping = memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        }
    }

    /** Creates an open segment in a sparse file of {@code capacity} bytes. */
    static LogSegment createFile(Path directory, int number, boolean holdsBlocks, int capacity) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(
                directory.resolve(ImageLog.FILE_PREFIX + number).toFile(), "rw")) {
            file.setLength(capacity);
        }
        LogSegment segment = new LogSegment(
                directory, number, holdsBlocks, ThreadLocalRandom.current().nextLong(), capacity);
        segment.isOpen = true;
        return segment;
    }

    /** Opens the segment that {@link #writeState} described. */
    static LogSegment readState(Path directory, ByteReader input) throws IOException {
        LogSegment segment =
                new LogSegment(directory, (int) input.readVarint(), input.readBoolean(), input.readFixedLong(), (int)
                        input.readVarint());
        segment.writtenBytes = segment.getCapacity();
        segment.liveBytes = input.readSigned();
        return segment;
    }

    /** Returns the size that it describes. An appender may extend the file meanwhile. */
    int writeState(ByteWriter output) {
        int byteCount = writtenBytes;
        output.writeVarint(number);
        output.writeBoolean(holdsBlocks);
        output.writeFixedLong(salt);
        output.writeVarint(byteCount);
        output.writeSigned(liveBytes);
        return byteCount;
    }

    int getCapacity() {
        return mapping.capacity();
    }

    /** Adds the frame at {@code offset} to {@code output}, which the caller writes to the file. It pads the body of a block. */
    void appendFrame(int offset, ByteWriter body, ByteWriter output) {
        while (holdsBlocks && computeFrameBytes(body.size()) % Addresses.BLOCK_ALIGNMENT != 0) {
            body.writeByte(0);
        }
        output.writeVarint(body.size());
        output.writeRaw(body.getArray(), 0, body.size());
        int checksum = computeChecksum(offset, body.getArray(), body.size());
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            output.writeByte(checksum >>> shift);
        }
    }

    /** Returns the verified body of a frame, followed by {@code paddingBytes}. */
    byte[] readFrame(int offset, int paddingBytes) {
        int length = readLength(offset);
        int bodyOffset = offset + getVarintBytes(length);
        byte[] body = new byte[length + paddingBytes];
        mapping.get(bodyOffset, body, 0, length);
        if (mapping.getInt(bodyOffset + length) != computeChecksum(offset, body, length)) {
            throw new MalformedDataException("the record at offset " + offset + " of " + path + " fails its checksum");
        }
        return body;
    }

    /**
     * Loads the start of a frame. If that waits for the disk, it requests the rest in one read, and a doubling number of further bytes
     * while the misses are sequential.
     */
    void readAhead(int offset) {
        long startNanos = System.nanoTime();
        int frameBytes = getFrameBytes(offset);
        int lastByte = mapping.get(offset + Math.min(frameBytes - 1, PAGE_BYTES));
        // The sum only keeps the compiler from removing the load.
        if (System.nanoTime() - startNanos + lastByte > MIN_DISK_READ_NANOS) {
            boolean isSequential = offset >= readAheadStart && offset <= readAheadEnd + 4 * PAGE_BYTES;
            int extraBytes =
                    isSequential ? Math.clamp(2L * (readAheadEnd - readAheadStart), 0, MAX_READ_AHEAD_BYTES) : 0;
            readAheadStart = offset;
            readAheadEnd = offset + frameBytes + extraBytes;
            startRead(offset, frameBytes + extraBytes);
        }
    }

    /** Starts to read {@code byteCount} bytes at {@code offset} from the disk, and does not wait for them. */
    void startRead(int offset, int byteCount) {
        MappingAdvice.startRead(memory, offset, (long) offset + byteCount);
    }

    /** Loads the first two cache lines of a frame, and returns a value that depends on both. */
    int prefetchFrame(int offset) {
        return mapping.get(offset) + mapping.get(Math.min(offset + 64, getCapacity() - 1));
    }

    int getFrameBytes(int offset) {
        return computeFrameBytes(readLength(offset));
    }

    private static int computeFrameBytes(int length) {
        return getVarintBytes(length) + length + Integer.BYTES;
    }

    private int readLength(int offset) {
        long length = 0;
        int remaining = mapping.capacity() - offset - Integer.BYTES;
        for (int index = 0; index < 5 && index < remaining; index++) {
            byte next = mapping.get(offset + index);
            length |= (next & 0x7FL) << (7 * index);
            if (next >= 0) {
                if (length > 0 && length < remaining - index) {
                    return (int) length;
                }
                break;
            }
        }
        throw new MalformedDataException("the record at offset " + offset + " of " + path + " has an invalid length");
    }

    private static int getVarintBytes(int value) {
        return (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(value)) / 7;
    }

    private int computeChecksum(int offset, byte[] body, int length) {
        return FileOperations.computeChecksum(body, length) ^ (int) Hashing.addLong(salt, offset);
    }

    @Override
    public void close() {
        arena.close();
    }
}
