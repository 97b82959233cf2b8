package dev.slicerelay.closure;

import static dev.slicerelay.closure.ChangeSet.BLOCK_SIZE;

import dev.slicerelay.store.sets.SlotMasks;
import dev.slicerelay.store.sets.SlotWords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes one kind of {@link SlotMaps slot map} for consecutive blocks, and stores equal neighbors once. Not thread-safe. */
final class SlotMapWriter {
    /** Bounds the cost of reading a mask. */
    private static final int MAX_WIDE_GROUP_COUNT = 32;

    /** Transposing a matrix costs about as much as setting this many bits one by one. */
    private static final int MIN_TRANSPOSED_BIT_COUNT = 256;

    private final int slotLimit;
    private final int wordCount;
    private final LongArrayList output;
    private int previousOffset = SlotMaps.EMPTY;

    private long entries;
    private long commonMask;
    private long laterOfficeMask;
    private long officeChangeCount;

    /** Each group has its entries, whether it is wide, and a range of the non-zero words of its bitmap of slots. */
    private final long[] groupMasks = new long[BLOCK_SIZE];

    private final int[] groupBounds = new int[BLOCK_SIZE + 1];
    private int groupCount;
    private long wideGroups;
    private @Nullable SlotMasks addedMasks;
    private int[] wordIndexes = {};
    private long[] words = {};

    /**
     * Each word of slots that occurs gets a matrix, which ends up with the mask of each of those slots. This array has the
     * matrix's number plus 1 by the word's index. Matrices are zero between two maps.
     */
    private int[] matrixNumbers = {};

    private final IntArrayList usedWordIndexes = new IntArrayList();
    private long[] matrices = {};
    private long[] matrixSlots = {};
    private int[] matrixBitCounts = {};

    SlotMapWriter(int slotLimit, LongArrayList output) {
        this.slotLimit = slotLimit;
        this.output = output;
        wordCount = Math.ceilDiv(slotLimit, Long.SIZE);
    }

    /** Adds entries that concern all offices. */
    void addCommonEntries(long mask) {
        addEntriesOfLaterOffices(mask);
        if (slotLimit > 0) {
            entries |= mask;
            commonMask |= mask;
            officeChangeCount += (long) slotLimit * Long.bitCount(mask);
        }
    }

    /** Adds entries that would concern any office that is created later. */
    void addEntriesOfLaterOffices(long mask) {
        laterOfficeMask |= mask;
    }

    /** Adds entries that concern the same {@code slots}. */
    void addEntries(long mask, SlotWords slots) {
        if (slots.size() == 0) {
            return;
        }
        int start = groupBounds[groupCount];
        wordIndexes = IntArrays.grow(wordIndexes, start + slots.size());
        words = LongArrays.grow(words, start + slots.size());
        for (int rank = 0; rank < slots.size(); rank++) {
            wordIndexes[start + rank] = slots.getWordIndex(rank);
            words[start + rank] = slots.getWord(rank);
        }
        int slotCount = slots.countSlots();
        entries |= mask;
        officeChangeCount += (long) slotCount * Long.bitCount(mask);
        wideGroups |= slotCount > wordCount ? 1L << groupCount : 0;
        groupMasks[groupCount++] = mask;
        groupBounds[groupCount] = start + slots.size();
    }

    /** Adds further entries by slot, once for a map. {@code masks} must stay unchanged until {@link #finishMap}. */
    void addMasks(SlotMasks masks) {
        addedMasks = masks;
        long[] elements = masks.getMasks();
        long union = 0;
        int bitCount = 0;
        for (int index = masks.getSlots().size() * Long.SIZE - 1; index >= 0; index--) {
            union |= elements[index];
            bitCount += Long.bitCount(elements[index]);
        }
        entries |= union;
        officeChangeCount += bitCount;
    }

    /** Must follow the removal of the written maps from the output. */
    void forgetPreviousMap() {
        previousOffset = SlotMaps.EMPTY;
    }

