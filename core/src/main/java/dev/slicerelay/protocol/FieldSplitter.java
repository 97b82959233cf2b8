package dev.slicerelay.protocol;

import static dev.slicerelay.protocol.StringFields.LONG_VIEW;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.protocol.StringFields.Kind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * Splits the byte strings of a column into the fields of {@link StringFields}. Short values are mostly codes of a fixed length, or a few
 * words from small vocabularies. Zstandard spends about three bytes on each such word, and gives all positions of a code one alphabet
 * (journal/wire-encoding.md).
 *
 * <p>It takes one field after another from the start of the values' <em>remainders</em>. A <em>token</em> is a remainder up to the next
 * separator after its first byte. A sample chooses each field's kind, and any choice encodes every value exactly. Not thread-safe.
 */
final class FieldSplitter {
    private static final int SAMPLE_COUNT = 256;

    /** A sample has this many distinct values if it is drawn from about 1,200. */
    private static final int MAX_DISTINCT_REMAINDER_COUNT = SAMPLE_COUNT * 9 / 10;

    private static final int MAX_DISTINCT_TOKEN_COUNT = SAMPLE_COUNT / 2;
    private static final int MAX_JOINED_TOKEN_COUNT = 16;

    /** One step adds up to two fields. A prefix, the remainders and the suffix may follow. */
    private static final int RESERVED_FIELD_COUNT = 5;

    private static final int SEPARATOR_SAMPLE_STRIDE = 16;
    private static final int MAX_FIXED_LENGTH = 64;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private final SectionWriter sections;
    private final ValueDictionary dictionary;
    private final int[] starts = new int[ChunkCodec.MAX_ROW_COUNT];
    private final int[] ends = new int[ChunkCodec.MAX_ROW_COUNT];
    private final int[] entryStarts = new int[ChunkCodec.MAX_ROW_COUNT];
    private final int[] tokenEnds = new int[ChunkCodec.MAX_ROW_COUNT];
    private final long[] numbers = new long[ChunkCodec.MAX_ROW_COUNT];
    private final long[] lengths = new long[ChunkCodec.MAX_ROW_COUNT];
    private ByteWriter output = new ByteWriter(0);
    private byte[] bytes = {};
    private int valueCount;
    private int fieldCount;

    FieldSplitter(SectionWriter sections, ValueDictionary dictionary) {
        this.sections = sections;
        this.dictionary = dictionary;
    }

    /**
     * Writes the fields of {@code count} values, or returns false if it finds none. The caller then discards the
     * output. {@code values} has their bytes and then {@link StringFields#PADDING_BYTES} more.
     */
    boolean writeFields(byte[] values, long[] valueLengths, int count, ByteWriter target) {
        bytes = values;
        valueCount = count;
        output = target;
        fieldCount = 0;
        for (int index = 0, offset = 0; index < count; index++) {
            starts[index] = offset;
            offset += (int) valueLengths[index];
            ends[index] = offset;
        }
        int suffixLength = removeCommonSuffix();
        boolean isComplete = writeRemainderField();
        while (!isComplete && fieldCount + RESERVED_FIELD_COUNT <= StringFields.MAX_FIELD_COUNT && writeTokenField()) {
            isComplete = writeRemainderField();
        }
        if (!isComplete) {
            if (fieldCount == 0 && suffixLength == 0 && measureCommonPrefix(ends) == 0) {
                return false;
            }
            writePlainField(ends, false);
        }
        writeConstantField(ends[0], suffixLength);
        output.writeByte(Kind.END.ordinal());
        return true;
    }

    private int removeCommonSuffix() {
        int length = ends[0] - starts[0];
        for (int index = 1; index < valueCount && length > 0; index++) {
            int maxLength = Math.min(length, ends[index] - starts[index]);
            length = 0;
            while (length < maxLength && bytes[ends[index] - 1 - length] == bytes[ends[0] - 1 - length]) {
                length++;
            }
        }
        for (int index = 0; index < valueCount; index++) {
            ends[index] -= length;
        }
        return length;
    }

    private int measureCommonPrefix(int[] fieldEnds) {
        int length = fieldEnds[0] - starts[0];
        for (int index = 1; index < valueCount && length > 0; index++) {
            int maxLength = Math.min(length, fieldEnds[index] - starts[index]);
            int mismatch = Arrays.mismatch(
                    bytes, starts[0], starts[0] + maxLength, bytes, starts[index], starts[index] + maxLength);
            length = mismatch < 0 ? maxLength : mismatch;
        }
        return length;
    }

