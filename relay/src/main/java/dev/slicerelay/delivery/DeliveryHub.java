package dev.slicerelay.delivery;

import dev.slicerelay.capture.History;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.SchemaCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sessions of one relay, and the state of its ledger as they see it. Thread-safe. */
public final class DeliveryHub implements SessionAcceptor {
    /** How long after its last confirmation from the source a relay tells offices to look for another. */
    private static final long READY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final DeliveryRuntime runtime;
    private final DeliveryOptions options;
    private final SessionObserver observer;
    private final AuditBudget auditBudget;
    /** The latest session of each office. A closed one stays while it holds resumable work. */
    private final Map<String, Session> sessions = new ConcurrentSkipListMap<>();

    private List<Runnable> horizonWaiters = new ArrayList<>();
    private volatile @Nullable Generation generation;
    private volatile @Nullable Confirmation confirmation;
    private volatile long readySinceNanos;

    /** States that the ledger includes everything that the source committed before {@code asOfNanos}. */
    record Confirmation(Generation generation, long asOfNanos, History history) {}

    public DeliveryHub(DeliveryRuntime runtime, DeliveryOptions options, SessionObserver observer) {
        this.runtime = runtime;
        this.options = options;
        this.observer = observer;
        auditBudget = new AuditBudget(runtime.nanoClock());
    }

    /** Serves offices from {@code ledger} after the next {@link #confirmCurrent}. Called by the capture thread. */
    public void attachLedger(Ledger ledger, long storedRowCount) {
        auditBudget.setStoredRowCount(storedRowCount);
        generation = new Generation(
                ledger,
                SchemaCodec.hashSchema(ledger.getSchema()),
                new ChunkEncoder(ledger, options, runtime.nanoClock()));
    }

    /** Sends all offices away. Called by the capture thread, or after it has stopped. */
    public void detachLedger(String reason) {
        generation = null;
        confirmation = null;
        sessions.values().forEach(session -> session.terminate(reason));
    }

    /** See {@link dev.slicerelay.capture.ChangeSink#confirmCurrent}. Called by the capture thread. */
    public void confirmCurrent(long asOfNanos, History history) {
        Generation current = generation;
        if (current != null) {
            if (!isReady()) {
                readySinceNanos = runtime.getNanos();
            }
            confirmation = new Confirmation(current, asOfNanos, history);
        }
    }

    /** Wakes the sessions that wait for a new horizon. */
    public void notifyNewHorizon() {
        List<Runnable> waiters;
        synchronized (this) {
            waiters = horizonWaiters;
            horizonWaiters = new ArrayList<>();
        }
        waiters.forEach(Runnable::run);
    }

    @Override
    public boolean hasBeenReady(Duration duration) {
        Confirmation latest = confirmation;
        long sinceNanos = readySinceNanos;
        long nowNanos = runtime.getNanos();
        return latest != null
                && nowNanos - latest.asOfNanos() < READY_TIMEOUT_NANOS
                && nowNanos - sinceNanos >= duration.toNanos();
    }

    @Override
    public Link.Listener openSession(Message.Hello hello, Link link) {
        Session session = new Session(this, runtime, options, link, hello);
        session.start(sessions.put(hello.officeId(), session));
        return session;
    }

    public List<SessionStatus> listSessions() {
        return sessions.values().stream()
                .filter(session -> !session.isClosed())
                .map(Session::getStatus)
                .toList();
    }

    /** Asks the office to retry its exceptions, or returns false if it is not connected. */
    public boolean retryParked(String officeId) {
        Session session = sessions.get(officeId);
        if (session == null || session.isClosed()) {
            return false;
        }
        session.sendMessage(new Message.RetryParked());
        return true;
    }

    /** Compares the office with its slice. The result fails if the office is not connected. */
    public CompletableFuture<AuditResult> auditOffice(String officeId, boolean repair) {
        Session session = sessions.get(officeId);
        return session == null
                ? CompletableFuture.failedFuture(new IllegalStateException("office " + officeId + " is not connected"))
                : session.auditOffice(repair);
    }

    /** Runs {@code task} once {@code ledger} has passed {@code horizon}. */
    void runAfterHorizon(Ledger ledger, long horizon, Runnable task) {
        synchronized (this) {
            if (ledger.getHead().horizon() <= horizon) {
                horizonWaiters.add(task);
                return;
            }
        }
        task.run();
    }

    boolean isCurrent(Generation candidate) {
        return candidate.equals(generation);
    }

    @Nullable
    Confirmation getConfirmation() {
        return confirmation;
    }

    SessionObserver getObserver() {
        return observer;
    }

    AuditBudget getAuditBudget() {
        return auditBudget;
    }

    void removeSession(Session session) {
        sessions.remove(session.getOfficeId(), session);
    }
}
