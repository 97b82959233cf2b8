package dev.slicerelay.store;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the image log at about 1.5 times its live size, by moving the live records out of the emptiest segment a few at
 * a time. That segment is at least one third garbage, so scanning four bytes for each discarded byte keeps up.
 */
final class LogCompactor {
    private static final int SCAN_FACTOR = 4;
    private static final int MIN_STEP_BYTES = 128 << 10;

    private final ImageLog log;
    private final RegionDirectory regions;
    private @Nullable LogSegment segment;
    private int offset;
    private long scannedBytes;

    LogCompactor(ImageLog log, RegionDirectory regions) {
        this.log = log;
        this.regions = regions;
    }

    /** Does a part of the outstanding work, so that a large batch is paid for over several commits. */
    void runStep(Consumer<LogSegment> compactedConsumer) {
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
            KeyIndex index = regions.findIndex(record.owner());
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
                compactedConsumer.accept(segment);
                segment = null;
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
