package dev.slicerelay.delivery;

import dev.slicerelay.delivery.DeliveryState.AwaitingAnswer;
import dev.slicerelay.delivery.DeliveryState.Idle;
import dev.slicerelay.delivery.DeliveryState.Stopped;
import dev.slicerelay.delivery.SessionStatus.Phase;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one admitted office current: decides which delivery is due, and tracks the office's position. A {@link ReconciliationDriver}
 * and a {@link TransferSender} carry the delivery out. The link's thread owns all state.
 *
 * <p>When the ledger has a successor and no transfer is in flight, the loop sends {@link Message.NewSchema} and continues from the
 * office's position.
 */
final class DeliveryLoop {
    private static final long REPAIR_POLL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long SUCCESSOR_POLL_NANOS = Duration.ofMillis(50).toNanos();

    private final DeliveryServices services;
    private final DeliveryRuntime runtime;
    private final OfficeConnection office;
    private final Link link;
    private final SessionSlice slice;
    private final DeliveryGate gate;
    private final RemovalLimiter limiter;
    private final DeliveryPacer pacer;
    private final Auditor auditor;
    private final DeliveryStateMachine machine;
    private final ReconciliationDriver reconciliations;
    private final TransferSender sender;
    private final FreshnessChecks freshnessChecks = new FreshnessChecks();
    private final KeyComparisonSender keySender = new KeyComparisonSender();

    /** The position that the office has committed. */
    private Position position;

    /** The latest horizon at which the office's slice is the same as at {@code position}. */
    private Position cursor;

    private int slot;

    /** Whether the ledger can compute a difference from {@code position}. */
    private boolean positionUsable;

    /** What the office has spooled from {@code position}, until the first transfer of this connection begins. */
    private Message.@Nullable TransferProgress offeredProgress;

    private long linkProgressCount;
    private boolean hasAcknowledged;
    private boolean isTimerPending;
    private boolean isAwaitingHorizon;
    private boolean isAwaitingThread;

    DeliveryLoop(
            DeliveryServices services,
            OfficeConnection office,
            SessionSlice slice,
            DeliveryGate gate,
            DeliveryPacer pacer,
            Auditor auditor) {
        this.services = services;
        this.office = office;
        this.slice = slice;
        this.gate = gate;
        this.pacer = pacer;
        this.auditor = auditor;
        runtime = services.runtime();
        link = office.link();
        position = office.hello().report().position();
        cursor = position;
        limiter = new RemovalLimiter(office, gate, services.observer());
        machine = new DeliveryStateMachine(runtime::getNanos, office.executor(), slice, this::onWorkDiscarded);
        reconciliations = new ReconciliationDriver(link, runtime.planningExecutor(), machine, slice, this::beginWork);
        sender = new TransferSender(services, office, machine, slice, gate, limiter, this::beginWork);
    }

