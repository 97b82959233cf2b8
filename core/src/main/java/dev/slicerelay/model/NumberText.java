package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.stream.LongStream;

/** PostgreSQL's text form of numbers. Parsers throw {@link NumberFormatException} or {@link ArithmeticException}. */
final class NumberText {
    private static final int MAX_SAFE_DIGITS = 18;
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(MAX_SAFE_DIGITS + 1)
            .toArray();
    private static final byte[] ZEROS = "0".repeat(MAX_SAFE_DIGITS + 1).getBytes(ISO_8859_1);

    private NumberText() {}

    static long parseInteger(byte[] text, int start, int end) {
        if (end == start || end - start > MAX_SAFE_DIGITS) {
            return Long.parseLong(new String(text, start, end - start, ISO_8859_1));
        }
        return text[start] == '-' ? -parseDigits(text, start + 1, end) : parseDigits(text, start, end);
    }

    /** Parses 1 to 18 decimal digits. */
    static long parseDigits(byte[] text, int start, int end) {
        long value = 0;
        int invalid = (end - start - 1) | (MAX_SAFE_DIGITS - (end - start));
        for (int index = start; index < end; index++) {
            int digit = text[index] - '0';
            invalid |= digit | (9 - digit);
            value = value * 10 + digit;
        }
        if (invalid < 0) {
            throw new NumberFormatException("expected 1 to 18 decimal digits");
        }
        return value;
    }

    /** Returns the value times 10^scale. The fast path covers PostgreSQL's output, which has exactly that scale. */
    static long parseDecimal(byte[] text, int start, int end, int scale) {
        int point = end - scale - 1;
        if (scale > 0 && point > start && end - start <= MAX_SAFE_DIGITS && text[point] == '.') {
            long whole = parseInteger(text, start, point) * POWERS_OF_TEN[scale];
            long fraction = parseDigits(text, point + 1, end);
            return text[start] == '-' ? whole - fraction : whole + fraction;
        }
        String string = new String(text, start, end - start, ISO_8859_1);
        return string.equals("NaN")
                ? Long.MIN_VALUE
                : new BigDecimal(string).scaleByPowerOfTen(scale).longValueExact();
    }

    /** Returns the end of a numeric's text without its trailing fractional zeros. */
    static int trimFraction(byte[] text, int start, int end) {
        for (int point = start; point < end; point++) {
            if (text[point] == '.') {
                int last = end - 1;
                while (text[last] == '0') {
                    last--;
                }
                return last == point ? point : last + 1;
            }
        }
        return end;
    }

    static void writeInteger(long value, ByteWriter output) {
        if (value == Long.MIN_VALUE) {
            writeAscii(Long.toString(value), output);
            return;
        }
        if (value < 0) {
            output.writeByte('-');
        }
        writeDigits(Math.abs(value), 1, output);
    }

    /** Writes a non-negative value, padded with zeros to {@code minimumWidth}, which is at most 19. */
    static void writeDigits(long value, int minimumWidth, ByteWriter output) {
        int width = minimumWidth;
        while (width <= MAX_SAFE_DIGITS && value >= POWERS_OF_TEN[width]) {
            width++;
        }
        output.writeRaw(ZEROS, 0, width);
        byte[] array = output.getArray();
        int index = output.size();
        for (long remaining = value; remaining != 0; remaining /= 10) {
            array[--index] = (byte) ('0' + remaining % 10);
        }
    }

    static void writeDecimal(long unscaled, int scale, ByteWriter output) {
        if (unscaled == Long.MIN_VALUE) {
            writeAscii("NaN", output);
        } else if (scale == 0) {
            writeInteger(unscaled, output);
        } else if (scale < 0 || scale > MAX_SAFE_DIGITS) {
            writeAscii(BigDecimal.valueOf(unscaled, scale).toPlainString(), output);
        } else {
            if (unscaled < 0) {
                output.writeByte('-');
            }
            writeDigits(Math.abs(unscaled) / POWERS_OF_TEN[scale], 1, output);
            output.writeByte('.');
            writeDigits(Math.abs(unscaled) % POWERS_OF_TEN[scale], scale, output);
        }
    }

    /**
     * Rewrites Java's shortest round-trip form of a float in PostgreSQL's notation.
     *
     * @param exponentLimit the lowest decimal exponent that PostgreSQL prints in scientific notation
     */
    static String formatFloat(String javaText, int exponentLimit) {
        return switch (javaText) {
            case "NaN", "Infinity", "-Infinity" -> javaText;
            case "0.0" -> "0";
            case "-0.0" -> "-0";
            default -> {
                BigDecimal value = new BigDecimal(javaText).stripTrailingZeros();
                int exponent = value.precision() - value.scale() - 1;
                yield exponent >= -4 && exponent < exponentLimit
                        ? value.toPlainString()
                        : value.scaleByPowerOfTen(-exponent).toPlainString()
                                + String.format(Locale.ROOT, "e%+03d", exponent);
            }
        };
    }

    static void writeAscii(String text, ByteWriter output) {
        output.writeRaw(text.getBytes(ISO_8859_1), 0, text.length());
    }
}
