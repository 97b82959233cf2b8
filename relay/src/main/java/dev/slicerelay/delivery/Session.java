package dev.slicerelay.delivery;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.delivery.SessionState.Admitting;
import dev.slicerelay.delivery.SessionState.Closed;
import dev.slicerelay.delivery.SessionState.Released;
import dev.slicerelay.delivery.SessionState.Serving;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Rejection;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.protocol.ProtocolViolationException;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One office connection: admission, heartbeats and the dispatch of messages. The link's thread owns all state.
 *
 * <p>An office is admitted only after the relay has confirmed, since the connection was made, that it is current with the
 * source. A relay with an old disk or no path to the source therefore never sends a row.
 */
final class Session implements Link.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Message.Heartbeat.INTERVAL_MILLIS);
    private static final long ADMISSION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long ADMISSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(15);
    private static final int MAX_PENDING_EXCEPTION_PAGES = 4;

    private final LongSupplier nanoClock;
    private final Duration silenceTimeout;
    private final long relayId;
    private final Readiness readiness;
    private final SessionObserver observer;
    private final DeliveryLoopFactory loopFactory;
    private final Consumer<Session> releaseHandler;
    private final Link link;
    private final Message.Hello hello;
    private final Grant grant;
    private final SessionExecutor executor;
    private final long connectedNanos;

    private SessionState state = new Admitting(DeliveryWork.createNone());
    private OfficeReport report;
    private long lastMessageNanos;
    private long linkReadCount;
    private int pendingExceptionPages;
    private boolean reportedReady;
    /** The phase until the office is admitted. */
    private SessionStatus.Phase admissionPhase;

    private volatile SessionStatus status;

    /** {@code releaseHandler} is called when the session has ended and holds no resumable work. */
    Session(
            LongSupplier nanoClock,
            Duration silenceTimeout,
            long relayId,
            Readiness readiness,
            SessionObserver observer,
            DeliveryLoopFactory loopFactory,
            Consumer<Session> releaseHandler,
            Link link,
            Message.Hello hello,
            Grant grant) {
        this.nanoClock = nanoClock;
        this.silenceTimeout = silenceTimeout;
        this.relayId = relayId;
        this.readiness = readiness;
        this.observer = observer;
        this.loopFactory = loopFactory;
        this.releaseHandler = releaseHandler;
        this.link = link;
        this.hello = hello;
        this.grant = grant;
        executor = new SessionExecutor(link, () -> status = computeStatus(), this::handleFailure);
        report = hello.report();
        admissionPhase = switch (hello.availability()) {
            case AVAILABLE -> SessionStatus.Phase.CONNECTING;
            case DATABASE_UNAVAILABLE -> SessionStatus.Phase.DATABASE_UNAVAILABLE;
            case NEEDS_UPGRADE -> SessionStatus.Phase.NEEDS_UPGRADE;
        };
        connectedNanos = nanoClock.getAsLong();
        lastMessageNanos = connectedNanos;

        status = computeStatus();
    }

    void start(@Nullable Session previous) {
        if (previous != null) {
            state = new Admitting(previous.takeWork(grant).thenApply(this::closeIfAbandoned));
        }
        switch (hello.availability()) {
            case AVAILABLE -> executor.runTask(this::admitOffice);
            case DATABASE_UNAVAILABLE ->
                rejectOffice(Rejection.Reason.UNAVAILABLE, "the office cannot read its database");
            case NEEDS_UPGRADE -> rejectOffice(Rejection.Reason.PROTOCOL_ERROR, report.error());
        }
        executor.scheduleTask(this::onTick, TICK_NANOS);
    }

    private DeliveryWork closeIfAbandoned(DeliveryWork work) {
        if (!work.isAbandoned(hello, link.getChunkPrefixBytes(), nanoClock.getAsLong())) {
            return work;
        }
        work.close();
        return new DeliveryWork.None();
    }

    boolean isClosed() {
        return executor.isShutDown();
    }

    SessionStatus getStatus() {
        return status;
    }

    /** Ends the session and releases its work. Any thread may call it. */
    void terminate(Rejection.Reason reason, String detail) {
        link.execute(() -> {
            rejectOffice(reason, detail);
            discardWork();
        });
    }

    /** Sends a message from any thread. */
    void sendMessage(Message message) {
        executor.execute(() -> {
            link.send(message);
            link.flush();
        });
    }

    /** Audits the office. Any thread may call it. */
    CompletableFuture<AuditResult> auditOffice(boolean repair) {
        CompletableFuture<AuditResult> result = new CompletableFuture<>();
        link.execute(() -> {
            if (state instanceof Serving serving) {
                executor.runTask(() -> serving.loop().requestAudit(repair, result));
            } else {
                result.completeExceptionally(
                        new IllegalStateException("office " + hello.officeId() + " is not connected"));
            }
        });
        return result;
    }

    @Override
    public void onMessage(Message message) {
        lastMessageNanos = nanoClock.getAsLong();
        linkReadCount = link.getReadCount();
        executor.runTask(() -> dispatchMessage(message));
    }

    // A link may report these two events from inside send or flush, so they wait for the current task to end.
    @Override
    public void onWritable() {
        if (state instanceof Serving serving) {
            executor.execute(serving.loop()::onWritable);
        }
    }

    @Override
    public void onClosed() {
        link.execute(this::endSession);
    }

    private void dispatchMessage(Message message) {
        switch (message) {
            case Message.Heartbeat _ -> {}
            case Message.Status update -> report = update.report();
            case Message.Ack ack
            when state instanceof Serving serving -> {
                report = ack.report();
                serving.loop().onAck(ack);
            }
            case Message.RemovalRefused refusal
            when state instanceof Serving serving -> serving.loop().onRemovalRefused(refusal);
            case Message.ComparisonPage page
            when state instanceof Serving serving -> serving.loop().onComparisonPage(page);
            case Message.FreshnessCheck check
            when state instanceof Serving serving -> serving.loop().onFreshnessCheck(check);
            case Message.Ping _
            when state instanceof Serving serving -> serving.loop().onPing();
            case Message.ExceptionPage page -> {
                link.setReading(++pendingExceptionPages < MAX_PENDING_EXCEPTION_PAGES);
                executor.continueAfter(observer.storeExceptions(status.getKey(), page), _ -> {
                    lastMessageNanos = nanoClock.getAsLong();
                    link.setReading(--pendingExceptionPages < MAX_PENDING_EXCEPTION_PAGES);
                });
            }
            default ->
                throw new ProtocolViolationException(
                        "unexpected message " + message.getClass().getSimpleName());
        }
    }

    private void admitOffice() {
        Readiness.Confirmation confirmation = readiness.getConfirmation();
        if (confirmation == null || nanoClock.getAsLong() - connectedNanos > ADMISSION_TIMEOUT_NANOS) {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the relay is not current with the source");
            return;
        }
        boolean isConfirmed = confirmation.asOfNanos() - connectedNanos > 0;
        boolean isDisconnected = !isConfirmed && readiness.isDisconnectedEdge();
        if (isDisconnected
                && !readiness.canServeUnconfirmed(confirmation, hello.report().position())) {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the edge is not current with its relays");
        } else if (!(isConfirmed || isDisconnected) || !tryAdmitOffice(confirmation)) {
            executor.scheduleTask(this::admitOffice, ADMISSION_RETRY_NANOS);
        }
    }

    /** Ends the session if {@code ledger} lacks the office's slice, and returns whether it does. Any thread may call it. */
    boolean endIfUnserved(Ledger ledger) {
        boolean isUnserved = !ledger.servesOffice(hello.officeId());
        if (isUnserved) {
            terminate(Rejection.Reason.UNAVAILABLE, "the edge does not hold the rows of office " + hello.officeId());
        }
        return isUnserved;
    }

    /** Welcomes or rejects the office, or returns false if that cannot be decided yet. */
    private boolean tryAdmitOffice(Readiness.Confirmation confirmation) {
        Ledger ledger = confirmation.ledger();
        Position position = hello.report().position();
        boolean inHistory = confirmation.history().containsPosition(position) && ledger.matchesPosition(position);
        boolean isForeign = !inHistory && !confirmation.history().supersedesPosition(position, hello.acceptedMicros());
        if (isForeign) {
            String cause = "the source no longer has horizon " + position.horizon() + ", which this office has applied";
            admissionPhase = SessionStatus.Phase.FOREIGN_HISTORY;
            rejectOffice(
                    Rejection.Reason.FOREIGN_HISTORY,
                    cause + "; run `slicerelay accept-history` to bring offices to the source's present state");
            return true;
        }
        OptionalInt slot = inHistory && position.horizon() > ledger.getHead().horizon()
                ? OptionalInt.empty()
                : ledger.tryFindSlot(hello.officeId());
        if (slot.isPresent() && endIfUnserved(ledger)) {
            return true;
        }
        if (slot.isEmpty()
                || ledger.hasSuccessor()
                || (grant.scope() == Grant.Scope.ABSENT && slot.getAsInt() != Slices.NOT_FOUND)) {
            return false;
        }
        SessionSchema schema = SessionSchema.fromLedger(
                ledger, hello.schemaHash(), hello.report().stubTableIds());
        if (!inHistory && hello.peer().hasCapability(Capability.OFFICE_WRITES) && !position.equals(Position.NONE)) {
            link.send(new Message.SourceHistory(confirmation.history().listEpochEnds()));
        }
        link.send(new Message.Welcome(
                schema.needsMigration() ? ledger.getSchema() : null,
                confirmation.history().acceptedMicros(),
                relayId,
                Peer.LOCAL.negotiateWith(hello.peer())));
        link.flush();
        DeliveryLoop loop = loopFactory.createLoop(
                new OfficeConnection(link, executor, hello, grant, () -> report), ledger, schema);
        CompletableFuture<DeliveryWork> inheritedWork = suspendWork();
        enterState(new Serving(loop));
        loop.start(
                slot.getAsInt(),
                inHistory && slot.getAsInt() != Slices.NOT_FOUND && grant.allowsCatchUpFrom(position),
                findUsableProgress(confirmation),
                inheritedWork);
        return true;
    }

    /** The corrections of a progress name the keys that have left the slice since its target, as a catch-up from there would. */
    private Message.@Nullable TransferProgress findUsableProgress(Readiness.Confirmation confirmation) {
        Message.TransferProgress progress = hello.progress();
        return progress != null
                        && progress.target().horizon()
                                >= Math.max(1, progress.from().horizon())
                        && confirmation.history().containsPosition(progress.target())
                        && confirmation.ledger().matchesPosition(progress.target())
                        && grant.allowsCatchUpFrom(progress.target())
                ? progress
                : null;
    }

    private void onTick() {
        if (linkReadCount != link.getReadCount()) {
            linkReadCount = link.getReadCount();
            lastMessageNanos = nanoClock.getAsLong();
        }
        if (isLedgerDetached()) {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the relay has replaced its store");
        } else if (pendingExceptionPages < MAX_PENDING_EXCEPTION_PAGES
                && nanoClock.getAsLong() - lastMessageNanos > silenceTimeout.toNanos()) {
            rejectOffice(
                    Rejection.Reason.UNAVAILABLE, "the office sent nothing for " + silenceTimeout.toSeconds() + " s");
        } else if (state instanceof Serving serving && serving.loop().getStalledNanos() > STALL_TIMEOUT_NANOS) {
            // The work stays resumable, because the office may be reading it from a proxy's buffer.
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the office made no progress");
        } else {
            executor.scheduleTask(this::onTick, sendHeartbeatIfDue());
            if (state instanceof Serving serving) {
                serving.loop().poll();
            }
        }
    }

    /** A delivery replaces the heartbeat of a relay that stays ready. Returns the time until the next one is due. */
    private long sendHeartbeatIfDue() {
        boolean ready = readiness.keepsOffices();
        if (ready && reportedReady && state instanceof Serving serving) {
            long idleNanos = nanoClock.getAsLong() - serving.loop().getLastCommitNanos();
            if (idleNanos < TICK_NANOS) {
                return TICK_NANOS - idleNanos;
            }
        }
        reportedReady = ready;
        link.send(new Message.Heartbeat(ready));
        link.flush();
        return TICK_NANOS;
    }

    private boolean isLedgerDetached() {
        return state instanceof Serving serving && serving.loop().isLedgerDetached();
    }

    private void handleFailure(Throwable failure) {
        if (!isLedgerDetached()) {
            LOG.warn("Closing the connection of office {}: {}", hello.officeId(), failure.toString());
            LOG.debug("Cause of the closed connection", failure);
            // Between its attempts, the office would otherwise count as stopped.
            report = report.withError("its relay could not prepare a delivery; the relay's log has the cause");
        }
        if (failure instanceof ProtocolViolationException) {
            rejectOffice(Rejection.Reason.PROTOCOL_ERROR, "the office violated the protocol: " + failure.getMessage());
        } else {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the relay could not prepare a delivery");
        }
        discardWork();
    }

    private void rejectOffice(Rejection.Reason reason, String detail) {
        if (!isClosed()) {
            endSession();
            link.send(new Rejection(reason, detail));
            link.close();
        }
    }

    private void endSession() {
        if (isClosed()) {
            return;
        }
        status = computeStatus();
        executor.shutDown();
        CompletableFuture<DeliveryWork> work = suspendWork();
        enterState(new Closed(work));
        observer.onSessionClosed(status);
        if (work.isDone() && work.resultNow() instanceof DeliveryWork.None) {
            discardWork();
        } else {
            link.schedule(this::discardWork, ResumeTimer.TIMEOUT_NANOS);
        }
    }

    /** Ends this session in favour of a newer one of the same office. Any thread may call it. */
    private CompletableFuture<DeliveryWork> takeWork(Grant nextGrant) {
        return DeliveryWork.createNone()
                .thenComposeAsync(
                        _ -> {
                            rejectOffice(Rejection.Reason.UNAVAILABLE, "the office has opened another connection");
                            if (!grant.equals(nextGrant)) {
                                discardWork();
                            }
                            return releaseWork();
                        },
                        link);
    }

    private void discardWork() {
        releaseHandler.accept(this);
        var _ = releaseWork().thenAccept(DeliveryWork::close);
    }

    /** Returns the work of a closed session, at most once. */
    private CompletableFuture<DeliveryWork> releaseWork() {
        CompletableFuture<DeliveryWork> work = suspendWork();
        if (!(state instanceof Released)) {
            enterState(new Released());
        }
        return work;
    }

    /** Returns the work of the current state, which the caller is about to leave. */
    private CompletableFuture<DeliveryWork> suspendWork() {
        return switch (state) {
            case Admitting admitting -> admitting.inheritedWork();
            case Serving serving -> serving.loop().stop().exceptionally(_ -> new DeliveryWork.None());
            case Closed closed -> closed.suspendedWork();
            case Released _ -> DeliveryWork.createNone();
        };
    }

    private void enterState(SessionState next) {
        if (!state.allowsTransitionTo(next)) {
            throw new IllegalStateException("illegal session transition from " + state + " to " + next);
        }
        state = next;
    }

    private SessionStatus computeStatus() {
        long silenceMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - lastMessageNanos);
        if (state instanceof Serving serving) {
            return serving.loop().getStatus(report, silenceMillis);
        }
        return new SessionStatus(
                hello.officeId(),
                grant.device(),
                hello.processId(),
                hello.peer(),
                admissionPhase,
                report,
                Position.NONE,
                0,
                silenceMillis,
                0,
                0,
                0);
    }
}
