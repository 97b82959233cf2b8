package dev.slicerelay.office.apply;

import dev.slicerelay.sqlitefile.wal.IoBudget;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a fixed number of bytes in flight among the merges of one machine. Every sync of an application or another office queues
 * behind those bytes, while more of them would not make the disk faster (journal/direct-writes.md).
 *
 * <p>Each merge locks one byte of a shared file, and counts the locked ones. It affects only speed. Not thread-safe.
 */
public final class DiskShare implements IoBudget {
    private static final Logger LOG = LoggerFactory.getLogger(DiskShare.class);

    /** For reads, and again for writes. A slow disk needs this much to spend little of its time on seeks. */
    private static final int MACHINE_BYTES = 4 * 1024 * 1024;

    /** Further merges get the same share as this many. */
    private static final int MAX_MERGE_COUNT = 16;

    /** A merge without I/O threads waits for the disk about a third of its time. */
    private static final int SATURATING_MERGE_COUNT =
            Math.min(MAX_MERGE_COUNT, 1 + Runtime.getRuntime().availableProcessors() * 3 / 2);

    private static final long COUNT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final MachineQueue registry;
    private @Nullable FileChannel channel;
    private boolean isRegistered;
    private int byteCount = MACHINE_BYTES;
    private long nextCountNanos = System.nanoTime();

    public DiskShare() {
        this(MachineQueue.forDiskShares());
    }

    DiskShare(MachineQueue registry) {
        this.registry = registry;
    }

    /** The first call makes this share count as a merge, until it is released. */
    @Override
    public int getByteCount() {
        if (System.nanoTime() - nextCountNanos >= 0) {
            nextCountNanos = System.nanoTime() + COUNT_INTERVAL_NANOS;
            try {
                byteCount = MACHINE_BYTES / countMerges();
            } catch (IOException e) {
                LOG.debug("Cannot count the merges of this machine", e);
            }
        }
        return byteCount;
    }

    @Override
    public int getMergeCount() {
        return MACHINE_BYTES / getByteCount();
    }

    @Override
    public boolean areCoresSaturated() {
        return getMergeCount() >= SATURATING_MERGE_COUNT;
    }

    private int countMerges() throws IOException {
        if (channel == null) {
            channel = registry.openFile();
        }
        int count = 0;
        for (int offset = 0; offset < MAX_MERGE_COUNT; offset++) {
            FileLock lock = MachineQueue.tryLockByte(channel, offset);
            if (lock != null && isRegistered) {
                lock.release();
            } else {
                isRegistered |= lock != null;
                count++;
            }
        }
        return Math.max(1, count);
    }

    @Override
    public void releaseBudget() {
        isRegistered = false;
        nextCountNanos = System.nanoTime();
        try (FileChannel _ = channel) {
            channel = null;
        } catch (IOException e) {
            LOG.debug("Cannot release a share of the disk", e);
        }
    }
}
