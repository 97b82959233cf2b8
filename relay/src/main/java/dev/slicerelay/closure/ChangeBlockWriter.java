package dev.slicerelay.closure;

import static dev.slicerelay.closure.ChangeSet.BLOCK_SIZE;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.sets.BlockComparer;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetDelta;
import dev.slicerelay.store.sets.SlotWords;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes consecutive blocks of a {@link ChangeSet}, for one thread. Offsets are relative until {@link #copyBlocks}. */
final class ChangeBlockWriter {
    private static final int GROUP_TABLE_BITS = 7;
    private static final int MIN_SHARED_PAIR_COUNT = 16;

    private final OfficeSets sets;
    private final int slotLimit;
    private final SetDelta delta;
    private final Prefetcher prefetcher;
    private final LongArrayList output = new LongArrayList();
    private final LongArrayList descriptors = new LongArrayList();
    private final long[][] fields = new long[ChangeSet.FIELD_COUNT][BLOCK_SIZE];

    /** What the masks depend on: each entry's old set, then each one's new set, then 1 for each with a new version. */
    private final int[] maskInputs = new int[3 * BLOCK_SIZE];

    private final int[] previousMaskInputs = new int[maskInputs.length];
    private int entryCount;
    private @Nullable BlockComparer comparer;

    /** A hash table of the masks of the entries that have equal inputs. */
    private final long[] groupTable = new long[1 << GROUP_TABLE_BITS];

    private final SlotMapWriter losses;
    private final SlotMapWriter gains;
    private final SlotMapWriter updates;
    private final long[] descriptor = new long[ChangeSet.DESCRIPTOR_LENGTH];

    ChangeBlockWriter(OfficeSets sets, int slotLimit, SetDelta delta, Prefetcher prefetcher) {
        this.sets = sets;
        this.slotLimit = slotLimit;
        this.delta = delta;
        this.prefetcher = prefetcher;
        losses = new SlotMapWriter(slotLimit, output);
        gains = new SlotMapWriter(slotLimit, output);
        updates = new SlotMapWriter(slotLimit, output);
    }

    /** Lets {@code blockComparer} compare the unions, which suits a large batch. */
    void setComparer(BlockComparer blockComparer) {
        comparer = blockComparer;
    }

    void addEntry(long packedRow, long oldAddress, long newAddress, int oldSet, int newSet) {
        fields[ChangeSet.ROW_FIELD][entryCount] = packedRow;
        fields[ChangeSet.OLD_ADDRESS_FIELD][entryCount] = oldAddress;
        fields[ChangeSet.ADDRESS_CHANGE_FIELD][entryCount] = oldAddress ^ newAddress;
        maskInputs[entryCount] = oldSet;
        maskInputs[BLOCK_SIZE + entryCount] = newSet;
        maskInputs[2 * BLOCK_SIZE + entryCount] = oldAddress == newAddress ? 0 : 1;
        entryCount++;
    }

    void finishBlock() {
        if (descriptors.isEmpty() || !Arrays.equals(maskInputs, previousMaskInputs)) {
            addGroups();
            descriptor[ChangeSet.OFFICE_CHANGE_COUNT] =
                    losses.getOfficeChangeCount() + gains.getOfficeChangeCount() + updates.getOfficeChangeCount();
            descriptor[ChangeSet.LOSSES] = losses.finishMap();
            descriptor[ChangeSet.GAINS] = gains.finishMap();
            descriptor[ChangeSet.UPDATES] = updates.finishMap();
            System.arraycopy(maskInputs, 0, previousMaskInputs, 0, maskInputs.length);
        }
        descriptor[ChangeSet.FIELDS_OFFSET] = writeFields();
        descriptors.addElements(descriptors.size(), descriptor);
        Arrays.fill(maskInputs, OfficeSets.EMPTY);
        entryCount = 0;
    }

    /** Appends the blocks to {@code words}, describes them from {@code firstBlock} on, and empties the writer. Several writers may call it at once. */
    void copyBlocks(SpillArray words, long[] allDescriptors, int firstBlock) {
        long offset = words.addAll(output);
        for (int index = 0; index < descriptors.size(); index++) {
            long value = descriptors.getLong(index);
            boolean isOffset =
                    index % ChangeSet.DESCRIPTOR_LENGTH != ChangeSet.OFFICE_CHANGE_COUNT && value != SlotMaps.EMPTY;
            allDescriptors[firstBlock * ChangeSet.DESCRIPTOR_LENGTH + index] = value + (isOffset ? offset : 0);
        }
        output.clear();
        descriptors.clear();
        losses.forgetPreviousMap();
        gains.forgetPreviousMap();
        updates.forgetPreviousMap();
    }

    private void addGroups() {
        sets.prefetchSets(prefetcher.startAt(maskInputs, 0, 2 * BLOCK_SIZE));
        for (int entry = 0; entry < entryCount; entry++) {
            groupTable[findGroup(entry)] |= 1L << entry;
        }
        for (long remaining = -1L >>> -entryCount; remaining != 0; ) {
            int entry = Long.numberOfTrailingZeros(remaining);
            long mask = groupTable[findGroup(entry)];
            remaining &= ~mask;
            addGroup(mask, maskInputs[entry], maskInputs[BLOCK_SIZE + entry], maskInputs[2 * BLOCK_SIZE + entry] != 0);
        }
        Arrays.fill(groupTable, 0);
        if (comparer != null && comparer.hasPairs()) {
            comparer.finishBlock();
            losses.addMasks(comparer.getLosses());
            gains.addMasks(comparer.getGains());
        }
    }

    private int findGroup(int entry) {
        int index = ((31 * maskInputs[entry] + maskInputs[BLOCK_SIZE + entry]) * 0x9E3779B1) >>> -GROUP_TABLE_BITS;
        while (groupTable[index] != 0 && !hasEqualInputs(entry, Long.numberOfTrailingZeros(groupTable[index]))) {
            index = (index + 1) % groupTable.length;
        }
        return index;
    }

    private boolean hasEqualInputs(int entry, int other) {
        return maskInputs[entry] == maskInputs[other]
                && maskInputs[BLOCK_SIZE + entry] == maskInputs[BLOCK_SIZE + other]
                && maskInputs[2 * BLOCK_SIZE + entry] == maskInputs[2 * BLOCK_SIZE + other];
    }

    /** Without a new version, an office that keeps the row sees no change. */
    private void addGroup(long mask, int oldSet, int newSet, boolean hasNewVersion) {
        if (oldSet == OfficeSets.ALL && newSet == OfficeSets.ALL) {
            updates.addCommonEntries(hasNewVersion ? mask : 0);
        } else if (oldSet == OfficeSets.ALL) {
            addComplement(mask, newSet, losses, hasNewVersion);
        } else if (newSet == OfficeSets.ALL) {
            addComplement(mask, oldSet, gains, hasNewVersion);
        } else {
            if (oldSet != newSet) {
                addDifference(mask, oldSet, newSet);
            }
            if (hasNewVersion) {
                updates.addEntries(mask, delta.findKeptSlots(oldSet, newSet));
            }
        }
    }

    private void addDifference(long mask, int oldSet, int newSet) {
        // The offices of many entries with the same sets take less space as one group.
        if (comparer == null || Long.bitCount(mask) >= MIN_SHARED_PAIR_COUNT) {
            delta.compareSets(oldSet, newSet);
        } else if (comparer.deferComparison(mask, oldSet, newSet)) {
            return;
        }
        losses.addEntries(mask, delta.getLostSlots());
        gains.addEntries(mask, delta.getGainedSlots());
    }

    /** Adds entries that all offices outside {@code keptSet} gain or lose. */
    private void addComplement(long mask, int keptSet, SlotMapWriter moves, boolean hasNewVersion) {
        if (keptSet == OfficeSets.EMPTY) {
            moves.addCommonEntries(mask);
            return;
        }
        SlotWords keptSlots = delta.findKeptSlots(keptSet, keptSet);
        moves.addEntriesOfLaterOffices(mask);
        moves.addEntries(mask, keptSlots.computeComplement(slotLimit));
        if (hasNewVersion) {
            updates.addEntries(mask, keptSlots);
        }
    }

    private int writeFields() {
        int offset = output.size();
        output.add(0);
        output.add(0);
        long header = 0;
        long slopes = 0;
        for (int field = 0; field < fields.length; field++) {
            slopes |= subtractSlope(fields[field]) << (ChangeSet.SLOPE_BITS * field);
            long relativeOffset = (long) output.size() - offset;
            header |= ((relativeOffset << Byte.SIZE) | writeField(fields[field])) << (Short.SIZE * field);
        }
        output.set(offset, header);
        output.set(offset + 1, slopes);
        return offset;
    }

    /** Subtracts the values' mean increase and returns it. Row ids and addresses of neighbors usually grow evenly. */
    private long subtractSlope(long[] values) {
        long slope = (values[entryCount - 1] - values[0]) / Math.max(1, entryCount - 1);
        if (slope < 0 || slope > ChangeSet.MAX_SLOPE) {
            return 0;
        }
        for (int entry = 1; entry < entryCount; entry++) {
            values[entry] -= slope * entry;
        }
        return slope;
    }

    /** Writes the minimum and the packed differences from it, and returns their width in bits. */
    private int writeField(long[] values) {
        long minimum = values[0];
        long maximum = values[0];
        for (int entry = 1; entry < entryCount; entry++) {
            minimum = Math.min(minimum, values[entry]);
            maximum = Math.max(maximum, values[entry]);
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        output.add(minimum);
        long word = 0;
        int bitCount = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            long value = values[entry] - minimum;
            word |= value << bitCount;
            bitCount += width;
            if (bitCount >= Long.SIZE) {
                output.add(word);
                bitCount -= Long.SIZE;
                word = bitCount == 0 ? 0 : value >>> (width - bitCount);
            }
        }
        if (bitCount > 0) {
            output.add(word);
        }
        return width;
    }
}
