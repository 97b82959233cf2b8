package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Read access to the values of one row or key. Implementations are reusable cursors, so a caller must not keep one. */
public interface Row {
    int getColumnCount();

    ValueKind getKind(int column);

    /** Returns whether the column's {@link ValueKind} is represented as a long. */
    boolean isLong(int column);

    boolean isNull(int column);

    long getLong(int column);

    /** Returns the array that holds all byte string values of the row. */
    byte[] getArray();

    int getOffset(int column);

    int getLength(int column);

    /** Returns {@link #getLength} without the trailing fractional zeros of a {@link ValueKind#AMOUNT}. */
    default int getSignificantLength(int column) {
        int offset = getOffset(column);
        return getKind(column) == ValueKind.AMOUNT
                ? NumberText.trimFraction(getArray(), offset, offset + getLength(column)) - offset
                : getLength(column);
    }

    default byte[] getBytes(int column) {
        return Arrays.copyOfRange(getArray(), getOffset(column), getOffset(column) + getLength(column));
    }

    default String getString(int column) {
        return new String(getArray(), getOffset(column), getLength(column), UTF_8);
    }

    /** Returns whether {@code other}, which has the same columns, has an identical value. Two NULLs are identical. */
    default boolean hasEqualValue(Row other, int column) {
        if (isNull(column) || other.isNull(column)) {
            return isNull(column) == other.isNull(column);
        }
        if (isLong(column)) {
            return getLong(column) == other.getLong(column);
        }
        int start = getOffset(column);
        int otherStart = other.getOffset(column);
        return Arrays.equals(
                getArray(),
                start,
                start + getLength(column),
                other.getArray(),
                otherStart,
                otherStart + other.getLength(column));
    }

    /** Hashes the values. NULLs contribute nothing, so appending a nullable column changes no hash. */
    default long computeHash() {
        long hash = 0;
        for (int column = 0; column < getColumnCount(); column++) {
            if (!isNull(column)) {
                hash = addToHash(hash + column, column);
            }
        }
        return hash;
    }

    /** Combines {@code hash} with the value of a non-NULL column. */
    default long addToHash(long hash, int column) {
        return isLong(column)
                ? Hashing.addLong(hash, getLong(column))
                : Hashing.addBytes(hash, getArray(), getOffset(column), getSignificantLength(column));
    }
}
