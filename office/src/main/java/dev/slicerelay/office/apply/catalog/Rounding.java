package dev.slicerelay.office.apply.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Detects a conversion that alters a number or gives it a unit, or drops part of a date, time or interval. Another spelling of the same value is no rounding. */
public final class Rounding {
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,6})?");
    private static final Pattern TEMPORAL =
            Pattern.compile("(\\d{4,}-\\d\\d-\\d\\d[ T]?)?(\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?(Z|\\+00)?)?");
    private static final Pattern INTERVAL =
            Pattern.compile("(?=.)([-+]?\\d+ (year|mon|day)s? ?){0,3}([-+]?\\d{2,}:\\d\\d:\\d\\d(\\.\\d+)?)?");

    private Rounding() {}

    /** Returns whether a conversion from {@code from} to {@code to} may round or clear a value. */
    public static boolean mayRound(Column from, Column to) {
        return switch (to.kind()) {
            case INTEGER -> from.kind() != ValueKind.INTEGER && from.kind() != ValueKind.BOOLEAN;
            case TEXT ->
                !to.sqlType().matches("text|character varying(\\(\\d+\\))?")
                        || (to.userType() != null && !to.hasEnumType());
            case PADDED_TEXT, BYTES -> false;
            default -> true;
        };
    }

    /** The arguments are text forms of PostgreSQL, or stored values of SQLite. */
    public static boolean isRounded(@Nullable Object originalValue, @Nullable Object convertedValue) {
        String original = formatValue(originalValue);
        String converted = formatValue(convertedValue);
        if (!original.startsWith("{") || !converted.startsWith("{")) {
            return isScalarRounded(original.strip(), converted);
        }
        List<String> originals = splitArray(original);
        List<String> results = splitArray(converted);
        return originals.size() == results.size()
                && IntStream.range(0, results.size())
                        .anyMatch(index -> isScalarRounded(originals.get(index), results.get(index)));
    }

    private static List<String> splitArray(String array) {
        return List.of(array.split("[{},\"]+", -1));
    }

    private static boolean isScalarRounded(String original, String converted) {
        String number = switch (converted) {
            case "t", "true" -> "1";
            case "f", "false" -> "0";
            default -> converted;
        };
        if (NUMBER.matcher(original).matches()) {
            // A cast chooses a unit for a number that becomes a date or an interval.
            return NUMBER.matcher(number).matches()
                    ? new BigDecimal(original).compareTo(new BigDecimal(number)) != 0
                    : !original.equals(converted);
        }
        if (TEMPORAL.matcher(original).matches() && TEMPORAL.matcher(converted).matches()) {
            return !normalizeTemporal(original).equals(normalizeTemporal(converted));
        }
        return INTERVAL.matcher(original).matches()
                && INTERVAL.matcher(converted).matches()
                && !original.equals(converted);
    }

    private static String normalizeTemporal(String text) {
        return text.replace('T', ' ').replaceFirst("[0:. +Z]+$", "");
    }

    /** SQLite stores a long amount as a BLOB of its digits. */
    private static String formatValue(@Nullable Object value) {
        return value instanceof byte[] digits ? new String(digits, US_ASCII) : String.valueOf(value);
    }
}
