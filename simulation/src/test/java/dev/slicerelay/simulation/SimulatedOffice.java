package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.AppliedDelivery;
import dev.slicerelay.office.OfficeSession;
import dev.slicerelay.office.RejectedException;
import dev.slicerelay.office.RelaySelector;
import dev.slicerelay.office.RelaySelector.DisconnectCause;
import dev.slicerelay.office.Spool;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.rules.Rule;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Drives the production {@link OfficeSession}, {@link RelaySelector} and SQLite database. */
final class SimulatedOffice implements OfficeSession.Listener {

    final String id;
    final PromiseChecker checker;
    final CheckedOfficeDatabase database;
    private final Environment environment;
    private final ModelSource source;
    private final SimulatedNetwork network;
    private final Path spoolDirectory;
    private final int spoolMemoryBytes;
    private final int chunkDropPercent;
    private SimulatedProcess process;
    private @Nullable OfficeSession session;
    private @Nullable RelaySelector selector;
    private @Nullable SimulatedConnection connection;
    private long nextAttemptMillis;
    private SimulatedNode relay;
    private long lastMessageMillis;
    private Position deliveryStart = Position.NONE;

    /** The comparison of the last query, unless that was its first. */
    private long advancedComparisonId;

    SimulatedOffice(
            Environment environment,
            ModelSource source,
            List<? extends SimulatedNode> relays,
            String id,
            Path spoolDirectory) {
        this.environment = environment;
        this.source = source;
        network = new SimulatedNetwork(environment, relays);
        this.id = id;
        this.spoolDirectory = spoolDirectory;
        checker = new PromiseChecker(environment, source, id);
        database = new CheckedOfficeDatabase(environment, checker, id, spoolDirectory.resolve("office" + id));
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
        database.open();
        session = new OfficeSession(
                database,
                new Spool(spoolDirectory, spoolMemoryBytes),
                new OfficeSession.Environment(
                        this::getNowMillis,
                        InstantSource.fixed(Instant.EPOCH),
                        process.createThread(environment.chooseInt(1, 1000))),
                this);
        selector = new RelaySelector(id, network.listAddresses(), session, this::getNowMillis, environment.random);
        nextAttemptMillis = 0;
        process.repeatTask(100, 250, this::runTimers);
        process.repeatTask(
                200,
                Message.Heartbeat.INTERVAL_MILLIS,
                () -> getConnection().ifPresent(open -> open.officeEnd.send(new Message.Heartbeat(true))));
    }

    void crash() {
        getConnection().ifPresent(SimulatedConnection::dropConnection);
        process.kill();
        if (session != null) {
            session.close();
        }
        database.close();
        session = null;
        connection = null;
    }

    /** Deletes a row, or writes any version of any row that the source has had. */
    void editRandomRow() {
        if (environment.random.nextInt(3) == 0) {
            chooseStoredRow((table, image) -> database.editRows(program -> program.deleteRow(table, image)));
            return;
        }
        SourceState sourceState = environment.chooseElement(source.getIssuedStates());
        Schema schema = sourceState.definition.getOfficeSchema();
        int index = environment.random.nextInt(schema.tables().size());
        List<byte[]> images = sourceState.listImages(index);
        Images.findTable(database.getState().schema(), schema.getTable(index).id())
                .filter(_ -> !images.isEmpty())
                .ifPresent(table -> database.editRows(
                        program -> program.writeRow(table, schema.getTable(index), environment.chooseElement(images))));
    }

    /** Adds a trigger that refuses changes, or a local row that references a replicated one. */
    void addLocalConstraint() {
        chooseStoredRow(
                environment.random.nextInt(3) == 0
                        ? database.localProgram::addChild
                        : (table, _) -> database.localProgram.addRefusal(table));
    }

    /** Passes a random stored row to {@code consumer}, if there is one. */
    void chooseStoredRow(BiConsumer<Table, byte[]> consumer) {
        OfficeState state = database.getState();
        if (!state.storedRows().isEmpty()) {
            Map.Entry<RowId, byte[]> row =
                    environment.chooseElement(List.copyOf(state.storedRows().entrySet()));
            consumer.accept(
                    Images.findTable(state.schema(), row.getKey().tableId()).orElseThrow(), row.getValue());
        }
    }

    void receiveMessage(SimulatedConnection sender, Message message) {
        long elapsedMillis = getNowMillis() - lastMessageMillis;
        lastMessageMillis = getNowMillis();
        checker.wire.checkMessage(database.getState(), message);
        recordMessageCoverage(message);
        try {
            requireNonNull(session).onMessage(message);
            requireNonNull(selector).onMessage(message, elapsedMillis);
        } catch (RejectedException e) {
            disconnectFrom(sender, DisconnectCause.fromRejection(e));
        } catch (OfficeDatabaseException _) {
            disconnectFrom(sender, DisconnectCause.LOCAL_FAILURE);
        }
        if ((message instanceof Message.Chunk || message instanceof Message.ComparisonRequest)
                && environment.shouldInjectFault(chunkDropPercent)) {
            sender.dropConnection();
        }
    }

