package dev.slicerelay.simulation;

import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.replica.StoreReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The edges of one run: one or two for each region, and sometimes one for a store behind them. */
final class EdgeFleet {
    final ModelRegions regions;
    final List<SimulatedEdge> edges = new ArrayList<>();

    private final Environment environment;
    private final ModelSource source;

    EdgeFleet(
            Environment environment,
            ModelSource source,
            List<SimulatedRelay> relays,
            List<String> officeIds,
            String storeId,
            Path directory)
            throws IOException {
        this.environment = environment;
        this.source = source;
        regions = new ModelRegions(environment, source, officeIds);
        for (int region = 0; region < ModelRegions.REGION_COUNT; region++) {
            for (int index = environment.random.nextInt(2); index >= 0; index--) {
                addEdge("edge" + region + index, directory, regions.getScope(region), relays);
            }
        }
        if (environment.random.nextBoolean()) {
            addEdge("store", directory, regions.createOfficeScope(storeId), List.copyOf(edges));
        }
    }

    private void addEdge(
            String name, Path directory, ModelRegions.ModelScope scope, List<? extends SimulatedNode> parents)
            throws IOException {
        edges.add(new SimulatedEdge(environment, source, name, directory.resolve(name), scope, parents));
    }

    /** Moves up to a third of the offices in one transaction. */
    void moveOffices(String runningOfficeId) {
        regions.moveOffice(
                environment.random.nextBoolean() ? runningOfficeId : environment.chooseElement(regions.getOfficeIds()));
        if (environment.random.nextInt(4) == 0) {
            regions.getOfficeIds().stream()
                    .filter(_ -> environment.random.nextInt(3) == 0)
                    .forEach(regions::moveOffice);
        }
        environment.recordCoverage(CoveragePoint.OFFICE_CHANGED_REGION);
        if (environment.shouldInjectFault(90)) {
            source.commitTransaction(environment.random.nextInt(3));
        }
    }

    /** Returns the names of the edges that lack the source's last horizon or an office of their scope. */
    List<String> listLaggingEdges() {
        return edges.stream()
                .filter(edge -> {
                    StoreReplica.Published<AssignedStore> published =
                            edge.getInstance().replica().getPublished();
                    return published == null
                            || !published.ledger().getHead().equals(source.getHead().position)
                            || !published
                                    .store()
                                    .getOffices()
                                    .getAllSlots()
                                    .keySet()
                                    .equals(edge.scope.getIds());
                })
                .map(edge -> edge.name)
                .toList();
    }
}
