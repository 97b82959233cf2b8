package dev.slicerelay.office.apply.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import dev.slicerelay.office.apply.sqlite.values.FieldEncoder;
import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on the fields of SQLite records. */
final class Fields {
    private Fields() {}

    static int[] toArray(List<Integer> fields) {
        int[] array = new int[fields.size()];
        for (int index = 0; index < array.length; index++) {
            array[index] = fields.get(index);
        }
        return array;
    }

    /** Finishes the record of {@code writer}, and returns {@code reader} positioned on it. */
    static RecordReader finishRecord(RecordWriter writer, RecordReader reader) throws IOException {
        writer.finishRecord();
        reader.wrapRecord(writer.getBytes(), writer.getOffset(), writer.getLength());
        return reader;
    }

    /** Returns {@code reader}, positioned on the record of {@code change}. */
    static RecordReader readChange(ChangeCursor change, RecordReader reader) throws IOException {
        reader.wrapRecord(change.getBytes(), change.getOffset(), change.getLength());
        return reader;
    }

    /** Returns a record of JDBC values, each in its own storage class. */
    static RecordReader createRecord(List<? extends @Nullable Object> values) throws IOException {
        return FieldEncoder.createRecord(values, SqliteAffinity.BLOB);
    }

    /** Returns a new record with {@code fields} of {@code row}, among which {@link TableLayout#ROWID} stands for {@code rowid}. */
    static RecordReader selectFields(long rowid, RecordReader row, List<Integer> fields) throws IOException {
        RecordWriter writer = new RecordWriter();
        writer.startRecord();
        for (int field : fields) {
            if (field == TableLayout.ROWID) {
                writer.appendInteger(rowid);
            } else {
                writer.appendField(row, field);
            }
        }
        return finishRecord(writer, new RecordReader());
    }

    /** Returns the JDBC value of a field. */
    static @Nullable Object getValue(RecordReader row, int field) {
        if (row.isNull(field)) {
            return null;
        }
        if (row.isInteger(field)) {
            return row.getInteger(field);
        }
        if (row.isReal(field)) {
            return row.getReal(field);
        }
        int offset = row.getFieldOffset(field);
        int length = row.getFieldLength(field);
        return row.isText(field)
                ? new String(row.getBytes(), offset, length, UTF_8)
                : Arrays.copyOfRange(row.getBytes(), offset, offset + length);
    }

    static boolean isIdentical(RecordReader first, RecordReader second, int field) {
        if (first.getSerialType(field) != second.getSerialType(field)) {
            return false;
        }
        int firstOffset = first.getFieldOffset(field);
        int secondOffset = second.getFieldOffset(field);
        int length = first.getFieldLength(field);
        return Arrays.equals(
                first.getBytes(),
                firstOffset,
                firstOffset + length,
                second.getBytes(),
                secondOffset,
                secondOffset + length);
    }

    static boolean hasIdenticalPrefix(RecordReader first, RecordReader second, int fieldCount) {
        for (int field = 0; field < fieldCount; field++) {
            if (!isIdentical(first, second, field)) {
                return false;
            }
        }
        return true;
    }

    static boolean hasNullInPrefix(RecordReader row, int fieldCount) {
        for (int field = 0; field < fieldCount; field++) {
            if (row.isNull(field)) {
                return true;
            }
        }
        return false;
    }
}
