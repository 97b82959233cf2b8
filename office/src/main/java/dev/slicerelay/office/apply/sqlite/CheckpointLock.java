package dev.slicerelay.office.apply.sqlite;

import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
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

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointLock.class);

    private final boolean isEnabled = Boolean.getBoolean(ENABLING_PROPERTY);
    private final DatabaseFiles files;
    private @Nullable FileLock lock;

    CheckpointLock(DatabaseFiles files) {
        this.files = files;
    }

    /** Does nothing while another process is checkpointing, or the {@link WriteLock} has the lock. */
    synchronized void tryAcquireLock() {
        try {
            if (isEnabled && lock == null) {
                lock = files.getWalIndex().tryLockCheckpoints();
            }
        } catch (IOException | OverlappingFileLockException e) {
            LOG.debug("Cannot take the checkpoint lock of {}", files.getPath(), e);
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
