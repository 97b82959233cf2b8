package dev.slicerelay.store.rows;

import static dev.slicerelay.store.blocks.PackedBlock.GROUP_SHIFT;
import static dev.slicerelay.store.blocks.PackedBlock.MAX_ROW_COUNT;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.LogAppender.Frame;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The <em>entry</em> of each id of a {@link KeyIndex}: flags and an address, or 0 for a free id. It also keeps the log's count of
 * live bytes.
 *
 * <p>A group of 64 ids has at most one block, and a list of the entries that the block does not imply. An unlisted id has a row in
 * the block, or is free if the block lacks it. So a packed row takes half a byte, and any other id 8 more.
 */
final class RowLocations {
    static final long HAS_ROW = 1L << 63;
    static final long KEY_ONLY = 1L << 62;
    static final long ADDRESS_MASK = (1L << 60) - 1;

    /** A group is packed again when this many of its rows have left its block or are new. */
    static final int STALE_ROW_COUNT = 8;

    /** The address, in a list, of a version in the group's block. */
    private static final long IN_BLOCK = Addresses.BLOCK_FLAG;

    // The longs of a group. The last one consists of three fields.
    private static final int GROUP_LENGTH = 4;
    private static final int BLOCK_ADDRESS = 0;
    private static final int PRESENT_ROWS = 1;
    private static final int LISTED_ROWS = 2;
    private static final int GROUP_INTS = 2 * GROUP_LENGTH;
    private static final int LIST_INT = 6;
    private static final int SIZES_INT = 7;

    /** The int at {@link #SIZES_INT} has the count of stale rows below the size of the block. */
    private static final int STALE_COUNT_BITS = 8;

    private final ImageLog log;
    private final PagedArray groups;
    private final BlockHeap lists;
    private final BlockAllocator allocator;

    /** The groups that should be packed, oldest first. */
    private final IntLinkedOpenHashSet staleGroups = new IntLinkedOpenHashSet(0);

    RowLocations(PagedMemory memory, ImageLog log) {
        this.log = log;
        groups = memory.createArray();
        lists = new BlockHeap(memory);
        allocator = lists.createAllocator();
    }

    private long getLong(int group, int field) {
        return groups.getLong((long) GROUP_LENGTH * group + field);
    }

    private void setLong(int group, int field, long value) {
        groups.setLong((long) GROUP_LENGTH * group + field, value);
    }

    private int getInt(int group, int field) {
        return groups.getInt((long) GROUP_INTS * group + field);
    }

    private void setInt(int group, int field, int value) {
        groups.setInt((long) GROUP_INTS * group + field, value);
    }

    long getEntry(int id) {
        int group = id >> GROUP_SHIFT;
        long bit = 1L << id;
        long listedRows = getLong(group, LISTED_ROWS);
        long entry = (listedRows & bit) != 0
                ? lists.getLong(getInt(group, LIST_INT), Long.bitCount(listedRows & (bit - 1)))
                : getImpliedEntry(group, bit);
        return Addresses.isInBlock(entry)
                ? entry | getLong(group, BLOCK_ADDRESS) | Addresses.getGroupOffset(id)
                : entry;
    }

    /** Writes the entries of the first {@code count} of {@code ids} to {@code entries}. It reads a group once for consecutive ids in it. */
    void copyEntries(int[] ids, int count, long[] entries) {
        int group = -1;
        long packedRows = 0;
        long packedEntry = 0;
        for (int index = 0; index < count; index++) {
            int id = ids[index];
            if (id >> GROUP_SHIFT != group) {
                group = id >> GROUP_SHIFT;
                packedRows = getLong(group, PRESENT_ROWS) & ~getLong(group, LISTED_ROWS);
                packedEntry = HAS_ROW | getBlockAddress(group);
            }
            entries[index] = (packedRows & (1L << id)) != 0 ? packedEntry | Addresses.getGroupOffset(id) : getEntry(id);
        }
    }

    private long getImpliedEntry(int group, long bit) {
        return (getLong(group, PRESENT_ROWS) & bit) != 0 ? HAS_ROW | IN_BLOCK : 0;
    }

    /** Ends a chain of ids at their entries. */
    void prefetchEntries(Prefetcher ids) {
        lists.prefetchBlocks(ids.followRecords(groups, GROUP_SHIFT, GROUP_INTS, LIST_INT), 0, 1);
    }

    /** Changes an entry. Its address is the same as before, or 0, or in the group's block, or that of a record that counts as live. */
    void setEntry(int id, long entry) {
        long oldAddress = getEntry(id) & ADDRESS_MASK;
        if (oldAddress != (entry & ADDRESS_MASK)) {
            if (isRecord(oldAddress)) {
                log.discardFrame(log.getFrame(oldAddress));
            } else {
                countStaleRow(id >> GROUP_SHIFT);
            }
        }
        storeEntry(id, entry);
    }