    /** Returns the sum of the offices of each entry that has been added since {@link #finishMap}. */
    long getOfficeChangeCount() {
        return officeChangeCount;
    }

    /** Writes the added entries, and returns the offset of their map. */
    int finishMap() {
        if ((entries | laterOfficeMask) == 0) {
            addedMasks = null;
            return SlotMaps.EMPTY;
        }
        if (!savesSpaceWithWideGroups()) {
            wideGroups = 0;
        }
        int offset = output.size();
        int slotCount = assignMatrices(~wideGroups);
        output.add(entries);
        output.add(commonMask);
        output.add(((long) slotCount << 32) | Long.bitCount(wideGroups));
        output.add(laterOfficeMask);
        writeWideGroups();
        fillMatrices();
        writeListedMasks(slotCount);
        releaseMatrices();
        entries = 0;
        commonMask = 0;
        laterOfficeMask = 0;
        officeChangeCount = 0;
        groupCount = 0;
        wideGroups = 0;
        addedMasks = null;
        int length = output.size() - offset;
        long[] elements = output.elements();
        if (previousOffset != SlotMaps.EMPTY
                && Arrays.equals(
                        elements, previousOffset, previousOffset + length, elements, offset, offset + length)) {
            output.size(offset);
        } else {
            previousOffset = offset;
        }
        return previousOffset;
    }

    private boolean savesSpaceWithWideGroups() {
        int wideCount = Long.bitCount(wideGroups);
        if (wideCount == 0 || wideCount > MAX_WIDE_GROUP_COUNT) {
            return false;
        }
        long[] union = new long[wordCount];
        for (long groups = wideGroups; groups != 0; groups &= groups - 1) {
            int group = Long.numberOfTrailingZeros(groups);
            for (int index = groupBounds[group]; index < groupBounds[group + 1]; index++) {
                union[wordIndexes[index]] |= words[index];
            }
        }
        int slotCount = 0;
        for (long word : union) {
            slotCount += Long.bitCount(word);
        }
        return wideCount * (wordCount + 1L) < slotCount;
    }

    private void writeWideGroups() {
        int wideCount = Long.bitCount(wideGroups);
        int offset = output.size();
        output.size(offset + (1 + wordCount) * wideCount);
        long[] elements = output.elements();
        for (long groups = wideGroups; groups != 0; groups &= groups - 1) {
            int group = Long.numberOfTrailingZeros(groups);
            elements[offset] = groupMasks[group];
            for (int index = groupBounds[group]; index < groupBounds[group + 1]; index++) {
                elements[offset + (1 + wordIndexes[index]) * wideCount] = words[index];
            }
            offset++;
        }
    }

    /** Gives a matrix to each word of the {@code groups}, and returns the number of their offices. */
    private int assignMatrices(long groups) {
        matrixNumbers = IntArrays.grow(matrixNumbers, wordCount);
        for (int group = 0; group < groupCount; group++) {
            for (int index = groupBounds[group];
                    (groups >>> group & 1) != 0 && index < groupBounds[group + 1];
                    index++) {
                int matrix = findMatrix(wordIndexes[index]);
                matrixSlots[matrix] |= words[index];
                matrixBitCounts[matrix] += Long.bitCount(words[index]);
            }
        }
        for (int rank = 0; addedMasks != null && rank < addedMasks.getSlots().size(); rank++) {
            int matrix = findMatrix(addedMasks.getSlots().getWordIndex(rank));
            matrixSlots[matrix] |= addedMasks.getSlots().getWord(rank);
        }
        matrices = LongArrays.grow(matrices, usedWordIndexes.size() * Long.SIZE);
        int slotCount = 0;
        for (int matrix = 0; matrix < usedWordIndexes.size(); matrix++) {
            slotCount += Long.bitCount(matrixSlots[matrix]);
        }
        return slotCount;
    }

