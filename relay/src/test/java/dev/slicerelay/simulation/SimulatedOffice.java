package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.RowKey;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.office.AppliedDelivery;
import dev.slicerelay.office.OfficeSession;
import dev.slicerelay.office.RejectedException;
import dev.slicerelay.office.Spool;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Drives the production {@link OfficeSession}. It chooses relays at random, which covers every failover policy. */
final class SimulatedOffice implements OfficeSession.Listener {
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    final String id;
    final PromiseChecker checker;
    final ModelOfficeDatabase database;
    private final Environment environment;
    private final ModelSource source;
    private final List<SimulatedRelay> relays;
    private final Path spoolDirectory;
    private final int spoolMemoryBytes;
    private final int chunkDropPercent;
    private SimulatedProcess process;
    private @Nullable OfficeSession session;
    private @Nullable SimulatedConnection connection;
    private SimulatedRelay relay;
    private long lastMessageNanos;
    private Position deliveryStart = Position.NONE;

    /** The inspection of the last query, unless that was its first. */
    private long advancedInspectionId;

    SimulatedOffice(
            Environment environment, ModelSource source, List<SimulatedRelay> relays, String id, Path spoolDirectory) {
        this.environment = environment;
        this.source = source;
        this.relays = relays;
        this.id = id;
        this.spoolDirectory = spoolDirectory;
        checker = new PromiseChecker(environment, source, id);
        database = new ModelOfficeDatabase(
                environment, checker, source.getHead().definition.schema());
        spoolMemoryBytes = environment.chooseInt(1000, 1 << 20, 1 << 20);
        chunkDropPercent = environment.chooseInt(0, 1, 10);
        relay = environment.chooseElement(relays);
        process = new SimulatedProcess(environment);
    }

    SimulatedProcess getProcess() {
        return process;
    }

    Optional<SimulatedConnection> getConnection() {
        return Optional.ofNullable(connection);
    }

    /** Returns what the office's latest relay knows about it. */
    Optional<SessionStatus> findStatus() {
        return relay.getInstance().hub().listSessions().stream()
                .filter(status -> status.officeId().equals(id))
                .findFirst();
    }

    void startIfStopped() {
        if (session != null) {
            return;
        }
        process = new SimulatedProcess(environment);
        database.requestAudit();
        session = new OfficeSession(
                database,
                new Spool(spoolDirectory, spoolMemoryBytes),
                new OfficeSession.Environment(
                        () -> TimeUnit.NANOSECONDS.toMillis(environment.queue.getNanos()),
                        InstantSource.fixed(Instant.EPOCH),
                        process.createThread(environment.chooseInt(1, 1000))),
                this);
        process.repeatTask(200, Message.Heartbeat.INTERVAL_MILLIS, this::runTimers);
    }

    void crash() {
        getConnection().ifPresent(SimulatedConnection::dropConnection);
        process.kill();
        if (session != null) {
            session.close();
        }
        session = null;
        connection = null;
    }

    void restoreBackup() {
        checker.recordHeldKeys(database.getState());
        database.restoreBackup();
    }

    /** Deletes a row, or writes any version of any row that the source has had. */
    void editRandomRow() {
        OfficeState state = database.getState();
        SourceState sourceState = environment.chooseElement(source.getIssuedStates());
        Map<RowKey, byte[]> sourceRows = ModelOfficeDatabase.migrateRows(
                sourceState.rows, sourceState.definition.schema(), database.getLocalSchema());
        List<RowKey> keys = List.copyOf((environment.random.nextBoolean() ? state.rows() : sourceRows).keySet());
        if (!keys.isEmpty()) {
            RowKey key = environment.chooseElement(keys);
            environment.traceEvent("office " + id + " edits " + key);
            database.editRow(key, environment.random.nextInt(3) == 0 ? null : sourceRows.get(key));
        }
    }

    void receiveMessage(SimulatedConnection sender, Message message) {
        lastMessageNanos = environment.queue.getNanos();
        checker.checkMessage(database.getState(), message);
        recordMessageCoverage(message);
        try {
            requireNonNull(session).onMessage(message);
        } catch (RejectedException | OfficeDatabaseException e) {
            disconnectFrom(sender);
        }
        if (message.equals(new Message.Heartbeat(false)) && environment.random.nextInt(4) == 0) {
            disconnectFrom(sender);
        } else if ((message instanceof Message.Chunk || message instanceof Message.InventoryRequest)
                && environment.shouldInjectFault(chunkDropPercent)) {
            sender.dropConnection();
        }
    }

