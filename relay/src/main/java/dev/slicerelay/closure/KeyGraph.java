package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored tables and the nodes of the active definition and of a pending one. The two share the nodes that they have in
 * common, and each batch updates all nodes. Only the active definition's layers determine the slices.
 *
 * <p>The writer thread owns it. Any thread may call {@link #getActive} and {@link #getLatestDefinition}.
 */
final class KeyGraph implements AutoCloseable {
    private final StoreResources resources;
    private final OfficeDirectory offices;

    /** In creation order, in which each layer follows those of earlier stages. */
    private final Map<String, GraphNode> nodesByName = new LinkedHashMap<>();

    private final Set<TableGraph> tables = new LinkedHashSet<>();
    private volatile DefinitionGraph active;
    private volatile @Nullable DefinitionGraph pending;
    private List<Stage> stages = List.of();
    private BuildQueue buildQueue;
    private List<RuleMask> timeWindows = List.of();

    /** Whether the layers of the active definition do not determine the slices yet. */
    private boolean isActivating;

    /** Creates a graph of the {@code storedTables} of {@code definition}. It has no nodes until {@link #activateDefinition}. */
    KeyGraph(StoreResources resources, OfficeDirectory offices, Definition definition, List<TableGraph> storedTables) {
        this.resources = resources;
        this.offices = offices;

        tables.addAll(storedTables);
        active = DefinitionGraph.withoutNodes(definition, storedTables);
        buildQueue = new BuildQueue(List.of(), List.of(), resources);
    }

    DefinitionGraph getActive() {
        return active;
    }

    Definition getLatestDefinition() {
        return Objects.requireNonNullElse(pending, active).definition();
    }

    List<Stage> getStages() {
        return stages;
    }

    /** Returns whether a batch without writes can change a node. */
    boolean readsClock() {
        return !timeWindows.isEmpty();
    }

    /** Moves all time windows to {@code newMicros}. It follows the batch's writes, and precedes their linking. */
    void setClock(long newMicros) {

        timeWindows.forEach(mask -> mask.table.setClock(mask, newMicros));
    }

    /** Evaluates again the rows, of pending tables too, that name an office which got its slot in this batch. */
    void resolveNewOffices() {
        if (!offices.getResolvedMarkers().isEmpty()) {
            tables.forEach(TableGraph::resolveNewOffices);
        }
    }

    BuildQueue getBuildQueue() {
        return buildQueue;
    }

    /** Returns the tables of {@code next} that the active definition lacks, or stores under another key. */
    BitSet findMissingTables(Definition next) {
        BitSet missingTables = new BitSet();
        missingTables.set(0, next.schema().tables().size());
        findStoredTables(active, next).keySet().forEach(missingTables::clear);
        return missingTables;
    }

    /** Returns whether {@code next} has a table or a node that the active definition lacks. */
    boolean needsPreparation(Definition next) {
        boolean hasNewParts = !findMissingTables(next).isEmpty()
                || !active.nodes()
                        .containsAll(openNodes(next, openTables(active, next)).nodes());
        discardUnusedParts();
        return hasNewParts;
    }

    /** Replaces the pending definition. Its nodes wait for its activation if they could not read the stored images. */
    void prepareDefinition(Definition next) {
        List<TableGraph> nextTables = openTables(active, next);
        boolean hasSameLayouts = IntStream.range(0, nextTables.size())
                .allMatch(table -> nextTables
                        .get(table)
                        .rows
                        .table
                        .hasSameLayout(next.schema().getTable(table)));
        pending = hasSameLayouts && hasNodes()
                ? openNodes(next, nextTables)
                : DefinitionGraph.withoutNodes(next, nextTables);
        discardUnusedParts();
    }

    /** Returns a table that only the pending definition has. */
    TableGraph getPendingTable(int table) {
        TableGraph pendingTable = requireNonNull(pending).tables().get(table);
        if (pendingTable.isPublished()) {
            throw new IllegalArgumentException("table " + pendingTable.rows.table.getDisplayName() + " is not pending");
        }
        return pendingTable;
    }

    void abandonPreparation() {
        pending = null;
        discardUnusedParts();
    }

    /**
     * Makes {@code next} the active definition, with its new tables if it was pending. The layers that it replaces keep their
     * sets, which remain the slices until {@link #publishActiveLayers}.
     */
    void activateDefinition(Definition next) {
        DefinitionGraph prepared = pending != null && pending.definition().id() == next.id() ? pending : active;
        List<TableGraph> nextTables = openTables(prepared, next);
        for (int table = 0; table < nextTables.size(); table++) {
            nextTables.get(table).bindTable(next.schema().getTable(table));
        }
        offices.bindTable(next.getOfficesTable());
        active = openNodes(next, nextTables);
        active.bindings().forEach(Runnable::run);
        isActivating = true;
        abandonPreparation();
    }

    /** Completes {@link #activateDefinition}, if any, after the batch's changes have propagated. Readers must be excluded. */
    void publishActiveLayers() {
        if (isActivating) {
            isActivating = false;
            buildQueue.buildAllNodes();
            for (int table = 0; table < active.tables().size(); table++) {
                active.tables().get(table).publishLayer(active.sliceLayers().get(table));
            }
        }
    }

    /** Returns by their index in {@code next} the tables of {@code graph} whose rows it can keep. */
    private static Map<Integer, TableGraph> findStoredTables(DefinitionGraph graph, Definition next) {
        SchemaDiff diff = SchemaDiff.between(graph.definition().schema(), next.schema());
        return IntStream.range(0, next.schema().tables().size())
                .filter(table -> diff.getPreviousIndex(table) != SchemaDiff.ABSENT
                        && diff.getTable(table).keepsKey())
                .boxed()
                .collect(
                        Collectors.toMap(table -> table, table -> graph.tables().get(diff.getPreviousIndex(table))));
    }

    private List<TableGraph> openTables(DefinitionGraph graph, Definition next) {
        Map<Integer, TableGraph> storedTables = findStoredTables(graph, next);
        List<TableGraph> nextTables = IntStream.range(0, next.schema().tables().size())
                .mapToObj(table -> Objects.requireNonNullElseGet(
                        storedTables.get(table),
                        () -> TableGraph.createEmpty(next.schema().getTable(table), resources)))
                .toList();
        tables.addAll(nextTables);
        return nextTables;
    }

    private DefinitionGraph openNodes(Definition definition, List<TableGraph> definitionTables) {
        return new GraphBuilder(
                        definition,
                        definitionTables,
                        resources,
                        offices,
                        resources.getPosition().createdMicros(),
                        nodesByName)
                .buildGraph();
    }

    /** Without nodes, the restored regions are unused until an activation takes those that it needs. */
    private boolean hasNodes() {
        return !active.nodes().isEmpty();
    }

    private void discardUnusedParts() {
        if (!hasNodes()) {
            return;
        }
        Set<Region> usedRegions = new HashSet<>();
        for (DefinitionGraph graph : pending == null ? List.of(active) : List.of(active, pending)) {
            graph.tables().forEach(table -> usedRegions.add(table.region));
            graph.nodes().forEach(node -> usedRegions.add(node.region));
        }
        for (Iterator<GraphNode> nodes = nodesByName.values().iterator(); nodes.hasNext(); ) {
            GraphNode node = nodes.next();
            if (!usedRegions.contains(node.region)) {
                node.disconnectInputs();
                nodes.remove();
            }
        }
        tables.removeIf(table -> !usedRegions.contains(table.region));
        resources.getRegions().retainRegions(usedRegions);
        stages = nodesByName.values().stream()
                .flatMap(node -> node instanceof Layer layer && layer.equals(layer.stage.layers.getFirst())
                        ? Stream.of(layer.stage)
                        : Stream.empty())
                .toList();
        timeWindows = tables.stream()
                .flatMap(table -> table.masks.stream())
                .filter(RuleMask::readsClock)
                .toList();
        buildQueue = new BuildQueue(tables, stages, resources);
    }

    /** Must precede a checkpoint. */
    void flushAllocators() {
        for (GraphNode node : nodesByName.values()) {
            if (node instanceof ChildSets childSets) {
                childSets.heap.flushAllocators();
            }
        }
    }

    /** Frees the temporary files of an unfinished batch. */
    @Override
    public void close() {
        tables.forEach(table -> table.changes.close());
        stages.forEach(stage -> stage.layers.forEach(Layer::close));
    }
}
