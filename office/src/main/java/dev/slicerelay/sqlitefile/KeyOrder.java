package dev.slicerelay.sqlitefile;

import java.util.Arrays;

/**
 * The order of one b-tree: by rowid, or by the leading fields of its records.
 *
 * <p>Most comparisons need only a key's <em>abbreviation</em>, two longs called the high and the low key. Keys with
 * different abbreviations are ordered as those are. The high key abbreviates the first field. If it is even, it
 * identifies that field's value, and the low key abbreviates the second field in the same way. If it is odd, the low
 * key holds further bits of the first field. In a table, both are the rowid.
 */
public final class KeyOrder {
    public static final KeyOrder ROWID = new KeyOrder(new Collation[0], new boolean[0], false);

    static final long NULL_ABBREVIATION = Long.MIN_VALUE + 2;
    /** The low key of a key with one field. It is less than the abbreviation of any second field. */
    static final long ABSENT_FIELD = Long.MIN_VALUE;

    private static final long INTEGER_LIMIT = (1L << 61) - 1;
    private static final long NON_INTEGER_BITS = 3L << 62 | 1;
    private static final long TEXT_BITS = 2L << 61;
    private static final long BLOB_BITS = 3L << 61;
    private static final int PREFIX_LENGTH = 7;
    private static final int MIN_LONG_STRING_TYPE = SerialTypes.EMPTY_BLOB + 2 * (PREFIX_LENGTH + Long.BYTES);

    private final Collation[] collations;
    private final boolean[] isDescending;

    /** Whether stored entries have further key fields, so that those with a NULL may be equal in this order. */
    final boolean isPrefix;

    private KeyOrder(Collation[] collations, boolean[] isDescending, boolean isPrefix) {
        this.isPrefix = isPrefix;
        this.collations = collations;
        this.isDescending = isDescending;
    }

    /**
     * The arrays describe the fields that identify an entry: all fields of an index, including its rowid or primary
     * key, or the primary key of a table WITHOUT ROWID.
     */
    public static KeyOrder createIndexOrder(Collation[] collations, boolean[] isDescending) {
        if (collations.length == 0 || collations.length != isDescending.length) {
            throw new IllegalArgumentException("expected equal, positive lengths of collations and isDescending, found "
                    + collations.length + " and " + isDescending.length);
        }
        return new KeyOrder(collations.clone(), isDescending.clone(), false);
    }

    /** Returns the order of the first {@code fieldCount} fields. For a merge they must be unique, and no change may have a NULL in them. */
    public KeyOrder createPrefixOrder(int fieldCount) {
        return new KeyOrder(Arrays.copyOf(collations, fieldCount), Arrays.copyOf(isDescending, fieldCount), true);
    }

    /** Returns 0 for {@link #ROWID}. */
    public int getFieldCount() {
        return collations.length;
    }

    boolean isIndex() {
        return collations.length > 0;
    }

    Collation getCollation(int field) {
        return collations[field];
    }

    public boolean isDescending(int field) {
        return isDescending[field];
    }

    /** Returns whether this order sorts the first {@code fieldCount} fields as {@code other}, that of an index, does. */
    public boolean hasSamePrefix(KeyOrder other, int fieldCount) {
        if (!isIndex()) {
            return !other.isDescending[0];
        }
        for (int field = 0; field < fieldCount; field++) {
            if (collations[field] != other.collations[field] || isDescending[field] != other.isDescending[field]) {
                return false;
            }
        }
        return true;
    }

    boolean hasBinaryPrefix(int fieldCount) {
        int field = 0;
        while (field < fieldCount && collations[field] == Collation.BINARY) {
            field++;
        }
        return field == fieldCount;
    }

    boolean isAscendingPair() {
        return collations.length == 2 && !isDescending[0] && !isDescending[1];
    }

    boolean isAscendingField() {
        return collations.length == 1 && !isDescending[0];
    }

    /** Compares the first {@code fieldCount} fields. Two NULLs are equal. */
    public int compareRecords(RecordReader left, RecordReader right, int fieldCount) {
        for (int field = 0; field < fieldCount; field++) {
            int result = compareFields(left, right, field);
            if (result != 0) {
                return isDescending[field] ? -result : result;
            }
        }
        return 0;
    }