    /** Writes the whole remainders as one field, if they repeat or have one length. */
    private boolean writeRemainderField() {
        int length = ends[0] - starts[0];
        int equalCount = 1;
        while (equalCount < valueCount && ends[equalCount] - starts[equalCount] == length) {
            equalCount++;
        }
        boolean isFixed = equalCount == valueCount && length <= MAX_FIXED_LENGTH;
        if (isFixed && length == 0) {
            return true;
        }
        if (countDistinctRemainders() <= (isFixed ? MAX_DISTINCT_TOKEN_COUNT : MAX_DISTINCT_REMAINDER_COUNT)) {
            writeDictionaryField(ends);
            return true;
        }
        if (isFixed) {
            writeFixedFields();
        }
        return isFixed;
    }

    /** Writes the next token as a field, if it or the one after it repeats. */
    private boolean writeTokenField() {
        int separator = findSeparator();
        if (separator < 0) {
            return false;
        }
        int distinctCount = countDistinctTokens(separator, 0, 1);
        boolean repeats = distinctCount <= MAX_DISTINCT_TOKEN_COUNT;
        if (!repeats && countDistinctTokens(separator, 1, 1) > MAX_DISTINCT_TOKEN_COUNT) {
            return false;
        }
        // Tokens that the first one nearly determines would repeat its information in fields of their own.
        int tokenCount = 1;
        while (repeats
                && tokenCount < MAX_JOINED_TOKEN_COUNT
                && countDistinctTokens(separator, 0, tokenCount + 1) <= distinctCount + distinctCount / 2) {
            tokenCount++;
        }
        System.arraycopy(starts, 0, tokenEnds, 0, valueCount);
        for (int token = 0; token < tokenCount; token++) {
            for (int index = 0; index < valueCount; index++) {
                tokenEnds[index] = findTokenEnd(tokenEnds[index], ends[index], separator);
            }
        }
        if (repeats) {
            writeDictionaryField(tokenEnds);
        } else {
            writePlainField(tokenEnds, false);
        }
        return true;
    }

    /** Returns the ASCII character other than a letter or digit that most often comes first in a remainder, or -1. */
    private int findSeparator() {
        int[] counts = new int[Byte.MAX_VALUE + 1];
        int separator = 0;
        for (int sample = 0; sample < SAMPLE_COUNT; sample += SEPARATOR_SAMPLE_STRIDE) {
            int index = getSampleIndex(sample);
            int offset = starts[index] + 1;
            while (offset < ends[index] && (bytes[offset] < 0 || Character.isLetterOrDigit(bytes[offset]))) {
                offset++;
            }
            if (offset < ends[index] && ++counts[bytes[offset]] > counts[separator]) {
                separator = bytes[offset];
            }
        }
        return counts[separator] == 0 ? -1 : separator;
    }

    private int getSampleIndex(int sample) {
        return sample * valueCount / SAMPLE_COUNT;
    }

