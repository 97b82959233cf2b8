package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.protocol.RowColumns.Selection;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gathers selected rows into the payload of {@link ChunkCodec}. Instances are pooled, because their buffers and compression
 * context are several times as large as a payload.
 */
final class ColumnEncoder {

    private static final int SAMPLE_COUNT = 256;

    private static final int TEXT_SAMPLE_BYTES = 4096;

    /** Zstandard rarely compresses a whole column to less than this fraction of what its first bytes suggest. */
    private static final double SAFE_SIZE_RATIO = 0.9;

    /** Fields take longer to decode, so they must be this much smaller. */
    private static final double MAX_SIZE_RATIO = 0.95;

    private static final Deque<ColumnEncoder> IDLE_ENCODERS = new ConcurrentLinkedDeque<>();

    private final SectionWriter sections = new SectionWriter();
    private final ByteWriter strings = new ByteWriter(0);
    private ByteWriter output = new ByteWriter();

    /** The non-NULL values of the current column, and the differences or lengths that stand for them. */
    private long[] values = new long[0];

    private long[] derivedValues = new long[0];
    private byte[] nulls = new byte[0];
    private int rowCount;
    private int valueCount;

    /** An encoder that never transforms a column does not allocate these. */
    private @Nullable Transformers transformers;

    private record Transformers(NumberTransforms numbers, FieldSplitter strings) {}

    private ColumnEncoder() {}

    /** Encodes {@code rowCount} rows. {@code columnIndexes} gives the index of each of {@code columns} in the selections. */
    static byte[] encodePayload(
            List<Column> columns,
            IntUnaryOperator columnIndexes,
            List<Selection> selections,
            int rowCount,
            boolean mayTransform) {
        ColumnEncoder idle = IDLE_ENCODERS.poll();
        ColumnEncoder encoder = idle == null ? new ColumnEncoder() : idle;
        try {
            encoder.startPayload(rowCount);
            for (int column = 0; column < columns.size(); column++) {
                encoder.writeColumn(
                        columnIndexes.applyAsInt(column),
                        columns.get(column).kind().isLong(),
                        selections,
                        mayTransform);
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

    private void writeColumn(int column, boolean isLong, List<Selection> selections, boolean mayTransform) {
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
        boolean isTransformable = mayTransform && valueCount > LongVector.MIN_FIXED_WIDTH_COUNT;
        if (isLong) {
            writeLongs(isTransformable);
            return;
        }
        long byteCount = 0;
        for (int index = 0; index < valueCount; index++) {
            derivedValues[index] = values[index] & Integer.MAX_VALUE;
            byteCount += derivedValues[index];
        }
        if (isTransformable && sections.canAssemble(byteCount)) {
            strings.clear();
            copyByteStrings(selections, valueBounds, strings);
            writeSmallerStrings();
        } else {
            writePlainHeader();
            copyByteStrings(selections, valueBounds, output);
        }
    }

    private void writeFlags(int flags) {
        output.writeByte(flags | (valueCount < rowCount ? ChunkCodec.HAS_NULLS : 0));
        if (valueCount < rowCount) {
            output.writeRaw(nulls, 0, Math.ceilDiv(rowCount, Byte.SIZE));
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

    private void writeLongs(boolean isTransformable) {
        boolean isDeltaEncoded = areDifferencesShorter();
        long[] numbers = isDeltaEncoded ? derivedValues : values;
        int count = isDeltaEncoded ? valueCount - 1 : valueCount;
        if (isDeltaEncoded) {
            for (int index = 0; index < count; index++) {
                derivedValues[index] = values[index + 1] - values[index];
            }
        }
        int transform = isTransformable ? getTransformers().numbers.transformValues(numbers, count) : 0;
        writeFlags(transform | (isDeltaEncoded ? ChunkCodec.DELTA_ENCODED : 0));
        if (isDeltaEncoded) {
            output.writeSigned(values[0]);
        }
        if (transform == 0) {
            LongVector.writeValues(numbers, count, output, sections::endPart);
        } else {
            sections.markTransformed(0);
            getTransformers().numbers.writeValues(transform, count, output, sections);
        }
    }

    /** Writes {@link #strings} as fields, unless they are smaller plain. That is tried only if their first bytes suggest it. */
    private void writeSmallerStrings() {
        int byteCount = strings.size();
        strings.allocateBytes(StringFields.PADDING_BYTES);
        SectionWriter.Mark start = sections.markPosition();
        if (writeFields(byteCount)) {
            int fieldBytes = sections.measureSince(start);
            int sampleBytes = Math.min(byteCount, TEXT_SAMPLE_BYTES);
            long sampleFrameBytes = sections.measureText(strings.getArray(), sampleBytes);
            if (fieldBytes * (double) sampleBytes < SAFE_SIZE_RATIO * sampleFrameBytes * byteCount
                    || fieldBytes
                            < MAX_SIZE_RATIO
                                    * (sections.measureText(strings.getArray(), byteCount) + estimateLengthBytes())) {
                sections.markTransformed(byteCount + StringFields.PADDING_BYTES);
                return;
            }
        }
        sections.rewindTo(start);
        writePlainHeader();
        output.writeRaw(strings.getArray(), 0, byteCount);
    }

    /** Returns the entropy of the lengths. */
    private double estimateLengthBytes() {
        int[] counts = new int[1 << Byte.SIZE];
        for (int index = 0; index < valueCount; index++) {
            counts[(int) derivedValues[index] & 0xFF]++;
        }
        return Arrays.stream(counts)
                        .filter(count -> count > 0)
                        .mapToDouble(count -> count * Math.log((double) valueCount / count))
                        .sum()
                / Math.log(counts.length);
    }

    private boolean writeFields(int byteCount) {
        writeFlags(ChunkCodec.HAS_FIELDS);
        output.writeVarint(sections.getAssemblyBytes());
        output.writeVarint(byteCount);
        return getTransformers().strings.writeFields(strings.getArray(), derivedValues, valueCount, output);
    }

    private void writePlainHeader() {
        writeFlags(0);
        LongVector.writeValues(derivedValues, valueCount, output, sections::endPart);
    }

    private void copyByteStrings(List<Selection> selections, int[] valueBounds, ByteWriter target) {
        for (int selection = 0; selection < selections.size(); selection++) {
            byte[] source = selections.get(selection).columns().getByteStrings();
            for (int index = valueBounds[selection]; index < valueBounds[selection + 1]; index++) {
                target.writeRaw(source, (int) (values[index] >>> 32), (int) values[index]);
            }
        }
    }

    private Transformers getTransformers() {
        if (transformers == null) {
            ValueDictionary dictionary = new ValueDictionary();
            transformers = new Transformers(new NumberTransforms(dictionary), new FieldSplitter(sections, dictionary));
        }
        return transformers;
    }
}