    private int compareFields(RecordReader left, RecordReader right, int field) {
        int rankDifference = getRank(left.getSerialType(field)) - getRank(right.getSerialType(field));
        if (rankDifference != 0 || left.isNull(field)) {
            return rankDifference;
        }
        if (left.getSerialType(field) >= SerialTypes.EMPTY_BLOB) {
            return compareBytes(left, right, field);
        }
        if (!left.isReal(field)) {
            return right.isReal(field)
                    ? compareIntegerWithReal(left.getInteger(field), right.getReal(field))
                    : Long.compare(left.getInteger(field), right.getInteger(field));
        }
        // Adding 0.0 turns -0.0 into 0.0.
        return right.isReal(field)
                ? Double.compare(left.getReal(field) + 0.0, right.getReal(field) + 0.0)
                : -compareIntegerWithReal(right.getInteger(field), left.getReal(field));
    }

    /** NULL sorts before numbers, numbers before text, and text before blobs. */
    private static int getRank(int type) {
        return type >= SerialTypes.EMPTY_BLOB ? 3 - (type & 1) : type == SerialTypes.NULL ? 0 : 1;
    }

    private static int compareIntegerWithReal(long integer, double real) {
        if (real >= 0x1p63) {
            return -1;
        }
        long truncated = (long) real;
        return integer != truncated ? Long.compare(integer, truncated) : Double.compare((double) integer, real + 0.0);
    }

    private int compareBytes(RecordReader left, RecordReader right, int field) {
        byte[] leftBytes = left.getBytes();
        byte[] rightBytes = right.getBytes();
        int leftOffset = left.getFieldOffset(field);
        int rightOffset = right.getFieldOffset(field);
        int leftLength = getCollatedLength(left, field);
        int rightLength = getCollatedLength(right, field);
        if (!ignoresCase(left, field)) {
            return Arrays.compareUnsigned(
                    leftBytes, leftOffset, leftOffset + leftLength, rightBytes, rightOffset, rightOffset + rightLength);
        }
        for (int index = 0; index < leftLength && index < rightLength; index++) {
            int leftByte = foldCase(leftBytes[leftOffset + index] & 255);
            int difference = leftByte - foldCase(rightBytes[rightOffset + index] & 255);
            if (difference != 0) {
                return difference;
            }
            // After a NUL character, NOCASE compares only the lengths.
            if (leftByte == 0) {
                break;
            }
        }
        return leftLength - rightLength;
    }

    private boolean ignoresCase(RecordReader record, int field) {
        return collations[field] == Collation.NOCASE && record.isText(field);
    }

    private static int foldCase(int character) {
        return character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character;
    }

    private int getCollatedLength(RecordReader record, int field) {
        int length = record.getFieldLength(field);
        if (collations[field] == Collation.RTRIM && record.isText(field)) {
            while (length > 0 && record.getBytes()[record.getFieldOffset(field) + length - 1] == ' ') {
                length--;
            }
        }
        return length;
    }

    static boolean isExact(long abbreviation) {
        return (abbreviation & 1) == 0;
    }

    /** Returns whether {@code abbreviation}, of an ascending field, is twice the field's value. */
    static boolean isInteger(long abbreviation) {
        return ((abbreviation + INTEGER_LIMIT + 1) & NON_INTEGER_BITS) == 0;
    }

    /** Sets the abbreviation of cell {@code index} of {@code cells}, whose whole key is {@code record}. */
    void abbreviateKey(RecordReader record, CellList cells, int index) {
        int type = record.getSerialType(0);
        if (type < MIN_LONG_STRING_TYPE || collations[0] != Collation.BINARY || isDescending[0]) {
            cells.highKeys[index] = computeHighKey(record);
            cells.lowKeys[index] = computeLowKey(record, collations.length, cells.highKeys[index]);
            return;
        }
        // The same for a value that fills both keys, as a uuid does.
        int offset = record.getFieldOffset(0);
        long prefix = Long.reverseBytes((long) Encoding.LONG_VIEW.get(record.getBytes(), offset)) >>> Byte.SIZE;
        long suffix = Long.reverseBytes((long) Encoding.LONG_VIEW.get(record.getBytes(), offset + PREFIX_LENGTH));
        cells.highKeys[index] = ((type & 1) == 1 ? TEXT_BITS : BLOB_BITS) | prefix << 5 | (2 * PREFIX_LENGTH + 1);
        cells.lowKeys[index] = suffix ^ Long.MIN_VALUE;
    }

