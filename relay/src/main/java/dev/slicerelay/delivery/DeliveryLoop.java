package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.SessionStatus.Phase;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.Plan;
import dev.slicerelay.ledger.RecentChanges;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one admitted office current, one delivery at a time. The link's thread owns all state.
 *
 * <pre>
 * IDLE ──recent batches, or a catch-up──► WORKING ◄──answer── AWAITING_ANSWER
 *  ▲                                      │ ▲ │ └───query───────────▲
 *  │                           buffer full▼ │ └─commit─► AWAITING_ACK
 *  │                              AWAITING_WRITABLE           │
 *  └───────────────────────────ack────────────────────────────┘
 * </pre>
 */
final class DeliveryLoop {
    /** The interval between deliveries follows this multiple of the last one's duration, up to this multiple of its minimum. */
    private static final int PACING_FACTOR = 3;

    private enum State {
        IDLE,
        WORKING,
        AWAITING_ANSWER,
        AWAITING_WRITABLE,
        AWAITING_ACK,
        STOPPED
    }

    /** A delivery that is sent in full and not yet acknowledged. */
    private record SentDelivery(Position target, int slot, long rowCount, long byteCount) {}

    private final SessionContext context;
    private final Link link;
    private final DeliveryRuntime runtime;
    private final DeliveryOptions options;
    private final Generation generation;
    private final Ledger ledger;
    private final Auditor auditor;
    private final long connectionHorizon;

    private State state = State.WORKING;
    private Phase phase = Phase.CONNECTING;
    private CompletableFuture<Work> work = createNoWork();
    /** The position that the office has committed. */
    private Position position;
    /** The latest horizon at which the office's slice is the same as at {@code position}. */
    private Position cursor;

    private int slot;
    private boolean reconciliationRequired;
    private @Nullable Inspection inspection;
    private @Nullable Transfer begunTransfer;
    private @Nullable SentDelivery sentDelivery;
    private boolean pollPending;
    private long nextPollNanos;
    private long lastDeliveryNanos;
    private long lastProgressNanos;
    private long sentRowCount;
    private long expectedRowCount;

    DeliveryLoop(SessionContext context, Generation generation, Position position, int slot) {
        this.context = context;
        this.generation = generation;
        this.position = position;
        this.slot = slot;
        link = context.getLink();
        runtime = context.getRuntime();
        options = context.getOptions();
        ledger = generation.ledger();
        connectionHorizon = ledger.getHead().horizon();
        cursor = position;
        nextPollNanos = runtime.getNanos();
        lastDeliveryNanos = nextPollNanos;
        lastProgressNanos = nextPollNanos;
        auditor = new Auditor(context, ledger, () -> reconciliationRequired = true);
    }

    /** Continues the previous session's work if it still applies. {@code reconcile} says that the position is of no use. */
    void start(Message.Hello hello, CompletableFuture<Work> inherited, boolean reconcile) {
        reconciliationRequired = reconcile;
        awaitWork(inherited, previous -> {
            if (previous instanceof Work.Sending(Transfer transfer, var _)
                    && transfer.isResumableBy(hello)
                    && canContinue(transfer.getGeneration(), transfer.getFrom())) {
                beginTransfer(transfer, hello.transferId() == transfer.getId() ? hello.spooledChunkCount() : 0);
                continueTransfer(transfer);
            } else if (previous instanceof Work.Comparing(Reconciliation reconciliation)
                    && hello.transferId() == reconciliation.getId()
                    && canContinue(reconciliation.getGeneration(), reconciliation.getFrom())) {
                continueWork(previous);
            } else {
                previous.close();
                work = createNoWork();
                enterState(State.IDLE);
                poll();
            }
        });
    }

    /** Stops for good, and returns the unfinished work. */
    CompletableFuture<Work> stop() {
        state = State.STOPPED;
        auditor.stop();
        return work;
    }

    Auditor getAuditor() {
        return auditor;
    }

    /** Returns how long the office has left a query, a full buffer or a commit unanswered. */
    long getStalledNanos() {
        return state == State.IDLE || state == State.WORKING
                ? auditor.getStalledNanos()
                : runtime.getNanos() - lastProgressNanos;
    }

    SessionStatus getStatus(OfficeReport report, long silenceMillis) {
        return new SessionStatus(
                context.getOfficeId(),
                phase,
                report,
                phase == Phase.LIVE && !reconciliationRequired ? cursor : Position.NONE,
                computeLagMillis(),
                silenceMillis,
                sentRowCount,
                expectedRowCount,
                auditor.getRepairedRowCount());
    }

