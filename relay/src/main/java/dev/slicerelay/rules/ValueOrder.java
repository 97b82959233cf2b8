package dev.slicerelay.rules;

import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The order in which PostgreSQL compares two operands, after its implicit casts.
 *
 * @param decoder converts an operand's non-NULL value to a sort key
 */
record ValueOrder<K>(BiFunction<Operand, Row, K> decoder, Comparator<K> comparator) {
    private static final BigDecimal MICROS_PER_DAY = BigDecimal.valueOf(86_400_000_000L);
    /** Greater than any finite numeric, which has at most 131,072 integer digits. */
    private static final BigDecimal INFINITY = BigDecimal.ONE.scaleByPowerOfTen(200_000);

    private static final BigDecimal NOT_A_NUMBER = INFINITY.scaleByPowerOfTen(1);
    private static final Set<ValueKind> LOCAL_DATE_KINDS = EnumSet.of(ValueKind.DATE, ValueKind.TIMESTAMP);
    private static final Pattern INTERVAL_FIELD = Pattern.compile("(-?)(\\d+)(?: (year|mon|day)|:(\\d+):([\\d.]+))");

    /** Returns the order of two operands. If {@code equalityOnly}, only a zero result of the comparator is meaningful. */
    static ValueOrder<?> forOperands(Operand left, Operand right, boolean equalityOnly) {
        ValueKind kind = left.column().kind();
        if (kind == ValueKind.INTEGER && right.column().kind() == kind) {
            return createNaturalOrder(ValueOrder::decodeLong);
        }
        if (left.type().isExactNumber() && right.type().isExactNumber()) {
            return createNaturalOrder(ValueOrder::decodeExactNumber);
        }
        if (left.type().isNumber() && right.type().isNumber()) {
            // Adding zero turns -0 into 0. Double.compare puts NaN last, as PostgreSQL does.
            return createNaturalOrder((operand, row) -> decodeDouble(operand, row) + 0.0);
        }
        if (left.type().isString() && right.type().isString()) {
            return createStringOrder(
                    Set.copyOf(List.of(left.type().name(), right.type().name())));
        }
        if (left.type().equals(right.type())) {
            return createSingleTypeOrder(left, equalityOnly);
        }
        if (LOCAL_DATE_KINDS.contains(kind)
                && LOCAL_DATE_KINDS.contains(right.column().kind())) {
            return createNaturalOrder(ValueOrder::decodeTimestamp);
        }
        throw new PredicateException("cannot compare " + left.getDescription() + " with " + right.getDescription()
                + "; use operands of the same type");
    }

    /** Returns a function from a tested row to the operand's sort key, or to null for NULL. */
    Function<Row, @Nullable K> bindOperand(Operand operand) {
        Function<Row, @Nullable K> getKey = row -> row.isNull(operand.index()) ? null : decoder.apply(operand, row);
        if (operand.constant() == null) {
            return getKey;
        }
        K key = getKey.apply(operand.constant());
        return _ -> key;
    }

    private static <K extends Comparable<K>> ValueOrder<K> createNaturalOrder(BiFunction<Operand, Row, K> decoder) {
        return new ValueOrder<>(decoder, Comparator.<K>naturalOrder());
    }

    /** Against character(n), varchar is cast to character(n), whereas text and name keep their trailing spaces. */
    private static ValueOrder<byte[]> createStringOrder(Set<String> typeNames) {
        boolean trimsBoth = typeNames.equals(Set.of("bpchar", "character varying"));
        return new ValueOrder<>(
                (operand, row) -> {
                    byte[] text = row.getBytes(operand.index());
                    return trimsBoth || operand.column().kind() == ValueKind.PADDED_TEXT
                            ? Arrays.copyOf(text, PostgresText.getUnpaddedLength(text, 0, text.length))
                            : text;
                },
                Arrays::compareUnsigned);
    }

    private static ValueOrder<?> createSingleTypeOrder(Operand left, boolean equalityOnly) {
        SourceType type = left.type();
        if (type.getKind().isLong()) {
            return createNaturalOrder(ValueOrder::decodeLong);
        }
        if (type.name().equals("money")) {
            return createNaturalOrder((operand, row) ->
                    new BigDecimal(MoneyText.formatNumeric(operand.column(), operand.formatValue(row))));
        }
        if (type.getKind() == ValueKind.BYTES
                || type.name().equals("uuid")
                || (equalityOnly && type.hasImageEquality())) {
            return new ValueOrder<byte[]>((operand, row) -> row.getBytes(operand.index()), Arrays::compareUnsigned);
        }
        if (!type.enumLabels().isEmpty()) {
            return createNaturalOrder((operand, row) -> type.enumLabels().indexOf(operand.formatValue(row)));
        }
        if (type.name().equals("interval")) {
            return createNaturalOrder((operand, row) -> parseIntervalSeconds(operand.formatValue(row)));
        }
        throw new PredicateException(
                "this comparison of " + left.getDescription()
                        + " cannot be evaluated outside PostgreSQL; store its result in a generated column and test that column");
    }

    private static Long decodeLong(Operand operand, Row row) {
        return row.getLong(operand.index());
    }

    private static BigDecimal decodeExactNumber(Operand operand, Row row) {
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

    private static double decodeDouble(Operand operand, Row row) {
        return switch (operand.column().kind()) {
            case REAL -> Float.intBitsToFloat((int) row.getLong(operand.index()));
            case DOUBLE -> Double.longBitsToDouble(row.getLong(operand.index()));
            default -> Double.parseDouble(operand.formatValue(row));
        };
    }

    private static BigDecimal decodeTimestamp(Operand operand, Row row) {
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
