package dev.slicerelay.store.rows;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Packs the groups whose rows have changed into new blocks, and keeps the log's garbage at about a fifth of its live size by copying the
 * live frames out of the emptiest segments.
 *
 * <p>One {@link CompactionJob} at a time does the I/O. A job lists a segment's frames, the writer thread selects the live ones, and the
 * next job copies them. A segment is marked as compacted only between two jobs, so no job holds an address in a released one. The writer
 * thread owns this object.
 */
public final class LogCompactor implements AutoCloseable {
    private static final int LIVE_BYTES_PER_GARBAGE_BYTE = 5;
    private static final int MAX_REWRITE_COUNT = 1 << 14;
    private static final int MIN_SCANNED_BYTES = 256 << 10;
    private static final int MIN_ERASED_BYTES = 4 << 20;
    private static final int MAX_SCANNED_BYTES = 128 << 20;

    /** The garbage is measured again when this much more has accrued, or a thousandth of the live size. */
    private static final int MIN_CHECK_INTERVAL_BYTES = 16 << 10;

    /** The writer waits for compaction when the excess garbage is above this and above half of the live size. */
    private static final long MIN_BLOCKING_BYTES = 256 << 20;

    /** Copying pauses while the compacted segments that are not released have needed this much of it, and a fifth of the live size. */
    private static final long MIN_UNRELEASED_COPY_BYTES = 1 << 20;

    private final ImageLog log;
    private final Map<Integer, KeyIndex> indexesByOwner;
    private final Executor executor;

    /** The segments that jobs have begun to list, with the offset at which they continue. */
    private final Map<LogSegment, Integer> scanOffsets = new LinkedHashMap<>();

    private final Deque<LogSegment> compactedSegments = new ArrayDeque<>();
    private final List<Path> releasedFiles = new ArrayList<>();
    private @Nullable CompactionJob job;
    private @Nullable Erasure erasure;
    private long nextCheckBytes;

    /** {@code indexesByOwner} is a view of the store's indexes. */
    public LogCompactor(ImageLog log, Map<Integer, KeyIndex> indexesByOwner, Executor executor) {
        this.log = log;
        this.indexesByOwner = indexesByOwner;
        this.executor = executor;
    }

    /**
     * Installs the results of a finished job, and starts the next. No batch may have applied a write since the commit at {@code horizon}.
     *
     * @param writeLock excludes the readers of the indexes
     */
    public void runStep(long horizon, Lock writeLock) {
        CompactionJob next = new CompactionJob(log);
        CompactionJob previous = job;
        if (previous != null) {
            if (!previous.isDone() && computeExcessBytes() < Math.max(MIN_BLOCKING_BYTES, log.computeLiveBytes() / 2)) {
                return;
            }
            previous.run();
            previous.requireSuccess();
            installResults(previous, writeLock);
            previous.emptiedSegments.forEach(segment -> markCompacted(segment, horizon));
            previous.scans.forEach(scan -> selectLiveFrames(scan, next));
        }
        if (erasure != null) {
            erasure.planJob(log, indexesByOwner, next, MAX_REWRITE_COUNT)
                    .forEach(segment -> scanOffsets.putIfAbsent(segment, 0));
        }
        if (erasure == null || !erasure.isPacking()) {
            for (KeyIndex index : indexesByOwner.values()) {
                index.addRewrites(next.rewrites, MAX_REWRITE_COUNT - next.rewrites.size());
            }
        }
        if (!scanOffsets.isEmpty() || log.getDiscardedBytes() >= nextCheckBytes) {
            addScans(next);
        }
        job = next.isEmpty() ? null : next;
        if (job != null) {
            executor.execute(next);
        }
    }

    /** Makes the next steps remove every version that is garbage now. */
    public void startErasure() {
        erasure = new Erasure();
    }

    /** Returns whether the erasure waits only for the release of its segments, and for a checkpoint without them. */
    public boolean isErasureCompacted() {
        return requireNonNull(erasure).isCompacted();
    }

    /** Ends the erasure, or returns false if one of its files still exists. */
    public boolean tryFinishErasure() {
        if (requireNonNull(erasure).isComplete()) {
            erasure = null;
        }
        return erasure == null;
    }

    private void installResults(CompactionJob finished, Lock writeLock) {
        if (finished.rewrites.isEmpty() && finished.moves.isEmpty()) {
            return;
        }
        writeLock.lock();
        try {
            for (GroupRewrite rewrite : finished.rewrites) {
                KeyIndex index = indexesByOwner.get(rewrite.layout.owner());
                if (index != null) {
                    boolean _ = rewrite.tryInstallBlock(index.locations);
                }
            }
            finished.moves.forEach(this::installCopy);
        } finally {
            writeLock.unlock();
        }
    }

    private void installCopy(CompactionJob.OwnedFrame frame) {
        KeyIndex index = indexesByOwner.get(frame.owner);
        if (index != null && !Addresses.isInBlock(frame.address)) {
            index.locations.replaceRecord(frame.item, frame.address, requireNonNull(frame.copy));
        } else if (index != null && index.locations.getBlockAddress(frame.item) == frame.address) {
            index.locations.replaceBlock(frame.item, frame.copy);
        }
    }

    private void markCompacted(LogSegment segment, long horizon) {
        if (segment.liveBytes != 0) {
            throw new IllegalStateException(
                    segment.path + " has " + segment.liveBytes + " live bytes after its compaction, expected 0");
        }
        segment.lastNeededHorizon = horizon;
        compactedSegments.add(segment);
        scanOffsets.remove(segment);
        nextCheckBytes = 0;
    }

