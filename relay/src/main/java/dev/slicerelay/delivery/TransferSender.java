package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.delivery.DeliveryState.AwaitingAck;
import dev.slicerelay.delivery.DeliveryState.AwaitingTurn;
import dev.slicerelay.delivery.DeliveryState.AwaitingWritable;
import dev.slicerelay.delivery.SessionStatus.Phase;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ApplyReport;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.ProtocolViolationException;
import dev.slicerelay.protocol.Version4Adapter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends one {@link Transfer} at a time on a connection, from Begin to Commit, as the link accepts it. Owned by the link's thread. */
final class TransferSender {
    private static final long BUDGET_POLL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long WITHHELD_POLL_NANOS = Duration.ofMillis(50).toNanos();

    /** An office that connects with an error may lack an omitted value. It gets whole rows while an audit repairs it. */
    private static final long WHOLE_ROWS_NANOS = Duration.ofMinutes(10).toNanos();

    /** A transfer that stays below this rate for this long, apart from its waits for other transfers, is slow whatever the cause. */
    private static final double SLOW_BYTES_PER_SECOND = 1.6e6;

    private static final double MIN_SLOW_SECONDS = 3;

    private final DeliveryServices services;
    private final DeliveryRuntime runtime;
    private final OfficeConnection office;
    private final Link link;
    private final DeliveryStateMachine machine;
    private final SessionSlice slice;
    private final DeliveryGate gate;
    private final RemovalLimiter limiter;
    private final Consumer<DeliveryWork> replacementHandler;
    private final DelayProbe delayProbe;
    private final long connectionHorizon;

    /** When deliveries may start to omit unchanged values. */
    private final long omissionStartNanos;

    private Message.@Nullable Commit lastCommit;
    private long lastCommitNanos;

    /** The throttle of this connection's last transfer. */
    private @Nullable TransferThrottle throttle;

    /** Whether the transfer is slow enough that its office should be able to continue it elsewhere. That costs a scan of its rows. */
    private boolean reportsProgress;

    private LargeDelivery.Kind kind = LargeDelivery.Kind.FIRST;
    private long idleNanos;
    private long beginNanos;
    private long beginByteCount;
    private long queuedNanos;
    private long sentRowCount;
    private long expectedRowCount;

    /** {@code replacementHandler} receives the work that replaces a transfer which cannot be completed. */
    TransferSender(
            DeliveryServices services,
            OfficeConnection office,
            DeliveryStateMachine machine,
            SessionSlice slice,
            DeliveryGate gate,
            RemovalLimiter limiter,
            Consumer<DeliveryWork> replacementHandler) {
        this.services = services;
        this.office = office;
        this.machine = machine;
        this.slice = slice;
        this.gate = gate;
        this.limiter = limiter;
        this.replacementHandler = replacementHandler;
        runtime = services.runtime();
        link = office.link();
        delayProbe = new DelayProbe(
                office,
                services.schedulers().pacer(),
                runtime::getNanos,
                () -> machine.isIdle() || machine.getState() instanceof AwaitingTurn);
        connectionHorizon = slice.getSchema().firstHorizon();
        lastCommitNanos = runtime.getNanos();
        idleNanos = lastCommitNanos;
        omissionStartNanos = lastCommitNanos + (office.hello().report().error().isEmpty() ? 0 : WHOLE_ROWS_NANOS);
    }

    DelayProbe getDelayProbe() {
        return delayProbe;
    }

    Message.@Nullable Commit getLastCommit() {
        return lastCommit;
    }

    /** Returns when the sender was created, or last sent Commit. */
    long getLastCommitNanos() {
        return lastCommitNanos;
    }

    long getSentRowCount() {
        return sentRowCount;
    }

    long getExpectedRowCount() {
        return expectedRowCount;
    }

    /** Returns whether the Commit of {@code transfer} will be the first to tell the office that it has no row at the source. */
    boolean startsAbsence(Transfer transfer) {
        return transfer.getSlot() == Slices.NOT_FOUND && (lastCommit == null || !lastCommit.officeAbsent());
    }

    /** Starts {@code transfer} after the chunks that the office has spooled. */
    void beginTransfer(Transfer transfer, int spooledChunkCount) {
        if (closeLinkIfPaused(transfer)) {
            return;
        }
        boolean mayOmitValues = !slice.getSchema().needsMigration() && runtime.getNanos() - omissionStartNanos >= 0;
        Message.Begin begin = transfer.beginAt(spooledChunkCount, connectionHorizon, mayOmitValues);
        machine.setPhase(transfer.getPhase());
        expectedRowCount = begin.expectedRowCount();
        throttle = createThrottle(transfer);
        kind = classifyTransfer(transfer, begin);
        beginNanos = runtime.getNanos();
        beginByteCount = transfer.getSentByteCount();
        queuedNanos = 0;
        reportsProgress = transfer.isContinuation();
        limiter.onTransferBegun();
        if (transfer.getId() == Transfer.INLINE_ID) {
            List<Message.Chunk> chunks = adaptChunks(
                    transfer, transfer.encodeSmallRows(services.options().turnBytes()));
            link.send(
                    transfer.isComplete()
                            ? begin
                            : transfer.makeResumable(begin, slice.getPlanner().createTransferId()));
            chunks.forEach(link::send);
        } else {
            if (transfer.isContinuation() && begin.firstChunkIndex() == 0) {
                link.send(new Message.ProgressContinuation());
            }
            link.send(begin);
        }
        continueTransfer(transfer);
    }