    void disconnectFrom(SimulatedConnection closed) {
        disconnectFrom(closed, DisconnectCause.LINK_FAILURE);
    }

    private void disconnectFrom(SimulatedConnection closed, DisconnectCause cause) {
        if (closed.equals(connection)) {
            closed.officeEnd.close();
            connection = null;
            nextAttemptMillis = requireNonNull(selector).onDisconnected(cause);
        }
    }

    private void runTimers() {
        requireNonNull(session).runTimers();
        findStatus().ifPresent(checker::checkStatus);
        getConnection().ifPresent(this::checkRelay);
        if (connection == null && getNowMillis() >= nextAttemptMillis) {
            connectToRelay(requireNonNull(selector));
        }
    }

    private void checkRelay(SimulatedConnection open) {
        try {
            if (requireNonNull(selector).shouldMove(getNowMillis() - lastMessageMillis)) {
                environment.recordCoverage(CoveragePoint.FAILOVER);
                disconnectFrom(open, DisconnectCause.MOVED);
            }
        } catch (SocketTimeoutException _) {
            disconnectFrom(open);
        }
    }

    private void connectToRelay(RelaySelector relaySelector) {
        RelaySelector.Attempt attempt = relaySelector.startAttempt();
        Optional<SimulatedNetwork.Route> route = network.findRoute(attempt.candidates(), attempt.sticky(), _ -> true);
        if (route.isEmpty()) {
            nextAttemptMillis = relaySelector.onUnreachable();
            return;
        }
        relay = route.get().relay();
        connection = new SimulatedConnection(environment, this, relay);
        lastMessageMillis = getNowMillis();
        checker.wire.recordConnection();
        relaySelector.onConnected(route.get().address(), network);
        requireNonNull(session).onConnected(connection.officeEnd, id, new byte[0], relaySelector.getRequiredRelayId());
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(environment.queue.getNanos());
    }

    private void recordMessageCoverage(Message message) {
        if (message instanceof Message.Begin begin) {
            deliveryStart = begin.from();
            // A plan takes at least one byte for each row.
            environment.recordCoverageIf(
                    begin.firstChunkIndex() == 0 && begin.expectedRowCount() > relay.ledgerOptions.planHeapBytes(),
                    CoveragePoint.SPILLED_PLAN);
        } else if (message instanceof Message.ComparisonRequest request) {
            boolean isFirstQuery = request.query().scopes().getFirst().splitBits() == 0;
            environment.recordCoverageIf(
                    isFirstQuery && request.comparisonId() == advancedComparisonId,
                    CoveragePoint.COMPARISON_RESTARTED_AFTER_REVOCATION);
            advancedComparisonId = isFirstQuery ? 0 : request.comparisonId();
            environment.recordCoverageIf(
                    request.query().scopes().stream().anyMatch(scope -> scope.depth() > 0),
                    CoveragePoint.COMPARISON_BUCKET_SPLIT);
            environment.recordCoverageIf(
                    request.query().scopes().getFirst().splitBits() == 0
                            && request.query().scopes().size()
                                    < database.getState().schema().tables().size(),
                    CoveragePoint.PARTIAL_RECONCILIATION);
        }
    }

    @Override
    public void onApplied(AppliedDelivery delivery) {
        environment.recordCoverageIf(delivery.byteCount() > spoolMemoryBytes, CoveragePoint.SPILLED_SPOOL);
        if (delivery.rowCount() > 0) {
            environment.recordCoverageIf(
                    source.getState(delivery.position()).definition.rules().stream()
                            .anyMatch(rule -> rule.selector() instanceof Rule.AllOf),
                    CoveragePoint.INTERSECTION_DELIVERED);
            findStatus().ifPresent(status -> recordPhaseCoverage(status.phase(), delivery.position()));
        }
    }

    private void recordPhaseCoverage(SessionStatus.Phase phase, Position target) {
        boolean startsBeforeOpen = deliveryStart.horizon() < relay.openedHorizon;
        Duration age = Duration.of(target.createdMicros() - deliveryStart.createdMicros(), ChronoUnit.MICROS);
        switch (phase) {
            case LOADING -> environment.recordCoverage(CoveragePoint.FIRST_LOAD);
            case LIVE -> environment.recordCoverage(CoveragePoint.LIVE_DELIVERY);
            case CATCHING_UP ->
                environment.recordCoverage(
                        startsBeforeOpen && !relay.wasRebuilt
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
