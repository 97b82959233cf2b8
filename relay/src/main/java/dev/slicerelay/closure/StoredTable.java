package dev.slicerelay.closure;

import static dev.slicerelay.store.rows.RowImages.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Table;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.KeyIndex;
import dev.slicerelay.store.rows.RowWrite;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table, which outlive any change of the rules and foreign keys. Writes only store images and record the rows
 * in {@link #changes}, from which the commit updates the graph.
 */
final class StoredTable {
    static final int BLOCK_SHIFT = 4;
    private static final int SECTION_SHIFT = 8;
    private static final int SCANNED_BLOCK_COUNT = 32;
    private static final int GROUPS_PER_TASK = 4;

    final KeyIndex index;
    final TableChanges changes;
    final LayoutHistory layoutHistory;
    Table table;

    /** The set of offices that have each row in their slice. The array belongs to a {@link Layer}. */
    PackedArray sliceSets;

    private final StoreResources resources;

    /** For each block of 16 rows, the horizon of its latest version. */
    final PagedArray blockHorizons;

    /** For each section of blocks, the maximum of {@link #blockHorizons}. It is 0 beyond the end. */
    private final LongArrayList sectionHorizons = new LongArrayList();

    /** The source partition of each row. It stays unallocated while all are 0, as in a table that is not partitioned. */
    private final PackedArray partitions;

    private final RowSet deletedRows = new RowSet();

    /** The rows that the batch has deleted by their keys, and not with their partitions. */
    private final RowSet freedRows = new RowSet();

    /** The rows whose only write in the batch has changed no column that the key graph reads. */
    private final RowSet valueUpdates = new RowSet();

    /** The writes that are not applied yet, in order. */
    private final List<WriteGroup> queuedGroups = new ArrayList<>();

    private int queuedWriteCount;
    private boolean hasNumberedWrites;

    StoredTable(Region region, Table table, StoreResources resources) {
        this.table = table;
        this.resources = resources;
        PagedMemory memory = region.getMemory();
        index = resources.getRegions().getIndex(region);
        index.bindTable(table);
        sliceSets = memory.createPackedArray();
        layoutHistory = new LayoutHistory(memory);
        blockHorizons = memory.createArray();
        int blockLimit = Math.ceilDiv(index.getIdLimit(), 1 << BLOCK_SHIFT);
        for (int block = blockHorizons.findLongAbove(0, blockLimit, 0);
                block < blockLimit;
                block = blockHorizons.findLongAbove(block + 1, blockLimit, 0)) {
            recordSectionHorizon(block, blockHorizons.getLong(block));
        }
        partitions = memory.createPackedArray();

        changes = new TableChanges(resources, index);
    }

    /** Declares that the writes to a table with a synthetic key already have their copy numbers. */
    void disableCopyNumbering() {
        hasNumberedWrites = true;
    }

    boolean numbersCopies() {
        return table.hasSyntheticKey() && !hasNumberedWrites;
    }

    int getRowLimit() {
        return index.getIdLimit();
    }

    int getSet(int row) {
        return sliceSets.getInt(row);
    }

    byte[] readImage(int row) {
        return resources.getImages().readImage(index.getAddress(row));
    }

    /** Switches to {@code next}. If its layout differs, reads convert the images as {@link LayoutHistory} describes. */
    void bindTable(Table next) {
        layoutHistory.recordChange(table, next, resources.getPosition().horizon() + 1);
        index.bindTable(next);

        table = next;
    }

    void loadRows(int partition, List<byte[]> images) {
        if (numbersCopies()) {
            loadCopies(partition, images);
            return;
        }
        int firstRow = index.loadRows(images);
        if (partition != 0) {
            synchronized (partitions) {
                IntStream.range(firstRow, firstRow + images.size()).forEach(row -> setPartition(row, partition));
            }
        }
    }

    /** The number of a copy depends on the earlier rows, so each is indexed at once. */
    private synchronized void loadCopies(int partition, List<byte[]> images) {
        writeCopies(images.stream()
                .map(image -> new WriteGroup.Write(partition, null, image))
                .toList());
        changes.clear();
    }

    void finishLoad() {
        if (!numbersCopies()) {
            index.finishLoad();
        }
    }

    private void writeCopies(List<WriteGroup.Write> writes) {
        CopyNumbering numbering = new CopyNumbering(this);
        WriteGroup.Comparer comparer = new WriteGroup.Comparer(
                table, index, IntStream.range(0, table.columns().size()).toArray());
        for (WriteGroup.Write write : writes) {
            WriteGroup.Write numbered = numbering.numberWrite(write);
            comparer.compareWrites(List.of(numbered));
            applyWrite(numbered);
        }
    }

    /** Returns whether {@code partition} has {@code key} after the writes that have been applied. */
    boolean hasRow(int partition, byte[] key) {
        int row = index.findId(key);
        return row != KeyIndex.NOT_FOUND
                && index.getAddress(row) != ABSENT
                && !deletedRows.contains(row)
                && partitions.getInt(row) == partition;
    }

    private void setPartition(int row, int partition) {
        if (partitions.getInt(row) != partition) {
            partitions.setInt(row, partition);
        }
    }

    WriteGroup.Write queueWrite(int partition, byte @Nullable [] deletedKey, byte @Nullable [] image) {
        if (queuedWriteCount++ % Prefetcher.GROUP_SIZE == 0) {
            queuedGroups.add(new WriteGroup());
        }
        queuedGroups.getLast().writes.add(new WriteGroup.Write(partition, deletedKey, image));
        return queuedGroups.getLast().writes.getLast();
    }

    /** Returns the queued writes that can be compared before any is applied. The key of a copy depends on the earlier writes. */
    List<WriteGroup> getComparableGroups() {
        return numbersCopies() ? List.of() : queuedGroups;
    }

    int getQueuedWriteCount() {
        return queuedWriteCount;
    }

    /** {@code linkedColumns} are those that the key graph reads. */
    void applyQueuedWrites(int[] linkedColumns, Prefetcher prefetcher) {
        if (numbersCopies()) {
            queuedGroups.forEach(group -> writeCopies(group.writes));
        } else {
            applyKeyedWrites(linkedColumns, prefetcher);
        }
        queuedWriteCount = 0;
        queuedGroups.clear();
    }

    private void applyKeyedWrites(int[] linkedColumns, Prefetcher prefetcher) {
        compareGroups(queuedGroups, linkedColumns);
        for (WriteGroup group : queuedGroups) {
            int[] rows = new int[group.writes.size()];
            Arrays.setAll(rows, offset -> group.writes.get(offset).row);
            prefetcher.startAt(rows, 0, rows.length).followValues(sliceSets);
            for (WriteGroup.Write write : group.writes) {
                if (isComparisonObsolete(write)) {
                    new WriteGroup.Comparer(table, index, linkedColumns).compareWrites(List.of(write));
                }
                applyWrite(write);
            }
        }
    }

    private void compareGroups(List<WriteGroup> groups, int[] linkedColumns) {
        if (!groups.stream().allMatch(WriteGroup::isCompared)) {
            ParallelTasks.runTasks(
                    Math.ceilDiv(groups.size(), GROUPS_PER_TASK),
                    task -> groups.subList(
                                    task * GROUPS_PER_TASK, Math.min(groups.size(), (task + 1) * GROUPS_PER_TASK))
                            .forEach(group -> group.compareWrites(table, index, linkedColumns)));
        }
    }

    /** Upserts rows with distinct keys, which are not synthetic. No write may be queued. */
    void writeDistinctRows(int partition, List<byte[]> images, int[] linkedColumns) {
        WriteGroup[] groups = new WriteGroup[Math.ceilDiv(images.size(), Prefetcher.GROUP_SIZE)];
        ParallelTasks.runTasks(groups.length, task -> {
            WriteGroup group = new WriteGroup();
            int start = task * Prefetcher.GROUP_SIZE;
            for (byte[] image : images.subList(start, Math.min(images.size(), start + Prefetcher.GROUP_SIZE))) {
                group.writes.add(new WriteGroup.Write(partition, null, image));
            }
            group.compareWrites(table, index, linkedColumns);
            groups[task] = group;
        });
        List<RowWrite> writes = new ArrayList<>(images.size());
        for (WriteGroup group : groups) {
            for (WriteGroup.Write write : group.writes) {
                RowWrite version = recordUpsert(write, requireNonNull(write.image));
                if (version != null) {
                    writes.add(version);
                }
            }
        }
        index.writeImages(writes);
    }

    /** Returns whether an earlier write of the queue has changed the row of {@code write}. */
    private boolean isComparisonObsolete(WriteGroup.Write write) {
        return write.row == KeyIndex.NOT_FOUND
                ? index.findId(requireNonNull(write.key)) != KeyIndex.NOT_FOUND
                : index.getAddress(write.row) != write.comparedAddress;
    }

    private void applyWrite(WriteGroup.Write write) {
        if (write.image != null) {
            RowWrite version = recordUpsert(write, write.image);
            if (version != null) {
                index.writeImage(version.id(), version.image(), version.changedHorizon(), version.createdHorizon());
            }
        } else if (write.row != KeyIndex.NOT_FOUND && partitions.getInt(write.row) == write.partition) {
            deletedRows.add(write.row);
            freedRows.add(write.row);
        }
    }

    /** Does all that an upsert needs but storing the image, and returns the version to store, or null if there is none. */
    private @Nullable RowWrite recordUpsert(WriteGroup.Write write, byte[] image) {
        int row = write.row == KeyIndex.NOT_FOUND ? index.addId(requireNonNull(write.key)) : write.row;
        setPartition(row, write.partition);
        deletedRows.remove(row);
        boolean isReinserted = freedRows.contains(row);
        if (write.difference == WriteGroup.Difference.NONE && !(isReinserted && changes.rows.contains(row))) {
            return null;
        }
        changes.hasReinsertedRows |= isReinserted;
        if (write.difference == WriteGroup.Difference.VALUES && !changes.rows.contains(row)) {
            valueUpdates.add(row);
        } else {
            valueUpdates.remove(row);
        }
        long horizon = resources.getPosition().horizon() + 1;

        changes.recordRow(row, write.comparedAddress, getSet(row));
        if (blockHorizons.getLong(row >> BLOCK_SHIFT) != horizon) {
            blockHorizons.setLong(row >> BLOCK_SHIFT, horizon);
            recordSectionHorizon(row >> BLOCK_SHIFT, horizon);
        }
        return new RowWrite(
                row, image, horizon, write.comparedAddress == ABSENT || isReinserted ? horizon : write.createdHorizon);
    }

    private void recordSectionHorizon(int block, long horizon) {
        int section = block >> SECTION_SHIFT;
        while (sectionHorizons.size() <= section) {
            sectionHorizons.add(0);
        }
        sectionHorizons.set(section, Math.max(horizon, sectionHorizons.getLong(section)));
    }

    /** Returns the first block in [fromBlock, endBlock) with a version after {@code horizon}, which is not negative, or {@code endBlock}. */
    int findChangedBlock(int fromBlock, int endBlock, long horizon) {
        for (int section = fromBlock >> SECTION_SHIFT;
                section < sectionHorizons.size() && section << SECTION_SHIFT < endBlock;
                section++) {
            int end = Math.min(endBlock, (section + 1) << SECTION_SHIFT);
            if (sectionHorizons.getLong(section) > horizon) {
                int block = blockHorizons.findLongAbove(Math.max(fromBlock, section << SECTION_SHIFT), end, horizon);
                if (block < end) {
                    return block;
                }
            }
        }
        return endBlock;
    }

    /** Returns whether the batch's change of {@code row} is known to leave the key graph as it is. */
    boolean isValueUpdate(int row) {
        return valueUpdates.contains(row);
    }

    /** Ends the validity of {@link #isValueUpdate}, once the written rows are linked. */
    void clearValueUpdates() {
        valueUpdates.clear();
    }

    void deletePartitions(IntSet deletedPartitions) {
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
        freedRows.clear();
        deletedRows.drain(row -> {
            if (index.getAddress(row) != ABSENT) {
                changes.recordRow(row, index.getAddress(row), getSet(row));
                index.deleteRow(row);
                valueUpdates.remove(row);
            }
        });
    }
}
