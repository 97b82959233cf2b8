package dev.slicerelay.office.apply.sqlite.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.sqlitefile.RecordBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Dates and timestamps as SQLite stores them: {@code 2024-02-29} and {@code 2024-02-29T12:00:00.500000}, followed by
 * {@code Z} if the type has a time zone. The fixed width makes text order equal time order, and lets an update overwrite
 * a record in place. Times, and values outside the years 1 to 9999, keep PostgreSQL's form. Not thread-safe.
 */
final class SqliteTemporalText {
    static final long NOT_PARSED = Long.MIN_VALUE;

    /** The number of 2000-01-01, if 0000-03-01 is day 1. */
    private static final long EPOCH_MARCH_DAY =
            ChronoUnit.DAYS.between(LocalDate.of(0, 3, 1), LocalDate.of(2000, 1, 1)) + 1;

    private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
    private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay() - EPOCH_DAY;
    private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay() - EPOCH_DAY;
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int CACHED_DATE_COUNT = 4096;

    private static final int TIMESTAMP_LENGTH = "2000-01-01T00:00:00.000000".length();
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** The two characters of each number below 100, with the first in the lower byte. */
    private static final long[] DIGIT_PAIRS = new long[100];

    static {
        for (int number = 0; number < DIGIT_PAIRS.length; number++) {
            DIGIT_PAIRS[number] = ('0' + number / 10L) | ('0' + number % 10L) << Byte.SIZE;
        }
    }

    private final byte[] dateText = new byte[DATE_LENGTH];
    private final byte[] timestampText = new byte[TIMESTAMP_LENGTH];
    private final byte[] zonedText = new byte[TIMESTAMP_LENGTH + 1];
    /**
     * A direct-mapped cache of pairs: a date's first eight characters, and its number above its last two. Days count from 1, so
     * that 0 marks an empty slot.
     */
    private final long[] cachedDates = new long[2 * CACHED_DATE_COUNT];

    /** Returns ASCII text in an array that the next call may overwrite. */
    byte[] formatValue(Column column, long value) {
        byte[] text = getBuffer(column.kind());
        return column.kind() != ValueKind.TIME && tryWriteText(value, text, 0, text.length)
                ? text
                : PostgresText.formatLong(column, value).getBytes(US_ASCII);
    }

