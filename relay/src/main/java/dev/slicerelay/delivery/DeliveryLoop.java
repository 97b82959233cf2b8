package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.delivery.DeliveryState.AwaitingAck;
import dev.slicerelay.delivery.DeliveryState.AwaitingAnswer;
import dev.slicerelay.delivery.DeliveryState.AwaitingTurn;
import dev.slicerelay.delivery.DeliveryState.AwaitingWritable;
import dev.slicerelay.delivery.DeliveryState.Idle;
import dev.slicerelay.delivery.DeliveryState.ProcessingAnswer;
import dev.slicerelay.delivery.DeliveryState.Stopped;
import dev.slicerelay.delivery.DeliveryState.Working;
import dev.slicerelay.delivery.SessionStatus.Phase;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.ProtocolViolationException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one admitted office current: sequences the steps of one delivery at a time through the states of {@link
 * DeliveryState}. The link's thread owns all state.
 *
 * <p>When the ledger gets a successor, a transfer that has begun finishes under the old schema, because it reads only the immutable
 * rows of its plan. Any other work may have read a batch of the successor, so it is discarded, whether it succeeded or failed. The
 * loop then sends {@link Message.NewSchema} and continues from the office's position.
 */
final class DeliveryLoop {
    private static final long BUDGET_POLL_NANOS = Duration.ofMillis(20).toNanos();

    private static final long SUCCESSOR_POLL_NANOS = Duration.ofMillis(50).toNanos();

    /** A live delivery is large above this multiple of {@link DeliveryOptions#inlineEntryCount}. */
    private static final long LARGE_DELIVERY_FACTOR = 16;

    /** An office that connects with an error may lack an omitted value. It gets whole rows while an audit repairs it. */
    private static final long WHOLE_ROWS_NANOS = Duration.ofMinutes(10).toNanos();

    private final DeliveryRuntime runtime;
    private final DeliveryOptions options;
    private final SessionObserver observer;
    private final HorizonWaiters horizonWaiters;
    private final TransferSchedulers schedulers;
    private final Link link;
    private final SessionExecutor executor;
    private final Readiness readiness;
    private final Function<Ledger, DeliveryPlanner> plannerFactory;

    /** Whether the office has a slice that its {@link Grant} excludes. No position describes its rows then. */
    private final Predicate<Ledger> sliceWithheld;

    private final DeliveryGate gate;
    private final GateMessages gateMessages;
    private final DeliveryPacer pacer;
    private final Auditor auditor;

    /** Whether this connection's last commit told the office that it has no row at the source. */
    private boolean isAbsenceCommitted;

    private final FreshnessChecks freshnessChecks = new FreshnessChecks();
    private final KeyComparisonSender keySender = new KeyComparisonSender();
    private final long connectionHorizon;

    private SessionSchema schema;
    private String officeId = "";

    private Ledger ledger;
    private DeliveryPlanner planner;
    private DeliveryState state = new Idle();
    private long stateEnteredNanos;
    /** When the state was entered, or the office last read or answered a part of what the state awaits. */
    private long lastProgressNanos;

    private long linkProgressCount;
    private Phase phase = Phase.CONNECTING;
    /** The position that the office has committed. */
    private Position position = Position.NONE;
    /** The latest horizon at which the office's slice is the same as at {@code position}. */
    private Position cursor = Position.NONE;

    private int slot;
    /** Whether the ledger can compute a difference from {@code position}. */
    private boolean positionUsable;

    /** When deliveries may start to omit unchanged values. */
    private long omissionStartNanos;

    /** Whether this connection's last query belonged to a reconciliation of all tables, which counts as an audit. */
    private boolean comparedAllTables;

    /** The position in this connection's last Commit. */
    private @Nullable Position committedPosition;

    /** The throttle of this connection's last transfer. */
    private @Nullable TransferThrottle throttle;

    private boolean pollPending;
    private long lastCommitNanos;
    private long sentRowCount;
    private long expectedRowCount;

    DeliveryLoop(
            DeliveryRuntime runtime,
            DeliveryOptions options,
            SessionObserver observer,
            HorizonWaiters horizonWaiters,
            TransferSchedulers schedulers,
            Link link,
            SessionExecutor executor,
            Ledger ledger,
            SessionSchema schema,
            Readiness readiness,
            Function<Ledger, DeliveryPlanner> plannerFactory,
            Predicate<Ledger> sliceWithheld,
            DeliveryGate gate,
            DeliveryPacer pacer,
            Auditor auditor) {
        this.runtime = runtime;
        lastCommitNanos = runtime.getNanos();
        this.options = options;
        this.observer = observer;
        this.horizonWaiters = horizonWaiters;
        this.schedulers = schedulers;
        this.link = link;
        this.executor = executor;
        this.ledger = ledger;
        this.readiness = readiness;
        this.plannerFactory = plannerFactory;
        planner = plannerFactory.apply(ledger);
        this.sliceWithheld = sliceWithheld;
        this.gate = gate;
        gateMessages = new GateMessages(gate, link);
        this.pacer = pacer;
        this.auditor = auditor;
        this.schema = schema;
        connectionHorizon = schema.firstHorizon();
    }

