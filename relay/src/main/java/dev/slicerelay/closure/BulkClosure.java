package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.PagedMemory;
import dev.slicerelay.store.ParallelTasks;
import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.WorkerPool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the indexes, edges and office sets of a load in parallel passes over whole tables. */
final class BulkClosure {
    private static final int ROWS_PER_TASK = 1 << 16;
    private static final int VALUES_PER_TASK = 1 << 10;

    /** Marks a reference to a value without an id. The parallel pass cannot create one. */
    private static final int MISSING_VALUE = -2;

    private final List<TableGraph> tables;
    private final WorkerPool workers;
    private final Set<Edge> edgesWithMissingValues = ConcurrentHashMap.newKeySet();

    BulkClosure(List<TableGraph> tables, WorkerPool workers) {
        this.tables = tables;
        this.workers = workers;
    }

    void buildGraph(List<Stage> stages) {
        List<TableGraph> largestFirst = tables.stream()
                .sorted(Comparator.comparingInt(TableGraph::getRowLimit).reversed())
                .toList();
        runTasks(largestFirst, BulkClosure::indexRows);
        List<Runnable> tasks = new ArrayList<>();
        for (TableGraph table : tables) {
            int rowLimit = table.getRowLimit();
            if (!table.edges.isEmpty() || !table.masks.isEmpty()) {
                IntStream.range(0, Math.ceilDiv(rowLimit, ROWS_PER_TASK))
                        .map(task -> task * ROWS_PER_TASK)
                        .forEach(row -> tasks.add(() -> linkRows(table, row, Math.min(ROWS_PER_TASK, rowLimit - row))));
            }
        }
        runTasks(tasks, Runnable::run);
        tables.forEach(this::addMissingValues);
        // The id of a missing parent raises its table's row limit.
        tables.forEach(table -> table.edges.forEach(edge -> edge.reserveRows(table.getRowLimit())));
        runTasks(
                largestFirst.stream().flatMap(table -> table.edges.stream()).toList(),
                edge -> edge.linkAllChildren(
                        tables.get(edge.foreignKey.childTable()).getRowLimit()));
        for (Stage stage : stages) {
            stage.layers().forEach(this::buildInputMultisets);
            stage.loadSets();
        }
    }

    private static <T> void runTasks(List<T> items, Consumer<T> action) {
        ParallelTasks.runTasks(items.size(), index -> action.accept(items.get(index)));
    }

    private static void indexRows(TableGraph table) {
        table.index.finishLoad();
        table.edges.forEach(edge -> edge.reserveRows(table.getRowLimit()));
        table.masks.forEach(mask -> mask.reserveRows(table.getRowLimit()));
        RowReader reader = new RowReader(table.rows.table.columns());
        for (KeyDomain.Secondary domain : table.domains) {
            for (int row = 0; row < table.getRowLimit(); row++) {
                domain.updateRow(row, reader.wrap(table.readImage(row)));
            }
        }
    }

    private void linkRows(TableGraph table, int fromRow, int rowCount) {
        RowReader reader = new RowReader(table.rows.table.columns());
        List<ReferenceKey> encoders =
                table.edges.stream().map(Edge::createEncoder).toList();
        var evaluators = table.masks.stream().map(RuleMask::createEvaluator).toList();
        List<List<byte @Nullable []>> keysByEdge = new ArrayList<>();
        encoders.forEach(_ -> keysByEdge.add(new ArrayList<>()));
        for (int offset = 0; offset < rowCount; offset += Prefetcher.GROUP_SIZE) {
            int firstRow = fromRow + offset;
            for (int row = firstRow; row < fromRow + Math.min(rowCount, offset + Prefetcher.GROUP_SIZE); row++) {
                reader.wrap(table.readImage(row));
                for (int index = 0; index < encoders.size(); index++) {
                    keysByEdge.get(index).add(encoders.get(index).encodeChild(reader));
                }
                for (int index = 0; index < evaluators.size(); index++) {
                    table.masks.get(index).setValue(row, evaluators.get(index).applyAsInt(reader));
                }
            }
            for (int index = 0; index < encoders.size(); index++) {
                setValues(table.edges.get(index), firstRow, keysByEdge.get(index));
                keysByEdge.get(index).clear();
            }
        }
    }

