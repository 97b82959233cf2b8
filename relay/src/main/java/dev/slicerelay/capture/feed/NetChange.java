package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ComparisonScanner;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a batch's change records, in bounded memory.
 *
 * <p>The order of records is not the order of versions: an application trigger that updates its row again is journaled
 * before the update that fired it. So each new image counts +1 and each old image -1. Intermediate versions cancel, which
 * leaves for each key at most the version before the batch (negative) and the version after it (positive).
 * Where records omit unchanged values, a {@link ColumnReducer} does that for each column.
 *
 * <p>Past the memory limit, further records go to a {@link RecordLog}. The counts and the images of the keys with several records
 * are partitioned into files by key, and each file is then reduced by itself, several at a time. Not thread-safe.
 */
final class NetChange implements Closeable {
    private static final int PARTITION_BITS = 8;
    private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
    private static final int MAX_DEPTH = 3;

    private static final int KEY_RANGE_BITS = 12;
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    /** Added to the count of an old image whose record frees its key. The lower half of the sum stays the net count. */
    private static final long FREED_KEY_COUNT = 1L << Integer.SIZE;

    private final List<Table> tables;
    private final Path spillDirectory;
    private final long memoryLimit;
    private final int depth;

    /** The tables that have a partial record in the batch. All partitions share it. */
    private final Set<Integer> partialTables;

    private final Object2LongLinkedOpenHashMap<TableBytes> counts = new Object2LongLinkedOpenHashMap<>();
    private final Int2ObjectOpenHashMap<RowReader> readers = new Int2ObjectOpenHashMap<>();
    private final List<SpillFile> partitions = new ArrayList<>();
    /** The keys that a record has freed, and that have a row again. */
    private final List<TableBytes> reusedKeys = new ArrayList<>();

    private final List<TableBytes> upsertedImages = new ArrayList<>();
    private final List<TablePatch> patches = new ArrayList<>();
    private final List<TableBytes> deletedKeys = new ArrayList<>();
    private final List<MultisetChange> multisetChanges = new ArrayList<>();
    private long memoryBytes;

    /** False only if records are missing, so that a key has two of {@link #upsertedImages}. */
    private boolean hasDistinctKeys = true;

    /** Only the whole batch has one, from when it has spilled. */
    private @Nullable RecordLog recordLog;

    /** In a table with a synthetic key, an image with a positive {@code count} of copies, or a key with a negative one. */
    @SuppressWarnings("ArrayRecordComponent")
    private record MultisetChange(int table, byte[] bytes, int count) {}

    private record TablePatch(int table, ColumnReducer.Patch patch) {}

    NetChange(List<Table> tables, Path spillDirectory, long memoryLimit) {
        this(tables, spillDirectory, memoryLimit, 0, ConcurrentHashMap.newKeySet());
    }

    private NetChange(
            List<Table> tables, Path spillDirectory, long memoryLimit, int depth, Set<Integer> partialTables) {
        this.partialTables = partialTables;
        this.tables = tables;
        this.spillDirectory = spillDirectory;
        this.memoryLimit = memoryLimit;
        this.depth = depth;
    }

    /**
     * Adds records. If the batch {@link #isSpilled}, calls may overlap.
     *
     * @param order the position of the records in the journal, which affects only speed
     */
    void addRecords(long order, List<RecordDecoder.ChangeRecord> records) throws IOException {
        for (RecordDecoder.ChangeRecord record : records) {
            if (record.isPartial()) {
                partialTables.add(record.leaf());
            }
        }
        int index = 0;
        for (; index < records.size() && recordLog == null; index++) {
            RecordDecoder.ChangeRecord record = records.get(index);
            if (record.oldImage() != null) {
                countImage(record.leaf(), record.oldImage(), getOldImageCount(record));
            }
            if (record.newImage() != null) {
                countImage(record.leaf(), record.newImage(), 1);
            }
            spillIfFull();
        }
        if (recordLog != null) {
            recordLog.addRecords(order, records.subList(index, records.size()));
        }
    }

    private long getOldImageCount(RecordDecoder.ChangeRecord record) {
        return record.freesKey() && !tables.get(record.leaf()).hasSyntheticKey() ? FREED_KEY_COUNT - 1 : -1;
    }

    /** Adds an entry of a {@link SpillFile}. */
    void addImage(int table, byte[] image, long count) throws IOException {
        if (isSpilled()) {
            spillEntry(table, image, count);
        } else {
            countImage(table, image, count);
            spillIfFull();
        }
    }

    private void countImage(int table, byte[] image, long count) {
        TableBytes row = new TableBytes(table, image);
        long previousCount = counts.addTo(row, count);
        if (previousCount == 0) {
            memoryBytes += image.length + ENTRY_OVERHEAD_BYTES;
        } else if (previousCount + count == 0) {
            counts.removeLong(row);
            memoryBytes -= image.length + ENTRY_OVERHEAD_BYTES;
        }
    }