    /** Between batches, a frame that is garbage never becomes live again. */
    private void selectLiveFrames(CompactionJob.Scan scan, CompactionJob next) {
        for (int element = 0; element < scan.frames.size(); element += 2) {
            long address = scan.frames.getLong(element);
            int owner = (int) (scan.frames.getLong(element + 1) >>> 32);
            int item = (int) scan.frames.getLong(element + 1);
            KeyIndex index = indexesByOwner.get(owner);
            if (index != null
                    && address
                            == (scan.segment.holdsBlocks
                                    ? index.locations.getBlockAddress(item)
                                    : index.locations.getEntry(item) & RowLocations.ADDRESS_MASK)) {
                next.moves.add(new CompactionJob.OwnedFrame(address, owner, item));
            }
        }
        scanOffsets.put(scan.segment, scan.offset);
    }

    /** Continues the begun segments, and begins the emptiest others while the garbage outside the begun ones is too much. */
    private void addScans(CompactionJob next) {
        nextCheckBytes = log.getDiscardedBytes() + Math.max(MIN_CHECK_INTERVAL_BYTES, log.computeLiveBytes() / 1024);
        long excessBytes = computeExcessBytes();
        long budget =
                Math.clamp(excessBytes / 2, erasure == null ? MIN_SCANNED_BYTES : MIN_ERASED_BYTES, MAX_SCANNED_BYTES);
        for (LogSegment segment : List.copyOf(scanOffsets.keySet())) {
            budget -= addScan(segment, budget, next);
            excessBytes -= getGarbageBytes(segment);
        }
        Iterator<LogSegment> emptiestFirst = listClosedSegments()
                .filter(segment -> !scanOffsets.containsKey(segment))
                .sorted(Comparator.comparingDouble(segment -> (double) segment.liveBytes / segment.writtenBytes))
                .toList()
                .iterator();
        // A slow transfer keeps the compacted segments, and copies then only add to the files.
        long copyBudget = Math.max(MIN_UNRELEASED_COPY_BYTES, log.computeLiveBytes() / LIVE_BYTES_PER_GARBAGE_BYTE)
                - Stream.concat(compactedSegments.stream(), scanOffsets.keySet().stream())
                        .mapToLong(segment -> segment.copiedBytes)
                        .sum();
        while (excessBytes > 0 && budget > 0 && copyBudget > 0 && emptiestFirst.hasNext()) {
            LogSegment segment = emptiestFirst.next();
            segment.copiedBytes = segment.liveBytes;
            copyBudget -= segment.copiedBytes;
            budget -= addScan(segment, budget, next);
            excessBytes -= getGarbageBytes(segment);
        }
    }

    /** Returns the cost of the scan. A byte of records costs four, because they are many. */
    private long addScan(LogSegment segment, long budget, CompactionJob next) {
        int offset = scanOffsets.computeIfAbsent(segment, _ -> 0);
        if (offset == segment.writtenBytes || segment.liveBytes == 0) {
            next.emptiedSegments.add(segment);
            return 0;
        }
        int byteCost = segment.holdsBlocks ? 1 : 4;
        int byteCount = Math.clamp(budget / byteCost, 0, segment.writtenBytes - offset);
        if (byteCount > 0) {
            next.scans.add(new CompactionJob.Scan(segment, offset, offset + byteCount));
        }
        return (long) byteCost * byteCount;
    }

    private long computeExcessBytes() {
        return listClosedSegments().mapToLong(LogCompactor::getGarbageBytes).sum()
                - log.computeLiveBytes() / LIVE_BYTES_PER_GARBAGE_BYTE;
    }

    private Stream<LogSegment> listClosedSegments() {
        return log.getSegments().stream()
                .filter(segment -> !segment.isOpen && segment.lastNeededHorizon == Long.MAX_VALUE);
    }

    private static long getGarbageBytes(LogSegment segment) {
        return segment.writtenBytes - segment.liveBytes;
    }

    /** Unmaps the compacted segments that are needed only before {@code imageHorizon}, and deletes those that no checkpoint has. */
    public void releaseSegments(long imageHorizon, Predicate<Path> isInCheckpoint) {
        // Unmapping and deleting a segment take milliseconds, so a backlog is spread over several calls.
        for (int budget = 1 + compactedSegments.size() / 8; budget > 0; budget--) {
            if (compactedSegments.isEmpty() || compactedSegments.getFirst().lastNeededHorizon >= imageHorizon) {
                break;
            }
            releasedFiles.add(compactedSegments.getFirst().path);
            log.removeSegment(compactedSegments.removeFirst());
            nextCheckBytes = 0;
        }
        int budget = 1 + releasedFiles.size() / 8;
        for (Iterator<Path> files = releasedFiles.iterator(); files.hasNext() && budget > 0; ) {
            Path file = files.next();
            if (!isInCheckpoint.test(file)) {
                try {
                    Files.deleteIfExists(file);
                } catch (IOException e) {
                    throw new UncheckedIOException("cannot delete " + file, e);
                }
                files.remove();
                budget--;
            }
        }
    }

    /** Cancels a running job, and waits until it has stopped using the log. */
    @Override
    public void close() {
        if (job != null) {
            job.cancel();
        }
    }
}
