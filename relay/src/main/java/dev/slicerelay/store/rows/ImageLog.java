package dev.slicerelay.store.rows;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The append-only log of row images. An address is a segment number in the high half and an offset in the low half, and
 * is never reused. Reads are lock-free, appends and {@link #setLive} are thread-safe,
 * and the other methods belong to the writer thread.
 */
public final class ImageLog implements AutoCloseable {
    public static final String FILE_PREFIX = "images-";

    private static final int MIN_SEGMENT_BYTES = 64 << 10;
    private static final int MAX_SEGMENT_BYTES = 64 << 20;

    private final Path directory;

    /** The writer thread's appender. This object's monitor guards it, because a reader may flush it. */
    private final LogAppender appender = new LogAppender(this::createSegment);

    private final Deque<LogAppender> idleLoadAppenders = new ConcurrentLinkedDeque<>();

    /** Copied on write. */
    private volatile Int2ObjectOpenHashMap<LogSegment> segments = new Int2ObjectOpenHashMap<>();

    /** No record that {@link #appender} buffers has a lower address. */
    private volatile long bufferedAddress = Long.MAX_VALUE;

    private volatile @Nullable MalformedDataException damage;

    private volatile ImageView view = new ImageView(this);
    private int lastNumber;

    private long discardedBytes;

    public ImageLog(Path directory) {
        this.directory = directory;
    }

    static long toAddress(LogSegment segment, int offset) {
        return ((long) segment.number << 32) | offset;
    }

    /** Returns the images in the current layouts. */
    public RowImages getImages() {
        return view;
    }

    ImageView getView() {
        return view;
    }

    void changeLayout(int owner, Table previous, Table next) {
        view = getView().changeLayout(owner, previous, next);
    }

    int getStoredBytes(long address) {
        try {
            return getSegment(address).getFrameBytes((int) address);
        } catch (InternalError | MalformedDataException e) {
            throw recordDamage(new MalformedDataException(
                    "cannot read the length at image address 0x" + Long.toHexString(address), e));
        }
    }

    void prefetchImages(long[] addresses) {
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
    public MalformedDataException recordDamage(MalformedDataException failure) {
        damage = failure;
        return failure;
    }

    /** Fails if any thread has found damage. */
    public void requireUndamaged() {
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
        long address = appender.appendRecord(record);
        if (bufferedAddress == Long.MAX_VALUE) {
            bufferedAddress = address;
        }
        return address;
    }

    /** Writes {@code recordCount} records and returns their addresses. Concurrent calls write distinct segments. */
    long[] loadRecords(int recordCount, IntFunction<LogRecord> records) {
        LogAppender loadAppender =
                Objects.requireNonNullElseGet(idleLoadAppenders.poll(), () -> new LogAppender(this::createSegment));
        try {
            long[] addresses = new long[recordCount];
            for (int index = 0; index < addresses.length; index++) {
                addresses[index] = loadAppender.appendRecord(records.apply(index));
            }
            loadAppender.flushBuffer();
            return addresses;
        } finally {
            idleLoadAppenders.push(loadAppender);
        }
    }

    /** Closes the files that {@link #loadRecords} wrote. */
    public void closeLoadAppenders() {
        while (!idleLoadAppenders.isEmpty()) {
            idleLoadAppenders.pop().close();
        }
    }

    public synchronized void flushBuffer() {
        appender.flushBuffer();
        bufferedAddress = Long.MAX_VALUE;
    }

    private synchronized LogSegment createSegment(int minCapacity) {
        int capacity = Math.max(minCapacity, Math.clamp(computeLiveBytes() / 8, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
        try {
            LogSegment segment = LogSegment.createFile(directory, ++lastNumber, capacity);
            editSegments(map -> map.put(segment.number, segment));
            return segment;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create an image log segment in " + directory, e);
        }
    }

    /** Accounts for a record to which an index stops pointing, or points again. */
    void setLive(long address, boolean isLive) {
        LogSegment segment = getSegment(address);
        int growth = (isLive ? 1 : -1) * segment.getFrameBytes((int) address);
        synchronized (this) {
            segment.liveBytes += growth;
            discardedBytes -= growth;
        }
    }

    /** Returns the size of the records to which an index points. It is approximate during a load. */
    long computeLiveBytes() {
        return getSegments().stream().mapToLong(segment -> segment.liveBytes).sum();
    }

    /** Returns the size of all records that became garbage since the log was opened. */
    long getDiscardedBytes() {
        return discardedBytes;
    }

    Collection<LogSegment> getSegments() {
        return segments.values();
    }

    boolean isActive(LogSegment segment) {
        return appender.isWriting(segment);
    }

    /** Unmaps a segment and leaves its file. */
    public void removeSegment(LogSegment segment) {
        editSegments(map -> map.remove(segment.number));
        segment.close();
    }

    private void editSegments(Consumer<Int2ObjectOpenHashMap<LogSegment>> editor) {
        Int2ObjectOpenHashMap<LogSegment> copy = segments.clone();
        editor.accept(copy);
        segments = copy;
    }

    /** Describes the segments that are not compacted, and returns the used size of each file. */
    public Map<Path, Integer> writeState(ByteWriter output) {
        List<LogSegment> needed = getSegments().stream()
                .filter(segment -> segment.lastNeededHorizon == Long.MAX_VALUE)
                .toList();
        view.writeState(output);
        output.writeVarint(lastNumber);
        output.writeList(needed, segment -> segment.writeState(output));
        return needed.stream().collect(Collectors.toMap(segment -> segment.path, segment -> segment.usedBytes));
    }

    /** Opens the segments that {@link #writeState} described, and returns the same result. */
    public Map<Path, Integer> readState(ByteReader input) throws IOException {
        Map<Path, Integer> files = new HashMap<>();
        view = ImageView.readState(this, input);
        lastNumber = (int) input.readVarint();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            LogSegment segment = LogSegment.readState(directory, input);
            editSegments(map -> map.put(segment.number, segment));

            files.put(segment.path, segment.usedBytes);
        }
        return files;
    }

    @Override
    public synchronized void close() {
        getSegments().forEach(LogSegment::close);
        closeLoadAppenders();
        appender.close();
    }
}