    private void spillIfFull() throws IOException {
        if (memoryBytes > memoryLimit && depth < MAX_DEPTH) {
            spillCounts();
        }
    }

    boolean isSpilled() {
        return !partitions.isEmpty();
    }

    /** Any thread may call it. */
    private void partitionImages(List<RecordDecoder.ChangeRecord> records) throws IOException {
        Int2ObjectMap<SpillFile.EncodedEntries> entries = new Int2ObjectOpenHashMap<>();
        Int2ObjectMap<RowReader> ownReaders = new Int2ObjectOpenHashMap<>();
        for (RecordDecoder.ChangeRecord record : records) {
            for (int count = -1; count <= 1; count += 2) {
                byte[] image = count < 0 ? record.oldImage() : record.newImage();
                if (image != null) {
                    int partition =
                            computePartition(tables.get(record.leaf()), wrapImage(ownReaders, record.leaf(), image));
                    entries.computeIfAbsent(partition, (int _) -> new SpillFile.EncodedEntries())
                            .addEntry(record.leaf(), image, count < 0 ? getOldImageCount(record) : count);
                }
            }
        }

        for (Int2ObjectMap.Entry<SpillFile.EncodedEntries> entry : entries.int2ObjectEntrySet()) {
            partitions.get(entry.getIntKey()).appendEntries(entry.getValue());
        }
    }

    /**
     * Makes one call to {@code sink} for each changed row, and two for a reused key. The tables of this object are {@code relations}, no two of which share a key.
     *
     * @param triggerCounts gives for the index of a relation how often each of its images has been added
     */
    void emitChanges(RowSink sink, List<LeafRelation> relations, IntUnaryOperator triggerCounts) throws IOException {
        reduceCounts();
        emitDeletes(reusedKeys, sink, relations);
        emitUpserts(sink, relations);
        for (TablePatch change : patches) {
            LeafRelation relation = relations.get(change.table);
            sink.patchRow(relation.table(), relation.getPartition(), change.patch.image(), change.patch.keptColumns());
        }
        emitDeletes(deletedKeys, sink, relations);
        for (MultisetChange change : multisetChanges) {
            LeafRelation relation = relations.get(change.table);
            int copyCount = change.count / triggerCounts.applyAsInt(change.table);
            for (int count = copyCount; count > 0; count--) {
                sink.upsertRow(relation.table(), relation.getPartition(), change.bytes);
            }
            for (int count = copyCount; count < 0; count++) {
                sink.deleteRow(relation.table(), relation.getPartition(), change.bytes);
            }
        }
        if (recordLog != null) {
            recordLog.emitUpserts(sink, relations);
            recordLog.reduceDeletes();
        }
        emitPartitions(reduced -> reduced.emitChanges(sink, relations, triggerCounts));
        if (recordLog != null) {
            // A row that moves to another partition is upserted first, and so stays the same row.
            recordLog.emitDeletes(sink, relations);
        }
    }

    /** A partition of a spilled batch has ranges of neighboring keys, which the store can write together. */
    private void emitUpserts(RowSink sink, List<LeafRelation> relations) {
        if (depth == 0 || !hasDistinctKeys) {
            for (TableBytes image : upsertedImages) {
                LeafRelation relation = relations.get(image.table);
                sink.upsertRow(relation.table(), relation.getPartition(), image.bytes);
            }
            return;
        }
        Map<LeafRelation, List<byte[]>> imagesByRelation = new LinkedHashMap<>();
        for (TableBytes image : upsertedImages) {
            imagesByRelation
                    .computeIfAbsent(relations.get(image.table), _ -> new ArrayList<>())
                    .add(image.bytes);
        }
        imagesByRelation.forEach(
                (relation, images) -> sink.upsertDistinctRows(relation.table(), relation.getPartition(), images));
    }

    private static void emitDeletes(List<TableBytes> keys, RowSink sink, List<LeafRelation> relations) {
        for (TableBytes key : keys) {
            LeafRelation relation = relations.get(key.table);
            sink.deleteRow(relation.table(), relation.getPartition(), key.bytes);
        }
    }

    /** Other threads reduce the following partitions meanwhile, as far as they fit in the memory limit together. */
    private void emitPartitions(OrderedTasks.ResultConsumer<NetChange> consumer) throws IOException {
        try (OrderedTasks<NetChange> tasks = new OrderedTasks<>(
                memoryLimit,
                reduced -> {
                    try (reduced) {
                        consumer.acceptResult(reduced);
                    }
                },
                NetChange::close)) {
            for (SpillFile partition : partitions) {
                if (partition.getEntryCount() > 0) {
                    tasks.submitTask(
                            partition.getByteCount() + partition.getEntryCount() * ENTRY_OVERHEAD_BYTES,
                            () -> reducePartition(partition));
                }
            }
            tasks.finishTasks();
        }
    }

