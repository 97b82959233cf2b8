package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Builds edges and masks from ranges of stored rows, which parallel tasks read once. */
final class BulkLinker {
    private static final int ROWS_PER_TASK = 1 << 13;

    /** Marks a reference to a value without an id. The parallel pass cannot create one. */
    private static final int MISSING_VALUE = -2;

    private final List<Task> tasks = new ArrayList<>();
    private final List<Runnable> listBuilders = new ArrayList<>();

    private record Task(TableGraph table, List<Edge> edges, List<RuleMask> masks, int fromRow, int toRow) {}

    void addRange(TableGraph table, BuildQueue.Range range) {
        List<Edge> edges = table.edges.stream().filter(range.nodes()::contains).toList();
        List<RuleMask> masks =
                table.masks.stream().filter(range.nodes()::contains).toList();
        for (RuleMask mask : masks) {
            mask.reserveRows(range.toRow());
            listBuilders.add(() -> mask.indexTimes(range.fromRow(), range.toRow()));
        }
        for (Edge edge : edges) {
            edge.reserveRows(range.toRow());
            listBuilders.add(() -> edge.listChildren(range.fromRow(), range.toRow()));
        }
        for (long row = range.fromRow(); row < range.toRow(); row += ROWS_PER_TASK) {
            tasks.add(new Task(table, edges, masks, (int) row, (int) Math.min(range.toRow(), row + ROWS_PER_TASK)));
        }
    }

    /** Holds {@code writeLock} while it adds the keys of missing parents to their index. */
    void linkRanges(Lock writeLock) {
        boolean[] hasMissingValues = new boolean[tasks.size()];
        ParallelTasks.runTasks(tasks.size(), task -> hasMissingValues[task] = linkRows(tasks.get(task)));
        for (int task = 0; task < tasks.size(); task++) {
            if (hasMissingValues[task]) {
                writeLock.lock();
                try {
                    addMissingValues(tasks.get(task));
                } finally {
                    writeLock.unlock();
                }
            }
        }
        ParallelTasks.runTasks(
                listBuilders.size(), task -> listBuilders.get(task).run());
    }

    /** Returns whether a reference got {@link #MISSING_VALUE}. */
    private static boolean linkRows(Task task) {
        RowCursor cursor = task.table().createCursor();
        List<ReferenceKey> encoders =
                task.edges().stream().map(Edge::createEncoder).toList();
        var evaluators = task.masks().stream().map(RuleMask::createEvaluator).toList();
        List<List<byte @Nullable []>> keysByEdge = new ArrayList<>();
        encoders.forEach(_ -> keysByEdge.add(new ArrayList<>()));
        boolean hasMissingValues = false;
        for (int firstRow = task.fromRow(); firstRow < task.toRow(); ) {
            int endRow = firstRow + Math.min(task.toRow() - firstRow, Prefetcher.GROUP_SIZE);
            for (int row = firstRow; row < endRow; row++) {
                Row columns = task.table().readColumns(row, cursor);
                for (int index = 0; index < encoders.size(); index++) {
                    keysByEdge.get(index).add(task.edges().get(index).encodeReference(encoders.get(index), columns));
                }
                for (int index = 0; columns != null && index < evaluators.size(); index++) {
                    task.masks().get(index).setValue(row, evaluators.get(index).applyAsInt(columns));
                    task.masks().get(index).storeTimes(row, columns);
                }
            }
            for (int index = 0; index < encoders.size(); index++) {
                hasMissingValues |= setValues(task.edges().get(index), firstRow, keysByEdge.get(index));
                keysByEdge.get(index).clear();
            }
            firstRow = endRow;
        }
        return hasMissingValues;
    }

    private static boolean setValues(Edge edge, int firstRow, List<byte @Nullable []> keys) {
        boolean hasMissingValues = false;
        int[] values = edge.domain.index().findIds(keys);
        for (int index = 0; index < values.length; index++) {
            if (values[index] != NOT_FOUND) {
                edge.setValue(firstRow + index, values[index]);
            } else if (keys.get(index) != null) {
                edge.setValue(firstRow + index, MISSING_VALUE);
                hasMissingValues = true;
            }
        }
        return hasMissingValues;
    }

    private static void addMissingValues(Task task) {
        RowCursor cursor = task.table().createCursor();
        for (Edge edge : task.edges()) {
            for (int row = task.fromRow(); row < task.toRow(); row++) {
                if (edge.getValue(row) == MISSING_VALUE) {
                    byte[] key = edge.encodeReference(edge.encoder, task.table().readColumns(row, cursor));
                    edge.setValue(row, edge.domain.index().findOrAddId(requireNonNull(key)));
                }
            }
        }
    }
}
