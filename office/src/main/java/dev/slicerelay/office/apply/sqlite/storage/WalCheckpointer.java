package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the WAL of a SQLite file, normally without delaying a commit. The writer's thread calls every method.
 *
 * <p>The WAL restarts only if a write transaction begins when all of it is checkpointed and no reader uses it. A {@link
 * CheckpointPass} copies the bulk while commits continue, and the writer then copies the remainder between two transactions. If
 * that has led to no restart and the WAL is oversized, the writer waits for the readers in a {@link WalTruncation}.
 */
public final class WalCheckpointer {
    /** A checkpoint is due at a WAL size between three quarters of this and all of it. */
    public static final long THRESHOLD_BYTES = 16 * 1024L * 1024;

    /** The size to which a restarted WAL is truncated. It has room for the commits during a checkpoint. */
    public static final long RETAINED_BYTES = THRESHOLD_BYTES + THRESHOLD_BYTES / 8;

    /** The size of a database file whose first load is still in the WAL. */
    private static final long MAX_EMPTY_FILE_BYTES = 1024 * 1024;

    private static final long OVERSIZED_BYTES = 3 * THRESHOLD_BYTES;

    /** An oversized WAL gets a pass this often, even without commits. */
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(3);

    /** After the writer has waited for readers in vain, it waits again after this time, or when the WAL has grown by half. */
    private static final Duration WAIT_INTERVAL = Duration.ofMinutes(1);

    /** A page merge normally starts within this time after its delivery has begun. */
    private static final Duration MERGE_POSTPONEMENT = Duration.ofSeconds(5);

    /** An office without a relay does not watch its WAL, which local writers would then grow without limit. */
    private static final Duration LEASE = Duration.ofSeconds(10);

    /** An office cannot renew its lease while it waits for a turn, behind all other merges of its machine. */
    private static final Duration QUEUED_MERGE_LEASE = Duration.ofMinutes(5);

    /** Somewhat below SQLite's default {@code wal_autocheckpoint}. */
    private static final int RESERVED_PAGE_COUNT = 750;
    /** The disk counts as shared for this long after checkpoints or large deliveries of different offices have overlapped. */
    private static final long SHARED_DISK_MILLIS = 60_000;

    /** An application's checkpoints are frequent if one follows the WAL's restart within this time. */
    private static final Duration FREQUENT_CHECKPOINT_INTERVAL = Duration.ofSeconds(10);

    /** The office then reserves the checkpoints until it has needed none for this long. */
    private static final Duration TAKEOVER_DURATION = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(WalCheckpointer.class);

    private final DatabaseFiles files;
    private final SqlSession writer;
    private final BooleanSupplier isPostponed;
    private final long pageSize;
    private final CheckpointLock lock;
    private final MachineQueue checkpointQueue = MachineQueue.forCheckpoints();
    private final MachineQueue deliveryQueue = MachineQueue.forCurrentUser();
    private Generation generation = new Generation(0);
    private @Nullable CheckpointPass pass;
    /** The last cancelled pass, whose thread may still use the files. */
    private @Nullable CheckpointPass cancelledPass;

    private volatile long postponementEndNanos = System.nanoTime();
    /** Whether no write transaction has followed {@link #expectMerge}. */
    private boolean expectsMerge;

    /** Whether no page transaction has followed {@link #expectMerge}. */
    private boolean isMergeLarge;

    private long takeoverEndNanos = System.nanoTime();
    private long diskCheckSecond;
    private boolean wasDiskShared;

    /** The WAL since its last restart. Sizes exclude frame headers. */
    private static final class Generation {
        final long salt;
        final long startNanos = System.nanoTime();
        long sizeBytes;
        long largestCommitBytes;

        /** Offices with equal write rates on one disk would checkpoint together if this were not random. */
        long dueBytes = ThreadLocalRandom.current().nextLong(THRESHOLD_BYTES * 3 / 4, THRESHOLD_BYTES);

        /** The size at the end of the last pass, or 0. */
        long passEndBytes;

        long passEndNanos;

        /** The size at the last wait for readers, or 0. */
        long waitBytes;

        long waitNanos;
        boolean hasLongReaders;
        boolean hasHadPass;

        Generation(long salt) {
            this.salt = salt;
        }

        boolean isRestartOverdue() {
            return passEndBytes > 0 && sizeBytes >= OVERSIZED_BYTES;
        }

        boolean isPassDue() {
            return sizeBytes >= dueBytes
                    || (isRestartOverdue() && System.nanoTime() - passEndNanos >= PASS_INTERVAL.toNanos());
        }

        boolean isWaitDue() {
            return sizeBytes >= waitBytes + waitBytes / 2 || System.nanoTime() - waitNanos >= WAIT_INTERVAL.toNanos();
        }