    /** Starts at the position in {@code hello}, and continues the previous session's work if it still applies. */
    void start(
            Message.Hello hello,
            int officeSlot,
            boolean isPositionUsable,
            CompletableFuture<DeliveryWork> inheritedWork) {

        officeId = hello.officeId();
        observer.onSchemaCommitted(officeId, schema.committedHash(), schema.needsMigration() ? null : schema.schema());
        position = hello.report().position();
        cursor = position;
        slot = officeSlot;
        omissionStartNanos = runtime.getNanos() + (hello.report().error().isEmpty() ? 0 : WHOLE_ROWS_NANOS);
        positionUsable = isPositionUsable;
        keySender.setAccepted(hello.peer().hasCapability(Capability.COMPARED_KEYS));
        keySender.sendChanges(link, schema, ledger.getKeyComparisons());
        awaitWork(inheritedWork, true, work -> {
            if (!planner.canResume(work, hello) || !gate.admitWork(work)) {
                work.close();
                enterState(new Idle());
                poll();
            } else if (work instanceof DeliveryWork.Sending(Transfer transfer, var _)
                    && hello.transferId() == transfer.getId()) {
                beginTransfer(transfer, hello.spooledChunkCount());
            } else {
                beginWork(work);
            }
        });
    }

    /** Stops permanently, and returns the unfinished work. */
    CompletableFuture<DeliveryWork> stop() {
        CompletableFuture<DeliveryWork> work = state.getUnfinishedWork();
        enterState(new Stopped());
        auditor.stop();
        releaseTurn();
        return work.thenApply(DeliveryWork::retainResumablePart);
    }

    /** See {@link Auditor#requestAudit}. */
    void requestAudit(boolean repair, CompletableFuture<AuditResult> result) {
        auditor.requestAudit(repair, result);
        poll();
    }

    /** Returns how long the office has made no progress with a query, a full buffer or a commit. */
    long getStalledNanos() {
        if (linkProgressCount != link.getProgressCount()) {
            linkProgressCount = link.getProgressCount();
            lastProgressNanos = runtime.getNanos();
        }
        return state.isAwaitingOffice() ? runtime.getNanos() - lastProgressNanos : auditor.getStalledNanos();
    }

    /** Returns whether the relay has closed or replaced the store that this loop reads. */
    boolean isLedgerDetached() {
        return !ledger.equals(readiness.getServedLedger()) && !ledger.hasSuccessor();
    }

    /** Returns when the loop was created, or last sent Commit. */
    long getLastCommitNanos() {
        return lastCommitNanos;
    }

    SessionStatus getStatus(Message.Hello hello, OfficeReport report, long silenceMillis) {
        return new SessionStatus(
                hello.officeId(),
                hello.processId(),
                phase,
                report,
                phase == Phase.LIVE && !isReconciliationRequired() && !sliceWithheld.test(ledger)
                        ? cursor
                        : Position.NONE,
                ledger.computeLagMillis(cursor),
                silenceMillis,
                sentRowCount,
                expectedRowCount,
                auditor.getRepairedRowCount());
    }

    /** Starts the next delivery if one is due. */
    void poll() {
        if (state instanceof AwaitingAnswer awaiting && ledger.hasSuccessor()) {
            awaiting.reconciliation().close();
            enterState(new Idle());
        }
        if (state instanceof Idle && ledger.hasSuccessor() && !trySwitchLedger()) {
            if (!pollPending) {
                schedulePoll(SUCCESSOR_POLL_NANOS);
            }
            return;
        }
        if (!(state instanceof Idle) || (committedPosition != null && sliceWithheld.test(ledger))) {
            return;
        }
        if (gate.isPaused()) {
            // A session that is still connecting is not published.
            phase = Phase.CATCHING_UP;
            auditor.failQueuedRequests("is paused");
            return;
        }
        if (!schema.needsMigration() && !isReconciliationRequired() && !sliceWithheld.test(ledger)) {
            freshnessChecks.answerChecks(readiness.getConfirmation(), cursor.horizon(), link);
        }
        long nowNanos = runtime.getNanos();
        if (isReconciliationRequired()) {
            beginWork(
                    positionUsable
                            ? planner.createPartialReconciliation(
                                    position,
                                    schema.findOutdatedTables(),
                                    auditor.getUnrepairedTables(),
                                    gate.findTablesToCompare(schema, position))
                            : planner.createReconciliation(position));
        } else if (pacer.getPollDelayNanos(nowNanos) == 0) {
            deliverChanges(nowNanos);
        }
        if (state instanceof Idle && !pollPending) {
            schedulePoll(pacer.getPollDelayNanos(nowNanos));
        }
    }

