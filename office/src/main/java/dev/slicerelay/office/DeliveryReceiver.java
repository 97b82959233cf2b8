package dev.slicerelay.office;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.ApplyReport;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.PartialChunk;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one delivery at a time from its Begin, through the spool, to its commit. A resumable transfer outlives its
 * connection. Owned by the thread that drives the {@link OfficeSession}.
 */
final class DeliveryReceiver {
    /** A {@link StreamingApply} releases the write lock after this long without a message, or without a chunk. */
    private static final long STREAMING_MESSAGE_TIMEOUT_MILLIS = 2_000;

    private static final long STREAMING_CHUNK_TIMEOUT_MILLIS = 10_000;

    /** Deleted keys compress so well that half a million fit the spool's memory. */
    private static final int MIN_STREAMING_ROW_COUNT = 20_000;

    /** From this size on, a catch-up on a slow link must be applied while it arrives to end within 30 s. */
    private static final int MIN_BLOCKING_STREAM_ROW_COUNT = 1_000_000;

    static final int MIN_QUEUED_ROW_COUNT = 20_000;

    private final OfficeDatabase database;
    private final Spool spool;
    private final SpoolProgress progress;
    private final OfficeSession.Environment environment;

    private @Nullable Transfer transfer;
    private @Nullable Reception reception;
    private @Nullable StreamingApply streaming;
    private long lastChunkMillis;

    /** When the last Commit arrived, and when its delivery got its turn. */
    private long commitMillis;

    private long turnMillis;

    /** Completing a partial chunk needs the database, so the delivery is then applied only when it has arrived. */
    private boolean hasPartialChunk;

    private boolean hasCommittedOnConnection;
    private boolean hasReceivedRemovalLimits;
    private boolean expectsContinuation;
    private @Nullable DeliveredKeys keys;
    private Instant receiveTime = Instant.EPOCH;

    /** The delivery in the spool. An {@code id} of 0 cannot resume. Its own chunks follow {@code inheritedChunkCount} of an earlier one. */
    private record Transfer(long id, Position from, Schema schema, Instant beginTime, int inheritedChunkCount) {}

    /** The part of a transfer that arrives on the current connection, after {@code startRowCount} spooled rows. */
    private record Reception(
            Message.Begin begin, Schema schema, Set<String> migratedTables, long startMillis, long startRowCount) {
        long estimateRemainingMillis(long nowMillis, long rowCount) {
            return (nowMillis - startMillis)
                    * (begin.expectedRowCount() - rowCount)
                    / Math.max(1, rowCount - startRowCount);
        }
    }

    DeliveryReceiver(OfficeDatabase database, Spool spool, OfficeSession.Environment environment) {
        this.database = database;
        this.spool = spool;
        progress = new SpoolProgress(spool);
        this.environment = environment;
    }

    /** Returns whether a delivery has begun on the current connection and is not committed. */
    boolean isReceiving() {
        return reception != null;
    }

    /** Returns whether a {@link StreamingApply} owns the database. */
    boolean isStreaming() {
        return streaming != null;
    }

    boolean hasResumableTransfer() {
        return transfer != null && transfer.id() != 0;
    }

    OptionalLong findTransferId() {
        return transfer == null ? OptionalLong.empty() : OptionalLong.of(transfer.id());
    }

    int getSpooledChunkCount() {
        return transfer == null ? 0 : spool.getChunkCount() - transfer.inheritedChunkCount();
    }

    /** See {@link SpoolProgress#restoreProgress}. */
    void restoreProgress(ProgressFile file) {
        progress.restoreProgress(file);
    }

    Message.@Nullable TransferProgress findProgress(Position position) {
        return progress.findProgress(position);
    }

    void recordProgress(Message.TransferProgress next) {
        progress.recordProgress(next);
    }

    /** Makes the next Begin continue the progress that the office has offered. */
    void expectContinuation() {
        expectsContinuation = true;
    }

