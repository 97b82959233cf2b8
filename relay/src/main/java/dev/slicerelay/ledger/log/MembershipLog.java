package dev.slicerelay.ledger.log;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which rows entered and left which slices: a chain of segment files, and an open segment in memory. An {@link
 * OfficeHistory} reads it.
 *
 * <p>One thread appends, and this object's monitor guards the state. A lost or damaged segment only shortens the
 * log, which sends the offices behind it to reconciliation.
 */
public final class MembershipLog {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipLog.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("\\d{16,}-\\p{XDigit}{16}\\.log");

    /** A flush ends the open segment once it has this fraction of the size limit, because each file costs every reader. */
    private static final int MIN_SIZE_DIVISOR = 8;

    /** It also ends a segment that spans this fraction of the retention, so that old entries expire. */
    private static final int MAX_SPAN_DIVISOR = 64;

    private final Path directory;
    private final long storeId;
    private final Options options;
    private final Deque<MembershipSegment> segments = new ArrayDeque<>();
    private final List<MembershipSegment.Gap> openGaps = new ArrayList<>();

    /** The content of the sealed segments whose files are being written, by segment id. */
    private final Map<Long, SegmentBuffer> unwrittenBuffers = new ConcurrentHashMap<>();

    /** The files of segments that stayed open after a flush. Only a restart reads them. */
    private final List<MembershipSegment> flushedCopies = new ArrayList<>();

    private SegmentBuffer openBuffer = new SegmentBuffer();
    private long openAfterHorizon;
    private long openAfterMicros;
    private long lastSegmentId;
    private Position position;

    /**
     * The limits of a log, and the source of its segment ids.
     *
     * @param retention how far back, by the source's clock, a history can start
     */
    public record Options(Duration retention, int segmentBytes, RandomGenerator random) {}

    /** Opens the segments that lead up to {@code position} without a break, and deletes every other segment. */
    public MembershipLog(Path directory, long storeId, Position position, Options options) throws IOException {
        this.directory = directory;
        this.storeId = storeId;
        this.position = position;
        this.options = options;
        openAfterHorizon = position.horizon();
        openAfterMicros = position.createdMicros();
        Set<Path> unusedFiles;
        try (Stream<Path> files = Files.list(FileOperations.createPrivateDirectories(directory))) {
            unusedFiles = files.filter(file ->
                            SEGMENT_NAME.matcher(file.getFileName().toString()).matches())
                    .collect(Collectors.toCollection(TreeSet::new));
        }
        Map<Long, MembershipSegment> candidates = readSegments(unusedFiles, storeId);
        MembershipSegment segment = candidates.values().stream()
                .filter(candidate -> candidate.complete() && candidate.lastHorizon() == position.horizon())
                .findFirst()
                .orElse(null);
        lastSegmentId = segment == null ? 0 : segment.id();
        for (; segment != null; segment = candidates.get(segment.previousId())) {
            segments.addFirst(segment);
            unusedFiles.remove(segment.file());
        }
        for (Path file : unusedFiles) {
            Files.deleteIfExists(file);
        }
    }

    /** Starts the entries of the batch that ends at {@code next}. */
    synchronized void beginBatch(Position next) {
        if (next.horizon() > position.horizon() + 1) {
            openGaps.add(new MembershipSegment.Gap(position.horizon(), next.horizon()));
        }
        position = next;
    }

    /** Discards all entries, so that the log starts at {@code next}. The batch that ends there is not recorded. */
    void restartAt(Position next) {
        List<Path> files;
        synchronized (this) {
            files = Stream.concat(segments.stream(), flushedCopies.stream())
                    .map(MembershipSegment::file)
                    .toList();
            segments.clear();
            flushedCopies.clear();
            position = next;
            startOpenSegment(0);
        }
        try {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete a segment of the log in {}: {}", directory, e.toString());
        }
    }

    private void startOpenSegment(long previousId) {
        openBuffer = new SegmentBuffer();
        openGaps.clear();
        openAfterHorizon = position.horizon();
        openAfterMicros = position.createdMicros();
        lastSegmentId = previousId;
    }

    /** Returns the buffer for the batch's next entries. If the open segment is full, it is written first. */
    SegmentBuffer prepareBuffer() {
        if (getOpenBuffer().getByteCount() >= options.segmentBytes()) {
            sealOpenSegment(false, List.of()).run();
        }
        return getOpenBuffer();
    }

    private synchronized SegmentBuffer getOpenBuffer() {
        return openBuffer;
    }

    /**
     * Returns the task that writes the entries so far while the log is in use. After that task, the log can be opened at the
     * current position, and at {@code checkpointHorizon} if that was flushed.
     */
    public synchronized Runnable prepareFlush(long checkpointHorizon) {
        if (position.horizon() == openAfterHorizon && openBuffer.getByteCount() == 0) {
            return () -> {};
        }
        List<Path> obsoleteFiles = flushedCopies.stream()
                .filter(copy -> copy.lastHorizon() != checkpointHorizon)
                .map(MembershipSegment::file)
                .toList();
        flushedCopies.removeIf(copy -> copy.lastHorizon() != checkpointHorizon);
        if (openBuffer.getByteCount() >= options.segmentBytes() / MIN_SIZE_DIVISOR
                || position.createdMicros() - openAfterMicros >= getRetentionMicros() / MAX_SPAN_DIVISOR) {
            return sealOpenSegment(true, obsoleteFiles);
        }
        MembershipSegment copy = describeOpenSegment(true);
        SegmentBuffer buffer = openBuffer.copyBuffer();
        flushedCopies.add(copy);
        return () -> writeSegment(copy, buffer, obsoleteFiles);
    }

