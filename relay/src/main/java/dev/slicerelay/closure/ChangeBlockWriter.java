package dev.slicerelay.closure;

import static dev.slicerelay.closure.ChangeSet.BLOCK_SIZE;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.sets.OfficeSets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Encodes consecutive blocks of a {@link ChangeSet}, for one thread. Offsets are relative until {@link #copyBlocks}. */
final class ChangeBlockWriter {
    private final OfficeSets sets;
    private final int slotLimit;
    private final Prefetcher prefetcher;
    private final LongArrayList output = new LongArrayList();
    private final LongArrayList descriptors = new LongArrayList();
    private final int[] entryCounts;

    private final long[][] fields = new long[ChangeSet.FIELD_COUNT][BLOCK_SIZE];

    /** What the masks depend on: each entry's old set, then each one's new set, then 1 for each with a new version. */
    private final int[] maskInputs = new int[3 * BLOCK_SIZE];

    private final int[] previousMaskInputs = new int[maskInputs.length];
    private int entryCount;

    private final long[] oldWords;
    private final long[] newWords;

    /** A 64 by 64 bit matrix for each word of a set. It has a row for each entry, and after its transposition for each slot. */
    private final long[] beforeMasks;

    private final long[] afterMasks;
    private int beforeOffset = -1;
    private int afterOffset = -1;

    ChangeBlockWriter(OfficeSets sets, int slotLimit, Prefetcher prefetcher) {
        this.sets = sets;
        this.slotLimit = slotLimit;
        this.prefetcher = prefetcher;
        entryCounts = new int[slotLimit];
        oldWords = new long[Math.ceilDiv(slotLimit, Long.SIZE)];
        newWords = new long[oldWords.length];
        beforeMasks = new long[oldWords.length * BLOCK_SIZE];
        afterMasks = new long[beforeMasks.length];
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
            computeMasks();
            beforeOffset = writeMasks(beforeMasks, beforeOffset);
            afterOffset = Arrays.equals(beforeMasks, afterMasks) ? beforeOffset : writeMasks(afterMasks, afterOffset);
            System.arraycopy(maskInputs, 0, previousMaskInputs, 0, maskInputs.length);
        }
        descriptors.add(beforeOffset);
        descriptors.add(afterOffset);
        descriptors.add(writeFields());
        descriptors.add(countOfficeChanges());
        Arrays.fill(maskInputs, OfficeSets.EMPTY);
        entryCount = 0;
    }

    /** Appends the blocks to {@code words}, describes them from {@code firstBlock} on, and adds each slot's entry count. */
    void copyBlocks(SpillArray words, long[] allDescriptors, int firstBlock, long[] allEntryCounts) {
        long offset = words.addAll(output);
        for (int index = 0; index < descriptors.size(); index++) {
            boolean isOffset = index % ChangeSet.DESCRIPTOR_LENGTH != ChangeSet.OFFICE_CHANGE_COUNT;
            allDescriptors[firstBlock * ChangeSet.DESCRIPTOR_LENGTH + index] =
                    descriptors.getLong(index) + (isOffset ? offset : 0);
        }
        for (int slot = 0; slot < slotLimit; slot++) {
            allEntryCounts[slot] += entryCounts[slot];
        }
    }

    private void computeMasks() {
        sets.prefetchSets(prefetcher.startAt(maskInputs, 0, 2 * BLOCK_SIZE));
        for (int entry = 0; entry < BLOCK_SIZE; entry++) {
            sets.copyWords(maskInputs[entry], oldWords);
            sets.copyWords(maskInputs[BLOCK_SIZE + entry], newWords);
            // Without a new version, an office that keeps the row sees no change.
            long sameVersion = maskInputs[2 * BLOCK_SIZE + entry] - 1L;
            for (int word = 0; word < oldWords.length; word++) {
                long unchanged = oldWords[word] & newWords[word] & sameVersion;
                beforeMasks[word * BLOCK_SIZE + entry] = oldWords[word] ^ unchanged;
                afterMasks[word * BLOCK_SIZE + entry] = newWords[word] ^ unchanged;
            }
        }
        for (int start = 0; start < beforeMasks.length; start += BLOCK_SIZE) {
            transposeMatrix(beforeMasks, start);
            transposeMatrix(afterMasks, start);
        }
    }

    /** Swaps the off-diagonal quadrants of the matrix at {@code start}, then those of each quadrant, and so on. */
    private static void transposeMatrix(long[] rows, int start) {
        long union = 0;
        for (int row = start; row < start + BLOCK_SIZE; row++) {
            union |= rows[row];
        }
        long lowColumns = 0xFFFF_FFFFL;
        for (int half = BLOCK_SIZE / 2; half > 0 && union != 0; half /= 2) {
            for (int pair = 0; pair < BLOCK_SIZE / 2; pair++) {
                int upper = start + pair + (pair & -half);
                long difference = ((rows[upper] >>> half) ^ rows[upper + half]) & lowColumns;
                rows[upper] ^= difference << half;
                rows[upper + half] ^= difference;
            }
            lowColumns ^= lowColumns << (half / 2);
        }
    }

    /** Returns the offset of a slot map of {@code masks}, which is {@code previousOffset} if that map is equal. */
    private int writeMasks(long[] masks, int previousOffset) {
        int offset = output.size();
        writeSlotMap(masks, slotLimit, output);
        long[] words = output.elements();
        int length = output.size() - offset;
        if (previousOffset >= 0
                && Arrays.equals(words, previousOffset, previousOffset + length, words, offset, offset + length)) {
            output.size(offset);
            return previousOffset;
        }
        return offset;
    }

    /** Appends the slot map of the first {@code slotLimit} elements of {@code values}. */
    static void writeSlotMap(long[] values, int slotLimit, LongArrayList output) {
        int offset = output.size();
        for (int firstSlot = 0; firstSlot < slotLimit; firstSlot += Integer.SIZE) {
            output.add(0);
        }
        for (int firstSlot = 0; firstSlot < slotLimit; firstSlot += Integer.SIZE) {
            long slots = 0;
            for (int slot = Math.min(slotLimit, firstSlot + Integer.SIZE) - 1; slot >= firstSlot; slot--) {
                slots = (slots << 1) | ((values[slot] | -values[slot]) >>> 63);
            }
            output.set(offset + firstSlot / Integer.SIZE, ((long) (output.size() - offset) << 32) | slots);
            for (; slots != 0; slots &= slots - 1) {
                output.add(values[firstSlot + Long.numberOfTrailingZeros(slots)]);
            }
        }
    }

    private int countOfficeChanges() {
        int total = 0;
        for (int slot = 0; slot < slotLimit; slot++) {
            int count = Long.bitCount(beforeMasks[slot] | afterMasks[slot]);
            entryCounts[slot] += count;
            total += count;
        }
        return total;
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
