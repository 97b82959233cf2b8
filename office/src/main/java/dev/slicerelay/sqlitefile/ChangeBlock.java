package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/** Changes in the form of cells. A cell holds its whole payload, even if that needs overflow pages in a b-tree. */
final class ChangeBlock extends CellList {
    /** The bytes that each change occupies beside its cell. */
    static final int CHANGE_OVERHEAD = 2 * Long.BYTES + Integer.BYTES + 1;

    /** 1 for a delete, and 0 for an insert or replacement. */
    byte[] deleteFlags = new byte[0];

    /** Whether the changes are {@link PackedEntries}, whose abbreviations identify their records. */
    boolean isPacked;
    /** Whether {@link #bytes} and {@link #bounds} are invalid until {@link #encodeCells} is called. */
    boolean lacksCells;

    ChangeBlock(KeyOrder order) {
        super(order);
    }

    /** Returns an empty block that takes over the cell buffer of this one. */
    ChangeBlock transferBytes(KeyOrder newOrder) {
        ChangeBlock block = new ChangeBlock(newOrder);
        block.bytes = bytes;
        block.bounds[0] = bytes.length;
        return block;
    }

    /** Precedes any access to the cells. Deletes and reference checks need only the keys, and never call it. */
    void encodeCells() {
        if (lacksCells) {
            PackedEntries.encodeCells(this);
        }
    }

    @Override
    void wrapKey(int index, RecordReader reader, int fieldCount) throws IOException {
        encodeCells();
        super.wrapKey(index, reader, fieldCount);
    }

    int getByteCount() {
        return bytes.length - bounds[count];
    }

    long getMemorySize() {
        return bytes.length + (long) CHANGE_OVERHEAD * highKeys.length;
    }

    boolean hasCapacity(int cellSize) {
        return count < highKeys.length && cellSize <= bounds[count];
    }

    /** Makes sure that {@code cellCount} more cells of {@code byteCount} bytes in total fit. */
    void reserveCapacity(int cellCount, int byteCount) {
        if (count + cellCount > highKeys.length) {
            resizeKeys(Math.max(count + cellCount + cellCount / 8, 2 * count));
            deleteFlags = Arrays.copyOf(deleteFlags, highKeys.length);
        }
        if (byteCount > bounds[count]) {
            int usedCount = getByteCount();
            int requiredCount = Math.addExact(usedCount, byteCount);
            byte[] grown = new byte[Math.max(requiredCount + Math.min(byteCount / 8, 1 << 18), 2 * usedCount)];
            int shift = grown.length - bytes.length;
            System.arraycopy(bytes, bounds[count], grown, bounds[count] + shift, usedCount);
            bytes = grown;
            for (int index = 0; index <= count; index++) {
                bounds[index] += shift;
            }
        }
    }

    /** Adds a change for which there is capacity, and returns the offset at which the caller writes its cell. */
    int addChange(long highKey, long lowKey, boolean isDelete, int cellSize) {
        int index = count++;
        highKeys[index] = highKey;
        lowKeys[index] = lowKey;
        deleteFlags[index] = (byte) (isDelete ? 1 : 0);
        int offset = bounds[index] - cellSize;
        bounds[index + 1] = offset;
        return offset;
    }

    /** Adds a range of encoded changes for which there is capacity. */
    void copyChanges(ChangeBlock source, int fromIndex, int toIndex) {
        int length = toIndex - fromIndex;
        System.arraycopy(source.highKeys, fromIndex, highKeys, count, length);
        System.arraycopy(source.lowKeys, fromIndex, lowKeys, count, length);
        System.arraycopy(source.deleteFlags, fromIndex, deleteFlags, count, length);
        int shift = bounds[count] - source.bounds[fromIndex];
        for (int index = 1; index <= length; index++) {
            bounds[count + index] = source.bounds[fromIndex + index] + shift;
        }
        int offset = source.bounds[toIndex];
        System.arraycopy(source.bytes, offset, bytes, offset + shift, source.bounds[fromIndex] - offset);
        count += length;
    }

    void copyChange(ChangeBlock source, int index) {
        source.encodeCells();
        int size = source.getCellSize(index);
        if (!hasCapacity(size)) {
            reserveCapacity(1, size);
        }
        int offset = addChange(source.highKeys[index], source.lowKeys[index], source.deleteFlags[index] != 0, size);
        System.arraycopy(source.bytes, source.getCellOffset(index), bytes, offset, size);
    }
}
