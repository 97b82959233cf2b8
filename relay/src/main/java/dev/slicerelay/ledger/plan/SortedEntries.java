package dev.slicerelay.ledger.plan;

import static dev.slicerelay.store.rows.RowImages.ABSENT;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.model.SortKeyEncoder;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Consecutive entries of one table in a change set, sorted by primary key. An <em>offset</em> counts from the first entry,
 * and a <em>rank</em> is a position in key order. Large rows and stubs have no rank. Immutable.
 *
 * <p>It has its own copy of the addresses, because a slow office's plan outlives the change set.
 */
final class SortedEntries {
    private static final int MAX_STORED_ROW_BYTES = 8 << 10;
    private static final int ENTRIES_PER_TASK = 16 * Prefetcher.GROUP_SIZE;

    /** By offset, the new version, or the last one of a deleted row. */
    private final long[] addresses;

    /** By offset, the version that an update replaces. */
    private final long[] oldAddresses;

    private final int[] rowIds;
    private final int[] offsetsByRank;
    private final int[] unrankedOffsets;

    /** Reads the keys of the entries in [fromEntry, toEntry), on all processors. */
    SortedEntries(ChangeSet changes, int fromEntry, int toEntry, Table table, RowImages images) {
        addresses = new long[toEntry - fromEntry];
        oldAddresses = new long[addresses.length];
        rowIds = new int[addresses.length];
        SortKeys keys = new SortKeys(table, images);
        ParallelTasks.runTasks(Math.ceilDiv(addresses.length, ENTRIES_PER_TASK), task -> {
            SortKeyEncoder encoder = new SortKeyEncoder(table);
            int taskEnd = Math.min(addresses.length, (task + 1) * ENTRIES_PER_TASK);
            for (int start = task * ENTRIES_PER_TASK; start < taskEnd; start += Prefetcher.GROUP_SIZE) {
                int end = Math.min(taskEnd, start + Prefetcher.GROUP_SIZE);
                copyAddresses(changes, fromEntry, start, end);
                keys.readKeys(start, end, encoder);
            }
        });
        offsetsByRank = keys.listOffsets(true);
        unrankedOffsets = offsetsByRank.length == addresses.length ? IntArrays.EMPTY_ARRAY : keys.listOffsets(false);
        IntArrays.mergeSort(offsetsByRank, keys::compareOffsets);
    }

    private void copyAddresses(ChangeSet changes, int fromEntry, int start, int end) {
        for (int offset = start; offset < end; offset++) {
            rowIds[offset] = (int) changes.getPackedRow(fromEntry + offset);
            long oldAddress = changes.getOldAddress(fromEntry + offset);
            long newAddress = changes.getNewAddress(fromEntry + offset);
            addresses[offset] = newAddress == ABSENT ? oldAddress : newAddress;
            oldAddresses[offset] = addresses[offset] == oldAddress ? ABSENT : oldAddress;
        }
    }

    int getRankCount() {
        return offsetsByRank.length;
    }

    long getAddress(int rank) {
        return addresses[offsetsByRank[rank]];
    }

    int getRowId(int rank) {
        return rowIds[offsetsByRank[rank]];
    }

    /** Returns {@link RowImages#ABSENT} unless the batch has updated the row. */
    long getOldAddress(int rank) {
        return oldAddresses[offsetsByRank[rank]];
    }

    /** Returns the first offset from {@code fromOffset} on that has no rank, or the number of entries. */
    int findUnrankedOffset(int fromOffset) {
        int index = Arrays.binarySearch(unrankedOffsets, fromOffset);
        if (index >= 0) {
            return fromOffset;
        }
        return ~index < unrankedOffsets.length ? unrankedOffsets[~index] : addresses.length;
    }

    /** Returns the ranks of {@code offsets}. */
    BitSet findRanks(BitSet offsets) {
        if (offsets.cardinality() == addresses.length) {
            return offsets.get(0, getRankCount());
        }
        long[] offsetWords = Arrays.copyOf(offsets.toLongArray(), Math.ceilDiv(addresses.length, Long.SIZE));
        long[] rankWords = new long[offsets.isEmpty() ? 0 : Math.ceilDiv(getRankCount(), Long.SIZE)];
        for (int index = 0; index < rankWords.length; index++) {
            rankWords[index] = gatherWord(offsetWords, index * Long.SIZE);
        }
        return BitSet.valueOf(rankWords);
    }

    private long gatherWord(long[] offsetWords, int firstRank) {
        long word = 0;
        for (int rank = Math.min(getRankCount(), firstRank + Long.SIZE) - 1; rank >= firstRank; rank--) {
            int offset = offsetsByRank[rank];
            word = (word << 1) | ((offsetWords[offset >>> 6] >>> offset) & 1);
        }
        return word;
    }

    /** The sort key of each offset. An entry that gets no rank has no suffix. */
    private final class SortKeys {
        private final Table table;
        private final RowImages images;
        private final long[] prefixes = new long[addresses.length];
        private final byte[][] suffixes = new byte[addresses.length][];

        SortKeys(Table table, RowImages images) {
            this.table = table;
            this.images = images;
        }

        void readKeys(int start, int end, SortKeyEncoder encoder) {
            images.prefetchImages(Arrays.copyOfRange(addresses, start, end));
            images.prefetchImages(Arrays.copyOfRange(oldAddresses, start, end));
            for (int offset = start; offset < end; offset++) {
                if (!isLarge(addresses[offset]) && !isLarge(oldAddresses[offset])) {
                    readKey(offset, encoder);
                }
            }
        }

        private boolean isLarge(long address) {
            return address != ABSENT && images.getStoredBytes(address) > MAX_STORED_ROW_BYTES;
        }

        private void readKey(int offset, SortKeyEncoder encoder) {
            byte[] image = images.readImage(addresses[offset]);
            if (!RowStub.needsStub(table, image)) {
                encoder.encodeImage(image);
                prefixes[offset] = encoder.getPrefix();
                suffixes[offset] = encoder.copySuffix();
            }
        }

        int[] listOffsets(boolean hasKey) {
            IntArrayList offsets = new IntArrayList(suffixes.length);
            for (int offset = 0; offset < suffixes.length; offset++) {
                if ((suffixes[offset] != null) == hasKey) {
                    offsets.add(offset);
                }
            }
            return offsets.toIntArray();
        }

        int compareOffsets(int first, int second) {
            return SortKeyEncoder.compareKeys(prefixes[first], suffixes[first], prefixes[second], suffixes[second]);
        }
    }
}