    void onAck(OfficeReport report) {
        if (!(state instanceof AwaitingAck(Transfer transfer))
                || !report.position().equals(committedPosition)) {
            throw new ProtocolViolationException(
                    "unexpected acknowledgement of horizon " + report.position().horizon());
        }
        if (transfer.getSentRowCount() > 0) {
            observer.onDelivered(
                    transfer.getSentRowCount(), transfer.getSentByteCount(), ledger.computeLagMillis(cursor));
        }
        if (transfer.isFromComparison()) {
            positionUsable = true;
            auditor.onReconciled(comparedAllTables);
        }
        schema = schema.withCommit(report);
        pacer.onDeliveryAcknowledged(runtime.getNanos());
        position = report.position();
        positionUsable &= !position.equals(Position.NONE);
        cursor = position;
        slot = transfer.getSlot();
        phase = Phase.LIVE;
        sentRowCount = 0;
        expectedRowCount = 0;
        transfer.close();
        enterState(new Idle());
        poll();
    }

    void onRemovalRefused(Message.RemovalRefused refusal) {
        gateMessages.onRemovalRefused(state, refusal);
    }

    void onComparisonPage(Message.ComparisonPage page) {
        auditor.onComparisonPage(page);
        if (state instanceof AwaitingAnswer(Reconciliation reconciliation, ComparisonExchange exchange)) {
            lastProgressNanos = runtime.getNanos();
            byte[] answer = exchange.addPage(page);
            if (answer != null) {
                processAnswer(reconciliation, exchange, answer);
            }
        } else if (state instanceof ProcessingAnswer processing) {
            // No query is outstanding, so this throws if the page belongs to the comparison.
            processing.exchange().addPage(page);
        }
    }

    void onFreshnessCheck(Message.FreshnessCheck check) {
        freshnessChecks.addCheck(check, runtime.getNanos());
    }

    void onWritable() {
        if (state instanceof AwaitingWritable(Transfer transfer)) {
            requireNonNull(throttle).onWritable(runtime.getNanos() - stateEnteredNanos);
            continueTransfer(transfer);
        }
    }

    private boolean isReconciliationRequired() {
        return !positionUsable
                || auditor.isRepairRequired()
                || !schema.findOutdatedTables().isEmpty()
                || !gate.findTablesToCompare(schema, position).isEmpty();
    }

    /** Returns false until the latest ledger has published its first batch. */
    private boolean trySwitchLedger() {
        Ledger successor = readiness.getServedLedger();
        if (successor == null || successor.hasSuccessor()) {
            return false;
        }
        ledger = successor;
        schema = schema.withLedger(successor);
        planner = plannerFactory.apply(successor);
        auditor.switchLedger(successor);
        link.send(new Message.NewSchema(successor.getSchema()));
        keySender.sendChanges(link, schema, ledger.getKeyComparisons());
        link.flush();
        return true;
    }

    /** Polls after {@code delayNanos}, or at the next horizon if that is 0. */
    private void schedulePoll(long delayNanos) {
        pollPending = true;
        Runnable task = () -> {
            pollPending = false;
            poll();
        };
        if (delayNanos > 0) {
            executor.scheduleTask(task, delayNanos);
        } else {
            horizonWaiters.runAfterHorizon(ledger, cursor.horizon(), () -> executor.execute(task));
        }
    }

    private void deliverChanges(long nowNanos) {
        Position from = position;
        long fromHorizon = cursor.horizon();
        RecentChanges changes =
                ledger.findRecentChanges(fromHorizon, slot, schema.firstHorizon(), options.inlineEntryCount());
        if (changes == null
                || !changes.isMergeable()
                || fromHorizon < gate.getResumeHorizon()
                || (gate.isExempt(position) && !changes.getEnd().equals(position))) {
            if (changes != null) {
                changes.close();
            }
            phase = Phase.CATCHING_UP;
            Position start = cursor;
            planOnWorker(planner.createCatchUpExecutor(runtime, start), () -> planner.planCatchUp(from, start));
            return;
        }
        phase = Phase.LIVE;
        // A migration ends the office's comparisons.
        if (!schema.needsMigration()) {
            auditor.startIfDue(fromHorizon, slot);
        }
        if (changes.getEntryCount() > options.inlineEntryCount()) {
            planOnWorker(chooseLiveExecutor(changes.getEntryCount()), () -> planner.planRecentChanges(from, changes));
        } else {
            deliverInline(changes, nowNanos);
        }
    }

