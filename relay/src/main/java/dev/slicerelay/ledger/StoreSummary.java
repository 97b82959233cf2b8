package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.ParallelTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The key, hash and offices of each row of a store that is about to be rebuilt, and the keys that its last batches changed,
 * in a temporary file. {@link StoreComparison} compares it with the next store. Several threads may read it.
 */
public final class StoreSummary implements AutoCloseable {
    private static final int MAX_RECENT_ENTRY_COUNT = 250_000;

    private final Schema schema;
    private final Map<String, Integer> slotsById;
    private final SpillBuffer storage;
    private final List<Position> positions = new ArrayList<>();
    private final List<Block> rowBlocks = new ArrayList<>();
    private final List<SpillBuffer.Handle> batchBlocks = new ArrayList<>();

    /** The rows of one range of row ids. */
    record Block(int table, SpillBuffer.Handle handle) {}

    /** Receives a row. Consecutive rows with the same offices have the same {@code slots} instance. */
    @FunctionalInterface
    interface RowConsumer {
        void accept(byte[] key, long hash, BitSet slots);
    }

    /** Receives a row that a batch changed for {@code concerned}, and those of them that had it before. */
    @FunctionalInterface
    interface ChangeConsumer {
        void accept(int table, byte[] key, long horizon, BitSet concerned, BitSet holders);
    }

    /** Creates an empty summary that owns {@code storage}. */
    StoreSummary(Schema schema, Map<String, Integer> slotsById, SpillBuffer storage) {
        this.schema = schema;
        this.slotsById = slotsById;
        this.storage = storage;
    }

    /** Adds all rows, and the last batches of {@code window} back to {@code minHorizon} at most. The caller excludes the writer. */
    void writeStore(Slices slices, BatchWindow window, long minHorizon) {
        List<Runnable> tasks = new ArrayList<>(List.of(() -> writeBatches(slices, window, minHorizon)));
        for (int index = 0; index < schema.tables().size(); index++) {
            int table = index;
            IntStream.range(0, Math.ceilDiv(slices.getRowLimit(table), SliceView.RANGE_ROW_COUNT))
                    .forEach(range -> tasks.add(() -> writeRange(slices, table, range * SliceView.RANGE_ROW_COUNT)));
        }
        ParallelTasks.runTasks(tasks.size(), task -> tasks.get(task).run());
    }

