package dev.slicerelay.model.condition;

import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The sort keys that implement a {@link ValueOrder}.
 *
 * @param decoder converts an operand's non-NULL value to a sort key
 */
record SortKeys<K>(BiFunction<BoundOperand, Row, K> decoder, Comparator<K> comparator) {
    private static final BigDecimal MICROS_PER_DAY = BigDecimal.valueOf(86_400_000_000L);
    /** Greater than any finite numeric, which has at most 131,072 integer digits. */
    private static final BigDecimal INFINITY = BigDecimal.ONE.scaleByPowerOfTen(200_000);

    private static final BigDecimal NOT_A_NUMBER = INFINITY.scaleByPowerOfTen(1);

    private static final Pattern INTERVAL_FIELD = Pattern.compile("(-?)(\\d+)(?: (year|mon|day)|:(\\d+):([\\d.]+))");

    static SortKeys<?> forOrder(ValueOrder order) {
        return switch (order.kind()) {
            case LONG -> createNaturalOrder(SortKeys::decodeLong);
            case EXACT_NUMBER -> createNaturalOrder(SortKeys::decodeExactNumber);
            // Adding zero turns -0 into 0. Double.compare puts NaN last, as PostgreSQL does.
            case DOUBLE -> createNaturalOrder((operand, row) -> decodeDouble(operand, row) + 0.0);
            case MONEY ->
                createNaturalOrder((operand, row) ->
                        new BigDecimal(MoneyText.formatNumeric(operand.column(), operand.formatValue(row))));
            case BYTES -> createByteOrder(false);
            case UNPADDED_BYTES -> createByteOrder(true);
            case LOCAL_TIMESTAMP -> createNaturalOrder(SortKeys::decodeTimestamp);
            case INTERVAL -> createNaturalOrder((operand, row) -> parseIntervalSeconds(operand.formatValue(row)));
            case ENUM -> createNaturalOrder((operand, row) -> order.enumLabels().indexOf(operand.formatValue(row)));
        };
    }

    /** Returns a function from a tested row to the operand's sort key, or to null for NULL. */
    Function<Row, @Nullable K> bindOperand(BoundOperand operand) {
        Function<Row, @Nullable K> getKey = row -> row.isNull(operand.index()) ? null : decoder.apply(operand, row);
        if (operand.constant() == null) {
            return getKey;
        }
        K key = getKey.apply(operand.constant());
        return _ -> key;
    }

    private static <K extends Comparable<K>> SortKeys<K> createNaturalOrder(BiFunction<BoundOperand, Row, K> decoder) {
        return new SortKeys<>(decoder, Comparator.<K>naturalOrder());
    }

    private static SortKeys<byte[]> createByteOrder(boolean trimsBoth) {
        return new SortKeys<>(
                (operand, row) -> {
                    byte[] text = row.getBytes(operand.index());
                    return trimsBoth || operand.column().kind() == ValueKind.PADDED_TEXT
                            ? Arrays.copyOf(text, PostgresText.getUnpaddedLength(text, 0, text.length))
                            : text;
                },
                Arrays::compareUnsigned);
    }

    private static Long decodeLong(BoundOperand operand, Row row) {
        return row.getLong(operand.index());
    }

    private static BigDecimal decodeExactNumber(BoundOperand operand, Row row) {
        if (operand.column().kind().isLong()) {
            long value = row.getLong(operand.index());
            return operand.column().kind() == ValueKind.DECIMAL && value == Long.MIN_VALUE
                    ? NOT_A_NUMBER
                    : BigDecimal.valueOf(value, operand.column().scale());
        }
        String text = operand.formatValue(row);
        return switch (text) {
            case "NaN" -> NOT_A_NUMBER;
            case "Infinity" -> INFINITY;
            case "-Infinity" -> INFINITY.negate();
            default -> new BigDecimal(text);
        };
    }

    private static double decodeDouble(BoundOperand operand, Row row) {
        return switch (operand.column().kind()) {
            case REAL -> Float.intBitsToFloat((int) row.getLong(operand.index()));
            case DOUBLE -> Double.longBitsToDouble(row.getLong(operand.index()));
            default -> Double.parseDouble(operand.formatValue(row));
        };
    }

    private static BigDecimal decodeTimestamp(BoundOperand operand, Row row) {
        long value = row.getLong(operand.index());
        if (value == Long.MIN_VALUE || value == Long.MAX_VALUE) {
            return value < 0 ? INFINITY.negate() : INFINITY;
        }
        return BigDecimal.valueOf(value)
                .multiply(operand.column().kind() == ValueKind.DATE ? MICROS_PER_DAY : BigDecimal.ONE);
    }

    /** PostgreSQL compares intervals as if every month had 30 days and every day 24 hours. */
    private static BigDecimal parseIntervalSeconds(String text) {
        if (text.endsWith("infinity")) {
            return text.startsWith("-") ? INFINITY.negate() : INFINITY;
        }
        BigDecimal total = BigDecimal.ZERO;
        Matcher field = INTERVAL_FIELD.matcher(text);
        while (field.find()) {
            long count = Long.parseLong(field.group(2));
            BigDecimal seconds = switch (field.group(3)) {
                case "year" -> BigDecimal.valueOf(count * 360 * 86_400);
                case "mon" -> BigDecimal.valueOf(count * 30 * 86_400);
                case "day" -> BigDecimal.valueOf(count * 86_400);
                case null, default ->
                    BigDecimal.valueOf(count * 3600 + Long.parseLong(field.group(4)) * 60)
                            .add(new BigDecimal(field.group(5)));
            };
            total = field.group(1).isEmpty() ? total.add(seconds) : total.subtract(seconds);
        }
        return total;
    }
}
