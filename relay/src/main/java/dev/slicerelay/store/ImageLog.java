package dev.slicerelay.store;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The append-only log of row images. An address is a segment number in the high half and an offset in the low half, and
 * is never reused. Reads are lock-free, appends are synchronized, and the other methods belong to the writer thread.
 */
final class ImageLog implements RowImages, AutoCloseable {
    private static final int MIN_SEGMENT_BYTES = 64 << 10;
    private static final int MAX_SEGMENT_BYTES = 64 << 20;
    private static final int BUFFER_BYTES = 256 << 10;

    private final Path directory;
    private final ByteWriter body = new ByteWriter();
    private final ByteWriter buffer = new ByteWriter();

    /** Copied on write. */
    private volatile Int2ObjectOpenHashMap<LogSegment> segments = new Int2ObjectOpenHashMap<>();

    /** The address of the first record in {@link #buffer}. */
    private volatile long bufferedAddress = Long.MAX_VALUE;

    private volatile @Nullable MalformedDataException damage;
    private @Nullable LogSegment activeSegment;
    private @Nullable RandomAccessFile activeFile;
    private int lastNumber;
    private long liveBytes;
    private long discardedBytes;

    ImageLog(Path directory) {
        this.directory = directory;
    }

    static long toAddress(LogSegment segment, int offset) {
        return ((long) segment.number << 32) | offset;
    }

    @Override
    public byte[] readImage(long address) {
        return readRecord(address).payload();
    }

    @Override
    public long getChangedHorizon(long address) {
        return readRecord(address).changedHorizon();
    }

    @Override
    public long getCreatedHorizon(long address) {
        return readRecord(address).createdHorizon();
    }

    @Override
    public void prefetchImages(long[] addresses) {
        // The look-ups have a loop of their own, because their mispredicted branches would serialize the loads.
        LogSegment[] owners = new LogSegment[addresses.length];
        Arrays.setAll(owners, index -> segments.get((int) (addresses[index] >>> 32)));
        try {
            for (int index = 0; index < addresses.length; index++) {
                if (owners[index] != null) {
                    addresses[index] = owners[index].prefetchFrame((int) addresses[index]);
                }
            }
        } catch (InternalError e) {
            throw recordDamage(new MalformedDataException("cannot read the image log in " + directory, e));
        }
    }

    LogRecord readRecord(long address) {
        LogSegment segment = getSegment(address);
        try {
            return LogRecord.readFrom(new ByteReader(segment.readFrame((int) address)));
        } catch (InternalError e) {
            // The JVM reports an I/O error or a truncated file under a mapping in this way.
            throw recordDamage(
                    new MalformedDataException("cannot read offset " + (int) address + " of " + segment.path, e));
        } catch (MalformedDataException e) {
            throw recordDamage(e);
        }
    }

    /** Makes {@link #requireUndamaged} fail, and returns {@code failure}. Thread-safe. */
    MalformedDataException recordDamage(MalformedDataException failure) {
        damage = failure;
        return failure;
    }

    /** Fails if any thread has found damage. */
    void requireUndamaged() {
        MalformedDataException failure = damage;
        if (failure != null) {
            throw new MalformedDataException("the store is damaged: " + failure.getMessage(), failure);
        }
    }

    private LogSegment getSegment(long address) {
        if (address >= bufferedAddress) {
            flushBuffer();
        }
        LogSegment segment = segments.get((int) (address >>> 32));
        if (segment == null) {
            throw new IllegalStateException("image address 0x" + Long.toHexString(address) + " is absent or released");
        }
        return segment;
    }

    synchronized long appendRecord(LogRecord record) {
        body.clear();
        record.writeTo(body);
        int maxFrameBytes = body.size() + LogSegment.MAX_FRAME_OVERHEAD;
        LogSegment segment = activeSegment;
        if (segment == null || segment.getCapacity() - segment.usedBytes < maxFrameBytes) {
            segment = startSegment(
                    Math.max(maxFrameBytes, Math.clamp(liveBytes / 8, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)));
        } else if (buffer.size() >= BUFFER_BYTES) {
            flushBuffer();
        }
        long address = toAddress(segment, segment.usedBytes);
        if (buffer.size() == 0) {
            bufferedAddress = address;
        }
        liveBytes += segment.appendFrame(body, buffer);
        return address;
    }

    synchronized void flushBuffer() {
        if (buffer.size() > 0) {
            try {
                requireNonNull(activeFile).write(buffer.getArray(), 0, buffer.size());
            } catch (IOException e) {
                throw new UncheckedIOException("cannot append to the image log in " + directory, e);
            }
            buffer.clear();
            bufferedAddress = Long.MAX_VALUE;
        }
    }

    private LogSegment startSegment(int capacity) {
        flushBuffer();
        try {
            LogSegment segment = LogSegment.createFile(directory, ++lastNumber, capacity);
            editSegments(map -> map.put(segment.number, segment));
            if (activeFile != null) {
                activeFile.close();
            }
            activeFile = new RandomAccessFile(segment.path.toFile(), "rw");
            activeSegment = segment;
            return segment;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create an image log segment in " + directory, e);
        }
    }

    /** Accounts for a record to which an index stops pointing, or points again. */
    void setLive(long address, boolean isLive) {
        LogSegment segment = getSegment(address);
        int growth = (isLive ? 1 : -1) * segment.getFrameBytes((int) address);
        segment.liveBytes += growth;
        liveBytes += growth;
        discardedBytes -= growth;
    }

    long getLiveBytes() {
        return liveBytes;
    }

    /** Returns the size of all records that became garbage since the log was opened. */
    long getDiscardedBytes() {
        return discardedBytes;
    }

    Collection<LogSegment> getSegments() {
        return segments.values();
    }

    boolean isActive(LogSegment segment) {
        return segment.equals(activeSegment);
    }

    /** Unmaps a segment and leaves its file. */
    void removeSegment(LogSegment segment) {
        editSegments(map -> map.remove(segment.number));
        segment.close();
    }

    private void editSegments(Consumer<Int2ObjectOpenHashMap<LogSegment>> editor) {
        Int2ObjectOpenHashMap<LogSegment> copy = segments.clone();
        editor.accept(copy);
        segments = copy;
    }

    /** Describes the segments that are not compacted, and returns the used size of each file. */
    Map<Path, Integer> writeState(ByteWriter output) {
        List<LogSegment> needed = getSegments().stream()
                .filter(segment -> segment.lastNeededHorizon == Long.MAX_VALUE)
                .toList();
        output.writeVarint(lastNumber);
        output.writeList(needed, segment -> segment.writeState(output));
        return needed.stream().collect(Collectors.toMap(segment -> segment.path, segment -> segment.usedBytes));
    }

    /** Opens the segments that {@link #writeState} described, and returns the same result. */
    Map<Path, Integer> readState(ByteReader input) throws IOException {
        Map<Path, Integer> files = new HashMap<>();
        lastNumber = (int) input.readVarint();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            LogSegment segment = LogSegment.readState(directory, input);
            editSegments(map -> map.put(segment.number, segment));
            liveBytes += segment.liveBytes;
            files.put(segment.path, segment.usedBytes);
        }
        return files;
    }

    @Override
    public synchronized void close() throws IOException {
        getSegments().forEach(LogSegment::close);
        if (activeFile != null) {
            activeFile.close();
        }
    }
}
