package dev.slicerelay.protocol;

import java.util.ArrayList;
import java.util.List;

/** The arrays of a {@link RowBlock}. The next block that uses them invalidates it. Not thread-safe. */
public final class ChunkBuffers {
    private static final byte[] NO_BYTES = {};
    private static final long[] NO_VALUES = {};

    private final List<long[]> columnValues = new ArrayList<>();
    private byte[] bytes = NO_BYTES;

    byte[] reserveBytes(int length) {
        if (bytes.length < length) {
            // The chunks of one table have nearly equal sizes.
            bytes = new byte[length + Math.min(length / 16, 1 << 14)];
        }
        return bytes;
    }

    long[] reserveValues(int column, int rowCount) {
        while (columnValues.size() <= column) {
            columnValues.add(NO_VALUES);
        }
        if (columnValues.get(column).length < rowCount) {
            columnValues.set(column, new long[rowCount]);
        }
        return columnValues.get(column);
    }
}
