package dev.slicerelay.capture.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.model.ValueKind;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.postgresql.PGConnection;

/**
 * Text that has no UTF-8 form, which would fail the query that reads it. The source replaces each such byte with a marker and
 * two control characters, so that different keys stay different. A row with a marker is one of {@link UnreadableRows}.
 */
public final class UntranslatableText {
    private static final Set<String> TRANSLATABLE_ENCODINGS = Set.of("UTF8", "LATIN1");

    private UntranslatableText() {}

    /** Returns whether the encoding of the database allows such text. */
    static boolean isPossible(Connection connection) throws SQLException {
        return !TRANSLATABLE_ENCODINGS.contains(
                connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"));
    }

    /** Returns an SQL expression for the escaped output of {@code value}, a value of {@code column}. */
    static String formatEscape(Column column, String value) {
        if (column.kind() != ValueKind.TEXT && column.kind() != ValueKind.PADDED_TEXT) {
            return value;
        }
        String text = "concat(" + value + ") COLLATE \"C\"";
        return "CASE WHEN " + text + " ~ E'[^\\\\x01-\\\\x7e]' THEN slicerelay.escape_untranslatable(" + text
                + ", '') WHEN num_nulls(" + value + ") = 0 THEN " + text + " END";
    }

    /** Returns whether a record of the journal query has a marker, which a space after its closing parenthesis shows. */
    public static boolean isEscapedRecord(ByteBuffer record) {
        return record.get(record.limit() - 1) == ' ';
    }

    /** Returns {@code image}, as an unreadable row if it has a marker in its COPY text, the first {@code length} bytes of {@code line}. */
    public static byte[] markIfEscaped(byte[] image, byte[] line, int length) {
        return UnreadableRows.hasEscape(line, length) ? UnreadableRows.markEscapedImage(image) : image;
    }
}
