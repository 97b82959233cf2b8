package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.PagedMemory;
import dev.slicerelay.store.Prefetcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Builds the indexes, edges and office sets of a load in whole-table passes. Indexing and linking run in parallel. */
final class BulkClosure {
    private static final int ROWS_PER_TASK = 1 << 16;

    /** Marks a reference to a value without an id. The parallel pass cannot create one. */
    private static final int MISSING_VALUE = -2;

    private final List<TableGraph> tables;
    private final boolean isParallel;

    BulkClosure(List<TableGraph> tables) {
        this.tables = tables;
        isParallel = tables.stream().mapToLong(TableGraph::getRowLimit).sum() > ROWS_PER_TASK;
    }

    void buildGraph(List<Stage> stages) {
        runTasks(tables, BulkClosure::indexRows);
        List<Runnable> tasks = new ArrayList<>();
        for (TableGraph table : tables) {
            int rowLimit = table.getRowLimit();
            table.edges.forEach(edge -> edge.reserveRows(rowLimit));
            table.masks.forEach(mask -> mask.reserveRows(rowLimit));
            if (!table.edges.isEmpty() || !table.masks.isEmpty()) {
                IntStream.range(0, Math.ceilDiv(rowLimit, ROWS_PER_TASK))
                        .map(task -> task * ROWS_PER_TASK)
                        .forEach(row ->
                                tasks.add(() -> linkRows(table, row, row + Math.min(ROWS_PER_TASK, rowLimit - row))));
            }
        }
        runTasks(tasks, Runnable::run);
        tables.forEach(BulkClosure::addMissingValues);
        runTasks(
                tables.stream().flatMap(table -> table.edges.stream()).toList(),
                edge -> edge.linkAllChildren(
                        tables.get(edge.foreignKey.childTable()).getRowLimit()));
        for (Stage stage : stages) {
            stage.layers().forEach(this::buildInputMultisets);
            stage.loadSets();
        }
    }

    private <T> void runTasks(List<T> items, Consumer<T> action) {
        (isParallel ? items.parallelStream() : items.stream()).forEach(action);
    }

    private static void indexRows(TableGraph table) {
        table.index.finishLoad();
        RowReader reader = new RowReader(table.table.columns());
        for (KeyDomain.Secondary domain : table.domains) {
            for (int row = 0; row < table.getRowLimit(); row++) {
                domain.updateRow(row, reader.wrap(table.readImage(row)));
            }
        }
    }

    private static void linkRows(TableGraph table, int fromRow, int toRow) {
        RowReader reader = new RowReader(table.table.columns());
        List<ReferenceKey> encoders =
                table.edges.stream().map(Edge::createEncoder).toList();
        var evaluators = table.masks.stream().map(RuleMask::createEvaluator).toList();
        List<List<byte @Nullable []>> keysByEdge = new ArrayList<>();
        encoders.forEach(_ -> keysByEdge.add(new ArrayList<>()));
        Prefetcher prefetcher = new Prefetcher();
        for (int firstRow = fromRow; firstRow < toRow; firstRow += Prefetcher.GROUP_SIZE) {
            for (int row = firstRow; row < Math.min(toRow, firstRow + Prefetcher.GROUP_SIZE); row++) {
                reader.wrap(table.readImage(row));
                for (int index = 0; index < encoders.size(); index++) {
                    keysByEdge.get(index).add(encoders.get(index).encodeChild(reader));
                }
                for (int index = 0; index < evaluators.size(); index++) {
                    table.masks.get(index).setValue(row, evaluators.get(index).applyAsInt(reader));
                }
            }
            for (int index = 0; index < encoders.size(); index++) {
                setValues(table.edges.get(index), firstRow, keysByEdge.get(index), prefetcher);
                keysByEdge.get(index).clear();
            }
        }
    }

    private static void setValues(Edge edge, int firstRow, List<byte @Nullable []> keys, Prefetcher prefetcher) {
        int[] values = edge.domain.index().findIds(keys, prefetcher);
        for (int index = 0; index < values.length; index++) {
            if (keys.get(index) != null) {
                edge.setValue(firstRow + index, values[index] == NOT_FOUND ? MISSING_VALUE : values[index]);
            }
        }
    }

    private static void addMissingValues(TableGraph table) {
        RowReader reader = new RowReader(table.table.columns());
        for (Edge edge : table.edges) {
            for (int row = 0; row < table.getRowLimit(); row++) {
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
            offsets.reserveBytes((long) valueLimit * Integer.BYTES);
            visitReferences(flows, valueLimit, (value, _) -> offsets.setInt(value, offsets.getInt(value) + 1));
            int offset = 0;
            for (int value = 0; value < valueLimit; value++) {
                int count = offsets.getInt(value);
                offsets.setInt(value, offset);
                offset = Math.addExact(offset, count);
            }
            sortedSets.reserveBytes((long) offset * Integer.BYTES);
            visitReferences(flows, valueLimit, (value, set) -> {
                int index = offsets.getInt(value);
                sortedSets.setInt(index, set);
                offsets.setInt(value, index + 1);
            });
            int start = 0;
            for (int value = 0; value < valueLimit; value++) {
                int end = offsets.getInt(value);
                if (end > start) {
                    first.handles().setInt(value, first.multisets().createMultiset(sortedSets, start, end));
                }
                start = end;
            }
        }
    }

    @FunctionalInterface
    private interface ReferenceConsumer {
        void accept(int value, int childSet);
    }

    /** Each task scans all references, which is cheap, and passes on those to its own range of values. */
    private void visitReferences(List<Flow.ToParent> flows, int valueLimit, ReferenceConsumer consumer) {
        long taskCount = Runtime.getRuntime().availableProcessors();
        runTasks(
                LongStream.range(0, taskCount).boxed().toList(),
                task -> visitRange(
                        flows, valueLimit * task / taskCount, valueLimit * (task + 1) / taskCount, consumer));
    }

    private static void visitRange(
            List<Flow.ToParent> flows, long fromValue, long toValue, ReferenceConsumer consumer) {
        for (Flow.ToParent flow : flows) {
            for (int row = 0, rowLimit = flow.source().table.getRowLimit(); row < rowLimit; row++) {
                int value = flow.edge().getValue(row);
                if (value >= fromValue && value < toValue) {
                    consumer.accept(value, flow.source().getSet(row));
                }
            }
        }
    }
}
