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
 * One file of the image log: a sequence of frames, each a varint length, that many bytes and their CRC-32C. The checksum
 * is combined with the offset and a random salt, so stale or misplaced bytes fail it.
 *
 * <p>The file is read through a mapping and written through system calls, so a full disk is an {@link IOException}.
 */
final class LogSegment implements AutoCloseable {
    static final int MAX_FRAME_OVERHEAD = 9;

    final int number;
    final Path path;
    private final long salt;
    private final Arena arena;
    private final ByteBuffer mapping;

    /** The end of the last frame, which may still be buffered. */
    int usedBytes;

    /** The size of the frames to which an index points. */
    long liveBytes;

    /** The last horizon at which an index pointed into this segment, once it is compacted. */
    long lastNeededHorizon = Long.MAX_VALUE;

    private LogSegment(Path directory, int number, long salt, int capacity) throws IOException {
        this.number = number;
        this.salt = salt;
        path = directory.resolve(ImageLog.FILE_PREFIX + number);
        try (FileChannel channel = FileChannel.open(path)) {
            if (channel.size() < capacity) {
                throw new MalformedDataException(path + " has " + channel.size() + " bytes, expected " + capacity);
            }
            arena = Arena.ofShared();
            MemorySegment memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, capacity, arena);
            MappingAdvice.adviseRandomAccess(memory);
            mapping = memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        }
    }

    /** Creates a sparse file of {@code capacity} bytes. */
    static LogSegment createFile(Path directory, int number, int capacity) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(
                directory.resolve(ImageLog.FILE_PREFIX + number).toFile(), "rw")) {
            file.setLength(capacity);
        }
        return new LogSegment(directory, number, ThreadLocalRandom.current().nextLong(), capacity);
    }

    /** Opens the segment that {@link #writeState} described. */
    static LogSegment readState(Path directory, ByteReader input) throws IOException {
        LogSegment segment =
                new LogSegment(directory, (int) input.readVarint(), input.readFixedLong(), (int) input.readVarint());
        segment.usedBytes = segment.getCapacity();
        segment.liveBytes = input.readSigned();
        return segment;
    }

    void writeState(ByteWriter output) {
        output.writeVarint(number);
        output.writeFixedLong(salt);
        output.writeVarint(usedBytes);
        output.writeSigned(liveBytes);
    }

    int getCapacity() {
        return mapping.capacity();
    }

    /** Adds the segment's next frame to {@code output}, which the caller writes to the file. */
    void appendFrame(ByteWriter body, ByteWriter output) {
        int start = output.size();
        output.writeVarint(body.size());
        output.writeRaw(body.getArray(), 0, body.size());
        int checksum = computeChecksum(usedBytes, body.getArray(), body.size());
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            output.writeByte(checksum >>> shift);
        }
        int frameBytes = output.size() - start;
        usedBytes += frameBytes;
        liveBytes += frameBytes;
    }

    byte[] readFrame(int offset) {
        int length = readLength(offset);
        int bodyOffset = offset + getVarintBytes(length);
        byte[] body = new byte[length];
        mapping.get(bodyOffset, body);
        if (mapping.getInt(bodyOffset + length) != computeChecksum(offset, body, length)) {
            throw new MalformedDataException("the record at offset " + offset + " of " + path + " fails its checksum");
        }
        return body;
    }

    /** Loads the first two cache lines of a frame, and returns a value that depends on both. */
    int prefetchFrame(int offset) {
        return mapping.get(offset) + mapping.get(Math.min(offset + 64, getCapacity() - 1));
    }

    int getFrameBytes(int offset) {
        int length = readLength(offset);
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
