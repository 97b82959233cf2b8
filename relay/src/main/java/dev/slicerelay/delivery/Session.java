package dev.slicerelay.delivery;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Rejection;
import dev.slicerelay.protocol.OfficeReport;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One office connection: admission, heartbeats and the dispatch of messages. The link's thread owns all state.
 *
 * <p>An office is admitted only after the relay has confirmed, since the connection was made, that it is current with the
 * source. A relay with an old disk or no path to the source therefore never sends a row.
 */
final class Session implements Link.Listener, SessionContext {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Message.Heartbeat.INTERVAL_MILLIS);
    private static final long ADMISSION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long ADMISSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(15);
    private static final long RESUME_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final int MAX_PENDING_EXCEPTION_PAGES = 4;

    private final DeliveryHub hub;
    private final DeliveryRuntime runtime;
    private final DeliveryOptions options;
    private final Link link;
    private final Message.Hello hello;
    private final long connectedNanos;

    /** The work that this session holds while it has no running loop. */
    private CompletableFuture<Work> suspendedWork = DeliveryLoop.createNoWork();

    private @Nullable DeliveryLoop loop;
    private @Nullable Generation generation;
    private OfficeReport report;
    private long lastMessageNanos;
    private int pendingExceptionPages;
    private boolean foreignHistory;
    private volatile boolean closed;
    private volatile SessionStatus status;

    Session(DeliveryHub hub, DeliveryRuntime runtime, DeliveryOptions options, Link link, Message.Hello hello) {
        this.hub = hub;
        this.runtime = runtime;
        this.options = options;
        this.link = link;
        this.hello = hello;
        report = hello.report();
        connectedNanos = runtime.getNanos();
        lastMessageNanos = connectedNanos;
        status = computeStatus();
    }

    void start(@Nullable Session previous) {
        if (previous != null) {
            suspendedWork = previous.takeWork();
        }
        guardTask(this::admitOffice).run();
        link.schedule(guardTask(this::onTick), TICK_NANOS);
    }

    @Override
    public String getOfficeId() {
        return hello.officeId();
    }

    @Override
    public Link getLink() {
        return link;
    }

    @Override
    public DeliveryHub getHub() {
        return hub;
    }

    @Override
    public DeliveryRuntime getRuntime() {
        return runtime;
    }

    @Override
    public DeliveryOptions getOptions() {
        return options;
    }

    @Override
    public OfficeReport getReport() {
        return report;
    }

    boolean isClosed() {
        return closed;
    }

    SessionStatus getStatus() {
        return status;
    }

    /** Ends the session and releases its work. Any thread may call it. */
    void terminate(String reason) {
        link.execute(() -> {
            rejectOffice(Rejection.Reason.UNAVAILABLE, reason);
            discardWork();
        });
    }

    /** Sends a message from any thread. */
    void sendMessage(Message message) {
        link.execute(guardTask(() -> {
            link.send(message);
            link.flush();
        }));
    }

    /** Audits the office. Any thread may call it. */
    CompletableFuture<AuditResult> auditOffice(boolean repair) {
        CompletableFuture<AuditResult> result = new CompletableFuture<>();
        link.execute(() -> {
            if (closed || loop == null) {
                result.completeExceptionally(
                        new IllegalStateException("office " + getOfficeId() + " is not connected"));
            } else {
                loop.getAuditor().requestAudit(repair, result);
                guardTask(loop::poll).run();
            }
        });
        return result;
    }

    @Override
    public void onMessage(Message message) {
        lastMessageNanos = runtime.getNanos();
        guardTask(() -> dispatchMessage(message)).run();
    }

    // A link may report these two events from inside send or flush, so they wait for the current task to end.
    @Override
    public void onWritable() {
        if (loop != null) {
            link.execute(guardTask(loop::onWritable));
        }
    }

    @Override
    public void onClosed() {
        link.execute(this::endSession);
    }

    @Override
    public Runnable guardTask(Runnable task) {
        return () -> {
            if (closed) {
                return;
            }
            try {
                task.run();
                status = computeStatus();
            } catch (RuntimeException | InternalError e) {
                handleFailure(e instanceof CompletionException && e.getCause() != null ? e.getCause() : e);
            }
        };
    }

    private void dispatchMessage(Message message) {
        switch (message) {
            case Message.Heartbeat _ -> {}
            case Message.Status update -> report = update.report();
            case Message.Ack ack
            when loop != null -> {
                report = ack.report();
                requireNonNull(loop).onAck(report);
            }
            case Message.InventoryPage page
            when loop != null -> requireNonNull(loop).onInventoryPage(page);
            case Message.ExceptionPage page -> {
                link.setReading(++pendingExceptionPages < MAX_PENDING_EXCEPTION_PAGES);
                continueOnLink(hub.getObserver().storeExceptions(getOfficeId(), page), _ -> {
                    lastMessageNanos = runtime.getNanos();
                    link.setReading(--pendingExceptionPages < MAX_PENDING_EXCEPTION_PAGES);
                });
            }
            default ->
                throw new MalformedDataException(
                        "unexpected message " + message.getClass().getSimpleName());
        }
    }

    private void admitOffice() {
        DeliveryHub.Confirmation confirmation = hub.getConfirmation();
        if (confirmation == null || runtime.getNanos() - connectedNanos > ADMISSION_TIMEOUT_NANOS) {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the relay is not current with the source");
        } else if (confirmation.asOfNanos() - connectedNanos <= 0 || !tryAdmitOffice(confirmation)) {
            link.schedule(guardTask(this::admitOffice), ADMISSION_RETRY_NANOS);
        }
    }

    /** Welcomes or rejects the office, or returns false if that cannot be decided yet. */
    private boolean tryAdmitOffice(DeliveryHub.Confirmation confirmation) {
        Ledger ledger = confirmation.generation().ledger();
        Position position = hello.report().position();
        boolean inHistory = confirmation.history().containsPosition(position) && ledger.matchesPosition(position);
        if (!inHistory && !confirmation.history().supersedesPosition(position)) {
            foreignHistory = true;
            rejectOffice(
                    Rejection.Reason.FOREIGN_HISTORY,
                    "the source no longer has horizon " + position.horizon()
                            + ", which this office has applied; run `slicerelay accept-history` to bring offices to the source's present state");
            return true;
        }
        OptionalInt slot = inHistory && position.horizon() > ledger.getHead().horizon()
                ? OptionalInt.empty()
                : ledger.tryFindSlot(getOfficeId());
        if (slot.isEmpty()) {
            return false;
        }
        generation = confirmation.generation();
        link.send(new Message.Welcome(hello.schemaHash() == generation.schemaHash() ? null : ledger.getSchema()));
        link.flush();
        loop = new DeliveryLoop(this, generation, position, slot.getAsInt());
        loop.start(hello, suspendedWork, !inHistory || slot.getAsInt() == Slices.NOT_FOUND);
        return true;
    }

    private void onTick() {
        if (generation != null && !hub.isCurrent(generation)) {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the relay has replaced its store");
        } else if (pendingExceptionPages < MAX_PENDING_EXCEPTION_PAGES
                && runtime.getNanos() - lastMessageNanos
                        > options.silenceTimeout().toNanos()) {
            rejectOffice(
                    Rejection.Reason.UNAVAILABLE,
                    "the office sent nothing for " + options.silenceTimeout().toSeconds() + " s");
        } else if (loop != null && loop.getStalledNanos() > STALL_TIMEOUT_NANOS) {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the office made no progress");
            discardWork();
        } else {
            link.send(new Message.Heartbeat(hub.isReady()));
            link.flush();
            link.schedule(guardTask(this::onTick), TICK_NANOS);
            if (loop != null) {
                loop.poll();
            }
        }
    }

    private void handleFailure(Throwable failure) {
        if (generation == null || hub.isCurrent(generation)) {
            LOG.warn("Closing the connection of office {}: {}", getOfficeId(), failure.toString());
            LOG.debug("Cause of the closed connection", failure);
        }
        if (failure instanceof RowTooLargeException) {
            rejectOffice(Rejection.Reason.ROW_TOO_LARGE, requireNonNull(failure.getMessage()));
        } else if (failure instanceof MalformedDataException) {
            rejectOffice(Rejection.Reason.PROTOCOL_ERROR, "the relay could not decode its input");
        } else {
            rejectOffice(Rejection.Reason.UNAVAILABLE, "the relay could not prepare a delivery");
        }
        discardWork();
    }

    private void rejectOffice(Rejection.Reason reason, String detail) {
        if (!closed) {
            endSession();
            link.send(new Rejection(reason, detail));
            link.close();
        }
    }

    private void endSession() {
        if (closed) {
            return;
        }
        status = computeStatus();
        closed = true;
        if (loop != null) {
            suspendedWork = loop.stop().exceptionally(_ -> new Work.None());
        }
        hub.getObserver().onSessionClosed(status);
        if (suspendedWork.isDone() && suspendedWork.resultNow() instanceof Work.None) {
            discardWork();
        } else {
            link.schedule(this::discardWork, RESUME_TIMEOUT_NANOS);
        }
    }

    /** Ends this session in favour of a newer one of the same office. Any thread may call it. */
    private CompletableFuture<Work> takeWork() {
        return DeliveryLoop.createNoWork()
                .thenComposeAsync(
                        _ -> {
                            rejectOffice(Rejection.Reason.UNAVAILABLE, "the office has opened another connection");
                            return removeWork();
                        },
                        link);
    }

    private void discardWork() {
        hub.removeSession(this);
        var _ = removeWork().thenAccept(Work::close);
    }

    private CompletableFuture<Work> removeWork() {
        CompletableFuture<Work> work = suspendedWork;
        suspendedWork = DeliveryLoop.createNoWork();
        return work;
    }

    private SessionStatus computeStatus() {
        long silenceMillis = TimeUnit.NANOSECONDS.toMillis(runtime.getNanos() - lastMessageNanos);
        if (loop != null) {
            return loop.getStatus(report, silenceMillis);
        }
        return new SessionStatus(
                hello.officeId(),
                foreignHistory ? SessionStatus.Phase.FOREIGN_HISTORY : SessionStatus.Phase.CONNECTING,
                report,
                Position.NONE,
                0,
                silenceMillis,
                0,
                0,
                0);
    }
}
