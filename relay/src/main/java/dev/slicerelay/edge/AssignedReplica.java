package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.closure.AssignedRows;
import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.replica.StoreReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a parent's {@link FeedRecord}s to an {@link AssignedStore}. An update is staged until its commit, so a slow or broken link leaves no part
 * of a batch. A rebuild's first pass goes straight into the new store.
 *
 * <p>A large batch that arrives quickly is also written <em>early</em>, while its later records are still on the link, which leaves little work for its
 * commit. That excludes the store's readers. So the writes are undone if the commit is late, and repeated once it has arrived.
 */
public final class AssignedReplica extends StoreReplica<AssignedStore> {
    private static final Logger LOG = LoggerFactory.getLogger(AssignedReplica.class);

    static final int DEFAULT_EARLY_ROW_COUNT = 1 << 14;

    private static final long EARLY_START_NANOS = Duration.ofSeconds(1).toNanos();

    /** Counted from the batch's first record. */
    private static final long EARLY_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int LOGGED_ROW_COUNT = 100_000;

    private final Path spillDirectory;
    private final LongSupplier nanoClock;
    private final int earlyRowCount;

    private @Nullable StagedUpdate update;
    private boolean mayWriteEarly;
    private @Nullable DeliveryPolicy policy;
    private @Nullable History history;
    private RowEraser eraser = new RowEraser();

    public AssignedReplica(Path directory, DeliveryHub hub, LedgerOptions options, Duration checkpointInterval) {
        this(directory, hub, options, checkpointInterval, DEFAULT_EARLY_ROW_COUNT);
    }

    /** Early writes start if {@code earlyRowCount} rows arrive within {@link #EARLY_START_NANOS}, and then take that many at a time. */
    public AssignedReplica(
            Path directory, DeliveryHub hub, LedgerOptions options, Duration checkpointInterval, int earlyRowCount) {
        super(directory, hub, options, checkpointInterval, "its parent");
        this.earlyRowCount = earlyRowCount;
        spillDirectory = directory.resolve(LEDGER_DIRECTORY);
        nanoClock = options.nanoClock();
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
            undoEarlyWrites();
        } finally {
            update = null;
        }
    }

    /** Admits the readers again until the batch's commit. */
    void undoEarlyWrites() {
        mayWriteEarly = false;
        if (hasEarlyWrites()) {
            requireNonNull(update).rewindRows();
            requireStore().undoWrites();
            unlockStore();
        }
    }

    private boolean hasEarlyWrites() {
        return update != null && update.getTakenRowCount() > 0 && getPublished() != null;
    }

    void maintainPublishedStore() {
        if (update != null && nanoClock.getAsLong() - update.startNanos > EARLY_TIMEOUT_NANOS) {
            undoEarlyWrites();
        }
        if (getPublished() != null && !hasEarlyWrites()) {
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
            if (openUpdate().addLoadRecord(bytes)) {
                loadStagedRows();
            }
            return;
        }
        loadStagedRows();
        switch (FeedCodec.decodeRecord(bytes, () -> openUpdate().schema)) {
            case FeedRecord.Begin begin -> beginTransfer(begin);
            case FeedRecord.Rows rows -> {
                openUpdate().addRows(rows, bytes);
                writeEarly(openUpdate());
            }
            case FeedRecord.KeyChanges keys -> openUpdate().addKeyChanges(keys, bytes);
            case FeedRecord.Commit commit -> {
                try (StagedUpdate staged = openUpdate()) {
                    update = null;
                    commitAndLogUpdate(staged, commit);
                }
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

    private void loadStagedRows() {
        List<AssignedRows> parts = update == null ? List.of() : update.takeLoadedRows();
        if (!parts.isEmpty()) {
            requireStore().loadRows(parts);
            parts.forEach(part -> countLoadedRows(part.values().size()));
        }
    }

    private void writeEarly(StagedUpdate staged) {
        mayWriteEarly &= hasEarlyWrites() || nanoClock.getAsLong() - staged.startNanos < EARLY_START_NANOS;
        if (mayWriteEarly && staged.getRowCount() - staged.getTakenRowCount() >= earlyRowCount) {
            staged.takeRows(parts -> lockStore().writeRows(parts));
        }
    }

    private StagedUpdate openUpdate() {
        return update != null ? update : startUpdate(null);
    }

    private StagedUpdate startUpdate(FeedRecord.@Nullable Begin begin) {
        Schema schema = begin != null && begin.schema() != null
                ? begin.schema()
                : requireStore().getDefinition().schema();
        StagedUpdate started = new StagedUpdate(begin, schema, spillDirectory, nanoClock.getAsLong());
        update = started;
        mayWriteEarly = begin == null;
        return started;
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
        var _ = startUpdate(begin);
    }

    private void commitAndLogUpdate(StagedUpdate staged, FeedRecord.Commit commit) {
        long receivedNanos = nanoClock.getAsLong();
        long writtenRowCount = staged.getTakenRowCount();
        commitUpdate(staged, commit);
        if (staged.begin == null && staged.getRowCount() >= LOGGED_ROW_COUNT) {
            LOG.info(
                    "Received {} rows of the horizon from {} in {} ms, wrote {} of them meanwhile, and committed them in {} ms",
                    staged.getRowCount(),
                    Instant.EPOCH.plus(commit.position().createdMicros(), ChronoUnit.MICROS),
                    Duration.ofNanos(receivedNanos - staged.startNanos).toMillis(),
                    writtenRowCount,
                    Duration.ofNanos(nanoClock.getAsLong() - receivedNanos).toMillis());
        }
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
        staged.takeRows(parts -> lockStore().writeRows(parts));
        countChanges(staged.getRowCount());
        AssignedOffices previousOffices = store.getOffices();
        if (commit.offices() != null) {
            lockStore().assignOffices(commit.offices());
        }
        commitStore(commit.position(), ledger -> {
            // The parent has sent no earlier key of a new office's rows.
            if (store.getSlotLimit() > previousOffices.getSlotLimit()) {
                ledger.getKeyLog().discardCompleteness(Long.MAX_VALUE);
            }
            staged.scanKeyChanges(changes -> ledger.getKeyLog().importChanges(changes, commit.position()));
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

    private void setPolicy(DeliveryPolicy next) {
        undoEarlyWrites();
        policy = next;
        applyPolicy(next);
    }
}
