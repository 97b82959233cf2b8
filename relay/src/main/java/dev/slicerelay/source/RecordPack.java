package dev.slicerelay.source;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The change records in one row of the journal. Its old and its new text are each the output of {@code record_out} for one or more rows,
 * concatenated, and the two versions of an updated row have the same index.
 *
 * <p>A question mark before the old text marks a pack whose rows may belong to an inheritance child, or may be in another pack too. A space after a text marks one in which
 * the journal query has escaped bytes, and is repeated after each of its rows. A tilde precedes both rows of a {@link Kind#PARTIAL} record.
 */
public final class RecordPack {
    private static final List<Images> UNREADABLE = List.of(new Images(null, null, Kind.DOUBTFUL));

    private RecordPack() {}

    /** What a record's rows show. */
    public enum Kind {
        WHOLE,
        /** An update in which a field that is NULL in both rows has any value, which is the same in both. */
        PARTIAL,
        /** Only which keys may have changed. */
        DOUBTFUL
    }

    /** One change record. Without any row, it stands for unknown changes of its relation. */
    public record Images(
            @Nullable ByteBuffer oldRow, @Nullable ByteBuffer newRow, Kind kind) {}

    /** Returns the records of two texts, which begin at position 0 of heap buffers. A malformed pack yields one record without rows. */
    public static List<Images> splitPack(@Nullable ByteBuffer oldText, @Nullable ByteBuffer newText) {
        boolean isExact = oldText == null || !oldText.hasRemaining() || oldText.get(0) != '?';
        List<ByteBuffer> oldRows = splitRows(oldText, isExact ? 0 : 1);
        List<ByteBuffer> newRows = splitRows(newText, 0);
        int count = Math.max(oldRows.size(), newRows.size());
        if (count == 0 || (oldText != null && oldRows.size() < count) || (newText != null && newRows.size() < count)) {
            return UNREADABLE;
        }
        List<Images> records = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            ByteBuffer oldRow = oldText == null ? null : oldRows.get(index);
            ByteBuffer newRow = newText == null ? null : newRows.get(index);
            if (isPartial(oldRow) != isPartial(newRow)) {
                return UNREADABLE;
            }
            Kind kind = isPartial(oldRow) ? Kind.PARTIAL : Kind.WHOLE;
            records.add(new Images(removeTilde(oldRow), removeTilde(newRow), isExact ? kind : Kind.DOUBTFUL));
        }
        return records;
    }

    /** Returns the unquoted fields of PostgreSQL's text form of a row, with null for NULL, or nothing if {@code text} is not one. */
    public static Optional<List<@Nullable String>> splitFields(String text) {
        if (!text.startsWith("(") || !text.endsWith(")")) {
            return Optional.empty();
        }
        List<@Nullable String> fields = new ArrayList<>();
        StringBuilder field = new StringBuilder();
        int start = 1;
        boolean isQuoted = false;
        for (int index = 1; index < text.length(); index++) {
            char character = text.charAt(index);
            boolean isLast = index == text.length() - 1;
            if (isLast || (character == ',' && !isQuoted)) {
                fields.add(index == start ? null : field.toString());
                field.setLength(0);
                start = index + 1;
            } else if (character == '\\' || (isQuoted && character == '"' && text.charAt(index + 1) == '"')) {
                field.append(text.charAt(++index));
            } else if (character == '"') {
                isQuoted = !isQuoted;
            } else {
                field.append(character);
            }
        }
        return isQuoted || start != text.length() ? Optional.empty() : Optional.of(fields);
    }

    private static boolean isPartial(@Nullable ByteBuffer row) {
        return row != null && row.get(0) == '~';
    }

    private static @Nullable ByteBuffer removeTilde(@Nullable ByteBuffer row) {
        return row != null && isPartial(row) ? row.slice(1, row.limit() - 1) : row;
    }

    /** Returns no row if the text is malformed. A field with a parenthesis is quoted, and doubles its own quotes. */
    private static List<ByteBuffer> splitRows(@Nullable ByteBuffer text, int firstIndex) {
        if (text == null || !text.hasRemaining()) {
            return List.of();
        }
        byte[] bytes = text.array();
        int offset = text.arrayOffset();
        boolean isEscaped = text.get(text.limit() - 1) == ' ';
        int end = text.limit() - (isEscaped ? 1 : 0);
        List<ByteBuffer> rows = new ArrayList<>();
        int start = firstIndex;
        boolean isQuoted = false;
        for (int index = start; index < end; index++) {
            byte value = bytes[offset + index];
            isQuoted ^= value == '"';
            if (value == ')' && !isQuoted) {
                if (bytes[offset + start + (bytes[offset + start] == '~' ? 1 : 0)] != '(') {
                    return List.of();
                }
                ByteBuffer row = text.slice(start, index + 1 - start);
                rows.add(
                        isEscaped
                                ? ByteBuffer.allocate(row.limit() + 1)
                                        .put(row)
                                        .put((byte) ' ')
                                        .flip()
                                : row);
                start = index + 1;
            }
        }
        return start == end ? rows : List.of();
    }
}
