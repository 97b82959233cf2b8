package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.sql.SqlText;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Generates keys for rows that must leave and never received their table's new key, so that they can be deleted, parked or
 * retained like any other. The values count down from the end of their type's range, where a source is unlikely to have a key.
 */
final class KeyPlaceholders {
    private static final Pattern TYPE_LENGTH = Pattern.compile("\\((\\d+)");
    private static final String TEXT_PREFIX = "~removed-";
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long SECONDS_PER_DAY = 86_400;
    /** 9999-12-31. */
    private static final long LAST_DATE = 2_921_939;

    private final List<Column> columns;
    private long number;

    KeyPlaceholders(Table table) {
        columns = table.getColumns(table.keyColumns());
    }

    boolean isComplete(byte[] key) {
        Row row = new RowReader(columns).wrap(key);
        return IntStream.range(0, columns.size()).noneMatch(row::isNull);
    }

    /** Returns {@code key} with a new placeholder for each NULL, or for its last column if it has none. */
    byte[] generateKey(byte[] key) {
        return generateKey(key, findGeneratedIndex(key));
    }

    /** Returns {@code key} with a new placeholder at {@code generatedIndex}, and for each NULL. */
    byte[] generateKey(byte[] key, int generatedIndex) {
        Row row = new RowReader(columns).wrap(key);
        RowWriter output = new RowWriter(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            if (row.isNull(index) || index == generatedIndex) {
                addPlaceholder(columns.get(index), output);
            } else {
                output.addValue(row, index);
            }
        }
        number++;
        return output.finishRow();
    }

    /** Returns the index of the first value of {@code key} that {@link #generateKey} replaces. */
    int findGeneratedIndex(byte[] key) {
        Row row = new RowReader(columns).wrap(key);
        return IntStream.range(0, columns.size())
                .filter(row::isNull)
                .findFirst()
                .orElse(columns.size() - 1);
    }

    private void addPlaceholder(Column column, RowWriter output) {
        switch (column.kind()) {
            case INTEGER -> output.addLong(getMaxInteger(column) - number);
            case BOOLEAN -> output.addLong(number % 2);
            case REAL -> output.addLong(Float.floatToIntBits(Float.MAX_VALUE) - number);
            case DOUBLE -> output.addLong(Double.doubleToLongBits(Double.MAX_VALUE) - number);
            case DECIMAL -> output.addLong(getMaxNumber(readLength(column, 15)) - number);
            case DATE -> output.addLong(LAST_DATE - number);
            case TIME -> output.addLong(Math.floorMod(-1 - number, SECONDS_PER_DAY) * MICROS_PER_SECOND);
            case TIMESTAMP, TIMESTAMPTZ -> output.addLong((LAST_DATE * SECONDS_PER_DAY - number) * MICROS_PER_SECOND);
            case NUMERIC, AMOUNT -> output.addString(String.valueOf(getMaxNumber(15) - number));
            case BYTES ->
                output.addBytes(ByteBuffer.allocate(Long.BYTES).putLong(~number).array(), 0, Long.BYTES);
            case PADDED_TEXT -> output.addString(padText(formatText(column), readLength(column, 1)));
            case TEXT -> output.addString(formatText(column));
        }
    }

    private static String padText(String text, int length) {
        return text + " ".repeat(Math.max(0, length - text.length()));
    }

    private static long getMaxInteger(Column column) {
        return switch (column.sqlType()) {
            case "smallint" -> Short.MAX_VALUE;
            case "bigint" -> Long.MAX_VALUE;
            default -> Integer.MAX_VALUE;
        };
    }

    private static long getMaxNumber(int digitCount) {
        return Long.parseLong("9".repeat(digitCount));
    }

    private String formatText(Column column) {
        UserType type = column.userType();
        if (column.sqlType().endsWith("[]") || (type != null && type.isArray())) {
            // Arrays with different bounds are unequal, whatever their element type.
            return "[" + (-1 - number) + ":" + (-1 - number) + "]={NULL}";
        }
        if (type != null && !type.labels().isEmpty()) {
            return type.getLabelTexts().get((int) (number % type.labels().size()));
        }
        String text = TEXT_PREFIX + number;
        return switch (column.sqlType().replaceFirst("\\(\\d+\\)", "")) {
            case "int4range", "int8range", "numrange", "daterange", "tsrange", "tstzrange" ->
                formatRange(column.sqlType());
            case "int4multirange",
                    "int8multirange",
                    "nummultirange",
                    "datemultirange",
                    "tsmultirange",
                    "tstzmultirange" -> "{" + formatRange(column.sqlType().replace("multi", "")) + "}";
            case "bit", "bit varying" -> formatBits(readLength(column, Integer.SIZE));
            case "pg_lsn" -> "FFFFFFFF/" + formatAddress(4, "%02X", "");
            case "time with time zone" ->
                DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.minusSeconds(1 + number)) + "+00";
            case "uuid" -> new UUID(-1, ~number).toString();
            case "inet" -> formatAddress(4, "%d", ".");
            case "cidr" -> formatAddress(4, "%d", ".") + "/32";
            case "macaddr" -> formatAddress(6, "%02x", ":");
            case "macaddr8" -> formatAddress(8, "%02x", ":");
            case "interval" -> (Integer.MAX_VALUE - number) + " days";
            case "jsonb" -> '"' + text + '"';
            default ->
                text.length() <= readLength(column, Integer.MAX_VALUE)
                        ? text
                        : "~" + Long.toString(number, Character.MAX_RADIX);
        };
    }

    private String formatRange(String sqlType) {
        LocalDate date = LocalDate.of(9999, 12, 31).minusDays(number);
        return switch (sqlType) {
            case "daterange" -> "[" + date + ",)";
            case "tsrange" -> "[\"" + date + " 00:00:00\",)";
            case "tstzrange" -> "[\"" + date + " 00:00:00+00\",)";
            default -> "[" + (Integer.MAX_VALUE - number) + ",)";
        };
    }

    private String formatBits(int length) {
        return SqlText.joinRange(
                length, "", index -> BigInteger.valueOf(number).testBit(length - 1 - index) ? "0" : "1");
    }

    private String formatAddress(int byteCount, String byteFormat, String delimiter) {
        return SqlText.joinRange(
                byteCount,
                delimiter,
                index -> String.format(
                        Locale.ROOT, byteFormat, (~number >>> (Byte.SIZE * (byteCount - 1 - index))) & 0xFF));
    }

    /** Returns the declared length or precision. */
    private static int readLength(Column column, int defaultLength) {
        Matcher matcher = TYPE_LENGTH.matcher(column.sqlType());
        return matcher.find() ? Integer.parseInt(matcher.group(1)) : defaultLength;
    }
}
