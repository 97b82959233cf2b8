package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.TableStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Warning;
import dev.slicerelay.store.StoreThreading;
import dev.slicerelay.store.memory.Checkpointer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store and its ledger, offered to the sessions of a {@link DeliveryHub}. A subclass writes the store from its feed.
 *
 * <p>One <em>writer</em> thread owns the state, and holds the write lock from a batch's first applied write to its commit. Any
 * thread may call the getters, and the other methods once the feed has stopped.
 */
public abstract class StoreReplica<S extends TableStore> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreReplica.class);
    public static final String STORE_DIRECTORY = "store";
    public static final String LEDGER_DIRECTORY = "ledger";

    private static final int MAX_POLICY_COUNT = 256;

    private final Path storeDirectory;
    private final Path ledgerDirectory;
    private final DeliveryHub hub;
    private final LedgerOptions options;
    private final Duration checkpointInterval;
    private final String originName;
    private final StoreThreading threading;
    private final LongAdder changeCount = new LongAdder();
    private final LongAdder loadedRowCount = new LongAdder();
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    private CompletableFuture<?> checkpoint = CompletableFuture.completedFuture(null);
    private long nextCheckpointNanos;
    private boolean isCheckpointRequested;
    private DroppedKeyGuard droppedKeyGuard = new DroppedKeyGuard();

    private Consumer<Position> checkpointListener = _ -> {};
    private volatile Runnable progressListener = () -> {};
    private volatile @Nullable S store;
    private volatile @Nullable Published<S> published;
    private volatile @Nullable Confirmation confirmation;
    private volatile AtomicReference<Position> durablePosition = new AtomicReference<>(Position.NONE);
    private volatile String blockedReason = "";
    private volatile List<Warning> checkpointWarnings = List.of();

    /**
     * A loaded store and its ledger. A reader of {@code store} holds {@code readLock}.
     *
     * @param policies the recent policies, each by the first horizon after which it applies
     */
    public record Published<S extends TableStore>(
            S store, Ledger ledger, Lock readLock, NavigableMap<Long, DeliveryPolicy> policies) {}

    /** States that {@code horizon} of {@code store} includes everything that the source committed before {@code asOfNanos}. */
    public record Confirmation(TableStore store, long horizon, long asOfNanos, History history) {}

    /** {@code originName} says in messages what the feed follows. */
    protected StoreReplica(
            Path directory, DeliveryHub hub, LedgerOptions options, Duration checkpointInterval, String originName) {
        storeDirectory = directory.resolve(STORE_DIRECTORY);
        ledgerDirectory = directory.resolve(LEDGER_DIRECTORY);
        this.hub = hub;
        this.options = options;
        this.checkpointInterval = checkpointInterval;
        this.originName = originName;
        threading = new StoreThreading(options.fileExecutor(), lock.writeLock());
    }

    /** Sets the receiver of each position from which a restart can continue. It is called on the writer thread. */
    public final void setCheckpointListener(Consumer<Position> listener) {
        checkpointListener = listener;
    }

    /** Sets the task that the writer thread runs after each batch, policy and confirmation. It must not block. */
    public final void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    /** Replaces the store by the one that {@code opener} restores, and returns its position or {@link Position#NONE}. */
    protected final Position openStore(BiFunction<Path, StoreThreading, Optional<S>> opener) {
        close();
        store = opener.apply(storeDirectory, threading).orElse(null);
        return store == null ? Position.NONE : publishStore().ledger().getHead();
    }

    /** Replaces the store by an empty one, which its first {@link #commitStore} publishes. */
    protected final void createStore(BiFunction<Path, StoreThreading, S> factory) {
        hub.detachLedger("the relay is rebuilding its store from " + originName);
        closeStore();
        loadedRowCount.reset();
        blockedReason = "";
        store = factory.apply(storeDirectory, threading);
    }

    protected final Optional<S> findStore() {
        return Optional.ofNullable(store);
    }

    protected final S requireStore() {
        return requireNonNull(store);
    }

    /** Excludes the readers until the next commit. */
    protected final S lockStore() {
        if (!lock.isWriteLockedByCurrentThread()) {
            hub.setApplyingBatch(true);
            requireStore().readQueuedRows();
            lock.writeLock().lock();
        }
        return requireStore();
    }

    protected final Lock getWriteLock() {
        return lock.writeLock();
    }

    protected final void countLoadedRows(int count) {
        loadedRowCount.add(count);
    }

    protected final void countChanges(long count) {
        changeCount.add(count);
    }

    /** Starts a batch with {@code change}, which gives the store another definition. */
    protected final void changeLayout(Consumer<S> change) {
        Published<S> current = published;
        if (current == null) {
            // The batch completes a partial load, which has no ledger yet.
            change.accept(lockStore());
            return;
        }
        // The membership log's recorder reads images in the layout of the store's definition.
        current.ledger().awaitLog();
        change.accept(lockStore());
        Schema schema = current.store().getDefinition().getOfficeSchema();
        if (!TableIndexes.forSchema(current.store(), schema)
                .equals(current.ledger().getTableIndexes())) {
            attachSuccessor(current, schema);
        }
        switchSchema(schema);
        // A restart from a checkpoint of the previous definition would repeat the preparation.
        nextCheckpointNanos = options.nanoClock().getAsLong();
    }

    /** Sessions move to {@code schema} after the next batch or confirmation. */
    protected final void switchSchema(Schema schema) {
        Published<S> current = requireNonNull(published);
        if (!schema.equals(current.ledger().getSchema())) {
            attachSuccessor(current, schema);
        }
    }

    private void attachSuccessor(Published<S> current, Schema schema) {
        Ledger ledger = current.ledger().createSuccessor(schema);
        published = new Published<>(current.store(), ledger, current.readLock(), current.policies());
        hub.attachLedger(ledger, current.store().getRowCount());
    }

    /** Commits a batch, or the load. {@code finisher} runs between the commit of a batch and its first reader. */
    protected final void commitStore(Position position, Consumer<Ledger> finisher) {
        ChangeSet changes = lockStore().commitBatch(position);
        Published<S> current = published;
        if (current == null) {
            unlockStore();
            current = publishStore();
        } else {
            finisher.accept(current.ledger());
            if (droppedKeyGuard.checkBatch(current.store(), changes, position.horizon())) {
                publishPolicy();
            }
            current.ledger().appendBatch(position, changes, hub::notifyNewHorizon);
            unlockStore();
        }
        progressListener.run();
        maintainStore();
    }

    /** See {@link dev.slicerelay.capture.ChangeSink#confirmCurrent}. */
    public final void confirmCurrent(long asOfNanos, History history) {
        Published<S> current = requireNonNull(published);
        blockedReason = "";
        hub.confirmCurrent(asOfNanos, history);
        confirmation =
                new Confirmation(current.store(), current.ledger().getHead().horizon(), asOfNanos, history);
        progressListener.run();
        maintainStore();
    }

    /** See {@link dev.slicerelay.capture.ChangeSink#applyPolicy}. */
    public final void applyPolicy(DeliveryPolicy policy) {
        Published<S> current = requireNonNull(published);
        droppedKeyGuard.setPolicy(policy);
        publishPolicy();
        current.policies().put(current.ledger().getHead().horizon(), policy);
        if (current.policies().size() > MAX_POLICY_COUNT) {
            current.policies().pollFirstEntry();
        }
        progressListener.run();
    }

    private void publishPolicy() {
        long horizon = requireNonNull(published).ledger().getHead().horizon();
        hub.setPolicy(droppedKeyGuard.getPolicy(), horizon);
        hub.setHeadWithheld(droppedKeyGuard.findPausedOffices(requireStore()), horizon);
    }

    /** See {@link dev.slicerelay.capture.ChangeSink#reportBlocked}. */
    public final void reportBlocked(String reason) {
        blockedReason = reason;
    }

    public final boolean isPausedForDroppedKey() {
        return droppedKeyGuard.isPausing();
    }

    public final DeliveryHub getDeliveryHub() {
        return hub;
    }

    /** Returns null until a store is loaded. */
    public final @Nullable Published<S> getPublished() {
        return published;
    }

    /** Returns null until the present store has been confirmed. */
    public final @Nullable Confirmation getConfirmation() {
        return confirmation;
    }

    /** Returns the position of the store's last complete checkpoint. */
    private Position getDurablePosition() {
        return requireNonNull(durablePosition.get());
    }

    public final RelayOperations.RelayState getState() {
        Published<S> current = published;
        boolean ready = hub.isReady();
        String detail = ready ? "" : describeDelay();
        return current == null
                ? new RelayOperations.RelayState(
                        false, detail, Position.NONE, loadedRowCount.sum(), changeCount.sum(), 0)
                : new RelayOperations.RelayState(
                        ready,
                        detail,
                        current.ledger().getHead(),
                        current.store().getRowCount(),
                        changeCount.sum(),
                        current.store().getMemoryBytes());
    }

    public final List<Warning> listWarnings() {
        return checkpointWarnings;
    }

    /** Waits for the checkpoint that is being written, if any. */
    public final void awaitCheckpoint() {
        checkpoint.join();
    }

    /** Makes the last batch durable, unless a later one is unfinished, and waits for it. */
    public final void writeCheckpoint() {
        awaitCheckpoint();
        Published<S> current = published;
        if (current != null && current.store().isBetweenBatches()) {
            startCheckpoint(current, /* mayYield= */ false);
            checkpoint.join();
        }
    }

    /** Ends all sessions and frees the store. The replica can be opened or rebuilt again. */
    @Override
    public final void close() {
        hub.detachLedger("the relay has closed its store");
        closeStore();
    }

    private void closeStore() {
        Published<S> loaded = published;
        published = null;
        confirmation = null;
        droppedKeyGuard = new DroppedKeyGuard();
        // A checkpoint that completes late must not describe the next store.
        durablePosition = new AtomicReference<>(Position.NONE);
        S closing = store;
        store = null;
        try {
            if (closing != null) {
                closing.close();
            }
            if (loaded != null) {
                loaded.ledger().getKeyLog().close();
            }
        } finally {
            unlockStore();
        }
    }

    private String describeDelay() {
        if (!blockedReason.isEmpty()) {
            return blockedReason;
        }
        return published == null && store != null
                ? "copying " + originName + ": " + loadedRowCount.sum() + " rows so far"
                : "not current with " + originName;
    }

    private Published<S> publishStore() {
        S loaded = requireStore();
        Ledger ledger;
        try {
            ledger = new Ledger(
                    loaded, loaded.getStoreId(), loaded.getPosition(), lock.readLock(), ledgerDirectory, options);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the ledger in " + ledgerDirectory, e);
        }
        Published<S> result = new Published<>(loaded, ledger, lock.readLock(), new ConcurrentSkipListMap<>());
        published = result;
        nextCheckpointNanos = options.nanoClock().getAsLong();
        hub.attachLedger(ledger, loaded.getRowCount());
        return result;
    }

    /** Frees what no reader needs, and starts a checkpoint if one is due. The writer calls it between batches. */
    protected final void maintainStore() {
        Published<S> current = requireNonNull(published);
        current.ledger().getKeyLog().checkReads();
        current.ledger().releaseHorizons(current.store()::releaseHorizons);
        if (!getDurablePosition().equals(Position.NONE)) {
            checkpointListener.accept(getDurablePosition());
        }
        if ((isCheckpointRequested || options.nanoClock().getAsLong() - nextCheckpointNanos >= 0)
                && checkpoint.isDone()) {
            startCheckpoint(current, /* mayYield= */ true);
        }
    }

    /** Makes a checkpoint due, also at the position of the last one. */
    protected final void requestCheckpoint() {
        isCheckpointRequested = true;
    }

    private void startCheckpoint(Published<S> current, boolean mayYield) {
        // A checkpoint finds out which files of a wiped directory are missing, and has the store rebuilt.
        if (!isCheckpointRequested
                && current.ledger().getHead().equals(getDurablePosition())
                && Files.exists(storeDirectory.resolve(Checkpointer.MANIFEST_FILE))) {
            return;
        }
        isCheckpointRequested = false;
        nextCheckpointNanos = options.nanoClock().getAsLong() + checkpointInterval.toNanos();
        current.ledger().getKeyLog().flushLog(current.ledger().getHead());
        AtomicReference<Position> result = durablePosition;
        checkpoint = current.ledger()
                .flushLog(getDurablePosition().horizon())
                .thenAcceptBoth(current.store().startCheckpoint(mayYield), (_, position) -> {
                    result.set(position);
                    checkpointWarnings = List.of();
                })
                .exceptionally(failure -> {
                    if (current.store().equals(store)) {
                        LOG.warn("Cannot write a checkpoint to {}: {}", storeDirectory, failure.getMessage());
                        checkpointWarnings = List.of(new Warning(
                                Warning.Kind.CHECKPOINT_FAILED,
                                "Cannot write a checkpoint to " + storeDirectory + ", so a restart may need a rebuild: "
                                        + failure.getMessage()));
                    }
                    return null;
                });
    }

    /** Admits the readers. The store must be between batches, or closed. */
    protected final void unlockStore() {
        hub.setApplyingBatch(false);
        if (lock.isWriteLockedByCurrentThread()) {
            lock.writeLock().unlock();
        }
    }
}
