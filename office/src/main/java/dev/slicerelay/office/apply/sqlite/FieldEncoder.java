package dev.slicerelay.office.apply.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Column;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordWriter;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a record what SQLite would store in a column for the result of {@link ValueCodec#encodeValue}. It selects the
 * conversion once, and allocates nothing for an ordinary value. Not thread-safe.
 */
public final class FieldEncoder {
    // A switch on an enum costs the C1 compiler three more loads for each value.
    private static final int INTEGER = 0;
    private static final int NUMBER = 1;
    private static final int TEMPORAL = 2;
    private static final int TEXT = 3;
    private static final int BLOB = 4;
    private static final int AMOUNT = 5;

    private final SqliteValueCodec codec;
    private final Column column;
    private final SqliteAffinity affinity;
    private final int index;
    private final int conversion;

    /** Encodes the value at {@code index} of each row. {@code localType} must be {@link ValueCodec#isExactType exact}. */
    public FieldEncoder(ValueCodec codec, Column column, String localType, int index) {
        this.codec = (SqliteValueCodec) codec;
        this.column = SqliteValueCodec.getBoundColumn(column, localType);
        this.index = index;
        affinity = SqliteAffinity.fromType(localType);
        conversion = switch (this.column.kind()) {
            case INTEGER, BOOLEAN -> INTEGER;
            case REAL, DOUBLE, DECIMAL -> NUMBER;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> TEMPORAL;
            case NUMERIC, PADDED_TEXT, TEXT -> TEXT;
            case BYTES -> BLOB;
            case AMOUNT -> AMOUNT;
        };
    }

    /** Appends the value of the current row of {@code rows}. */
    public void appendValue(RecordWriter output, RowBlock rows) {
        if (rows.isNull(index)) {
            output.appendNull();
            return;
        }
        if (conversion <= TEMPORAL) {
            long value = rows.getLong(index);
            if (Surrogates.matchesForm(value)) {
                appendRareValue(output, rows);
            } else if (conversion == INTEGER) {
                output.appendInteger(value);
            } else if (conversion == TEMPORAL) {
                byte[] text = codec.formatTemporal(column, value);
                output.appendText(text, 0, text.length);
            } else {
                appendUnlessNan(output, SqliteValueCodec.convertNumber(column, value), affinity, rows);
            }
            return;
        }
        int offset = rows.getOffset(index);
        int length = rows.getLength(index);
        if (Surrogates.matchesForm(rows.getArray(), offset, length)) {
            appendRareValue(output, rows);
        } else if (conversion == TEXT) {
            output.appendText(rows.getArray(), offset, length);
        } else if (conversion == BLOB) {
            output.appendBlob(rows.getArray(), offset, length);
        } else {
            appendUnlessNan(
                    output,
                    SqliteAmounts.parseShortAmount(rows.getArray(), offset, length),
                    SqliteAffinity.NUMERIC,
                    rows);
        }
    }

    private void appendUnlessNan(RecordWriter output, double number, SqliteAffinity numberAffinity, RowBlock rows) {
        if (Double.isNaN(number)) {
            appendRareValue(output, rows);
        } else {
            appendNumber(output, number, numberAffinity);
        }
    }

    private void appendRareValue(RecordWriter output, RowBlock rows) {
        appendObject(output, codec.encodeValue(column, rows, index), affinity);
    }

    /** Appends a JDBC value. {@code affinity} must not convert it between text and a number. */
    public static void appendObject(RecordWriter output, @Nullable Object value, SqliteAffinity affinity) {
        switch (value) {
            case null -> output.appendNull();
            case Double number -> appendNumber(output, number, affinity);
            case Number number -> output.appendInteger(number.longValue());
            case byte[] bytes -> output.appendBlob(bytes, 0, bytes.length);
            default -> {
                byte[] text = ((String) value).getBytes(UTF_8);
                output.appendText(text, 0, text.length);
            }
        }
    }

    private static void appendNumber(RecordWriter output, double number, SqliteAffinity affinity) {
        long integer = (long) number;
        if (affinity == SqliteAffinity.NUMERIC
                && (double) integer == number
                && integer != Long.MIN_VALUE
                && integer != Long.MAX_VALUE) {
            output.appendInteger(integer);
        } else {
            output.appendReal(number);
        }
    }
}