    /** Starts at the position in the office's Hello, and continues the previous session's work if it still applies. */
    void start(
            int officeSlot,
            boolean isPositionUsable,
            Message.@Nullable TransferProgress progress,
            CompletableFuture<DeliveryWork> inheritedWork) {
        Message.Hello hello = office.hello();
        SessionSchema schema = slice.getSchema();
        services.observer()
                .onSchemaCommitted(
                        office.getKey(), schema.committedHash(), schema.needsMigration() ? null : schema.schema());
        slot = officeSlot;
        positionUsable = isPositionUsable;
        offeredProgress = progress;
        keySender.setAccepted(!office.hasCapability(Capability.KEY_ORIGINS));
        keySender.sendChanges(link, schema, slice.getLedger().getKeyLog().getComparisons());
        machine.awaitWork(inheritedWork, true, work -> {
            if (!slice.getPlanner().canResume(work, hello) || !gate.admitWork(work)) {
                machine.discardWork(work);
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
        CompletableFuture<DeliveryWork> work = machine.getState().getUnfinishedWork();
        machine.enterState(new Stopped());
        auditor.stop();
        sender.releaseTurn();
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
            machine.recordProgress();
        }
        return machine.getState().isAwaitingOffice() ? machine.getNanosWithoutProgress() : auditor.getStalledNanos();
    }

    /** See {@link SessionSlice#isDetached}. */
    boolean isLedgerDetached() {
        return slice.isDetached();
    }

    /** See {@link TransferSender#getLastCommitNanos}. */
    long getLastCommitNanos() {
        return sender.getLastCommitNanos();
    }

    SessionStatus getStatus(OfficeReport report, long silenceMillis) {
        // A slow office may go from one catch-up to the next, and still has every horizon that it has acknowledged.
        boolean hasCursor = machine.getPhase() == Phase.LIVE
                || (machine.getPhase() == Phase.CATCHING_UP && hasAcknowledged && !gate.isPaused());
        boolean isCurrent = hasCursor && !isReconciliationRequired() && !slice.isWithheld();
        return new SessionStatus(
                office.getOfficeId(),
                office.grant().device(),
                office.hello().processId(),
                office.hello().peer(),
                machine.getPhase(),
                report,
                isCurrent ? cursor : Position.NONE,
                slice.getLedger().computeLagMillis(cursor, slot),
                silenceMillis,
                sender.getSentRowCount(),
                sender.getExpectedRowCount(),
                auditor.getRepairedRowCount());
    }

    /** Starts the next delivery if one is due. */
    void poll() {
        sender.getDelayProbe().sendPingIfDue();
        if (slice.getLedger().hasSuccessor() && !followSuccessor()) {
            return;
        }
        if (!machine.isIdle() || (sender.getLastCommit() != null && slice.isWithheld())) {
            return;
        }
        if (gate.isPaused()) {
            // A session that is still connecting is not published.
            machine.setPhase(Phase.CATCHING_UP);
            auditor.failQueuedRequests("is paused");
            return;
        }
        if (!slice.getSchema().needsMigration() && !isReconciliationRequired() && !slice.isWithheld()) {
            freshnessChecks.answerChecks(services.readiness().getConfirmation(), cursor.horizon(), link);
        }
        long nowNanos = runtime.getNanos();
        if (isReconciliationRequired() && !canRepairSeparately()) {
            beginWork(createReconciliation());
        } else if (!tryBeginRepair() && pacer.getPollDelayNanos(nowNanos) == 0) {
            isAwaitingThread = isAwaitingThread || !link.tryStartWork(cursor.horizon(), this::onThreadAvailable);
            if (isAwaitingThread) {
                return;
            }
            deliverChanges(nowNanos);
        }
        if (machine.isIdle()) {
            schedulePoll(
                    Math.max(pacer.getPollDelayNanos(nowNanos), auditor.isRepairRequired() ? REPAIR_POLL_NANOS : 0));
        }
    }

    private void onThreadAvailable() {
        isAwaitingThread = false;
        office.executor().runTask(this::poll);
    }

    void onAck(Message.Ack ack) {
        OfficeReport report = ack.report();
        Transfer transfer = sender.finishTransfer(ack);
        if (transfer.getSentRowCount() > 0) {
            services.observer()
                    .onDelivered(
                            transfer.getSentRowCount(),
                            transfer.getSentByteCount(),
                            slice.getLedger().computeLagMillis(cursor, slot));
        }
        if (transfer.isFromComparison()) {
            positionUsable = true;
            auditor.onReconciled(reconciliations.hasComparedAllTables());
        }
        slice.onCommit(report);
        pacer.onDeliveryAcknowledged(runtime.getNanos());
        position = report.position();
        positionUsable &= !position.equals(Position.NONE);
        cursor = position;
        hasAcknowledged = true;
        slot = transfer.getSlot();
        machine.setPhase(Phase.LIVE);
        transfer.close();
        machine.enterState(new Idle());
        poll();
    }

    void onRemovalRefused(Message.RemovalRefused refusal) {
        sender.onRemovalRefused(refusal);
    }

    void onComparisonPage(Message.ComparisonPage page) {
        auditor.onComparisonPage(page);
        reconciliations.onComparisonPage(page);
    }

    void onFreshnessCheck(Message.FreshnessCheck check) {
        freshnessChecks.addCheck(check, runtime.getNanos());
    }

    void onPing() {
        sender.getDelayProbe().onAnswer();
    }

    void onWritable() {
        sender.onWritable();
    }

    private void onWorkDiscarded() {
        sender.releaseTurn();
        poll();
    }

    private boolean isReconciliationRequired() {
        return auditor.isRepairRequired() || hasUnknownTables();
    }

    private boolean canRepairSeparately() {
        return !hasUnknownTables()
                && !slice.getSchema().needsMigration()
                && !slice.isWithheld()
                && cursor.horizon() >= gate.getResumeHorizon();
    }

    /** Returns false if no repair is due, or if the office must first catch up to a recent horizon. */
    private boolean tryBeginRepair() {
        SliceView view = auditor.isRepairRequired() ? slice.getLedger().findView(cursor.horizon(), slot) : null;
        if (view == null) {
            return false;
        }
        Position from = position;
        DeliveryPlanner planner = slice.getPlanner();
        BitSet tables = auditor.getUnrepairedTables();
        planOnWorker(runtime.planningExecutor(), () -> planner.createRepair(from, view, tables));
        return true;
    }

    /** Returns whether the office's position does not determine the content of some table. */
    private boolean hasUnknownTables() {
        return !positionUsable
                || !slice.getSchema().findOutdatedTables().isEmpty()
                || !limiter.findTablesToCompare(slice.getSchema(), position).isEmpty();
    }

    private DeliveryWork createReconciliation() {
        return positionUsable
                ? slice.getPlanner()
                        .createPartialReconciliation(
                                position,
                                slice.getSchema().findOutdatedTables(),
                                auditor.getUnrepairedTables(),
                                limiter.findTablesToCompare(slice.getSchema(), position))
                : slice.getPlanner().createReconciliation(position);
    }

    /** Returns false while a transfer or a worker uses the old ledger, or the latest has yet to publish its first batch. */
    private boolean followSuccessor() {
        if (machine.getState() instanceof AwaitingAnswer awaiting) {
            awaiting.reconciliation().close();
            machine.enterState(new Idle());
        }
        if (!machine.isIdle()) {
            return false;
        }
        if (!slice.trySwitchLedger()) {
            schedulePoll(SUCCESSOR_POLL_NANOS);
            return false;
        }
        Ledger ledger = slice.getLedger();
        auditor.switchLedger(ledger);
        link.send(new Message.NewSchema(ledger.getSchema()));
        keySender.sendChanges(link, slice.getSchema(), ledger.getKeyLog().getComparisons());
        link.flush();
        return true;
    }

    /** Polls after {@code delayNanos}, or after a new horizon if that is 0, unless such a poll is already pending. */
    private void schedulePoll(long delayNanos) {
        SessionExecutor executor = office.executor();
        if (delayNanos > 0 && !isTimerPending) {
            isTimerPending = true;
            executor.scheduleTask(
                    () -> {
                        isTimerPending = false;
                        poll();
                    },
                    delayNanos);
        } else if (delayNanos == 0 && !isAwaitingHorizon) {
            isAwaitingHorizon = true;
            services.horizonWaiters()
                    .runAfterHorizon(
                            slice.getLedger(),
                            cursor.horizon(),
                            slot,
                            () -> executor.execute(() -> {
                                isAwaitingHorizon = false;
                                poll();
                            }));
        }
    }

    private void deliverChanges(long nowNanos) {
        Position from = position;
        Position start = cursor;
        DeliveryPlanner planner = slice.getPlanner();
        int inlineEntryCount = services.options().inlineEntryCount();
        RecentChanges changes = findChanges(inlineEntryCount);
        if (changes == null
                || !changes.isMergeable()
                || offeredProgress != null
                || start.horizon() < gate.getResumeHorizon()
                || (gate.getPause().isExempt(position) && !changes.getEnd().equals(position))) {
            if (changes != null) {
                changes.close();
            }
            machine.setPhase(Phase.CATCHING_UP);
            planOnWorker(planner.createCatchUpExecutor(runtime, start), () -> planner.planCatchUp(from, start));
            return;
        }
        machine.setPhase(Phase.LIVE);
        // A migration ends the office's comparisons.
        if (!slice.getSchema().needsMigration()) {
            auditor.startIfDue(start.horizon(), slot);
        }
        if (changes.getEntryCount() > inlineEntryCount) {
            planOnWorker(
                    services.chooseLiveExecutor(changes.getEntryCount()),
                    () -> planner.planRecentChanges(from, changes));
        } else {
            deliverInline(changes, nowNanos);
        }
    }

    private @Nullable RecentChanges findChanges(int largeEntryCount) {
        long minEndHorizon = slice.getSchema().firstHorizon();
        if (!link.isOverloaded()) {
            return slice.getLedger().findRecentChanges(cursor.horizon(), slot, minEndHorizon, largeEntryCount);
        }
        BatchWindow.Pin pin = slice.getLedger().pinHorizon(cursor.horizon());
        return pin == null ? null : RecentChanges.limitToInterval(pin, slot, minEndHorizon, largeEntryCount);
    }

    private void deliverInline(RecentChanges changes, long nowNanos) {
        try (changes) {
            Plan plan = slice.getLedger().planRecentChanges(changes);
            if (plan.getGroupCount() > 0
                    || slice.getSchema().needsMigration()
                    || (!changes.getEnd().equals(position) && pacer.isPositionDue(nowNanos))) {
                beginWork(slice.getPlanner().createInlineTransfer(position, plan));
            } else {
                plan.close();
                cursor = changes.getEnd();
                freshnessChecks.answerChecks(services.readiness().getConfirmation(), cursor.horizon(), link);
            }
        }
    }

    private void planOnWorker(Executor worker, Supplier<DeliveryWork> task) {
        machine.awaitWork(CompletableFuture.supplyAsync(task, worker), true, this::beginWork);
    }

    private void beginWork(DeliveryWork work) {
        machine.holdWork(work);
        switch (work) {
            case DeliveryWork.None _ -> throw new IllegalStateException("a worker returned no work");
            case DeliveryWork.Comparing(Reconciliation reconciliation) -> {
                auditor.cancelAudit();
                reconciliations.beginReconciliation(reconciliation);
            }
            case DeliveryWork.Sending sending -> continueOrBeginTransfer(sending.transfer());
        }
    }

    private void continueOrBeginTransfer(Transfer transfer) {
        Message.TransferProgress progress = offeredProgress;
        offeredProgress = null;
        if (progress == null
                || !transfer.isReproducible()
                || !progress.from().equals(transfer.getFrom())
                || progress.schemaHash() != slice.getSchema().hash()
                || progress.target().horizon() > transfer.getTarget().horizon()
                || !gate.admitHorizon(progress.target().horizon())) {
            beginTransfer(transfer, 0);
            return;
        }
        DeliveryWork work = new DeliveryWork.Sending(transfer);
        machine.awaitWork(
                work.continueOn(runtime.planningExecutor(), () -> {
                    transfer.continueProgress(progress);
                    return work;
                }),
                true,
                this::beginWork);
    }

    private void beginTransfer(Transfer transfer, int spooledChunkCount) {
        offeredProgress = null;
        if (sender.startsAbsence(transfer) && auditor.isAuditing()) {
            // The office's erasure will close its snapshot. After NewSchema, unlike EndComparison, it requests the
            // audit again.
            auditor.cancelAudit();
            link.send(new Message.NewSchema(slice.getLedger().getSchema()));
        }
        pacer.onDeliveryBegun(runtime.getNanos());
        sender.beginTransfer(transfer, spooledChunkCount);
    }
}
