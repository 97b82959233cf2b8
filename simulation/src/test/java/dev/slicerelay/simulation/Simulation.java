package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.testkit.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: writes and faults, then convergence, then a check that the relays have released everything. */
final class Simulation implements AutoCloseable {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(40);
    private static final int CONVERGENCE_SECONDS = 60;
    private static final int MAX_RUNNING_OFFICES = 4;

    private final Environment environment;
    private final ModelSource source;
    private final Path directory;
    private final List<SimulatedRelay> relays = new ArrayList<>();
    private final @Nullable EdgeFleet fleet;
    private final List<SimulatedEdge> edges;
    private final List<SimulatedOffice> offices = new ArrayList<>();

    /** The outcome of a run that kept every promise. Equal hashes mean equal events at equal times. */
    record Result(long traceHash, Map<CoveragePoint, Long> coverage) {}

    private Simulation(Environment environment, Path directory, boolean hasEdges) throws IOException {
        this.environment = environment;
        this.directory = directory;
        // A few sources have more than 64 offices, or slices that are large enough to be compared in buckets.
        int sizeClass = environment.random.nextInt(20);
        int maxOffices = switch (sizeClass) {
            case 0 -> 110;
            case 1 -> 2;
            default -> environment.random.nextInt(2, 7);
        };
        int maxRows = switch (sizeClass) {
            case 0 -> 200;
            case 1 -> 300;
            default -> environment.random.nextInt(4, 40);
        };
        source = new ModelSource(environment, maxOffices, maxRows);
        for (int index = environment.random.nextInt(3); index >= 0; index--) {
            relays.add(new SimulatedRelay(environment, source, "relay" + index, directory.resolve("relay" + index)));
        }
        Table table = source.getHead().definition.getOfficesTable();
        String prefix = table.getColumns(table.keyColumns()).getFirst().kind().isLong() ? "" : "v";
        List<String> officeIds = IntStream.range(0, maxOffices)
                .mapToObj(number -> prefix + number)
                .toList();
        fleet = hasEdges
                ? new EdgeFleet(environment, source, relays, officeIds, officeIds.getFirst(), directory)
                : null;
        edges = fleet == null ? List.of() : fleet.edges;
        environment
                .random
                .ints(0, maxOffices)
                .distinct()
                .limit(Math.min(maxOffices, MAX_RUNNING_OFFICES))
                .forEach(number -> offices.add(
                        new SimulatedOffice(environment, source, chooseNodes(), prefix + number, directory)));
    }

    /** With edges, an office knows those of all regions, and sometimes the relays too. */
    private List<? extends SimulatedNode> chooseNodes() {
        return edges.isEmpty() || environment.random.nextInt(3) == 0
                ? Stream.concat(relays.stream(), edges.stream()).toList()
                : edges;
    }

    /** Runs {@code seed} in a new subdirectory of {@code parentDirectory}. */
    static Result runSeed(long seed, Path parentDirectory, boolean hasEdges) throws IOException {
        Environment environment = new Environment(seed);
        try (Simulation simulation =
                new Simulation(environment, Files.createTempDirectory(parentDirectory, "seed"), hasEdges)) {
            simulation.runWithFaults();
            simulation.checkConvergence();
            simulation.checkRelease();
            return new Result(environment.getTraceHash(), environment.getCoverage());
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed " + seed + " failed at " + environment.queue.getNanos() / 1e9 + " s: " + e, e);
        }
    }

    private void runWithFaults() {
        relays.forEach(SimulatedRelay::startIfStopped);
        edges.forEach(SimulatedEdge::startIfStopped);
        offices.forEach(SimulatedOffice::startIfStopped);
        FaultInjector injector = new FaultInjector(environment, source, relays, offices, FAULT_DURATION.toNanos());
        if (fleet != null) {
            injector.addEdgeFaults(fleet);
        }
        int maxStatements = environment.chooseInt(3, 8, 30);
        environment.repeatDuringFaults(
                10,
                environment.chooseInt(1500, 5000),
                () -> source.commitTransaction(environment.random.nextInt(maxStatements)));
        environment.repeatDuringFaults(50, environment.chooseInt(2000, 6000), injector::injectFault);
        environment.repeatDuringFaults(1000, 6000, this::runOperatorCommands);
        environment.queue.runFor(FAULT_DURATION);
        environment.stopFaults();
        source.repairReferences();
        offices.forEach(office -> office.database.localProgram.dropConstraints());
    }

