package dev.slicerelay.closure;

import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one batch: an entry for each row whose version or office set changed, ordered by {@link Slices#getTableId
 * table id} and row id.
 * Immutable and thread-safe. An absent row has the address {@link RowImages#ABSENT}, and a row with unchanged values has
 * equal addresses. An entry may change nothing if the batch is large or the store keeps unions.
 *
 * <p>Entries form blocks of 64. For each block, an office has three disjoint masks: the entries that it loses, those that it
 * gains, and those that it keeps in a new version. The masks do not refer to the store's office sets, which can therefore be
 * freed at the commit. They are stored as {@link SlotMaps}, and the rows under one list share theirs. Each field of a block's
 * entries is bit-packed relative to a line.
 */
public final class ChangeSet {
    public static final int BLOCK_SIZE = Long.SIZE;
    public static final ChangeSet EMPTY = new ChangeSet(
            new SlotMaps(SpillArray.EMPTY, 0), new long[0], 0, null, new int[0], Int2IntMaps.EMPTY_MAP, false);

    // A block's descriptor starts with the offset of each slot map.
    static final int LOSSES = 0;
    static final int GAINS = 1;
    static final int UPDATES = 2;
    static final int MAP_COUNT = 3;
    static final int FIELDS_OFFSET = 3;
    static final int OFFICE_CHANGE_COUNT = 4;
    static final int DESCRIPTOR_LENGTH = 5;

    static final int ROW_FIELD = 0;
    static final int OLD_ADDRESS_FIELD = 1;

    /** The exclusive or of the two addresses, which takes no space in a block of unchanged rows. */
    static final int ADDRESS_CHANGE_FIELD = 2;

    static final int FIELD_COUNT = 3;
    static final int SLOPE_BITS = Long.SIZE / FIELD_COUNT;
    static final long MAX_SLOPE = (1L << SLOPE_BITS) - 1;

    /** The flags of an entry in {@link #listEntries}. */
    static final int HAD_ROW = 1;

    static final int HAS_ROW = 2;

    /** Listing the entries of all offices costs as much as reading the masks of one in this many. */
    private static final int SLOTS_PER_MASK_LISTING = 16;

    /** The store's budget of native memory is up to this many times that of a ledger's batches. */
    private static final int SPILLED_SIZE_DIVISOR = 4;

    private final SpillArray words;
    private final long[] descriptors;
    private final int size;
    private final SlotMaps maps;

    /** A batch that is small for the fleet has none, and counts the bits of its masks. */
    private final @Nullable SlotSummary summary;

    private final int[] toggledSlots;
    private final Int2IntMap tableIndexesById;
    private final boolean mayHaveReinsertedRows;

    /** The current offices need it for a fraction of a second, and it is cheaper to rebuild than to keep through a collection. */
    private volatile @Nullable WeakReference<SlotEntries> slotEntries;

    /** The calls of {@link #listEntries} that have lacked {@link #slotEntries}. A race only shifts when those are built. */
    private int maskListingCount;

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
            SlotMaps maps,
            long[] descriptors,
            int size,
            @Nullable SlotSummary summary,
            int[] toggledSlots,
            Int2IntMap tableIndexesById,
            boolean mayHaveReinsertedRows) {
        this.mayHaveReinsertedRows = mayHaveReinsertedRows;
        this.maps = maps;
        words = maps.words();
        this.descriptors = descriptors;
        this.size = size;
        this.summary = summary;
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

    /** Returns the size on the heap, plus a fraction of the rest, which has a larger budget of its own. */
    public long getByteCount() {
        long spilledSize = words.getSpilledSize();
        return Long.BYTES * (words.size() - spilledSize + spilledSize / SPILLED_SIZE_DIVISOR + descriptors.length)
                + (summary == null ? 0 : summary.getByteCount());
    }

    /** Returns the slots of the offices that the batch created or deleted. The entries do not describe their change. */
    public int[] getToggledSlots() {
        return toggledSlots.clone();
    }

    /** Returns whether the two versions of an entry can have different creation horizons, because the batch has deleted and reused its key. */
    public boolean mayHaveReinsertedRows() {
        return mayHaveReinsertedRows;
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

    /** Returns the number of entries that change the office's slice. */
    public int countEntries(int slot) {
        return countEntries(LOSSES, slot) + countEntries(GAINS, slot) + countEntries(UPDATES, slot);
    }

    int countEntries(int kind, int slot) {
        if (summary != null) {
            return summary.countEntries(kind, slot);
        }
        int count = 0;
        for (int block = 0; block < getBlockCount(); block++) {
            count += Long.bitCount(getMask(kind, block, slot));
        }
        return count;
    }

    /**
     * Returns {@link #countEntries}. Unless that takes much longer, it also appends the entries to {@code entries}, in any order: each times
     * 4, plus 1 if the office has its row before the batch, plus 2 if it has it afterwards.
     */
    public int listEntries(int slot, IntArrayList entries) {
        SlotEntries listed = findSlotEntries();
        if (listed != null) {
            return listed.copyEntries(slot, entries);
        }
        if (summary != null) {
            return countEntries(slot);
        }
        int oldSize = entries.size();
        for (int block = 0; block < getBlockCount(); block++) {
            long updates = getMask(UPDATES, block, slot);
            long before = updates | getMask(LOSSES, block, slot);
            long after = updates | getMask(GAINS, block, slot);
            for (long mask = before | after; mask != 0; mask &= mask - 1) {
                int bit = Long.numberOfTrailingZeros(mask);
                entries.add(4 * (block * BLOCK_SIZE + bit)
                        + (int) ((before >>> bit) & 1)
                        + 2 * (int) ((after >>> bit) & 1));
            }
        }
        return entries.size() - oldSize;
    }

    private @Nullable SlotEntries findSlotEntries() {
        WeakReference<SlotEntries> reference = slotEntries;
        SlotEntries listed = reference == null ? null : reference.get();
        if (listed == null && size > 0 && ++maskListingCount > maps.slotLimit() / SLOTS_PER_MASK_LISTING) {
            maskListingCount = 0;
            if (SlotEntries.canList(this)) {
                listed = new SlotEntries(this);
                slotEntries = new WeakReference<>(listed);
            }
        }
        return listed;
    }

    /** Returns false only if no entry changes the office's slice, in constant time. */
    boolean mayHaveEntries(int slot) {
        return summary == null || countEntries(slot) > 0;
    }

    /** Returns the slots of the offices whose slices the entries change. */
    public BitSet findAffectedSlots() {
        if (summary != null) {
            return summary.findAffectedSlots();
        }
        long[] bitmap = new long[Math.ceilDiv(maps.slotLimit(), Long.SIZE)];
        for (int index = 0; index < getBlockCount() * MAP_COUNT; index++) {
            if (maps.addSlots(getMap(index % MAP_COUNT, index / MAP_COUNT), bitmap)) {
                BitSet allSlots = new BitSet();
                allSlots.set(0, maps.slotLimit());
                return allSlots;
            }
        }
        return BitSet.valueOf(bitmap);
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
        return getMask(getMoveKind(side), block, slot) | getMask(UPDATES, block, slot);
    }

    long getMask(int kind, int block, int slot) {
        return summary == null || summary.mayHaveMask(kind, block, slot) ? maps.getMask(getMap(kind, block), slot) : 0;
    }

    void scanMasks(int kind, int block, MaskConsumer consumer) {
        maps.scanMasks(getMap(kind, block), -1L, consumer);
    }

    /** Returns the union of {@link #getMask(Side, int, int)} over all offices. */
    public long getEntries(Side side, int block) {
        return getMovedEntries(side, block) | maps.getEntries(getMap(UPDATES, block));
    }

    /** Returns the entries of {@code block} that some office has on {@code side} and not on the other. */
    public long getMovedEntries(Side side, int block) {
        return maps.getEntries(getMap(getMoveKind(side), block));
    }

    /** Returns the entries that are in {@link #getMask(Side, int, int)} of all offices, because their rows are for all offices. */
    public long getCommonEntries(Side side, int block) {
        return maps.getCommonEntries(getMap(getMoveKind(side), block)) | maps.getCommonEntries(getMap(UPDATES, block));
    }

    /** Returns the mask that an office with a slot from {@link #getSlotLimit} on would have had. */
    public long getEntriesOfLaterOffices(Side side, int block) {
        return maps.getEntriesOfLaterOffices(getMap(getMoveKind(side), block))
                | maps.getEntriesOfLaterOffices(getMap(UPDATES, block));
    }

    /** Returns the exclusive upper bound of the slots that have masks. */
    public int getSlotLimit() {
        return maps.slotLimit();
    }

    /** Visits the parts of {@code entries} in each office's mask. A slot may come several times, with disjoint masks. */
    public void scanMasks(Side side, int block, long entries, MaskConsumer consumer) {
        maps.scanMasks(getMap(getMoveKind(side), block), entries, consumer);
        maps.scanMasks(getMap(UPDATES, block), entries, consumer);
    }

    private static int getMoveKind(Side side) {
        return side == Side.BEFORE ? LOSSES : GAINS;
    }

    /** Visits the offices that gain or lose any of {@code entries}. A slot may come several times, with disjoint masks. */
    public void scanMoves(int block, long entries, MaskConsumer consumer) {
        maps.scanMasks(getMap(LOSSES, block), entries, consumer);
        maps.scanMasks(getMap(GAINS, block), entries, consumer);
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

    SlotMaps getMaps() {
        return maps;
    }

    long getMap(int kind, int block) {
        return descriptors[block * DESCRIPTOR_LENGTH + kind];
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
