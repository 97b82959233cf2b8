package dev.slicerelay.store.blocks;

import static dev.slicerelay.store.blocks.PackedBlock.MAX_ROW_COUNT;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link PackedBlock} after another. Not thread-safe. */
public final class PackedBlockWriter {
    private final BlockFormat format;
    private final PackedLongs.Writer longWriter = new PackedLongs.Writer();
    private final ByteReader input = new ByteReader(new byte[0]);

    /** By column and rank, the value, or the offset in {@link #images} and the length of a byte string. */
    private final long[][] values;

    private final long[] nulls;
    private final long[] changedHorizons = new long[MAX_ROW_COUNT];
    private final long[] createdHorizons = new long[MAX_ROW_COUNT];
    private final long[] firstBuffer = new long[MAX_ROW_COUNT];
    private final long[] secondBuffer = new long[MAX_ROW_COUNT];
    private final ByteWriter images = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private byte[] codes = new byte[0];
    private long presentRows;
    private int rowCount;
    private int maxImageLength;

    public PackedBlockWriter(BlockFormat format) {
        this.format = format;
        values = new long[format.longColumns.length][MAX_ROW_COUNT];
        nulls = new long[values.length];
    }

    /** Adds the row at {@code offset} in the group, after those with lower offsets. Returns false if it is too large or has a trailer. */
    public boolean addRow(int offset, byte[] image, long changedHorizon, long createdHorizon) {
        if (image.length > PackedBlock.MAX_IMAGE_BYTES) {
            return false;
        }
        input.reset(image);
        input.skip((values.length + 7) >>> 3);
        for (int column = 0; column < values.length; column++) {
            long isNull = ((long) image[column >>> 3] >>> (column & 7)) & 1;
            nulls[column] = (nulls[column] & ((1L << rowCount) - 1)) | (isNull << rowCount);
            if (isNull != 0) {
                values[column][rowCount] = 0;
            } else if (format.longColumns[column]) {
                values[column][rowCount] = input.readSigned();
            } else {
                int length = input.readLength();
                values[column][rowCount] = (((long) images.size() + input.skip(length)) << 32) | length;
            }
        }
        if (input.hasRemaining()) {
            return false;
        }
        images.writeRaw(image, 0, image.length);
        changedHorizons[rowCount] = changedHorizon;
        createdHorizons[rowCount++] = createdHorizon;
        presentRows |= 1L << offset;
        maxImageLength = Math.max(maxImageLength, image.length);
        return true;
    }

    /** Returns a bit for the offset of each added row. */
    public long getPresentRows() {
        return presentRows;
    }

    /** Returns the block of the added rows, which are at least one, and starts the next block. */
    public byte[] finishBlock(int group) {
        images.allocateBytes(SymbolTable.MAX_SYMBOL_BYTES);
        output.clear();
        output.writeVarint(format.getOwner());
        output.writeVarint(group);
        output.writeVarint(format.getId());
        output.writeVarint(~presentRows);
        output.writeVarint(maxImageLength);
        longWriter.writeValues(changedHorizons, rowCount, output);
        longWriter.writeValues(createdHorizons, rowCount, output);
        for (int column = 0; column < values.length; column++) {
            long columnNulls = nulls[column] & (-1L >>> -rowCount);
            if (format.longColumns[column]) {
                writeTag(PackedColumn.LONGS, columnNulls);
                writeLongs(values[column], columnNulls);
            } else if (parseUuids(values[column], columnNulls)) {
                writeTag(PackedColumn.UUIDS, columnNulls);
                writeLongs(firstBuffer, columnNulls);
                writeLongs(secondBuffer, columnNulls);
            } else {
                writeByteStrings(values[column], columnNulls, format.symbolTables[column]);
            }
        }
        clearRows();
        return output.toByteArray();
    }

    /** Discards the added rows. */
    public void clearRows() {
        images.clear();
        presentRows = 0;
        rowCount = 0;
        maxImageLength = 0;
    }

    private void writeTag(int encoding, long columnNulls) {
        output.writeByte(columnNulls == 0 ? encoding : encoding | PackedColumn.HAS_NULLS);
        if (columnNulls != 0) {
            output.writeFixedLong(columnNulls);
        }
    }

    /** A NULL repeats a neighbor, so that it widens no code. */
    private void writeLongs(long[] columnValues, long columnNulls) {
        int firstValue = Long.numberOfTrailingZeros(~columnNulls);
        for (long remaining = columnNulls; remaining != 0; remaining &= remaining - 1) {
            int rank = Long.numberOfTrailingZeros(remaining);
            columnValues[rank] = firstValue == rowCount ? 0 : columnValues[Math.max(firstValue, rank - 1)];
        }
        longWriter.writeValues(columnValues, rowCount, output);
    }

    private boolean parseUuids(long[] strings, long columnNulls) {
        for (int rank = 0; rank < rowCount; rank++) {
            if (((columnNulls >>> rank) & 1) == 0
                    && !UuidText.parseText(
                            images.getArray(),
                            (int) (strings[rank] >>> 32),
                            (int) strings[rank],
                            firstBuffer,
                            secondBuffer,
                            rank)) {
                return false;
            }
        }
        return true;
    }

    private void writeByteStrings(long[] strings, long columnNulls, @Nullable SymbolTable symbols) {
        if (codes.length < 2 * images.size()) {
            codes = new byte[4 * images.size()];
        }
        int rawLength = 0;
        int codeLength = 0;
        for (int rank = 0; rank < rowCount; rank++) {
            int start = (int) (strings[rank] >>> 32);
            rawLength += (int) strings[rank];
            firstBuffer[rank] = rawLength;
            if (symbols != null) {
                codeLength =
                        symbols.encodeBytes(images.getArray(), start, start + (int) strings[rank], codes, codeLength);
                secondBuffer[rank] = codeLength;
            }
        }
        if (symbols != null && codeLength < rawLength) {
            writeTag(PackedColumn.SYMBOLS, columnNulls);
            longWriter.writeValues(secondBuffer, rowCount, output);
            output.writeRaw(codes, 0, codeLength);
            return;
        }
        writeTag(PackedColumn.BYTES, columnNulls);
        longWriter.writeValues(firstBuffer, rowCount, output);
        for (int rank = 0; rank < rowCount; rank++) {
            output.writeRaw(images.getArray(), (int) (strings[rank] >>> 32), (int) strings[rank]);
        }
    }
}
