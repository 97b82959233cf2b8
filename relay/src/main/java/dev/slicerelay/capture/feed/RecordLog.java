package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.feed.RecordDecoder.ChangeRecord;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of a large batch in the order of the journal, in a temporary file. A record that is the only one of its key is that key's
 * net change, so it needs no reduction. Most records of a bulk statement are, and their order is about that of the stored rows
 * (journal/bulk-transactions.md). Only calls of {@link #addRecords} may overlap.
 */
final class RecordLog implements AutoCloseable {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int MAX_ROWS_PER_CALL = 1 << 16;
    private static final int MAX_BYTES_PER_CALL = 8 << 20;

    private static final int HAS_OLD_IMAGE = 1;
    private static final int HAS_NEW_IMAGE = 2;
    private static final int FREES_KEY = 4;

    private final List<Table> tables;
    private final long memoryLimit;
    private final RecordConsumer reduction;
    private final RepeatedKeyFilter filter;

    /** Its monitor guards it and {@link #blocks}. */
    private final SpillBuffer storage;

    private final List<Block> blocks = new ArrayList<>();

    /** Takes the records that need a reduction, on any thread. */
    @FunctionalInterface
    interface RecordConsumer {
        void acceptRecords(List<ChangeRecord> records) throws IOException;
    }

    /** Its records either all have a new image, or none has. */
    private record Block(long order, boolean hasUpserts, int recordCount, SpillBuffer.Handle data) {}

    /** By leaf, the new images or the deleted keys of a block's records that need no reduction. */
    private record BlockRows(Int2ObjectMap<List<byte[]>> rowsByLeaf, int byteCount) {}

    RecordLog(List<Table> tables, Path spillDirectory, long memoryLimit, RecordConsumer reduction) {
        this.tables = tables;
        this.memoryLimit = memoryLimit;
        this.reduction = reduction;
        filter = new RepeatedKeyFilter(memoryLimit / 2);
        storage = new SpillBuffer(spillDirectory, 0);
    }

    /** States that the reduction has an image of {@code leaf} with the key of {@code row}. */
    void addReducedKey(int leaf, Row row) {
        filter.addHashes(new long[] {hashKey(leaf, row)}, 1);
    }

    /** Adds records that follow those with a lower {@code order}, and those of earlier calls with the same. */
    void addRecords(long order, List<ChangeRecord> records) throws IOException {
        Int2ObjectMap<RowReader> readers = new Int2ObjectOpenHashMap<>();
        LongArrayList hashes = new LongArrayList(records.size());
        List<ChangeRecord> reduced = new ArrayList<>();
        OpenBlock upserts = new OpenBlock(order, true);
        OpenBlock deletes = new OpenBlock(order, false);
        for (ChangeRecord record : records) {
            byte[] image = record.newImage() == null ? record.oldImage() : record.newImage();
            if (image == null || Arrays.equals(record.oldImage(), record.newImage())) {
                continue;
            }
            if (tables.get(record.leaf()).hasSyntheticKey()) {
                reduced.add(record);
                continue;
            }
            hashes.add(hashKey(record.leaf(), wrapImage(readers, record.leaf(), image)));
            if (record.freesKey() && record.oldImage() != null && record.newImage() != null) {
                hashes.add(hashKey(record.leaf(), wrapImage(readers, record.leaf(), record.oldImage())));
                reduced.add(record);
                continue;
            }
            // A block would need several more copies of a very large row in memory.
            if (record.isPartial() || countBytes(record) > BLOCK_BYTES) {
                reduced.add(record);
                continue;
            }
            (record.newImage() == null ? deletes : upserts).addRecord(record, hashes.getLong(hashes.size() - 1));
        }
        upserts.storeBlock();
        deletes.storeBlock();
        filter.addHashes(hashes.elements(), hashes.size());
        reduction.acceptRecords(reduced);
    }

    private static long countBytes(ChangeRecord record) {
        return (record.oldImage() == null ? 0L : record.oldImage().length)
                + (record.newImage() == null ? 0 : record.newImage().length);
    }

    private long hashKey(int leaf, Row row) {
        long hash = leaf;
        List<Integer> keyColumns = tables.get(leaf).keyColumns();
        for (int index = 0; index < keyColumns.size(); index++) {
            int column = keyColumns.get(index);
            hash = row.isNull(column) || row.isLong(column)
                    ? Hashing.addLong(hash, row.getLong(column))
                    : Hashing.addBytes(hash, row.getArray(), row.getOffset(column), row.getLength(column));
        }
        return hash;
    }

    private Row wrapImage(Int2ObjectMap<RowReader> readers, int leaf, byte[] image) {
        return readers.computeIfAbsent(
                        leaf, (int index) -> new RowReader(tables.get(index).columns()))
                .wrap(image);
    }

    /** A block is the hashes of its records' keys, and then the records. The filter's cache misses overlap in a loop over the hashes. */
    private final class OpenBlock {
        private final long order;
        private final boolean hasUpserts;
        private final ByteWriter hashes = new ByteWriter();
        private final ByteWriter records = new ByteWriter();

        OpenBlock(long order, boolean hasUpserts) {
            this.order = order;
            this.hasUpserts = hasUpserts;
        }

        void addRecord(ChangeRecord record, long hash) {
            hashes.writeFixedLong(hash);
            records.writeVarint(record.leaf());
            records.writeByte((record.oldImage() == null ? 0 : HAS_OLD_IMAGE)
                    | (record.newImage() == null ? 0 : HAS_NEW_IMAGE)
                    | (record.freesKey() ? FREES_KEY : 0));
            if (record.oldImage() != null) {
                records.writeBytes(record.oldImage());
            }
            if (record.newImage() != null) {
                records.writeBytes(record.newImage());
            }
            if (records.size() >= BLOCK_BYTES) {
                storeBlock();
            }
        }

        void storeBlock() {
            if (hashes.size() > 0) {
                byte[] data = Arrays.copyOf(hashes.getArray(), hashes.size() + records.size());
                System.arraycopy(records.getArray(), 0, data, hashes.size(), records.size());
                synchronized (storage) {
                    blocks.add(new Block(order, hasUpserts, hashes.size() / Long.BYTES, storage.writeBytes(data)));
                }
                hashes.clear();
                records.clear();
            }
        }
    }

    /** Passes the new images that need no reduction to {@code sink}, and the other records with a new image to the reduction. */
    void emitUpserts(RowSink sink, List<LeafRelation> relations) throws IOException {
        Int2ObjectMap<List<byte[]>> pending = new Int2ObjectLinkedOpenHashMap<>();
        long[] rowAndByteCount = new long[2];
        Runnable flush = () -> {
            pending.forEach((leaf, images) -> sink.upsertDistinctRows(
                    relations.get(leaf).table(), relations.get(leaf).getPartition(), images));
            pending.clear();
            Arrays.fill(rowAndByteCount, 0);
        };
        readBlocks(true, true, block -> {
            block.rowsByLeaf.forEach((leaf, images) -> {
                pending.computeIfAbsent(leaf, _ -> new ArrayList<>()).addAll(images);
                rowAndByteCount[0] += images.size();
            });
            rowAndByteCount[1] += block.byteCount;
            if (rowAndByteCount[0] >= MAX_ROWS_PER_CALL
                    || rowAndByteCount[1] >= Math.min(MAX_BYTES_PER_CALL, memoryLimit / 4)) {
                flush.run();
            }
        });
        flush.run();
    }

    /** Passes the records without a new image that need a reduction to it. */
    void reduceDeletes() throws IOException {
        readBlocks(false, true, _ -> {});
    }

    /** Passes the other deletes to {@code sink}. */
    void emitDeletes(RowSink sink, List<LeafRelation> relations) throws IOException {
        readBlocks(
                false,
                false,
                block -> block.rowsByLeaf.forEach((leaf, keys) -> keys.forEach(key -> sink.deleteRow(
                        relations.get(leaf).table(), relations.get(leaf).getPartition(), key))));
    }

    /** Other threads decode the following blocks while {@code consumer} runs. */
    private void readBlocks(
            boolean hasUpserts, boolean reducesRepeated, OrderedTasks.ResultConsumer<BlockRows> consumer)
            throws IOException {
        blocks.sort(Comparator.comparingLong(Block::order));
        try (OrderedTasks<BlockRows> tasks = new OrderedTasks<>(memoryLimit / 8, consumer, _ -> {})) {
            for (Block block : blocks) {
                if (block.hasUpserts == hasUpserts) {
                    tasks.submitTask(block.data.length(), () -> decodeBlock(block, reducesRepeated));
                }
            }
            tasks.finishTasks();
        }
    }

    private BlockRows decodeBlock(Block block, boolean reducesRepeated) throws IOException {
        ByteReader input;
        synchronized (storage) {
            input = new ByteReader(storage.readBytes(block.data));
        }
        Int2ObjectMap<RowReader> readers = new Int2ObjectOpenHashMap<>();
        Int2ObjectMap<List<byte[]>> rowsByLeaf = new Int2ObjectLinkedOpenHashMap<>();
        List<ChangeRecord> reduced = new ArrayList<>();
        long[] hashes = new long[block.recordCount];
        Arrays.setAll(hashes, _ -> input.readFixedLong());
        for (boolean isRepeated : filter.findRepeated(hashes)) {
            int leaf = (int) input.readVarint();
            int flags = input.readByte();
            if (isRepeated) {
                reduced.add(new ChangeRecord(
                        leaf,
                        readImage(input, flags & HAS_OLD_IMAGE),
                        readImage(input, flags & HAS_NEW_IMAGE),
                        (flags & FREES_KEY) != 0));
                continue;
            }
            if (block.hasUpserts && (flags & HAS_OLD_IMAGE) != 0) {
                input.skip(input.readLength());
            }
            byte[] image = input.readBytes();
            rowsByLeaf
                    .computeIfAbsent(leaf, _ -> new ArrayList<>())
                    .add(
                            block.hasUpserts
                                    ? image
                                    : RowWriter.encodeKey(tables.get(leaf), wrapImage(readers, leaf, image)));
        }
        if (reducesRepeated) {
            reduction.acceptRecords(reduced);
        }
        return new BlockRows(rowsByLeaf, block.data.length());
    }

    private static byte @Nullable [] readImage(ByteReader input, int flag) {
        return flag == 0 ? null : input.readBytes();
    }

    @Override
    public void close() {
        storage.close();
    }
}
