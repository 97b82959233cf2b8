package dev.slicerelay.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Injects faults and operator actions. Each seed omits some kinds, so that the others have long undisturbed runs. */
final class FaultInjector {
    /** The longest pause, stall or outage. */
    static final int MAX_FAULT_MILLIS = 20_000;

    private record Fault(String name, Action action) {}

    @FunctionalInterface
    private interface Action {
        void applyTo(SimulatedRelay relay, SimulatedOffice office) throws IOException;
    }

    private final Environment environment;
    private final List<SimulatedRelay> relays;
    private final List<SimulatedOffice> offices;
    private List<SimulatedEdge> edges = List.of();
    private final long endNanos;
    private final List<Fault> faults = new ArrayList<>();

    /** Creates an injector whose faults have all healed by {@code endNanos}. */
    FaultInjector(
            Environment environment,
            ModelSource source,
            List<SimulatedRelay> relays,
            List<SimulatedOffice> offices,
            long endNanos) {
        this.environment = environment;
        this.relays = relays;
        this.offices = offices;
        this.endNanos = endNanos;
        faults.addAll(Collections.nCopies(8, new Fault("checkpoint", (relay, _) -> relay.writeCheckpoint())));
        addFault(4, "relay crash", (relay, _) -> crashRelay(relay));
        addFault(3, "relay pause", (relay, _) -> relay.getInstance().process().pauseUntil(chooseEnd()));
        addFault(2, "relay backup", (relay, _) -> relay.disk.takeBackup());
        addFault(2, "relay file corruption", (relay, _) -> relay.disk.corruptFile());
        addFault(8, "link drop", (_, office) -> office.getConnection().ifPresent(SimulatedConnection::dropConnection));
        addFault(
                6, "link stall", (_, office) -> office.getConnection().ifPresent(link -> link.stallUntil(chooseEnd())));
        addFault(8, "office crash", (_, office) -> crashOffice(office));
        addFault(3, "office pause", (_, office) -> office.getProcess().pauseUntil(chooseEnd()));
        addFault(4, "local edit", (_, office) -> office.editRandomRow());
        addFault(4, "office restore", (_, office) -> {
            crashOffice(office);
            office.database.restoreBackup();
        });
        addFault(2, "office position reset", (_, office) -> {
            crashOffice(office);
            office.database.resetPosition();
        });
        addFault(
                3,
                "source partition",
                (relay, _) -> relay.getInstance().feedSource().partitionUntil(chooseEnd()));
        addFault(12, "local constraint", (_, office) -> office.addLocalConstraint());
        addFault(2, "removal of local constraints", (_, office) -> office.database.localProgram.dropConstraints());
        addSourceFaults(source);
    }

    private void addSourceFaults(ModelSource source) {
        addFault(8, "definition change", (_, _) -> source.changeDefinition());
        addFault(2, "column changes during an office outage", (_, office) -> {
            crashOffice(office);
            for (int change = 0; change < 5; change++) {
                scheduleSoon(source::changeColumn);
            }
        });
        addFault(4, "graph change", (_, _) -> source.changeGraph());
        addFault(3, "relay crash during graph changes", (relay, _) -> {
            source.changeGraph();
            scheduleSoon(source::changeDefinition);
            scheduleSoon(() -> crashRelay(relay));
        });
        addFault(4, "move that is undone and repeated", (_, _) -> {
            source.undoHorizons(environment.chooseInt(1, 3, 20));
            for (int count = environment.random.nextInt(4); count > 0; count--) {
                scheduleSoon(() -> source.undoHorizons(1));
            }
        });
        addFault(1, "journal rotation", (_, _) -> source.pruneJournal());
        addFault(1, "source restart", (_, _) -> source.startEpoch());
        addFault(1, "source restore", (_, _) -> {
            source.restoreBackup();
            environment.queue.scheduleAt(chooseEnd(), source::acceptHistory);
        });
    }

    /** Adds the faults of edges, and changes of region. */
    void addEdgeFaults(EdgeFleet fleet) {
        edges = fleet.edges;
        addEdgeFault(8, "edge checkpoint", SimulatedEdge::writeCheckpoint);
        addEdgeFault(8, "edge crash", this::crashRelay);
        addEdgeFault(4, "edge pause", edge -> edge.getInstance().process().pauseUntil(chooseEnd()));
        addEdgeFault(6, "edge isolation", edge -> edge.isolateUntil(chooseEnd()));
        addEdgeFault(8, "feed drop", edge -> edge.getConnection().ifPresent(FeedConnection::dropConnection));
        addEdgeFault(6, "feed stall", edge -> edge.getConnection().ifPresent(feed -> feed.stallUntil(chooseEnd())));
        addFault(
                3,
                "edge backup",
                (_, _) -> environment.chooseElement(edges).disk.takeBackup());
        addFault(
                2,
                "edge file corruption",
                (_, _) -> environment.chooseElement(edges).disk.corruptFile());
        addFault(14, "change of region", (_, office) -> fleet.moveOffices(office.id));
    }

    private void addEdgeFault(int weight, String name, Consumer<SimulatedEdge> action) {
        addFault(weight, name, (_, _) -> action.accept(environment.chooseElement(edges)));
    }

    void injectFault() {
        Fault fault = environment.chooseElement(faults);
        SimulatedRelay relay = environment.chooseElement(relays);
        SimulatedOffice office = environment.chooseElement(offices);
        environment.traceEvent("FAULT " + fault.name() + " (" + relay.name + ", office " + office.id + ")");
        try {
            fault.action().applyTo(relay, office);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addFault(int weight, String name, Action action) {
        if (environment.random.nextInt(3) > 0) {
            faults.addAll(Collections.nCopies(weight, new Fault(name, action)));
        }
    }

    private void scheduleSoon(Runnable task) {
        environment.queue.scheduleAt(Math.min(endNanos, environment.chooseDeadline(50, 5000)), task);
    }

    private void crashRelay(SimulatedNode relay) {
        relay.crash();
        try {
            relay.disk.applyCrashFault();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (SimulatedOffice office : offices) {
            office.getConnection()
                    .filter(link -> link.relay.equals(relay))
                    .ifPresent(SimulatedConnection::dropConnection);
        }
        for (SimulatedEdge edge : edges) {
            edge.getConnection().filter(feed -> feed.parent.equals(relay)).ifPresent(FeedConnection::dropConnection);
        }
        environment.queue.scheduleAt(chooseEnd(), relay::startIfStopped);
    }

    private void crashOffice(SimulatedOffice office) {
        office.crash();
        environment.queue.scheduleAt(chooseEnd(), office::startIfStopped);
    }

    private long chooseEnd() {
        return Math.min(endNanos, environment.chooseDeadline(200, MAX_FAULT_MILLIS));
    }
}
