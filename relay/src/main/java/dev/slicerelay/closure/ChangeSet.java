package dev.slicerelay.closure;

import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.util.BitSet;

/**
 * The net effect of one batch: an entry for each row whose version or office set changed, ordered by {@link Slices#getTableId
 * table id} and row id.
 * Immutable and thread-safe. An absent row has the address {@link RowImages#ABSENT}, and a row with unchanged values has
 * equal addresses.
 *
 * <p>Entries form blocks of 64. For each block, an office has two masks of the entries that change its slice: those that it
 * has before the batch, and those that it has after it. An entry in both masks is an update. The masks do not refer to the
 * store's office sets, which can therefore be freed at the commit.
 *
 * <p>The masks of one block and side form a <em>slot map</em>: a word for each 32 slots, with their bitmap in its low half
 * and the relative offset of their values in its high half, followed by the non-zero values. Equal neighboring maps are
 * stored once, so the rows under one list share theirs. Each field of a block's entries is bit-packed relative to a line.
 */
public final class ChangeSet {
    public static final int BLOCK_SIZE = Long.SIZE;
    public static final ChangeSet EMPTY =
            new ChangeSet(SpillArray.EMPTY, new long[0], 0, 0, 0, new int[0], Int2IntMaps.EMPTY_MAP);

    /** A block's descriptor starts with the offset of the slot map of each {@link Side}. */
    static final int FIELDS_OFFSET = 2;

    static final int OFFICE_CHANGE_COUNT = 3;
    static final int DESCRIPTOR_LENGTH = 4;

    static final int ROW_FIELD = 0;
    static final int OLD_ADDRESS_FIELD = 1;

    /** The exclusive or of the two addresses, which takes no space in a block of unchanged rows. */
    static final int ADDRESS_CHANGE_FIELD = 2;

    static final int FIELD_COUNT = 3;
    static final int SLOPE_BITS = Long.SIZE / FIELD_COUNT;
    static final long MAX_SLOPE = (1L << SLOPE_BITS) - 1;

    private final SpillArray words;
    private final long[] descriptors;
    private final int size;
    private final int slotLimit;
    private final long entryCountsOffset;
    private final int[] toggledSlots;
    private final Int2IntMap tableIndexesById;

    /** The state before or after the batch. */
    public enum Side {
        BEFORE,
        AFTER
    }

    /** Receives a row's versions as one office sees them: {@link RowImages#ABSENT} outside its slice. */
    @FunctionalInterface
    public interface RowChangeConsumer {
        void accept(int table, int row, long oldAddress, long newAddress);
    }

    /** Receives an office's non-zero mask. */
    @FunctionalInterface
    public interface MaskConsumer {
        void accept(int slot, long mask);
    }

    ChangeSet(
            SpillArray words,
            long[] descriptors,
            int size,
            int slotLimit,
            long entryCountsOffset,
            int[] toggledSlots,
            Int2IntMap tableIndexesById) {
        this.words = words;
        this.descriptors = descriptors;
        this.size = size;
        this.slotLimit = slotLimit;
        this.entryCountsOffset = entryCountsOffset;
        this.toggledSlots = toggledSlots;
        this.tableIndexesById = tableIndexesById;
    }

    /** Returns a number that has the order of entries. */
    public static long packRow(int tableId, int row) {
        return ((long) tableId << 32) | row;
    }

    public int size() {
        return size;
    }

    public int getBlockCount() {
        return descriptors.length / DESCRIPTOR_LENGTH;
    }

    public long getByteCount() {
        return Long.BYTES * (words.size() + descriptors.length);
    }

    /** Returns the slots of the offices that the batch created or deleted. The entries do not describe their change. */
    public int[] getToggledSlots() {
        return toggledSlots.clone();
    }

    /** Returns the {@link #packRow} of the entry's table and row. */
    public long getPackedRow(int entry) {
        return readField(entry, ROW_FIELD);
    }

    /** Returns the index of the entry's table in the definition of this batch. */
    public int getTable(int entry) {
        return getTableIndex(getTableId(entry));
    }

    int getTableIndex(int tableId) {
        return tableIndexesById.get(tableId);
    }

    public int getTableId(int entry) {
        return (int) (getPackedRow(entry) >>> 32);
    }

    public int getRow(int entry) {
        return (int) getPackedRow(entry);
    }

    public long getOldAddress(int entry) {
        return readField(entry, OLD_ADDRESS_FIELD);
    }

    public long getNewAddress(int entry) {
        return getOldAddress(entry) ^ readField(entry, ADDRESS_CHANGE_FIELD);
    }

