package dev.slicerelay.sqlitefile;

/**
 * Changes of index entries (value, rowid) in one long each, for values that are NULL or, like the rowid, fit in 31
 * bits. From the highest bit: the value plus 1 or 0 for NULL, the rowid, and the delete flag.
 */
final class PackedEntries {
    static final long NULL_VALUE = -1;

    static final int MAX_CELL_SIZE = 12;

    private static final int VALUE_SHIFT = 32;
    private static final int CELL_HEADER_SIZE = 4;

    private PackedEntries() {}

    static boolean isPackable(long number) {
        return number >= 0 && number < Integer.MAX_VALUE;
    }

    static long packEntry(long value, long rowid, boolean isDelete) {
        return (value + 1) << VALUE_SHIFT | rowid << 1 | (isDelete ? 1 : 0);
    }

    /** Packs {@code count} inserts into {@code entries}, and returns false if a number is not packable. */
    static boolean tryPackEntries(long[] values, long[] rowids, int count, long[] entries) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            long value = values[index];
            long rowid = rowids[index];
            bits |= value | (value + 1) | rowid | (rowid + 1);
            entries[index] = (value + 1) << VALUE_SHIFT | rowid << 1;
        }
        return bits >>> (Integer.SIZE - 1) == 0;
    }

    /** Returns whether the key of some change in {@code block} may equal that of a packed entry. */
    static boolean hasPackableKey(ChangeBlock block) {
        for (int index = 0; index < block.count; index++) {
            if (block.highKeys[index] < 1L << VALUE_SHIFT && block.lowKeys[index] >>> VALUE_SHIFT == 0) {
                return true;
            }
        }
        return false;
    }

    /** Sorts the first {@code count} entries, keeps the last change of each key, and returns the remaining count. */
    static int sortEntries(long[] entries, int count, RadixSorter sorter) {
        // Rowids usually ascend in the input, and then a stable sort by value is sufficient.
        sorter.sortByBits(entries, 0, count, VALUE_SHIFT, Long.SIZE - 1);
        int index = skipAscendingEntries(entries, 1, count);
        if (index >= count) {
            return count;
        }
        while (index < count) {
            long value = entries[index] >>> VALUE_SHIFT;
            int start = index;
            while (start > 0 && entries[start - 1] >>> VALUE_SHIFT == value) {
                start--;
            }
            while (index < count && entries[index] >>> VALUE_SHIFT == value) {
                index++;
            }
            sorter.sortByBits(entries, start, index, 1, VALUE_SHIFT);
            index = skipAscendingEntries(entries, index, count);
        }
        return removeSupersededEntries(entries, count);
    }

    private static int skipAscendingEntries(long[] entries, int fromIndex, int count) {
        int index = fromIndex;
        while (index < count && (entries[index - 1] | 1) < entries[index]) {
            index++;
        }
        return index;
    }

    private static int removeSupersededEntries(long[] entries, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (index + 1 == count || (entries[index] | 1) < entries[index + 1]) {
                entries[keptCount++] = entries[index];
            }
        }
        return keptCount;
    }

    /** Replaces the content of {@code block} with the first {@code count} entries. */
    static void unpackEntries(long[] entries, int count, ChangeBlock block) {
        block.count = 0;
        block.reserveCapacity(count, 0);
        block.count = count;
        unpackKeys(entries, count, block.highKeys, block.lowKeys, block.deleteFlags);
        block.isPacked = true;
        block.lacksCells = true;
    }

    private static void unpackKeys(long[] entries, int count, long[] highKeys, long[] lowKeys, byte[] deleteFlags) {
        for (int index = 0; index < count; index++) {
            long entry = entries[index];
            long value = (entry >>> VALUE_SHIFT) - 1;
            highKeys[index] = value == NULL_VALUE ? KeyOrder.NULL_ABBREVIATION : value << 1;
            lowKeys[index] = entry & 0xFFFF_FFFEL;
            deleteFlags[index] = (byte) (entry & 1);
        }
    }

    static void encodeCells(ChangeBlock block) {
        block.lacksCells = false;
        if (block.bytes.length < block.count * MAX_CELL_SIZE) {
            block.bytes = new byte[block.count * MAX_CELL_SIZE];
            block.bounds[0] = block.bytes.length;
        }
        for (int index = 0; index < block.count; index++) {
            block.bounds[index + 1] =
                    prependCell(block.bytes, block.bounds[index], block.highKeys[index], block.lowKeys[index]);
        }
    }

    /** Encodes an entry's cell before {@code endOffset}, and returns its start. It may overwrite {@link #MAX_CELL_SIZE} bytes. */
    static int prependCell(byte[] bytes, int endOffset, long highKey, long lowKey) {
        int value = highKey < 0 ? 0 : (int) (highKey >> 1);
        int rowid = (int) (lowKey >> 1);
        int valueSize = SerialTypes.getIntegerSize(value);
        int rowidSize = SerialTypes.getIntegerSize(rowid);
        // The constants 0 and 1 have no bytes. The header overwrites such a value.
        long numbers = rowidSize == 0 ? value : (long) value << (Byte.SIZE * rowidSize) | rowid;
        // This is Long.reverseBytes, which the C1 compiler would call.
        numbers = (numbers & Encoding.EVEN_BYTES) << Byte.SIZE | ((numbers >>> Byte.SIZE) & Encoding.EVEN_BYTES);
        numbers = (numbers & Encoding.EVEN_SHORTS) << Short.SIZE | ((numbers >>> Short.SIZE) & Encoding.EVEN_SHORTS);
        Encoding.LONG_VIEW.set(bytes, endOffset - Long.BYTES, numbers << Integer.SIZE | numbers >>> Integer.SIZE);
        int offset = endOffset - CELL_HEADER_SIZE - valueSize - rowidSize;
        bytes[offset] = (byte) (endOffset - offset - 1);
        bytes[offset + 1] = CELL_HEADER_SIZE - 1;
        bytes[offset + 2] =
                (byte) (valueSize > 0 ? valueSize : highKey < 0 ? SerialTypes.NULL : SerialTypes.ZERO + value);
        bytes[offset + 3] = (byte) (rowidSize > 0 ? rowidSize : SerialTypes.ZERO + rowid);
        return offset;
    }
}
