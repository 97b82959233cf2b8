package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.protocol.RowColumns.Selection;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntUnaryOperator;

/**
 * Gathers selected rows into the payload of {@link ChunkCodec}. Instances are pooled, because their buffers and compression
 * context are several times as large as a payload.
 */
final class ColumnEncoder {

    private static final int SAMPLE_COUNT = 256;

    private static final Deque<ColumnEncoder> IDLE_ENCODERS = new ConcurrentLinkedDeque<>();

    private final SectionWriter sections = new SectionWriter();
    private ByteWriter output = new ByteWriter();

    /** The non-NULL values of the current column, and the differences or lengths that stand for them. */
    private long[] values = new long[0];

    private long[] derivedValues = new long[0];
    private byte[] nulls = new byte[0];
    private int rowCount;
    private int valueCount;

    private ColumnEncoder() {}

    /** Encodes {@code rowCount} rows. {@code columnIndexes} gives the index of each of {@code columns} in the selections. */
    static byte[] encodePayload(
            List<Column> columns, IntUnaryOperator columnIndexes, List<Selection> selections, int rowCount) {
        ColumnEncoder idle = IDLE_ENCODERS.poll();
        ColumnEncoder encoder = idle == null ? new ColumnEncoder() : idle;
        try {
            encoder.startPayload(rowCount);
            for (int column = 0; column < columns.size(); column++) {
                encoder.writeColumn(
                        columnIndexes.applyAsInt(column),
                        columns.get(column).kind().isLong(),
                        selections);
                encoder.sections.endColumn();
            }
            return encoder.sections.finishPayload();
        } finally {

            IDLE_ENCODERS.push(encoder);
        }
    }

    private void startPayload(int newRowCount) {
        rowCount = newRowCount;
        if (values.length < rowCount) {
            values = new long[rowCount];
            derivedValues = new long[rowCount];
            nulls = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
        }
        output = sections.startPayload();
    }

    private void writeColumn(int column, boolean isLong, List<Selection> selections) {
        int nullByteCount = Math.ceilDiv(rowCount, Byte.SIZE);
        Arrays.fill(nulls, 0, nullByteCount, (byte) 0);
        valueCount = 0;
        int[] valueBounds = new int[selections.size() + 1];
        int firstRow = 0;
        for (int index = 0; index < selections.size(); index++) {
            gatherValues(selections.get(index), column, firstRow);
            firstRow += selections.get(index).rows().length;
            valueBounds[index + 1] = valueCount;
        }
        boolean isDeltaEncoded = isLong && areDifferencesShorter();
        output.writeByte(
                (isDeltaEncoded ? ChunkCodec.DELTA_ENCODED : 0) | (valueCount < rowCount ? ChunkCodec.HAS_NULLS : 0));
        if (valueCount < rowCount) {
            output.writeRaw(nulls, 0, nullByteCount);
        }
        if (isLong) {
            writeLongs(isDeltaEncoded);
            return;
        }
        writeLengths();
        for (int index = 0; index < selections.size(); index++) {
            writeByteStrings(
                    selections.get(index).columns().getByteStrings(), valueBounds[index], valueBounds[index + 1]);
        }
    }

    private void gatherValues(Selection selection, int column, int firstRow) {
        RowColumns source = selection.columns();
        long[] sourceValues = source.getValues();
        int start = source.getColumnStart(column);
        int[] rows = selection.rows();
        long[] target = values;
        int count = valueCount;
        if (source.hasNulls(column)) {
            // A branch on each NULL would often be mispredicted.
            for (int index = 0; index < rows.length; index++) {
                int nullBit = source.getNullBit(start + rows[index]);
                nulls[(firstRow + index) >>> 3] |= (byte) (nullBit << ((firstRow + index) & 7));
                target[count] = sourceValues[start + rows[index]];
                count += 1 - nullBit;
            }
        } else {
            for (int index = 0; index < rows.length; index++) {
                target[count + index] = sourceValues[start + rows[index]];
            }
            count += rows.length;
        }
        valueCount = count;
    }

    private boolean areDifferencesShorter() {
        long savedBits = 0;
        // An odd stride is unlikely to match a period of the values.
        int stride = (valueCount / SAMPLE_COUNT) | 1;
        for (int index = 1; index < valueCount; index += stride) {
            savedBits += Long.numberOfLeadingZeros(Math.abs(values[index] - values[index - 1]))
                    - Long.numberOfLeadingZeros(Math.abs(values[index]));
        }
        // Differences of unordered values have more entropy than the values, so a small saving is not enough.
        return savedBits * stride > 4L * valueCount;
    }

    private void writeLongs(boolean isDeltaEncoded) {
        if (!isDeltaEncoded) {
            LongVector.writeValues(values, valueCount, output, sections::endPart);
            return;
        }
        output.writeSigned(values[0]);
        for (int index = 1; index < valueCount; index++) {
            derivedValues[index - 1] = values[index] - values[index - 1];
        }
        LongVector.writeValues(derivedValues, valueCount - 1, output, sections::endPart);
    }

    private void writeLengths() {
        for (int index = 0; index < valueCount; index++) {
            derivedValues[index] = values[index] & Integer.MAX_VALUE;
        }
        LongVector.writeValues(derivedValues, valueCount, output, sections::endPart);
    }

    private void writeByteStrings(byte[] source, int fromValue, int toValue) {
        for (int index = fromValue; index < toValue; index++) {
            output.writeRaw(source, (int) (values[index] >>> 32), (int) values[index]);
        }
    }
}
