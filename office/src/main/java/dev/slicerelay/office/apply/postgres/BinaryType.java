package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/** The types whose values the office sends in PostgreSQL's binary format, which neither side has to format or parse. */
enum BinaryType {
    BOOL(Oid.BOOL, Oid.BOOL_ARRAY),
    INT2(Oid.INT2, Oid.INT2_ARRAY),
    INT4(Oid.INT4, Oid.INT4_ARRAY),
    INT8(Oid.INT8, Oid.INT8_ARRAY),
    FLOAT4(Oid.FLOAT4, Oid.FLOAT4_ARRAY),
    FLOAT8(Oid.FLOAT8, Oid.FLOAT8_ARRAY),
    NUMERIC(Oid.NUMERIC, Oid.NUMERIC_ARRAY),
    DATE(Oid.DATE, Oid.DATE_ARRAY),
    TIME(Oid.TIME, Oid.TIME_ARRAY),
    TIMESTAMP(Oid.TIMESTAMP, Oid.TIMESTAMP_ARRAY),
    TIMESTAMPTZ(Oid.TIMESTAMPTZ, Oid.TIMESTAMPTZ_ARRAY),
    BYTEA(Oid.BYTEA, Oid.BYTEA_ARRAY),
    TEXT(Oid.TEXT, Oid.TEXT_ARRAY);

    /** A length, a header and five digits. */
    private static final int MAX_NUMERIC_FIELD_BYTES = 22;

    private static final int NUMERIC_BASE = 10_000;
    private static final int NUMERIC_NEGATIVE = 0x4000;
    private static final int NUMERIC_NAN = 0xC000;

    final int oid;
    final int arrayOid;
    final String arrayName;

    BinaryType(int oid, int arrayOid) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        arrayName = "_" + name().toLowerCase(Locale.ROOT);
    }

    /** Returns the format in which the type {@code castType} reads values of {@code kind}, or null if it needs text. */
    static @Nullable BinaryType findType(ValueKind kind, String castType) {
        return switch (castType) {
            case "smallint" -> kind == ValueKind.INTEGER ? INT2 : null;
            case "integer" -> kind == ValueKind.INTEGER ? INT4 : null;
            case "bigint" -> kind == ValueKind.INTEGER ? INT8 : null;
            case "boolean" -> kind == ValueKind.BOOLEAN ? BOOL : null;
            case "real" -> kind == ValueKind.REAL ? FLOAT4 : null;
            case "double precision" -> kind == ValueKind.DOUBLE ? FLOAT8 : null;
            case "numeric" -> kind == ValueKind.DECIMAL ? NUMERIC : null;
            case "date" -> kind == ValueKind.DATE ? DATE : null;
            case "time without time zone" -> kind == ValueKind.TIME ? TIME : null;
            case "timestamp without time zone" -> kind == ValueKind.TIMESTAMP ? TIMESTAMP : null;
            case "timestamp with time zone" -> kind == ValueKind.TIMESTAMPTZ ? TIMESTAMPTZ : null;
            case "bytea" -> kind == ValueKind.BYTES ? BYTEA : null;
            case "text", "character varying", "bpchar" -> isText(kind) ? TEXT : null;
            default -> null;
        };
    }

    /** Returns whether an image holds values of {@code kind} in their text form. */
    static boolean isText(ValueKind kind) {
        return !kind.isLong() && kind != ValueKind.BYTES;
    }

    /** Returns an upper bound on the size of the fields of each of {@code values}, or 0 where the type is null. */
    static int[] computeMaxBytes(@Nullable BinaryType[] types, List<Lookup.Match> values, RowBatch rows) {
        int[] byteCounts = new int[types.length];
        int[] strings = new int[types.length];
        int stringCount = 0;
        for (int index = 0; index < types.length; index++) {
            byteCounts[index] = rows.size()
                    * switch (types[index]) {
                        case null -> 0;
                        case NUMERIC -> MAX_NUMERIC_FIELD_BYTES;
                        case TEXT, BYTEA -> {
                            strings[stringCount++] = index;
                            yield Integer.BYTES;
                        }
                        default -> Integer.BYTES + Long.BYTES;
                    };
        }
        for (int rowIndex = 0; stringCount > 0 && rowIndex < rows.size(); rowIndex++) {
            Row row = rows.getRow(rowIndex);
            for (int string = 0; string < stringCount; string++) {
                int column = values.get(strings[string]).valueIndex();
                byteCounts[strings[string]] += row.isNull(column) ? 0 : row.getLength(column);
            }
        }
        return byteCounts;
    }

    /** Writes a length and a value, as both COPY and arrays have them. An integer must be in this type's range. */
    void writeField(Column column, Row row, int index, ByteBuffer output) {
        if (row.isNull(index)) {
            output.putInt(-1);
            return;
        }
        switch (this) {
            case BOOL -> output.putInt(1).put((byte) row.getLong(index));
            case INT2 -> output.putInt(Short.BYTES).putShort((short) row.getLong(index));
            case INT4, FLOAT4 -> output.putInt(Integer.BYTES).putInt((int) row.getLong(index));
            case DATE ->
                output.putInt(Integer.BYTES)
                        .putInt(Math.clamp(row.getLong(index), Integer.MIN_VALUE, Integer.MAX_VALUE));
            case INT8, FLOAT8, TIME, TIMESTAMP, TIMESTAMPTZ ->
                output.putInt(Long.BYTES).putLong(row.getLong(index));
            case NUMERIC -> writeDecimal(row.getLong(index), column.scale(), output);
            case BYTEA, TEXT ->
                output.putInt(row.getLength(index)).put(row.getArray(), row.getOffset(index), row.getLength(index));
        }
    }

    /** A numeric is a digit count, the exponent of the first digit, a sign, a scale, and digits in base 10,000. */
    private static void writeDecimal(long unscaled, int scale, ByteBuffer output) {
        boolean isNan = unscaled == Long.MIN_VALUE;
        long magnitude = isNan ? 0 : Math.abs(unscaled);
        int paddedScale = scale;
        for (; paddedScale % 4 != 0; paddedScale++) {
            magnitude *= 10;
        }
        int digitCount = 0;
        for (long remaining = magnitude; remaining != 0; remaining /= NUMERIC_BASE) {
            digitCount++;
        }
        output.putInt((4 + digitCount) * Short.BYTES)
                .putShort((short) digitCount)
                .putShort((short) (digitCount - 1 - paddedScale / 4))
                .putShort((short) (isNan ? NUMERIC_NAN : unscaled < 0 ? NUMERIC_NEGATIVE : 0))
                .putShort((short) Math.max(scale, 0));
        int end = output.position() + digitCount * Short.BYTES;
        for (int offset = end - Short.BYTES; magnitude != 0; offset -= Short.BYTES) {
            output.putShort(offset, (short) (magnitude % NUMERIC_BASE));
            magnitude /= NUMERIC_BASE;
        }
        output.position(end);
    }
}
