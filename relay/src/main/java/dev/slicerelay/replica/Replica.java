package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.capture.Retries;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.keys.KeyRecorder;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Warning;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.StoreThreading;
import dev.slicerelay.store.memory.Checkpointer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the change feed to the store and the ledger, and offers them to the sessions of a {@link DeliveryHub}.
 *
 * <p>The capture thread owns the state, and holds the write lock from a batch's first applied write to its commit. Any
 * thread may call the getters, and the other methods once the feed has stopped.
 */
public final class Replica implements ChangeSink, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    public static final String STORE_DIRECTORY = "store";
    public static final String LEDGER_DIRECTORY = "ledger";

    private final Path storeDirectory;
    private final Path ledgerDirectory;
    private final DeliveryHub hub;
    private final LedgerOptions options;
    private final Duration checkpointInterval;
    private final StoreThreading threading;
    private final LongAdder changeCount = new LongAdder();
    private final LongAdder loadedRowCount = new LongAdder();
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    private CompletableFuture<?> checkpoint = CompletableFuture.completedFuture(null);
    private long nextCheckpointNanos;
    private @Nullable KeyRecorder keyRecorder;
    private DroppedKeyGuard droppedKeyGuard = new DroppedKeyGuard();

    private Consumer<Position> checkpointListener = _ -> {};
    private BooleanSupplier accessRefresher = () -> true;
    private volatile @Nullable SliceStore sliceStore;
    private volatile @Nullable LoadedStore store;
    private volatile AtomicReference<Position> durablePosition = new AtomicReference<>(Position.NONE);
    private volatile String blockedReason = "";
    private volatile List<Warning> checkpointWarnings = List.of();

    /** A loaded store and its ledger. A reader of {@code sliceStore} holds {@code readLock}. */
    public record LoadedStore(SliceStore sliceStore, Ledger ledger, Lock readLock) {}

    public Replica(Path directory, DeliveryHub hub, LedgerOptions options, Duration checkpointInterval) {
        storeDirectory = directory.resolve(STORE_DIRECTORY);
        ledgerDirectory = directory.resolve(LEDGER_DIRECTORY);
        this.hub = hub;
        this.options = options;
        this.checkpointInterval = checkpointInterval;
        threading = new StoreThreading(options.fileExecutor(), lock.writeLock());
    }

    /** Sets the receiver of each position from which a restart can continue. It is called on the capture thread. */
    public void setCheckpointListener(Consumer<Position> listener) {
        checkpointListener = listener;
    }

    /** Sets the implementation of {@link #refreshAccess}, which returns false if it has failed. */
    public void setAccessRefresher(BooleanSupplier refresher) {
        accessRefresher = refresher;
    }

    /** Restores the last checkpoint and returns its position, or {@link Position#NONE} if none can lead to {@code definition}. */
    public Position openCheckpoint(Definition definition) {
        close();
        sliceStore = SliceStore.open(storeDirectory, definition, threading).orElse(null);
        return sliceStore == null ? Position.NONE : publishStore().ledger().getHead();
    }

    @Override
    public void beginRebuild(Definition definition) {

        hub.detachLedger("the relay is rebuilding its store from the source");
        closeStore();
        loadedRowCount.reset();
        blockedReason = "";
        sliceStore = SliceStore.create(storeDirectory, definition, threading);
    }

    @Override
    public void loadRows(int table, int partition, List<byte[]> images) {
        requireNonNull(sliceStore).loadRows(table, partition, images);
        loadedRowCount.add(images.size());
    }

    @Override
    public void finishPartialLoad(Position position) {
        lockSliceStore().commitBatch(position);
    }

    @Override
    public void upsertRow(int table, int partition, byte[] image) {
        prepareWrite().upsertRow(table, partition, image);
        changeCount.increment();
    }

    @Override
    public void deleteRow(int table, int partition, byte[] key) {
        prepareWrite().deleteRow(table, partition, key);
        changeCount.increment();
    }

    @Override
    public void replacePartitions(int table, Set<Integer> partitions) {
        lockSliceStore().replacePartitions(table, partitions);
    }

    @Override
    public Definition getDefinition() {
        return requireNonNull(sliceStore).getDefinition();
    }

    @Override
    public boolean canPrepare(Definition next) {
        return requireNonNull(sliceStore).canPrepare(next);
    }

    @Override
    public boolean needsPreparation(Definition next) {
        return requireNonNull(sliceStore).needsPreparation(next);
    }

    @Override
    public BitSet prepareDefinition(Definition next) {
        return requireNonNull(sliceStore).prepareDefinition(next);
    }

    @Override
    public void loadPendingRows(int table, int partition, List<byte[]> images) {
        requireNonNull(sliceStore).loadPendingRows(table, partition, images);
    }

    @Override
    public double advancePreparation() {
        return requireNonNull(sliceStore).advancePreparation(lock.writeLock());
    }

    @Override
    public void abandonPreparation() {
        requireNonNull(sliceStore).abandonPreparation();
    }

    @Override
    public void changeDefinition(Definition definition) {

        LoadedStore current = store;
        if (current == null) {
            // The batch completes a partial load, which has no ledger yet.
            lockSliceStore().changeDefinition(definition);
            return;
        }
        // The membership log's recorder reads images in the layout of the store's definition.
        current.ledger().awaitLog();
        lockSliceStore().changeDefinition(definition);
        switchSchema(definition.getOfficeSchema());
        // A restart from a checkpoint of the previous definition would repeat the preparation.
        nextCheckpointNanos = options.nanoClock().getAsLong();
    }

    @Override
    public void updateIndexes(Definition definition) {
        switchSchema(definition.getOfficeSchema());
    }

    /** Sessions move to {@code schema} after the next batch or confirmation. */
    private void switchSchema(Schema schema) {
        LoadedStore current = requireNonNull(store);
        if (!schema.equals(current.ledger().getSchema())) {

            Ledger ledger = current.ledger().createSuccessor(schema);
            store = new LoadedStore(current.sliceStore(), ledger, current.readLock());
            hub.attachLedger(ledger, current.sliceStore().getRowCount());
        }
    }

    @Override
    public void expectKeyChanges(KeyEvidence evidence) {
        LoadedStore current = store;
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
        ChangeSet changes = lockSliceStore().commitBatch(position);
        LoadedStore current = store;
        if (current == null) {
            unlockSliceStore();
            current = publishStore();
        } else {
            if (keyRecorder != null) {
                keyRecorder.finishBatch(position);
                keyRecorder = null;
            }
            if (droppedKeyGuard.checkBatch(current.sliceStore(), changes, position.horizon())) {
                publishPolicy();
            }
            current.ledger().appendBatch(position, changes, hub::notifyNewHorizon);
            unlockSliceStore();
        }
        maintainStore(current);
    }

    @Override
    public void confirmCurrent(long asOfNanos, History history) {
        blockedReason = "";
        hub.confirmCurrent(asOfNanos, history);
        maintainStore(requireNonNull(store));
    }

    @Override
    public void applyPolicy(DeliveryPolicy policy) {
        droppedKeyGuard.setPolicy(policy);
        publishPolicy();
    }

    @Override
    public void refreshAccess() throws SQLException {
        if (!accessRefresher.getAsBoolean()) {
            throw Retries.createConflict("cannot read the identities of the offices");
        }
    }

    private void publishPolicy() {
        long horizon = requireNonNull(store).ledger().getHead().horizon();
        hub.setPolicy(droppedKeyGuard.getPolicy(), horizon);
        hub.setHeadWithheld(droppedKeyGuard.findPausedOffices(requireNonNull(sliceStore)), horizon);
    }

    @Override
    public void reportBlocked(String reason) {
        blockedReason = reason;
    }

    @Override
    public boolean isPausedForDroppedKey() {
        return droppedKeyGuard.isPausing();
    }

    /** Returns the definition that the store is loading or preparing, or else the active one. */
    public Optional<Definition> findLatestDefinition() {
        return Optional.ofNullable(sliceStore).map(SliceStore::getLatestDefinition);
    }

    /** Returns null until a store is loaded. */
    public @Nullable LoadedStore getLoadedStore() {
        return store;
    }

    /** Returns the position of the store's last complete checkpoint. */
    private Position getDurablePosition() {
        return requireNonNull(durablePosition.get());
    }

    public RelayOperations.RelayState getState() {
        LoadedStore current = store;
        boolean ready = hub.isReady();
        String detail = ready ? "" : describeDelay();
        return current == null
                ? new RelayOperations.RelayState(
                        false, detail, Position.NONE, loadedRowCount.sum(), changeCount.sum(), 0)
                : new RelayOperations.RelayState(
                        ready,
                        detail,
                        current.ledger().getHead(),
                        current.sliceStore().getRowCount(),
                        changeCount.sum(),
                        current.sliceStore().getMemoryBytes());
    }

    public List<Warning> listWarnings() {
        return checkpointWarnings;
    }

    /** Makes the last batch durable, unless a later one is unfinished, and waits for it. */
    public void writeCheckpoint() {
        checkpoint.join();
        LoadedStore current = store;
        if (current != null && current.sliceStore().isBetweenBatches()) {
            startCheckpoint(current);
            checkpoint.join();
        }
    }

    /** Ends all sessions and frees the store. The replica can be opened or rebuilt again. */
    @Override
    public void close() {
        hub.detachLedger("the relay has closed its store");
        closeStore();
    }

    private void closeStore() {
        LoadedStore loaded = store;
        store = null;
        keyRecorder = null;
        droppedKeyGuard = new DroppedKeyGuard();
        // A checkpoint that completes late must not describe the next store.
        durablePosition = new AtomicReference<>(Position.NONE);
        SliceStore closing = sliceStore;
        sliceStore = null;
        try {
            if (closing != null) {
                closing.close();
            }
            if (loaded != null) {
                loaded.ledger().getKeyLog().close();
            }
        } finally {
            unlockSliceStore();
        }
    }

    private String describeDelay() {
        if (!blockedReason.isEmpty()) {
            return blockedReason;
        }
        return store == null && sliceStore != null
                ? "copying the source: " + loadedRowCount.sum() + " rows so far"
                : "not current with the source";
    }

    private LoadedStore publishStore() {
        SliceStore loaded = requireNonNull(sliceStore);
        Ledger ledger;
        try {
            ledger = new Ledger(
                    loaded, loaded.getStoreId(), loaded.getPosition(), lock.readLock(), ledgerDirectory, options);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the ledger in " + ledgerDirectory, e);
        }
        LoadedStore published = new LoadedStore(loaded, ledger, lock.readLock());
        store = published;
        nextCheckpointNanos = options.nanoClock().getAsLong();
        hub.attachLedger(ledger, loaded.getRowCount());
        return published;
    }

    private void maintainStore(LoadedStore current) {
        current.ledger().getKeyLog().checkReads();
        current.ledger().releaseHorizons(current.sliceStore()::releaseHorizons);
        if (!getDurablePosition().equals(Position.NONE)) {
            checkpointListener.accept(getDurablePosition());
        }
        if (options.nanoClock().getAsLong() - nextCheckpointNanos >= 0 && checkpoint.isDone()) {
            startCheckpoint(current);
        }
    }

    private void startCheckpoint(LoadedStore current) {
        // A checkpoint finds out which files of a wiped directory are missing, and has the store rebuilt.
        if (current.ledger().getHead().equals(getDurablePosition())
                && Files.exists(storeDirectory.resolve(Checkpointer.MANIFEST_FILE))) {
            return;
        }
        nextCheckpointNanos = options.nanoClock().getAsLong() + checkpointInterval.toNanos();
        current.ledger().getKeyLog().flushLog(current.ledger().getHead());
        AtomicReference<Position> result = durablePosition;
        checkpoint = current.ledger()
                .flushLog(getDurablePosition().horizon())
                .thenAcceptBoth(current.sliceStore().startCheckpoint(), (_, position) -> {
                    result.set(position);
                    checkpointWarnings = List.of();
                })
                .exceptionally(failure -> {
                    if (current.sliceStore().equals(sliceStore)) {
                        LOG.warn("Cannot write a checkpoint to {}: {}", storeDirectory, failure.getMessage());
                        checkpointWarnings = List.of(new Warning(
                                Warning.Kind.CHECKPOINT_FAILED,
                                "Cannot write a checkpoint to " + storeDirectory + ", so a restart may need a rebuild: "
                                        + failure.getMessage()));
                    }
                    return null;
                });
    }

    private SliceStore prepareWrite() {
        SliceStore current = requireNonNull(sliceStore);
        return current.canQueueWrite() ? current : lockSliceStore();
    }

    private SliceStore lockSliceStore() {
        if (!lock.isWriteLockedByCurrentThread()) {
            requireNonNull(sliceStore).readQueuedRows();
            lock.writeLock().lock();
        }
        return requireNonNull(sliceStore);
    }

    private void unlockSliceStore() {
        if (lock.isWriteLockedByCurrentThread()) {
            lock.writeLock().unlock();
        }
    }
}
