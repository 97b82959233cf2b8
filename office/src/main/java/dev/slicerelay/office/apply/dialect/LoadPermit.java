package dev.slicerelay.office.apply.dialect;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A semaphore among the office processes of one user on one machine, which admits one large delivery per core.
 *
 * <p>A large delivery first computes, and then flushes its WAL. If many offices get one together and share the cores
 * evenly, the disk is idle until all have computed, and the cores are idle afterwards. Queuing overlaps one office's
 * flush with the next one's computation, and keeps run queues short for live deliveries.
 *
 * <p>A large delete is the shorter job, and revokes rows. It does not queue, but suspends holders of permits.
 *
 * <p>Permit {@code i} is a lock on byte {@code i} of a file, and its suspension a lock on byte {@code permitCount + i}, so a
 * crash releases both. Waiters keep modifying the file, and one that succeeds
 * replaces its random progress marker. All this affects only speed. Not thread-safe.
 */
public final class LoadPermit {
    private static final Logger LOG = LoggerFactory.getLogger(LoadPermit.class);
    private static final int MIN_ROW_COUNT = 10_000;
    private static final int MIN_PARALLEL_ROW_COUNT = 1_000_000;
    private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** About the time from the end of the last wait to the commit of that office. */
    private static final long CONTENTION_MILLIS = 6_000;

    /** Queued offices still receive and decrypt their chunks, which takes about half of the cores at first. */
    private static final int SUSPENSIONS_PER_DELETE = 2;

    private final Path file;
    private final int permitCount;
    private final Duration stallTimeout;
    private long writtenRowCount;
    private long deletedRowCount;
    private @Nullable FileChannel channel;
    /** The permit that the transaction holds, or -1. */
    private int permitIndex = -1;

    private volatile boolean waitsCancelled;

    @FunctionalInterface
    private interface LockAttempt {
        boolean tryLock() throws IOException;
    }

    public LoadPermit() {
        this(
                Path.of(
                        System.getProperty("java.io.tmpdir"),
                        "slicerelay-"
                                + Integer.toHexString(
                                        System.getProperty("user.name").hashCode()) + ".lock"),
                Runtime.getRuntime().availableProcessors(),
                Duration.ofSeconds(10));
    }

    /** An office continues without a permit when no wait has succeeded for {@code stallTimeout}. */
    LoadPermit(Path file, int permitCount, Duration stallTimeout) {
        this.file = file;
        this.permitCount = permitCount;
        this.stallTimeout = stallTimeout;
    }

    /** Returns whether large deliveries are queuing for the machine's cores. Any thread may call this. */
    public boolean isContended() {
        // The file is empty until the first wait.
        return Math.abs(System.currentTimeMillis() - file.toFile().lastModified()) < CONTENTION_MILLIS
                && file.toFile().length() > 0;
    }

    /** Returns whether the transaction is long enough to gain from more cores, and no other office is waiting for them. */
    public boolean allowsWorkerThreads() {
        return writtenRowCount >= MIN_PARALLEL_ROW_COUNT
                && Runtime.getRuntime().availableProcessors() > 1
                && !isContended();
    }

    /** Counts rows that the transaction is about to insert or update. Once they make it large, waits until it may run. */
    public void admitWrites(int rowCount) {
        writtenRowCount += rowCount;
        if (writtenRowCount < MIN_ROW_COUNT) {
            return;
        }
        try {
            if (writtenRowCount - rowCount < MIN_ROW_COUNT && channel == null) {
                openFile();
                awaitLock(this::tryAcquirePermit);
            }
            if (permitIndex >= 0 && !awaitLock(this::probeSuspension)) {
                permitIndex = -1;
            }
        } catch (IOException e) {
            LOG.debug("Continuing without a permit from {}", file, e);
        }
    }

    /** Counts rows that the transaction is about to delete, and suspends permits when they first make it large. */
    public void admitDeletes(int rowCount) {
        deletedRowCount += rowCount;
        if (deletedRowCount < MIN_ROW_COUNT || deletedRowCount - rowCount >= MIN_ROW_COUNT || channel != null) {
            return;
        }
        try {
            openFile();
            for (int count = 0; count < SUSPENSIONS_PER_DELETE; count++) {
                lockFirstFreeByte(permitCount);
            }
        } catch (IOException e) {
            LOG.debug("Continuing without suspending a permit in {}", file, e);
        }
    }

    /** Ends the transaction's present and future waits. Any thread may call this. */
    public void cancelWaits() {
        waitsCancelled = true;
    }

    /** Ends the computation of a transaction. */
    public void releasePermit() {
        waitsCancelled = false;
        writtenRowCount = 0;
        deletedRowCount = 0;
        permitIndex = -1;
        try (FileChannel _ = channel) {
            channel = null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void openFile() throws IOException {
        channel = FileChannel.open(
                file,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        UserPrincipal user = file.getFileSystem()
                .getUserPrincipalLookupService()
                .lookupPrincipalByName(System.getProperty("user.name"));
        if (!Files.getOwner(file, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            throw new IOException(
                    "the file belongs to another user, whose locks could delay this office without limit");
        }
    }

    /** Returns false after {@link #stallTimeout} or {@link #cancelWaits}. */
    private boolean awaitLock(LockAttempt attempt) throws IOException {
        if (attempt.tryLock()) {
            return true;
        }

        long lastMarker = readMarker();
        long deadlineNanos = System.nanoTime() + stallTimeout.toNanos();
        do {
            // Files.setLastModifiedTime would open and close the file, which releases the locks.
            requireNonNull(channel).write(ByteBuffer.allocate(1), getMarkerOffset() + Long.BYTES);
            long marker = readMarker();
            if (marker != lastMarker) {
                lastMarker = marker;
                deadlineNanos = System.nanoTime() + stallTimeout.toNanos();
            } else if (System.nanoTime() - deadlineNanos >= 0 || waitsCancelled) {
                return false;
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_POLL_INTERVAL_NANOS));
        } while (!attempt.tryLock());
        ByteBuffer marker = ByteBuffer.allocate(Long.BYTES)
                .putLong(0, ThreadLocalRandom.current().nextLong());
        requireNonNull(channel).write(marker, getMarkerOffset());
        return true;
    }

    private long readMarker() throws IOException {
        ByteBuffer marker = ByteBuffer.allocate(Long.BYTES);
        requireNonNull(channel).read(marker, getMarkerOffset());
        return marker.getLong(0);
    }

    private long getMarkerOffset() {
        return 2L * permitCount;
    }

    private boolean tryAcquirePermit() throws IOException {
        permitIndex = lockFirstFreeByte(0);
        return permitIndex >= 0;
    }

    /** Returns true if the permit is not suspended. */
    private boolean probeSuspension() throws IOException {
        try (FileLock lock = tryLockByte(permitCount + permitIndex)) {
            return lock != null;
        }
    }

    /** Tries {@link #permitCount} bytes from {@code startOffset} on. Returns the offset of the locked one, or -1. */
    private int lockFirstFreeByte(int startOffset) throws IOException {
        for (int offset = startOffset; offset < startOffset + permitCount; offset++) {
            if (tryLockByte(offset) != null) {
                return offset;
            }
        }
        return -1;
    }

    private @Nullable FileLock tryLockByte(int offset) throws IOException {
        try {
            return requireNonNull(channel).tryLock(offset, 1, false);
        } catch (OverlappingFileLockException _) {
            // Another office in this process has the lock.
            return null;
        }
    }
}
