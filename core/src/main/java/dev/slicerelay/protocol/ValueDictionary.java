package dev.slicerelay.protocol;

import static dev.slicerelay.protocol.StringFields.LONG_VIEW;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Numbers the distinct numbers or byte strings of one column, from 1 and in the order of their first occurrence. A search is bounded, so
 * a value whose hash collides with many others may get several numbers. Not thread-safe.
 */
final class ValueDictionary {
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int MAX_PROBE_COUNT = 8;
    private static final int KEY_BYTES = 2 * Long.BYTES;

    /** The mask at an index keeps the first {@code index - 8} bytes of a word. */
    private static final long[] BYTE_MASKS = IntStream.rangeClosed(-Long.BYTES, KEY_BYTES)
            .mapToLong(byteCount -> byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1)
            .toArray();

    private final char[] slots = new char[4 * ChunkCodec.MAX_ROW_COUNT + MAX_PROBE_COUNT];
    private int hashShift;
    private int entryCount;

    // These are indexed by entry number.
    private final long[] keys = new long[ChunkCodec.MAX_ROW_COUNT + 1];
    private final long[] secondKeys = new long[ChunkCodec.MAX_ROW_COUNT + 1];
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

    /** Returns the number of an equal entry, or else adds one and returns 0. {@link StringFields#PADDING_BYTES} must follow the string. */
    int addString(byte[] bytes, int start, int length) {
        // A branch on the length of a short string would often be mispredicted.
        int maskIndex = Math.min(length, KEY_BYTES);
        long firstKey = (long) LONG_VIEW.get(bytes, start) & BYTE_MASKS[Long.BYTES + maskIndex];
        long secondKey = (long) LONG_VIEW.get(bytes, start + Long.BYTES) & BYTE_MASKS[maskIndex];
        long hash = (firstKey + length) * HASH_MULTIPLIER ^ secondKey;
        for (int offset = length - Long.BYTES; offset > Long.BYTES; offset -= Long.BYTES) {
            hash = Long.rotateLeft(hash * HASH_MULTIPLIER, Integer.SIZE) ^ (long) LONG_VIEW.get(bytes, start + offset);
        }
        int slot = (int) ((hash * HASH_MULTIPLIER) >>> hashShift);
        for (int lastSlot = slot + MAX_PROBE_COUNT - 1; slots[slot] != 0 && slot < lastSlot; slot++) {
            int entry = slots[slot];
            if (((keys[entry] ^ firstKey) | (secondKeys[entry] ^ secondKey) | (lengths[entry] ^ length)) == 0
                    && (length <= KEY_BYTES
                            || Arrays.equals(
                                    bytes, starts[entry], starts[entry] + length, bytes, start, start + length))) {
                return entry;
            }
        }
        int entry = addEntry(slot, firstKey);
        secondKeys[entry] = secondKey;
        starts[entry] = start;
        lengths[entry] = length;
        return 0;
    }

    private int addEntry(int slot, long key) {
        keys[++entryCount] = key;
        slots[slot] = (char) entryCount;
        return entryCount;
    }
}