    private LargeDelivery.Kind classifyTransfer(Transfer transfer, Message.Begin begin) {
        if (begin.firstChunkIndex() > 0 || transfer.isContinuation()) {
            return LargeDelivery.Kind.RESUMED;
        } else if (transfer.isFromComparison()) {
            return LargeDelivery.Kind.COMPARED;
        }
        return lastCommit == null ? LargeDelivery.Kind.FIRST : LargeDelivery.Kind.LATER;
    }

    void onWritable() {
        if (machine.getState() instanceof AwaitingWritable(Transfer transfer)) {
            requireNonNull(throttle).onWritable(machine.getNanosInState());
            continueTransfer(transfer);
        }
    }

    /** Returns the transfer whose Commit the office has acknowledged with {@code ack}. */
    Transfer finishTransfer(Message.Ack ack) {
        Position position = ack.report().position();
        if (!(machine.getState() instanceof AwaitingAck(Transfer transfer))
                || !position.equals(requireNonNull(lastCommit).to())) {
            throw new ProtocolViolationException("unexpected acknowledgement of horizon " + position.horizon());
        }
        delayProbe.onAck();
        long ackNanos = runtime.getNanos();
        if (transfer.getSentRowCount() >= ApplyReport.MIN_ROW_COUNT) {
            services.observer()
                    .onLargeDelivery(new LargeDelivery(
                            office.getKey(),
                            transfer.getFrom().horizon(),
                            position.horizon(),
                            transfer.getSentRowCount(),
                            transfer.getSentByteCount(),
                            kind,
                            idleNanos,
                            beginNanos,
                            queuedNanos,
                            lastCommitNanos,
                            ackNanos,
                            ack.apply()));
        }
        idleNanos = ackNanos;
        sentRowCount = 0;
        expectedRowCount = 0;
        return transfer;
    }

    void onRemovalRefused(Message.RemovalRefused refusal) {
        if (!(machine.getState() instanceof AwaitingAck(Transfer transfer))) {
            throw new ProtocolViolationException("unexpected " + refusal);
        }
        limiter.onRemovalRefused(transfer, refusal);
        closeLinkIfPaused(transfer);
    }

    void releaseTurn() {
        if (throttle != null) {
            throttle.releaseAll();
        }
    }

    private TransferThrottle createThrottle(Transfer transfer) {
        return new TransferThrottle(
                services.schedulers(),
                transfer.getPhase(),
                runtime.getNanos(),
                transfer.countUpserts(),
                office.executor(),
                () -> {
                    queuedNanos += machine.getNanosInState();
                    encodeChunks(transfer);
                },
                link::schedule,
                services.options().turnBytes());
    }

    private void continueTransfer(Transfer transfer) {
        if (closeLinkIfPaused(transfer)) {
            return;
        }
        sentRowCount = transfer.getSentRowCount();
        limiter.pollLimits().ifPresent(link::send);
        SessionSchema schema = slice.getSchema();
        if (limiter.needsLimits(transfer, schema)) {
            runStep(services.chooseLiveExecutor(expectedRowCount), transfer, () -> {
                limiter.prepareLimits(transfer, schema);
                return new DeliveryWork.Sending(transfer);
            });
        } else if (transfer.isComplete()
                && (!office.hasCapability(Capability.KEY_ORIGINS)
                        || transfer.getKeyOrigins().isFinished())) {
            sendCommit(transfer);
        } else if (transfer.needsCatchUp()) {
            appendCatchUp(transfer);
        } else if (!link.isWritable()) {
            machine.enterState(new AwaitingWritable(transfer));
        } else if (transfer.isAwaitingBudget() || requireNonNull(throttle).tryStartStep()) {
            // A transfer in the queue of the budget blocks those behind it, so it must not wait for a turn as well.
            encodeChunks(transfer);
        } else {
            machine.enterState(new AwaitingTurn(transfer));
            delayProbe.sendPingIfDue();
        }
        link.flush();
    }