    private void writeRange(Slices slices, int table, int firstRow) {
        ByteWriter output = new ByteWriter();
        int[] lastSet = {OfficeSets.EMPTY};
        RowHasher hasher = new RowHasher(
                slices.getImages(),
                schema.getTable(table),
                (row, _, hash) -> {
                    int set = slices.getSet(table, row);
                    output.writeBoolean(set != lastSet[0]);
                    if (set != lastSet[0]) {
                        writeSlots(copySlots(slices, set), output);
                    }
                    lastSet[0] = set;
                    output.writeFixedLong(hash);
                },
                output::writeBytes);
        int rowCount = Math.min(SliceView.RANGE_ROW_COUNT, slices.getRowLimit(table) - firstRow);
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            if (slices.getSet(table, row) != OfficeSets.EMPTY) {
                hasher.accept(row, slices.getAddress(table, row));
            }
        }
        hasher.flushRows();
        synchronized (storage) {
            rowBlocks.add(new Block(table, storage.writeBytes(output.toByteArray())));
        }
    }

    private void writeBatches(Slices slices, BatchWindow window, long minHorizon) {
        Batch batch = window.getHead();
        long entryCount = 0;
        while (true) {
            positions.addFirst(batch.getPosition());
            ChangeSet changes = batch.getChanges();
            Batch previous = window.findBatch(batch.getPosition().horizon() - 1);
            entryCount += changes.size();
            if (previous == null
                    || previous.getPosition().horizon() < minHorizon
                    || entryCount > MAX_RECENT_ENTRY_COUNT
                    || changes.getToggledSlots().length > 0) {
                return;
            }
            byte[] block = encodeChanges(slices, changes);
            synchronized (storage) {
                batchBlocks.addFirst(storage.writeBytes(block));
            }
            batch = previous;
        }
    }

    private byte[] encodeChanges(Slices slices, ChangeSet changes) {
        ByteWriter output = new ByteWriter();
        int entryCount = changes.findEntry(0, ChangeSet.packRow(schema.tables().size(), 0));
        for (int first = 0; first < entryCount; first += ChangeSet.BLOCK_SIZE) {
            BitSet[] holders = changes.readOffices(ChangeSet.Side.BEFORE, first / ChangeSet.BLOCK_SIZE);
            BitSet[] concerned = changes.readOffices(ChangeSet.Side.AFTER, first / ChangeSet.BLOCK_SIZE);
            for (int index = 0; index < Math.min(ChangeSet.BLOCK_SIZE, entryCount - first); index++) {
                int table = changes.getTable(first + index);
                output.writeVarint(table);
                output.writeBytes(slices.readKey(table, changes.getRow(first + index)));
                concerned[index].or(holders[index]);
                writeSlots(concerned[index], output);
                writeSlots(holders[index], output);
            }
        }
        return output.toByteArray();
    }

    /** Returns the offices whose slices differ in a row that moves from {@code oldSlots} to {@code newSlots}. */
    static BitSet findConcerned(BitSet oldSlots, BitSet newSlots, boolean hasNewVersion) {
        BitSet concerned = (BitSet) newSlots.clone();
        if (hasNewVersion) {
            concerned.or(oldSlots);
        } else {
            concerned.xor(oldSlots);
        }
        return concerned;
    }

    static BitSet copySlots(Slices slices, int set) {
        long[] words = new long[Math.ceilDiv(slices.getSlotLimit(), Long.SIZE)];
        slices.getSets().copyWords(set, words);
        BitSet slots = BitSet.valueOf(words);
        slots.clear(slices.getSlotLimit(), Long.SIZE * words.length);
        return slots;
    }

    Schema getSchema() {
        return schema;
    }

    Map<String, Integer> getSlotsById() {
        return slotsById;
    }

    /** Returns the positions, in ascending order, whose slices the summary describes. */
    List<Position> getPositions() {
        return positions;
    }

    List<Block> getRowBlocks() {
        return rowBlocks;
    }

    /** Visits the rows of {@code block}. {@code slotMap} has the new slot for each old one, or a negative number. */
    void scanRows(Block block, int[] slotMap, RowConsumer consumer) {
        ByteReader input = readBlock(block.handle());
        BitSet slots = new BitSet();
        while (input.hasRemaining()) {
            slots = input.readBoolean() ? readSlots(input, slotMap) : slots;
            long hash = input.readFixedLong();
            consumer.accept(input.readBytes(), hash, slots);
        }
    }

    /** Visits the changes of the batches in horizon order. */
    void scanChanges(int[] slotMap, ChangeConsumer consumer) {
        for (int index = 0; index < batchBlocks.size(); index++) {
            ByteReader input = readBlock(batchBlocks.get(index));
            long horizon = positions.get(index + 1).horizon();
            while (input.hasRemaining()) {
                consumer.accept(
                        (int) input.readVarint(),
                        input.readBytes(),
                        horizon,
                        readSlots(input, slotMap),
                        readSlots(input, slotMap));
            }
        }
    }

    private ByteReader readBlock(SpillBuffer.Handle handle) {
        synchronized (storage) {
            return new ByteReader(storage.readBytes(handle));
        }
    }

    /** Writes the only slot, or else a bitmap. */
    private static void writeSlots(BitSet slots, ByteWriter output) {
        boolean isSingleton = slots.cardinality() == 1;
        output.writeBoolean(isSingleton);
        if (isSingleton) {
            output.writeVarint(slots.length() - 1L);
        } else {
            output.writeBytes(slots.toByteArray());
        }
    }

    private static BitSet readSlots(ByteReader input, int[] slotMap) {
        BitSet slots = new BitSet();
        IntConsumer addSlot = oldSlot -> {
            if (slotMap[oldSlot] >= 0) {
                slots.set(slotMap[oldSlot]);
            }
        };
        if (input.readBoolean()) {
            addSlot.accept((int) input.readVarint());
        } else {
            BitSet.valueOf(input.readBytes()).stream().forEach(addSlot);
        }
        return slots;
    }

    @Override
    public void close() {
        storage.close();
    }
}
