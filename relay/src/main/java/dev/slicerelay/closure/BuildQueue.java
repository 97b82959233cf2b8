package dev.slicerelay.closure;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.sets.WorkerPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the nodes that do not cover all rows yet, each after its inputs, in steps of bounded cost that use all processors. */
final class BuildQueue {
    /** Nodes that are built in one pass over the rows in [fromRow, toRow): the edges and masks of a table, or one other node. */
    record Range(List<GraphNode> nodes, int fromRow, int toRow) {}

    private static final int MAX_TABLES_PER_STEP = 8;
    private static final int MIN_ROWS_PER_STEP = 1 << 16;
    private static final int MAX_ROWS_PER_STEP = 1 << 22;

    private final StoreResources resources;
    private final WorkerPool workers;
    private final Deque<List<GraphNode>> passes = new ArrayDeque<>();
    private long completedCost;

    /** Queues the unbuilt nodes of {@code tables} and of {@code stages}, which are in topological order. */
    BuildQueue(Collection<TableGraph> tables, List<Stage> stages, StoreResources resources) {
        this.resources = resources;
        workers = resources.getWorkers();
        tables.forEach(table -> addPasses(table.domains.stream()));
        for (TableGraph table : tables) {
            Map<Integer, List<GraphNode>> nodesByProgress = Stream.<GraphNode>concat(
                            table.edges.stream(), table.masks.stream())
                    .filter(node -> !node.isBuilt())
                    .collect(Collectors.groupingBy(GraphNode::getCoveredRowLimit));
            passes.addAll(nodesByProgress.values());
        }
        for (Stage stage : stages) {
            addPasses(stage.layers.stream().flatMap(layer -> layer.childSets.stream()));
            addPasses(stage.layers.stream());
        }
    }

    private void addPasses(Stream<? extends GraphNode> nodes) {
        nodes.filter(node -> !node.isBuilt()).forEach(node -> passes.add(List.of(node)));
    }

    boolean isEmpty() {
        return passes.isEmpty();
    }

    /** Returns the completed fraction of the work, which is 1 exactly if the queue is empty. */
    double computeProgress() {
        long remainingCost = passes.stream()
                .map(List::getFirst)
                .mapToLong(node -> 1 + getRowCost(node) * (node.getRowLimit() - node.getCoveredRowLimit()))
                .sum();
        return remainingCost == 0 ? 1 : (double) completedCost / (completedCost + remainingCost);
    }

    /** Builds rows for about {@code maxCost}. It holds {@code writeLock} while it changes what readers of the store can see. */
    void runStep(long maxCost, Lock writeLock) {
        List<Range> ranges = new ArrayList<>();
        for (long cost = 0; cost < maxCost && !passes.isEmpty(); ) {
            long rowCost = getRowCost(passes.getFirst().getFirst());
            ranges.add(takeRange(passes.getFirst(), Math.ceilDiv(maxCost - cost, rowCost)));
            long rangeCost =
                    rowCost * (ranges.getLast().toRow() - ranges.getLast().fromRow());
            cost += rangeCost;
            completedCost += rangeCost;
        }
        buildRanges(ranges, writeLock);
    }

    /**
     * Builds everything, while the caller excludes the readers. Its steps only bound the memory of the pages that are not packed yet, so
     * they do not split a node that is faster to build at once.
     */
    void buildAllNodes() {
        long totalRowCount =
                passes.stream().mapToLong(pass -> pass.getFirst().getRowLimit()).sum();
        int stepRowCount = Math.clamp(totalRowCount / 128, MIN_ROWS_PER_STEP, MAX_ROWS_PER_STEP);
        while (!passes.isEmpty()) {
            GraphNode node = passes.getFirst().getFirst();
            if (isLinked(node)) {
                linkAllTables(stepRowCount);
            } else {
                List<Range> ranges = new ArrayList<>();
                for (long rowCount = 0;
                        rowCount < stepRowCount
                                && !passes.isEmpty()
                                && !isLinked(passes.getFirst().getFirst()); ) {
                    ranges.add(takeRange(
                            passes.getFirst(),
                            isBuiltAtOnce(passes.getFirst().getFirst()) ? Long.MAX_VALUE : stepRowCount - rowCount));
                    rowCount += ranges.getLast().toRow() - ranges.getLast().fromRow();
                }
                buildRanges(ranges, new ReentrantLock());
            }
        }
    }

