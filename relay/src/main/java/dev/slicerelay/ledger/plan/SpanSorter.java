package dev.slicerelay.ledger.plan;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.blocks.PackedBlock;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.rows.RowCursor;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A {@link KeySorter} for versions of a table with an integer key. It sorts and merges the spans of an {@link AddressList} whose keys
 * ascend as their addresses do, as those of a sequence do in a block. A span is split only where another one interleaves with it.
 */
final class SpanSorter {
    private final RowImages images;
    private final Table table;
    private final int keyColumn;

    /** Takes the arguments of {@link AddressList#addSpan}. */
    @FunctionalInterface
    interface SpanConsumer {
        void accept(long address, long mask);
    }

    SpanSorter(Table table, RowImages images) {
        this.images = images;
        this.table = table;
        keyColumn = table.keyColumns().getFirst();
    }

    static boolean hasIntegerKey(Table table) {
        return table.keyColumns().size() == 1
                && table.columns().get(table.keyColumns().getFirst()).kind().isLong();
    }

    /** Passes the rows of groups that {@link ListedGroup#hasOnlyAddresses} to {@code consumer} in key order. */
    void sortRows(int groupCount, IntFunction<RowGroup> groups, SpillBuffer storage, SpanConsumer consumer) {
        Run[] sortedRuns = new Run[Math.ceilDiv(groupCount, KeySorter.GROUPS_PER_RUN)];
        ParallelTasks.runTasks(sortedRuns.length, run -> {
            Spans spans = new Spans();
            for (RowGroup group : KeySorter.readRunGroups(run, groupCount, groups, storage)) {
                spans.addRows(((ListedGroup) group).readAddresses(0, group.rowCount()));
            }
            sortedRuns[run] = new Run(storage, spans.writeSortedBlocks(storage));
        });
        PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(run -> run.key));
        for (Run run : sortedRuns) {
            if (run.advanceHead()) {
                runs.add(run);
            }
        }
        mergeRuns(runs, storage, consumer);
    }

    private static void mergeRuns(PriorityQueue<Run> runs, SpillBuffer storage, SpanConsumer consumer) {
        for (Run run = runs.poll(); run != null; ) {
            long key = run.key;
            long address = run.address;
            long mask = run.mask;
            if (!run.advanceHead()) {
                run = runs.poll();
            } else if (!runs.isEmpty() && runs.element().key < run.key) {
                runs.add(run);
                run = runs.poll();
            }
            // The difference is not negative, so its unsigned value is exact.
            long distance = run == null ? -1 : run.key - key;
            long laterRows = distance >>> 6 == 0 ? mask & (-2L << distance) : 0;
            consumer.accept(address, mask ^ laterRows);
            if (laterRows != 0) {
                int shift = Long.numberOfTrailingZeros(laterRows);
                Run remainder = new Run(storage, new ArrayDeque<>(0));
                remainder.key = key + shift;
                remainder.address = address + shift;
                remainder.mask = laterRows >>> shift;
                runs.add(remainder);
            }
        }
    }

    /** The unsorted spans of one run, each with its first key. */
    private final class Spans {
        private final LongArrayList keys = new LongArrayList();
        private final LongArrayList addresses = new LongArrayList();
        private final LongArrayList masks = new LongArrayList();
        private final RowCursor cursor = new RowCursor(images, table.columns());
        private final int[] ranks = new int[PackedBlock.MAX_ROW_COUNT];
        private final long[] blockKeys = new long[PackedBlock.MAX_ROW_COUNT];

        void addRows(long[] rowAddresses) {
            images.prefetchImages(rowAddresses.clone());
            for (int row = 0; row < rowAddresses.length; ) {
                long address = rowAddresses[row];
                PackedBlock block = cursor.findBlock(address);
                if (block != null) {
                    int count = RowCursor.findRanks(block, rowAddresses, row, rowAddresses.length, ranks);
                    block.getColumn(keyColumn).copyLongs(ranks, count, blockKeys, 0);
                    addBlockRows(rowAddresses, row, count);
                    row += count;
                } else {
                    boolean isRead = images.getStoredBytes(address) <= KeySorter.MAX_READ_ROW_BYTES;
                    addSpan(isRead ? cursor.readRow(address).getLong(keyColumn) : Long.MAX_VALUE, address, 1);
                    row++;
                }
            }
        }

        private void addBlockRows(long[] rowAddresses, int firstRow, int count) {
            for (int item = 0; item < count; ) {
                long key = blockKeys[item];
                long address = rowAddresses[firstRow + item];
                long mask = 1;
                while (++item < count
                        && rowAddresses[firstRow + item] > rowAddresses[firstRow + item - 1]
                        && blockKeys[item] - key == rowAddresses[firstRow + item] - address) {
                    mask |= 1L << (blockKeys[item] - key);
                }
                addSpan(key, address, mask);
            }
        }

        private void addSpan(long key, long address, long mask) {
            keys.add(key);
            addresses.add(address);
            masks.add(mask);
        }

        /** A span has its key and address as differences from the previous ones. */
        Queue<SpillBuffer.Handle> writeSortedBlocks(SpillBuffer storage) {
            long[] firstKeys = keys.elements();
            int[] indexes = IntStream.range(0, keys.size()).toArray();
            // A merge sort takes linear time for spans that are mostly in order.
            IntArrays.mergeSort(indexes, (first, second) -> Long.compare(firstKeys[first], firstKeys[second]));
            Queue<SpillBuffer.Handle> blocks = new ArrayDeque<>();
            ByteWriter block = new ByteWriter();
            long previousKey = 0;
            long previousAddress = 0;
            for (int index : indexes) {
                if (block.size() >= KeySorter.BLOCK_BYTES) {
                    blocks.add(KeySorter.storeBlock(block, storage));
                }
                block.writeSigned(firstKeys[index] - previousKey);
                block.writeSigned(addresses.getLong(index) - previousAddress);
                block.writeVarint(masks.getLong(index));
                previousKey = firstKeys[index];
                previousAddress = addresses.getLong(index);
            }
            blocks.add(KeySorter.storeBlock(block, storage));
            return blocks;
        }
    }

    /** Spans in the order of their first keys, of which one block at a time is in memory. */
    private static final class Run {
        private final SpillBuffer storage;
        private final Queue<SpillBuffer.Handle> blocks;
        private final ByteReader input = new ByteReader(ByteArrays.EMPTY_ARRAY);

        // The head, which is the first span that has not been consumed.
        long key;
        long address;
        long mask;

        Run(SpillBuffer storage, Queue<SpillBuffer.Handle> blocks) {
            this.storage = storage;
            this.blocks = blocks;
        }

        /** Returns false at the end. */
        boolean advanceHead() {
            if (!input.hasRemaining()) {
                if (blocks.isEmpty()) {
                    return false;
                }
                input.reset(storage.readBytes(blocks.remove()));
            }
            key += input.readSigned();
            address += input.readSigned();
            mask = input.readVarint();
            return true;
        }
    }
}
