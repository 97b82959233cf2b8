package dev.slicerelay.store.blocks;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Versions of the rows of one <em>group</em>, which is 64 consecutive row ids of a table, as compressed columns. Reading a row decodes
 * only that row. A row's <em>rank</em> is its position among the rows that the block has. Immutable.
 *
 * <p>A block is the owner, the group, the id of its {@link BlockFormat}, a bitmap of the absent rows, the length of the longest image,
 * the horizons of change and of creation, and each {@link PackedColumn}.
 */
public final class PackedBlock {
    public static final int GROUP_SHIFT = 6;
    public static final int MAX_ROW_COUNT = 1 << GROUP_SHIFT;

    /** Reading one row verifies its whole block, so larger rows are not packed. */
    public static final int MAX_IMAGE_BYTES = 1024;

    /** The array of a block has this many bytes after it. */
    public static final int PADDING_BYTES = PackedLongs.PADDING_BYTES;

    private final int group;
    private final BlockFormat format;
    private final long presentRows;
    private final int maxImageLength;
    private final PackedLongs changedHorizons;
    private final PackedLongs createdHorizons;
    private final PackedColumn[] columns;

    /** Parses {@code bytes}, which must have passed their checksum. */
    public PackedBlock(byte[] bytes, IntFunction<BlockFormat> formatsById) {
        ByteReader input = new ByteReader(bytes);
        input.readVarint();
        group = (int) input.readVarint();
        format = formatsById.apply((int) input.readVarint());
        presentRows = ~input.readVarint();
        maxImageLength = (int) input.readVarint();
        int rowCount = Long.bitCount(presentRows);
        changedHorizons = new PackedLongs(bytes, input, rowCount);
        createdHorizons = new PackedLongs(bytes, input, rowCount);
        columns = new PackedColumn[format.longColumns.length];
        for (int column = 0; column < columns.length; column++) {
            columns[column] = new PackedColumn(bytes, input, rowCount, format.symbolTables[column]);
        }
    }

    /** Returns the owner in the high half and the group in the low half. It needs no format. */
    public static long readOwnerAndGroup(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        return (input.readVarint() << 32) | input.readVarint();
    }

    public BlockFormat getFormat() {
        return format;
    }

    /** Returns the id of the row at {@code offset} in the group. */
    public int getRowId(int offset) {
        return (group << GROUP_SHIFT) + offset;
    }

    /** Returns the rank of the row at {@code offset} in the group. */
    public int getRank(int offset) {
        if (((presentRows >>> offset) & 1) == 0) {
            throw new IllegalStateException(
                    "row " + getRowId(offset) + " of index " + format.getOwner() + " is not in its block");
        }
        return Long.bitCount(presentRows & ((1L << offset) - 1));
    }

    public long getChangedHorizon(int rank) {
        return changedHorizons.get(rank);
    }

    public long getCreatedHorizon(int rank) {
        return createdHorizons.get(rank);
    }

    public int getMaxImageLength() {
        return maxImageLength;
    }

    public PackedColumn getColumn(int column) {
        return columns[column];
    }

    /** Returns the row in the encoding of {@link dev.slicerelay.model.RowWriter}, and in the layout of the block's format. */
    public byte[] readImage(int rank) {
        return readColumns(rank, format.allColumns);
    }

    /** Returns the image of the distinct columns with {@code indexes}, such as the row's key. */
    public byte[] readColumns(int rank, int[] indexes) {
        byte[] image = new byte[maxImageLength + SymbolTable.MAX_SYMBOL_BYTES];
        int end = (indexes.length + 7) >>> 3;
        for (int position = 0; position < indexes.length; position++) {
            PackedColumn column = columns[indexes[position]];
            if (column.isNull(rank)) {
                image[position >>> 3] |= (byte) (1 << (position & 7));
            } else if (format.longColumns[indexes[position]]) {
                end = writeVarint(ByteWriter.toZigzag(column.getLong(rank)), image, end);
            } else {
                // The length precedes the bytes, and takes one byte or two.
                int length = column.copyBytes(rank, image, end + 1) - end - 1;
                if (length > Byte.MAX_VALUE) {
                    System.arraycopy(image, end + 1, image, end + 2, length);
                }
                end = writeVarint(length, image, end) + length;
            }
        }
        return Arrays.copyOf(image, end);
    }

    private static int writeVarint(long value, byte[] target, int offset) {
        int end = offset;
        long remaining = value;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            target[end++] = (byte) (remaining | 0x80);
        }
        target[end] = (byte) remaining;
        return end + 1;
    }
}
