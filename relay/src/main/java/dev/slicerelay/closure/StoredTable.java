package dev.slicerelay.closure;

import static dev.slicerelay.store.RowImages.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.store.KeyIndex;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.PagedArray;
import dev.slicerelay.store.PagedMemory;
import dev.slicerelay.store.ParallelTasks;
import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.Storage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table, which outlive any change of the rules and foreign keys. Writes only store images and record the rows
 * in {@link #changes}, from which the commit updates the graph.
 */
final class StoredTable {
    private static final int BLOCK_SHIFT = 4;
    private static final int SCANNED_BLOCK_COUNT = 32;

    final KeyIndex index;
    final TableChanges changes;
    final LayoutHistory layoutHistory;
    Table table;

    /** The set of offices that have each row in their slice. The array belongs to a {@link Layer}. */
    PagedArray sliceSets;

    private final Storage storage;

    /** For each block of 16 rows, the horizon of its latest version. */
    private final PagedArray blockHorizons;

    /** The source partition of each row. It stays unallocated while all are 0, as in a table that is not partitioned. */
    private final PagedArray partitions;

    private final RowSet deletedRows = new RowSet();

    /** The writes that are not applied yet, in order. The key of an upsert and the image of a delete are null. */
    private final List<byte @Nullable []> queuedKeys = new ArrayList<>();

    private final List<byte @Nullable []> queuedImages = new ArrayList<>();
    private final IntArrayList queuedPartitions = new IntArrayList();
    private RowReader reader;

    /** Whether the batch replaces the table with a copy, most of whose rows are usually unchanged. */
    private boolean isReplaced;

    StoredTable(Region region, Table table, Storage storage) {
        this.table = table;
        this.storage = storage;
        PagedMemory memory = region.getMemory();
        index = storage.getRegions().getIndex(region);
        index.setKeyExtractor(image -> RowWriter.extractKey(this.table, image));
        sliceSets = memory.createArray();
        layoutHistory = new LayoutHistory(memory);
        blockHorizons = memory.createArray();
        partitions = memory.createArray();
        reader = new RowReader(table.columns());
        changes = new TableChanges(storage);
    }

    int getRowLimit() {
        return index.getIdLimit();
    }

    int getSet(int row) {
        return sliceSets.getInt(row);
    }

    byte[] readImage(int row) {
        return storage.getImages().readImage(index.getAddress(row));
    }

    /** Switches to {@code next}. If its layout differs, reads convert the images as {@link LayoutHistory} describes. */
    void bindTable(Table next) {
        layoutHistory.recordChange(table, next, storage.getPosition().horizon() + 1);
        if (!TableDiff.between(table, next).keepsImages()) {
            index.changeLayout(table, next);
        }
        reader = new RowReader(next.columns());
        table = next;
    }

    void loadRows(int partition, List<byte[]> images) {
        RowReader loadReader = new RowReader(table.columns());
        int firstRow = index.loadRows(
                images.stream()
                        .map(image -> RowWriter.encodeKey(table, loadReader.wrap(image)))
                        .toList(),
                images);
        if (partition != 0) {
            synchronized (partitions) {
                IntStream.range(firstRow, firstRow + images.size()).forEach(row -> setPartition(row, partition));
            }
        }
    }

    private void setPartition(int row, int partition) {
        if (partitions.getInt(row) != partition) {
            partitions.setInt(row, partition);
        }
    }

    void queueWrite(int partition, byte @Nullable [] deletedKey, byte @Nullable [] image) {
        queuedPartitions.add(partition);
        queuedKeys.add(deletedKey);
        queuedImages.add(image);
    }

    int getQueuedWriteCount() {
        return queuedKeys.size();
    }

    void applyQueuedWrites(Prefetcher prefetcher) {
        int[][] unchangedRows = new int[isReplaced ? Math.ceilDiv(queuedKeys.size(), Prefetcher.GROUP_SIZE) : 0][];
        if (isReplaced) {
            ParallelTasks.runTasks(
                    unchangedRows.length,
                    group -> unchangedRows[group] = findUnchangedRows(group * Prefetcher.GROUP_SIZE));
        }
        for (int start = 0; start < queuedKeys.size(); start += Prefetcher.GROUP_SIZE) {
            int end = Math.min(queuedKeys.size(), start + Prefetcher.GROUP_SIZE);
            if (!isReplaced || !keepRows(unchangedRows[start / Prefetcher.GROUP_SIZE], end - start)) {
                applyWrites(start, end, prefetcher);
            }
        }
        queuedPartitions.clear();
        queuedKeys.clear();
        queuedImages.clear();
    }

    /** Returns the rows that already have the images of the group of writes from {@code start}. It changes no state. */
    private int[] findUnchangedRows(int start) {
        RowReader keyReader = new RowReader(table.columns());
        List<byte[]> images =
                queuedImages.subList(start, Math.min(queuedImages.size(), start + Prefetcher.GROUP_SIZE)).stream()
                        .filter(Objects::nonNull)
                        .map(Objects::<byte[]>requireNonNull)
                        .toList();
        List<byte @Nullable []> keys = new ArrayList<>();
        images.forEach(image -> keys.add(RowWriter.encodeKey(table, keyReader.wrap(image))));
        int[] rows = index.findIds(keys);
        return IntStream.range(0, rows.length)
                .filter(write -> rows[write] != KeyIndex.NOT_FOUND
                        && index.getAddress(rows[write]) != ABSENT
                        && partitions.getInt(rows[write]) == queuedPartitions.getInt(start + write)
                        && Arrays.equals(readImage(rows[write]), images.get(write)))
                .map(write -> rows[write])
                .toArray();
    }

    /** Applies a group of {@code writeCount} writes, if all of them name {@code unchangedRows} that the batch has not written. */
    private boolean keepRows(int[] unchangedRows, int writeCount) {
        if (unchangedRows.length < writeCount || Arrays.stream(unchangedRows).anyMatch(changes.rows::contains)) {
            return false;
        }
        Arrays.stream(unchangedRows).forEach(deletedRows::remove);
        return true;
    }

    private void applyWrites(int start, int end, Prefetcher prefetcher) {
        List<byte @Nullable []> keys = queuedKeys.subList(start, end);
        List<byte @Nullable []> images = queuedImages.subList(start, end);
        for (int write = 0; write < keys.size(); write++) {
            byte[] image = images.get(write);
            if (image != null) {
                keys.set(write, RowWriter.encodeKey(table, reader.wrap(image)));
            }
        }
        int[] rows = index.findIds(keys);
        index.prefetchImages(rows);
        prefetcher.startAt(rows, 0, rows.length).followValues(sliceSets);
        for (int write = 0; write < rows.length; write++) {
            byte[] key = requireNonNull(keys.get(write));
            byte[] image = images.get(write);
            // An earlier write of the group may have added the key.
            int row = rows[write] == KeyIndex.NOT_FOUND ? index.findId(key) : rows[write];
            int partition = queuedPartitions.getInt(start + write);
            if (image != null) {
                writeImage(row == KeyIndex.NOT_FOUND ? index.addId(key) : row, partition, image);
            } else if (row != KeyIndex.NOT_FOUND && partitions.getInt(row) == partition) {
                deletedRows.add(row);
            }
        }
    }

    private void writeImage(int row, int partition, byte[] image) {
        setPartition(row, partition);
        deletedRows.remove(row);
        long oldAddress = index.getAddress(row);
        long horizon = storage.getPosition().horizon() + 1;
        if (index.writeImage(row, image, horizon)) {
            changes.recordRow(row, oldAddress, getSet(row));
            blockHorizons.setLong(row >> BLOCK_SHIFT, horizon);
        }
    }

    void deletePartitions(IntSet deletedPartitions) {
        isReplaced = true;
        int[] block = new int[SCANNED_BLOCK_COUNT << BLOCK_SHIFT];
        int lastPartition = 0;
        boolean isDeleted = deletedPartitions.contains(0);
        for (int firstRow = 0; firstRow < getRowLimit(); firstRow += block.length) {
            int rowCount = Math.min(block.length, getRowLimit() - firstRow);
            partitions.copyInts(firstRow, rowCount, block);
            for (int offset = 0; offset < rowCount; offset++) {
                if (block[offset] != lastPartition) {
                    lastPartition = block[offset];
                    isDeleted = deletedPartitions.contains(lastPartition);
                }
                if (isDeleted) {
                    deletedRows.add(firstRow + offset);
                }
            }
        }
    }

    /** Deletes the rows for which a delete was the batch's last write. */
    void applyDeletes() {
        isReplaced = false;
        deletedRows.drain(row -> {
            if (index.getAddress(row) != ABSENT) {
                changes.recordRow(row, index.getAddress(row), getSet(row));
                index.deleteRow(row);
            }
        });
    }

    /** Implements {@link Slices#scanRows}. */
    void scanRows(int fromRow, int toRow, int slot, long changedAfter, Slices.RowConsumer consumer) {
        int rowLimit = Math.min(toRow, getRowLimit());
        int endBlock = Math.ceilDiv(rowLimit, 1 << BLOCK_SHIFT);
        int[] sets = new int[SCANNED_BLOCK_COUNT << BLOCK_SHIFT];
        int block = blockHorizons.findLongAbove(fromRow >> BLOCK_SHIFT, endBlock, changedAfter);
        while (block < endBlock) {
            int nextBlock = block + 1;
            while (nextBlock < Math.min(endBlock, block + SCANNED_BLOCK_COUNT)
                    && blockHorizons.getLong(nextBlock) > changedAfter) {
                nextBlock++;
            }
            int firstRow = Math.max(fromRow, block << BLOCK_SHIFT);
            scanRun(
                    firstRow,
                    (int) Math.min(rowLimit, (long) nextBlock << BLOCK_SHIFT) - firstRow,
                    slot,
                    sets,
                    consumer);
            block = blockHorizons.findLongAbove(nextBlock, endBlock, changedAfter);
        }
    }

    /** Tests the sets in a loop of their own, so that their cache misses overlap. {@code sets} is a buffer. */
    private void scanRun(int firstRow, int rowCount, int slot, int[] sets, Slices.RowConsumer consumer) {
        sliceSets.copyInts(firstRow, rowCount, sets);
        OfficeSets officeSets = storage.getSets();
        int lastSet = OfficeSets.EMPTY;
        int containsSlot = 0;
        int memberCount = 0;
        for (int offset = 0; offset < rowCount; offset++) {
            if (sets[offset] != lastSet) {
                lastSet = sets[offset];
                containsSlot = officeSets.containsOffice(lastSet, slot) ? 1 : 0;
            }
            sets[offset] = containsSlot;
            memberCount += containsSlot;
        }
        for (int offset = 0; memberCount > 0; offset++) {
            if (sets[offset] != 0) {
                memberCount--;
                consumer.accept(firstRow + offset, index.getAddress(firstRow + offset));
            }
        }
    }
}
