package dev.slicerelay.protocol;

import dev.slicerelay.model.SortKeyEncoder;
import java.util.Arrays;

/** All keys of the tables before index {@code table}, and the keys of that table whose {@link SortKeyEncoder sort key} is below {@code endKey}. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRange(int table, byte[] endKey) implements Comparable<KeyRange> {
    public static final KeyRange EMPTY = new KeyRange(0, new byte[0]);

    public boolean containsKey(int keyTable, byte[] sortKey) {
        return keyTable < table || (keyTable == table && Arrays.compareUnsigned(sortKey, endKey) < 0);
    }

    /** A greater range contains a lesser one. */
    @Override
    public int compareTo(KeyRange other) {
        return table == other.table
                ? Arrays.compareUnsigned(endKey, other.endKey)
                : Integer.compare(table, other.table);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyRange range && compareTo(range) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * table + Arrays.hashCode(endKey);
    }
}
