package dev.slicerelay.ledger.plan;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.SortKeyEncoder;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.rows.RowCursor;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of one table and operation by primary key, in bounded memory.
 *
 * <p>A plan collects rows in storage order, which is unrelated to key order for random keys, reused row ids and batches that
 * capture has partitioned by hash. SQL then needs a page read and a page write for each row, and a page merge must sort
 * the rows in a temporary file even if only a few are out of order. The order affects only speed, so very large rows are not read, and go last.
 */
final class KeySorter {
    static final int GROUPS_PER_RUN = 32;
    static final int BLOCK_BYTES = 16 * 1024;
    static final int MAX_READ_ROW_BYTES = 1 << 20;

    private static final int PREFETCHED_ROW_COUNT = 512;

    private final RowImages images;
    private final Table table;

    KeySorter(Table table, RowImages images) {
        this.images = images;
        this.table = table;
    }

    /** Passes the rows of the groups to {@code consumer} in key order. Sorted runs wait in {@code storage}. */
    void sortRows(
            int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage, Consumer<RowGroup.Reference> consumer) {
        PriorityQueue<Run> runs = new PriorityQueue<>(Run::compareHeads);
        Run[] sortedRuns = new Run[Math.ceilDiv(groupCount, GROUPS_PER_RUN)];
        ParallelTasks.runTasks(sortedRuns.length, run -> sortedRuns[run] = sortRun(run, groupCount, groups, storage));
        Collections.addAll(runs, sortedRuns);
        for (Run run = runs.poll(); run != null; ) {
            consumer.accept(new RowGroup.Reference(run.key, run.address, run.oldAddress));
            if (!run.advanceHead()) {
                run = runs.poll();
            } else if (!runs.isEmpty() && runs.element().compareHeads(run) < 0) {
                runs.add(run);
                run = runs.poll();
            }
        }
    }

    /** Several threads read the groups of their runs at once, so they synchronize on {@code storage}. */
    static List<RowGroup> readRunGroups(int run, int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage) {
        synchronized (storage) {
            return IntStream.range(run * GROUPS_PER_RUN, Math.min(groupCount, (run + 1) * GROUPS_PER_RUN))
                    .mapToObj(groups)
                    .toList();
        }
    }

    /** Moves the content of {@code block} to {@code storage}. Several threads create runs at once. */
    static SpillBuffer.Handle storeBlock(ByteWriter block, SpillBuffer storage) {
        byte[] bytes = block.toByteArray();
        block.clear();
        synchronized (storage) {
            return storage.writeBytes(bytes);
        }
    }

    private Run sortRun(int run, int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage) {
        List<RowGroup> runGroups = readRunGroups(run, groupCount, groups, storage);
        UnsortedRows rows =
                new UnsortedRows(runGroups.stream().mapToInt(RowGroup::rowCount).sum());
        runGroups.forEach(rows::addGroup);
        return new Run(rows, storage);
    }

    /** The rows of one run. A row's sort key is its prefix followed by its suffix, both unsigned. */
    private final class UnsortedRows {
        final long[] prefixes;
        final long[] addresses;
        final long[] oldAddresses;

        /** An empty suffix is null, so integer keys store no reference. */
        final byte[] @Nullable [] suffixes;

        final byte[] @Nullable [] keys;

        private final SortKeyEncoder encoder = new SortKeyEncoder(table);
        private final RowCursor cursor = new RowCursor(images, table.columns());
        private int rowCount;

        UnsortedRows(int capacity) {
            prefixes = new long[capacity];
            addresses = new long[capacity];
            oldAddresses = new long[capacity];
            suffixes = new byte[capacity][];
            keys = new byte[capacity][];
        }