    private void deliverInline(RecentChanges changes, long nowNanos) {
        try (changes) {
            Plan plan = ledger.planRecentChanges(changes);
            if (plan.getGroupCount() > 0
                    || schema.needsMigration()
                    || (!changes.getEnd().equals(position) && pacer.isPositionDue(nowNanos))) {
                beginWork(planner.createInlineTransfer(position, plan));
            } else {
                plan.close();
                if (!cursor.equals(changes.getEnd())) {
                    cursor = changes.getEnd();
                    pacer.onEmptyPoll(nowNanos);
                }
            }
        }
    }

    private void beginWork(DeliveryWork work) {
        enterState(new Working(CompletableFuture.completedFuture(work)));
        switch (work) {
            case DeliveryWork.None _ -> throw new IllegalStateException("a worker returned no work");
            case DeliveryWork.Comparing(Reconciliation reconciliation) -> {
                auditor.cancelAudit();
                sendQuery(reconciliation, new ComparisonExchange(link, reconciliation.getId()));
            }
            case DeliveryWork.Sending sending -> beginTransfer(sending.transfer(), 0);
        }
    }

    private void sendQuery(Reconciliation reconciliation, ComparisonExchange exchange) {
        phase = reconciliation.getPhase();
        comparedAllTables = !reconciliation.isPartial();
        enterState(new AwaitingAnswer(reconciliation, exchange));
        exchange.sendQuery(reconciliation.getQuery());
    }

    private void processAnswer(Reconciliation reconciliation, ComparisonExchange exchange, byte[] answer) {
        CompletableFuture<DeliveryWork> result = new DeliveryWork.Comparing(reconciliation)
                .continueOn(runtime.planningExecutor(), () -> planner.processAnswer(reconciliation, answer));
        enterState(new ProcessingAnswer(result, exchange));
        continueAfter(result, true, next -> {
            if (next instanceof DeliveryWork.Comparing) {
                sendQuery(reconciliation, exchange);
            } else {
                exchange.sendEnd();
                beginWork(next);
            }
        });
    }

    private void beginTransfer(Transfer transfer, int spooledChunkCount) {
        if (gateMessages.closeLinkIfPaused(transfer)) {
            return;
        }
        if (transfer.getSlot() == Slices.NOT_FOUND && !isAbsenceCommitted && auditor.isAuditing()) {
            // The office's erasure will close its snapshot. After NewSchema, unlike EndComparison, it requests the
            // audit again.
            auditor.cancelAudit();
            link.send(new Message.NewSchema(ledger.getSchema()));
        }
        boolean mayOmitValues = !schema.needsMigration() && runtime.getNanos() - omissionStartNanos >= 0;
        Message.Begin begin = transfer.beginAt(spooledChunkCount, connectionHorizon, mayOmitValues);
        phase = transfer.getPhase();
        expectedRowCount = begin.expectedRowCount();
        pacer.onDeliveryBegun(runtime.getNanos());
        throttle = createThrottle(transfer);
        if (transfer.getId() == Transfer.INLINE_ID) {
            List<Message.Chunk> chunks = transfer.encodeSmallRows(options.turnBytes());
            link.send(transfer.isComplete() ? begin : transfer.makeResumable(begin, planner.createTransferId()));
            chunks.forEach(link::send);
        } else {
            link.send(begin);
        }
        continueTransfer(transfer);
    }

    private TransferThrottle createThrottle(Transfer transfer) {
        return new TransferThrottle(
                schedulers.getScheduler(phase),
                TransferThrottle.computeDeadline(runtime.getNanos(), transfer.countUpserts()),
                () -> executor.execute(() -> encodeChunks(transfer)),
                executor::scheduleTask,
                options.turnBytes());
    }

