package dev.slicerelay.office.apply.sqlite.storage;

import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves the next checkpoint for this process. By default an application checkpoints a WAL of 1,000 pages within its next commit,
 * but skips that if SQLite's checkpoint lock is taken. The reservation affects only speed, so a failure is ignored. Thread-safe.
 */
final class CheckpointLock {
    /** Only an office's own process sets this. In an embedding one, a release would also unlock the application's running checkpoint. */
    static final String ENABLING_PROPERTY = "slicerelay.reservesCheckpoints";

    /** A renewal may shorten a lease. */
    private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointLock.class);

    private final boolean isEnabled = Boolean.getBoolean(ENABLING_PROPERTY);
    private final DatabaseFiles files;
    private @Nullable FileLock lock;
    /** Empty if the lock is held until {@link #releaseLock}. */
    private OptionalLong leaseEndNanos = OptionalLong.empty();

    private boolean isExpiryScheduled;

    CheckpointLock(DatabaseFiles files) {
        this.files = files;
    }

    /** Does nothing while another process is checkpointing, or the {@link WriteLock} has the lock. */
    synchronized void tryAcquireLock() {
        leaseEndNanos = OptionalLong.empty();
        try {
            if (isEnabled && lock == null) {
                lock = files.getWalIndex().tryLockCheckpoints();
            }
        } catch (IOException | OverlappingFileLockException e) {
            LOG.debug("Cannot take the checkpoint lock of {}", files.getPath(), e);
        }
    }

    /** Like {@link #tryAcquireLock}, but the lock expires unless this call is repeated within {@code duration}. */
    synchronized void tryAcquireLease(Duration duration) {
        tryAcquireLock();
        leaseEndNanos = OptionalLong.of(System.nanoTime() + duration.toNanos());
        if (!isExpiryScheduled) {
            checkExpiry();
        }
    }

    private synchronized void checkExpiry() {
        isExpiryScheduled = false;
        if (lock == null || leaseEndNanos.isEmpty()) {
            return;
        }
        long remainingNanos = leaseEndNanos.getAsLong() - System.nanoTime();
        if (remainingNanos > 0) {
            isExpiryScheduled = true;
            CompletableFuture.delayedExecutor(
                            Math.min(remainingNanos, MAX_CHECK_INTERVAL_NANOS), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::checkExpiry);
        } else {
            releaseLock();
        }
    }

    synchronized void releaseLock() {
        try (FileLock _ = lock) {
            lock = null;
        } catch (IOException e) {
            LOG.debug("Cannot release the checkpoint lock of {}", files.getPath(), e);
        }
    }
}