    private static boolean isLinked(GraphNode node) {
        return node instanceof Edge || node instanceof RuleMask;
    }

    private static boolean isBuiltAtOnce(GraphNode node) {
        return node instanceof ChildSets || (node instanceof Layer layer && layer.isCyclic());
    }

    /** One thread lists the children of an edge, so each step has a share of the largest few tables. They do not depend on each other. */
    private void linkAllTables(int stepRowCount) {
        List<List<GraphNode>> largestFirst = passes.stream()
                .filter(pass -> isLinked(pass.getFirst()))
                .sorted(Comparator.comparingInt(pass -> -pass.getFirst().getRowLimit()))
                .collect(Collectors.toCollection(ArrayList::new));
        int share = Math.ceilDiv(stepRowCount, Math.min(ParallelTasks.MAX_THREAD_COUNT, MAX_TABLES_PER_STEP));
        while (!largestFirst.isEmpty()) {
            List<Range> ranges = new ArrayList<>();
            long rowCount = 0;
            for (Iterator<List<GraphNode>> remaining = largestFirst.iterator();
                    remaining.hasNext() && rowCount < stepRowCount; ) {
                List<GraphNode> pass = remaining.next();
                ranges.add(takeRange(pass, share));
                rowCount += ranges.getLast().toRow() - ranges.getLast().fromRow();
                if (pass.getFirst().isBuilt()) {
                    remaining.remove();
                }
            }
            buildRanges(ranges, new ReentrantLock());
        }
    }

    private void buildRanges(List<Range> ranges, Lock writeLock) {
        List<Runnable> domainTasks = new ArrayList<>();
        BulkLinker linker = new BulkLinker();
        List<Runnable> setTasks = new ArrayList<>();
        for (Range range : ranges) {
            switch (range.nodes().getFirst()) {
                case UniqueKeyDomain domain -> domainTasks.add(() -> indexValues(domain, range));
                case Edge edge -> linker.addRange(edge.table, range);
                case RuleMask mask -> linker.addRange(mask.table, range);
                case ChildSets sets -> setTasks.add(() -> MultisetLoader.addChildren(sets, range, workers));
                case Layer layer -> setTasks.add(() -> layer.loadRows(range.fromRow(), range.toRow()));
            }
        }
        ParallelTasks.runTasks(domainTasks.size(), task -> domainTasks.get(task).run());
        linker.linkRanges(writeLock);
        setTasks.forEach(Runnable::run);
        resources.packArrays(writeLock);
    }

    private Range takeRange(List<GraphNode> pass, long maxRowCount) {
        GraphNode node = pass.getFirst();
        int fromRow = node.getCoveredRowLimit();
        Range range = new Range(pass, fromRow, fromRow + Math.clamp(maxRowCount, 0, node.getRowLimit() - fromRow));
        pass.forEach(member -> member.coverRows(range.toRow()));
        if (node.isBuilt()) {
            passes.remove(pass);
        }
        return range;
    }

    /** Returns roughly the time of one row, relative to that of a row that inherits its parent's set. */
    private static long getRowCost(GraphNode node) {
        return switch (node) {
            case UniqueKeyDomain _ -> 32;
            case Edge _, RuleMask _ -> 8;
            case ChildSets sets -> 2L * sets.flows.size();
            case Layer layer -> layer.isCyclic() || !layer.childSets.isEmpty() ? 16 : 1;
        };
    }

    private static void indexValues(UniqueKeyDomain domain, Range range) {
        RowReader reader = domain.table.createReader();
        for (int row = range.fromRow(); row < range.toRow(); row++) {
            domain.updateRow(row, domain.table.readColumns(row, reader));
        }
    }
}
