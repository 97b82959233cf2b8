package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import java.util.Arrays;
import java.util.List;

/** Transposes row images into the uncompressed payload of {@link ChunkCodec}, with one read cursor for each image. */
final class ColumnEncoder {
    private final byte[][] images;
    private final ByteReader[] cursors;
    private final int[] presentRows;
    private final long[] values;
    private final ByteWriter output;

    ColumnEncoder(List<byte[]> imageList, int columnCount) {
        images = imageList.toArray(new byte[0][]);
        cursors = new ByteReader[images.length];
        presentRows = new int[images.length];
        values = new long[images.length];
        int byteCount = 0;
        for (int row = 0; row < images.length; row++) {
            cursors[row] = new ByteReader(images[row]);
            cursors[row].skip((columnCount + 7) >>> 3);
            byteCount += images[row].length;
        }
        output = new ByteWriter(byteCount + 2 * columnCount + 16);
    }

    ByteWriter encodeColumns(List<Column> columns) {
        output.writeVarint(0);
        for (int column = 0; column < columns.size(); column++) {
            int count = 0;
            for (int row = 0; row < images.length; row++) {
                if ((images[row][column >>> 3] & (1 << (column & 7))) == 0) {
                    presentRows[count++] = row;
                }
            }
            if (columns.get(column).kind().isLong()) {
                writeLongs(count);
            } else {
                writeByteStrings(count);
            }
        }
        return output;
    }

    private void writeLongs(int count) {
        long savedBits = 0;
        long previous = 0;
        for (int index = 0; index < count; index++) {
            long value = cursors[presentRows[index]].readSigned();
            savedBits +=
                    Long.numberOfLeadingZeros(Math.abs(value - previous)) - Long.numberOfLeadingZeros(Math.abs(value));
            values[index] = value;
            previous = value;
        }
        // Differences of unordered values have more entropy than the values, so a small saving is not enough.
        boolean delta = savedBits > 4L * count;
        writeHeader(count, delta ? ChunkCodec.DELTA_ENCODED : 0);
        for (int index = 0; index < count; index++) {
            output.writeSigned(delta && index > 0 ? values[index] - values[index - 1] : values[index]);
        }
    }

    private void writeByteStrings(int count) {
        writeHeader(count, 0);
        for (int index = 0; index < count; index++) {
            values[index] = cursors[presentRows[index]].readLength();
            output.writeVarint(values[index]);
        }
        for (int index = 0; index < count; index++) {
            int row = presentRows[index];
            int length = (int) values[index];
            output.writeRaw(images[row], cursors[row].skip(length), length);
        }
    }

    private void writeHeader(int presentCount, int flags) {
        if (presentCount == images.length) {
            output.writeByte(flags);
            return;
        }
        output.writeByte(flags | ChunkCodec.HAS_NULLS);
        byte[] nulls = new byte[(images.length + 7) >>> 3];
        Arrays.fill(nulls, (byte) -1);
        for (int index = 0; index < presentCount; index++) {
            nulls[presentRows[index] >>> 3] ^= (byte) (1 << (presentRows[index] & 7));
        }
        output.writeRaw(nulls, 0, nulls.length);
    }
}
