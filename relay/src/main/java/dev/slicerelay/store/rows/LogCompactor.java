package dev.slicerelay.store.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the image log at about 1.5 times its live size, by moving the live records out of the emptiest segment a few at
 * a time. That segment is at least one third garbage, so scanning four bytes for each discarded byte keeps up.
 */
public final class LogCompactor {
    private static final int SCAN_FACTOR = 4;
    private static final int MIN_STEP_BYTES = 128 << 10;

    private final ImageLog log;
    private final IntFunction<@Nullable KeyIndex> indexesByOwner;
    private final Deque<LogSegment> compactedSegments = new ArrayDeque<>();
    private final List<Path> releasedFiles = new ArrayList<>();
    private @Nullable LogSegment segment;
    private int offset;
    private long scannedBytes;

    public LogCompactor(ImageLog log, IntFunction<@Nullable KeyIndex> indexesByOwner) {
        this.log = log;
        this.indexesByOwner = indexesByOwner;
    }

    /** Does a part of the outstanding work, so that a large batch is paid for over several commits. */
    public void runStep(long horizon) {
        long outstandingBytes = SCAN_FACTOR * log.getDiscardedBytes() - scannedBytes;
        if (outstandingBytes < MIN_STEP_BYTES) {
            return;
        }
        long scanLimit = scannedBytes + Math.max(MIN_STEP_BYTES, outstandingBytes / 8);
        while (scannedBytes < scanLimit) {
            if (segment == null) {
                segment = chooseSegment();
                offset = 0;
            }
            if (segment == null) {
                scannedBytes = SCAN_FACTOR * log.getDiscardedBytes();
                return;
            }
            long discardedBefore = log.getDiscardedBytes();
            long address = ImageLog.toAddress(segment, offset);
            LogRecord record = log.readRecord(address);
            KeyIndex index = indexesByOwner.apply(record.owner());
            if (index != null) {
                index.relocateRecord(address, record);
            }
            int frameBytes = segment.getFrameBytes(offset);
            offset += frameBytes;
            // The copy that a relocation leaves behind creates no further work.
            long relocationCredit = SCAN_FACTOR * (log.getDiscardedBytes() - discardedBefore);
            scannedBytes += frameBytes + relocationCredit;
            scanLimit += relocationCredit;
            if (offset == segment.usedBytes) {
                segment.lastNeededHorizon = horizon;
                compactedSegments.add(segment);
                segment = null;
            }
        }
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

    private @Nullable LogSegment chooseSegment() {
        List<LogSegment> candidates = log.getSegments().stream()
                .filter(candidate -> candidate.lastNeededHorizon == Long.MAX_VALUE && !log.isActive(candidate))
                .toList();
        long garbageBytes = candidates.stream()
                .mapToLong(candidate -> candidate.usedBytes - candidate.liveBytes)
                .sum();
        if (candidates.isEmpty() || garbageBytes <= log.computeLiveBytes() / 2) {
            return null;
        }
        return Collections.min(
                candidates,
                Comparator.comparingDouble(candidate -> (double) candidate.liveBytes / candidate.usedBytes));
    }
}
