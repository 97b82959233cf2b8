package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.closure.AssignedRows;
import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.replica.StoreReplica;
import dev.slicerelay.store.memory.ParallelTasks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a parent's {@link FeedRecord}s to an {@link AssignedStore}. An update is staged until its commit, so a slow or broken link
 * neither delays the edge's offices nor leaves a part of a batch. Only a rebuild's first pass goes straight into the new store.
 */
public final class AssignedReplica extends StoreReplica<AssignedStore> {
    private static final Logger LOG = LoggerFactory.getLogger(AssignedReplica.class);

    /** Beyond this size of its decoded rows, an update is staged on disk. */
    private static final long MAX_STAGED_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** The objects of a decoded row. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** A rebuild decodes and stores this many records at once. */
    private static final int LOADED_RECORD_COUNT = 4 * ParallelTasks.MAX_THREAD_COUNT;

    private final Path spillDirectory;

    private @Nullable StagedUpdate update;
    private @Nullable DeliveryPolicy policy;
    private @Nullable History history;
    private RowEraser eraser = new RowEraser();

    private final class StagedUpdate implements AutoCloseable {
        final FeedRecord.@Nullable Begin begin;
        final Schema schema;
        final SpillBuffer storage = new SpillBuffer(spillDirectory, 0);
        final List<Supplier<FeedRecord>> rows = new ArrayList<>();
        final List<Supplier<FeedRecord>> keyChanges = new ArrayList<>();
        final List<byte[]> loadRecords = new ArrayList<>();
        long heapBytes;

        StagedUpdate(FeedRecord.@Nullable Begin begin) {
            this.begin = begin;
            schema = begin != null && begin.schema() != null
                    ? begin.schema()
                    : requireStore().getDefinition().schema();
        }

        Supplier<FeedRecord> stageRecord(FeedRecord record, byte[] bytes, long decodedBytes) {
            heapBytes += decodedBytes;
            if (heapBytes <= MAX_STAGED_HEAP_BYTES) {
                return () -> record;
            }
            SpillBuffer.Handle handle = storage.writeBytes(bytes);
            return () -> FeedCodec.decodeRecord(storage.readBytes(handle), () -> schema);
        }

        @Override
        public void close() {
            storage.close();
        }
    }

    public AssignedReplica(Path directory, DeliveryHub hub, LedgerOptions options, Duration checkpointInterval) {
        super(directory, hub, options, checkpointInterval, "its parent");
        spillDirectory = directory.resolve(LEDGER_DIRECTORY);
        hub.allowUnconfirmedAdmission();
    }

    /** Restores the last checkpoint and returns its position, or {@link Position#NONE}. */
    public Position openCheckpoint() {
        eraser = new RowEraser();
        policy = null;
        return openStore(AssignedStore::open);
    }

    Subscription createSubscription() {
        Published<AssignedStore> current = getPublished();
        return current == null
                ? Subscription.EMPTY
                : new Subscription(
                        current.ledger().getHead(),
                        SchemaCodec.hashSchema(current.ledger().getSchema()),
                        current.store().getOffices());
    }

    void discardUpdate() {
        try (StagedUpdate _ = update) {
            update = null;
        }
    }

    void maintainPublishedStore() {
        if (getPublished() != null) {
            maintainStore();
            advanceErasure();
        }
    }

    private void advanceErasure() {
        if (eraser.runStep(requireStore(), requireNonNull(getPublished()).ledger(), getWriteLock())) {
            requestCheckpoint();
            maintainStore();
        }
    }

    void applyRecord(byte[] bytes) {
        if (FeedCodec.isLoad(bytes)) {
            queueLoad(bytes);
            return;
        }
        loadQueuedRows();
        switch (FeedCodec.decodeRecord(bytes, () -> openUpdate().schema)) {
            case FeedRecord.Begin begin -> beginTransfer(begin);
            case FeedRecord.Rows rows ->
                openUpdate().rows.add(openUpdate().stageRecord(rows, bytes, estimateBytes(rows)));
            case FeedRecord.KeyChanges keys ->
                openUpdate()
                        .keyChanges
                        .add(openUpdate()
                                .stageRecord(
                                        keys,
                                        bytes,
                                        bytes.length
                                                + 2L
                                                        * ROW_OVERHEAD_BYTES
                                                        * keys.changes().size()));
            case FeedRecord.Commit commit -> {
                commitUpdate(openUpdate(), commit);
                discardUpdate();
            }
            case FeedRecord.EmptyBatches batches ->
                batches.positions().forEach(position -> {
                    checkTarget(position);
                    commitStore(position, _ -> {});
                });
            case FeedRecord.Policy next
            when next.onlyAddsPauses() -> {
                // A store that has had no policy has had no confirmation either, and serves nobody.
                if (policy != null && getPublished() != null) {
                    setPolicy(policy.withPausesOf(next.policy()));
                }
            }
            case FeedRecord.Policy next -> setPolicy(next.policy());
            case FeedRecord.Confirmation confirmation -> {
                history = confirmation.history() != null ? confirmation.history() : requireNonNull(history);
                confirmCurrent(confirmation.pollNanos(), history);
                advanceErasure();
            }
        }
    }

