package dev.slicerelay.capture.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.capture.rows.UntranslatableText;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the output of {@code record_out} for one leaf relation to images. That text has all of the relation's columns,
 * excluded ones too, in an order that can differ from that of the root table. Not thread-safe.
 */
final class RecordParser {
    private static final int MAX_CANDIDATE_KEY_COUNT = 64;
    private static final int[] AMBIGUOUS = {};
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final byte[] MAX_INTEGER_TEXT =
            Integer.toString(Integer.MAX_VALUE).getBytes(UTF_8);

    private final CopyText copyText;
    private final List<Column> columns;
    private final List<Integer> keyColumns;
    private final RecordLayouts layouts;
    private final FieldCheck[] checks;
    /** For each field count that has occurred, the field of each column, or {@link #AMBIGUOUS}. */
    private final int[][] fieldsByCount;
    /** The offset of the parenthesis or comma before each field of the current record, and of the closing parenthesis. */
    private final int[] delimiters;

    private final int[] valueStarts;
    private final int[] valueEnds;

    /** Whether the current record has a backslash or two adjacent quotes. */
    private boolean hasEscape;

    /**
     * A column can change among integer, oid and the reg* types, and back, without a rewrite of the table. The text of a
     * value differs among them. Other such changes keep the value's image, or give text that does not parse.
     */
    private enum FieldCheck {
        NONE,
        INTEGER,
        OBJECT_ID,
        NULL_ONLY
    }

    RecordParser(Schema schema, int table, RecordLayouts layouts) {
        this.layouts = layouts;
        columns = schema.getTable(table).getSourceColumns();
        keyColumns = schema.getTable(table).hasSyntheticKey()
                ? List.of()
                : schema.getTable(table).keyColumns();
        copyText = CopyText.forSourceRows(schema, table);
        checks = columns.stream().map(column -> chooseCheck(column, layouts)).toArray(FieldCheck[]::new);
        fieldsByCount = new int[layouts.getMaxFieldCount() + 2][];
        delimiters = new int[layouts.getMaxFieldCount() + 2];
        valueStarts = new int[columns.size()];
        valueEnds = new int[columns.size()];
    }

    private static FieldCheck chooseCheck(Column column, RecordLayouts layouts) {
        if (layouts.mayHideObsoleteText(column.id())) {
            return FieldCheck.NULL_ONLY;
        }
        return switch (column.sqlType()) {
            case "integer" -> FieldCheck.INTEGER;
            case "oid" -> FieldCheck.OBJECT_ID;
            default -> FieldCheck.NONE;
        };
    }

