package dev.slicerelay.ledger;

import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which keys entered and left which slices: a chain of segment files, and an open segment in memory.
 *
 * <p>One thread appends, and this object's monitor guards the state. A lost or damaged segment only shortens the
 * log, which sends the offices behind it to reconciliation.
 */
final class MembershipLog {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipLog.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("\\d{16,}-\\p{XDigit}{16}\\.log");

    private final Path directory;
    private final long storeId;
    private final LedgerOptions options;
    private final Deque<MembershipSegment> segments = new ArrayDeque<>();
    private final List<MembershipSegment.Gap> openGaps = new ArrayList<>();
    private Map<BitSet, LogPartition> openPartitions = new LinkedHashMap<>();
    private long openAfterHorizon;
    private long openBytes;
    private long lastSegmentId;
    private Position position;

    /** Opens the segments that lead up to {@code position} without a break, and deletes every other segment. */
    MembershipLog(Path directory, long storeId, Position position, LedgerOptions options) throws IOException {
        this.directory = directory;
        this.storeId = storeId;
        this.position = position;
        this.options = options;
        openAfterHorizon = position.horizon();
        Set<Path> unusedFiles;
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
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

    /** Starts the events of the batch that ends at {@code next}. */
    synchronized void beginBatch(Position next) {
        if (next.horizon() > position.horizon() + 1) {
            openGaps.add(new MembershipSegment.Gap(position.horizon(), next.horizon()));
        }
        position = next;
    }

    synchronized boolean hasPartition(BitSet recipients) {
        return openPartitions.containsKey(recipients);
    }

    /** Appends an event. The caller must not modify {@code recipients} afterwards. */
    synchronized void appendEvent(LogEvent event, BitSet recipients, long @Nullable [] subset) {
        if (openBytes >= options.segmentBytes()) {
            sealSegment(false);
        }
        LogPartition partition = openPartitions.computeIfAbsent(recipients, LogPartition::new);
        int oldSize = partition.getData().size();
        partition.appendEvent(event, subset);
        openBytes += (long) partition.getData().size()
                - oldSize
                + (oldSize == 0 ? 256 + 16L * partition.getSlots().length : 0);
    }

    /** Writes the open segment, so that the log can continue from a checkpoint at the current position. */
    synchronized void flushSegment() {
        if (position.horizon() > openAfterHorizon || openBytes > 0) {
            sealSegment(true);
        }
    }

    synchronized boolean coversHorizon(long horizon) {
        long startHorizon =
                segments.isEmpty() ? openAfterHorizon : segments.getFirst().afterHorizon();
        return horizon >= startHorizon
                && Stream.concat(segments.stream().flatMap(segment -> segment.gaps().stream()), openGaps.stream())
                        .noneMatch(gap -> gap.fromHorizon() < horizon && horizon < gap.toHorizon());
    }

    /**
     * Visits one office's events in (afterHorizon, lastHorizon] in horizon order.
     *
     * @return false if the log does not have them all; some may have been visited
     */
    boolean scanEvents(int slot, long afterHorizon, long lastHorizon, Consumer<LogEvent> consumer) {
        List<MembershipSegment> sealedSegments;
        List<LogPartition.Cursor> openCursors = new ArrayList<>();
        synchronized (this) {
            if (!coversHorizon(afterHorizon)) {
                return false;
            }
            sealedSegments = segments.stream()
                    .filter(segment -> segment.lastHorizon() > afterHorizon)
                    .toList();
            for (LogPartition partition : openPartitions.values()) {
                int rank = Arrays.binarySearch(partition.getSlots(), slot);
                if (rank >= 0) {
                    openCursors.add(new LogPartition.Cursor(
                            partition.getData().toByteArray(), partition.getSlots().length, rank));
                }
            }
        }
        for (MembershipSegment segment : sealedSegments) {
            try {

                mergeEvents(segment.openCursors(slot), afterHorizon, lastHorizon, consumer);
            } catch (IOException e) {
                LOG.warn(
                        "Cannot read log segment {}, so an office is reconciled instead: {}",
                        segment.file(),
                        e.toString());
                return false;
            }
        }
        mergeEvents(openCursors, afterHorizon, lastHorizon, consumer);
        return true;
    }

    private static void mergeEvents(
            List<LogPartition.Cursor> cursors, long afterHorizon, long lastHorizon, Consumer<LogEvent> consumer) {
        PriorityQueue<LogPartition.Cursor> queue = new PriorityQueue<>(
                Comparator.comparingLong(cursor -> cursor.getEvent().horizon()));
        cursors.stream().filter(LogPartition.Cursor::moveToNext).forEach(queue::add);
        for (LogPartition.Cursor cursor = queue.poll();
                cursor != null && cursor.getEvent().horizon() <= lastHorizon;
                cursor = queue.poll()) {
            if (cursor.getEvent().horizon() > afterHorizon) {
                consumer.accept(cursor.getEvent());
            }
            if (cursor.moveToNext()) {
                queue.add(cursor);
            }
        }
    }

    private void sealSegment(boolean complete) {
        long id = options.random().nextLong();
        Path file = directory.resolve(String.format(Locale.ROOT, "%016d-%016x.log", position.horizon(), id));
        MembershipSegment segment = new MembershipSegment(
                file,
                storeId,
                id,
                lastSegmentId,
                openAfterHorizon,
                position.horizon(),
                complete,
                position.createdMicros(),
                List.copyOf(openGaps));
        Collection<LogPartition> partitions = openPartitions.values();
        List<Path> expiredFiles = new ArrayList<>();
        long expiryMicros = position.createdMicros() - TimeUnit.MICROSECONDS.convert(options.logRetention());
        while (!segments.isEmpty() && segments.getFirst().lastMicros() < expiryMicros) {
            expiredFiles.add(segments.removeFirst().file());
        }
        writeSegment(segment, partitions, expiredFiles);
        segments.addLast(segment);
        openPartitions = new LinkedHashMap<>();
        openGaps.clear();
        openAfterHorizon = position.horizon();
        openBytes = 0;
        lastSegmentId = id;
    }

    private static void writeSegment(
            MembershipSegment segment, Collection<LogPartition> partitions, List<Path> expiredFiles) {
        try {
            for (Path file : expiredFiles) {
                Files.deleteIfExists(file);
            }
            segment.writeFile(partitions);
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