    static boolean isRecord(long address) {
        return address != 0 && !Addresses.isInBlock(address);
    }

    private static long toListedEntry(long entry) {
        return Addresses.isInBlock(entry) ? (entry & ~ADDRESS_MASK) | IN_BLOCK : entry;
    }

    private void storeEntry(int id, long entry) {
        int group = id >> GROUP_SHIFT;
        long bit = 1L << id;
        long listedRows = getLong(group, LISTED_ROWS);
        int index = Long.bitCount(listedRows & (bit - 1));
        long listedEntry = toListedEntry(entry);
        boolean needsListing = listedEntry != getImpliedEntry(group, bit);
        if (needsListing != ((listedRows & bit) != 0)) {
            resizeList(group, Long.bitCount(listedRows), index, needsListing ? 1 : -1);
            setLong(group, LISTED_ROWS, listedRows ^ bit);
        }
        if (needsListing) {
            lists.setLong(getInt(group, LIST_INT), index, listedEntry);
        }
    }

    /** Inserts an undefined element at {@code index} if {@code growth} is 1, and removes that element if it is -1. */
    private void resizeList(int group, int oldLength, int index, int growth) {
        int oldList = getInt(group, LIST_INT);
        int newLength = oldLength + growth;
        boolean isMoved = getListBytes(newLength) != getListBytes(oldLength);
        int newList = isMoved ? allocateList(newLength) : oldList;
        if (isMoved) {
            lists.copyLongs(oldList, 0, newList, 0, index);
        }
        int firstKept = growth > 0 ? index : index + 1;
        lists.copyLongs(oldList, firstKept, newList, firstKept + growth, oldLength - firstKept);
        if (isMoved) {
            freeList(oldList, oldLength);
            setInt(group, LIST_INT, newList);
        }
    }

    /** Few sizes keep the free lists short while all groups of a table grow together. */
    private static int getListBytes(int length) {
        return length == 0 ? 0 : Long.BYTES * Integer.highestOneBit(2 * length - 1);
    }

    private int allocateList(int length) {
        return length == 0 ? 0 : allocator.allocateBlock(getListBytes(length));
    }

    private void freeList(int list, int length) {
        if (length > 0) {
            allocator.freeBlock(list, getListBytes(length));
        }
    }

    private int getStaleCount(int group) {
        return getInt(group, SIZES_INT) & ((1 << STALE_COUNT_BITS) - 1);
    }

    private void countStaleRow(int group) {
        if (getStaleCount(group) < STALE_ROW_COUNT) {
            setInt(group, SIZES_INT, getInt(group, SIZES_INT) + 1);
        }
        if (getStaleCount(group) == STALE_ROW_COUNT) {
            staleGroups.add(group);
        }
    }

    /** Finds the stale groups of a restored index. */
    void findStaleGroups(int idLimit) {
        IntStream.range(0, Math.ceilDiv(idLimit, MAX_ROW_COUNT))
                .filter(group -> getStaleCount(group) == STALE_ROW_COUNT)
                .forEach(staleGroups::add);
    }

    /**
     * Removes and returns up to {@code maxCount} stale groups. The latest ones wait, because they may well change again, and so does
     * an incomplete last group, which its next row makes stale again.
     */
    int[] takeStaleGroups(int idLimit, int maxCount) {
        int completeGroupCount = idLimit >> GROUP_SHIFT;
        int count = Math.min(maxCount, staleGroups.size() - completeGroupCount / 128);
        if (count <= 0) {
            return IntArrays.EMPTY_ARRAY;
        }
        int[] taken = IntStream.generate(staleGroups::removeFirstInt)
                .limit(count)
                .filter(group -> group < completeGroupCount)
                .toArray();
        for (int group : taken) {
            setInt(group, SIZES_INT, getInt(group, SIZES_INT) - getStaleCount(group));
        }
        return taken;
    }

    /** Returns the groups whose block has a version that no id refers to. */
    IntStream listGroupsWithDeadRows(int idLimit) {
        return IntStream.range(0, Math.ceilDiv(idLimit, MAX_ROW_COUNT)).filter(group -> {
            long rows = getLong(group, PRESENT_ROWS) & getLong(group, LISTED_ROWS);
            while (rows != 0
                    && Addresses.isInBlock(getEntry((group << GROUP_SHIFT) + Long.numberOfTrailingZeros(rows)))) {
                rows &= rows - 1;
            }
            return rows != 0;
        });
    }

