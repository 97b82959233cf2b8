package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of one relay, and this package's entry point for capture, transport and operators. Thread-safe. */
public final class DeliveryHub implements SessionAcceptor {
    private final DeliveryRuntime runtime;
    private final DeliveryOptions options;
    private final SessionObserver observer;
    private final AuditBudget auditBudget;
    private final Readiness readiness;
    private final long relayId;
    private final DeliveryLoopFactory loopFactory;
    private final HorizonWaiters horizonWaiters;
    private final DeliveryRate deliveryRate;
    /** The latest session of each device, by {@link DeviceId#formatKey}. A closed one stays while it holds resumable work. */
    private final Map<String, Session> sessions = new ConcurrentSkipListMap<>();

    /** As {@link #sessions}, for suspended tokens. These sessions do not replace the office's own, and are never compared. */
    private final Map<String, Session> suspendedSessions = new ConcurrentSkipListMap<>();

    /** As {@link #suspendedSessions}, for {@link Grant#isSuperseded} tokens. These sessions are not reported. */
    private final Map<String, Session> supersededSessions = new ConcurrentSkipListMap<>();

    /** The requests for the next connection of an office. */
    private final Map<String, CompletableFuture<ComparisonSession>> comparisonRequests = new ConcurrentSkipListMap<>();

    private volatile BiConsumer<Position, Set<String>> officeListener = (_, _) -> {};
    private volatile WriteHandler writeHandler = WriteHandler.UNAVAILABLE;

    public DeliveryHub(DeliveryRuntime runtime, DeliveryOptions options, SessionObserver observer) {
        this.runtime = runtime;
        this.options = options;
        this.observer = observer;
        relayId = runtime.createId();
        auditBudget = new AuditBudget(runtime.nanoClock());
        readiness = new Readiness(runtime.nanoClock());
        horizonWaiters = new HorizonWaiters(runtime.nanoClock());
        deliveryRate = new DeliveryRate(options.maxDeliveryRate(), runtime.getNanos());
        loopFactory = new DeliveryLoopFactory(
                runtime, options, observer, horizonWaiters, deliveryRate, auditBudget, readiness);
    }

    /**
     * Serves offices from {@code ledger} after the next {@link #notifyNewHorizon} or {@link #confirmCurrent}. If it is the
     * successor of the attached ledger, sessions move to it on their connections. Called by the capture thread.
     */
    public void attachLedger(Ledger ledger, long storedRowCount) {
        auditBudget.setStoredRowCount(storedRowCount);
        readiness.attachLedger(ledger);
    }

    /** Ends all sessions. Called by the capture thread, or after it has stopped. */
    public void detachLedger(String detail) {
        readiness.detachLedger();
        loopFactory.clearResumeHorizons();
        Message.Rejection.Reason reason = Message.Rejection.Reason.UNAVAILABLE;
        Stream.of(sessions, suspendedSessions, supersededSessions)
                .flatMap(registry -> registry.values().stream())
                .forEach(session -> session.terminate(reason, detail));
    }

    /** Ends the sessions of the offices that have left an edge. The writer calls it before it lets readers see that batch. */
    public void endUnservedSessions(Ledger ledger) {
        Stream.of(sessions, suspendedSessions, supersededSessions)
                .flatMap(registry -> registry.values().stream())
                .forEach(session -> session.endIfUnserved(ledger));
    }

    /** Lets the hub admit offices while it gets no confirmation, as an edge must that has lost its relays. */
    public void allowUnconfirmedAdmission() {
        readiness.allowUnconfirmedAdmission();
    }

    /** See {@link dev.slicerelay.capture.ChangeSink#confirmCurrent}. Called by the capture thread. */
    public void confirmCurrent(long asOfNanos, History history) {
        Readiness.Confirmation previous = readiness.getConfirmation();
        notifyNewHorizon();
        readiness.confirmCurrent(asOfNanos, history);
        if (previous != null && previous.history().acceptedMicros() != history.acceptedMicros()) {
            // Offices learn the time of the acceptance from Welcome.
            sessions.values()
                    .forEach(session ->
                            session.terminate(Message.Rejection.Reason.HISTORY_ACCEPTED, "a history was accepted"));
        }
        Readiness.Confirmation confirmation = readiness.getConfirmation();
        if (confirmation != null) {
            Ledger ledger = confirmation.ledger();
            officeListener.accept(ledger.getHead(), ledger.getOfficeIds());
        }
    }

    /** Sets the receiver of the head and its office ids, at each confirmation. It must not block. */
    public void setOfficeListener(BiConsumer<Position, Set<String>> listener) {
        officeListener = listener;
    }

    /** Returns the head with the time of the last confirmation. A head that is newer than the confirmed one includes it. */
    public Optional<ConfirmedPosition> findConfirmedPosition() {
        return Optional.ofNullable(readiness.getConfirmation())
                .map(confirmation -> new ConfirmedPosition(confirmation.ledger().getHead(), confirmation.asOfNanos()));
    }

    /** See {@link dev.slicerelay.capture.ChangeSink#applyPolicy}. A resumed session continues with its next heartbeat. */
    public void setPolicy(DeliveryPolicy policy, long headHorizon) {
        loopFactory.setPolicy(policy, headHorizon);
    }

    /** As a pause of {@code offices}, or of none if that is null, except that a transfer which has begun may finish. Called by the capture thread. */
    public void setHeadWithheld(@Nullable Predicate<String> offices, long headHorizon) {
        loopFactory.setHeadWithheld(offices, headHorizon);
    }