    void beginDelivery(Message.Begin begin, Schema schema) {
        setRemovalLimits(Message.RemovalLimits.NONE);
        database.setRepairChunkCount(0);
        clearKeys();
        if (begin.firstChunkIndex() == 0) {
            if (expectsContinuation) {
                expectsContinuation = false;
                progress.continueProgress(begin.from(), schema);
            } else {
                clearSpool();
                spool.checkUsableSpace(begin.expectedRowCount());
            }
            receiveTime = environment.wallClock().instant();
            transfer = new Transfer(begin.transferId(), begin.from(), schema, receiveTime, spool.getChunkCount());
        } else if (transfer == null
                || begin.firstChunkIndex() != getSpooledChunkCount()
                || !transfer.equals(new Transfer(
                        begin.transferId(),
                        begin.from(),
                        schema,
                        transfer.beginTime(),
                        transfer.inheritedChunkCount()))) {
            throw new MalformedDataException(
                    "the spool of " + spool.getChunkCount() + " chunks does not match " + begin);
        }
        database.expectDelivery(begin.expectedRowCount());
        hasPartialChunk = false;
        reception = new Reception(
                begin,
                schema,
                MigratedTables.listNames(database.getSchema(), schema),
                environment.monotonicMillis().getAsLong(),
                spool.getRowCount());
    }

    /** Cancels a {@link StreamingApply}, whose transaction has not counted the rows. */
    void setRemovalLimits(Message.RemovalLimits limits) {
        cancelStreaming();
        hasReceivedRemovalLimits |= !limits.equals(Message.RemovalLimits.NONE);
        database.setRemovalLimits(limits);
    }

    /** Returns the keys of the delivery, for an addition. Cancels a {@link StreamingApply}, which has begun without them. */
    DeliveredKeys getKeys() {
        cancelStreaming();
        if (keys == null) {
            keys = new DeliveredKeys();
            database.setDeliveredKeys(keys);
        }
        return keys;
    }

    private void clearKeys() {
        try (DeliveredKeys previous = keys) {
            keys = null;
            if (previous != null) {
                database.setDeliveredKeys(new DeliveredKeys());
            }
        }
    }

    void receiveChunk(Message.Chunk chunk) {
        Reception current = requireNonNull(reception);
        spool.addChunk(PartialChunk.isPartial(chunk) ? completeChunk(current.schema(), chunk) : chunk);
        receiveTime = environment.wallClock().instant();
        lastChunkMillis = environment.monotonicMillis().getAsLong();
        Executor executor = environment.applyExecutor();
        if (streaming != null) {
            streaming.onChunkSpooled();
        } else if (executor != null
                && !hasPartialChunk
                && (spool.isOnDisk() || spool.getRowCount() >= MIN_STREAMING_ROW_COUNT)
                && StreamingApply.shouldStart(
                        current.estimateRemainingMillis(lastChunkMillis, spool.getRowCount()),
                        current.begin().expectedRowCount())) {
            startStreaming(current, executor);
        }
    }

    private void startStreaming(Reception current, Executor executor) {
        boolean mayBlockWriters = mayBlockWriters(current.begin());
        if (!mayBlockWriters && !mayMergeEarly(current)) {
            return;
        }
        spool.moveToDisk();
        StreamingApply apply = new StreamingApply(database, spool, current.begin(), mayBlockWriters);
        Runnable transaction = () -> apply.runTransaction(current.schema());
        MachineQueue queue = environment.queue();
        if (mayBlockWriters || queue == null) {
            executor.execute(wrapInTurn(current.begin().expectedRowCount(), apply::isCancelled, transaction));
        } else {
            // While other merges fill the cores, an early start gains nothing.
            executor.execute(() -> {
                if (!queue.tryRunInMergeTurn(transaction)) {
                    apply.skipTransaction();
                }
            });
        }
        streaming = apply;
    }

    private Message.Chunk completeChunk(Schema schema, Message.Chunk chunk) {
        hasPartialChunk = true;
        cancelStreaming();
        PartialChunk partial = new PartialChunk(schema, chunk);
        database.readDeliveredRows(chunk.table(), partial.listKeys(), partial::completeRow);
        // The next Hello reports the error, and a relay then sends whole rows.
        return partial.encodeWholeChunk()
                .orElseThrow(() -> new OfficeDatabaseException("a large value in table "
                        + schema.getTable(chunk.table()).getDisplayName()
                        + " was changed or deleted locally, so the relay must send it again"));
    }

    /** Only a large catch-up may block local writers while it waits for the network. */
    private boolean mayBlockWriters(Message.Begin begin) {
        return !database.blocksLocalWriters()
                || (!hasCommittedOnConnection && begin.expectedRowCount() >= MIN_BLOCKING_STREAM_ROW_COUNT);
    }

    /** Removal limits follow the last chunk, and would cancel the merge. */
    private boolean mayMergeEarly(Reception current) {
        return !hasReceivedRemovalLimits
                && database.expectsPageMerge(current.begin().expectedRowCount())
                && current.schema().equals(database.getSchema());
    }

