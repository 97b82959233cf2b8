package dev.slicerelay.office.apply;

import java.io.File;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits how many offices of one user on one machine apply a large delivery at once. An office waits for its turn before it
 * locks its database. Without turns, each would get a fraction of a core, and block its local writers until all are done.
 *
 * <p>Turn {@code i} is a lock on byte {@code i} of a file, so a crash releases it. The file's modification time tells when
 * most cores were last taken, and its first bytes change with each turn that starts during contention.
 * All this affects only speed (journal/apply-strategies.md). Thread-safe.
 */
public final class MachineQueue {
    private static final Logger LOG = LoggerFactory.getLogger(MachineQueue.class);
    private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** A long wait implies many waiters, one of which soon finds a free turn. */
    private static final int WAIT_PER_POLL_INTERVAL = 16;

    private static final long CONTENTION_MILLIS = 3_000;
    private static final long EXTENSION_INTERVAL_MILLIS = 750;
    private static final int CHECKPOINT_TURN_COUNT = 4;
    private static final int LARGE_CHECKPOINT_TURN_COUNT = 2;

    private final File file;
    private final int turnCount;
    private final Duration timeout;

    /** An office continues without a turn when no other has started one for {@code timeout}. */
    public MachineQueue(Path file, int turnCount, Duration timeout) {
        this.file = file.toFile();
        this.turnCount = turnCount;
        this.timeout = timeout;
    }