    private int countDistinctRemainders() {
        dictionary.clearEntries(SAMPLE_COUNT);
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int index = getSampleIndex(sample);
            dictionary.addString(bytes, starts[index], ends[index] - starts[index]);
        }
        return dictionary.getEntryCount();
    }

    /** Counts the distinct sequences of {@code tokenCount} tokens that follow the first {@code skippedCount} in the sample. */
    private int countDistinctTokens(int separator, int skippedCount, int tokenCount) {
        dictionary.clearEntries(SAMPLE_COUNT);
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int index = getSampleIndex(sample);
            int start = skipTokens(starts[index], ends[index], separator, skippedCount);
            dictionary.addString(bytes, start, skipTokens(start, ends[index], separator, tokenCount) - start);
        }
        return dictionary.getEntryCount();
    }

    private int skipTokens(int start, int end, int separator, int tokenCount) {
        int offset = start;
        for (int token = 0; token < tokenCount; token++) {
            offset = findTokenEnd(offset, end, separator);
        }
        return offset;
    }

    private int findTokenEnd(int start, int end, int separator) {
        for (int offset = start + 1; offset < end; offset += 2 * Long.BYTES) {
            // It reads two words at once, because a branch between them would often be mispredicted.
            int first = findByte((long) LONG_VIEW.get(bytes, offset), separator);
            int second = findByte((long) LONG_VIEW.get(bytes, offset + Long.BYTES), separator);
            int index = first + (first / Long.BYTES) * second;
            if (index < 2 * Long.BYTES) {
                return Math.min(end, offset + index);
            }
        }
        return end;
    }

    /** Returns the index of the first byte of {@code word} that equals {@code value}, or 8. */
    private static int findByte(long word, int value) {
        long differences = word ^ (value * LOW_BITS);
        return Long.numberOfTrailingZeros((differences - LOW_BITS) & ~differences & HIGH_BITS) >>> 3;
    }

    private void startField(Kind kind) {
        fieldCount++;
        output.writeByte(kind.ordinal());
    }

    private void writeConstantField(int start, int length) {
        if (length > 0) {
            startField(Kind.CONSTANT);
            output.writeVarint(length);
            output.writeRaw(bytes, start, length);
        }
    }

    private void writeCommonPrefix(int[] fieldEnds) {
        int length = measureCommonPrefix(fieldEnds);
        writeConstantField(starts[0], length);
        for (int index = 0; index < valueCount; index++) {
            starts[index] += length;
        }
    }

    /** {@code isCode} means that a sequence of bytes repeats only by chance. */
    private void writePlainField(int[] fieldEnds, boolean isCode) {
        writeCommonPrefix(fieldEnds);
        long lengthBits = 0;
        for (int index = 0; index < valueCount; index++) {
            lengths[index] = (long) fieldEnds[index] - starts[index];
            lengthBits |= lengths[index];
        }
        if (lengthBits == 0) {
            return;
        }
        startField(Kind.PLAIN);
        writeStrings(starts, valueCount);
        if (isCode) {
            sections.endSymbols(output.size());
        } else {
            sections.endText(output.size());
        }
        System.arraycopy(fieldEnds, 0, starts, 0, valueCount);
    }

    private void writeDictionaryField(int[] fieldEnds) {
        dictionary.clearEntries(valueCount);
        for (int index = 0; index < valueCount; index++) {
            numbers[index] = dictionary.addString(bytes, starts[index], fieldEnds[index] - starts[index]);
        }
        System.arraycopy(fieldEnds, 0, starts, 0, valueCount);
        int entryCount = dictionary.getEntryCount();
        for (int entry = 0; entry < entryCount; entry++) {
            entryStarts[entry] = dictionary.getStart(entry + 1);
            lengths[entry] = dictionary.getLength(entry + 1);
        }
        startField(Kind.DICTIONARY);
        output.writeVarint(entryCount);
        writeStrings(entryStarts, entryCount);
        sections.endText(output.size());
        LongVector.writeSymbols(numbers, valueCount, output, sections::endSymbols);
    }

    /** Writes {@code count} strings with the first {@link #lengths}. */
    private void writeStrings(int[] stringStarts, int count) {
        LongVector.writeSymbols(lengths, count, output, sections::endSymbols);
        int byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += (int) lengths[index];
        }
        int offset = output.allocateBytes(byteCount + StringFields.PADDING_BYTES);
        byte[] target = output.getArray();
        for (int index = 0; index < count; index++) {
            StringFields.copyPadded(bytes, stringStarts[index], target, offset, (int) lengths[index]);
            offset += (int) lengths[index];
        }
        output.truncateBytes(offset);
    }

    /** Writes remainders of one length, with a field for each range of positions that have similar bytes. */
    private void writeFixedFields() {
        int length = ends[0] - starts[0];
        PositionSample first = samplePosition(0);
        for (int position = 1, width = 1; position <= length; position++, width++) {
            PositionSample next = position < length ? samplePosition(width) : null;
            if (next != null
                    && (next.isSimilar(first) || fieldCount + RESERVED_FIELD_COUNT > StringFields.MAX_FIELD_COUNT)) {
                continue;
            }
            for (int index = 0; index < valueCount; index++) {
                tokenEnds[index] = starts[index] + width;
            }
            writePlainField(tokenEnds, !first.hasRuns);
            first = Objects.requireNonNullElse(next, first);
            width = 0;
        }
    }

    /** The bytes that occur at one position, and whether they mostly equal that of the previous value, as in sorted keys. */
    private record PositionSample(BitSet alphabet, boolean hasRuns) {
        boolean isSimilar(PositionSample other) {
            BitSet differences = (BitSet) alphabet.clone();
            differences.xor(other.alphabet);
            return hasRuns == other.hasRuns && 4 * differences.cardinality() <= alphabet.cardinality();
        }
    }

    private PositionSample samplePosition(int position) {
        long[] alphabet = new long[(1 << Byte.SIZE) / Long.SIZE];
        int runCount = 0;
        for (int sample = 0; sample < SAMPLE_COUNT; sample += 2) {
            int index = getSampleIndex(sample);
            byte value = bytes[starts[index] + position];
            alphabet[(value & 0xFF) >>> 6] |= 1L << value;
            runCount += value == bytes[starts[index + 1] + position] ? 1 : 0;
        }
        return new PositionSample(BitSet.valueOf(alphabet), runCount > SAMPLE_COUNT / 4);
    }
}
