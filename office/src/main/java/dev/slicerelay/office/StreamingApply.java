package dev.slicerelay.office;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.ArrivingChunks;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Chunk;
import java.util.Iterator;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A transaction, on another thread, that applies a delivery while its last chunks are still arriving.
 *
 * <p>It reads from the spool, so a rollback loses no chunk. It commits only after {@link #commitDelivery}. Until it is done
 * it owns the database, and the session's thread must not use that.
 */
final class StreamingApply implements ArrivingChunks {
    private static final Logger LOG = LoggerFactory.getLogger(StreamingApply.class);
    /** A shorter overlap gains too little to justify a thread. */
    private static final long MIN_OVERLAP_MILLIS = 200;

    /** Stays below the 5 s busy timeout that is common among SQLite drivers. */
    private static final long DEFAULT_OVERLAP_MILLIS = 4_000;

    private static final long APPLIED_ROWS_PER_MILLI = 100;

    /** A page merge of fewer rows, or while fewer arrive, gains less than it costs to read their keys back for their children. */
    private static final long MIN_EARLY_MERGE_ROW_COUNT = 50_000;

    private final OfficeDatabase database;
    private final Message.Begin begin;
    private final boolean mayBlockWriters;
    private final Spool spool;
    private final CompletableFuture<Boolean> committed = new CompletableFuture<>();

    // Guarded by this.
    private int chunkCount;
    private long rowCount;
    private @Nullable Position target;
    private boolean cancelled;

    /**
     * {@code spool} must be {@linkplain Spool#isOnDisk on disk}. Without {@code mayBlockWriters}, only a page merge starts before the last
     * chunk.
     */
    StreamingApply(OfficeDatabase database, Spool spool, Message.Begin begin, boolean mayBlockWriters) {
        this.database = database;
        this.spool = spool;
        this.begin = begin;
        this.mayBlockWriters = mayBlockWriters;
        chunkCount = spool.getChunkCount();
        rowCount = spool.getRowCount();
    }

    /**
     * Returns whether to start with {@code remainingMillis} of the transfer left. An earlier start than the apply itself
     * needs would only hold the write lock longer (journal/streaming-apply.md).
     */
    static boolean shouldStart(long remainingMillis, long expectedRowCount) {
        return remainingMillis >= MIN_OVERLAP_MILLIS
                && remainingMillis <= Math.max(DEFAULT_OVERLAP_MILLIS, expectedRowCount / APPLIED_ROWS_PER_MILLI);
    }

    synchronized boolean isCancelled() {
        return cancelled;
    }

    synchronized void onChunkSpooled() {
        chunkCount = spool.getChunkCount();
        rowCount = spool.getRowCount();
        notifyAll();
    }

    /** Waits for the transaction. Returns false if it rolled back, after which the caller applies the spool itself. */
    boolean commitDelivery(Position to) {
        synchronized (this) {
            target = to;
            notifyAll();
        }
        return committed.join();
    }

    /** Waits until the transaction has rolled back, unless it has already ended. */
    void cancelDelivery() {
        synchronized (this) {
            cancelled = true;
            notifyAll();
        }
        committed.join();
    }

    /** Replaces {@link #runTransaction}, so that the delivery is applied when it has arrived. */
    void skipTransaction() {
        committed.complete(false);
    }

    /** Runs on the other thread. */
    void runTransaction(Schema schema) {
        try {
            database.applyDelivery(schema, begin.from(), this::getTarget, this, begin.expectedRowCount());
            committed.complete(true);
        } catch (RuntimeException e) {
            LOG.debug("Rolled back a delivery that was still arriving", e);
        } finally {
            committed.complete(false);
        }
    }

    @Override
    public Iterator<Chunk> iterator() {
        return new ChunkIterator();
    }

    @Override
    public Chunk readChunk(int index) {
        return spool.readChunk(index);
    }

    @Override
    public synchronized boolean isEarlyMergeUseful(long mergedRowCount) {
        return target == null
                && Math.min(mergedRowCount, begin.expectedRowCount() - rowCount) >= MIN_EARLY_MERGE_ROW_COUNT;
    }

    @Override
    public void awaitWriteLockPermission() {
        if (!mayBlockWriters) {
            awaitChunk(Integer.MAX_VALUE);
        }
    }

    private synchronized Position getTarget() {
        return requireNonNull(target);
    }

    /** Blocks until chunk {@code index} is spooled, or returns false if the delivery is complete without it. */
    private synchronized boolean awaitChunk(int index) {
        try {
            while (index >= chunkCount && target == null && !cancelled) {
                wait();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            cancelled = true;
        }
        if (cancelled) {
            throw new CancellationException();
        }
        return index < chunkCount;
    }

    private final class ChunkIterator implements Iterator<Chunk> {
        private final Iterator<Chunk> chunks = spool.iterator();
        private int index;

        @Override
        public boolean hasNext() {
            return awaitChunk(index);
        }

        @Override
        public Chunk next() {
            index++;
            return chunks.next();
        }
    }
}
