package dev.slicerelay.ledger;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.RowImages;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Sorts the rows of one table and operation by primary key, in bounded memory.
 *
 * <p>A plan collects rows in storage order, which is unrelated to key order for random keys, reused row ids and batches that
 * capture has partitioned by hash. Each row then costs the office a page read and a page write, which is several times the
 * cost of a row in key order. The order affects only speed, so very large rows are not read, and go last.
 */
final class KeySorter {
    private static final int MAX_SAMPLES_PER_GROUP = 32;
    private static final int MAX_SAMPLE_COUNT = 1 << 17;
    private static final double MIN_ADJACENT_FRACTION = 0.6;
    private static final int GROUPS_PER_RUN = 32;
    private static final int BLOCK_BYTES = 16 * 1024;
    private static final int MAX_READ_ROW_BYTES = 1 << 20;

    private final RowImages images;
    private final SortKeyEncoder encoder;

    /** A row of a group. Its sort key is {@code prefix} followed by {@code suffix}, both unsigned. */
    record SortedRow(long prefix, byte[] suffix, RowGroup.Reference reference) implements Comparable<SortedRow> {
        @Override
        public int compareTo(SortedRow other) {
            return SortKeyEncoder.compareKeys(prefix, suffix, other.prefix, other.suffix);
        }
    }

    KeySorter(Table table, RowImages images) {
        this.images = images;
        encoder = new SortKeyEncoder(table);
    }

    /**
     * Returns whether most rows that are neighbors in a sample are neighbors by key as well. That also accepts ordered blocks
     * of a few hundred rows in any sequence, as a parallel copy leaves them.
     */
    boolean isMostlyOrdered(int groupCount, IntFunction<RowGroup> groups) {
        List<SortedRow> sample = new ArrayList<>();
        int samplesPerGroup = Math.clamp(MAX_SAMPLE_COUNT / groupCount, 1, MAX_SAMPLES_PER_GROUP);
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            RowGroup group = groups.apply(groupIndex);
            int stride = Math.ceilDiv(group.rowCount(), samplesPerGroup);
            // A fixed offset could match the period of an order that passes over the key range repeatedly.
            int offset = Math.floorMod(Hashing.addLong(0, groupIndex), stride);
            group.readReferences(offset, stride).forEach(reference -> sample.add(readSortKey(reference)));
        }
        int[] order = IntStream.range(0, sample.size()).toArray();
        IntArrays.stableSort(order, (first, second) -> sample.get(first).compareTo(sample.get(second)));
        long adjacentCount = IntStream.range(1, order.length)
                .filter(rank -> order[rank] == order[rank - 1] + 1)
                .count();
        return adjacentCount >= MIN_ADJACENT_FRACTION * (order.length - 1);
    }

    /** Passes the rows of the groups to {@code consumer} in key order. Sorted runs wait in {@code storage}. */
    void sortRows(
            int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage, Consumer<RowGroup.Reference> consumer) {
        PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparing(run -> run.head));
        for (int start = 0; start < groupCount; start += GROUPS_PER_RUN) {
            List<SortedRow> rows = new ArrayList<>();
            for (int index = start; index < Math.min(groupCount, start + GROUPS_PER_RUN); index++) {
                groups.apply(index).readReferences(0, 1).forEach(reference -> rows.add(readSortKey(reference)));
            }
            Collections.sort(rows);
            runs.add(new Run(rows, storage));
        }
        for (Run run = runs.poll(); run != null; run = runs.poll()) {
            consumer.accept(run.head.reference());
            if (run.advanceHead()) {
                runs.add(run);
            }
        }
    }

    private SortedRow readSortKey(RowGroup.Reference reference) {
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
                    blocks.add(storage.writeBytes(block.toByteArray()));
                    block.clear();
                }
                writeRow(row, block);
            }
            blocks.add(storage.writeBytes(block.toByteArray()));
            head = readRow();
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