    /**
     * Returns the image that transaction {@code xid} recorded, or null if the record fits several layouts or none, or has
     * text that may be obsolete. {@code line} is scratch space.
     */
    byte @Nullable [] parseRecord(ByteBuffer record, long xid, ByteWriter line) {
        byte[] text = record.array();
        int fieldCount = findDelimiters(record);
        int[] fields = getFields(fieldCount);
        if (fields.length == 0) {
            return null;
        }
        boolean mayHaveObsoleteLabel = xid < layouts.labels().lastAdditionXid();
        boolean isLiteral = !hasEscape && !UntranslatableText.isEscapedRecord(record);
        for (int column = 0; column < fields.length; column++) {
            int field = fields[column];
            if (field == fieldCount) {
                isLiteral = false;
            } else if (!passesCheck(text, field, column)
                    || (mayHaveObsoleteLabel && !hasCurrentLabel(text, field, column, xid))) {
                return null;
            }
        }
        try {
            return isLiteral ? parseLiteralFields(text, fields) : parseAsLine(record, fields, fieldCount, line);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    /** Parses the values where they are, which is the usual case. */
    private byte[] parseLiteralFields(byte[] text, int[] fields) {
        for (int column = 0; column < fields.length; column++) {
            int start = delimiters[fields[column]] + 1;
            int end = delimiters[fields[column] + 1];
            int quoteLength = end - start > 1 && text[start] == '"' ? 1 : 0;
            valueStarts[column] = start == end ? -1 : start + quoteLength;
            valueEnds[column] = end - quoteLength;
        }
        return copyText.parseRanges(text, valueStarts, valueEnds);
    }

    private byte[] parseAsLine(ByteBuffer record, int[] fields, int fieldCount, ByteWriter line) {
        line.clear();
        for (int column = 0; column < fields.length; column++) {
            int field = fields[column];
            if (field == fieldCount) {
                writeInitialValue(columns.get(column), line);
            } else {
                writeCopyField(record.array(), delimiters[field] + 1, delimiters[field + 1], line);
            }
            line.writeByte(column == fields.length - 1 ? '\n' : '\t');
        }
        byte[] image = copyText.parseLine(line.getArray(), 0, line.size());
        return UntranslatableText.isEscapedRecord(record)
                ? UntranslatableText.markIfEscaped(image, line.getArray(), line.size())
                : image;
    }

    /** Returns the text of keys among which is that of {@code record}, or an empty list if they cannot be determined. */
    List<List<String>> listCandidateKeys(ByteBuffer record, long xid) {
        int fieldCount = findDelimiters(record);
        List<List<String>> keys =
                keyColumns.isEmpty() || UntranslatableText.isEscapedRecord(record) ? List.of() : List.of(List.of());
        for (int column : keyColumns) {
            List<String> values = listCandidateValues(record.array(), fieldCount, column, xid);
            if (keys.size() * values.size() > MAX_CANDIDATE_KEY_COUNT) {
                return List.of();
            }
            keys = keys.stream()
                    .flatMap(prefix -> values.stream()
                            .map(value -> Stream.concat(prefix.stream(), Stream.of(value))
                                    .toList()))
                    .toList();
        }
        return keys;
    }

    private List<String> listCandidateValues(byte[] text, int fieldCount, int column, long xid) {
        Column definition = columns.get(column);
        List<String> values = new ArrayList<>();
        for (int field :
                layouts.findFields(definition.id(), fieldCount).stream().toArray()) {
            if (isNull(field)) {
                continue;
            }
            String value = readField(text, field);
            if (!hasCurrentLabel(text, field, column, xid)) {
                return List.of();
            } else if (passesCheck(text, field, column) && isValidValue(definition, value)) {
                values.add(value);
            } else if (layouts.mayHaveHadOtherType(definition.id())) {
                // The field may be the key in an obsolete form, and not another column.
                return List.of();
            }
        }
        return values;
    }

    static boolean isValidValue(Column column, String value) {
        byte[] bytes = value.getBytes(UTF_8);
        try {
            PostgresText.parseValue(column, bytes, 0, bytes.length, new RowWriter(1));
            return !column.sqlType().equals("uuid") || UUID_TEXT.matcher(value).matches();
        } catch (MalformedDataException e) {
            return false;
        }
    }

    private int[] getFields(int fieldCount) {
        if (fieldsByCount[fieldCount] == null) {
            List<BitSet> candidates = columns.stream()
                    .map(column -> layouts.findFields(column.id(), fieldCount))
                    .toList();
            fieldsByCount[fieldCount] = candidates.stream().allMatch(fields -> fields.cardinality() == 1)
                    ? candidates.stream()
                            .mapToInt(fields -> fields.nextSetBit(0))
                            .toArray()
                    : AMBIGUOUS;
        }
        return fieldsByCount[fieldCount];
    }

    private boolean passesCheck(byte[] text, int field, int column) {
        int start = delimiters[field] + 1;
        int end = delimiters[field + 1];
        return switch (checks[column]) {
            case NONE -> true;
            case INTEGER ->
                end - start != MAX_INTEGER_TEXT.length
                        || Arrays.compare(text, start, end, MAX_INTEGER_TEXT, 0, MAX_INTEGER_TEXT.length) <= 0;
            case OBJECT_ID -> hasOnlyDigits(text, start, end);
            case NULL_ONLY -> start == end;
        };
    }

    private static boolean hasOnlyDigits(byte[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (text[index] < '0' || text[index] > '9') {
                return false;
            }
        }
        return true;
    }

    private boolean hasCurrentLabel(byte[] text, int field, int column, long xid) {
        return isNull(field)
                || layouts.labels().isReliable(columns.get(column).id(), () -> readField(text, field), xid);
    }

    /** Returns the text of each field of {@code record}, and null for NULL. */
    List<@Nullable String> splitFields(ByteBuffer record) {
        int fieldCount = findDelimiters(record);
        List<@Nullable String> fields = new ArrayList<>(fieldCount);
        for (int field = 0; field < fieldCount; field++) {
            fields.add(isNull(field) ? null : readField(record.array(), field));
        }
        return fields;
    }

    private boolean isNull(int field) {
        return delimiters[field] + 1 == delimiters[field + 1];
    }

    /** Returns the field count, which exceeds that of every layout by at most 1. */
    private int findDelimiters(ByteBuffer record) {
        byte[] text = record.array();
        int last = record.arrayOffset() + record.remaining() - (UntranslatableText.isEscapedRecord(record) ? 2 : 1);
        int fieldCount = 1;
        boolean quoted = false;
        hasEscape = false;
        delimiters[0] = record.arrayOffset();
        for (int index = delimiters[0] + 1; index < last && fieldCount < delimiters.length - 1; index++) {
            if (text[index] == '"') {
                quoted = !quoted;
                hasEscape |= text[index + 1] == '"';
            } else if (text[index] == ',' && !quoted) {
                delimiters[fieldCount++] = index;
            } else if (text[index] == '\\') {
                hasEscape = true;
            }
        }
        delimiters[fieldCount] = last;
        return fieldCount;
    }

    private String readField(byte[] text, int field) {
        int start = delimiters[field] + 1;
        int length = delimiters[field + 1] - start;
        return length > 1 && text[start] == '"'
                ? new String(text, start + 1, length - 2, UTF_8)
                        .replace("\"\"", "\"")
                        .replace("\\\\", "\\")
                : new String(text, start, length, UTF_8);
    }

    private static void writeInitialValue(Column column, ByteWriter line) {
        String value = column.initialValue();
        byte[] field = (value == null ? "\\N" : value.replace("\\", "\\\\").replace("\t", "\\t")).getBytes(UTF_8);
        line.writeRaw(field, 0, field.length);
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