    long getBlockAddress(int group) {
        return getLong(group, BLOCK_ADDRESS);
    }

    /** Sets the block of a group in which no listed id refers to a block. */
    void loadBlock(int group, Frame block, long presentRows) {
        setLong(group, PRESENT_ROWS, presentRows);
        replaceBlock(group, block);
    }

    /** Gives an id outside the blocks its first record, which does not make its group stale. */
    void loadRecord(int id, Frame record) {
        log.addLiveFrame(record);
        storeEntry(id, HAS_ROW | record.address());
    }

    /** Replaces the group's block by {@code block}, which has the same rows, or by none. */
    void replaceBlock(int group, @Nullable Frame block) {
        if (getBlockAddress(group) != 0) {
            log.discardFrame(new Frame(getBlockAddress(group), getInt(group, SIZES_INT) >>> STALE_COUNT_BITS));
        }
        if (block != null) {
            log.addLiveFrame(block);
        }
        setLong(group, BLOCK_ADDRESS, block == null ? 0 : block.address());
        setInt(group, SIZES_INT, (block == null ? 0 : block.byteCount() << STALE_COUNT_BITS) | getStaleCount(group));
    }

    /** Points {@code id} to {@code copy} if it still points to {@code address}. */
    void replaceRecord(int id, long address, Frame copy) {
        long entry = getEntry(id);
        if ((entry & ADDRESS_MASK) == address) {
            log.addLiveFrame(copy);
            log.discardFrame(new Frame(address, copy.byteCount()));
            storeEntry(id, (entry & ~ADDRESS_MASK) | copy.address());
        }
    }

    /**
     * Replaces the group's block by one that was packed from an earlier state of the group. That block has every row that was in the
     * replaced one then, and no row has entered the replaced one since. A row that has changed meanwhile stays listed.
     *
     * @param block null if no row was packed
     * @param writtenRows the rows whose version in the new block is a new one
     * @param packedRecords by offset in the group, the record that the new block replaces, or null
     */
    void installBlock(
            int group, @Nullable Frame block, long presentRows, long writtenRows, @Nullable Frame[] packedRecords) {
        if (block != null
                && getLong(group, LISTED_ROWS) == 0
                && presentRows == (getLong(group, PRESENT_ROWS) | writtenRows)) {
            loadBlock(group, block, presentRows);
            return;
        }
        long[] entries = new long[MAX_ROW_COUNT];
        boolean isUsed = false;
        for (int offset = 0; offset < MAX_ROW_COUNT; offset++) {
            long entry = getEntry((group << GROUP_SHIFT) + offset);
            Frame record = packedRecords[offset];
            if (record != null && record.address() == (entry & ADDRESS_MASK)) {
                log.discardFrame(record);
                entry |= IN_BLOCK;
            }
            if (((writtenRows >>> offset) & 1) != 0) {
                entry = (entry & ~KEY_ONLY) | HAS_ROW | IN_BLOCK;
            }
            entries[offset] = toListedEntry(entry);
            isUsed |= Addresses.isInBlock(entry);
        }
        replaceBlock(group, isUsed ? block : null);
        storeGroup(group, isUsed ? presentRows : 0, entries);
    }

    /** Frees all ids of a group. */
    void discardGroup(int group) {
        for (long rows = getLong(group, LISTED_ROWS); rows != 0; rows &= rows - 1) {
            long address = getEntry((group << GROUP_SHIFT) + Long.numberOfTrailingZeros(rows)) & ADDRESS_MASK;
            if (isRecord(address)) {
                log.discardFrame(log.getFrame(address));
            }
        }
        replaceBlock(group, null);
        storeGroup(group, 0, new long[MAX_ROW_COUNT]);
    }

    /** Overwrites {@code entries}, which have the form of listed ones. */
    private void storeGroup(int group, long presentRows, long[] entries) {
        freeList(getInt(group, LIST_INT), Long.bitCount(getLong(group, LISTED_ROWS)));
        setLong(group, PRESENT_ROWS, presentRows);
        long listedRows = 0;
        int length = 0;
        for (int offset = 0; offset < MAX_ROW_COUNT; offset++) {
            if (entries[offset] != (((presentRows >>> offset) & 1) != 0 ? HAS_ROW | IN_BLOCK : 0)) {
                listedRows |= 1L << offset;
                entries[length++] = entries[offset];
            }
        }
        int list = allocateList(length);
        for (int index = 0; index < length; index++) {
            lists.setLong(list, index, entries[index]);
        }
        setLong(group, LISTED_ROWS, listedRows);
        setInt(group, LIST_INT, list);
    }

    /** Must precede a checkpoint. */
    void flushAllocator() {
        lists.flushAllocators();
    }
}
