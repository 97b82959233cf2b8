package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.Rounding;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expressions that convert a stored value to another type. An explicit cast silently truncates a string, which none of them does. */
final class PostgresConversions {
    private static final List<String> INTEGER_TYPES = List.of("smallint", "integer", "bigint");
    private static final Pattern STRING_TYPE = Pattern.compile("text|character( varying)?(\\(\\d+\\))?");
    private static final Pattern BOUNDED_TYPE =
            Pattern.compile("(?:(character varying|character|bit varying|bit)\\(\\d+\\)|name|\"char\")(\\[]|)");

    private final Dialect dialect;
    private final SqlSession session;

    PostgresConversions(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Returns the narrowest type that holds the values of two others. */
    static String selectCommonType(String first, String second) {
        if (second.startsWith("money")) {
            // Money is read through a cast to numeric, which a text could fail.
            return second.replace("money", "numeric");
        }
        if (INTEGER_TYPES.contains(first) && INTEGER_TYPES.contains(second)) {
            return INTEGER_TYPES.get(Math.max(INTEGER_TYPES.indexOf(first), INTEGER_TYPES.indexOf(second)));
        }
        if (first.startsWith("timestamp")
                && (second.startsWith("timestamp") || second.equals("date"))
                && !(first + second).contains("[")) {
            // With a time zone, the date of a midnight would depend on the session.
            return second.equals("date") ? "timestamp without time zone" : removePrecision(second);
        }
        if (first.matches("(time|interval|numeric).*") && removePrecision(first).equals(removePrecision(second))) {
            return removePrecision(second);
        }
        return isNumber(first) && isNumber(second) ? "numeric" : "text";
    }

    private static String removePrecision(String type) {
        return type.replaceFirst("\\([-\\d,]+\\)", "").replaceFirst("^interval[ a-z]+", "interval");
    }

    private static boolean isNumber(String type) {
        return INTEGER_TYPES.contains(type) || type.matches("numeric(\\(.*\\))?|real|double precision");
    }

    /** Returns whether a foreign key between two types is possible, as far as their names tell. */
    static boolean areComparable(String first, String second) {
        return first.equals(second)
                || (INTEGER_TYPES.contains(first) && INTEGER_TYPES.contains(second))
                || (STRING_TYPE.matcher(first).matches()
                        && STRING_TYPE.matcher(second).matches());
    }

    /** Returns a cast through text, which is valid if {@link #canConvert} says so. */
    static String formatConversion(String columnName, String type) {
        return "CAST(" + SqlText.quoteName(columnName) + "::text AS " + type + ")";
    }

    boolean canConvert(String rowSource, String columnName, String type) throws SQLException {
        String conversion = formatConversion(columnName, type);
        String probe =
                "SELECT count(*) FILTER (WHERE " + formatTruncationTest(SqlText.quoteName(columnName), conversion, type)
                        + "), count(" + conversion + ") FROM " + rowSource;
        boolean[] isConvertible = new boolean[1];
        dialect.getTransactions()
                .runInSavepoint(() -> session.scanRows(probe, result -> isConvertible[0] = result.getLong(1) == 0));
        return isConvertible[0];
    }

    /** Returns whether {@link #formatConversion} rounds a value. Requires {@link #canConvert}. */
    boolean roundsValue(String rowSource, String columnName, String type) throws SQLException {
        boolean[] isRounded = new boolean[1];
        session.scanRows(
                "SELECT * FROM (SELECT " + SqlText.quoteName(columnName) + "::text, "
                        + formatConversion(columnName, type)
                        + (type.startsWith("money") ? "::" + type.replace("money", "numeric") : "") + "::text FROM "
                        + rowSource
                        + ") texts (original, converted) WHERE original <> converted",
                result -> isRounded[0] = isRounded[0] || Rounding.isRounded(result.getString(1), result.getString(2)));
        return isRounded[0];
    }

    /** Returns the condition that {@code converted}, which has {@code type}, is shorter or longer than {@code original}. */
    private static String formatTruncationTest(String original, String converted, String type) {
        Matcher match = BOUNDED_TYPE.matcher(type);
        if (!match.matches()) {
            return "false";
        }
        String unbounded = switch (match.group(1)) {
                    case "character" -> "bpchar";
                    case "bit", "bit varying" -> "varbit";
                    case null, default -> "text";
                }
                + match.group(2);
        return converted + "::" + unbounded + " <> " + original + "::text::" + unbounded;
    }

    /** Passes an expression over the column {@code to.name()} to {@code action}. It is NULL for a value that has no equivalent. */
    void runWithConversion(Column from, Column to, SqlConsumer<String> action) throws SQLException {
        boolean isBitsOfNumber =
                from.kind() == ValueKind.INTEGER && to.sqlType().startsWith("bit");
        session.executeSql(SqlText.loadResource("postgres/convert-function")
                .replace("{intermediate}", selectIntermediateType(from, to))
                .replace(
                        "{truncated}",
                        isBitsOfNumber
                                ? "result::bigint <> value"
                                : formatTruncationTest("value", "result", to.sqlType()))
                .replace("{type}", to.sqlType()));
        action.accept("_slicerelay_convert(" + SqlText.quoteName(to.name())
                + (from.userType() == null ? "" : "::" + from.sqlType()) + ")");
        session.executeSql("DROP FUNCTION _slicerelay_convert");
    }

    /** Returns a type that {@code from} can be cast to, and that can be cast to {@code to}. */
    private String selectIntermediateType(Column from, Column to) throws SQLException {
        // The input function of an integer type rejects a fraction, which the cast from numeric rounds.
        for (String type : List.of(to.kind() == ValueKind.INTEGER ? "numeric" : to.sqlType(), "integer")) {
            String probe = "SELECT NULL::" + from.sqlType() + "::" + type + "::" + to.sqlType();
            if (dialect.getTransactions().runInSavepoint(() -> session.executeSql(probe)) == null) {
                return type;
            }
        }
        return "text";
    }
}
