package dev.slicerelay.store.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.rows.LogAppender.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The append-only log of row versions. A segment holds either records, each of which is one version that a batch wrote, or {@link
 * PackedBlock}s. Reads are lock-free, appends and the accounting of live bytes are thread-safe, and the other methods belong to the
 * writer thread.
 */
public final class ImageLog implements AutoCloseable {
    public static final String FILE_PREFIX = "images-";

    private static final int MIN_SEGMENT_BYTES = 64 << 10;
    private static final int CACHE_BITS = 9;
    private static final int FRAMES_PER_DISK_CHECK = 16;
    private static final int PREFETCHED_BYTES = 2 << 10;
    private static final int MAX_JOINED_GAP_BYTES = 8 << 10;

    final BlockFormats formats = new BlockFormats();

    private final Path directory;

    /** The writer thread's appender. This object's monitor guards it, because a reader may flush it. */
    private final LogAppender appender = createAppender(false);

    // The appenders of the load and of compaction.
    private final Deque<LogAppender> idleRecordAppenders = new ConcurrentLinkedDeque<>();
    private final Deque<LogAppender> idleBlockAppenders = new ConcurrentLinkedDeque<>();

    /** Recently read blocks by the hash of their address. Threads may race, because an element has only final fields. */
    private final @Nullable CachedBlock[] cache = new CachedBlock[1 << CACHE_BITS];

    /** Copied on write. */
    private volatile Int2ObjectOpenHashMap<LogSegment> segments = new Int2ObjectOpenHashMap<>();

    /** The segments whose {@link LogSegment#maxChangedHorizon} is not set. This object's monitor guards it. */
    private final List<LogSegment> unsealedSegments = new ArrayList<>();

    /** The address of the first record that {@link #appender} buffers. */
    private volatile long bufferedAddress = Long.MAX_VALUE;

    private volatile @Nullable MalformedDataException damage;
    private volatile ImageView view = new ImageView(this);

    /** Describes the last {@link #prefetchImages} of any thread. */
    private volatile boolean hasWaitedForDisk;

    private int lastNumber;
    private long discardedBytes;

    private record CachedBlock(long address, PackedBlock block) {}

