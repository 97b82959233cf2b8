package dev.slicerelay.model;

import static dev.slicerelay.model.NumberText.formatFloat;
import static dev.slicerelay.model.NumberText.writeAscii;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Converts between image values and PostgreSQL's text form under {@code TimeZone = UTC}, {@code DateStyle = ISO},
 * {@code bytea_output = hex} and a positive {@code extra_float_digits}. {@link CopyText} converts whole rows.
 */
public final class PostgresText {
    /** The {@link Column#sqlType} of a {@link ValueKind#PADDED_TEXT} column whose images have no trailing spaces. */
    public static final String UNPADDED_TYPE = "bpchar";

    private static final String PADDED_TYPE_PREFIX = "character(";

    private static final int[] HEX_VALUES = IntStream.range(0, 256)
            .map(digit -> HexFormat.isHexDigit(digit) ? HexFormat.fromHexDigit(digit) : -1)
            .toArray();

    private PostgresText() {}

    /** Parses a value of a kind that {@link ValueKind#isLong}, or throws {@link MalformedDataException}. */
    public static long parseLong(Column column, byte[] text, int offset, int length) {
        int end = offset + length;
        try {
            return switch (column.kind()) {
                case INTEGER -> NumberText.parseInteger(text, offset, end);
                case BOOLEAN -> parseBoolean(text, offset, length);
                case REAL -> Float.floatToIntBits(Float.parseFloat(new String(text, offset, length, ISO_8859_1)));
                case DOUBLE ->
                    Double.doubleToLongBits(Double.parseDouble(new String(text, offset, length, ISO_8859_1)));
                case DECIMAL -> NumberText.parseDecimal(text, offset, end, column.scale());
                case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> TemporalText.parseTemporal(column.kind(), text, offset, end);
                case NUMERIC, AMOUNT, PADDED_TEXT, BYTES, TEXT -> throw createKindError(column);
            };
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw createParseError(column, new String(text, offset, length, UTF_8), e);
        }
    }

    public static long parseLong(Column column, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return parseLong(column, bytes, 0, bytes.length);
    }

    public static void parseValue(Column column, String text, RowWriter output) {
        byte[] bytes = text.getBytes(UTF_8);
        parseValue(column, bytes, 0, bytes.length, output);
    }

    /** Adds one value to {@code output}, or throws {@link MalformedDataException}. A numeric keeps its scale. */
    public static void parseValue(Column column, byte[] text, int offset, int length, RowWriter output) {
        if (column.kind().isLong()) {
            output.addLong(parseLong(column, text, offset, length));
        } else if (column.kind() == ValueKind.BYTES) {
            byte[] bytes = parseBytea(column, text, offset, length);
            output.addBytes(bytes, 0, bytes.length);
        } else if (column.kind() == ValueKind.PADDED_TEXT && column.sqlType().equals(UNPADDED_TYPE)) {
            output.addBytes(text, offset, getUnpaddedLength(text, offset, length));
        } else if (column.kind() == ValueKind.PADDED_TEXT && column.scale() > 0 && length > column.scale()) {
            // A PostgreSQL office pads to as many characters as the source does bytes.
            output.addBytes(text, offset, Math.max(column.scale(), getUnpaddedLength(text, offset, length)));
        } else if (MoneyText.isMoney(column)) {
            output.addString(MoneyText.formatImage(column, new String(text, offset, length, UTF_8)));
        } else {
            output.addBytes(text, offset, length);
        }
    }

    /** Returns the row of each column's {@link Column#initialValue}. */
    public static Row parseInitialValues(List<Column> columns) {
        RowWriter writer = new RowWriter(columns.size());
        for (Column column : columns) {
            if (column.initialValue() == null) {
                writer.addNull();
            } else {
                parseValue(column, column.initialValue(), writer);
            }
        }
        return new RowReader(columns).wrap(writer.finishRow());
    }

    /** Returns the length of a value without its trailing spaces. */
    public static int getUnpaddedLength(byte[] text, int offset, int length) {
        int unpaddedLength = length;
        while (unpaddedLength > 0 && text[offset + unpaddedLength - 1] == ' ') {
            unpaddedLength--;
        }
        return unpaddedLength;
    }

    /** Appends the text of a value of a kind that {@link ValueKind#isLong}. */
    public static void writeLong(Column column, long value, ByteWriter output) {
        switch (column.kind()) {
            case INTEGER -> NumberText.writeInteger(value, output);
            case BOOLEAN -> output.writeByte(value == 0 ? 'f' : 't');
            case REAL -> writeAscii(formatFloat(Float.toString(Float.intBitsToFloat((int) value)), 6), output);
            case DOUBLE -> writeAscii(formatFloat(Double.toString(Double.longBitsToDouble(value)), 15), output);
            case DECIMAL -> NumberText.writeDecimal(value, column.scale(), output);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> TemporalText.writeTemporal(column.kind(), value, output);
            case NUMERIC, AMOUNT, PADDED_TEXT, BYTES, TEXT -> throw createKindError(column);
        }
    }