        /** Returns the size at which the writer waits for the pass. */
        long getMaxBytes() {
            return Math.max(OVERSIZED_BYTES, passEndBytes + Math.max(THRESHOLD_BYTES, passEndBytes / 4))
                    + 2 * largestCommitBytes;
        }
    }

    WalCheckpointer(DatabaseFiles files, SqlSession writer, long pageSize, BooleanSupplier isMachineContended) {
        isPostponed = () -> isMergeImminent() || isMachineContended.getAsBoolean();
        this.files = files;
        this.writer = writer;
        this.pageSize = pageSize;
        lock = new CheckpointLock(files);
    }

    /** Precedes the release of the write lock after a large commit, for which an application may be waiting. */
    void reserveCheckpoint() {
        if (pass == null || pass.isDone()) {
            lock.tryAcquireLease(LEASE);
        }
    }

    /** Replaces {@link #startPassIfDue} after a page transaction. An application that has waited for a large one would otherwise checkpoint. */
    void startPassAfterMerge() throws SQLException {
        if (isMergeLarge) {
            isMergeLarge = false;
            generation.dueBytes = Math.min(generation.dueBytes, RESERVED_PAGE_COUNT * pageSize);
        }
        startPassIfDue();
    }

    /** Called after each commit. */
    void startPassIfDue() throws SQLException {
        boolean isLargeCommit = measureGrowth() > THRESHOLD_BYTES;
        // After a large commit, the remainder of a finished pass is too large for the writer to copy.
        if (pass == null ? generation.isPassDue() : isLargeCommit && pass.isDone()) {
            generation.hasHadPass = true;
            if (hasTakenOver()) {
                extendTakeover();
            }
            pass = new CheckpointPass(
                    files, lock, isPostponed, isLargeCommit, isLargeCommit || generation.isRestartOverdue());
            if (isLargeCommit && files.getPath().toFile().length() < MAX_EMPTY_FILE_BYTES) {
                // All offices of a machine may be loading, and would otherwise checkpoint together once they are live.
                pass.startCopy();
            }
        } else if (pass != null) {
            if (isLargeCommit) {
                pass.recordLargeCommit();
            }
            if (generation.sizeBytes >= generation.getMaxBytes() - THRESHOLD_BYTES / 4) {
                // A postponed pass gets time to end before the writer has to wait for it.
                pass.endPostponement();
            }
        } else if (expectsMerge && (isMergeImminent() || isDiskShared())) {
            // If an application's checkpoint outlasted the merge's timeout, the merge would hold the write lock
            // throughout.
            lock.tryAcquireLease(QUEUED_MERGE_LEASE);
        } else if (generation.sizeBytes >= RESERVED_PAGE_COUNT * pageSize && (hasTakenOver() || isDiskShared())) {
            // An application would checkpoint at least seven times as often, and saturate a slow or shared disk.
            lock.tryAcquireLease(LEASE);
        } else {
            lock.releaseLock();
        }
    }

    private boolean hasTakenOver() {
        return System.nanoTime() - takeoverEndNanos < 0;
    }

    private void extendTakeover() {
        takeoverEndNanos = System.nanoTime() + TAKEOVER_DURATION.toNanos();
    }

    /**
     * Returns whether small commits have soon led an application to checkpoint the generation that has just ended. The offices of a machine
     * would then run no pass, and so never find that they share a disk.
     */
    private boolean isCheckpointedFrequently() {
        long reservedBytes = RESERVED_PAGE_COUNT * pageSize;
        return !generation.hasHadPass
                && generation.sizeBytes >= reservedBytes
                && generation.largestCommitBytes < reservedBytes
                && System.nanoTime() - generation.startNanos < FREQUENT_CHECKPOINT_INTERVAL.toNanos();
    }

    private boolean isMergeImminent() {
        return System.nanoTime() - postponementEndNanos < 0;
    }

    /** The result is cached for a second, because it reads the attributes of files. */
    private boolean isDiskShared() {
        long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
        if (second != diskCheckSecond) {
            diskCheckSecond = second;
            wasDiskShared = checkpointQueue.wasContendedWithin(SHARED_DISK_MILLIS)
                    || deliveryQueue.wasContendedWithin(SHARED_DISK_MILLIS);
        }
        return wasDiskShared;
    }

    /** Returns the number of bytes that were committed since the last call. */
    private long measureGrowth() throws SQLException {
        WalIndexHeader header = files.getWalIndex().readHeader();
        if (header.getSalt() != generation.salt) {
            if (isCheckpointedFrequently()) {
                extendTakeover();
            }
            generation = new Generation(header.getSalt());
        }
        long addedBytes = header.getFrameCount() * pageSize - generation.sizeBytes;
        generation.sizeBytes += addedBytes;
        generation.largestCommitBytes = Math.max(generation.largestCommitBytes, addedBytes);
        return addedBytes;
    }

