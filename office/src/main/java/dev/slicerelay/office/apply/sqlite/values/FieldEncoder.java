package dev.slicerelay.office.apply.sqlite.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one column of chunks as SQLite would store the results of {@link ValueCodec#encodeValue}. It allocates nothing for an
 * ordinary value. Not thread-safe.
 */
public final class FieldEncoder {
    private final SqliteValueCodec codec;
    private final Column column;
    private final SqliteAffinity affinity;
    private final int index;
    private final int field;
    private final AmountPart part;
    /** The exact divisor of a decimal column with NUMERIC affinity, or NaN. */
    private final double divisor;

    /** Encodes the column at {@code index} of a chunk as {@code field}. Its type in {@code table} must be {@link ValueCodec#isExactType exact}. */
    public FieldEncoder(ValueCodec codec, Column column, int index, int field, LocalTable table) {
        this(codec, column, index, field, table.getColumn(column.name()).type(), AmountPart.forColumn(table, column));
    }

    /** Returns an encoder of the digits column of {@code column}. */
    public static FieldEncoder forDigits(ValueCodec codec, Column column, int index, int field) {
        return new FieldEncoder(codec, column, index, field, "", AmountPart.DIGITS);
    }

    private FieldEncoder(ValueCodec codec, Column column, int index, int field, String localType, AmountPart part) {
        this.part = part;
        this.codec = (SqliteValueCodec) codec;
        this.column = SqliteValueCodec.getBoundColumn(column, localType);
        this.index = index;
        this.field = field;
        affinity = SqliteAffinity.fromType(localType);
        divisor = column.kind() == ValueKind.DECIMAL && affinity == SqliteAffinity.NUMERIC
                ? SqliteValueCodec.findExactPower(column.scale())
                : Double.NaN;
    }

    /** Sets the field in each row of {@code batch}, which holds those of {@code rows} from {@code firstRow} on. */
    public void encodeValues(RowBlock rows, int firstRow, RecordBatch batch) throws IOException {
        if (part == AmountPart.DIGITS) {
            encodeDigits(rows, firstRow, batch);
            return;
        }
        long[] values = rows.getValues(index);
        boolean hasSkippedNumbers = false;
        // A long is a surrogate or a decimal NaN only if it is negative.
        boolean mayHaveRareValues = true;
        switch (column.kind()) {
            case INTEGER, BOOLEAN -> mayHaveRareValues = batch.setIntegers(field, values, firstRow);
            case NUMERIC, PADDED_TEXT, TEXT, BYTES ->
                batch.setByteStrings(field, values, firstRow, column.kind() != ValueKind.BYTES);
            case REAL, DOUBLE, DECIMAL, AMOUNT -> {
                mayHaveRareValues = Double.isNaN(divisor) || batch.setQuotients(field, values, firstRow, divisor);
                hasSkippedNumbers = mayHaveRareValues && !encodeNumbers(rows, firstRow, batch);
            }
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> {
                SqliteTemporalText text = codec.getTemporalText();
                mayHaveRareValues = !text.tryFormatValues(column.kind(), values, firstRow, batch, field);
                for (int row = 0; mayHaveRareValues && row < batch.getRowCount(); row++) {
                    if (!Surrogates.matchesForm(values[firstRow + row])) {
                        batch.setText(row, field, text.formatValue(column, values[firstRow + row]));
                    }
                }
            }
        }
        if (hasSkippedNumbers || (mayHaveRareValues && hasSurrogate(rows, firstRow, batch.getRowCount()))) {
            correctRareValues(rows, firstRow, batch, hasSkippedNumbers);
        }
        setNulls(rows.getNullRows(index), firstRow, batch);
    }

    /** Returns the column's values if all are integers. Those that are not negative are stored as they are. */
    public long @Nullable [] findIntegers(RowBlock rows) {
        return column.kind() == ValueKind.INTEGER && part != AmountPart.DIGITS && rows.getNullRows(index).length == 0
                ? rows.getValues(index)
                : null;
    }

    private void encodeDigits(RowBlock rows, int firstRow, RecordBatch batch) {
        for (int row = 0; row < batch.getRowCount(); row++) {
            rows.moveTo(firstRow + row);
            if (!rows.isNull(index)
                    && rows.getLength(index) > SqliteAmounts.MAX_DOUBLE_DIGITS
                    && part.extractValue(codec.encodeValue(column, rows, index)) instanceof String digits) {
                batch.setText(row, field, digits.getBytes(UTF_8));
            } else {
                batch.setNull(row, field);
            }
        }
    }

    private void setNulls(int[] nullRows, int firstRow, RecordBatch batch) {
        int found = Arrays.binarySearch(nullRows, firstRow);
        int endRow = firstRow + batch.getRowCount();
        for (int next = found < 0 ? ~found : found; next < nullRows.length && nullRows[next] < endRow; next++) {
            batch.setNull(nullRows[next] - firstRow, field);
        }
    }

    /** Returns false if it has skipped a value that is not stored as a number, or that needs exact arithmetic. */
    private boolean encodeNumbers(RowBlock rows, int firstRow, RecordBatch batch) {
        long[] values = rows.getValues(index);
        boolean prefersInteger = affinity == SqliteAffinity.NUMERIC || column.kind() == ValueKind.AMOUNT;
        boolean isComplete = true;
        for (int row = 0; row < batch.getRowCount(); row++) {
            double number = convertNumber(rows, values[firstRow + row]);
            if (Double.isNaN(number)) {
                isComplete = false;
            } else if (prefersInteger && RecordBatch.isStoredAsInteger(number)) {
                batch.setInteger(row, field, (long) number);
            } else {
                batch.setReal(row, field, number);
            }
        }
        return isComplete;
    }

    private double convertNumber(RowBlock rows, long value) {
        return column.kind() == ValueKind.AMOUNT
                ? SqliteAmounts.parseShortAmount(rows.getArray(), (int) (value >>> Integer.SIZE), (int) value)
                : SqliteValueCodec.convertNumber(column, value);
    }

    private boolean hasSurrogate(RowBlock rows, int firstRow, int rowCount) {
        long[] values = rows.getValues(index);
        int endRow = firstRow + rowCount;
        int row = firstRow;
        if (rows.isLong(index)) {
            while (row < endRow && !Surrogates.matchesForm(values[row])) {
                row++;
            }
        } else {
            byte[] bytes = rows.getArray();
            while (row < endRow
                    && !Surrogates.matchesForm(bytes, (int) (values[row] >>> Integer.SIZE), (int) values[row])) {
                row++;
            }
        }
        return row < endRow;
    }

    /** Sets the values that need {@link ValueCodec#encodeValue} itself. */
    private void correctRareValues(RowBlock rows, int firstRow, RecordBatch batch, boolean hasSkippedNumbers)
            throws IOException {
        for (int row = 0; row < batch.getRowCount(); row++) {
            rows.moveTo(firstRow + row);
            if (rows.isNull(index)) {
                continue;
            }
            if (hasSurrogate(rows, firstRow + row, 1)
                    || (hasSkippedNumbers && Double.isNaN(convertNumber(rows, rows.getLong(index))))) {
                batch.setField(
                        row,
                        field,
                        createRecord(
                                Collections.singletonList(part.extractValue(codec.encodeValue(column, rows, index))),
                                affinity));
            }
        }
    }

    /** Returns a record of JDBC values; see {@link #appendObject}. */
    public static RecordReader createRecord(List<? extends @Nullable Object> values, SqliteAffinity affinity)
            throws IOException {
        RecordWriter writer = new RecordWriter();
        for (Object value : values) {
            appendObject(writer, value, affinity);
        }
        writer.finishRecord();
        RecordReader reader = new RecordReader();
        reader.wrapRecord(writer.getBytes(), writer.getOffset(), writer.getLength());
        return reader;
    }

    /** Appends a JDBC value. {@code affinity} must not convert it between text and a number. */
    public static void appendObject(RecordWriter output, @Nullable Object value, SqliteAffinity affinity) {
        switch (value) {
            case null -> output.appendNull();
            case Double number
            when affinity != SqliteAffinity.NUMERIC || !RecordBatch.isStoredAsInteger(number) ->
                output.appendReal(number);
            case Number number -> output.appendInteger(number.longValue());
            case byte[] bytes -> output.appendBlob(bytes, 0, bytes.length);
            default -> {
                byte[] text = ((String) value).getBytes(UTF_8);
                output.appendText(text, 0, text.length);
            }
        }
    }
}
