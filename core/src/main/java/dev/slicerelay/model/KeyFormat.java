package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns of a table's key, with only the properties that affect its encoding. */
public record KeyFormat(List<Column> columns) {
    private static final List<ValueKind> TEMPORAL_KINDS =
            List.of(ValueKind.DATE, ValueKind.TIMESTAMP, ValueKind.TIMESTAMPTZ);

    /** What the text of each of {@link #TEMPORAL_KINDS} lacks of the next. */
    private static final List<String> TEMPORAL_SUFFIXES = List.of(" 00:00:00", "+00");

    public KeyFormat {
        columns = Column.getLayout(columns);
    }

    public static KeyFormat forTable(Table table) {
        return new KeyFormat(table.getColumns(table.keyColumns()));
    }

    /** Returns whether the key is a {@link SyntheticKey}. */
    public boolean isSynthetic() {
        return columns.getFirst().id() == SyntheticKey.COLUMN.id()
                && columns.getFirst().kind() == ValueKind.BYTES;
    }

    /** Returns a number that is equal for two formats with the same columns and encodings. A widening does not change it. */
    public long computeHash() {
        long hash = 0;
        for (Column column : columns) {
            String description = column.id() + " " + column.kind() + " " + column.scale();
            hash = Hashing.addLong(hash, Hashing.hashBytes(description.getBytes(UTF_8)));
        }
        return hash >>> 1;
    }

    /**
     * Returns the key of {@code target} whose columns have the text of those of {@code key}, or null unless there is one that
     * converts back to {@code key}.
     */
    public byte @Nullable [] convertKey(byte[] key, KeyFormat target) {
        if (columns.size() != target.columns.size() || isSynthetic() != target.isSynthetic()) {
            return null;
        }
        if (IntStream.range(0, columns.size())
                .allMatch(index -> hasEqualEncoding(columns.get(index), target.columns.get(index)))) {
            return key;
        }
        byte[] converted = castKey(key, target);
        return converted != null && Arrays.equals(target.castKey(converted, this), key) ? converted : null;
    }

    /** A date is its midnight, and a timestamp without a time zone is in UTC. */
    private byte @Nullable [] castKey(byte[] key, KeyFormat target) {
        List<@Nullable String> texts = formatKey(key);
        for (int index = 0; index < columns.size(); index++) {
            String text = texts.get(index);
            int from = TEMPORAL_KINDS.indexOf(columns.get(index).kind());
            int to = TEMPORAL_KINDS.indexOf(target.columns.get(index).kind());
            if (text != null && from >= 0 && to >= 0) {
                String suffix = String.join("", TEMPORAL_SUFFIXES.subList(Math.min(from, to), Math.max(from, to)));
                texts.set(index, from < to ? text + suffix : text.replaceFirst(Pattern.quote(suffix) + "$", ""));
            }
        }
        return target.parseKey(texts);
    }

    private static boolean hasEqualEncoding(Column first, Column second) {
        return first.kind() == second.kind()
                && first.scale() == second.scale()
                && (first.kind() != ValueKind.PADDED_TEXT || first.sqlType().equals(second.sqlType()));
    }

    /** Returns the text of each value of {@code key}, and null for NULL. */
    public List<@Nullable String> formatKey(byte[] key) {
        Row row = new RowReader(columns).wrap(key);
        List<@Nullable String> texts = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            texts.add(row.isNull(index) ? null : PostgresText.formatValue(columns.get(index), row, index));
        }
        return texts;
    }

    /** Returns the key with the values {@code texts}, or null if one is NULL or invalid. */
    public byte @Nullable [] parseKey(List<@Nullable String> texts) {
        RowWriter output = new RowWriter(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            String text = texts.get(index);
            if (text == null) {
                return null;
            }
            byte[] bytes = text.getBytes(UTF_8);
            boolean trimsFraction = column.kind() == ValueKind.NUMERIC || column.kind() == ValueKind.INTEGER;
            try {
                PostgresText.parseValue(
                        column,
                        bytes,
                        0,
                        trimsFraction ? NumberText.trimFraction(bytes, 0, bytes.length) : bytes.length,
                        output);
            } catch (MalformedDataException e) {
                return null;
            }
        }
        return output.finishRow();
    }

    /** Returns {@code key} without the number that distinguishes the copies of a row. */
    public byte[] removeCopyNumber(byte[] key) {
        return isSynthetic() ? SyntheticKey.numberKey(key, 0) : key;
    }

    public byte[] encodeFormat() {
        ByteWriter output = new ByteWriter();
        output.writeList(columns, column -> {
            output.writeSigned(column.id());
            output.writeString(column.kind().name());
            output.writeSigned(column.scale());
            output.writeString(column.sqlType());
        });
        return output.toByteArray();
    }

    public static KeyFormat decodeFormat(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        return new KeyFormat(input.readList(() -> new Column(
                (int) input.readSigned(),
                "",
                ValueKind.valueOf(input.readString()),
                (int) input.readSigned(),
                input.readString(),
                false)));
    }
}
