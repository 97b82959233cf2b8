package dev.slicerelay.ledger.compare;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.Schema;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the {@link SliceDigests} of one schema in the background once a comparison has asked for them, and keeps them near the
 * head. They only save scans, so any obstacle discards them, and the next comparison starts them again. Thread-safe.
 */
public final class DigestMaintainer {
    private static final Logger LOG = LoggerFactory.getLogger(DigestMaintainer.class);

    /** Batches are applied this late, so that hashing a move's rows does not compete with delivering them. */
    private static final long BATCH_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    /** Digests follow the same batches as deliveries do. Reading the store again checks offices independently of those. */
    private static final long MAX_AGE_NANOS = Duration.ofDays(1).toNanos();

    private static final int STEP_ROW_COUNT = 1 << 16;

    /** The pass over the stored rows takes at most this fraction of a processor. */
    private static final int DUTY_DIVISOR = 4;

    private final Slices slices;
    private final Schema schema;
    private final TableIndexes tableIndexes;
    private final BatchWindow window;
    private final Lock readLock;
    private final LedgerOptions options;
    private final BooleanSupplier isSchemaObsolete;
    private final AtomicBoolean isStepScheduled = new AtomicBoolean();

    /** Guards {@link #digests} and {@link #startNanos}. */
    private final ReentrantLock lock = new ReentrantLock();

    private @Nullable SliceDigests digests;
    private long startNanos;
    private volatile boolean isRequested;
    private volatile boolean isComplete;
    private volatile long nextStepNanos;

    public DigestMaintainer(
            Slices slices,
            Schema schema,
            TableIndexes tableIndexes,
            BatchWindow window,
            Lock readLock,
            LedgerOptions options,
            BooleanSupplier isSchemaObsolete) {
        this.slices = slices;
        this.schema = schema;
        this.tableIndexes = tableIndexes;
        this.window = window;
        this.readLock = readLock;
        this.options = options;
        this.isSchemaObsolete = isSchemaObsolete;
        nextStepNanos = options.nanoClock().getAsLong();
    }

    /** Returns whether {@link #findDigests} would probably succeed. */
    public boolean isComplete() {
        return isComplete;
    }

    /** Starts a step in the background if one is due. The capture thread calls it regularly, between batches. */
    public void scheduleStep() {
        if (isRequested && options.nanoClock().getAsLong() - nextStepNanos >= 0 && !isStepScheduled.getAndSet(true)) {
            options.fileExecutor().execute(() -> {
                runLocked(this::runStep);
                isStepScheduled.set(false);
            });
        }
    }

    /** Releases the digests in the background. The schema must be obsolete. */
    public void discardDigests() {
        if (isRequested) {
            options.fileExecutor().execute(() -> runLocked(this::closeDigests));
        }
    }

    private void runLocked(Runnable task) {
        lock.lock();
        try {
            task.run();
        } catch (RuntimeException | InternalError | OutOfMemoryError e) {
            // The store was closed or has changed its schema, or it has recorded a damaged row by itself.
            LOG.debug("Discarding the digests of the slices", e);
            closeDigests();
        } finally {
            lock.unlock();
        }
    }

    private void runStep() {
        long nowNanos = options.nanoClock().getAsLong();
        if (digests == null && isRequested && !isSchemaObsolete.getAsBoolean()) {
            digests = new SliceDigests(slices, schema, tableIndexes, window, options.groupRowCount());
            startNanos = nowNanos;
        }
        SliceDigests current = digests;
        if (current == null
                || nowNanos - startNanos > MAX_AGE_NANOS
                || !current.getPin().tryResume()) {
            closeDigests();
            return;
        }
        for (int rowCount = 0; rowCount < STEP_ROW_COUNT && !current.isComplete(); ) {
            rowCount += current.addNextRange(readLock, isSchemaObsolete);
        }
        long delayNanos = Math.min(BATCH_DELAY_NANOS, options.windowRetention().toNanos() / 4);
        for (Batch next = current.getPin().getBatch().getNext();
                next != null && nowNanos - next.getPublishedNanos() >= delayNanos;
                next = next.getNext()) {
            current.applyBatches(next.getPosition().horizon());
        }
        current.getPin().suspend();
        isComplete = current.isComplete();
        long endNanos = options.nanoClock().getAsLong();
        nextStepNanos = endNanos + (isComplete ? delayNanos / 10 : (DUTY_DIVISOR - 1) * (endNanos - nowNanos));
        if (current.getByteCount() > options.getCacheBytes()) {
            closeDigests();
            nextStepNanos = endNanos + MAX_AGE_NANOS;
        }
    }

    private void closeDigests() {
        isRequested = false;
        isComplete = false;
        try (SliceDigests _ = digests) {
            digests = null;
        }
    }

    /** Returns the digest of each table of {@code view}, whose pin must be active, or nothing if they are not available now. */
    Optional<long[]> findDigests(SliceView view) {
        isRequested = true;
        if (!isComplete || view.isDetached() || view.getSlot() == Slices.NOT_FOUND || !tryLock()) {
            return Optional.empty();
        }
        try {
            SliceDigests current = digests;
            if (current == null || !current.getPin().tryResume()) {
                return Optional.empty();
            }
            Optional<long[]> result = current.computeDigests(view);
            current.getPin().suspend();
            return result.filter(_ -> !isSchemaObsolete.getAsBoolean());
        } catch (RuntimeException | Error e) {
            closeDigests();
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Only a very large batch keeps the lock for long, and a scan is then faster than the wait. */
    private boolean tryLock() {
        try {
            return lock.tryLock(1, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Discards the digests, because a scan of {@code table} has given another one. */
    void reportWrongDigest(int table) {
        LOG.warn(
                "The maintained digest of table {} differs from its stored rows; computing all digests again",
                schema.getTable(table).getDisplayName());
        runLocked(this::closeDigests);
    }
}
