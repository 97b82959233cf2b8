package dev.slicerelay.model;

import static dev.slicerelay.model.NumberText.writeAscii;
import static dev.slicerelay.model.NumberText.writeDigits;

import java.time.DateTimeException;
import java.time.LocalDate;

/** PostgreSQL's ISO text form of dates and times. An instance is the cursor of one parse. */
final class TemporalText {
    private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final int FRACTION_DIGITS = 6;

    private final byte[] text;
    private final int end;
    private int offset;

    private TemporalText(byte[] text, int start, int end) {
        this.text = text;
        this.offset = start;
        this.end = end;
    }

    /** Also accepts ISO 8601's {@code T} and {@code Z}, and reads a timestamptz without an offset as UTC. */
    static long parseTemporal(ValueKind kind, byte[] text, int start, int end) {
        TemporalText cursor = new TemporalText(text, start, end);
        long value = kind == ValueKind.TIME ? cursor.readTime() : cursor.readDateOrTimestamp(kind);
        if (cursor.offset != end) {
            throw new DateTimeException("unexpected character at index " + (cursor.offset - start));
        }
        return value;
    }

    private long readDateOrTimestamp(ValueKind kind) {
        if (offset < end && text[end - 1] == 'y') {
            boolean negative = acceptCharacter('-');
            expectText("infinity");
            return negative ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        int year = readNumber();
        expectText("-");
        int month = readNumber();
        expectText("-");
        int day = readNumber();
        long micros = 0;
        if (kind != ValueKind.DATE && (acceptCharacter(' ') || acceptCharacter('T'))) {
            micros = readTime() - (kind == ValueKind.TIMESTAMPTZ ? readZoneOffset() : 0);
        }
        if (offset < end) {
            expectText(" BC");
            year = 1 - year;
        }
        long days = LocalDate.of(year, month, day).toEpochDay() - EPOCH_DAY;
        return kind == ValueKind.DATE ? days : Math.addExact(Math.multiplyExact(days, MICROS_PER_DAY), micros);
    }

    private long readZoneOffset() {
        if (acceptCharacter('Z')) {
            return 0;
        }
        if (acceptCharacter('+')) {
            return readTime();
        }
        return acceptCharacter('-') ? -readTime() : 0;
    }

    private long readTime() {
        long seconds = readNumber() * 3600L;
        if (acceptCharacter(':')) {
            seconds += readNumber() * 60L;
        }
        if (acceptCharacter(':')) {
            seconds += readNumber();
        }
        long micros = seconds * MICROS_PER_SECOND;
        if (acceptCharacter('.')) {
            for (long unit = MICROS_PER_SECOND / 10; unit > 0 && isAtDigit(); unit /= 10) {
                micros += (text[offset++] - '0') * unit;
            }
        }
        if (micros > MICROS_PER_DAY) {
            throw new DateTimeException("time of day is after 24:00:00");
        }
        return micros;
    }

    private int readNumber() {
        int start = offset;
        int value = 0;
        while (isAtDigit()) {
            value = value * 10 + text[offset++] - '0';
        }
        if (offset == start || offset - start > 9) {
            throw new DateTimeException("expected 1 to 9 digits, found " + (offset - start));
        }
        return value;
    }

    private boolean isAtDigit() {
        return offset < end && text[offset] >= '0' && text[offset] <= '9';
    }

    private boolean acceptCharacter(char expected) {
        if (offset < end && text[offset] == expected) {
            offset++;
            return true;
        }
        return false;
    }

    private void expectText(String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (!acceptCharacter(expected.charAt(index))) {
                throw new DateTimeException("expected \"" + expected + "\"");
            }
        }
    }

    static void writeTemporal(ValueKind kind, long value, ByteWriter output) {
        if (kind == ValueKind.TIME) {
            writeTime(value, output);
            return;
        }
        if (value == Long.MIN_VALUE || value == Long.MAX_VALUE) {
            writeAscii(value < 0 ? "-infinity" : "infinity", output);
            return;
        }
        long days = kind == ValueKind.DATE ? value : Math.floorDiv(value, MICROS_PER_DAY);
        LocalDate date = LocalDate.ofEpochDay(days + EPOCH_DAY);
        writeDigits(date.getYear() > 0 ? date.getYear() : 1L - date.getYear(), 4, output);
        writeField('-', date.getMonthValue(), output);
        writeField('-', date.getDayOfMonth(), output);
        if (kind != ValueKind.DATE) {
            output.writeByte(' ');
            writeTime(Math.floorMod(value, MICROS_PER_DAY), output);
        }
        if (kind == ValueKind.TIMESTAMPTZ) {
            writeField('+', 0, output);
        }
        if (date.getYear() <= 0) {
            writeAscii(" BC", output);
        }
    }

    private static void writeTime(long micros, ByteWriter output) {
        int seconds = (int) (micros / MICROS_PER_SECOND);
        writeDigits(seconds / 3600, 2, output);
        writeField(':', seconds / 60 % 60, output);
        writeField(':', seconds % 60, output);
        long fraction = micros % MICROS_PER_SECOND;
        if (fraction != 0) {
            int width = FRACTION_DIGITS;
            for (; fraction % 10 == 0; fraction /= 10) {
                width--;
            }
            output.writeByte('.');
            writeDigits(fraction, width, output);
        }
    }

    private static void writeField(char separator, int value, ByteWriter output) {
        output.writeByte(separator);
        output.writeByte('0' + value / 10);
        output.writeByte('0' + value % 10);
    }
}
