package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;

/**
 * Queues the writes of a batch, stores their images and links their rows. Each table is one parallel task, which changes only
 * that table's state; what a link changes in the parent's table is left to the writer thread.
 */
final class BatchWriter {
    private static final int MAX_QUEUED_WRITE_COUNT = 8192;
    /** The limit before the batch's first write is applied. Readers are not excluded until then. */
    private static final int MAX_FIRST_WRITE_COUNT = 1 << 16;

    private static final int MAX_QUEUED_BYTES = 16 << 20;
    private static final int LINKED_ROWS_PER_TASK = 1 << 15;
    private static final int ASSUMED_KEPT_BYTES = 64 << 10;

    private final List<TableGraph> tables;
    private final WorkerPool workers;
    private int queuedWriteCount;
    private long queuedBytes;
    private int maxQueuedWriteCount = MAX_FIRST_WRITE_COUNT;

    BatchWriter(List<TableGraph> tables, WorkerPool workers) {
        this.tables = tables;
        this.workers = workers;
    }

    void upsertRow(int table, int partition, byte[] image) {
        countWrite(image.length);
        tables.get(table).rows.queueWrite(partition, null, image);
    }

    void upsertDistinctRows(int table, int partition, List<byte[]> images) {
        if (tables.get(table).rows.numbersCopies()) {
            images.forEach(image -> upsertRow(table, partition, image));
        } else {
            applyQueuedWrites();
            tables.get(table).writeDistinctRows(partition, images);
        }
    }

    /** The kept values are large, and are in memory from the comparison on. */
    void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
        countWrite(image.length + ASSUMED_KEPT_BYTES);
        tables.get(table).rows.queueWrite(partition, null, image).keptColumns = keptColumns;
    }

    void deleteRow(int table, int partition, byte[] key) {
        countWrite(key.length);
        tables.get(table).rows.queueWrite(partition, key, null);
    }

    boolean hasQueuedWrites() {
        return queuedWriteCount > 0;
    }

    /** Returns whether the next write first applies the queued ones. */
    boolean isQueueFull() {
        return queuedWriteCount >= maxQueuedWriteCount || queuedBytes >= MAX_QUEUED_BYTES;
    }

    /** Reads the stored rows that the queued writes need, and changes nothing that readers see. */
    void readQueuedRows() {
        List<Runnable> tasks = new ArrayList<>();
        tables.forEach(table -> table.addReadTasks(tasks));
        ParallelTasks.runTasks(
                tasks.size(),
                WorkerPool.getThreadCount(queuedWriteCount),
                (_, task) -> tasks.get(task).run());
    }

    void deletePartitions(int table, Set<Integer> partitions) {
        applyQueuedWrites();
        tables.get(table).rows.deletePartitions(new IntOpenHashSet(partitions));
    }

    /** Applies all writes, after which each row has its final image. */
    void finishWrites() {
        applyQueuedWrites();
        tables.forEach(table -> table.rows.applyDeletes());
        maxQueuedWriteCount = MAX_FIRST_WRITE_COUNT;
    }

    /** Updates the edges, domains and masks of the written rows, and invalidates the sets that depend on them. */
    void linkWrittenRows() {
        int maxEntryCount =
                tables.stream().mapToInt(table -> table.changes.size()).max().orElse(0);
        for (int round = 0; round < Math.ceilDiv(maxEntryCount, LINKED_ROWS_PER_TASK); round++) {
            int firstEntry = round * LINKED_ROWS_PER_TASK;
            ToIntFunction<TableGraph> entryCounts =
                    table -> Math.clamp((long) table.changes.size() - firstEntry, 0, LINKED_ROWS_PER_TASK);
            tables.forEach(table -> table.updateDomains(firstEntry, entryCounts.applyAsInt(table)));
            Map<TableGraph, List<LinkGroup>> groups = readLinks(firstEntry, entryCounts);
            processTables(
                    entryCounts,
                    (table, prefetcher) ->
                            requireNonNull(groups.get(table)).forEach(group -> group.applyLinks(prefetcher)));
            for (TableGraph table : tables) {
                table.edges.forEach(
                        edge -> edge.updateParents(workers.getWriter().prefetcher()));
            }
        }
        tables.forEach(table -> table.rows.clearValueUpdates());
    }

    private Map<TableGraph, List<LinkGroup>> readLinks(int firstEntry, ToIntFunction<TableGraph> entryCounts) {
        Map<TableGraph, List<LinkGroup>> groupsByTable = new HashMap<>();
        List<LinkGroup> groups = new ArrayList<>();
        int totalCount = 0;
        for (TableGraph table : tables) {
            int endEntry = firstEntry + entryCounts.applyAsInt(table);
            for (int start = firstEntry; start < endEntry; start += Prefetcher.GROUP_SIZE) {
                groups.add(new LinkGroup(table, start, Math.min(endEntry, start + Prefetcher.GROUP_SIZE)));
                groupsByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(groups.getLast());
            }
            totalCount += endEntry - firstEntry;
        }
        workers.processTasks(groups, totalCount, (group, _) -> group.readLinks());
        return groupsByTable;
    }

    private void countWrite(int byteCount) {
        if (isQueueFull()) {
            applyQueuedWrites();
        }
        queuedWriteCount++;
        queuedBytes += byteCount;
    }

    private void applyQueuedWrites() {
        processTables(table -> table.rows.getQueuedWriteCount(), TableGraph::applyQueuedWrites);
        queuedWriteCount = 0;
        queuedBytes = 0;
        maxQueuedWriteCount = MAX_QUEUED_WRITE_COUNT;
    }

    private void processTables(ToIntFunction<TableGraph> rowCounts, BiConsumer<TableGraph, Prefetcher> action) {
        List<TableGraph> largestFirst = tables.stream()
                .filter(table -> rowCounts.applyAsInt(table) > 0)
                .sorted(Comparator.comparingInt(rowCounts).reversed())
                .toList();
        workers.processTasks(
                largestFirst,
                largestFirst.stream().mapToInt(rowCounts).sum(),
                (table, worker) -> action.accept(table, worker.prefetcher()));
    }
}