    /** Sets {@code field} of all rows to {@code values} from {@code fromIndex} on. Returns false if one keeps PostgreSQL's form. */
    boolean tryFormatValues(ValueKind kind, long[] values, int fromIndex, RecordBatch batch, int field) {
        if (kind == ValueKind.TIME) {
            return false;
        }
        int length = getBuffer(kind).length;
        int offset = batch.reserveTexts(field, length);
        byte[] text = batch.getTextBytes();
        for (int index = fromIndex, endIndex = index + batch.getRowCount();
                index < endIndex;
                index++, offset += length) {
            if (!tryWriteText(values[index], text, offset, length)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the value for which {@link #formatValue} returns {@code text} in the fixed form, or {@link #NOT_PARSED}. */
    long parseValue(ValueKind kind, String text) {
        byte[] expected = getBuffer(kind);
        if ((kind != ValueKind.DATE && kind != ValueKind.TIMESTAMP && kind != ValueKind.TIMESTAMPTZ)
                || text.length() != expected.length) {
            return NOT_PARSED;
        }
        byte[] bytes = text.getBytes(US_ASCII);
        if (bytes.length != expected.length) {
            return NOT_PARSED;
        }
        // A year that starts in March has its leap day at the end. Any invalid field fails the comparison below.
        int month = parsePair(bytes, 5);
        int year = 100 * parsePair(bytes, 0) + parsePair(bytes, 2) - (month <= 2 ? 1 : 0);
        int century = divideBy100(year);
        long value = 365L * year
                + (year >> 2)
                - century
                + (century >> 2)
                + (153 * (month <= 2 ? month + 9 : month - 3) + 2) / 5
                + parsePair(bytes, 8)
                - EPOCH_MARCH_DAY;
        if (kind != ValueKind.DATE) {
            long seconds = (parsePair(bytes, 11) * 60L + parsePair(bytes, 14)) * 60 + parsePair(bytes, 17);
            value = value * MICROS_PER_DAY
                    + seconds * MICROS_PER_SECOND
                    + (parsePair(bytes, 20) * 100L + parsePair(bytes, 22)) * 100
                    + parsePair(bytes, 24);
        }
        return tryWriteText(value, expected, 0, expected.length) && Arrays.equals(bytes, expected) ? value : NOT_PARSED;
    }

    private static int parsePair(byte[] text, int offset) {
        return 10 * text[offset] + text[offset + 1] - 11 * '0';
    }

    private byte[] getBuffer(ValueKind kind) {
        return kind == ValueKind.DATE ? dateText : kind == ValueKind.TIMESTAMP ? timestampText : zonedText;
    }

    /** {@code length} implies the type. Most divisions are multiplications that are exact in their range, which C1 would not use. */
    private boolean tryWriteText(long value, byte[] text, int offset, int length) {
        long unitsPerDay = length == DATE_LENGTH ? 1 : MICROS_PER_DAY;
        if (value < MIN_DAY * unitsPerDay || value >= (MAX_DAY + 1) * unitsPerDay) {
            return false;
        }
        long units = value - (MIN_DAY - 1) * unitsPerDay;
        long dayNumber = length == DATE_LENGTH ? units : units / MICROS_PER_DAY;
        int slot = 2 * ((int) dayNumber & (CACHED_DATE_COUNT - 1));
        if (cachedDates[slot + 1] >>> 16 != dayNumber) {
            cacheDate(slot, dayNumber);
        }
        long yearAndMonth = cachedDates[slot];
        long dayOfMonth = cachedDates[slot + 1] & 0xFFFF;
        LONG_VIEW.set(text, offset, yearAndMonth);
        long lastWord = yearAndMonth >>> 16 | dayOfMonth << 48;
        if (length > DATE_LENGTH) {
            long micros = units - dayNumber * MICROS_PER_DAY;
            int seconds = (int) (((micros >>> 6) * 2_251_799_814L) >>> 45);
            int minutes = divideBy60(seconds);
            int hours = divideBy60(minutes);
            LONG_VIEW.set(
                    text,
                    offset + 8,
                    dayOfMonth
                            | (long) 'T' << 16
                            | DIGIT_PAIRS[hours] << 24
                            | (long) ':' << 40
                            | DIGIT_PAIRS[minutes - hours * 60] << 48);
            LONG_VIEW.set(text, offset + 16, ':' | DIGIT_PAIRS[seconds - minutes * 60] << 8);
            int sixDigits = (int) (micros - (long) seconds * MICROS_PER_SECOND);
            int fourDigits = divideBy100(sixDigits);
            int twoDigits = divideBy100(fourDigits);
            long fraction = '.'
                    | DIGIT_PAIRS[twoDigits] << 8
                    | DIGIT_PAIRS[fourDigits - twoDigits * 100] << 24
                    | DIGIT_PAIRS[sixDigits - fourDigits * 100] << 40;
            lastWord = length == TIMESTAMP_LENGTH
                    ? (text[offset + 18] & 255) | fraction << 8
                    : fraction | (long) 'Z' << 56;
        }
        LONG_VIEW.set(text, offset + length - Long.BYTES, lastWord);
        return true;
    }

    private void cacheDate(int slot, long dayNumber) {
        LocalDate date = LocalDate.ofEpochDay(dayNumber - 1 + MIN_DAY + EPOCH_DAY);
        cachedDates[slot] = DIGIT_PAIRS[date.getYear() / 100]
                | DIGIT_PAIRS[date.getYear() % 100] << 16
                | (long) '-' << 32
                | DIGIT_PAIRS[date.getMonthValue()] << 40
                | (long) '-' << 56;
        cachedDates[slot + 1] = DIGIT_PAIRS[date.getDayOfMonth()] | dayNumber << 16;
    }

    private static int divideBy60(int value) {
        return (int) ((value * 2_290_649_225L) >>> 37);
    }

    private static int divideBy100(int value) {
        return (int) ((value * 1_374_389_535L) >>> 37);
    }
}