    /** Starts the next delivery if one is due. */
    void poll() {
        if (state != State.IDLE) {
            return;
        }
        long now = runtime.getNanos();
        if (reconciliationRequired) {
            setWork(new Work.Comparing(createReconciliation()));
        } else if (now - nextPollNanos >= 0) {
            RecentChanges changes =
                    ledger.findRecentChanges(cursor.horizon(), slot, connectionHorizon, options.inlineEntryCount());
            if (changes != null && changes.isMergeable()) {
                phase = Phase.LIVE;
                auditor.startIfDue(cursor.horizon(), slot);
                deliverRecentChanges(changes, now);
            } else {
                if (changes != null) {
                    changes.close();
                }
                deliverCatchUp();
            }
        }
        if (state == State.IDLE && !pollPending) {
            schedulePoll(now);
        }
    }

    void onAck(OfficeReport report) {
        SentDelivery sent = sentDelivery;
        if (state != State.AWAITING_ACK || sent == null || !report.position().equals(sent.target())) {
            throw new MalformedDataException(
                    "unexpected acknowledgement of horizon " + report.position().horizon());
        }
        if (sent.rowCount() > 0) {
            context.getHub().getObserver().onDelivered(sent.rowCount(), sent.byteCount(), computeLagMillis());
        }
        if (phase == Phase.RECONCILING || phase == Phase.LOADING) {
            reconciliationRequired = false;
            auditor.onReconciled();
        }
        // Larger deliveries cost an office less per row, so one that is slow to acknowledge gets fewer.
        long intervalNanos = options.deliveryInterval().toNanos();
        nextPollNanos = lastDeliveryNanos
                + Math.clamp(
                        PACING_FACTOR * (runtime.getNanos() - lastDeliveryNanos),
                        intervalNanos,
                        PACING_FACTOR * intervalNanos);
        position = sent.target();
        cursor = position;
        slot = sent.slot();
        phase = Phase.LIVE;
        sentRowCount = 0;
        expectedRowCount = 0;
        enterState(State.IDLE);
        poll();
    }

    void onInventoryPage(Message.InventoryPage page) {
        auditor.onInventoryPage(page);
        byte[] answer = inspection == null ? null : inspection.addPage(page);
        if (answer != null && work.resultNow() instanceof Work.Comparing comparing) {
            Reconciliation reconciliation = comparing.reconciliation();
            runWork(runtime.planningExecutor(), comparing, () -> {
                Plan plan = reconciliation.processAnswer(answer);
                if (plan == null) {
                    return comparing;
                }
                comparing.close();
                return createSending(reconciliation.getFrom(), reconciliation.getId(), reconciliation.getPhase(), plan);
            });
        }
    }

    void onWritable() {
        if (state == State.AWAITING_WRITABLE) {
            continueTransfer(requireNonNull(begunTransfer));
        }
    }

    private void schedulePoll(long now) {
        pollPending = true;
        Runnable task = context.guardTask(() -> {
            pollPending = false;
            poll();
        });
        if (now - nextPollNanos < 0) {
            link.schedule(task, nextPollNanos - now);
        } else {
            context.getHub().runAfterHorizon(ledger, cursor.horizon(), () -> link.execute(task));
        }
    }

    private void deliverRecentChanges(RecentChanges changes, long now) {
        Position from = position;
        if (changes.getEntryCount() > options.inlineEntryCount()) {
            runWork(runtime.liveExecutor(), new Work.None(), () -> {
                try (changes) {
                    return createSending(from, runtime.createId(), Phase.LIVE, ledger.planRecentChanges(changes));
                }
            });
            return;
        }
        try (changes) {
            Plan plan = ledger.planRecentChanges(changes);
            boolean positionDue = !changes.getEnd().equals(position)
                    && now - lastDeliveryNanos >= options.positionInterval().toNanos();
            if (plan.getGroupCount() > 0 || positionDue) {
                setWork(createSending(from, 0, Phase.LIVE, plan));
            } else {
                plan.close();
                if (!cursor.equals(changes.getEnd())) {
                    cursor = changes.getEnd();
                    nextPollNanos = now + options.deliveryInterval().toNanos() / 4;
                }
            }
        }
    }

    private void deliverCatchUp() {
        phase = Phase.CATCHING_UP;
        Position from = position;
        long fromHorizon = cursor.horizon();
        Reconciliation fallback = createReconciliation();
        runWork(runtime.planningExecutor(), new Work.None(), () -> {
            Plan plan = ledger.planCatchUp(context.getOfficeId(), fromHorizon, false);
            return plan == null
                    ? new Work.Comparing(fallback)
                    : createSending(from, runtime.createId(), Phase.CATCHING_UP, plan);
        });
    }

