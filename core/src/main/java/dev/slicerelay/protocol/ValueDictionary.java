package dev.slicerelay.protocol;

import static dev.slicerelay.protocol.StringFields.LONG_VIEW;

import java.util.Arrays;

/**
 * Numbers the distinct numbers or byte strings of one column, from 1 and in the order of their first occurrence. A search is bounded, so
 * a value whose hash collides with many others may get several numbers. Not thread-safe.
 */
final class ValueDictionary {
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int MAX_PROBE_COUNT = 8;

    private final char[] slots = new char[4 * ChunkCodec.MAX_ROW_COUNT + MAX_PROBE_COUNT];
    private int hashShift;
    private int entryCount;

    // These are indexed by entry number.
    private final long[] keys = new long[ChunkCodec.MAX_ROW_COUNT + 1];
    private final int[] starts = new int[ChunkCodec.MAX_ROW_COUNT + 1];
    private final int[] lengths = new int[ChunkCodec.MAX_ROW_COUNT + 1];

    /** Removes all entries. At most {@code maxEntryCount} may follow. */
    void clearEntries(int maxEntryCount) {
        int slotCount = Integer.highestOneBit(4 * maxEntryCount);
        hashShift = Long.numberOfLeadingZeros(slotCount) + 1;
        Arrays.fill(slots, 0, slotCount + MAX_PROBE_COUNT, (char) 0);
        entryCount = 0;
    }

    int getEntryCount() {
        return entryCount;
    }

    long getNumber(int entry) {
        return keys[entry];
    }

    int getStart(int entry) {
        return starts[entry];
    }

    int getLength(int entry) {
        return lengths[entry];
    }

    /** Returns the number of the entry for {@code value}, which it adds if it finds none. */
    int addNumber(long value) {
        int slot = (int) ((value * HASH_MULTIPLIER) >>> hashShift);
        for (int lastSlot = slot + MAX_PROBE_COUNT - 1; slots[slot] != 0 && slot < lastSlot; slot++) {
            if (keys[slots[slot]] == value) {
                return slots[slot];
            }
        }
        return addEntry(slot, value);
    }

    /** Returns the number of an equal entry, or else adds one and returns 0. Eight readable bytes must follow the string. */
    int addString(byte[] bytes, int start, int length) {
        long key = 0;
        int offset = start;
        for (; offset <= start + length - Long.BYTES; offset += Long.BYTES) {
            key = Long.rotateLeft((key ^ (long) LONG_VIEW.get(bytes, offset)) * HASH_MULTIPLIER, Integer.SIZE);
        }
        key ^= (long) LONG_VIEW.get(bytes, offset) & ~(-1L << (length * Byte.SIZE));
        int slot = (int) (((key + length) * HASH_MULTIPLIER) >>> hashShift);
        for (int lastSlot = slot + MAX_PROBE_COUNT - 1; slots[slot] != 0 && slot < lastSlot; slot++) {
            int entry = slots[slot];
            if (keys[entry] == key && lengths[entry] == length && hasEqualWords(bytes, starts[entry], start, length)) {
                return entry;
            }
        }
        int entry = addEntry(slot, key);
        starts[entry] = start;
        lengths[entry] = length;
        return 0;
    }

    /** Compares the whole words of two strings. If those and the keys are equal, then so are the remaining bytes. */
    private static boolean hasEqualWords(byte[] bytes, int firstStart, int secondStart, int length) {
        for (int offset = 0; offset <= length - Long.BYTES; offset += Long.BYTES) {
            if ((long) LONG_VIEW.get(bytes, firstStart + offset) != (long) LONG_VIEW.get(bytes, secondStart + offset)) {
                return false;
            }
        }
        return true;
    }

    private int addEntry(int slot, long key) {
        keys[++entryCount] = key;
        slots[slot] = (char) entryCount;
        return entryCount;
    }
}