    /** A delivery that mostly deletes is the shorter job, and revokes rows, so it has priority. */
    private Runnable wrapInTurn(long rowCount, BooleanSupplier isCancelled, Runnable delivery) {
        MachineQueue queue = environment.queue();
        Schema stored = database.getSchema();
        // A migration may rewrite or index a table, and every office of a machine gets it at once.
        boolean isMigration =
                stored != null && !stored.equals(requireNonNull(transfer).schema());
        if (queue == null || (rowCount < MIN_QUEUED_ROW_COUNT && !isMigration)) {
            return delivery;
        }
        if (isMigration) {
            return () -> queue.runInLockingTurn(isCancelled, delivery);
        }
        if (database.expectsPageMerge(rowCount)) {
            return () -> queue.runInMergeTurn(isCancelled, delivery);
        }
        boolean mostlyDeletes = spool.getDeletedRowCount() > spool.getRowCount() / 2;
        return mostlyDeletes
                ? () -> queue.runWithPriority(isCancelled, delivery)
                : () -> queue.runInTurn(isCancelled, delivery);
    }

    /** A repair cancels a {@link StreamingApply}, whose transaction has kept no copies. */
    void setRepairChunkCount(int chunkCount) {
        if (chunkCount > 0) {
            cancelStreaming();
            database.setRepairChunkCount(chunkCount);
        }
    }

    AppliedDelivery commitDelivery(Position to) {
        Transfer completed = requireNonNull(transfer);
        Position from = completed.from();
        if (to.epoch() == from.epoch() && to.horizon() < from.horizon()) {
            throw new MalformedDataException("a delivery goes backwards from " + from + " to " + to);
        }
        commitMillis = environment.monotonicMillis().getAsLong();
        turnMillis = commitMillis;
        if (streaming == null || !streaming.commitDelivery(to)) {
            wrapInTurn(spool.getRowCount(), () -> false, () -> {
                        turnMillis = environment.monotonicMillis().getAsLong();
                        database.applyDelivery(completed.schema(), from, () -> to, spool, spool.getRowCount());
                    })
                    .run();
        }
        hasCommittedOnConnection = true;
        AppliedDelivery delivery = describeDelivery(to);
        discardTransfer();
        return delivery;
    }

    /** Describes {@code delivery}, which {@link #commitDelivery} has just returned, if it is large. */
    @Nullable
    ApplyReport createApplyReport(AppliedDelivery delivery) {
        String slowPath = database.pollSlowPath();
        return delivery.rowCount() < ApplyReport.MIN_ROW_COUNT
                ? null
                : new ApplyReport(
                        environment.monotonicMillis().getAsLong() - commitMillis, turnMillis - commitMillis, slowPath);
    }

    /** Returns the received delivery as if it had just been committed at {@code to}. */
    AppliedDelivery describeDelivery(Position to) {
        Transfer completed = requireNonNull(transfer);
        return new AppliedDelivery(
                        to,
                        spool.getTableNames(completed.schema()),
                        spool.getRowCount(),
                        spool.getByteCount(),
                        completed.beginTime(),
                        environment.wallClock().instant(),
                        receiveTime)
                .withAdditionalTables(requireNonNull(reception).migratedTables());
    }

    /** Ends the reception of a closed connection, and keeps the spool only if its transfer can resume. */
    void suspendTransfer() {
        hasCommittedOnConnection = false;
        expectsContinuation = false;
        reception = null;
        cancelStreaming();
        if (transfer != null && transfer.id() == 0) {
            discardTransfer();
        }
    }

    /** Ends a transfer that its relay will not resume, and keeps what any relay can continue. */
    void abandonTransfer() {
        if (progress.hasProgress()) {
            transfer = null;
        } else {
            discardTransfer();
        }
    }

    /** Releases the spool, and leaves the saved progress to the next run. */
    void close() {
        progress.closeFile();
        discardTransfer();
    }

    private void clearSpool() {
        progress.clearProgress();
        spool.clear();
    }

    void discardTransfer() {
        cancelStreaming();
        reception = null;
        transfer = null;
        clearSpool();
        clearKeys();
    }

    void cancelStreamingIfStalled(long nowMillis, long lastMessageMillis) {
        if (nowMillis - lastMessageMillis >= STREAMING_MESSAGE_TIMEOUT_MILLIS
                || nowMillis - lastChunkMillis >= STREAMING_CHUNK_TIMEOUT_MILLIS) {
            cancelStreaming();
        }
    }

    void cancelStreaming() {
        if (streaming != null) {
            streaming.cancelDelivery();
            streaming = null;
        }
    }
}