    private void continueWork(Work current) {
        switch (current) {
            case Work.None _ -> throw new IllegalStateException("a worker returned no work");
            case Work.Comparing(Reconciliation reconciliation) -> {
                phase = reconciliation.getPhase();
                if (inspection == null) {
                    auditor.cancelAudit();
                    inspection = new Inspection(link, reconciliation.getId());
                }
                enterState(State.AWAITING_ANSWER);
                inspection.sendQuery(reconciliation.getQuery());
            }
            case Work.Sending(Transfer transfer, List<Message.Chunk> chunks) -> {
                if (!transfer.equals(begunTransfer)) {
                    beginTransfer(transfer, 0);
                }
                chunks.forEach(link::send);
                continueTransfer(transfer);
            }
        }
    }

    private void beginTransfer(Transfer transfer, int spooledChunkCount) {
        if (inspection != null) {
            inspection.sendEnd();
            inspection = null;
        }
        Message.Begin begin = transfer.beginAt(spooledChunkCount, connectionHorizon);
        begunTransfer = transfer;
        phase = transfer.getPhase();
        expectedRowCount = begin.expectedRowCount();
        lastDeliveryNanos = runtime.getNanos();
        nextPollNanos = lastDeliveryNanos + options.deliveryInterval().toNanos();
        link.send(begin);
    }

    private void continueTransfer(Transfer transfer) {
        enterState(State.WORKING);
        if (transfer.getId() == 0 && transfer.getSentRowCount() == 0) {
            transfer.encodeChunks(options.turnBytes()).forEach(link::send);
        }
        sentRowCount = transfer.getSentRowCount();
        Work sending = new Work.Sending(transfer, List.of());
        if (transfer.isComplete()) {
            sentDelivery = new SentDelivery(
                    transfer.getTarget(), transfer.getSlot(), sentRowCount, transfer.getSentByteCount());
            link.send(new Message.Commit(transfer.getTarget()));
            enterState(State.AWAITING_ACK);
        } else if (transfer.needsCatchUp()) {
            Reconciliation fallback = createReconciliation();
            runWork(runtime.planningExecutor(), sending, () -> {
                if (transfer.appendCatchUp()) {
                    return sending;
                }
                sending.close();
                return new Work.Comparing(fallback);
            });
        } else if (link.isWritable()) {
            runWork(
                    phase == Phase.LIVE ? runtime.liveExecutor() : runtime.bulkExecutor(),
                    sending,
                    () -> new Work.Sending(transfer, transfer.encodeChunks(options.turnBytes())));
        } else {
            enterState(State.AWAITING_WRITABLE);
        }
        link.flush();
    }

    private void setWork(Work next) {
        work = CompletableFuture.completedFuture(next);
        continueWork(next);
    }

    /** Hands {@code input} to {@code task} on a worker, and closes it if the task fails. */
    private void runWork(Executor executor, Work input, Supplier<Work> task) {
        awaitWork(
                CompletableFuture.supplyAsync(task, executor).whenComplete((_, failure) -> {
                    if (failure != null) {
                        input.close();
                    }
                }),
                this::continueWork);
    }

    private void awaitWork(CompletableFuture<Work> future, Consumer<Work> continuation) {
        work = future;
        enterState(State.WORKING);
        context.continueOnLink(future, continuation);
    }

    private void enterState(State next) {
        if (state == State.AWAITING_ACK) {
            // The transfer stays resumable until now, because the link may lose its last chunks.
            work.resultNow().close();
            work = createNoWork();
            begunTransfer = null;
        }
        state = next;
        lastProgressNanos = runtime.getNanos();
    }

    private boolean canContinue(Generation workGeneration, Position from) {
        return workGeneration.equals(generation) && from.equals(position);
    }

    private long computeLagMillis() {
        return ledger.computeLagMillis(cursor);
    }

    private Reconciliation createReconciliation() {
        return new Reconciliation(generation, context.getOfficeId(), position, runtime.createId());
    }

    private Work createSending(Position from, long transferId, Phase transferPhase, Plan plan) {
        return new Work.Sending(
                new Transfer(generation, context.getOfficeId(), from, transferId, transferPhase, plan), List.of());
    }

    static CompletableFuture<Work> createNoWork() {
        return CompletableFuture.completedFuture(new Work.None());
    }
}