    void disconnectFrom(SimulatedConnection closed) {
        if (closed.equals(connection)) {
            closed.officeEnd.close();
            connection = null;
            requireNonNull(session).onDisconnected();
        }
    }

    private void runTimers() {
        OfficeSession running = requireNonNull(session);
        running.runTimers();
        findStatus().ifPresent(checker::checkStatus);
        if (connection == null) {
            connectToRelay(running);
        } else if (environment.queue.getNanos() - lastMessageNanos > SILENCE_TIMEOUT_NANOS) {
            disconnectFrom(connection);
        } else {
            connection.officeEnd.send(new Message.Heartbeat(true));
        }
    }

    private void connectToRelay(OfficeSession running) {
        if (environment.random.nextInt(running.hasResumableWork() ? 8 : 2) == 0
                || !relay.getInstance().process().isAlive()) {
            relay = environment.chooseElement(relays);
        }
        if (relay.getInstance().process().isAlive()) {
            connection = new SimulatedConnection(environment, this, relay);
            lastMessageNanos = environment.queue.getNanos();
            checker.recordConnection();
            running.onConnected(connection.officeEnd, id, new byte[0], Message.Hello.ANY_RELAY);
        }
    }

    private void recordMessageCoverage(Message message) {
        if (message instanceof Message.Begin begin) {
            deliveryStart = begin.from();
            // A plan takes at least one byte for each row.
            environment.recordCoverageIf(
                    begin.firstChunkIndex() == 0 && begin.expectedRowCount() > relay.ledgerOptions.planHeapBytes(),
                    CoveragePoint.SPILLED_PLAN);
        } else if (message instanceof Message.InventoryRequest request) {
            boolean isFirstQuery = request.query().scopes().getFirst().splitBits() == 0;
            environment.recordCoverageIf(
                    isFirstQuery && request.inspectionId() == advancedInspectionId,
                    CoveragePoint.COMPARISON_RESTARTED_AFTER_REVOCATION);
            advancedInspectionId = isFirstQuery ? 0 : request.inspectionId();
            environment.recordCoverageIf(
                    request.query().scopes().stream().anyMatch(scope -> scope.depth() > 0),
                    CoveragePoint.INVENTORY_BUCKET_SPLIT);
            environment.recordCoverageIf(
                    request.query().scopes().getFirst().splitBits() == 0
                            && request.query().scopes().size()
                                    < database.getLocalSchema().tables().size(),
                    CoveragePoint.PARTIAL_RECONCILIATION);
        }
    }

    @Override
    public void onApplied(AppliedDelivery delivery) {
        environment.recordCoverageIf(delivery.byteCount() > spoolMemoryBytes, CoveragePoint.SPILLED_SPOOL);
        if (delivery.rowCount() > 0) {
            findStatus().ifPresent(status -> recordPhaseCoverage(status.phase(), delivery.position()));
        }
    }

    private void recordPhaseCoverage(SessionStatus.Phase phase, Position target) {
        boolean startsBeforeOpen = deliveryStart.horizon() < relay.getOpenedHorizon();
        Duration age = Duration.of(target.createdMicros() - deliveryStart.createdMicros(), ChronoUnit.MICROS);
        switch (phase) {
            case LOADING -> environment.recordCoverage(CoveragePoint.FIRST_LOAD);
            case LIVE -> environment.recordCoverage(CoveragePoint.LIVE_DELIVERY);
            case CATCHING_UP ->
                environment.recordCoverage(
                        startsBeforeOpen && !relay.wasRebuilt()
                                ? CoveragePoint.CATCH_UP_FROM_REOPENED_LOG
                                : CoveragePoint.CATCH_UP);
            case RECONCILING ->
                environment.recordCoverage(
                        !startsBeforeOpen && age.compareTo(relay.ledgerOptions.logRetention()) > 0
                                ? CoveragePoint.RECONCILIATION_PAST_LOG_RETENTION
                                : CoveragePoint.RECONCILIATION);
            case CONNECTING, FOREIGN_HISTORY, NEEDS_UPGRADE, DATABASE_UNAVAILABLE -> {}
        }
    }

    @Override
    public boolean storeToken(Token token) {
        return false;
    }
}
