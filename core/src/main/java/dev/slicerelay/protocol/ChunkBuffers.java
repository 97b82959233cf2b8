package dev.slicerelay.protocol;

import java.util.ArrayList;
import java.util.List;

/** The arrays of a {@link RowBlock}. The next block that uses them invalidates it. Not thread-safe. */
public final class ChunkBuffers {
    private static final byte[] NO_BYTES = {};
    private static final long[] NO_VALUES = {};

    private final List<long[]> columnValues = new ArrayList<>();
    private final List<long[]> fieldRanges = new ArrayList<>();
    private byte[] bytes = NO_BYTES;

    byte[] reserveBytes(int length) {
        if (bytes.length < length) {
            // The chunks of one table have nearly equal sizes.
            bytes = new byte[length + Math.min(length / 16, 1 << 14)];
        }
        return bytes;
    }

    long[] reserveValues(int column, int rowCount) {
        return reserveArray(columnValues, column, rowCount);
    }

    /** The array is needed only while one column is decoded. */
    long[] reserveFieldRanges(int field, int valueCount) {
        return reserveArray(fieldRanges, field, valueCount);
    }

    private static long[] reserveArray(List<long[]> arrays, int index, int length) {
        while (arrays.size() <= index) {
            arrays.add(NO_VALUES);
        }
        if (arrays.get(index).length < length) {
            arrays.set(index, new long[length]);
        }
        return arrays.get(index);
    }
}
