package dev.slicerelay.office.outbox;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the pending writes over one connection, in order. It has no thread or clock of its own: one thread calls {@link #poll} and
 * {@link #close}, and any thread the other methods.
 *
 * <p>Only a receipt ends a write's pending state, so nothing here is durable. After any doubt the uploader starts a new stream at the
 * first pending write, and the source skips those that it has decided. It remembers what it has sent by nonce and not by a cursor,
 * because in PostgreSQL a write can commit after a later one.
 */
final class WriteUploader implements AutoCloseable {
    /** The most writes that are sent and have no receipt yet. It bounds each scan of the outbox. */
    static final int MAX_SENT_COUNT = 8192;

    private static final Logger LOG = LoggerFactory.getLogger(WriteUploader.class);
    private static final int MAX_BATCH_COUNT = 2048;
    private static final long SCAN_INTERVAL_MILLIS = 1_000;

    /** For an outbox without pending writes, in which a scan finds only what its version has missed. */
    private static final long IDLE_SCAN_INTERVAL_MILLIS = 5_000;

    private static final long ANSWER_TIMEOUT_MILLIS = 30_000;

    /** The rate, in bytes a millisecond, that extends the timeout of a large batch. */
    private static final long MIN_UPLOAD_RATE = 2;

    private static final long RECEIPT_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_RECEIPT_TIMEOUT_MILLIS = 600_000;
    private static final long MIN_RETRY_MILLIS = 100;
    private static final long MAX_RETRY_MILLIS = 5_000;

    /** The consecutive failures, about 30 s of retries, after which the office logs a warning. */
    private static final int ROUTINE_FAILURE_COUNT = 11;

    private static final long PERSISTENT_FAILURE_MILLIS = 30_000;

    /** A large backlog is counted less often, so that counting takes a few percent of a core. */
    private static final long COUNTED_WRITES_PER_MILLI = 50;

    private static final long UNANSWERED = Long.MAX_VALUE;

    private final Supplier<OutboxReader> readers;
    private final Consumer<Message> link;
    private final OutboxSession.Environment environment;
    private final Queue<WriteResult> results = new ConcurrentLinkedQueue<>();
    private final UploadWindow window = new UploadWindow();
    private final SessionClocks clocks = new SessionClocks();
    private final PollInterval pollInterval;
    private final Queue<OpenBatch> openBatches = new ArrayDeque<>();

    /** When, by {@link SessionClocks#getReceiptMillis}, the relay answered each write of this stream that was pending at the last scan, by nonce. */
    private final Map<Long, Long> answerMillis = new LinkedHashMap<>();

    private volatile Settlement settlement = Settlement.NONE;
    private final AtomicLong receiptCount = new AtomicLong();
    private volatile long pendingCount = -1;
    private volatile String persistentError = "";

    private @Nullable OutboxReader reader;
    private long streamId;
    private long nextBatchIndex;
    private long openBytes;
    private long sentSettledNumber;
    private long version;
    private boolean hasUnsentWrites = true;
    private long nextScanMillis = Long.MIN_VALUE;
    private long resumeMillis = Long.MIN_VALUE;
    private long nextCountMillis = Long.MIN_VALUE;
    private String error = "";
    private int failureCount;
    private long firstFailureMillis;
    private int receiptTimeoutCount;

    private record OpenBatch(long index, List<Long> nonces, long weight, long sentMillis, long sentBlockedMillis) {}

    WriteUploader(Supplier<OutboxReader> readers, Consumer<Message> link, OutboxSession.Environment environment) {
        this.readers = readers;
        this.link = link;
        this.environment = environment;
        streamId = environment.streamIds().getAsLong();
        pollInterval = new PollInterval(environment.monotonicMillis().getAsLong());
    }

    /** See {@link SessionClocks#recordRead}. */
    void recordRead(long nowMillis, boolean isInDelivery) {
        clocks.recordRead(nowMillis, isInDelivery);
    }

    void addResult(WriteResult result) {
        results.add(result);
    }

    void setSettlement(Settlement latest) {
        settlement = latest;
    }

    /** Returns the number of sent writes whose receipts have arrived. */
    long getReceiptCount() {
        return receiptCount.get();
    }

    /** Returns the number of pending writes about a second ago, or -1 before the first count. */
    long getPendingCount() {
        return pendingCount;
    }

    /** Returns why all streams of the last {@link #PERSISTENT_FAILURE_MILLIS} or more have failed, or the empty string. */
    String getPersistentError() {
        return persistentError;
    }

    /** Handles the relay's answers and sends what is due. Returns the milliseconds until the next call. */
    int poll() {
        long nowMillis = environment.monotonicMillis().getAsLong();
        for (WriteResult result = results.poll(); result != null; result = results.poll()) {
            handleResult(result, nowMillis);
        }
        OpenBatch oldest = openBatches.peek();
        long waitMillis = oldest == null ? 0 : getWaitMillis(oldest, nowMillis);
        if (waitMillis > ANSWER_TIMEOUT_MILLIS + openBytes / MIN_UPLOAD_RATE) {
            failStream("the relay has not answered for " + waitMillis / 1000 + " s", nowMillis);
        }
        try {
            if (nowMillis >= resumeMillis && 2 * getQueuedBytes(nowMillis) <= window.getLimitBytes()) {
                sendDueWrites(nowMillis);
            }
            if (nowMillis >= nextCountMillis) {
                pendingCount = getReader().countPendingWrites();
                nextCountMillis = nowMillis + getScanIntervalMillis() + pendingCount / COUNTED_WRITES_PER_MILLI;
                if (pendingCount == 0 && openBatches.isEmpty() && nowMillis >= resumeMillis) {
                    clearFailures();
                }
            }
        } catch (OfficeDatabaseException e) {
            close();
            failStream(String.valueOf(e.getMessage()), nowMillis);
        }
        // An answer wakes the uploader.
        return hasUnsentWrites && openBatches.isEmpty()
                ? Math.clamp(
                        Math.max(nowMillis, resumeMillis) - nowMillis, PollInterval.MIN_MILLIS, PollInterval.MAX_MILLIS)
                : pollInterval.getMillis(nowMillis);
    }

    private long getScanIntervalMillis() {
        return pendingCount == 0 && answerMillis.isEmpty() && error.isEmpty()
                ? IDLE_SCAN_INTERVAL_MILLIS
                : SCAN_INTERVAL_MILLIS;
    }

    private long getBlockedMillis(OpenBatch batch, long nowMillis) {
        return clocks.getBlockedMillis(nowMillis) - batch.sentBlockedMillis();
    }

    /** Returns for how long the session could have read the answer to {@code batch}. */
    private long getWaitMillis(OpenBatch batch, long nowMillis) {
        return nowMillis - batch.sentMillis() - getBlockedMillis(batch, nowMillis);
    }

    /** Returns the unanswered bytes, less those that the slowest link has carried while the session could read no answer. */
    private long getQueuedBytes(long nowMillis) {
        OpenBatch oldest = openBatches.peek();
        long carriedBytes = oldest == null ? 0 : getBlockedMillis(oldest, nowMillis) * MIN_UPLOAD_RATE;
        // The relay's limit applies to all of them.
        return Math.max(0, openBytes - Math.min(carriedBytes, WriteBatch.MAX_WINDOW_BYTES - window.getLimitBytes()));
    }

    private void handleResult(WriteResult result, long nowMillis) {
        OpenBatch batch = openBatches.peek();
        if (result.streamId() != streamId || batch == null) {
            return;
        } else if (!result.error().isEmpty()) {
            failStream(result.error(), nowMillis);
            return;
        }
        // An answer covers the earlier batches, whose own answers may come later.
        for (; batch != null && batch.index() <= result.batchIndex(); batch = openBatches.peek()) {
            openBatches.remove();
            openBytes -= batch.weight();
            window.recordAnswer(batch.weight(), getWaitMillis(batch, nowMillis));
            long receiptMillis = clocks.getReceiptMillis(nowMillis);
            batch.nonces().forEach(nonce -> answerMillis.replace(nonce, receiptMillis));
            if (!batch.nonces().isEmpty()) {
                clearFailures();
            }
        }
    }

    private void clearFailures() {
        failureCount = 0;
        error = "";
        persistentError = "";
    }

    private OutboxReader getReader() {
        if (reader == null) {
            reader = readers.get();
        }
        return reader;
    }

    private void sendDueWrites(long nowMillis) {
        OutboxReader outbox = getReader();
        long previousVersion = version;
        version = outbox.readVersion();
        List<OfficeWrite> writes = List.of();
        if (version != previousVersion || hasUnsentWrites || nowMillis >= nextScanMillis) {
            writes = readNextWrites(outbox, scanOutbox(outbox, nowMillis), nowMillis);
            nextScanMillis = nowMillis + (writes.isEmpty() ? getScanIntervalMillis() : SCAN_INTERVAL_MILLIS);
            if (!writes.isEmpty()) {
                pollInterval.recordWrites(nowMillis);
                nextCountMillis = pendingCount == 0 ? Math.min(nextCountMillis, nextScanMillis) : nextCountMillis;
            }
        }
        Settlement latest = settlement;
        if (!writes.isEmpty() || latest.number() > sentSettledNumber) {
            // The scan omits the writes that have receipts. The position is read after it, so that a source without
            // one of those receipts lacks the position too, and refuses the batch.
            Settlement current = new Settlement(latest.number(), outbox.readPosition());
            WriteBatch batch = environment.signers().get().signBatch(streamId, nextBatchIndex, writes, current);
            List<Long> nonces = writes.stream().map(OfficeWrite::nonce).toList();
            OpenBatch open = new OpenBatch(
                    nextBatchIndex++, nonces, batch.computeWeight(), nowMillis, clocks.getBlockedMillis(nowMillis));
            openBatches.add(open);
            openBytes += open.weight();
            nonces.forEach(nonce -> answerMillis.put(nonce, UNANSWERED));
            sentSettledNumber = latest.number();
            link.accept(batch);
        }
    }

    /** Forgets the sent writes that have their receipts, and returns the nonces of the next unsent ones. */
    private List<Long> scanOutbox(OutboxReader outbox, long nowMillis) {
        List<Long> pending = outbox.listPendingNonces(answerMillis.size() + MAX_BATCH_COUNT);
        int sentCount = answerMillis.size();
        if (answerMillis.keySet().retainAll(new HashSet<>(pending))) {
            receiptCount.addAndGet(sentCount - answerMillis.size());
            receiptTimeoutCount = 0;
        }
        long timeoutMillis =
                Backoff.computeDelay(RECEIPT_TIMEOUT_MILLIS, MAX_RECEIPT_TIMEOUT_MILLIS, receiptTimeoutCount);
        if (answerMillis.values().stream().findFirst().orElse(UNANSWERED)
                < clocks.getReceiptMillis(nowMillis) - timeoutMillis) {
            // The source has lost the write in a failover, a copy of this database has settled its receipt, or
            // deliveries are stopped.
            receiptTimeoutCount++;
            restartStream();
        }
        return pending.stream()
                .filter(nonce -> !answerMillis.containsKey(nonce))
                .toList();
    }

    private List<OfficeWrite> readNextWrites(OutboxReader outbox, List<Long> nonces, long nowMillis) {
        List<OfficeWrite> writes = new ArrayList<>();
        int maxCount = Math.min(nonces.size(), MAX_SENT_COUNT - answerMillis.size());
        long freeBytes = window.getLimitBytes() - getQueuedBytes(nowMillis);
        for (long nonce : nonces.subList(0, maxCount)) {
            OfficeWrite write = outbox.findWrite(nonce).orElse(null);
            freeBytes -= write == null ? 0 : WriteBatch.computeWeight(write);
            if (write == null || (freeBytes < 0 && !writes.isEmpty())) {
                break;
            }
            writes.add(write);
        }
        hasUnsentWrites = !nonces.isEmpty() && (writes.size() < nonces.size() || nonces.size() >= MAX_BATCH_COUNT);
        if (hasUnsentWrites && writes.isEmpty()) {
            // Receipts arrive with deliveries, which are no more frequent than this.
            resumeMillis = environment.monotonicMillis().getAsLong() + MIN_RETRY_MILLIS;
        }
        return writes;
    }

    private void failStream(String cause, long nowMillis) {
        if (++failureCount == ROUTINE_FAILURE_COUNT) {
            LOG.warn("Cannot send the office's writes, will retry: {}", cause);
        } else if (!cause.equals(error)) {
            LOG.info("Sending the office's writes again: {}", cause);
        }
        error = cause;
        firstFailureMillis = failureCount == 1 ? nowMillis : firstFailureMillis;
        persistentError = nowMillis - firstFailureMillis >= PERSISTENT_FAILURE_MILLIS ? cause : "";
        resumeMillis = nowMillis + Backoff.computeDelay(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS, failureCount);
        restartStream();
    }

    private void restartStream() {
        streamId = environment.streamIds().getAsLong();
        nextBatchIndex = 0;
        openBatches.clear();
        openBytes = 0;
        answerMillis.clear();
        hasUnsentWrites = true;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