    private NetChange reducePartition(SpillFile partition) throws IOException {
        NetChange reduced = new NetChange(tables, spillDirectory, memoryLimit, depth + 1, partialTables);
        try (partition) {
            reduced.counts.ensureCapacity(
                    (int) Math.min(partition.getEntryCount(), memoryLimit / ENTRY_OVERHEAD_BYTES));
            partition.replayEntries(reduced);
            reduced.reduceCounts();
            return reduced;
        } catch (IOException e) {
            try {
                reduced.close();
            } catch (IOException closeFailure) {
                e.addSuppressed(closeFailure);
            }
            throw e;
        }
    }

    /** Does the part of {@link #emitChanges} that needs no sink and no file. No image may be added afterwards. */
    void reduceCounts() {
        Set<TableBytes> upsertedKeys = new ObjectOpenHashSet<>(counts.size());
        List<TableBytes> oldKeys = new ArrayList<>();
        Set<TableBytes> freedKeys = new ObjectLinkedOpenHashSet<>(0);
        Map<TableBytes, ColumnReducer> reducersByKey = new LinkedHashMap<>(0);
        counts.object2LongEntrySet().fastForEach(entry -> {
            TableBytes row = entry.getKey();
            int netCount = (int) entry.getLongValue();

            if (tables.get(row.table).hasSyntheticKey()) {
                multisetChanges.add(
                        new MultisetChange(row.table, netCount > 0 ? row.bytes : extractKey(row).bytes, netCount));
                return;
            }
            TableBytes key = extractKey(row);
            if (netCount != entry.getLongValue()) {
                freedKeys.add(key);
            }
            if (!partialTables.isEmpty() && partialTables.contains(row.table)) {
                reducersByKey
                        .computeIfAbsent(key, _ -> new ColumnReducer(tables.get(row.table)))
                        .addImage(row.bytes, netCount);
            } else if (netCount > 0) {
                hasDistinctKeys &= upsertedKeys.add(key);
                upsertedImages.add(row);
            } else if (netCount < 0) {
                oldKeys.add(key);
            }
        });
        reducersByKey.forEach((key, reducer) -> {
            if (reducer.isDeleted()) {
                oldKeys.add(key);
            } else {
                reducer.computePatch().ifPresent(patch -> {
                    upsertedKeys.add(key);
                    patches.add(new TablePatch(key.table, patch));
                });
            }
        });
        freedKeys.stream().filter(upsertedKeys::contains).forEach(reusedKeys::add);
        for (TableBytes key : oldKeys) {
            if (!upsertedKeys.contains(key)) {
                deletedKeys.add(key);
            }
        }
        counts.clear();
    }

    /** Moves the images so far, and all later ones, to files. */
    void spillCounts() throws IOException {
        while (partitions.size() < PARTITION_COUNT) {
            partitions.add(new SpillFile(spillDirectory));
        }
        if (depth == 0) {
            recordLog = new RecordLog(tables, spillDirectory, memoryLimit, this::partitionImages);
        }
        for (Object2LongMap.Entry<TableBytes> entry : counts.object2LongEntrySet()) {
            TableBytes row = entry.getKey();
            spillEntry(row.table, row.bytes, entry.getLongValue());
            if (recordLog != null) {
                recordLog.addReducedKey(row.table, wrapImage(readers, row.table, row.bytes));
            }
        }
        counts.clear();
    }

    private void spillEntry(int table, byte[] image, long count) throws IOException {
        partitions
                .get(computePartition(tables.get(table), wrapImage(readers, table, image)))
                .appendEntry(table, image, count);
    }

    /** The first level keeps neighboring numeric keys together, so that they are also neighbors in the store and in deliveries. */
    private int computePartition(Table table, Row row) {
        int column = table.keyColumns().getFirst();
        if (depth == 0 && table.keyColumns().size() == 1 && row.isLong(column)) {
            return Math.floorMod(Hashing.addLong(0, row.getLong(column) >> KEY_RANGE_BITS), PARTITION_COUNT);
        }
        return ComparisonScanner.computeBucket(table, row, (depth + 1) * PARTITION_BITS) % PARTITION_COUNT;
    }

    private TableBytes extractKey(TableBytes row) {
        return new TableBytes(
                row.table, RowWriter.encodeKey(tables.get(row.table), wrapImage(readers, row.table, row.bytes)));
    }

    private Row wrapImage(Int2ObjectMap<RowReader> readersByTable, int table, byte[] image) {
        return readersByTable
                .computeIfAbsent(
                        table, (int index) -> new RowReader(tables.get(index).columns()))
                .wrap(image);
    }

    @Override
    public void close() throws IOException {
        try (RecordLog _ = recordLog) {
            for (SpillFile partition : partitions) {
                partition.close();
            }
        }
    }

    /** An image or a key, compared by content. */
    private static final class TableBytes {
        private final int table;
        private final byte[] bytes;
        private final int hash;

        TableBytes(int table, byte[] bytes) {
            this.table = table;
            this.bytes = bytes;
            hash = (int) Hashing.addBytes(table, bytes, 0, bytes.length);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof TableBytes that
                    && hash == that.hash
                    && table == that.table
                    && Arrays.equals(bytes, that.bytes);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }
}