    /** Called before each write transaction. */
    void prepareTransaction() {
        expectsMerge = false;
        completePassIfDue();
    }

    private void completePassIfDue() {
        if (pass == null || !(pass.isDone() || generation.sizeBytes >= generation.getMaxBytes())) {
            return;
        }
        boolean wasBlocked = pass.awaitEnd();
        pass = null;
        lock.releaseLock();
        runOrWarn(files, () -> copyRemainder(wasBlocked));
        if (generation.sizeBytes >= generation.dueBytes || generation.isRestartOverdue()) {
            generation.passEndBytes = generation.sizeBytes;
            generation.passEndNanos = System.nanoTime();
            // A reader can prevent the restart.
            generation.dueBytes = generation.sizeBytes + THRESHOLD_BYTES / 8;
        }
    }

    private void copyRemainder(boolean wasBlocked) throws SQLException {
        measureGrowth();
        WalIndexHeader header = files.getWalIndex().readHeader();
        if (pageSize * (header.getFrameCount() - header.getCheckpointedFrameCount()) > THRESHOLD_BYTES) {
            // If the reader ended now, the copy would block the writers for too long.
            generation.hasLongReaders |= wasBlocked && generation.isRestartOverdue();
        } else if (!generation.isRestartOverdue()) {
            CheckpointPass.copyFrames(writer);
        } else if (generation.isWaitDue()) {
            generation.waitBytes = generation.sizeBytes;
            generation.waitNanos = System.nanoTime();
            generation.hasLongReaders = !WalTruncation.awaitTruncation(writer);
        } else {
            generation.hasLongReaders = !WalTruncation.tryTruncate(writer, Duration.ZERO);
        }
    }

    /** Called periodically outside transactions, so an oversized WAL also shrinks while the office commits nothing. */
    public List<Warning> pollWarnings() throws SQLException {
        startPassIfDue();
        if (generation.sizeBytes >= OVERSIZED_BYTES && pass != null && pass.isDone()) {
            completePassIfDue();
        }
        if (!generation.hasLongReaders) {
            return List.of();
        }
        return List.of(
                new Warning(
                        Warning.Kind.OFFICE_WAL_LARGE,
                        "The WAL of the office database has grown to more than "
                                + Long.highestOneBit(generation.sizeBytes >> 20)
                                + " MiB, because read transactions keep it from being reused. End them, or keep each under half a second."));
    }

    /** Moves all content into the database file, unless another connection prevents that. The writer must close afterwards. */
    void emptyLog() {
        awaitPass();
        runOrWarn(files, () -> WalTruncation.tryTruncate(writer, Duration.ZERO));
    }

    /** Keeps passes from delaying the page merge of a delivery that has just begun. No transaction may be open. */
    public void expectMerge() throws SQLException {
        postponementEndNanos = System.nanoTime() + MERGE_POSTPONEMENT.toNanos();
        if (pass != null && !pass.isDone() && pass.isInterruptible() && generation.sizeBytes < OVERSIZED_BYTES) {
            cancelPass();
        } else if (pass != null && pass.isDone()) {
            completePassIfDue();
        }
        // A postponed pass or a lease keeps applications from checkpointing.
        expectsMerge = true;
        isMergeLarge = true;
        startPassIfDue();
    }

    /** Ends the pass soon, unless the WAL has reached its limit, and releases the checkpoint lock. A later commit starts another. */
    void cancelPass() {
        completePassIfDue();
        if (pass != null) {
            pass.cancelCopy();
            if (pass.hasCopied()) {
                awaitCancelledPass();
                cancelledPass = pass;
            }
            pass = null;
        }
        lock.releaseLock();
    }

    private void awaitCancelledPass() {
        if (cancelledPass != null) {
            cancelledPass.awaitThreadEnd();
            cancelledPass = null;
        }
    }

    /** Also releases the checkpoint lock. */
    public void awaitPass() {
        awaitCancelledPass();
        if (pass != null) {
            pass.awaitEnd();
        }
        lock.releaseLock();
    }

    static void runOrWarn(DatabaseFiles files, SqlSession.SqlAction checkpoint) {
        try {
            // The pages of an unlinked WAL would overwrite those that other connections have committed since.
            if (files.isUnchanged()) {
                checkpoint.run();
            }
        } catch (SQLException e) {
            LOG.warn(
                    "WAL checkpoint of {} failed and is retried after later commits: {}",
                    files.getPath(),
                    e.getMessage());
        }
    }
}
