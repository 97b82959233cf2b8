package dev.slicerelay.store.rows;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.rows.LogAppender.Frame;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One round of a {@link LogCompactor}'s reads and writes. The writer thread fills it, any thread runs it, and the writer thread then
 * installs its results. It reads only immutable frames and writes frames to which nothing points, so it needs no lock of the store, and
 * a crash loses only its work.
 */
final class CompactionJob implements Runnable {
    private static final int GROUPS_PER_TASK = 256;
    private static final int FRAMES_PER_WRITE = 1024;
    private static final int MAX_BYTES_PER_WRITE = 4 << 20;

    /** Grouped by table. */
    final List<GroupRewrite> rewrites = new ArrayList<>();

    /** The live frames to copy. */
    final List<OwnedFrame> moves = new ArrayList<>();

    /** The parts of segments whose frames the job lists. */
    final List<Scan> scans = new ArrayList<>();

    /** The segments that have no live frame once {@link #moves} are installed. */
    final List<LogSegment> emptiedSegments = new ArrayList<>();

    private final ImageLog log;
    private final ImageView view;
    private final ReentrantLock runLock = new ReentrantLock();
    private volatile boolean isCancelled;
    private volatile boolean isDone;
    private @Nullable Throwable failure;

    /** A record of the row id {@code item}, or a block of the group {@code item}, in the index {@code owner}. */
    static final class OwnedFrame {
        final long address;
        final int owner;
        final int item;

        @Nullable
        Frame copy;

        OwnedFrame(long address, int owner, int item) {
            this.address = address;
            this.owner = owner;
            this.item = item;
        }
    }

    /** The frames that start in [offset, minEnd). Running it advances {@code offset} to the next frame. */
    static final class Scan {
        final LogSegment segment;
        final int minEnd;
        int offset;

        /** For each frame its address, and then its owner and item. */
        final LongArrayList frames = new LongArrayList();

        Scan(LogSegment segment, int offset, int minEnd) {
            this.segment = segment;
            this.offset = offset;
            this.minEnd = minEnd;
        }
    }

    CompactionJob(ImageLog log) {
        this.log = log;
        view = log.getView();
    }

    boolean isEmpty() {
        return rewrites.isEmpty() && moves.isEmpty() && scans.isEmpty() && emptiedSegments.isEmpty();
    }

    boolean isDone() {
        return isDone;
    }

    /** Runs the job, or waits for the thread that runs it. */
    @Override
    public void run() {
        runLock.lock();
        try {
            if (!isDone && !isCancelled) {
                rewriteGroups();
                copyFrames(true);
                copyFrames(false);
                scans.forEach(this::listFrames);
            }
        } catch (RuntimeException | Error e) {
            failure = e;
        } finally {
            isDone = true;
            runLock.unlock();
        }
    }

    /** Returns once the job no longer uses the log. */
    void cancel() {
        isCancelled = true;
        run();
    }

    /** Throws what a finished job has failed with. */
    void requireSuccess() {
        if (failure instanceof RuntimeException exception) {
            throw exception;
        }
        if (failure instanceof InternalError) {
            // The JVM may report a failed read of a mapping some time after it.
            throw log.recordDamage(new MalformedDataException("compaction cannot read the image log", failure));
        }
        if (failure instanceof Error error) {
            throw error;
        }
    }

    private void rewriteGroups() {
        ParallelTasks.runTasks(
                Math.ceilDiv(rewrites.size(), GROUPS_PER_TASK),
                Math.ceilDiv(ParallelTasks.MAX_THREAD_COUNT, 2),
                (_, task) -> {
                    List<GroupRewrite> part = rewrites.subList(
                            task * GROUPS_PER_TASK, Math.min(rewrites.size(), (task + 1) * GROUPS_PER_TASK));
                    for (int start = 0; start < part.size() && !isCancelled; ) {
                        int end = start;
                        while (end < part.size()
                                && part.get(end).layout.owner()
                                        == part.get(start).layout.owner()) {
                            end++;
                        }
                        GroupRewrite.writeBlocks(part.subList(start, end), log, view, rewrites);
                        start = end;
                    }
                });
    }

    private void copyFrames(boolean areBlocks) {
        List<OwnedFrame> frames = moves.stream()
                .filter(frame -> Addresses.isInBlock(frame.address) == areBlocks)
                .toList();
        for (int start = 0; start < frames.size() && !isCancelled; ) {
            List<byte[]> bodies = new ArrayList<>();
            for (long byteCount = 0;
                    byteCount < MAX_BYTES_PER_WRITE
                            && bodies.size() < FRAMES_PER_WRITE
                            && start + bodies.size() < frames.size();
                    byteCount += bodies.getLast().length) {
                bodies.add(log.readFrame(frames.get(start + bodies.size()).address, 0));
            }
            for (Frame copy : log.writeFrames(areBlocks, bodies)) {
                frames.get(start++).copy = copy;
            }
        }
    }

    private void listFrames(Scan scan) {
        // The kernel reads at most one read-ahead window for each request.
        int step = 128 << 10;
        for (int requestedEnd = scan.offset; scan.offset < scan.minEnd && !isCancelled; ) {
            for (; requestedEnd < Math.min(scan.minEnd, scan.offset + 8L * step); requestedEnd += step) {
                scan.segment.startRead(requestedEnd, step);
            }
            long address = Addresses.toAddress(scan.segment, scan.offset);
            scan.frames.add(address);
            if (scan.segment.holdsBlocks) {
                scan.frames.add(PackedBlock.readOwnerAndGroup(log.readFrame(address, 0)));
            } else {
                LogRecord record = log.readRecord(address);
                scan.frames.add(((long) record.owner() << 32) | record.row());
            }
            scan.offset += log.getFrameBytes(address);
        }
    }
}
