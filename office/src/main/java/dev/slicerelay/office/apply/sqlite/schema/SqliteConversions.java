package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.values.ExactNumberFunction;

/** Expressions that convert a stored value to another type, with the result of PostgreSQL's cast where there is one. */
final class SqliteConversions {
    private static final String ISO_DATE_PATTERN = "'[0-9][0-9][0-9][0-9]-[0-9][0-9]-[0-9][0-9]*'";

    private SqliteConversions() {}

    /** Returns an expression over the column {@code to.name()}. A value that has no equivalent stays as it is. */
    static String formatConversion(Column from, Column to) {
        String name = SqlText.quoteName(to.name());
        String value = from.kind() == ValueKind.AMOUNT
                ? ExactNumberFunction.formatCall(name, from.withKind(ValueKind.TEXT, from.scale()))
                : name;
        // The comparison applies numeric affinity to a text, which converts it only if all of it is a number.
        String number = "iif(CAST(" + value + " AS NUMERIC) = " + value + ", CAST(" + value + " AS NUMERIC), NULL)";
        String timestamp = "iif(" + value + " GLOB " + ISO_DATE_PATTERN + ", " + value + ", NULL)";
        String converted = switch (to.kind()) {
            case INTEGER ->
                // CAST would replace a number outside the 64-bit range by the nearest limit.
                "iif(typeof(" + number + ") = 'real', iif(abs(" + number + ") < 9223372036854775807, CAST(round("
                        + number + ") AS INTEGER), NULL), " + number + ")";
            case BOOLEAN ->
                "CASE WHEN lower(" + value + ") IN ('t', 'true', 'y', 'yes', 'on') THEN 1 WHEN lower(" + value
                        + ") IN ('f', 'false', 'n', 'no', 'off') THEN 0 ELSE " + number + " <> 0 END";
            case DECIMAL -> formatRounding(number, to.scale());
            case REAL, DOUBLE -> "CAST(" + number + " AS REAL)";
            case NUMERIC, AMOUNT -> ExactNumberFunction.formatCall(value, to);
            case DATE -> "date(substr(" + timestamp + ", 1, 10))";
            case TIME -> isTimestamp(from) ? formatTimeOfDay(timestamp) : value;
            case TIMESTAMP -> formatTimestamp(from, timestamp);
            case TIMESTAMPTZ -> formatTimestamp(from, timestamp) + " || 'Z'";
            case BYTES -> "CAST(" + value + " AS BLOB)";
            case TEXT, PADDED_TEXT ->
                isExactNumber(to) ? ExactNumberFunction.formatCall(value, to) : formatText(from, value, timestamp);
        };
        return "coalesce(" + converted + ", " + value + ")";
    }

    /** Returns whether {@code column} is money, or a numeric that a double may not hold. */
    static boolean isExactNumber(Column column) {
        return column.kind() == ValueKind.NUMERIC
                || column.kind() == ValueKind.AMOUNT
                || column.sqlType().equals("money");
    }

    /** Rounds the shortest decimal form, because the nearest double of a tie such as 1.005 may be below it. */
    private static String formatRounding(String number, int scale) {
        return "iif(" + number + " NOTNULL, round(printf('%.15g', " + number + " * 1e" + scale + ")) / 1e" + scale
                + ", NULL)";
    }

    private static String formatText(Column from, String value, String timestamp) {
        return switch (from.kind()) {
            case BOOLEAN -> "CASE " + value + " WHEN 1 THEN 'true' WHEN 0 THEN 'false' END";
            case DECIMAL ->
                "iif(typeof(" + value + ") IN ('integer', 'real'), printf('%." + Math.max(0, from.scale()) + "f', "
                        + value + "), NULL)";
            case REAL, DOUBLE ->
                "iif(" + value + " = CAST(" + value + " AS INTEGER), CAST(" + value + " AS INTEGER), NULL)";
            case TIMESTAMP, TIMESTAMPTZ ->
                "substr(" + timestamp + ", 1, 10) || ' ' || " + formatTimeOfDay(timestamp)
                        + (from.kind() == ValueKind.TIMESTAMPTZ ? " || '+00'" : "");
            case BYTES -> "iif(" + value + " NOTNULL, '\\x' || lower(hex(" + value + ")), NULL)";
            case INTEGER, NUMERIC, AMOUNT, DATE, TIME, TEXT, PADDED_TEXT -> "CAST(" + value + " AS TEXT)";
        };
    }

    private static String formatTimestamp(Column from, String timestamp) {
        return isTimestamp(from)
                ? "substr(" + timestamp + ", 1, 26)"
                : "strftime('%Y-%m-%dT%H:%M:%f000', " + timestamp + ")";
    }

    private static String formatTimeOfDay(String timestamp) {
        return "rtrim(rtrim(substr(" + timestamp + ", 12, 15), '0'), '.')";
    }

    private static boolean isTimestamp(Column column) {
        return column.kind() == ValueKind.TIMESTAMP || column.kind() == ValueKind.TIMESTAMPTZ;
    }
}