    private long getRetentionMicros() {
        return TimeUnit.MICROSECONDS.convert(options.retention());
    }

    private boolean coversHorizon(long horizon) {
        long startHorizon =
                segments.isEmpty() ? openAfterHorizon : segments.getFirst().afterHorizon();
        return horizon >= startHorizon
                && Stream.concat(segments.stream().flatMap(segment -> segment.gaps().stream()), openGaps.stream())
                        .noneMatch(gap -> gap.fromHorizon() < horizon && horizon < gap.toHorizon());
    }

    /**
     * Visits one office's entries in (afterHorizon, lastHorizon], in no particular order.
     *
     * @return false if {@code visitor} ended the scan, or the log does not have all entries
     */
    boolean scanEntries(int slot, long afterHorizon, long lastHorizon, LogEntry.Visitor visitor) {
        return slot != Slices.NOT_FOUND
                && scanEntries(RoaringBitmap.bitmapOf(slot), afterHorizon, lastHorizon, visitor);
    }

    /** As {@link #scanEntries(int, long, long, LogEntry.Visitor)}, for the entries that concern any of {@code slots}. */
    boolean scanEntries(RoaringBitmap slots, long afterHorizon, long lastHorizon, LogEntry.Visitor visitor) {
        List<MembershipSegment> sealedSegments;
        SegmentBuffer lastBuffer;
        synchronized (this) {
            if (!coversHorizon(afterHorizon)) {
                return false;
            }
            sealedSegments = segments.stream()
                    .filter(segment -> segment.lastHorizon() > afterHorizon)
                    .toList();
            lastBuffer = openBuffer;
        }
        LogEntry.Visitor filter = (entry, source) ->
                entry.horizon() <= afterHorizon || entry.horizon() > lastHorizon || visitor.visitEntry(entry, source);
        Path file = directory;
        try {
            for (MembershipSegment segment : sealedSegments) {
                file = segment.file();
                SegmentBuffer buffer = unwrittenBuffers.get(segment.id());
                if (!(buffer == null ? segment.scanEntries(slots, filter) : buffer.scanEntries(slots, filter))) {
                    return false;
                }
            }
            return lastBuffer.scanEntries(slots, filter);
        } catch (IOException e) {
            LOG.warn("Cannot read log segment {}, so an office is reconciled instead: {}", file, e.toString());
            return false;
        }
    }

    private MembershipSegment describeOpenSegment(boolean complete) {
        long id = options.random().nextLong();
        Path file = directory.resolve(String.format(Locale.ROOT, "%016d-%016x.log", position.horizon(), id));
        return new MembershipSegment(
                file,
                storeId,
                id,
                lastSegmentId,
                openAfterHorizon,
                position.horizon(),
                complete,
                position.createdMicros(),
                List.copyOf(openGaps));
    }

    private synchronized Runnable sealOpenSegment(boolean complete, List<Path> obsoleteFiles) {
        MembershipSegment segment = describeOpenSegment(complete);
        long id = segment.id();
        SegmentBuffer buffer = openBuffer;
        List<Path> expiredFiles = new ArrayList<>(obsoleteFiles);
        long expiryMicros = position.createdMicros() - getRetentionMicros();
        while (!segments.isEmpty() && segments.getFirst().lastMicros() < expiryMicros) {
            expiredFiles.add(segments.removeFirst().file());
        }
        unwrittenBuffers.put(id, buffer);
        segments.addLast(segment);
        startOpenSegment(id);
        return () -> {
            writeSegment(segment, buffer, expiredFiles);
            unwrittenBuffers.remove(id);
        };
    }

    private void writeSegment(MembershipSegment segment, SegmentBuffer buffer, List<Path> expiredFiles) {
        try {
            for (Path file : expiredFiles) {
                Files.deleteIfExists(file);
            }
            FileOperations.createPrivateDirectories(directory);
            segment.writeFile(buffer);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write log segment {}, so offices behind it will be reconciled: {}",
                    segment.file(),
                    e.toString());
        }
    }

    private static Map<Long, MembershipSegment> readSegments(Collection<Path> files, long storeId) {
        Map<Long, MembershipSegment> segmentsById = new LinkedHashMap<>();
        for (Path file : files) {
            try {
                MembershipSegment segment = MembershipSegment.readFile(file);
                if (segment.storeId() == storeId) {
                    segmentsById.put(segment.id(), segment);
                }
            } catch (IOException e) {
                LOG.info("Discarding unreadable log segment {}: {}", file, e.toString());
            }
        }
        return segmentsById;
    }
}