    /** Checks the answers behind the ledger and verify commands. */
    private void runOperatorCommands() {
        SimulatedRelay relay = environment.chooseElement(relays);
        SimulatedOffice office = environment.chooseElement(offices);
        Replica.LoadedStore store = relay.getInstance().replica().getLoadedStore();
        Position position = office.database.getState().position();
        if (store == null || relay.disk.mayBeDamaged() || position.equals(Position.NONE)) {
            return;
        }
        List<RowId> keys = new ArrayList<>();
        if (source.getState(store.ledger().getHead()).descendsFrom(source.getState(position))
                && PastSliceScanner.scanKeys(
                        store.ledger(),
                        office.id,
                        position.horizon(),
                        (table, key) -> keys.add(
                                RowId.fromKey(store.ledger().getSchema().getTable(table), key.get())))) {
            SourceState past = source.getState(position);
            assertThat(keys).doesNotHaveDuplicates().allMatch(past.getSlice(office.id)::containsKey);
            SourceState head = source.getState(store.ledger().getHead());
            assertThat(past.getSlice(office.id).keySet())
                    .as("rows that the ledger omits without a refusal")
                    .filteredOn(id -> !keys.contains(id))
                    .allMatch(id -> !head.keepsTableSince(past, id.tableId())
                            && isOmissionDetected(store.ledger(), position, id.tableId()));
            environment.recordCoverage(CoveragePoint.LEDGER_LISTING);
        }
        // The assertion runs as an event of its own, because the future would catch its failure.
        var _ = relay.getInstance()
                .hub()
                .auditOffice(office.id, environment.random.nextBoolean())
                .thenAccept(result -> environment.queue.scheduleAt(0, () -> {
                    if (!office.checker.wasEverEdited()) {
                        assertThat(result.differences().getSamples()).isEmpty();
                        environment.recordCoverage(CoveragePoint.OPERATOR_AUDIT);
                    }
                }));
    }

    /** Returns whether the ledger command compares its listing with the office's row count, and so refuses an incomplete one. */
    private static boolean isOmissionDetected(Ledger ledger, Position position, long tableId) {
        int tableIndex =
                ledger.getSchema().tables().stream().map(Table::id).toList().indexOf(tableId);
        return tableIndex < 0 || ledger.findTablesToCompare(position).get(tableIndex);
    }

    private void checkConvergence() {
        for (int second = 0;
                second < CONVERGENCE_SECONDS
                        && !(isDefinitionSettled()
                                && listLaggingOffices().isEmpty()
                                && listLaggingEdges().isEmpty());
                second++) {
            environment.queue.runFor(Duration.ofSeconds(1));
        }
        assertThat(listLaggingEdges()).as("P3: edges that are not current").isEmpty();
        assertThat(listLaggingOffices()).as("P3: offices that are not current").isEmpty();
        assertThat(isDefinitionSettled())
                .as("P3: the last definition is active")
                .isTrue();
    }

    private List<String> listLaggingEdges() {
        return fleet == null ? List.of() : fleet.listLaggingEdges();
    }

    private boolean isDefinitionSettled() {
        return source.isCatalogRecorded() && source.getCatalog().pending == null;
    }

    private List<String> listLaggingOffices() {
        return offices.stream()
                .filter(office -> !office.checker.isConverged(office.database.getState())
                        || office.database.hasStaleRows()
                        || !office.findStatus()
                                .map(SessionStatus::current)
                                .equals(Optional.of(source.getHead().position)))
                .map(office -> office.id)
                .toList();
    }

    /** Once all offices have left and their transfers have expired, no horizon may be pinned. */
    private void checkRelease() {
        offices.forEach(SimulatedOffice::crash);
        edges.forEach(SimulatedEdge::crash);
        relays.forEach(SimulatedRelay::stopPolling);
        environment.queue.runFor(Duration.ofHours(1));
        for (SimulatedRelay relay : relays) {
            Replica.LoadedStore store = relay.getInstance().replica().getLoadedStore();
            assertThat(relay.getInstance().hub().listSessions()).isEmpty();
            if (store != null) {
                store.ledger()
                        .releaseHorizons((graphHorizon, imageHorizon) -> assertThat(List.of(graphHorizon, imageHorizon))
                                .as("oldest pinned horizons of %s", relay.name)
                                .containsOnly(store.ledger().getHead().horizon()));
            }
        }
    }

    @Override
    public void close() {
        offices.forEach(SimulatedOffice::crash);
        edges.forEach(SimulatedEdge::crash);
        for (SimulatedRelay relay : relays) {
            relay.getInstance().replica().close();
        }
        FileTrees.deleteTree(directory);
    }
}