        void addGroup(RowGroup group) {
            int endRow = rowCount + group.rowCount();
            if (group instanceof ListedGroup listed && listed.hasOnlyAddresses()) {
                System.arraycopy(listed.readAddresses(0, group.rowCount()), 0, addresses, rowCount, group.rowCount());
            } else {
                int row = rowCount;
                for (RowGroup.Reference reference : group.readReferences(0)) {
                    keys[row] = reference.key();
                    addresses[row] = reference.address();
                    oldAddresses[row++] = reference.oldAddress();
                }
            }
            while (rowCount < endRow) {
                int end = Math.min(endRow, rowCount + PREFETCHED_ROW_COUNT);
                images.prefetchImages(Arrays.copyOfRange(addresses, rowCount, end));
                for (; rowCount < end; rowCount++) {
                    readSortKey(rowCount);
                }
            }
        }

        private void readSortKey(int row) {
            byte[] key = keys[row];
            if (key != null) {
                encoder.encodeKey(key);
            } else if (images.getStoredBytes(addresses[row]) <= MAX_READ_ROW_BYTES) {
                encoder.encodeRow(cursor.readRow(addresses[row]));
            } else {
                prefixes[row] = -1;
                return;
            }
            prefixes[row] = encoder.getPrefix();
            byte[] suffix = encoder.copySuffix();
            if (suffix.length > 0) {
                suffixes[row] = suffix;
            }
        }

        byte[] getSuffix(int row) {
            return Objects.requireNonNullElse(suffixes[row], ByteArrays.EMPTY_ARRAY);
        }

        /** A merge sort takes linear time for rows that are mostly in order. */
        int[] sortIndexes() {
            int[] indexes = IntStream.range(0, rowCount).toArray();
            IntArrays.mergeSort(
                    indexes,
                    (first, second) -> prefixes[first] != prefixes[second]
                            ? Long.compareUnsigned(prefixes[first], prefixes[second])
                            : Arrays.compareUnsigned(getSuffix(first), getSuffix(second)));
            return indexes;
        }
    }

    /** Sorted rows, of which one block at a time is in memory. A row has its prefix and address as differences from the previous ones. */
    private static final class Run {
        private final SpillBuffer storage;
        private final Queue<SpillBuffer.Handle> blocks = new ArrayDeque<>();
        private final ByteReader input = new ByteReader(ByteArrays.EMPTY_ARRAY);

        // The head, which is the first row that has not been consumed.
        private long prefix;
        private byte[] suffix = ByteArrays.EMPTY_ARRAY;
        long address;
        long oldAddress;
        byte @Nullable [] key;

        Run(UnsortedRows rows, SpillBuffer storage) {
            this.storage = storage;
            ByteWriter block = new ByteWriter();
            long previousPrefix = 0;
            long previousAddress = 0;
            for (int row : rows.sortIndexes()) {
                if (block.size() >= BLOCK_BYTES) {
                    blocks.add(storeBlock(block, storage));
                }
                block.writeVarint(rows.prefixes[row] - previousPrefix);
                block.writeSigned(rows.addresses[row] - previousAddress);
                block.writeVarint(rows.oldAddresses[row]);
                block.writeBytes(rows.getSuffix(row));
                if (rows.addresses[row] == RowImages.ABSENT) {
                    block.writeBytes(requireNonNull(rows.keys[row]));
                }
                previousPrefix = rows.prefixes[row];
                previousAddress = rows.addresses[row];
            }
            blocks.add(storeBlock(block, storage));
            synchronized (storage) {
                advanceHead();
            }
        }

        int compareHeads(Run other) {
            return SortKeyEncoder.compareKeys(prefix, suffix, other.prefix, other.suffix);
        }

        /** Returns false at the end. */
        boolean advanceHead() {
            if (!input.hasRemaining()) {
                if (blocks.isEmpty()) {
                    return false;
                }
                input.reset(storage.readBytes(blocks.remove()));
            }
            prefix += input.readVarint();
            address += input.readSigned();
            oldAddress = input.readVarint();
            int suffixLength = input.readLength();
            suffix = suffixLength == 0 ? ByteArrays.EMPTY_ARRAY : new byte[suffixLength];
            for (int index = 0; index < suffixLength; index++) {
                suffix[index] = (byte) input.readByte();
            }
            key = address == RowImages.ABSENT ? input.readBytes() : null;
            return true;
        }
    }
}
