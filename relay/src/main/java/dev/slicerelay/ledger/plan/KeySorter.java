package dev.slicerelay.ledger.plan;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Sorts the rows of one table and operation by primary key, in bounded memory.
 *
 * <p>A plan collects rows in storage order, which is unrelated to key order for random keys, reused row ids and batches that
 * capture has partitioned by hash. SQL then needs a page read and a page write for each row, and a page merge must sort
 * the rows in a temporary file even if only a few are out of order. The order affects only speed, so very large rows are not read, and go last.
 */
final class KeySorter {

    private static final int GROUPS_PER_RUN = 32;
    private static final int BLOCK_BYTES = 16 * 1024;
    private static final int MAX_READ_ROW_BYTES = 1 << 20;

    private final RowImages images;
    private final Table table;

    /** A row of a group. Its sort key is {@code prefix} followed by {@code suffix}, both unsigned. */
    record SortedRow(long prefix, byte[] suffix, RowGroup.Reference reference) implements Comparable<SortedRow> {
        @Override
        public int compareTo(SortedRow other) {
            return SortKeyEncoder.compareKeys(prefix, suffix, other.prefix, other.suffix);
        }
    }

    KeySorter(Table table, RowImages images) {
        this.images = images;
        this.table = table;
    }

    /** Passes the rows of the groups to {@code consumer} in key order. Sorted runs wait in {@code storage}. */
    void sortRows(
            int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage, Consumer<RowGroup.Reference> consumer) {
        PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparing(run -> run.head));
        Run[] sortedRuns = new Run[Math.ceilDiv(groupCount, GROUPS_PER_RUN)];
        ParallelTasks.runTasks(
                sortedRuns.length, run -> sortedRuns[run] = sortRun(run * GROUPS_PER_RUN, groupCount, groups, storage));
        Collections.addAll(runs, sortedRuns);
        for (Run run = runs.poll(); run != null; ) {
            consumer.accept(run.head.reference());
            if (!run.advanceHead()) {
                run = runs.poll();
            } else if (!runs.isEmpty() && runs.element().head.compareTo(run.head) < 0) {
                runs.add(run);
                run = runs.poll();
            }
        }
    }

    private Run sortRun(int firstGroup, int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage) {
        SortKeyEncoder encoder = new SortKeyEncoder(table);
        List<SortedRow> rows = new ArrayList<>();
        for (int index = firstGroup; index < Math.min(groupCount, firstGroup + GROUPS_PER_RUN); index++) {
            RowGroup group;
            synchronized (this) {
                group = groups.apply(index);
            }
            group.readReferences(0).forEach(reference -> rows.add(readSortKey(reference, encoder)));
        }
        Collections.sort(rows);
        return new Run(rows, storage);
    }

    private SortedRow readSortKey(RowGroup.Reference reference, SortKeyEncoder encoder) {
        byte[] key = reference.key();
        if (key != null) {
            encoder.encodeKey(key);
        } else if (images.getStoredBytes(reference.address()) <= MAX_READ_ROW_BYTES) {
            encoder.encodeImage(images.readImage(reference.address()));
        } else {
            return new SortedRow(-1, ByteArrays.EMPTY_ARRAY, reference);
        }
        return new SortedRow(encoder.getPrefix(), encoder.copySuffix(), reference);
    }

    /** Sorted rows, of which one block at a time is in memory. */
    private static final class Run {
        private final SpillBuffer storage;
        private final Queue<SpillBuffer.Handle> blocks = new ArrayDeque<>();
        private final ByteReader input = new ByteReader(ByteArrays.EMPTY_ARRAY);
        SortedRow head;

        Run(List<SortedRow> rows, SpillBuffer storage) {
            this.storage = storage;
            ByteWriter block = new ByteWriter();
            for (SortedRow row : rows) {
                if (block.size() >= BLOCK_BYTES) {
                    storeBlock(block);
                }
                writeRow(row, block);
            }
            storeBlock(block);
            synchronized (storage) {
                head = readRow();
            }
        }

        /** Several threads create runs at once. */
        private void storeBlock(ByteWriter block) {
            synchronized (storage) {
                blocks.add(storage.writeBytes(block.toByteArray()));
            }
            block.clear();
        }

        /** Returns false at the end. */
        boolean advanceHead() {
            if (!input.hasRemaining() && blocks.isEmpty()) {
                return false;
            }
            head = readRow();
            return true;
        }

        private static void writeRow(SortedRow row, ByteWriter output) {
            RowGroup.Reference reference = row.reference();
            output.writeFixedLong(row.prefix());
            output.writeBytes(row.suffix());
            output.writeVarint(reference.address());
            output.writeVarint(reference.oldAddress());
            if (reference.key() != null) {
                output.writeBytes(reference.key());
            }
        }

        private SortedRow readRow() {
            if (!input.hasRemaining()) {
                input.reset(storage.readBytes(blocks.remove()));
            }
            long prefix = input.readFixedLong();
            byte[] suffix = input.readBytes();
            long address = input.readVarint();
            long oldAddress = input.readVarint();
            byte[] key = address == RowImages.ABSENT ? input.readBytes() : null;
            return new SortedRow(prefix, suffix, new RowGroup.Reference(key, address, oldAddress));
        }
    }
}
