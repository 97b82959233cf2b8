package dev.slicerelay.store.blocks;

import dev.slicerelay.model.ByteReader;
import org.jspecify.annotations.Nullable;

/** One column of a {@link PackedBlock}: a tag, a bitmap of its NULLs if it has any, and the values. Immutable. */
public final class PackedColumn {
    /** The values are {@link PackedLongs}. */
    static final int LONGS = 0;

    /** The end offset of each value, and then their bytes. */
    static final int BYTES = 1;

    /** As {@link #BYTES}, in the codes of the format's {@link SymbolTable}. */
    static final int SYMBOLS = 2;

    /** The high halves, and then the low halves. */
    static final int UUIDS = 3;

    static final int HAS_NULLS = 4;

    private final byte[] bytes;
    private final long nulls;
    private final PackedLongs values;
    private final @Nullable PackedLongs lowHalves;
    private final @Nullable SymbolTable symbols;
    private final int byteOffset;

    PackedColumn(byte[] bytes, ByteReader input, int rowCount, @Nullable SymbolTable formatSymbols) {
        this.bytes = bytes;
        int tag = input.readByte();
        int encoding = tag & ~HAS_NULLS;
        nulls = tag == encoding ? 0 : input.readFixedLong();
        values = new PackedLongs(bytes, input, rowCount);
        lowHalves = encoding == UUIDS ? new PackedLongs(bytes, input, rowCount) : null;
        symbols = encoding == SYMBOLS ? formatSymbols : null;
        byteOffset = encoding == BYTES || encoding == SYMBOLS ? input.skip((int) values.get(rowCount - 1)) : 0;
    }

    /** Returns a bit for the rank of each NULL. */
    public long getNulls() {
        return nulls;
    }

    public boolean isNull(int rank) {
        return ((nulls >>> rank) & 1) != 0;
    }

    public long getLong(int rank) {
        return values.get(rank);
    }

    /** Writes the values of the first {@code count} of {@code ranks} to {@code target}. That of a NULL is undefined. */
    public void copyLongs(int[] ranks, int count, long[] target, int targetOffset) {
        values.copyValues(ranks, count, target, targetOffset);
    }

    /** Writes a byte string that is not NULL, and returns its end in {@code target}. It may overwrite the 8 bytes after that. */
    public int copyBytes(int rank, byte[] target, int targetOffset) {
        if (lowHalves != null) {
            UuidText.writeText(values.get(rank), lowHalves.get(rank), target, targetOffset);
            return targetOffset + UuidText.LENGTH;
        }
        int start = rank == 0 ? byteOffset : byteOffset + (int) values.get(rank - 1);
        int end = byteOffset + (int) values.get(rank);
        if (symbols != null) {
            return symbols.decodeBytes(bytes, start, end, target, targetOffset);
        }
        System.arraycopy(bytes, start, target, targetOffset, end - start);
        return targetOffset + end - start;
    }
}
