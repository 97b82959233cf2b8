package dev.slicerelay.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts the output of {@code record_out} for one leaf relation to images. That text has all of the relation's columns,
 * excluded ones too, in an order that can differ from that of the root table. Not thread-safe.
 */
final class RecordParser {
    private static final byte[] MAX_INTEGER_TEXT =
            Integer.toString(Integer.MAX_VALUE).getBytes(UTF_8);

    private final CopyText copyText;
    private final List<Column> columns;
    private final LabelHistory labels;
    private final int[] fieldOfColumn;
    private final int[] integerFields;
    private final int[] objectIdFields;

    /** The offset of the parenthesis or comma before each field, and of the closing parenthesis. */
    private final int[] delimiters;

    RecordParser(Schema schema, int table, TableFingerprint.Leaf leaf, LabelHistory labels) {
        this.labels = labels;
        columns = schema.getTable(table).columns();
        copyText = CopyText.forRows(schema, table);
        fieldOfColumn = columns.stream()
                .mapToInt(column -> leaf.columnIds().indexOf(column.id()))
                .toArray();
        integerFields = findFields("integer");
        objectIdFields = findFields("oid");
        delimiters = new int[leaf.columnIds().size() + 1];
    }

    private int[] findFields(String sqlType) {
        return IntStream.range(0, columns.size())
                .filter(column -> columns.get(column).sqlType().equals(sqlType))
                .map(column -> fieldOfColumn[column])
                .toArray();
    }

    /**
     * Returns the image that transaction {@code xid} recorded. {@code line} is scratch space.
     *
     * @throws MalformedDataException if the text does not fit the columns, or may be obsolete
     */
    byte[] parseRecord(byte[] text, int offset, int length, long xid, ByteWriter line) {
        findDelimiters(text, offset, offset + length - 1);
        requireCurrentNumberTypes(text);
        line.clear();
        for (int column = 0; column < fieldOfColumn.length; column++) {
            int field = fieldOfColumn[column];
            int start = line.size();
            writeCopyField(text, delimiters[field] + 1, delimiters[field + 1], line);
            if (xid < labels.lastAdditionXid()
                    && delimiters[field] + 1 < delimiters[field + 1]
                    && !labels.isReliable(
                            columns.get(column).id(),
                            new String(line.getArray(), start, line.size() - start, UTF_8),
                            xid)) {
                throw new MalformedDataException(
                        "column " + columns.get(column).name() + " may have an obsolete enum label");
            }
            line.writeByte(column == fieldOfColumn.length - 1 ? '\n' : '\t');
        }
        return copyText.parseLine(line.getArray(), 0, line.size());
    }

    /**
     * A column can change among integer, oid and the reg* types, and back, without a rewrite of the table. The text of a
     * value differs among them. Other such changes keep the value's image, or give text that does not parse.
     */
    private void requireCurrentNumberTypes(byte[] text) {
        for (int field : integerFields) {
            int start = delimiters[field] + 1;
            int length = delimiters[field + 1] - start;
            if (length == MAX_INTEGER_TEXT.length
                    && Arrays.compare(text, start, start + length, MAX_INTEGER_TEXT, 0, length) > 0) {
                throw new MalformedDataException("field " + field + " of a change record is not an integer");
            }
        }
        for (int field : objectIdFields) {
            for (int index = delimiters[field] + 1; index < delimiters[field + 1]; index++) {
                if (text[index] < '0' || text[index] > '9') {
                    throw new MalformedDataException("field " + field + " of a change record is not an oid");
                }
            }
        }
    }

    private void findDelimiters(byte[] text, int first, int last) {
        int fieldCount = 1;
        boolean quoted = false;
        delimiters[0] = first;
        for (int index = first + 1; index < last && fieldCount < delimiters.length; index++) {
            if (text[index] == '"') {
                quoted = !quoted;
            } else if (text[index] == ',' && !quoted) {
                delimiters[fieldCount++] = index;
            }
        }
        if (fieldCount != delimiters.length - 1) {
            throw new MalformedDataException(
                    "a change record does not have exactly " + (delimiters.length - 1) + " fields");
        }
        delimiters[fieldCount] = last;
    }

    /** An empty field is NULL. A quoted one doubles its backslashes, as COPY does, and its quotes. */
    private static void writeCopyField(byte[] text, int start, int end, ByteWriter line) {
        if (start == end) {
            line.writeByte('\\');
            line.writeByte('N');
        } else if (text[start] != '"') {
            line.writeRaw(text, start, end - start);
        } else {
            int index = start + 1;
            while (index < end - 1) {
                byte value = text[index];
                if (value == '\t') {
                    line.writeByte('\\');
                    line.writeByte('t');
                } else {
                    line.writeByte(value);
                }
                index += value == '"' ? 2 : 1;
            }
        }
    }
}