    /** Returns this user's queue of large deliveries. It has more turns than cores, because a turn includes the wait for the disk. */
    public static MachineQueue forCurrentUser() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return createSharedQueue(".lock", coreCount + coreCount / 2);
    }

    /** Returns this user's queue of WAL checkpoints. More at once would only delay the commits that share the disk. */
    public static MachineQueue forCheckpoints() {
        return createSharedQueue("-checkpoints.lock", CHECKPOINT_TURN_COUNT);
    }

    /** Returns a separate queue for the checkpoints of large deliveries, since every WAL grows while its office waits. */
    public static MachineQueue forLargeCheckpoints() {
        return createSharedQueue("-large-checkpoints.lock", LARGE_CHECKPOINT_TURN_COUNT);
    }

    /** Returns the file of this user's {@link DiskShare}s, which wait for no turn. */
    static MachineQueue forDiskShares() {
        return createSharedQueue("-disk.lock", 0);
    }

    private static MachineQueue createSharedQueue(String fileSuffix, int turnCount) {
        // Services with systemd's PrivateTmp share /dev/shm, but not the temporary directory.
        String directory =
                System.getProperty("os.name").equals("Linux") ? "/dev/shm" : System.getProperty("java.io.tmpdir");
        String name = "slicerelay-"
                + Integer.toHexString(System.getProperty("user.name").hashCode()) + fileSuffix;
        return new MachineQueue(
                Path.of(System.getProperty("slicerelay.queueDirectory", directory), name),
                turnCount,
                Duration.ofSeconds(10));
    }

    /** Returns whether large deliveries have recently occupied most of the machine's cores, or a page merge has been running since then. */
    public boolean isContended() {
        return wasContendedWithin(CONTENTION_MILLIS)
                || getExtensions().wasContendedWithin(2 * EXTENSION_INTERVAL_MILLIS);
    }

    /** Returns the queue whose file's modification time tells when a page merge has last extended a contention. */
    private MachineQueue getExtensions() {
        return new MachineQueue(Path.of(file + ".extended"), 0, timeout);
    }

    /** The postponed checkpoints and audits of a machine would otherwise all start while its slowest merges still run. */
    private void runExtendingContention(Runnable merge) {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        extendContention(isRunning);
        try {
            merge.run();
        } finally {
            isRunning.set(false);
        }
    }

    private void extendContention(AtomicBoolean isRunning) {
        if (!isRunning.get()) {
            return;
        }
        if (isContended()) {
            try (FileChannel channel = getExtensions().openFile()) {
                channel.write(ByteBuffer.allocate(1), 0);
            } catch (IOException e) {
                LOG.debug("Cannot extend the contention of {}", file, e);
            }
        }
        CompletableFuture.delayedExecutor(EXTENSION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> extendContention(isRunning));
    }

    public boolean wasContendedWithin(long maxAgeMillis) {
        // The file is empty until the first contention.
        return Math.abs(System.currentTimeMillis() - file.lastModified()) < maxAgeMillis && file.length() > 0;
    }

    /** Runs {@code action} in a turn, or without one after the timeout or once {@code isCancelled} returns true. */
    public void runInTurn(BooleanSupplier isCancelled, Runnable action) {
        runInTurn(turnCount, isCancelled, action);
    }

    /** Waits only for other actions with priority. It occupies two ordinary turns if they are free, so that fewer others compete. */
    public void runWithPriority(BooleanSupplier isCancelled, Runnable action) {
        new MachineQueue(Path.of(file + ".priority"), turnCount, timeout)
                .runInTurn(isCancelled, () -> runInTurn(() -> true, () -> runInTurn(() -> true, action)));
    }

    /**
     * As {@link #runInTurn}, for a page merge, which blocks no local writer. It can take twice as many turns, since merges that share the
     * cores end sooner than a last few that leave some idle.
     */
    public void runInMergeTurn(BooleanSupplier isCancelled, Runnable action) {
        runInTurn(2 * turnCount, isCancelled, () -> runExtendingContention(action));
    }

    /** Runs a page merge only if a turn is free at once, and returns whether it did. It leaves the second half of the merges' turns to others. */
    public boolean tryRunInMergeTurn(Runnable action) {
        FileChannel channel = null;
        try {
            channel = openFile();
            if (!tryTakeTurn(channel, turnCount, false)) {
                channel.close();
                return false;
            }
        } catch (IOException e) {
            LOG.debug("Continuing without a turn from {}", file, e);
        }
        runAndClose(channel, () -> runExtendingContention(action));
        return true;
    }

    /** As {@link #runInTurn}, for an {@code action} that holds the write lock throughout. It can take only half of the turns. */
    public void runInLockingTurn(BooleanSupplier isCancelled, Runnable action) {
        runInTurn(Math.ceilDiv(turnCount, 2), isCancelled, action);
    }

    private void runInTurn(int usableCount, BooleanSupplier isCancelled, Runnable action) {
        runAndClose(awaitTurn(usableCount, isCancelled), action);
    }

    private void runAndClose(@Nullable FileChannel channel, Runnable action) {
        try (channel) {
            action.run();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + file, e);
        }
    }

    /** Returns the channel to close at the end of the turn. */
    private @Nullable FileChannel awaitTurn(int usableCount, BooleanSupplier isCancelled) {
        FileChannel channel = null;
        try {
            channel = openFile();
            pollTurns(channel, usableCount, isCancelled);
        } catch (IOException e) {
            LOG.debug("Continuing without a turn from {}", file, e);
        }
        return channel;
    }

    private void pollTurns(FileChannel channel, int usableCount, BooleanSupplier isCancelled) throws IOException {
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        ByteBuffer marker = ByteBuffer.allocate(Long.BYTES);
        boolean hasWaited = false;
        while (!tryTakeTurn(channel, usableCount, hasWaited)
                && !isCancelled.getAsBoolean()
                && System.nanoTime() - progressNanos < timeout.toNanos()) {
            hasWaited = true;
            long previousMarker = marker.getLong(0);
            channel.read(marker.clear(), 0);
            if (marker.getLong(0) != previousMarker) {
                progressNanos = System.nanoTime();
            }
            LockSupport.parkNanos(Math.clamp(
                    (System.nanoTime() - startNanos) / WAIT_PER_POLL_INTERVAL,
                    MIN_POLL_INTERVAL_NANOS,
                    MAX_POLL_INTERVAL_NANOS));
        }
    }

    FileChannel openFile() throws IOException {
        FileChannel channel = FileChannel.open(
                file.toPath(),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        try {
            requireOwnFile();
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    private void requireOwnFile() throws IOException {
        Path path = file.toPath();
        UserPrincipal user = path.getFileSystem()
                .getUserPrincipalLookupService()
                .lookupPrincipalByName(System.getProperty("user.name"));
        if (!Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            throw new IOException("the file belongs to another user, whose locks could delay every large delivery");
        }
    }

    private boolean tryTakeTurn(FileChannel channel, int usableCount, boolean hasWaited) throws IOException {
        int turn = 0;
        while (turn < usableCount && tryLockByte(channel, turn) == null) {
            turn++;
        }
        if (turn == usableCount) {
            // This only updates the modification time.
            channel.write(ByteBuffer.allocate(1), Long.BYTES);
        } else if (turn >= Math.max(1, turnCount / 3) || hasWaited) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, System.nanoTime()), 0);
        }
        return turn < usableCount;
    }

    /** Returns null if another office, in this process or another, has the lock. */
    static @Nullable FileLock tryLockByte(FileChannel channel, int offset) throws IOException {
        try {
            return channel.tryLock(offset, 1, false);
        } catch (OverlappingFileLockException _) {
            return null;
        }
    }
}