    private void sendCommit(Transfer transfer) {
        releaseTurn();
        SessionSchema schema = slice.getSchema();
        // The office sends its list before its acknowledgement.
        if (schema.needsMigration()) {
            services.observer().onSchemaCommitted(office.getKey(), schema.hash(), schema.schema());
        }
        if (office.hasCapability(Capability.KEY_ORIGINS)) {
            transfer.getKeyOrigins().listDeclarations(gate.getDeclaredKeys()).forEach(link::send);
        }
        lastCommit = new Message.Commit(
                slice.isWithheld() ? Position.NONE : transfer.getTarget(),
                transfer.getSlot() == Slices.NOT_FOUND,
                transfer.countRepairChunks());
        link.send(lastCommit);
        lastCommitNanos = runtime.getNanos();
        machine.enterState(new AwaitingAck(transfer));
    }

    private void appendCatchUp(Transfer transfer) {
        releaseTurn();
        if (gate.isHeadWithheld()) {
            machine.holdWork(new DeliveryWork.Sending(transfer));
            office.executor().scheduleTask(() -> continueTransfer(transfer), WITHHELD_POLL_NANOS);
        } else {
            DeliveryPlanner planner = slice.getPlanner();
            runStep(
                    planner.createCatchUpExecutor(runtime, transfer.getTarget()),
                    transfer,
                    () -> planner.appendCatchUp(transfer));
        }
    }

    private List<Message.Chunk> adaptChunks(Transfer transfer, List<Message.Chunk> chunks) {
        return office.hello().peer().protocolVersion() > Version4Adapter.VERSION
                ? chunks
                : chunks.stream()
                        .map(chunk ->
                                Version4Adapter.adaptChunk(transfer.getLedger().getSchema(), chunk))
                        .toList();
    }

    private List<Message> encodeStep(Transfer transfer, int maxBytes, OptionalLong progressSchemaHash) {
        List<Message> messages = new ArrayList<>(adaptChunks(transfer, transfer.encodeChunks(maxBytes)));
        if (!messages.isEmpty() && progressSchemaHash.isPresent()) {
            transfer.describeProgress(progressSchemaHash.getAsLong()).ifPresent(messages::add);
        }
        return messages;
    }

    /** A link blocks only briefly if the relay itself takes long for each step, so its slowness shows only in the rate. */
    private boolean isSlow(Transfer transfer) {
        long elapsedNanos = runtime.getNanos() - beginNanos;
        double sendingSeconds = (elapsedNanos - queuedNanos) / 1e9;
        return requireNonNull(throttle).isSlowLink()
                || elapsedNanos >= services.options().progressDelay().toNanos()
                || (sendingSeconds >= MIN_SLOW_SECONDS
                        && transfer.getSentByteCount() - beginByteCount < SLOW_BYTES_PER_SECOND * sendingSeconds);
    }

    private void encodeChunks(Transfer transfer) {
        reportsProgress |= office.hasCapability(Capability.TRANSFER_PROGRESS) && isSlow(transfer);
        OptionalLong progressSchemaHash =
                reportsProgress ? OptionalLong.of(slice.getSchema().hash()) : OptionalLong.empty();
        // A stale transfer takes the store's read lock, for which a thread of live deliveries must not wait.
        runStep(
                transfer.getPhase() == Phase.LIVE && !transfer.isStale()
                        ? services.chooseLiveExecutor(expectedRowCount)
                        : runtime.bulkExecutor(),
                transfer,
                () -> new DeliveryWork.Sending(
                        transfer,
                        transfer.isComplete()
                                ? transfer.getKeyOrigins().readMessage().stream()
                                        .toList()
                                : encodeStep(transfer, services.options().turnBytes(), progressSchemaHash)));
    }

    /** Runs {@code step}, which returns either the same transfer or the work that replaces it. */
    private void runStep(Executor worker, Transfer transfer, Supplier<DeliveryWork> step) {
        long startByteCount = transfer.getSentByteCount();
        machine.awaitWork(new DeliveryWork.Sending(transfer).continueOn(worker, step), transfer.isStale(), next -> {
            if (next instanceof DeliveryWork.Sending && transfer.isAwaitingBudget()) {
                releaseTurn();
                office.executor().scheduleTask(() -> continueTransfer(transfer), BUDGET_POLL_NANOS);
            } else if (next instanceof DeliveryWork.Sending sending) {
                requireNonNull(throttle).onStepEncoded(transfer.getSentByteCount() - startByteCount);
                delayProbe.onBulkData();
                sending.messages().forEach(link::send);
                transfer.releaseBudget();
                continueTransfer(transfer);
            } else {
                replacementHandler.accept(next);
            }
        });
    }

    /** The protocol cannot cancel a delivery, so the session ends and the office's next one stays idle or reaches the resume. */
    private boolean closeLinkIfPaused(Transfer transfer) {
        boolean paused = !gate.admitTransfer(transfer);
        if (paused) {
            link.send(new Message.Rejection(
                    Message.Rejection.Reason.UNAVAILABLE, "deliveries to the office were paused"));
            link.close();
        }
        return paused;
    }
}