    /**
     * Returns the first entry from {@code fromEntry} on whose packed row is at least {@code packedRow}, or the size. The
     * cost is logarithmic in the distance.
     */
    public int findEntry(int fromEntry, long packedRow) {
        int low = fromEntry;
        int high = fromEntry;
        for (long step = 1; high < size && getPackedRow(high) < packedRow; step *= 2) {
            low = high + 1;
            high = (int) Math.min(size, high + step);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getPackedRow(middle) < packedRow) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the number of entries that change the office's slice, in constant time. */
    public int countEntries(int slot) {
        return (int) readSlotValue(entryCountsOffset, slot);
    }

    /** Returns the number of changes to all offices' slices in the blocks that overlap [fromEntry, toEntry). */
    public long countOfficeChanges(int fromEntry, int toEntry) {
        long count = 0;
        for (int block = fromEntry / BLOCK_SIZE; block < Math.ceilDiv(toEntry, BLOCK_SIZE); block++) {
            count += descriptors[block * DESCRIPTOR_LENGTH + OFFICE_CHANGE_COUNT];
        }
        return count;
    }

    /** Returns the entries of {@code block} that change the office's slice, and that it has on {@code side}. */
    public long getMask(Side side, int block, int slot) {
        return readSlotValue(getMapOffset(side, block), slot);
    }

    /** Visits the non-zero results of {@link #getMask} in slot order. */
    public void scanMasks(Side side, int block, MaskConsumer consumer) {
        long mapOffset = getMapOffset(side, block);
        for (int firstSlot = 0; firstSlot < slotLimit; firstSlot += Integer.SIZE) {
            long header = words.get(mapOffset + firstSlot / Integer.SIZE);
            long offset = mapOffset + (header >>> 32);
            for (int slots = (int) header; slots != 0; slots &= slots - 1) {
                consumer.accept(firstSlot + Integer.numberOfTrailingZeros(slots), words.get(offset++));
            }
        }
    }

    /** Returns the office's masks of the entries in [fromEntry, toEntry), with bit 0 for {@code fromEntry}. */
    public BitSet readSelection(Side side, int slot, int fromEntry, int toEntry) {
        int firstBlock = fromEntry / BLOCK_SIZE;
        long[] masks = new long[Math.ceilDiv(toEntry, BLOCK_SIZE) - firstBlock];
        for (int index = 0; index < masks.length; index++) {
            masks[index] = getMask(side, firstBlock + index, slot);
        }
        return BitSet.valueOf(masks).get(fromEntry % BLOCK_SIZE, toEntry - firstBlock * BLOCK_SIZE);
    }

    /** Visits the rows that change in the office's slice, by table and row id. */
    public void scanChanges(int slot, RowChangeConsumer consumer) {
        for (ChangeCursor cursor = new ChangeCursor(this, slot); cursor.hasEntry(); cursor.moveToNext()) {
            consumer.accept(cursor.getTable(), cursor.getRow(), cursor.getOldAddress(), cursor.getNewAddress());
        }
    }

    private long getMapOffset(Side side, int block) {
        return descriptors[block * DESCRIPTOR_LENGTH + (side == Side.BEFORE ? 0 : 1)];
    }

    private long readSlotValue(long mapOffset, int slot) {
        if (slot < 0 || slot >= slotLimit) {
            return 0;
        }
        long header = words.get(mapOffset + slot / Integer.SIZE);
        int slots = (int) header;
        int bit = 1 << slot;
        return (slots & bit) == 0 ? 0 : words.get(mapOffset + (header >>> 32) + Integer.bitCount(slots & (bit - 1)));
    }

    /**
     * A block's fields start with a word that has 16 bits for each: its relative offset in the high byte, and its width in
     * bits in the low byte. The next word has the slope of each field's line. A field is the intercept of that line, followed
     * by the packed differences from it.
     */
    private long readField(int entry, int field) {
        long blockOffset = descriptors[entry / BLOCK_SIZE * DESCRIPTOR_LENGTH + FIELDS_OFFSET];
        int header = (int) (words.get(blockOffset) >>> (Short.SIZE * field));
        int width = header & 0xFF;
        long offset = blockOffset + ((header >>> Byte.SIZE) & 0xFF);
        long slope = (words.get(blockOffset + 1) >>> (SLOPE_BITS * field)) & MAX_SLOPE;
        long prediction = words.get(offset) + slope * (entry % BLOCK_SIZE);
        if (width == 0) {
            return prediction;
        }
        int bit = entry % BLOCK_SIZE * width;
        long value = words.get(offset + 1 + bit / Long.SIZE) >>> bit;
        if (bit % Long.SIZE + width > Long.SIZE) {
            value |= words.get(offset + 2 + bit / Long.SIZE) << -bit;
        }
        return prediction + (value & (-1L >>> -width));
    }
}
