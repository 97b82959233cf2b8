package dev.slicerelay.office;

import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.ConnectionState.AwaitingWelcome;
import dev.slicerelay.office.ConnectionState.Connected;
import dev.slicerelay.office.ConnectionState.Disconnected;
import dev.slicerelay.office.ConnectionState.Welcomed;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.RemovalRefusedException;
import dev.slicerelay.office.outbox.OutboxSession;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.protocol.Token;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The office's side of the protocol, across successive connections. It has no socket, thread or clock of its own.
 *
 * <p>One thread drives it: {@link #onConnected}, {@link #onMessage} for each message, then {@link #onDisconnected}, with
 * {@link #runTimers} at any time. If a method throws, the driver closes the link, calls {@link #onDisconnected} and
 * connects again; the next Hello reports the failure. Heartbeats and the choice of relay are the driver's job.
 */
public final class OfficeSession implements AutoCloseable {
    private static final int TIMER_INTERVAL_MILLIS = 250;
    private static final int STEP_INTERVAL_MILLIS = 2;
    private static final long REPORT_INTERVAL_MILLIS = 1_000;

    private final OfficeDatabase database;
    private final DeliveryReceiver receiver;
    private final ComparisonManager comparisons;
    private final RetryScheduler retries;
    private final ErasureScheduler erasure;
    private final FailureBackoff backoff = new FailureBackoff();
    private final Environment environment;
    private final Listener listener;

    /** The last commit that failed. The database may have made it, and lost only the response. */
    private @Nullable DoubtfulCommit doubtfulCommit;

    private final long processId;

    private OutboxSession outbox;
    private ConnectionState connection = new Disconnected();
    private long lastMessageMillis;
    private long nextReportMillis;
    private long nextFreshnessCheckMillis;
    private boolean sendsFreshnessChecks;
    /** The token that this connection's relay has offered, while it cannot be stored. */
    private Message.@Nullable NewToken unstoredToken;

    private OfficeReport report = new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, "");

    /** The {@link Message.Welcome#acceptedMicros} of the latest connection. */
    private long relayAcceptedMicros;

    /** See {@link Message.Hello#acceptedMicros}. It rises only with a commit, which moves the position to that history. */
    private long positionAcceptedMicros = Message.Hello.UNKNOWN_ACCEPTANCE;

    /** The comparison executor writes it too. */
    private volatile String error = "";

    /**
     * The clocks and the executor of a session.
     *
     * @param wallClock only stamps deliveries and freshness checks, and identifies this run of the office
     * @param comparisonExecutor runs tasks one at a time, in order
     * @param applyExecutor runs a blocking task on another thread; if null, only complete deliveries are applied
     * @param queue gives large deliveries their turn; if null, none waits
     */
    public record Environment(
            LongSupplier monotonicMillis,
            InstantSource wallClock,
            Executor comparisonExecutor,
            @Nullable Executor applyExecutor,
            @Nullable MachineQueue queue) {
        /** Creates an environment for a single thread, as in a simulation. */
        public Environment(LongSupplier monotonicMillis, InstantSource wallClock, Executor comparisonExecutor) {
            this(monotonicMillis, wallClock, comparisonExecutor, null, null);
        }
    }

    private record DoubtfulCommit(Message.Commit commit, AppliedDelivery delivery) {}

    /** Receives the session's events, on the thread that drives it. */
    public interface Listener {
        void onApplied(AppliedDelivery delivery);

        /** The database has everything that the source had committed at some time since the office started. */
        default void onCurrent() {}

        /** Reports a retry that has applied parked, held or retained rows. */
        default void onRetried(AppliedDelivery retry) {}

        /** Stores a replacement token, and returns true only if it is durable, since the old token then ends. */
        boolean storeToken(Token token);
    }

    public OfficeSession(OfficeDatabase database, Spool spool, Environment environment, Listener listener) {
        this.database = database;
        receiver = new DeliveryReceiver(database, spool, environment);
        comparisons = new ComparisonManager(database, spool, environment.comparisonExecutor(), this::recordError);
        erasure = new ErasureScheduler(database);
        outbox = new OutboxSession(database, OutboxSession.Environment.DISABLED);
        this.environment = environment;
        this.listener = listener;
        processId =
                ChronoUnit.MICROS.between(Instant.EPOCH, environment.wallClock().instant());
        retries = new RetryScheduler(this::retryExceptions, getNowMillis());
    }

    /** Continues the delivery that an earlier run has saved in {@code file}, and saves later ones there. It precedes the first connection. */
    void restoreProgress(ProgressFile file) {
        receiver.restoreProgress(file);
    }

    /** Returns false only if the office is known to have applied no delivery. */
    boolean hasPosition() {
        try {
            return !database.getReport().position().equals(Position.NONE);
        } catch (OfficeDatabaseException _) {
            return true;
        }
    }

    /** Makes the session send the office's writes. It precedes the first connection. */
    public void enableOutbox(OutboxSession.Environment outboxEnvironment) {
        outbox = new OutboxSession(database, outboxEnvironment);
    }

    /** Sends Hello on a new connection. See {@link Message.Hello#relayId}. */
    public void onConnected(RelayLink link, String officeId, byte[] secret, long relayId) {
        connection = new AwaitingWelcome(link);
        refreshReport();
        // Warnings could exceed the size limit of a first frame. They follow the relay's Welcome.
        report = report.withoutWarnings();
        Schema schema = database.getSchema();
        link.send(new Message.Hello(
                officeId,
                secret,
                report,
                schema == null ? 0 : SchemaCodec.hashSchema(schema),
                receiver.findTransferId().orElse(comparisons.getLastComparisonId()),
                receiver.getSpooledChunkCount(),
                processId,
                Message.Hello.Availability.AVAILABLE,
                positionAcceptedMicros,
                relayId,
                Peer.LOCAL,
                receiver.findProgress(report.position())));
    }

    /** Handles a message from the relay. Throws {@link RejectedException} for a rejection. */
    public void onMessage(Message message) {
        if (message instanceof Message.Rejection rejection) {
            throw new RejectedException(rejection);
        }
        try {
            dispatchMessage(message);
            lastMessageMillis = getNowMillis();
        } catch (RuntimeException e) {
            // After a database failure a large transfer need not cross the link again. The spool's size or outdated
            // rows may be the cause, so the 2nd, 4th, 8th, ... consecutive failure discards it.
            int failureCount = backoff.recordFailure(getNowMillis());
            if (!(e instanceof OfficeDatabaseException) || (failureCount > 1 && Integer.bitCount(failureCount) == 1)) {
                receiver.discardTransfer();
            }
            recordError(e);
            throw e;
        }
    }

    /** Ends the connection's comparison, and keeps the spool only if its transfer can resume. Idempotent. */
    public void onDisconnected() {
        connection = new Disconnected();
        unstoredToken = null;
        outbox.onDisconnected();
        comparisons.interruptComparison();
        receiver.suspendTransfer();
    }

    /** Runs the retries and reports that are due, connected or not. Returns the milliseconds until the next call. */
    public int runTimers() {
        long nowMillis = getNowMillis();
        outbox.onRead(nowMillis, receiver.isReceiving());
        receiver.cancelStreamingIfStalled(nowMillis, lastMessageMillis);
        if (receiver.isStreaming()) {
            return TIMER_INTERVAL_MILLIS;
        }
        if (retries.isStepDue(nowMillis, !receiver.isReceiving() || nowMillis >= nextReportMillis)) {
            runRetryStep();
        }
        if (!(connection instanceof Welcomed welcomed)) {
            return retries.isInPass() ? STEP_INTERVAL_MILLIS : TIMER_INTERVAL_MILLIS;
        }
        if (!receiver.isReceiving()) {
            outbox.settleIfDue();
        }
        if (nowMillis >= nextReportMillis) {
            sendStatusIfChanged();
        } else if (welcomed.exceptions().isSending() && !receiver.isReceiving()) {
            welcomed.exceptions().sendChanges(report, nowMillis);
        }
        return retries.isInPass() || welcomed.exceptions().isSending() ? STEP_INTERVAL_MILLIS : TIMER_INTERVAL_MILLIS;
    }

    /**
     * Sends a {@link Message.FreshnessCheck} after Welcome, and then periodically. Only the office's applications need them. It
     * also retries a token that could not be stored, which a relay offers only once.
     */
    void checkFreshnessIfDue() {
        sendsFreshnessChecks = true;
        if (connection instanceof Welcomed welcomed
                && (getNowMillis() >= nextFreshnessCheckMillis
                        || welcomed.exceptions().getWindow().needsCheck())) {
            nextFreshnessCheckMillis = getNowMillis() + Message.FreshnessCheck.INTERVAL_MILLIS;
            Message.FreshnessCheck check =
                    new Message.FreshnessCheck(environment.wallClock().millis());
            welcomed.link().send(check);
            welcomed.exceptions().getWindow().recordCheck(check, getNowMillis());
            if (unstoredToken != null) {
                storeToken(unstoredToken, welcomed.link());
            }
        }
    }

    private void storeToken(Message.NewToken offer, RelayLink link) {
        unstoredToken = null;
        if (listener.storeToken(Token.parse(offer.token()))) {
            link.send(offer);
        } else {
            unstoredToken = offer;
        }
    }

    /** Returns whether the relay has welcomed the office and no delivery or comparison is in progress. */
    public boolean isIdle() {
        return connection instanceof Welcomed
                && !receiver.isReceiving()
                && !comparisons.isComparing()
                && !hasResumableWork();
    }

    /** Returns whether the office has no rows and has received none. A change of relay then loses only its turn in a queue. */
    boolean isWaitingForFirstLoad() {
        return connection instanceof Welcomed
                && report.position().equals(Position.NONE)
                && !receiver.isReceiving()
                && !receiver.hasResumableTransfer();
    }

    /** Returns whether a change of relay would lose the progress of a transfer or a reconciliation. */
    public boolean hasResumableWork() {
        return comparisons.isResumable() || receiver.hasResumableTransfer();
    }

    /** Returns the monotonic time before which a new connection would probably repeat a failed delivery. */
    long getEarliestReconnectMillis() {
        return backoff.getEarliestReconnectMillis();
    }

    /** Releases the spool and the comparison, but not the database. */
    @Override
    public void close() {
        onDisconnected();
        receiver.close();
    }

    private void dispatchMessage(Message message) {
        switch (message) {
            case Message.Heartbeat _ -> {}
            case Message.Ping ping -> requireWelcomed().link().send(ping);
            case Message.NewToken newToken
            when connection instanceof Connected connected -> storeToken(newToken, connected.link());
            case Message.Welcome welcome
            when connection instanceof AwaitingWelcome(RelayLink link) -> acceptWelcome(welcome, link);
            case Message.NewSchema(Schema schema) -> replaceSchema(schema);
            // Only a relay of release 0.3.0 sends it.
            case Message.ComparedKeys _ -> {}
            case Message.KeyOrigins origins
            when receiver.isReceiving()
                    && origins.table() < requireWelcomed().schema().tables().size() ->
                receiver.getKeys().addOrigins(origins);
            case Message.DeclaredKey(int table, KeyDeclaration declaration)
            when receiver.isReceiving() -> receiver.getKeys().addDeclaration(table, declaration);
            case Message.ProgressContinuation _
            when connection instanceof Welcomed && !receiver.isReceiving() -> receiver.expectContinuation();
            case Message.TransferProgress progress when receiver.isReceiving() -> receiver.recordProgress(progress);
            case Message.Begin begin -> beginDelivery(begin);
            case Message.Chunk chunk
            when receiver.isReceiving()
                    && chunk.table() < requireWelcomed().schema().tables().size() -> receiver.receiveChunk(chunk);
            case Message.RemovalLimits removal when receiver.isReceiving() -> receiver.setRemovalLimits(removal);
            case Message.Commit commit when receiver.isReceiving() -> commitDelivery(commit);
            case Message.FreshnessCheck(long sentMillis)
            when !receiver.isReceiving() -> {
                if (connection instanceof Welcomed welcomed) {
                    welcomed.exceptions().getWindow().recordEcho(sentMillis, getNowMillis());
                }
                database.storeFreshness(Instant.ofEpochMilli(sentMillis));
                listener.onCurrent();
            }
            case Message.RetryParked _ -> {
                retries.requestPass(getNowMillis());
                if (!receiver.isStreaming()) {
                    runRetryStep();
                }
            }
            case Message.WriteResult result -> outbox.onResult(result);
            case Message.SourceHistory history
            when connection instanceof AwaitingWelcome -> outbox.onSourceHistory(history);
            case Message.ComparisonRequest request -> submitQuery(request);
            case Message.EndComparison end -> {
                if (comparisons.isOpen(end.comparisonId())) {
                    comparisons.closeComparison();
                }
            }
            default ->
                throw new MalformedDataException(
                        "the relay sent an unexpected " + message.getClass().getSimpleName());
        }
    }

    private void acceptWelcome(Message.Welcome welcome, RelayLink link) {
        Schema schema = welcome.schema() != null ? welcome.schema() : database.getSchema();
        if (schema == null) {
            throw new MalformedDataException("the relay sent no schema to an office that has none");
        }
        nextFreshnessCheckMillis = getNowMillis();

        relayAcceptedMicros = welcome.acceptedMicros();
        positionAcceptedMicros = Math.min(positionAcceptedMicros, relayAcceptedMicros);
        connection = new Welcomed(
                link, schema, new ExceptionReporter(database, link, new ExceptionWindow(sendsFreshnessChecks)));
        sendStatusIfChanged();
        outbox.onWelcome(welcome, link::send);
    }

    private void replaceSchema(Schema schema) {
        Welcomed welcomed = requireWelcomed();
        comparisons.interruptComparison();
        receiver.discardTransfer();
        connection = new Welcomed(welcomed.link(), schema, welcomed.exceptions());
    }

    private void beginDelivery(Message.Begin begin) {
        Schema schema = requireWelcomed().schema();
        if (!begin.from().equals(report.position())) {
            throw new MalformedDataException(
                    "a delivery starts at " + begin.from() + ", expected " + report.position());
        }
        receiver.beginDelivery(begin, schema);
    }

    private void commitDelivery(Message.Commit commit) {
        AppliedDelivery delivery;
        try {
            receiver.setRepairChunkCount(commit.repairChunkCount());
            delivery = receiver.commitDelivery(commit.to());
        } catch (RemovalRefusedException e) {
            receiver.discardTransfer();
            error = "";
            requireWelcomed().link().send(e.getRefusal());
            return;
        } catch (OfficeDatabaseException e) {
            if (!commit.to().equals(report.position())) {
                doubtfulCommit = new DoubtfulCommit(commit, receiver.describeDelivery(commit.to()));
            }
            throw e;
        }
        announceCommit(commit, delivery);
        erasure.eraseIfDue();
        backoff.recordCommit();
        refreshReport();
        requireWelcomed().exceptions().sendChanges(report, getNowMillis());
        requireWelcomed().link().send(new Message.Ack(report, receiver.createApplyReport(delivery)));
        outbox.onCommit();
    }

    private void announceCommit(Message.Commit commit, AppliedDelivery delivery) {
        doubtfulCommit = null;
        erasure.onCommit(commit.officeAbsent(), delivery.rowCount());
        error = "";
        positionAcceptedMicros = relayAcceptedMicros;
        comparisons.onCommit();
        listener.onApplied(
                delivery.withAdditionalTables(database.pollResolvedCounts().keySet()));
    }

    private void submitQuery(Message.ComparisonRequest request) {
        if (!comparisons.isOpen(request.comparisonId())) {
            comparisons.closeComparison();
            receiver.cancelStreaming();
            if (!receiver.isReceiving()) {
                receiver.abandonTransfer();
            }
            Welcomed welcomed = requireWelcomed();
            if (retries.isInPass()) {
                // A commit during the comparison would otherwise erase what the pass has removed so far.
                erasure.eraseIfDue();
            }
            comparisons.openComparison(request, welcomed.schema(), welcomed.link());
        }
        comparisons.submitQuery(request.query());
    }

    private void runRetryStep() {
        if (erasure.isOfficeAbsent() && comparisons.isComparing()) {
            // The erasure that follows a retry would close the comparison's snapshot. The step stays due.
            return;
        }
        retries.runStep(getNowMillis(), report.countExceptions());
        Map<String, Long> resolvedCounts = database.pollResolvedCounts();
        if (!resolvedCounts.isEmpty()) {
            listener.onRetried(AppliedDelivery.forRetry(
                    report.position(), resolvedCounts, environment.wallClock().instant()));
        }
        if (!retries.isInPass()) {
            erasure.eraseIfDue();
        }
        sendStatusIfChanged();
    }

    private boolean retryExceptions() {
        // A retry would outdate a comparison that omitted the exceptions.
        return !comparisons.isComparedForMigration() && database.retryExceptions();
    }

    private void sendStatusIfChanged() {
        OfficeReport previous = report;
        refreshReport();
        if (!(connection instanceof Welcomed welcomed)) {
            return;
        }
        if (!report.position().equals(previous.position())) {
            throw new OfficeDatabaseException("the stored position changed from " + previous.position() + " to "
                    + report.position() + " without a delivery");
        }
        welcomed.exceptions().sendChanges(report, getNowMillis());
        if (!report.equals(previous)) {
            welcomed.link().send(new Message.Status(report));
        }
    }

    private void refreshReport() {
        nextReportMillis = getNowMillis() + REPORT_INTERVAL_MILLIS;
        OfficeReport stored = database.getReport();
        if (doubtfulCommit != null && doubtfulCommit.commit().to().equals(stored.position())) {
            announceCommit(doubtfulCommit.commit(), doubtfulCommit.delivery());
        }
        report = new OfficeReport(
                stored.position(),
                stored.rowCount(),
                stored.parkedCount(),
                stored.heldCount(),
                stored.retainedCount(),
                stored.stubTableIds(),
                stored.auditRequested() || comparisons.isAuditInterrupted(),
                ExceptionReporter.truncateText(error.isEmpty() ? stored.error() : error),
                outbox.appendWarnings(stored.warnings()),
                outbox.getPendingCount());
    }

    private void recordError(Throwable failure) {
        error = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }

    private Welcomed requireWelcomed() {
        if (!(connection instanceof Welcomed welcomed)) {
            throw new MalformedDataException("the relay sent a schema, a delivery or a comparison before Welcome");
        }
        return welcomed;
    }

    private long getNowMillis() {
        return environment.monotonicMillis().getAsLong();
    }
}
