package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the images of one table and PostgreSQL's text, as COPY lines or as separate values. Not thread-safe.
 *
 * <p>Parsing removes the trailing fractional zeros of a {@link ValueKind#NUMERIC} in a key or at either end of a foreign
 * key. Equal values then have equal text, which is how SQLite compares them.
 */
public final class CopyText {
    private static final String CONTROL_CHARACTERS = "\b\t\n\013\f\r";
    private static final String ESCAPE_LETTERS = "btnvfr";

    private final Column[] columns;
    private final boolean[] trimmedColumns;
    private final ByteWriter unescaped = new ByteWriter();
    private RowWriter writer;
    private @Nullable UnaryOperator<byte[]> keyAppender;

    private CopyText(List<Column> columns, IntPredicate isCompared) {
        this.columns = columns.toArray(Column[]::new);
        trimmedColumns = new boolean[columns.size()];
        for (int index = 0; index < trimmedColumns.length; index++) {
            trimmedColumns[index] = columns.get(index).kind() == ValueKind.NUMERIC && isCompared.test(index);
        }
        writer = new RowWriter(columns.size());
    }

    /** Returns a converter for all columns of the table at index {@code table}. */
    public static CopyText forRows(Schema schema, int table) {

        return new CopyText(schema.getTable(table).columns(), schema.listComparedColumns(table)::contains);
    }

    /** Returns a parser of the columns that the source has, which appends the table's {@link SyntheticKey} if it has one. */
    public static CopyText forSourceRows(Schema schema, int table) {
        return forSourceRows(schema.getTable(table), schema.listComparedColumns(table)::contains);
    }

    static CopyText forSourceRows(Table table, IntPredicate isCompared) {
        CopyText parser = new CopyText(table.getSourceColumns(), isCompared);
        parser.keyAppender = table.hasSyntheticKey() ? SyntheticKey.createAppender(table.getSourceColumns()) : null;
        return parser;
    }

    /** Returns a converter for the key columns of {@code table}, in key order. */
    public static CopyText forKeys(Table table) {
        return new CopyText(table.getColumns(table.keyColumns()), _ -> true);
    }

    public byte[] parseLine(byte[] line) {
        return parseLine(line, 0, line.length);
    }

    /** Returns the image of one line, with or without its line feed, or throws {@link MalformedDataException}. */
    public byte[] parseLine(byte[] line, int offset, int length) {
        int end = length > 0 && line[offset + length - 1] == '\n' ? offset + length - 1 : offset + length;
        try {
            int start = offset;
            int column = 0;
            for (; column < columns.length && start <= end; column++) {
                start = parseField(column, line, start, end) + 1;
            }
            if (column < columns.length || start <= end) {
                throw new MalformedDataException("COPY line does not have exactly " + columns.length + " fields");
            }
            return finishRow();
        } catch (MalformedDataException e) {
            throw discardRow(e);
        }
    }

    /** Returns the image of the unescaped values between {@code starts} and {@code ends} in {@code text}. A negative start stands for NULL. */
    public byte[] parseRanges(byte[] text, int[] starts, int[] ends) {
        try {
            for (int column = 0; column < columns.length; column++) {
                if (starts[column] < 0) {
                    writer.addNull();
                } else {
                    addValue(column, text, starts[column], ends[column]);
                }
            }
            return finishRow();
        } catch (MalformedDataException e) {
            throw discardRow(e);
        }
    }

    /** Returns the image of the unescaped text that {@code values} has for each column index. */
    public <E extends Exception> byte[] parseValues(TextSource<E> values) throws E {
        String[] texts = new String[columns.length];
        for (int column = 0; column < columns.length; column++) {
            texts[column] = values.getText(column);
        }
        try {
            for (int column = 0; column < columns.length; column++) {
                if (texts[column] == null) {
                    writer.addNull();
                } else {
                    byte[] text = texts[column].getBytes(UTF_8);
                    addValue(column, text, 0, text.length);
                }
            }
            return finishRow();
        } catch (MalformedDataException e) {
            throw discardRow(e);
        }
    }

    /** Returns the unescaped text of each field of a line that ends with a line feed, and null for NULL. */
    public List<@Nullable String> splitLine(byte[] line) {
        List<@Nullable String> fields = new ArrayList<>();
        int start = 0;
        for (int end = 0; end < line.length; end++) {
            if (line[end] == '\t' || line[end] == '\n') {
                unescapeField(line, start, end);
                boolean isNull = line[start] == '\\' && line[start + 1] == 'N';
                fields.add(isNull ? null : new String(unescaped.getArray(), 0, unescaped.size(), UTF_8));
                start = end + 1;
            }
        }
        return fields;
    }

    /** Appends {@code row} as one line, with its line feed. */
    public void writeLine(Row row, ByteWriter output) {
        for (int column = 0; column < columns.length; column++) {
            if (row.isNull(column)) {
                output.writeByte('\\');
                output.writeByte('N');
            } else if (columns[column].kind().isLong()) {
                PostgresText.writeLong(columns[column], row.getLong(column), output);
            } else if (columns[column].kind() == ValueKind.BYTES) {
                output.writeByte('\\');
                NumberText.writeAscii(PostgresText.formatValue(columns[column], row, column), output);
            } else {
                writeEscaped(row.getArray(), row.getOffset(column), row.getLength(column), output);
            }
            output.writeByte(column == columns.length - 1 ? '\n' : '\t');
        }
    }

    /** Adds the field at {@code start} and returns its end. */
    private int parseField(int column, byte[] line, int start, int lineEnd) {
        int end = start;
        boolean escaped = false;
        for (; end < lineEnd && line[end] != '\t'; end++) {
            escaped |= line[end] == '\\';
        }
        if (!escaped) {
            addValue(column, line, start, end);
        } else if (end - start == 2 && line[start + 1] == 'N') {
            writer.addNull();
        } else if (columns[column].kind() == ValueKind.BYTES && line[start] == '\\') {
            // The only escape in a bytea is that of its first character.
            addValue(column, line, start + 1, end);
        } else {
            unescapeField(line, start, end);
            addValue(column, unescaped.getArray(), 0, unescaped.size());
        }
        return end;
    }

    /** Decodes the escapes that COPY TO emits, which never include octal or hexadecimal ones. */
    private void unescapeField(byte[] line, int start, int end) {
        unescaped.clear();
        int index = start;
        while (index < end) {
            int value = line[index++];
            if (value == '\\' && index < end) {
                value = line[index++];
                int escape = ESCAPE_LETTERS.indexOf(value);
                value = escape < 0 ? value : CONTROL_CHARACTERS.charAt(escape);
            }
            unescaped.writeByte(value);
        }
    }

    private void addValue(int column, byte[] text, int start, int end) {
        int valueEnd = trimmedColumns[column] ? NumberText.trimFraction(text, start, end) : end;
        PostgresText.parseValue(columns[column], text, start, valueEnd - start, writer);
    }

    private byte[] finishRow() {
        return keyAppender == null ? writer.finishRow() : keyAppender.apply(writer.finishRow());
    }

    private MalformedDataException discardRow(MalformedDataException cause) {
        writer = new RowWriter(columns.length);
        return cause;
    }

    private static void writeEscaped(byte[] text, int offset, int length, ByteWriter output) {
        int start = offset;
        for (int index = offset; index < offset + length; index++) {
            byte value = text[index];
            if (value == '\\' || (value >= '\b' && value <= '\r')) {
                output.writeRaw(text, start, index - start);
                output.writeByte('\\');
                output.writeByte(value == '\\' ? '\\' : ESCAPE_LETTERS.charAt(value - '\b'));
                start = index + 1;
            }
        }
        output.writeRaw(text, start, offset + length - start);
    }

    /** The values of one row, such as the current row of a result set. */
    @FunctionalInterface
    public interface TextSource<E extends Exception> {
        /** Returns the text of the column at the zero-based index, or null for NULL. */
        @Nullable
        String getText(int column) throws E;
    }
}
