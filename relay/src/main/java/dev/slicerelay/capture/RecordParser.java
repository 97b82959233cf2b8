package dev.slicerelay.capture;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;

/**
 * Converts the output of {@code record_out} for one leaf relation to images. That text has all of the relation's columns,
 * excluded ones too, in an order that can differ from that of the root table. Not thread-safe.
 */
final class RecordParser {

    private final CopyText copyText;
    private final int[] fieldOfColumn;

    /** The offset of the parenthesis or comma before each field, and of the closing parenthesis. */
    private final int[] delimiters;

    RecordParser(Schema schema, int table, TableFingerprint.Leaf leaf) {

        copyText = CopyText.forRows(schema, table);
        fieldOfColumn = schema.getTable(table).columns().stream()
                .mapToInt(column -> leaf.columnIds().indexOf(column.id()))
                .toArray();
        delimiters = new int[leaf.columnIds().size() + 1];
    }

    /** Returns the image, or throws {@link MalformedDataException}. {@code line} is scratch space. */
    byte[] parseRecord(byte[] text, int offset, int length, ByteWriter line) {
        findDelimiters(text, offset, offset + length - 1);
        line.clear();
        for (int column = 0; column < fieldOfColumn.length; column++) {
            int field = fieldOfColumn[column];
            writeCopyField(text, delimiters[field] + 1, delimiters[field + 1], line);
            line.writeByte(column == fieldOfColumn.length - 1 ? '\n' : '\t');
        }
        return copyText.parseLine(line.getArray(), 0, line.size());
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
