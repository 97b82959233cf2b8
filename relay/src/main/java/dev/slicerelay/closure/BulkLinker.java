package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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
        // Tasks that start at whole pages can pack those at once.
        for (int row = range.fromRow();
                row < range.toRow();
                row = tasks.getLast().toRow()) {
            int lastRow = Math.min(range.toRow() - 1, row | (ROWS_PER_TASK - 1));
            tasks.add(new Task(table, edges, masks, row, lastRow + 1));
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
        List<References> references = task.edges().stream()
                .map(edge -> new References(edge, task.toRow() - task.fromRow()))
                .toList();
        var evaluators = task.masks().stream().map(RuleMask::createEvaluator).toList();
        for (int row = task.fromRow(); row < task.toRow(); row++) {
            Row columns = task.table().readColumns(row, cursor);
            for (int index = 0; index < references.size(); index++) {
                references.get(index).addRow(row - task.fromRow(), columns);
            }
            for (int index = 0; columns != null && index < evaluators.size(); index++) {
                task.masks().get(index).setValue(row, evaluators.get(index).applyAsInt(columns));
                task.masks().get(index).storeTimes(row, columns);
            }
        }
        boolean hasMissingValues = false;
        for (References edgeReferences : references) {
            hasMissingValues |= edgeReferences.storeValues(task.fromRow());
        }
        return hasMissingValues;
    }

    /** The keys that the rows of one task reference along one edge. A key of one long needs no image, unless the shortcut misses it. */
    private static final class References {
        private final Edge edge;
        private final ReferenceKey encoder;
        private final int longColumn;
        private final int rowCount;
        private final long[] longKeys;

        /** The offsets of the rows that have a reference. */
        private final IntArrayList offsets;

        private final List<byte @Nullable []> keys = new ArrayList<>();

        References(Edge edge, int rowCount) {
            this.edge = edge;
            this.rowCount = rowCount;
            encoder = edge.createEncoder();
            longColumn = encoder.findLongColumn();
            longKeys = new long[longColumn < 0 ? 0 : rowCount];
            Arrays.fill(longKeys, Long.MIN_VALUE);
            offsets = new IntArrayList(rowCount);
        }

        void addRow(int offset, @Nullable Row columns) {
            if (longColumn < 0) {
                byte[] key = edge.encodeReference(encoder, columns);
                if (key != null) {
                    offsets.add(offset);
                    keys.add(key);
                }
            } else if (columns != null && !columns.isNull(longColumn)) {
                offsets.add(offset);
                longKeys[offset] = columns.getLong(longColumn);
            }
        }

        /** Returns whether a reference got {@link #MISSING_VALUE}. */
        boolean storeValues(int firstRow) {
            int[] values = findDenseValues();
            boolean hasMissingValues = false;
            for (int start = 0; start < keys.size(); start += Prefetcher.GROUP_SIZE) {
                int[] found = edge.domain
                        .index()
                        .findIds(keys.subList(start, Math.min(keys.size(), start + Prefetcher.GROUP_SIZE)));
                for (int index = 0; index < found.length; index++) {
                    values[offsets.getInt(start + index)] = found[index] == NOT_FOUND ? MISSING_VALUE : found[index];
                    hasMissingValues |= found[index] == NOT_FOUND;
                }
            }
            edge.setValues(firstRow, values);
            return hasMissingValues;
        }

        /** Leaves the other references in {@link #offsets} and {@link #keys}. */
        private int[] findDenseValues() {
            if (longColumn < 0) {
                int[] values = new int[rowCount];
                Arrays.fill(values, NOT_FOUND);
                return values;
            }
            int[] values = edge.domain.index().findDenseIds(longKeys);
            offsets.removeIf((int offset) -> values[offset] != NOT_FOUND);
            RowWriter writer = new RowWriter(1);
            offsets.forEach((int offset) -> {
                writer.addLong(longKeys[offset]);
                keys.add(writer.finishRow());
            });
            return values;
        }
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
