package dev.slicerelay.replica;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.keys.KeyRecorder;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Retries;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Applies the source's change feed to a {@link SliceStore}. The capture thread is the writer. */
public final class Replica extends StoreReplica<SliceStore> implements ChangeSink {
    private @Nullable KeyRecorder keyRecorder;
    private BooleanSupplier accessRefresher = () -> true;

    /** A loaded store and its ledger. A reader of {@code sliceStore} holds {@code readLock}. */
    public record LoadedStore(SliceStore sliceStore, Ledger ledger, Lock readLock) {}

    public Replica(Path directory, DeliveryHub hub, LedgerOptions options, Duration checkpointInterval) {
        super(directory, hub, options, checkpointInterval, "the source");
    }

    /** Sets the implementation of {@link #refreshAccess}, which returns false if it has failed. */
    public void setAccessRefresher(BooleanSupplier refresher) {
        accessRefresher = refresher;
    }

    /** Restores the last checkpoint and returns its position, or {@link Position#NONE} if none can lead to {@code definition}. */
    public Position openCheckpoint(Definition definition) {
        return openStore((directory, threading) -> SliceStore.open(directory, definition, threading));
    }

    @Override
    public void beginRebuild(Definition definition) {
        keyRecorder = null;
        createStore((directory, threading) -> SliceStore.create(directory, definition, threading));
    }

    @Override
    public void loadRows(int table, int partition, List<byte[]> images) {
        requireStore().loadRows(table, partition, images);
        countLoadedRows(images.size());
    }

    @Override
    public void finishPartialLoad(Position position) {
        lockStore().commitBatch(position);
    }

    @Override
    public void upsertRow(int table, int partition, byte[] image) {
        prepareWrite().upsertRow(table, partition, image);
        countChanges(1);
    }

    @Override
    public void upsertDistinctRows(int table, int partition, List<byte[]> images) {
        lockStore().upsertDistinctRows(table, partition, images);
        countChanges(images.size());
    }

    @Override
    public void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
        prepareWrite().patchRow(table, partition, image, keptColumns);
        countChanges(1);
    }

    @Override
    public void deleteRow(int table, int partition, byte[] key) {
        prepareWrite().deleteRow(table, partition, key);
        countChanges(1);
    }

    @Override
    public void replacePartitions(int table, Set<Integer> partitions) {
        lockStore().replacePartitions(table, partitions);
    }

    @Override
    public Definition getDefinition() {
        return requireStore().getDefinition();
    }

    @Override
    public boolean canPrepare(Definition next) {
        return requireStore().canPrepare(next);
    }

    @Override
    public boolean needsPreparation(Definition next) {
        return requireStore().needsPreparation(next);
    }

    @Override
    public BitSet prepareDefinition(Definition next) {
        return requireStore().prepareDefinition(next);
    }

    @Override
    public void loadPendingRows(int table, int partition, List<byte[]> images) {
        requireStore().loadPendingRows(table, partition, images);
    }

    @Override
    public double advancePreparation() {
        return requireStore().advancePreparation(getWriteLock());
    }

    @Override
    public void abandonPreparation() {
        requireStore().abandonPreparation();
    }

    @Override
    public void changeDefinition(Definition definition) {
        changeLayout(store -> store.changeDefinition(definition));
    }

    @Override
    public void updateIndexes(Definition definition) {
        switchSchema(definition.getOfficeSchema());
    }

    @Override
    public void expectKeyChanges(KeyEvidence evidence) {
        LoadedStore current = getLoadedStore();
        keyRecorder = current == null || evidence.isEmpty()
                ? null
                : new KeyRecorder(
                        current.ledger().getKeyLog(),
                        evidence,
                        new SliceRows(current.sliceStore()),
                        current.ledger().getHead());
    }

    @Override
    public void commitBatch(Position position) {
        KeyRecorder recorder = keyRecorder;
        keyRecorder = null;
        commitStore(position, _ -> {
            if (recorder != null) {
                recorder.finishBatch(position);
            }
        });
    }

    @Override
    public void refreshAccess() throws SQLException {
        if (!accessRefresher.getAsBoolean()) {
            throw Retries.createConflict("cannot read the identities of the offices");
        }
    }

    /** Returns the definition that the store is loading or preparing, or else the active one. */
    public Optional<Definition> findLatestDefinition() {
        return findStore().map(SliceStore::getLatestDefinition);
    }

    /** Returns null until a store is loaded. */
    public @Nullable LoadedStore getLoadedStore() {
        Published<SliceStore> current = getPublished();
        return current == null ? null : new LoadedStore(current.store(), current.ledger(), current.readLock());
    }

    private SliceStore prepareWrite() {
        SliceStore current = requireStore();
        return current.canQueueWrite() ? current : lockStore();
    }
}
