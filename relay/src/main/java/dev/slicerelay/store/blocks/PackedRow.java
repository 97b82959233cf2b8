package dev.slicerelay.store.blocks;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable cursor over one row of a {@link PackedBlock}. It decodes a byte string at its first use. Not thread-safe. */
public final class PackedRow implements Row {
    private final List<Column> columns;
    private final int[] offsets;
    private final int[] lengths;

    /** By column, the value of {@link #rowNumber} when it was last decoded. */
    private final long[] decodedRowNumbers;

    private byte[] bytes = new byte[0];
    private int usedBytes;
    private long rowNumber;
    private @Nullable PackedBlock block;
    private int rank;

    public PackedRow(List<Column> columns) {
        this.columns = columns;
        offsets = new int[columns.size()];
        lengths = new int[columns.size()];
        decodedRowNumbers = new long[columns.size()];
    }

    /** Moves to a row of a block with this cursor's columns, and returns this cursor. */
    public PackedRow wrap(PackedBlock newBlock, int newRank) {
        if (bytes.length < newBlock.getMaxImageLength() + SymbolTable.MAX_SYMBOL_BYTES) {
            bytes = new byte[PackedBlock.MAX_IMAGE_BYTES + SymbolTable.MAX_SYMBOL_BYTES];
        }
        block = newBlock;
        rank = newRank;
        usedBytes = 0;
        rowNumber++;
        return this;
    }

    private PackedColumn getColumn(int column) {
        return requireNonNull(block).getColumn(column);
    }

    private void decodeBytes(int column) {
        if (decodedRowNumbers[column] != rowNumber) {
            decodedRowNumbers[column] = rowNumber;
            offsets[column] = usedBytes;
            usedBytes = isNull(column) ? usedBytes : getColumn(column).copyBytes(rank, bytes, usedBytes);
            lengths[column] = usedBytes - offsets[column];
        }
    }

    @Override
    public int getColumnCount() {
        return offsets.length;
    }

    @Override
    public ValueKind getKind(int column) {
        return columns.get(column).kind();
    }

    @Override
    public boolean isLong(int column) {
        return requireNonNull(block).getFormat().longColumns[column];
    }

    @Override
    public boolean isNull(int column) {
        return getColumn(column).isNull(rank);
    }

    @Override
    public long getLong(int column) {
        return isNull(column) ? 0 : getColumn(column).getLong(rank);
    }

    @Override
    public byte[] getArray() {
        return bytes;
    }

    @Override
    public int getOffset(int column) {
        decodeBytes(column);
        return offsets[column];
    }

    @Override
    public int getLength(int column) {
        decodeBytes(column);
        return lengths[column];
    }
}
