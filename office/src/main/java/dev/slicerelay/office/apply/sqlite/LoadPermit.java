package dev.slicerelay.office.apply.sqlite;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A semaphore among the office processes of one user on one machine, which admits two large inserts per core.
 *
 * <p>A large delivery first computes, and then flushes its WAL. If many offices get one together and share the cores
 * evenly, the disk is idle until all have computed, and the cores are idle afterwards. Taking turns overlaps one office's
 * flush with the next one's computation, and keeps run queues short for live deliveries.
 *
 * <p>A permit is a lock on one byte of a file, so a crash releases it. It affects only speed. Not thread-safe.
 */
final class LoadPermit {
    private static final Logger LOG = LoggerFactory.getLogger(LoadPermit.class);
    private static final int MIN_ROW_COUNT = 10_000;
    private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Path file;
    private final int permitCount;
    private final Duration stallTimeout;
    private long rowCount;
    private @Nullable FileChannel channel;

    LoadPermit() {
        this(
                Path.of(
                        System.getProperty("java.io.tmpdir"),
                        "slicerelay-"
                                + Integer.toHexString(
                                        System.getProperty("user.name").hashCode()) + ".lock"),
                2 * Runtime.getRuntime().availableProcessors(),
                Duration.ofSeconds(10));
    }

    /** An office continues without a permit when no office has acquired one for {@code stallTimeout}. */
    LoadPermit(Path file, int permitCount, Duration stallTimeout) {
        this.file = file;
        this.permitCount = permitCount;
        this.stallTimeout = stallTimeout;
    }

    /** Counts rows that the transaction is about to insert, and waits for a permit when they first make it large. */
    void admitRows(int count) {
        rowCount += count;
        if (rowCount < MIN_ROW_COUNT || rowCount - count >= MIN_ROW_COUNT) {
            return;
        }
        try {
            channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
            awaitPermit(channel);
        } catch (IOException e) {
            LOG.debug("Continuing without a permit from {}", file, e);
        }
    }

    /** Ends the computation of a transaction. */
    void releasePermit() {
        rowCount = 0;
        try (FileChannel _ = channel) {
            channel = null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void awaitPermit(FileChannel locks) throws IOException {
        FileTime lastAcquisition = null;
        long deadlineNanos = 0;
        while (!tryAcquirePermit(locks)) {
            FileTime acquisition = Files.getLastModifiedTime(file);
            if (!acquisition.equals(lastAcquisition)) {
                lastAcquisition = acquisition;
                deadlineNanos = System.nanoTime() + stallTimeout.toNanos();
            } else if (System.nanoTime() - deadlineNanos >= 0) {
                return;
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_POLL_INTERVAL_NANOS));
        }
        // Sets the modification time. Files.setLastModifiedTime would open and close the file, which releases the lock.
        locks.write(ByteBuffer.allocate(1), permitCount);
    }

    private boolean tryAcquirePermit(FileChannel locks) throws IOException {
        for (int permit = 0; permit < permitCount; permit++) {
            try {
                if (locks.tryLock(permit, 1, false) != null) {
                    return true;
                }
            } catch (OverlappingFileLockException e) {
                LOG.trace("Another office in this process has permit {}", permit);
            }
        }
        return false;
    }
}