    public ImageLog(Path directory) {
        this.directory = directory;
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

    /** Returns the size of the record or block at {@code address}. */
    int getFrameBytes(long address) {
        try {
            return getSegment(address).getFrameBytes(Addresses.getFrameOffset(address));
        } catch (InternalError | MalformedDataException e) {
            throw recordDamage(new MalformedDataException(
                    "cannot read the length at image address 0x" + Long.toHexString(address), e));
        }
    }

    /** Implements {@link RowImages#prefetchImages}. Once a load of this call or the last has waited for the disk, it requests the remaining frames together. */
    void prefetchImages(long[] addresses) {
        // The look-ups have a loop of their own, because their mispredicted branches would serialize the loads.
        @Nullable LogSegment[] owners = new LogSegment[addresses.length];
        int[] offsets = new int[addresses.length];
        int frameCount = 0;
        long previous = RowImages.ABSENT;
        for (long address : addresses) {
            if (Addresses.getBlockAddress(address) != previous) {
                previous = Addresses.getBlockAddress(address);
                owners[frameCount] = segments.get(Addresses.getSegmentNumber(address));
                offsets[frameCount] = Addresses.getFrameOffset(address);
                frameCount += owners[frameCount] == null ? 0 : 1;
            }
        }
        try {
            boolean hasStartedReads = hasWaitedForDisk && frameCount > 1;
            boolean hasWaited = false;
            if (hasStartedReads) {
                startReads(owners, offsets, 0, frameCount);
            }
            for (int start = 0; start < frameCount; start += FRAMES_PER_DISK_CHECK) {
                int end = Math.min(frameCount, start + FRAMES_PER_DISK_CHECK);
                long startNanos = System.nanoTime();
                for (int frame = start; frame < end; frame++) {
                    addresses[frame] = requireNonNull(owners[frame]).prefetchFrame(offsets[frame]);
                }
                hasWaited |= System.nanoTime() - startNanos > 4 * LogSegment.MIN_DISK_READ_NANOS;
                if (hasWaited && !hasStartedReads) {
                    hasStartedReads = true;
                    startReads(owners, offsets, end, frameCount);
                }
            }
            if (frameCount > 1 && hasWaited != hasWaitedForDisk) {
                hasWaitedForDisk = hasWaited;
            }
        } catch (InternalError e) {
            throw recordDamage(new MalformedDataException("cannot read the image log in " + directory, e));
        }
    }

    /** Requests nearby ascending frames in one read. */
    private static void startReads(@Nullable LogSegment[] owners, int[] offsets, int fromFrame, int toFrame) {
        for (int frame = fromFrame; frame < toFrame; frame++) {
            int first = frame;
            while (frame + 1 < toFrame
                    && requireNonNull(owners[frame + 1]).number == requireNonNull(owners[first]).number
                    && Integer.compareUnsigned(offsets[frame + 1] - offsets[frame], MAX_JOINED_GAP_BYTES) <= 0) {
                frame++;
            }
            requireNonNull(owners[first]).startRead(offsets[first], offsets[frame] - offsets[first] + PREFETCHED_BYTES);
        }
    }

    /** Returns the version at {@code address}, which may be in a block. */
    LogRecord readRecord(long address) {
        if (!Addresses.isInBlock(address)) {
            return LogRecord.readFrom(new ByteReader(readFrame(address, 0)));
        }
        PackedBlock block = readBlock(address);
        int rank = block.getRank(Addresses.getGroupOffset(address));
        return new LogRecord(
                block.getFormat().getOwner(),
                block.getFormat().getLayoutVersion(),
                block.getRowId(Addresses.getGroupOffset(address)),
                block.getChangedHorizon(rank),
                block.getCreatedHorizon(rank),
                block.readImage(rank));
    }

    /** Returns the block that has the version at {@code address}. */
    PackedBlock readBlock(long address) {
        long blockAddress = Addresses.getBlockAddress(address);
        int slot = (int) ((blockAddress * 0x9E3779B97F4A7C15L) >>> -CACHE_BITS);
        CachedBlock cached = cache[slot];
        if (cached == null || cached.address() != blockAddress) {
            cached = new CachedBlock(blockAddress, readUncachedBlock(address));
            cache[slot] = cached;
        }
        return cached.block();
    }

    /** As {@link #readBlock}, for a reader that will not need the block again. */
    PackedBlock readUncachedBlock(long address) {
        return new PackedBlock(readFrame(address, PackedBlock.PADDING_BYTES), formats::getFormat);
    }

    /** Returns the verified bytes of the record or block at {@code address}, followed by {@code paddingBytes}. */
    byte[] readFrame(long address, int paddingBytes) {
        LogSegment segment = getSegment(address);
        int offset = Addresses.getFrameOffset(address);
        try {
            if (segment.holdsBlocks) {
                segment.readAhead(offset);
            }
            return segment.readFrame(offset, paddingBytes);
        } catch (InternalError e) {
            // The JVM reports an I/O error or a truncated file under a mapping in this way.
            throw recordDamage(new MalformedDataException("cannot read offset " + offset + " of " + segment.path, e));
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
        LogSegment segment = findSegment(address);
        if (address >= bufferedAddress && Addresses.getFrameOffset(address) >= segment.writtenBytes) {
            flushBuffer();
        }
        return segment;
    }

    private LogSegment findSegment(long address) {
        LogSegment segment = segments.get(Addresses.getSegmentNumber(address));
        if (segment == null) {
            throw new IllegalStateException("image address 0x" + Long.toHexString(address) + " is absent or released");
        }
        return segment;
    }

    /** Appends a live record. */
    synchronized long appendRecord(LogRecord record) {
        Frame frame = appender.appendRecord(record);
        if (bufferedAddress == Long.MAX_VALUE) {
            bufferedAddress = frame.address();
        }
        addLiveFrame(frame);
        return frame.address();
    }

    /** Writes encoded blocks or records, which are not live yet. Concurrent calls write distinct segments. */
    List<Frame> writeFrames(boolean areBlocks, List<byte[]> bodies) {
        Deque<LogAppender> idleAppenders = areBlocks ? idleBlockAppenders : idleRecordAppenders;
        LogAppender borrowed = Objects.requireNonNullElseGet(idleAppenders.poll(), () -> createAppender(areBlocks));
        try {
            List<Frame> frames = bodies.stream().map(borrowed::appendBytes).toList();
            borrowed.flushBuffer();
            return frames;
        } finally {
            idleAppenders.push(borrowed);
        }
    }

    private LogAppender createAppender(boolean holdsBlocks) {
        return new LogAppender(minCapacity -> createSegment(holdsBlocks, minCapacity));
    }

    /** Closes the files that {@link #writeFrames} wrote. No call of it may be running. */
    public void closeIdleAppenders() {
        for (Deque<LogAppender> idleAppenders : List.of(idleRecordAppenders, idleBlockAppenders)) {
            while (!idleAppenders.isEmpty()) {
                idleAppenders.pop().close();
            }
        }
    }

    /** Lets compaction reach every segment so far. No call of {@link #writeFrames} may be running. */
    synchronized void closeAllSegments() {
        flushBuffer();
        appender.finishSegment();
        closeIdleAppenders();
    }

    public synchronized void flushBuffer() {
        appender.flushBuffer();
        bufferedAddress = Long.MAX_VALUE;
    }

    private synchronized LogSegment createSegment(boolean holdsBlocks, int minCapacity) {
        int capacity = Math.max(
                minCapacity, Math.clamp(computeLiveBytes() / 32, MIN_SEGMENT_BYTES, Addresses.MAX_SEGMENT_BYTES));
        try {
            LogSegment segment = LogSegment.createFile(directory, ++lastNumber, holdsBlocks, capacity);
            addSegment(segment);
            return segment;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create an image log segment in " + directory, e);
        }
    }

    private synchronized void addSegment(LogSegment segment) {
        editSegments(map -> map.put(segment.number, segment));
        unsealedSegments.add(segment);
    }

    /** States that no version was written after {@code horizon}, which then holds for each closed segment for good. */
    public synchronized void sealSegments(long horizon) {
        for (Iterator<LogSegment> unsealed = unsealedSegments.iterator(); unsealed.hasNext(); ) {
            LogSegment segment = unsealed.next();
            if (!segment.isOpen) {
                segment.maxChangedHorizon = horizon;
                unsealed.remove();
            }
        }
    }

    /** Implements {@link RowImages#mayHaveChangedAfter}. */
    boolean mayHaveChangedAfter(long address, long horizon) {
        return findSegment(address).maxChangedHorizon > horizon;
    }

    /** Accounts for a frame to which an index starts to point. */
    synchronized void addLiveFrame(Frame frame) {
        findSegment(frame.address()).liveBytes += frame.byteCount();
    }

    /** Accounts for a frame to which an index stops pointing. */
    synchronized void discardFrame(Frame frame) {
        findSegment(frame.address()).liveBytes -= frame.byteCount();
        discardedBytes += frame.byteCount();
    }

    Frame getFrame(long address) {
        return new Frame(address, getFrameBytes(address));
    }

    /** Returns the size of the frames to which an index points. It is approximate during a load. */
    public long computeLiveBytes() {
        return getSegments().stream().mapToLong(segment -> segment.liveBytes).sum();
    }

    /** Returns the size of all frames that became garbage since the log was opened. */
    long getDiscardedBytes() {
        return discardedBytes;
    }

    Collection<LogSegment> getSegments() {
        return segments.values();
    }

    /** Unmaps a segment and leaves its file. */
    void removeSegment(LogSegment segment) {
        editSegments(map -> map.remove(segment.number));
        segment.close();
    }

    private synchronized void editSegments(Consumer<Int2ObjectOpenHashMap<LogSegment>> editor) {
        Int2ObjectOpenHashMap<LogSegment> copy = segments.clone();
        editor.accept(copy);
        segments = copy;
    }

    /** Describes the segments that are not compacted and the formats of the indexes that exist, and returns the used size of each file. */
    public synchronized Map<Path, Integer> writeState(ByteWriter output, IntPredicate hasIndex) {
        List<LogSegment> needed = getSegments().stream()
                .filter(segment -> segment.lastNeededHorizon == Long.MAX_VALUE && segment.writtenBytes > 0)
                .toList();
        Map<Path, Integer> files = new HashMap<>();
        view.writeState(output);
        formats.writeState(output, hasIndex);
        output.writeVarint(lastNumber);
        output.writeList(needed, segment -> files.put(segment.path, segment.writeState(output)));
        return files;
    }

    /** Opens the segments that {@link #writeState} described, and returns the same result. */
    public Map<Path, Integer> readState(ByteReader input) throws IOException {
        Map<Path, Integer> files = new HashMap<>();
        view = ImageView.readState(this, input);
        formats.readState(input);
        lastNumber = (int) input.readVarint();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            LogSegment segment = LogSegment.readState(directory, input);
            addSegment(segment);
            files.put(segment.path, segment.writtenBytes);
        }
        return files;
    }

    @Override
    public synchronized void close() {
        getSegments().forEach(LogSegment::close);
        Arrays.fill(cache, null);
        closeIdleAppenders();
        appender.close();
    }
}