    private void continueTransfer(Transfer transfer) {
        if (gateMessages.closeLinkIfPaused(transfer)) {
            return;
        }
        TransferThrottle currentThrottle = requireNonNull(throttle);
        sentRowCount = transfer.getSentRowCount();
        gateMessages.sendLimits();
        if (gate.needsRemovalCheck(transfer, schema)) {
            SessionSchema checkedSchema = schema;
            runTransferStep(chooseLiveExecutor(expectedRowCount), transfer, () -> {
                gate.checkRemovals(transfer, checkedSchema);
                return new DeliveryWork.Sending(transfer);
            });
        } else if (transfer.isComplete()) {
            currentThrottle.releaseTurn();
            committedPosition = sliceWithheld.test(ledger) ? Position.NONE : transfer.getTarget();
            isAbsenceCommitted = transfer.getSlot() == Slices.NOT_FOUND;
            // The office sends its list before its acknowledgement.
            if (schema.needsMigration()) {
                observer.onSchemaCommitted(officeId, schema.hash(), schema.schema());
            }
            link.send(new Message.Commit(committedPosition, isAbsenceCommitted));
            lastCommitNanos = runtime.getNanos();
            enterState(new AwaitingAck(transfer));
        } else if (transfer.needsCatchUp() && gate.isHeadWithheld()) {
            currentThrottle.releaseTurn();
            enterState(new Working(CompletableFuture.completedFuture(new DeliveryWork.Sending(transfer))));
            executor.scheduleTask(() -> continueTransfer(transfer), SUCCESSOR_POLL_NANOS);
        } else if (transfer.needsCatchUp()) {
            currentThrottle.releaseTurn();
            runTransferStep(
                    planner.createCatchUpExecutor(runtime, transfer.getTarget()),
                    transfer,
                    () -> planner.appendCatchUp(transfer));
        } else if (!link.isWritable()) {
            enterState(new AwaitingWritable(transfer));
        } else if (transfer.isAwaitingBudget() || currentThrottle.tryStartStep()) {
            // A transfer in the queue of the budget blocks those behind it, so it must not wait for a turn as well.
            encodeChunks(transfer);
        } else {
            enterState(new AwaitingTurn(transfer));
        }
        link.flush();
    }

    private void encodeChunks(Transfer transfer) {
        runTransferStep(
                phase == Phase.LIVE ? chooseLiveExecutor(expectedRowCount) : runtime.bulkExecutor(),
                transfer,
                () -> new DeliveryWork.Sending(transfer, transfer.encodeChunks(options.turnBytes())));
    }

    /** Runs {@code step}, which returns either the same transfer or the work that replaces it. */
    private void runTransferStep(Executor worker, Transfer transfer, Supplier<DeliveryWork> step) {
        long startByteCount = transfer.getSentByteCount();
        awaitWork(new DeliveryWork.Sending(transfer).continueOn(worker, step), transfer.isStale(), next -> {
            if (next instanceof DeliveryWork.Sending && transfer.isAwaitingBudget()) {
                requireNonNull(throttle).releaseTurn();
                executor.scheduleTask(() -> continueTransfer(transfer), BUDGET_POLL_NANOS);
            } else if (next instanceof DeliveryWork.Sending sending) {
                requireNonNull(throttle).onStepEncoded(transfer.getSentByteCount() - startByteCount);
                sending.chunks().forEach(link::send);
                transfer.releaseBudget();
                continueTransfer(transfer);
            } else {
                beginWork(next);
            }
        });
    }

    private Executor chooseLiveExecutor(long rowCount) {
        return rowCount > LARGE_DELIVERY_FACTOR * options.inlineEntryCount()
                ? runtime.largeLiveExecutor()
                : runtime.liveExecutor();
    }

    private void planOnWorker(Executor worker, Supplier<DeliveryWork> task) {
        awaitWork(CompletableFuture.supplyAsync(task, worker), true, this::beginWork);
    }

    private void awaitWork(
            CompletableFuture<DeliveryWork> result, boolean readsHead, Consumer<DeliveryWork> continuation) {
        enterState(new Working(result));
        continueAfter(result, readsHead, continuation);
    }

    /** If the ledger has a successor by then, discards a {@code result} that failed or {@code readsHead}. */
    private void continueAfter(
            CompletableFuture<DeliveryWork> result, boolean readsHead, Consumer<DeliveryWork> continuation) {
        executor.continueAfter(result.exceptionally(_ -> new DeliveryWork.None()), work -> {
            if (ledger.hasSuccessor() && (readsHead || result.isCompletedExceptionally())) {
                work.close();
                releaseTurn();
                enterState(new Idle());
                poll();
            } else {
                continuation.accept(result.join());
            }
        });
    }

    private void releaseTurn() {
        if (throttle != null) {
            throttle.releaseTurn();
        }
    }

    private void enterState(DeliveryState next) {
        if (!state.allowsTransitionTo(next)) {
            throw new IllegalStateException("illegal delivery transition from " + state + " to " + next);
        }
        state = next;
        stateEnteredNanos = runtime.getNanos();
        lastProgressNanos = stateEnteredNanos;
    }
}
