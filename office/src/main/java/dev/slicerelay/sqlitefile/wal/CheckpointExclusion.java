package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.sqlitefile.ConflictException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * SQLite's checkpoint lock. While it is held, no connection of any process writes or truncates the database file. After one more
 * commit, the WAL cannot restart either, since that needs all frames to be checkpointed. Thread-safe.
 *
 * <p>A recovery of the wal-index needs the lock too, and every connection waits for one if a writer has died between the two copies
 * of the header. A thread watches for that, and then gives the lock up.
 */
public final class CheckpointExclusion implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointExclusion.class);

    private static final int WRITE_LOCK_OFFSET = 120;
    private static final int CHECKPOINT_LOCK_OFFSET = 121;
    private static final int READ_LOCKS_OFFSET = 123;
    private static final int READ_MARKS_OFFSET = 100;
    private static final int READ_MARK_COUNT = 5;
    private static final int ATTEMPTED_FRAME_COUNT_OFFSET = 128;

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(100);
    private static final Duration WRITE_LOCK_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(1);
    /** A writer that is descheduled between the two copies may take this many intervals. */
    private static final int MAX_READ_COUNT = 200;

    private final NativeFile walIndex;
    // Guarded by itself.
    private final ByteBuffer buffer =
            ByteBuffer.allocateDirect(ATTEMPTED_FRAME_COUNT_OFFSET).order(ByteOrder.nativeOrder());

    private final Thread watcher =
            Thread.ofPlatform().daemon().name("wal-index-watch").unstarted(this::watchHeader);
    private volatile boolean isHeld = true;

    /** Changes the database file or the wal-index. */
    interface FileAction {
        void run() throws IOException;
    }

    private CheckpointExclusion(NativeFile walIndex) {
        this.walIndex = walIndex;
    }

    /** Returns null while a connection is checkpointing. */
    public static @Nullable CheckpointExclusion tryAcquire(NativeFile walIndex) throws IOException {
        CheckpointExclusion exclusion = new CheckpointExclusion(walIndex);
        if (!walIndex.tryLockByte(CHECKPOINT_LOCK_OFFSET)) {
            return null;
        }
        exclusion.watcher.start();
        return exclusion;
    }

    private void watchHeader() {
        try {
            for (LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
                    isHeld;
                    LockSupport.parkNanos(WATCH_INTERVAL.toNanos())) {
                readHeader();
            }
        } catch (IOException e) {
            LOG.debug("Giving up the checkpoint lock of {}", walIndex.getPath(), e);
            close();
        }
    }

    public boolean isHeld() {
        return isHeld;
    }

    /** Throws if the lock was given up. What was read from the database since then may be inconsistent. */
    public void requireHeld() throws ConflictException {
        if (!isHeld) {
            throw createRecoveryFailure();
        }
    }

    private static ConflictException createRecoveryFailure() {
        return new ConflictException("another program has left the wal-index in need of a recovery");
    }

    synchronized void runWhileHeld(FileAction action) throws IOException {
        requireHeld();
        action.run();
    }

    /** Like {@link #runWhileHeld}, under SQLite's write lock. No connection is involved, so each keeps its snapshot. */
    void runWithWriteLock(FileAction action) throws IOException {
        long deadlineNanos = System.nanoTime() + WRITE_LOCK_TIMEOUT.toNanos();
        while (!walIndex.tryLockByte(WRITE_LOCK_OFFSET)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new ConflictException(
                        "another program has held the write lock for " + WRITE_LOCK_TIMEOUT.toSeconds() + " s");
            }
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
        try {
            runWhileHeld(action);
        } finally {
            walIndex.unlockByte(WRITE_LOCK_OFFSET);
        }
    }

    /** Returns the header of the last commit. It needs no write lock. */
    public WalIndexHeader readHeader() throws IOException {
        for (int count = 0; count < MAX_READ_COUNT; count++) {
            WalIndexHeader header = WalIndexHeader.parseHeader(readStart());
            if (header.isConsistent()) {
                return header;
            }
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
        throw createRecoveryFailure();
    }

    private ByteBuffer readStart() throws IOException {
        byte[] bytes = new byte[buffer.capacity()];
        synchronized (buffer) {
            buffer.get(0, bytes, 0, walIndex.readBytes(0, buffer, bytes.length));
        }
        return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
    }

    /**
     * Returns the number of frames that every reader's snapshot includes, up to the committed {@code frameCount}. A reader checks
     * after taking its lock that its snapshot is still the last commit, so the result holds for later readers too.
     */
    public int findOldestSnapshot(int frameCount, boolean includesOwnProcess) throws IOException {
        // A mark changes only while no reader has its lock, and a reader that takes it later has all these frames.
        ByteBuffer start = readStart();
        int oldest = frameCount;
        for (int slot = 0; slot < READ_MARK_COUNT; slot++) {
            if (walIndex.isByteLocked(READ_LOCKS_OFFSET + slot, includesOwnProcess)) {
                // The readers of slot 0 ignore the WAL, and began when all of it was checkpointed.
                int mark = slot == 0
                        ? WalIndexHeader.parseHeader(start).getCheckpointedFrameCount()
                        : start.getInt(READ_MARKS_OFFSET + Integer.BYTES * slot);
                oldest = Integer.compareUnsigned(mark, oldest) < 0 ? mark : oldest;
            }
        }
        return oldest;
    }

    /** Makes {@code sqlite3_snapshot_open} refuse the snapshots before {@code frameCount}, as it does after a checkpoint. */
    void expireSnapshots(int frameCount) throws IOException {
        runWhileHeld(() -> {
            synchronized (buffer) {
                walIndex.readBytes(ATTEMPTED_FRAME_COUNT_OFFSET, buffer, Integer.BYTES);
                buffer.putInt(0, Math.max(frameCount, buffer.getInt(0)));
                walIndex.writeBytes(ATTEMPTED_FRAME_COUNT_OFFSET, buffer, Integer.BYTES);
            }
        });
    }

    @Override
    public synchronized void close() {
        if (isHeld) {
            isHeld = false;
            LockSupport.unpark(watcher);
            try {
                walIndex.unlockByte(CHECKPOINT_LOCK_OFFSET);
            } catch (IOException e) {
                LOG.warn("Checkpoints stay blocked until the office restarts: {}", e.getMessage());
            }
        }
    }
}
