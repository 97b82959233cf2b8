package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.keys.KeyChange;
import dev.slicerelay.keys.KeyLog;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.replica.StoreReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Produces the {@link FeedRecord}s for one edge: every batch while the edge can follow the batches in memory, and otherwise a
 * {@link StateTransfer}. One thread uses it at a time, and any thread may call {@link #addPoll}.
 *
 * <p>The edge's offices are read after each batch or state that is sent for them. They already reflect it then, so an edge gets
 * nothing that was committed after its office left. It gets no state or batch of an office from before its join horizon either.
 */
final class FeedProducer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedProducer.class);

    private static final int MAX_STEP_BYTES = 256 << 10;
    private static final int MAX_STEP_LENGTH = 64;
    private static final int MAX_POLL_COUNT = 128;
    private static final int MAX_EMPTY_BATCH_COUNT = 1024;

    /** A parent that has not been confirmed for this long starts no rebuild, as an edge starts no first load. */
    private static final long MAX_CONFIRMATION_AGE_NANOS =
            Duration.ofSeconds(15).toNanos();

    /** An update needs a later horizon. If the offices change on an idle source and none follows, the edge is rebuilt. */
    private static final long HORIZON_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** An edge that has allocated this many more slots than twice its offices is rebuilt, which makes its sets small again. */
    private static final int MAX_SPARE_SLOT_COUNT = 4096;

    /** A new office's admission waits this long for its rows. After that, the edge is confirmed again, and turns it away meanwhile. */
    private static final long JOIN_CONFIRMATION_DELAY_NANOS =
            Duration.ofSeconds(1).toNanos();

    /** A {@link JoinScan} yields to the batches, so an edge that never catches up would never finish it. */
    private static final long JOIN_SCAN_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    private final String edgeName;
    private final StoreReplica<?> replica;

    private final LongSupplier nanoClock;
    private final Executor helpers;
    private final Subscription subscription;
    private final long connectedNanos;
    private final Queue<Poll> polls = new ArrayBlockingQueue<>(MAX_POLL_COUNT);

    /** By horizon, the edge's time of the latest poll that it covers. */
    private final NavigableMap<Long, Long> coveredPolls = new TreeMap<>();

    private final List<byte[]> records = new ArrayList<>();
    private long stepBytes;
    private Supplier<EdgeOffices> offices = () -> EdgeOffices.NONE;

    /** Null until the parent has judged the subscription. */
    private @Nullable SchemaStream stream;

    private @Nullable DeliveryPolicy sentPolicy;

    /** The edge has the pauses of this policy, which was the parent's latest. */
    private @Nullable DeliveryPolicy latestPolicy;

    private @Nullable History sentHistory;
    private OptionalLong horizonWaitNanos = OptionalLong.empty();

    private record Poll(long receivedNanos, long sentNanos) {}

    /** The records of one step. {@code hasMore} is false if the next step has no work until the parent advances. */
    record Step(List<byte[]> records, boolean hasMore, boolean isRebuild) {}

    FeedProducer(
            String edgeName,
            StoreReplica<?> replica,
            LongSupplier nanoClock,
            Executor helpers,
            Subscription subscription) {
        this.helpers = helpers;
        this.edgeName = edgeName;
        this.replica = replica;

        this.nanoClock = nanoClock;
        this.subscription = subscription;
        connectedNanos = nanoClock.getAsLong();
    }

    /** Each connection has its own supplier. No step may be running. */
    void setOffices(Supplier<EdgeOffices> supplier) {
        offices = supplier;
    }

    /** The previous supplier may have missed a change, during the step that ran when its connection ended. */
    boolean canContinue(Supplier<EdgeOffices> supplier) {
        return !isStoreClosed() && offices.get().equals(supplier.get());
    }

    boolean isInUpdate() {
        return stream != null && stream.update != null;
    }

    /** A poll that finds the queue full stays unanswered. */
    void addPoll(long sentNanos) {
        var _ = polls.offer(new Poll(nanoClock.getAsLong(), sentNanos));
    }

    /** Returns whether the parent has closed the store that this producer reads. */
    boolean isStoreClosed() {
        StoreReplica.Published<?> published = replica.getPublished();
        return stream != null && (published == null || !published.store().equals(stream.parent.getStore()));
    }

    Step runStep() {
        records.clear();
        stepBytes = 0;
        boolean hasMore = stream != null || tryStart();
        for (int count = 0; hasMore && count < MAX_STEP_LENGTH && stepBytes < MAX_STEP_BYTES; count++) {
            if (isStoreClosed()) {
                throw new IllegalStateException("the store was closed");
            }
            SchemaStream current = requireNonNull(stream);
            try {
                hasMore = current.advance();
            } catch (ParentStore.ObsoleteUpdateException e) {
                LOG.debug("Starting the update of edge {} again, because {}", edgeName, e.getMessage());
                current.close();
                stream = new SchemaStream(requireNonNull(replica.getPublished()), current.edge, false);
            }
        }
        if (stream != null) {
            stream.suspendPins();
        }
        return new Step(
                List.copyOf(records),
                hasMore,
                stream != null && stream.edge.position().equals(Position.NONE));
    }

    /** Judges the edge's position. Only a confirmation since the connection was made shows that the source has lost it. */
    private boolean tryStart() {
        StoreReplica.Published<?> published = replica.getPublished();
        StoreReplica.Confirmation confirmation = replica.getConfirmation();
        if (published == null || confirmation == null || !confirmation.store().equals(published.store())) {
            return false;
        }
        Position position = subscription.position();
        boolean isInHistory = confirmation.history().containsPosition(position)
                && published.ledger().matchesPosition(position);
        if (isInHistory
                ? position.horizon() > published.ledger().getHead().horizon()
                : !position.equals(Position.NONE) && confirmation.asOfNanos() - connectedNanos <= 0) {
            return false;
        }
        boolean isCompact = subscription.offices().getSlotLimit()
                <= 2 * offices.get().getIds().size() + MAX_SPARE_SLOT_COUNT;
        Subscription usable = isInHistory && isCompact ? subscription : Subscription.EMPTY;
        stream = new SchemaStream(
                published,
                new EdgeState(
                        usable.position(), usable.schemaHash(), Scope.fromOffices(published.store(), usable.offices())),
                true);
        return true;
    }

    /** What the edge has committed. */
    private record EdgeState(Position position, long schemaHash, Scope scope) {}

    /** Offices that are joining, and the members and the parent's slots for which no other change of the scope is due. */
    private record Join(JoinScan scan, long startNanos, EdgeOffices members, Map<String, Integer> parentSlots) {}

    /** The updates under one schema of the parent. */
    private final class SchemaStream implements AutoCloseable {
        private final ParentStore parent;
        private final long schemaHash;
        private final RowQueue rows;
        private final LostKeys lostKeys;
        private EdgeState edge;

        /** At the edge's position, while the edge can follow the batches. */
        private BatchWindow.@Nullable Pin pin;

        private @Nullable Update update;
        private @Nullable KeyChangeFilter keyChanges;
        private @Nullable Join join;
        private boolean hasCheckedSlots;

        /** {@code mayFollow} is false if the edge may have a part of an update, which only a state transfer discards. */
        SchemaStream(StoreReplica.Published<?> published, EdgeState edge, boolean mayFollow) {
            this.edge = edge;
            parent = new ParentStore(published);
            schemaHash = SchemaCodec.hashSchema(parent.getSchema());
            rows = new RowQueue(parent);
            lostKeys = new LostKeys(parent);
            if (mayFollow
                    && edge.schemaHash() == schemaHash
                    && parent.getLedger().findTablesToCompare(edge.position()).isEmpty()) {
                pin = parent.getLedger().pinHorizon(edge.position().horizon());
            }
        }

        /** An edge gives an office a new slot whenever it joins, so its earlier batches say nothing under the present one. */
        private void checkSlots(Batch start) {
            for (Batch batch = start.getNext(); batch != null; batch = batch.getNext()) {
                checkSlots(batch.getChanges());
            }
        }

        private void checkSlots(ChangeSet changes) {
            // The slot may be that of an office which is absent before and after the batches.
            AssignedOffices offices = edge.scope().getOffices();
            boolean hasAbsentOffice =
                    offices.getSlots().size() < offices.getAllSlots().size();
            if (IntStream.of(changes.getToggledSlots())
                    .anyMatch(slot -> hasAbsentOffice
                            || edge.scope().getMapping().getSlots().get(slot))) {
                throw new ParentStore.ObsoleteUpdateException("an office was created or deleted");
            }
        }

        /** Does a bounded amount of work, or returns false if there is none. */
        boolean advance() {
            parent.checkSchema();
            if (pin != null && !pin.tryResume()) {
                pin = update == null
                        ? parent.getLedger().pinHorizon(edge.position().horizon())
                        : null;
                if (pin == null) {
                    throw new ParentStore.ObsoleteUpdateException("the edge's batches were evicted");
                }
            }
            Update current = update;
            if (current == null) {
                return startUpdate();
            }
            addPauses(current.getScope());
            Position target = current.findTarget();
            if (rows.isFull() || (target != null && !rows.isEmpty())) {
                addBytes(rows.pollRecord());
            } else if (target == null) {
                current.collectRows(rows);
            } else if (!addKeyChanges(current, target)) {
                commitUpdate(current, target);
            }
            return true;
        }

        /** An update may take long, and the edge's offices may be loading meanwhile. */
        private void addPauses(Scope scope) {
            DeliveryPolicy latest = parent.findPolicy(Long.MAX_VALUE);
            if (latest != null && !latest.equals(latestPolicy)) {
                latestPolicy = latest;
                sentPolicy = null;
                addRecord(new FeedRecord.Policy(scope.restrictPolicy(latest), true));
            }
        }

        private boolean startUpdate() {
            BatchWindow.Pin start = pin;
            if (start == null) {
                return startTransfer();
            }
            if (!hasCheckedSlots) {
                parent.readHead(() -> checkSlots(start.getBatch()));
                hasCheckedSlots = true;
            }
            Batch next = start.getBatch().getNext();
            parent.checkSchema();
            if (next != null) {
                checkSlots(next.getChanges());
            }
            DeliveryPolicy latest = parent.findPolicy(Long.MAX_VALUE);
            DeliveryPolicy policy = parent.findPolicy(edge.position().horizon());
            Scope scope = edge.scope();
            if (policy == null || !tryFollowOffices(scope)) {
                releaseUpdate();
                return true;
            }
            latestPolicy = latest;
            if (!policy.equals(sentPolicy)) {
                sentPolicy = policy;
                addRecord(new FeedRecord.Policy(scope.restrictPolicy(policy), false));
            }
            if (join != null) {
                continueJoin(join, start, next);
                return true;
            }
            confirmPolls();
            if (next != null && !trySkipBatches(start.getBatch(), policy)) {
                update = new BatchUpdate(parent, scope, start, next, helpers);
            }
            return next != null;
        }

        /** The head is not sent, because the transfer that ends the join needs a later horizon than the edge's. */
        private void continueJoin(Join current, BatchWindow.Pin start, @Nullable Batch next) {
            if (nanoClock.getAsLong() - current.startNanos() > JOIN_CONFIRMATION_DELAY_NANOS) {
                confirmPolls();
            }
            if (next != null && next.getNext() != null) {
                update = new BatchUpdate(parent, edge.scope(), start, next, helpers);
            } else if (!current.scan().isFinished()) {
                current.scan().runStep();
                stepBytes += MAX_STEP_BYTES / 4;
            }
        }

        /**
         * Returns false if a state transfer is due. It starts a {@link Join} if offices have only been added. One that has left and returned since the
         * edge's position is no longer the edge's, and joins like a new one.
         */
        @SuppressWarnings("ReferenceEquality") // Both are replaced when they change.
        private boolean tryFollowOffices(Scope scope) {
            long headHorizon = parent.getLedger().getHead().horizon();
            EdgeOffices members = offices.get();
            Map<String, Integer> parentSlots = parent.getStore().getOfficeSlots();
            Join current = join;
            if (current != null && current.members() == members && current.parentSlots() == parentSlots) {
                return !current.scan().isFinished()
                        && nanoClock.getAsLong() - current.startNanos() < JOIN_SCAN_TIMEOUT_NANOS;
            }
            Set<String> ids = members.listIdsAt(headHorizon);
            if (!scope.retainOffices(members.listIdsAt(edge.position().horizon()), new BitSet())
                    .equals(scope)) {
                return false;
            } else if (current == null && scope.matchesOffices(ids)) {
                return true;
            }
            Set<String> addedIds = new HashSet<>(ids);
            addedIds.removeAll(scope.getOffices().getAllSlots().keySet());
            join = current == null
                    ? new Join(new JoinScan(parent, addedIds, nanoClock), nanoClock.getAsLong(), members, parentSlots)
                    : new Join(current.scan(), current.startNanos(), members, parentSlots);
            return true;
        }

        /** Sends the batches after {@code start} that have {@code policy} and do not concern the edge, or returns false if there is none. */
        private boolean trySkipBatches(Batch start, DeliveryPolicy policy) {
            KeyLog keyLog = parent.getLedger().getKeyLog();
            if (keyLog.hasChanges(start.getPosition().horizon())) {
                return false;
            }
            List<Position> positions = new ArrayList<>();
            Batch last = start;
            for (Batch batch = start.getNext();
                    batch != null
                            && positions.size() < MAX_EMPTY_BATCH_COUNT
                            && !edge.scope().mayHaveChanges(batch.getChanges())
                            && policy.equals(
                                    parent.findPolicy(last.getPosition().horizon()));
                    batch = batch.getNext()) {
                positions.add(batch.getPosition());
                last = batch;
            }
            parent.checkSchema();
            // The loop may have reached a batch that was committed after the first check.
            if (positions.isEmpty() || keyLog.hasChanges(start.getPosition().horizon())) {
                return false;
            }
            addRecord(new FeedRecord.EmptyBatches(positions));
            finishUpdate(last.getPosition(), edge.scope());
            return true;
        }

        private boolean startTransfer() {
            StoreReplica.Confirmation confirmation = replica.getConfirmation();
            if (confirmation == null) {
                return false;
            }
            if (parent.getLedger().getHead().horizon() > edge.position().horizon()) {
                horizonWaitNanos = OptionalLong.empty();
                if (!edge.position().equals(Position.NONE) && tryBeginTransfer(edge)) {
                    return true;
                }
            } else {
                horizonWaitNanos = OptionalLong.of(horizonWaitNanos.orElseGet(nanoClock));
                if (confirmation.asOfNanos() - horizonWaitNanos.getAsLong() < HORIZON_TIMEOUT_NANOS) {
                    return false;
                }
            }
            if (nanoClock.getAsLong() - confirmation.asOfNanos() > MAX_CONFIRMATION_AGE_NANOS) {
                return false;
            }
            LOG.info("Sending edge {} all rows of its offices", edgeName);
            return tryBeginTransfer(
                    new EdgeState(Position.NONE, 0, Scope.fromOffices(parent.getStore(), AssignedOffices.NONE)));
        }

        private boolean tryBeginTransfer(EdgeState from) {
            StateTransfer transfer =
                    new StateTransfer(parent, () -> offices.get(), from.scope(), from.position(), lostKeys);
            update = transfer;
            boolean isStarted;
            try (JoinScan scan = join == null ? null : join.scan()) {
                join = null;
                isStarted = transfer.tryStart(scan);
            }
            if (!isStarted) {
                releaseUpdate();
                return false;
            }
            edge = from;
            hasCheckedSlots = false;
            boolean sendsSchema = from.position().equals(Position.NONE)
                    || from.schemaHash() != schemaHash
                    || !transfer.getReplacedTables().isEmpty();
            addRecord(new FeedRecord.Begin(
                    from.position(), sendsSchema ? parent.getSchema() : null, transfer.getReplacedTables()));
            return true;
        }

        /** Returns false once the update has no further key changes. */
        private boolean addKeyChanges(Update current, Position target) {
            long fromHorizon = edge.position().horizon();
            if (keyChanges == null
                    && fromHorizon > 0
                    && parent.getLedger().getKeyLog().hasChanges(fromHorizon)) {
                keyChanges = new KeyChangeFilter(parent, current.getScope(), lostKeys, fromHorizon, target.horizon());
            }
            if (keyChanges == null || !keyChanges.hasChanges()) {
                return false;
            }
            List<KeyChange> changes = keyChanges.readChanges(
                    current instanceof StateTransfer transfer
                            ? transfer.resumeTarget()
                            : requireNonNull(pin).getBatch());
            if (!changes.isEmpty()) {
                addRecord(new FeedRecord.KeyChanges(changes));
            }
            return true;
        }

        private void commitUpdate(Update current, Position target) {
            Scope scope = current.getScope();
            DeliveryPolicy policy = null;
            if (current instanceof StateTransfer) {
                sentPolicy = parent.findPolicy(target.horizon());
                if (sentPolicy == null) {
                    throw new ParentStore.ObsoleteUpdateException(
                            "the policy of horizon " + target.horizon() + " was evicted");
                }
                policy = scope.restrictPolicy(sentPolicy);
            }
            boolean sendsOffices =
                    !scope.equals(edge.scope()) || edge.position().equals(Position.NONE);
            addRecord(new FeedRecord.Commit(target, sendsOffices ? scope.getOffices() : null, policy));
            finishUpdate(target, scope);
        }

        private void finishUpdate(Position target, Scope scope) {
            edge = new EdgeState(target, schemaHash, scope);
            lostKeys.onCommit(target);
            BatchWindow.Pin next = parent.getLedger().pinHorizon(target.horizon());
            releaseUpdate();
            pin = next;
        }

        private void confirmPolls() {
            StoreReplica.Confirmation confirmation = replica.getConfirmation();
            if (confirmation == null || !confirmation.store().equals(parent.getStore())) {
                return;
            }
            while (!polls.isEmpty()
                    && confirmation.asOfNanos() - polls.element().receivedNanos() >= 0) {
                coveredPolls.put(confirmation.horizon(), polls.remove().sentNanos());
            }
            NavigableMap<Long, Long> reached =
                    coveredPolls.headMap(edge.position().horizon(), true);
            if (!reached.isEmpty()) {
                History history = confirmation.history();
                addRecord(new FeedRecord.Confirmation(
                        reached.lastEntry().getValue(), history.equals(sentHistory) ? null : history));
                sentHistory = history;
                reached.clear();
            }
        }

        private void addRecord(FeedRecord record) {
            addBytes(FeedCodec.encodeRecord(record, parent.getSchema()));
        }

        private void addBytes(byte[] record) {
            records.add(record);
            stepBytes += record.length;
        }

        void suspendPins() {
            if (pin != null) {
                pin.suspend();
            }
            if (update instanceof StateTransfer transfer) {
                transfer.suspendPin();
            }
        }

        /** Releases the update and the pin. The stream stays usable, and continues with a state transfer. */
        private void releaseUpdate() {
            try (rows;
                    Update _ = update;
                    BatchWindow.Pin _ = pin) {
                update = null;
                keyChanges = null;
                pin = null;
            }
        }

        @Override
        public void close() {
            try (JoinScan _ = join == null ? null : join.scan()) {
                releaseUpdate();
            }
        }
    }

    @Override
    public void close() {
        if (stream != null) {
            stream.close();
        }
    }
}
