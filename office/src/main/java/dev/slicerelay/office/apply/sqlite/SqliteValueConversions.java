package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Expressions for any SQLite that give a value of a pending write the form in which {@code SqliteValueCodec} will store it. */
final class SqliteValueConversions {
    private static final Pattern PADDED_TYPE = Pattern.compile("character\\((\\d+)\\)");
    private static final String ALL_BYTES = IntStream.range(0, 256)
            .mapToObj(value -> HexFormat.of().toHexDigits((byte) value))
            .collect(Collectors.joining());

    /** {@code unhex} needs SQLite 3.41. */
    private static final String BYTES = """
            CASE WHEN %v IS NOT NULL THEN (WITH RECURSIVE digits(text) AS (SELECT CAST(lower(ltrim(%v, '\\x')) AS BLOB)),
            pair(start) AS (SELECT 1 UNION ALL SELECT start + 2 FROM pair, digits WHERE start + 2 < length(text))
            SELECT CAST(coalesce(group_concat(substr(x'%b', 16 * instr('123456789abcdef', CAST(substr(text, start, 1) AS TEXT))
            + instr('123456789abcdef', CAST(substr(text, start + 1, 1) AS TEXT)) + 1, 1), ''), '') AS BLOB)
            FROM pair CROSS JOIN digits WHERE start < length(text)) END""".replace("%b", ALL_BYTES);

    /** The date functions keep only milliseconds, and need the minutes of an offset. */
    private static final String TIMESTAMP = """
            coalesce(strftime('%Y-%m-%dT%H:%M:%S', substr(%v, 1, 19) || %z)
            || printf('.%06d', CASE substr(%v, 20, 1) WHEN '.' THEN min(round(1e6 * CAST(substr(%v, 20) AS REAL)), 999999) ELSE 0 END)
            || '%u', %v)""";

    private static final String OFFSET =
            "ltrim(substr(%v, 20), '.0123456789') || CASE WHEN %v GLOB '*:*[-+][0-9][0-9]' THEN ':00' ELSE '' END";

    private SqliteValueConversions() {}

    /** {@code value} must be cheap to evaluate several times. */
    static String formatConversion(Column column, String value) {
        String template = switch (column.kind()) {
            case INTEGER -> "CAST(%v AS INTEGER)";
            case BOOLEAN -> "(lower(%v) IN ('1', 't', 'true', 'y', 'yes', 'on'))";
            case REAL, DOUBLE -> "CAST(%v AS REAL)";
            case DECIMAL -> formatRounding(column, "%v");
            case AMOUNT -> "CAST(%v AS NUMERIC)";
            case NUMERIC -> "CASE WHEN instr(%v, '.') THEN rtrim(rtrim(%v, '0'), '.') ELSE CAST(%v AS TEXT) END";
            case DATE -> "coalesce(date(substr(%v, 1, 10)), %v)";
            case TIMESTAMP -> TIMESTAMP.replace("%z", "''").replace("%u", "");
            case TIMESTAMPTZ -> TIMESTAMP.replace("%z", OFFSET).replace("%u", "Z");
            case TIME -> "CASE length(%v) WHEN 5 THEN %v || ':00' ELSE CAST(%v AS TEXT) END";
            case BYTES -> BYTES;
            case PADDED_TEXT -> formatPadding(column);
            case TEXT -> column.sqlType().equals("uuid") ? "lower(%v)" : "CAST(%v AS TEXT)";
        };
        return template.replace("%v", value);
    }

    private static String formatPadding(Column column) {
        Matcher type = PADDED_TYPE.matcher(column.sqlType());
        return type.matches()
                ? "%v || printf('%*s', max(0, " + type.group(1) + " - length(%v)), '')"
                : "rtrim(%v, ' ')";
    }

    /** Removes the error of binary arithmetic from a decimal {@code number}. */
    static String formatRounding(Column column, String number) {
        return switch (column.kind()) {
            case DECIMAL -> "round(" + number + ", " + column.scale() + ")";
            case AMOUNT, NUMERIC ->
                "CASE typeof(%v) WHEN 'real' THEN CAST(printf('%.15g', %v) AS NUMERIC) ELSE %v END"
                        .replace("%v", number);
            default -> number;
        };
    }
}