    private int findMatrix(int wordIndex) {
        if (matrixNumbers[wordIndex] == 0) {
            usedWordIndexes.add(wordIndex);
            matrixNumbers[wordIndex] = usedWordIndexes.size();
            matrixSlots = LongArrays.grow(matrixSlots, usedWordIndexes.size());
            matrixBitCounts = IntArrays.grow(matrixBitCounts, usedWordIndexes.size());
        }
        return matrixNumbers[wordIndex] - 1;
    }

    /** A dense matrix first gets a row for each entry, and is then transposed. */
    private void fillMatrices() {
        for (int group = 0; group < groupCount; group++) {
            long mask = groupMasks[group];
            for (int index = groupBounds[group];
                    (wideGroups >>> group & 1) == 0 && index < groupBounds[group + 1];
                    index++) {
                int matrix = matrixNumbers[wordIndexes[index]] - 1;
                boolean isDense = matrixBitCounts[matrix] >= MIN_TRANSPOSED_BIT_COUNT;
                long value = isDense ? words[index] : mask;
                for (long rows = isDense ? mask : words[index]; rows != 0; rows &= rows - 1) {
                    matrices[matrix * Long.SIZE + Long.numberOfTrailingZeros(rows)] |= value;
                }
            }
        }
        for (int matrix = 0; matrix < usedWordIndexes.size(); matrix++) {
            if (matrixBitCounts[matrix] >= MIN_TRANSPOSED_BIT_COUNT) {
                SlotMasks.transposeMatrix(matrices, matrix * Long.SIZE);
            }
        }
        for (int rank = 0; addedMasks != null && rank < addedMasks.getSlots().size(); rank++) {
            int start = (matrixNumbers[addedMasks.getSlots().getWordIndex(rank)] - 1) * Long.SIZE;
            long[] masks = addedMasks.getMasks();
            for (int bit = 0; bit < Long.SIZE; bit++) {
                matrices[start + bit] |= masks[rank * Long.SIZE + bit];
            }
        }
    }

    /** Moves the masks from the matrices to the output. */
    private void writeListedMasks(int slotCount) {
        int index = output.size();
        int masks = index + SlotMaps.getIndexLength(slotLimit, slotCount);
        boolean hasDirectory = SlotMaps.hasDirectory(slotLimit, slotCount);
        output.size(masks + slotCount);
        long[] elements = output.elements();
        Arrays.sort(usedWordIndexes.elements(), 0, usedWordIndexes.size());
        int rank = 0;
        for (int used = 0; used < usedWordIndexes.size(); used++) {
            int wordIndex = usedWordIndexes.getInt(used);
            int matrix = matrixNumbers[wordIndex] - 1;
            long usedSlots = matrixSlots[matrix];
            if (hasDirectory) {
                elements[index + 2 * wordIndex] = createDirectoryWord(rank, (int) usedSlots);
                if (usedSlots >>> 32 != 0) {
                    elements[index + 2 * wordIndex + 1] =
                            createDirectoryWord(rank + Integer.bitCount((int) usedSlots), (int) (usedSlots >>> 32));
                }
            }
            for (long slots = usedSlots; slots != 0; slots &= slots - 1) {
                int bit = Long.numberOfTrailingZeros(slots);
                if (!hasDirectory) {
                    elements[index + rank / 2] |= (long) (wordIndex * Long.SIZE + bit) << (rank * Integer.SIZE);
                }
                elements[masks + rank++] = matrices[matrix * Long.SIZE + bit];
                matrices[matrix * Long.SIZE + bit] = 0;
            }
        }
    }

    private static long createDirectoryWord(int firstRank, int slots) {
        return slots == 0 ? 0 : ((long) firstRank << 32) | Integer.toUnsignedLong(slots);
    }

    private void releaseMatrices() {
        for (int matrix = 0; matrix < usedWordIndexes.size(); matrix++) {
            matrixNumbers[usedWordIndexes.getInt(matrix)] = 0;
            matrixSlots[matrix] = 0;
            matrixBitCounts[matrix] = 0;
        }
        usedWordIndexes.clear();
    }
}