    long computeHighKey(RecordReader record) {
        return applyDirection(abbreviateField(record, 0), 0);
    }

    long computeHighKey(long firstField) {
        return applyDirection(abbreviateInteger(firstField), 0);
    }

    /** Returns the low key of the first {@code fieldCount} fields of {@code record}. */
    long computeLowKey(RecordReader record, int fieldCount, long highKey) {
        if (isExact(highKey)) {
            return fieldCount == 1 ? ABSENT_FIELD : applyDirection(abbreviateField(record, 1), 1);
        }
        if (record.getSerialType(0) >= SerialTypes.EMPTY_BLOB) {
            return abbreviateSuffix(record, PREFIX_LENGTH);
        }
        long bits = Double.doubleToLongBits(record.isReal(0) ? record.getReal(0) : (double) record.getInteger(0));
        long lowKey = bits < 0 ? bits ^ Long.MAX_VALUE : bits;
        return isDescending[0] ? ~lowKey : lowKey;
    }

    /** Returns a number that orders texts or blobs in the first field that share {@code commonLength} bytes. */
    long abbreviateSuffix(RecordReader record, int commonLength) {
        long suffix = readPrefix(record, 0, getCollatedLength(record, 0), commonLength + Long.BYTES) ^ Long.MIN_VALUE;
        return isDescending[0] ? ~suffix : suffix;
    }

    /** Returns the number of identical leading bytes of the texts or blobs in the first field. */
    int findCommonLength(RecordReader left, RecordReader right) {
        int length = Math.min(getCollatedLength(left, 0), getCollatedLength(right, 0));
        int leftOffset = left.getFieldOffset(0);
        int rightOffset = right.getFieldOffset(0);
        int mismatch = Arrays.mismatch(
                left.getBytes(), leftOffset, leftOffset + length, right.getBytes(), rightOffset, rightOffset + length);
        return mismatch < 0 ? length : mismatch;
    }

    private long applyDirection(long abbreviation, int field) {
        return isDescending[field] ? -abbreviation : abbreviation;
    }

    private long abbreviateField(RecordReader record, int field) {
        int type = record.getSerialType(field);
        if (type >= SerialTypes.EMPTY_BLOB) {
            int length = getCollatedLength(record, field);
            int lengthBits = length <= PREFIX_LENGTH ? 2 * length : 2 * PREFIX_LENGTH + 1;
            long prefix = readPrefix(record, field, length, PREFIX_LENGTH);
            return (record.isText(field) ? TEXT_BITS : BLOB_BITS) | prefix << 5 | lengthBits;
        }
        if (type == SerialTypes.REAL) {
            double real = record.getReal(field);
            double floor = Math.floor(real);
            return abbreviateInteger((long) floor) | (real == floor ? 0 : 1);
        }
        return type == SerialTypes.NULL ? NULL_ABBREVIATION : abbreviateInteger(record.getInteger(field));
    }

    private static long abbreviateInteger(long value) {
        if (value >= INTEGER_LIMIT) {
            return 2 * INTEGER_LIMIT + 1;
        }
        return value < -INTEGER_LIMIT ? -2 * INTEGER_LIMIT - 1 : 2 * value;
    }

    /** Returns the last eight of the field's first {@code prefixLength} collated bytes, padded with zeros. */
    private long readPrefix(RecordReader record, int field, int length, int prefixLength) {
        byte[] bytes = record.getBytes();
        int offset = record.getFieldOffset(field);
        boolean ignoresCase = ignoresCase(record, field);
        int start = Math.max(0, prefixLength - Long.BYTES);
        if (!ignoresCase && length > start && offset + start <= bytes.length - Long.BYTES) {
            long word = (long) Encoding.LONG_VIEW.get(bytes, offset + start);
            word &= length - start < Long.BYTES ? (1L << (Byte.SIZE * (length - start))) - 1 : -1;
            return Long.reverseBytes(word) >>> (Byte.SIZE * (start + Long.BYTES - prefixLength));
        }
        int significantLength = length;
        long prefix = 0;
        for (int index = 0; index < prefixLength; index++) {
            int next = index < significantLength ? bytes[offset + index] & 255 : 0;
            if (ignoresCase) {
                next = foldCase(next);
                significantLength = next == 0 ? 0 : significantLength;
            }
            prefix = prefix << 8 | next;
        }
        return prefix;
    }
}
