package dev.slicerelay.office;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.protocol.Token;
import java.time.InstantSource;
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
    private static final long RETRY_INTERVAL_MILLIS = 5_000;
    private static final long LARGE_RETRY_INTERVAL_MILLIS = 25_000;
    /** While deliveries fail, the delay before the next is the duration of the outage divided by this. */
    private static final int OUTAGE_BACKOFF_DIVISOR = 4;
    /** Half of the 60 s within which an office is exact after a fault has ended. */
    private static final long MAX_OUTAGE_BACKOFF_MILLIS = 30_000;

    private final OfficeDatabase database;
    private final Spool spool;
    private final DeliveryReceiver receiver;
    private final Environment environment;
    private final Listener listener;

    private @Nullable RelayLink link;
    private @Nullable Welcomed welcomed;
    private @Nullable Inspector inspector;
    private long lastMessageMillis;
    private boolean retrying;
    /** The number of messages that have failed since the last commit. */
    private int failureCount;

    private long firstFailureMillis;
    private long earliestReconnectMillis = Long.MIN_VALUE;

    /** True from the start of an inspection until the first commit after its end, which contains any repair. */
    private boolean mayAwaitRepair;

    private boolean auditInterrupted;

    /** True from an inspection under a new schema, which omits the exceptions, until the commit. A retry would outdate it. */
    private boolean inspectedForMigration;

    /** The last inspection since the last commit, or 0. Hello names it, so that its reconciliation can continue. */
    private long lastInspectionId;

    private long nextReportMillis;
    private long nextRetryMillis;
    private OfficeReport report = new OfficeReport(Position.NONE, 0, 0, 0, 0, false, "");

    /** The inspection executor writes it too. */
    private volatile String error = "";

    /**
     * The clocks and the executor of a session.
     *
     * @param wallClock only stamps {@link AppliedDelivery}
     * @param inspectionExecutor runs tasks one at a time, in order
     * @param applyExecutor runs a blocking task on another thread; if null, only complete deliveries are applied
     */
    public record Environment(
            LongSupplier monotonicMillis,
            InstantSource wallClock,
            Executor inspectionExecutor,
            @Nullable Executor applyExecutor) {
        /** Creates an environment for a single thread, as in a simulation. */
        public Environment(LongSupplier monotonicMillis, InstantSource wallClock, Executor inspectionExecutor) {
            this(monotonicMillis, wallClock, inspectionExecutor, null);
        }
    }

    /** Receives the session's events, on the thread that drives it. */
    public interface Listener {
        void onApplied(AppliedDelivery delivery);

        /** Stores a replacement token, and returns true only if it is durable, since the old token then ends. */
        boolean storeToken(Token token);
    }

    private record Welcomed(RelayLink link, Schema schema, ExceptionReporter exceptions) {}

    public OfficeSession(OfficeDatabase database, Spool spool, Environment environment, Listener listener) {
        this.database = database;
        this.spool = spool;
        receiver = new DeliveryReceiver(database, spool, environment);
        this.environment = environment;
        this.listener = listener;
        nextRetryMillis = environment.monotonicMillis().getAsLong() + RETRY_INTERVAL_MILLIS;
    }

    /** Sends Hello on a new connection. */
    public void onConnected(RelayLink newLink, String officeId, byte[] secret) {
        link = newLink;
        refreshReport();
        Schema schema = database.getSchema();
        newLink.send(new Message.Hello(
                officeId,
                secret,
                report,
                schema == null ? 0 : SchemaCodec.hashSchema(schema),
                receiver.findTransferId().orElse(lastInspectionId),
                receiver.getSpooledChunkCount()));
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
            // After a database failure a large transfer need not cross the link again. The spool may itself be the
            // cause,
            // by its size or its outdated rows, so the 2nd, 4th, 8th, ... consecutive failure discards it.
            recordFailure();
            if (!(e instanceof OfficeDatabaseException) || (failureCount > 1 && Integer.bitCount(failureCount) == 1)) {
                receiver.discardTransfer();
            }
            recordError(e);
            throw e;
        }
    }

    /** Ends the connection's inspection, and keeps the spool only if its transfer can resume. Idempotent. */
    public void onDisconnected() {
        link = null;
        welcomed = null;
        auditInterrupted |= mayAwaitRepair;
        endInspection();
        receiver.suspendTransfer();
    }

    /** Runs the retries and reports that are due, connected or not. Returns the milliseconds until the next call. */
    public int runTimers() {
        long nowMillis = getNowMillis();
        receiver.cancelStreamingIfStalled(nowMillis, lastMessageMillis);
        if (receiver.isStreaming()) {
            return TIMER_INTERVAL_MILLIS;
        }
        if (retrying ? !receiver.isReceiving() || nowMillis >= nextReportMillis : nowMillis >= nextRetryMillis) {
            runRetryStep();
        }
        if (welcomed == null) {
            return retrying ? STEP_INTERVAL_MILLIS : TIMER_INTERVAL_MILLIS;
        }
        if (nowMillis >= nextReportMillis) {
            sendStatusIfChanged();
        } else if (welcomed.exceptions().isSending() && !receiver.isReceiving()) {
            welcomed.exceptions().sendChanges(report, nowMillis);
        }
        return retrying || welcomed.exceptions().isSending() ? STEP_INTERVAL_MILLIS : TIMER_INTERVAL_MILLIS;
    }

    /** Returns whether the relay has welcomed the office and no delivery or inspection is in progress. */
    public boolean isIdle() {
        return welcomed != null && !receiver.isReceiving() && inspector == null && !hasResumableWork();
    }

    /**
     * Returns whether a change of relay would lose the progress of a transfer or a reconciliation. An inspection during
     * which a delivery has committed is an audit, which no later connection continues.
     */
    public boolean hasResumableWork() {
        return (inspector != null && lastInspectionId != 0) || receiver.hasResumableTransfer();
    }

    /** Returns the monotonic time before which a new connection would probably repeat a failed delivery. */
    long getEarliestReconnectMillis() {
        return earliestReconnectMillis;
    }

    /** Releases the spool and the inspection, but not the database. */
    @Override
    public void close() {
        onDisconnected();
        receiver.discardTransfer();
    }

    private void dispatchMessage(Message message) {
        switch (message) {
            case Message.Heartbeat _ -> {}
            case Message.NewToken newToken -> {
                if (listener.storeToken(Token.parse(newToken.token()))) {
                    requireNonNull(link).send(newToken);
                }
            }
            case Message.Welcome welcome when welcomed == null -> acceptWelcome(welcome);
            case Message.Begin begin -> beginDelivery(begin);
            case Message.Chunk chunk
            when receiver.isReceiving()
                    && chunk.table() < requireWelcomed().schema().tables().size() -> receiver.receiveChunk(chunk);
            case Message.Commit commit when receiver.isReceiving() -> commitDelivery(commit.to());
            case Message.RetryParked _ -> {
                nextRetryMillis = getNowMillis();
                if (!receiver.isStreaming()) {
                    runRetryStep();
                }
            }
            case Message.InventoryRequest request -> submitQuery(request);
            case Message.EndInspection end -> {
                if (inspector != null && inspector.getInspectionId() == end.inspectionId()) {
                    endInspection();
                }
            }
            default ->
                throw new MalformedDataException(
                        "the relay sent an unexpected " + message.getClass().getSimpleName());
        }
    }

    private void acceptWelcome(Message.Welcome welcome) {
        Schema schema = welcome.schema() != null ? welcome.schema() : database.getSchema();
        if (schema == null) {
            throw new MalformedDataException("the relay sent no schema to an office that has none");
        }
        welcomed = new Welcomed(requireNonNull(link), schema, new ExceptionReporter(database, link));
        sendStatusIfChanged();
    }

    private void beginDelivery(Message.Begin begin) {
        Schema schema = requireWelcomed().schema();
        if (!begin.from().equals(report.position())) {
            throw new MalformedDataException(
                    "a delivery starts at " + begin.from() + ", expected " + report.position());
        }
        receiver.beginDelivery(begin, schema);
    }

    private void commitDelivery(Position to) {
        AppliedDelivery delivery = receiver.commitDelivery(to);
        error = "";
        failureCount = 0;
        mayAwaitRepair = inspector != null;
        inspectedForMigration = false;
        lastInspectionId = 0;
        listener.onApplied(delivery);
        refreshReport();
        requireWelcomed().exceptions().sendChanges(report, getNowMillis());
        requireWelcomed().link().send(new Message.Ack(report));
    }

    private void submitQuery(Message.InventoryRequest request) {
        if (inspector == null || inspector.getInspectionId() != request.inspectionId()) {
            endInspection();
            receiver.cancelStreaming();
            if (!receiver.isReceiving()) {
                receiver.discardTransfer();
            }
            lastInspectionId = request.inspectionId();
            mayAwaitRepair = true;
            // A comparison that continues from an earlier connection misses the edits made since it began.
            boolean isContinued = request.query().scopes().stream().anyMatch(scope -> scope.splitBits() != 0);
            Welcomed connection = requireWelcomed();
            boolean isPartial = request.query().scopes().size()
                    < connection.schema().tables().size();
            auditInterrupted = isContinued || (auditInterrupted && isPartial);
            inspectedForMigration = !connection.schema().equals(database.getSchema());
            inspector = new Inspector(
                    request.inspectionId(),
                    connection.schema(),
                    database,
                    spool.createSpillBuffer(),
                    environment.inspectionExecutor(),
                    connection.link());
        }
        inspector.submitQuery(request.query(), this::recordError);
    }

    private void endInspection() {
        if (inspector != null) {
            inspector.close();
            inspector = null;
        }
    }

    /** Runs one bounded step of a pass over the exceptions, so that deliveries continue between the steps. */
    private void runRetryStep() {
        if (!retrying) {
            boolean large = report.countExceptions() > ExceptionReporter.PAGE_ENTRY_COUNT;
            nextRetryMillis = getNowMillis() + (large ? LARGE_RETRY_INTERVAL_MILLIS : RETRY_INTERVAL_MILLIS);
        }
        // A step that throws ends the pass.
        retrying = false;
        retrying = !inspectedForMigration && database.retryExceptions();
        sendStatusIfChanged();
    }

    private void sendStatusIfChanged() {
        OfficeReport previous = report;
        refreshReport();
        if (welcomed == null) {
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
        report = new OfficeReport(
                stored.position(),
                stored.rowCount(),
                stored.parkedCount(),
                stored.heldCount(),
                stored.retainedCount(),
                stored.auditRequested() || auditInterrupted,
                ExceptionReporter.truncateText(error.isEmpty() ? stored.error() : error));
    }

    private void recordFailure() {
        long nowMillis = getNowMillis();
        if (failureCount++ == 0) {
            firstFailureMillis = nowMillis;
        }
        earliestReconnectMillis = nowMillis
                + Math.min(MAX_OUTAGE_BACKOFF_MILLIS, (nowMillis - firstFailureMillis) / OUTAGE_BACKOFF_DIVISOR);
    }

    private void recordError(Throwable failure) {
        error = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }

    private Welcomed requireWelcomed() {
        if (welcomed == null) {
            throw new MalformedDataException("the relay started a delivery or an inspection before Welcome");
        }
        return welcomed;
    }

    private long getNowMillis() {
        return environment.monotonicMillis().getAsLong();
    }
}
