package dev.slicerelay.office.apply.sqlite.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.regex.Pattern;

/**
 * The exact form of a {@link ValueKind#AMOUNT}: a number if that is exact, or else its digits as a BLOB, which no affinity rounds.
 * Such a BLOB is a <em>long amount</em>, which {@code DigitsColumns} splits into a number and a text.
 */
public final class SqliteAmounts {
    /** A double keeps every decimal of this precision. Text of this length is never stored as a BLOB. */
    public static final int MAX_DOUBLE_DIGITS = 15;

    private static final MathContext SHORT_PRECISION = new MathContext(MAX_DOUBLE_DIGITS);
    private static final int MAX_LONG_DIGITS = 19;
    private static final int MAX_DOUBLE_EXPONENT = 307;
    private static final Pattern FINITE = Pattern.compile("-?\\d+(\\.\\d+)?");

    private SqliteAmounts() {}

    /** Returns a Long, a Double or a byte array. Returns {@code text} itself if it is NaN or no numeric. */
    public static Object encodeAmount(String text) {
        if (!FINITE.matcher(text).matches()) {
            return text.equals("Infinity") || text.equals("-Infinity") ? Double.valueOf(text) : text;
        }
        BigDecimal amount = new BigDecimal(text);
        int exponent = amount.precision() - amount.scale() - 1;
        if (exponent < MAX_LONG_DIGITS && BigDecimal.valueOf(amount.longValue()).compareTo(amount) == 0) {
            return amount.longValue();
        }
        if (Math.abs(exponent) <= MAX_DOUBLE_EXPONENT
                && amount.round(SHORT_PRECISION).compareTo(amount) == 0) {
            return amount.doubleValue();
        }
        return ValueCodec.trimFraction(text).getBytes(US_ASCII);
    }

    /** Returns false for a BLOB that an application has written, unless it spells a number. */
    static boolean isDecimal(byte[] digits) {
        return FINITE.matcher(new String(digits, US_ASCII)).matches();
    }

    /**
     * Returns the nearest double of a long amount, or its neighbour if that one also stands for a short amount. The result thus compares
     * with every constant of up to {@link #MAX_DOUBLE_DIGITS} digits as the amount does, and rounding never reverses an order.
     */
    static double roundAmount(byte[] digits) {
        BigDecimal amount = new BigDecimal(new String(digits, US_ASCII));
        double nearest = amount.doubleValue();
        if (nearest == 0 || Double.isInfinite(nearest)) {
            return amount.signum() * (nearest == 0 ? Double.MIN_VALUE : Double.MAX_VALUE);
        }
        BigDecimal shortAmount = amount.round(SHORT_PRECISION);
        int order = amount.compareTo(shortAmount);
        if (order == 0 || shortAmount.doubleValue() != nearest) {
            return nearest;
        }
        return order > 0 ? Math.nextUp(nearest) : Math.nextDown(nearest);
    }

    /** Returns the number that {@link #encodeAmount} returns for a finite amount with short ASCII text, or else NaN. */
    static double parseShortAmount(byte[] text, int offset, int length) {
        if (length == 0 || length > MAX_DOUBLE_DIGITS) {
            return Double.NaN;
        }
        boolean isNegative = text[offset] == '-';
        long unscaled = 0;
        // 0 until the decimal point. Both operands of the division are exact, so it is correctly rounded.
        long divisor = 0;
        for (int index = isNegative ? offset + 1 : offset; index < offset + length; index++) {
            if (text[index] >= '0' && text[index] <= '9') {
                unscaled = 10 * unscaled + (text[index] - '0');
                divisor *= 10;
            } else if (text[index] == '.' && divisor == 0) {
                divisor = 1;
            } else {
                return Double.NaN;
            }
        }
        return (double) (isNegative ? -unscaled : unscaled) / (double) Math.max(1, divisor);
    }

    /** Returns the text of a stored value, or throws {@link MalformedDataException} for a BLOB that no amount is stored as. */
    static String decodeAmount(Object value) {
        return switch (value) {
            case Double number
            when Double.isFinite(number) ->
                BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
            case byte[] digits -> {
                String text = new String(digits, US_ASCII);
                if (!(encodeAmount(text) instanceof byte[])) {
                    throw new MalformedDataException("the stored BLOB is not the text of a long numeric");
                }
                yield text;
            }
            default -> value.toString();
        };
    }
}