    public static String formatLong(Column column, long value) {
        ByteWriter output = new ByteWriter(32);
        writeLong(column, value, output);
        return new String(output.getArray(), 0, output.size(), ISO_8859_1);
    }

    /** Returns the text of the non-NULL value at {@code index} of {@code row}. */
    public static String formatValue(Column column, Row row, int index) {
        if (column.kind().isLong()) {
            return formatLong(column, row.getLong(index));
        }
        return column.kind() == ValueKind.BYTES
                ? "\\x" + HexFormat.of().formatHex(row.getBytes(index))
                : row.getString(index);
    }

    /** Returns the text of each key value. Only a row that an office wrote itself can have a NULL in its key. */
    public static List<String> formatKey(Table table, byte[] key) {
        List<Column> columns = table.getColumns(table.keyColumns());
        Row row = new RowReader(columns).wrap(key);
        return IntStream.range(0, columns.size())
                .mapToObj(index -> row.isNull(index) ? "NULL" : formatValue(columns.get(index), row, index))
                .toList();
    }

    /**
     * Returns the key for {@code values}, which a user may have typed, or throws {@link ConfigurationException}. In a table with
     * a {@link SyntheticKey}, all values of a row, with NULL as that word, stand for its first copy.
     */
    public static byte[] parseKey(Table table, List<String> values) {
        boolean isWholeRow =
                table.hasSyntheticKey() && !String.join(",", values).matches("\\\\x\\p{XDigit}{40}");
        List<Column> columns = isWholeRow ? table.getSourceColumns() : table.getColumns(table.keyColumns());
        if (values.size() != columns.size()) {
            throw new ConfigurationException("the key of table " + table.getDisplayName() + " has the columns "
                    + columns.stream().map(Column::name).toList() + ", but the values are " + values);
        }
        try {
            if (isWholeRow) {
                byte[] image = CopyText.forSourceRows(table, _ -> true)
                        .parseValues(index -> values.get(index).equals("NULL")
                                ? null
                                : normalizeInput(columns.get(index), values.get(index)));
                return SyntheticKey.numberKey(RowWriter.extractKey(table, image), 1);
            }
            return CopyText.forKeys(table).parseValues(index -> normalizeInput(columns.get(index), values.get(index)));
        } catch (MalformedDataException e) {
            throw new ConfigurationException(
                    "invalid key of table " + table.getDisplayName() + ": " + e.getMessage(), e);
        }
    }

    private static String normalizeInput(Column column, String value) {
        String type = column.sqlType();
        if (column.kind() == ValueKind.PADDED_TEXT && type.startsWith(PADDED_TYPE_PREFIX)) {
            int width = Integer.parseInt(type, PADDED_TYPE_PREFIX.length(), type.length() - 1, 10);
            return value + " ".repeat(Math.max(0, width - value.codePointCount(0, value.length())));
        }
        return type.equals("uuid") ? value.toLowerCase(Locale.ROOT) : value;
    }

    private static long parseBoolean(byte[] text, int offset, int length) {
        if (length == 1 && (text[offset] == 't' || text[offset] == 'f')) {
            return text[offset] == 't' ? 1 : 0;
        }
        return switch (new String(text, offset, length, ISO_8859_1)) {
            case "true" -> 1;
            case "false" -> 0;
            default -> throw new IllegalArgumentException("expected t, f, true or false");
        };
    }

    /** Without the optimizing compiler, which offices do not run, {@link HexFormat#parseHex} is several times slower. */
    private static byte[] parseBytea(Column column, byte[] text, int offset, int length) {
        byte[] bytes = new byte[Math.max(0, length / 2 - 1)];
        int invalid = length >= 2 && length % 2 == 0 && text[offset] == '\\' && text[offset + 1] == 'x' ? 0 : -1;
        for (int index = 0, digit = offset + 2; index < bytes.length; index++, digit += 2) {
            int value = (HEX_VALUES[text[digit] & 0xFF] << 4) | HEX_VALUES[text[digit + 1] & 0xFF];
            invalid |= value;
            bytes[index] = (byte) value;
        }
        if (invalid < 0) {
            throw createParseError(
                    column,
                    new String(text, offset, length, UTF_8),
                    new IllegalArgumentException("expected \\x and pairs of hexadecimal digits"));
        }
        return bytes;
    }

    private static MalformedDataException createParseError(Column column, String text, RuntimeException cause) {
        return new MalformedDataException(
                "\"" + text + "\" is not a valid " + column.sqlType() + " value for column " + column.name(), cause);
    }

    private static IllegalStateException createKindError(Column column) {
        return new IllegalStateException("column " + column.name() + " of kind " + column.kind() + " is a byte string");
    }
}