    private void setValues(Edge edge, int firstRow, List<byte @Nullable []> keys) {
        int[] values = edge.domain.index().findIds(keys);
        for (int index = 0; index < values.length; index++) {
            if (values[index] != NOT_FOUND) {
                edge.setValue(firstRow + index, values[index]);
            } else if (keys.get(index) != null) {
                edge.setValue(firstRow + index, MISSING_VALUE);
                edgesWithMissingValues.add(edge);
            }
        }
    }

    private void addMissingValues(TableGraph table) {
        RowReader reader = new RowReader(table.rows.table.columns());
        for (Edge edge : table.edges) {
            int rowLimit = edgesWithMissingValues.contains(edge) ? table.getRowLimit() : 0;
            for (int row = 0; row < rowLimit; row++) {
                if (edge.getValue(row) == MISSING_VALUE) {
                    edge.setValue(row, edge.resolveValue(reader.wrap(table.readImage(row))));
                }
            }
        }
    }

    private void buildInputMultisets(Layer layer) {
        Map<PagedArray, List<Flow.ToParent>> groups = new LinkedHashMap<>();
        for (Flow input : layer.inputs) {
            if (input instanceof Flow.ToParent flow) {
                groups.computeIfAbsent(flow.handles(), _ -> new ArrayList<>()).add(flow);
            }
        }
        groups.values().forEach(this::buildMultisets);
    }

    /**
     * Groups the children's sets by value with a counting sort, and creates each multiset at its final size. Growing all
     * of them together would leave every smaller block on the free lists.
     */
    private void buildMultisets(List<Flow.ToParent> flows) {
        Flow.ToParent first = flows.getFirst();
        int valueLimit = first.edge().domain.index().getIdLimit();
        try (PagedMemory temporary = new PagedMemory()) {
            PagedArray offsets = temporary.createArray();
            PagedArray sortedSets = temporary.createArray();
            offsets.reserveBytes((long) valueLimit * Long.BYTES);
            visitReferences(flows, valueLimit, (value, _) -> offsets.setLong(value, offsets.getLong(value) + 1));
            long offset = 0;
            for (int value = 0; value < valueLimit; value++) {
                long count = offsets.getLong(value);
                offsets.setLong(value, offset);
                offset += count;
            }
            sortedSets.reserveBytes(offset * Integer.BYTES);
            visitReferences(flows, valueLimit, (value, set) -> {
                long index = offsets.getLong(value);
                sortedSets.setInt(index, set);
                offsets.setLong(value, index + 1);
            });
            first.handles().reserveBytes((long) valueLimit * Integer.BYTES);
            workers.processRanges(valueLimit, VALUES_PER_TASK, (worker, fromValue, toValue) -> {
                for (int value = fromValue; value < toValue; value++) {
                    long start = value == 0 ? 0 : offsets.getLong(value - 1);
                    long end = offsets.getLong(value);
                    if (end > start) {
                        first.handles().setInt(value, worker.multisets().createMultiset(sortedSets, start, end));
                    }
                }
            });
        }
    }

    @FunctionalInterface
    private interface ReferenceConsumer {
        void accept(int value, int childSet);
    }

    /** Each task scans all references, which is cheap, and passes on those to its own range of values. */
    private static void visitReferences(List<Flow.ToParent> flows, int valueLimit, ReferenceConsumer consumer) {
        int taskCount = WorkerPool.getThreadCount(valueLimit);
        ParallelTasks.runTasks(taskCount, task -> {
            for (Flow.ToParent flow : flows) {
                flow.edge()
                        .scanChildren(
                                flow.source().table.getRowLimit(),
                                (int) ((long) valueLimit * task / taskCount),
                                (int) (valueLimit * (task + 1L) / taskCount),
                                row -> consumer.accept(
                                        flow.edge().getValue(row), flow.source().getSet(row)));
            }
        });
    }
}