    /** Returns the throttle of an edge's feed on {@code link}, whose thread runs {@code resumeHandler}. */
    public FeedThrottle createFeedThrottle(Link link, Runnable resumeHandler) {
        return loopFactory.createFeedThrottle(link, resumeHandler);
    }

    /** States whether the capture thread is writing a batch to the store. */
    public void setApplyingBatch(boolean isApplying) {
        readiness.setApplyingBatch(isApplying);
    }

    /** States that this edge has just heard from a parent that {@link #keepsOffices}. */
    public void recordReadyParent() {
        readiness.recordReadyParent();
    }

    /** Returns what heartbeats say: whether the node is ready, or late only because of a large batch. */
    public boolean keepsOffices() {
        return readiness.keepsOffices();
    }

    /** Wakes the sessions that wait for a new horizon. */
    public void notifyNewHorizon() {
        Ledger ledger = readiness.serveAttachedLedger();
        if (ledger != null) {
            horizonWaiters.runDueTasks(ledger);
        }
        deliveryRate.updateStretch(runtime.getNanos());
    }

    @Override
    public boolean hasBeenReady(Duration duration) {
        return readiness.hasBeenReady(duration);
    }

    @Override
    public long getRelayId() {
        return relayId;
    }

    @Override
    public long getAcceptedMicros() {
        Readiness.Confirmation confirmation = readiness.getConfirmation();
        return confirmation == null ? 0 : confirmation.history().acceptedMicros();
    }

    @Override
    public boolean mayHaveLostPosition(Message.Hello hello) {
        Position position = hello.report().position();
        Readiness.Confirmation confirmation = readiness.getConfirmation();
        return confirmation == null
                ? !position.equals(Position.NONE)
                : !confirmation.history().containsPosition(position)
                        && !confirmation.history().supersedesPosition(position, hello.acceptedMicros());
    }

    @Override
    public Link.Listener openSession(Message.Hello hello, Grant grant, Link link) {
        String key = new DeviceId(hello.officeId(), grant.device()).formatKey();
        CompletableFuture<ComparisonSession> request = comparisonRequests.get(key);
        if (request != null
                && grant.scope() != Grant.Scope.SUSPENDED
                && !grant.isSuperseded()
                && hello.availability() == Message.Hello.Availability.AVAILABLE
                && request.complete(new ComparisonSession(link, hello, runtime.createId()))) {
            return request.join();
        }
        Map<String, Session> reported = grant.ownsOfficeId() ? sessions : suspendedSessions;
        Map<String, Session> registry = grant.isSuperseded() ? supersededSessions : reported;
        Session session = new Session(
                runtime.nanoClock(),
                options.silenceTimeout(),
                relayId,
                readiness,
                grant.isSuperseded() ? new DiscardingObserver() : observer,
                loopFactory,
                released -> registry.remove(key, released),
                link,
                hello,
                grant);
        session.start(registry.put(key, session));
        return new WriteForwarder(session, link, hello.officeId(), writeHandler);
    }

    /** Passes on the writes that an edge has received, like those of a session. */
    public CompletableFuture<WriteResult> submitWrites(String officeId, WriteBatch batch) {
        return writeHandler.submitBatch(officeId, batch);
    }

    /** Sets where the writes of later sessions go. */
    public void setWriteHandler(WriteHandler handler) {
        writeHandler = handler;
    }

    public List<SessionStatus> listSessions() {
        Map<String, SessionStatus> statuses = new LinkedHashMap<>();
        Stream.concat(sessions.values().stream(), suspendedSessions.values().stream())
                .filter(session -> !session.isClosed())
                .map(Session::getStatus)
                .forEach(status -> statuses.putIfAbsent(status.getKey(), status));
        return List.copyOf(statuses.values());
    }

    /** Ends the office's session, and takes its next connection. The caller cancels the result or closes its value. */
    public CompletableFuture<ComparisonSession> requestComparison(String key) {
        CompletableFuture<ComparisonSession> request = new CompletableFuture<>();
        comparisonRequests.put(key, request);
        var _ = request.whenComplete((_, _) -> comparisonRequests.remove(key, request));
        Stream.of(sessions, suspendedSessions)
                .flatMap(registry -> Stream.ofNullable(registry.get(key)))
                .forEach(session -> session.terminate(
                        Message.Rejection.Reason.UNAVAILABLE, "an operator has requested a comparison"));
        return request;
    }

    /** Makes the office reconnect, because it sends its list in each session. Its transfer stays resumable. */
    public void requestExceptionList(String key) {
        Session session = sessions.get(key);
        if (session != null && !session.isClosed()) {
            session.sendMessage(new Message.Rejection(
                    Message.Rejection.Reason.UNAVAILABLE, "the source has lost the office's list of exceptions"));
        }
    }

    /** Asks the device with {@code key}, or all for null, to retry its exceptions. Returns the keys of the connected ones. */
    public List<String> retryParked(@Nullable String key) {
        return (key == null ? sessions.keySet().stream() : Stream.of(key))
                .filter(this::sendRetry)
                .toList();
    }

    private boolean sendRetry(String key) {
        Session session = sessions.get(key);
        if (session == null || session.isClosed()) {
            return false;
        }
        session.sendMessage(new Message.RetryParked());
        return true;
    }

    /** Compares the office with its slice. The result fails if the office is not connected. */
    public CompletableFuture<AuditResult> auditOffice(String key, boolean repair) {
        Session session = sessions.get(key);
        return session == null
                ? CompletableFuture.failedFuture(
                        new IllegalStateException("office " + DeviceId.parseKey(key) + " is not connected"))
                : session.auditOffice(repair);
    }
}