    private void queueLoad(byte[] record) {
        StagedUpdate staged = openUpdate();
        staged.loadRecords.add(record);
        if (staged.loadRecords.size() == LOADED_RECORD_COUNT || record.length > 2 * FeedCodec.MAX_CHUNK_BYTES) {
            loadQueuedRows();
        }
    }

    private void loadQueuedRows() {
        StagedUpdate staged = update;
        if (staged == null || staged.loadRecords.isEmpty()) {
            return;
        }
        AssignedRows[] parts = new AssignedRows[staged.loadRecords.size()];
        ParallelTasks.runTasks(
                parts.length,
                index -> parts[index] =
                        toAssignedRows(FeedCodec.decodeRecord(staged.loadRecords.get(index), () -> staged.schema)));
        staged.loadRecords.clear();
        requireStore().loadRows(List.of(parts));
        Stream.of(parts).forEach(part -> countLoadedRows(part.values().size()));
    }

    private static AssignedRows toAssignedRows(FeedRecord record) {
        FeedRecord.Rows rows = (FeedRecord.Rows) record;
        return new AssignedRows(
                rows.table(), rows.kind() != FeedRecord.RowKind.KEY, rows.values(), rows.edits(), rows.editNumbers());
    }

    private static long estimateBytes(FeedRecord.Rows rows) {
        long byteCount = (long) Long.BYTES * rows.edits().getWords().length;
        for (byte[] value : rows.values()) {
            byteCount += (long) ROW_OVERHEAD_BYTES + value.length;
        }
        return byteCount;
    }

    private StagedUpdate openUpdate() {
        StagedUpdate current = update;
        if (current == null) {
            current = new StagedUpdate(null);
            update = current;
        }
        return current;
    }

    private void beginTransfer(FeedRecord.Begin begin) {
        discardUpdate();
        if (begin.from().equals(Position.NONE)) {
            LOG.info("Copying the rows of this edge's offices from its parent");
            eraser = new RowEraser();
            createStore((directory, threading) ->
                    AssignedStore.create(directory, requireNonNull(begin.schema()), threading));
        } else if (!begin.from().equals(requireStore().getPosition())) {
            throw new MalformedDataException("an update starts at " + begin.from() + ", and the store is at "
                    + requireStore().getPosition());
        }
        update = new StagedUpdate(begin);
    }

    private void commitUpdate(StagedUpdate staged, FeedRecord.Commit commit) {
        AssignedStore store = requireStore();
        checkTarget(commit.position());
        DeliveryPolicy nextPolicy = commit.policy();
        if (getPublished() == null) {
            store.finishLoad();
        } else {
            // A pause takes effect before the batch, and a resume after it.
            if (nextPolicy != null) {
                applyPolicy(policy == null ? nextPolicy : nextPolicy.withPausesOf(policy));
            }
            FeedRecord.Begin begin = staged.begin;
            if (begin != null && begin.schema() != null) {
                changeLayout(locked -> locked.changeSchema(staged.schema, begin.replacedTables()));
            }
        }
        writeRows(staged.rows);
        AssignedOffices previousOffices = store.getOffices();
        if (commit.offices() != null) {
            lockStore().assignOffices(commit.offices());
        }
        commitStore(commit.position(), ledger -> {
            // The parent has sent no earlier key of a new office's rows.
            if (store.getSlotLimit() > previousOffices.getSlotLimit()) {
                ledger.getKeyLog().discardCompleteness(Long.MAX_VALUE);
            }
            for (Supplier<FeedRecord> record : staged.keyChanges.reversed()) {
                ledger.getKeyLog()
                        .importChanges(
                                ((FeedRecord.KeyChanges) record.get()).changes().reversed(), commit.position());
            }
            if (commit.offices() != null) {
                getDeliveryHub().endUnservedSessions(ledger);
            }
        });
        if (nextPolicy != null) {
            setPolicy(nextPolicy);
        }
    }

    private void checkTarget(Position target) {
        if (target.horizon() <= requireStore().getPosition().horizon()) {
            throw new MalformedDataException("an update ends at " + target + ", and the store is at "
                    + requireStore().getPosition());
        }
    }

    private void writeRows(List<Supplier<FeedRecord>> records) {
        List<AssignedRows> parts = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < records.size(); index++) {
            FeedRecord.Rows rows = (FeedRecord.Rows) records.get(index).get();
            parts.add(toAssignedRows(rows));
            countChanges(rows.values().size());
            byteCount += estimateBytes(rows);
            if (byteCount >= MAX_STAGED_HEAP_BYTES / 8 || index == records.size() - 1) {
                lockStore().writeRows(parts);
                parts.clear();
                byteCount = 0;
            }
        }
    }

    private void setPolicy(DeliveryPolicy next) {
        policy = next;
        applyPolicy(next);
    }
}
