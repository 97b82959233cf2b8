package dev.slicerelay.office.apply.sqlite;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ValueKind;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/**
 * Dates and timestamps as SQLite stores them: {@code 2024-02-29} and {@code 2024-02-29T12:00:00.500000}, followed by
 * {@code Z} if the type has a time zone. The fixed width makes text order equal time order, and lets an update overwrite
 * a record in place. Times, and values outside the years 1 to 9999, keep PostgreSQL's form. Not thread-safe.
 */
final class SqliteTemporalText {
    private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
    private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay() - EPOCH_DAY;
    private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay() - EPOCH_DAY;
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int CACHED_DATE_COUNT = 4096;

    private final byte[] dateText = new byte[DATE_LENGTH];
    private final byte[] timestampText = "2000-01-01T00:00:00.000000".getBytes(US_ASCII);
    private final byte[] zonedText = "2000-01-01T00:00:00.000000Z".getBytes(US_ASCII);
    /** A direct-mapped cache. Days count from 1, so that 0 marks an empty slot. */
    private final int[] cachedDays = new int[CACHED_DATE_COUNT];

    private final byte[] cachedDates = new byte[CACHED_DATE_COUNT * DATE_LENGTH];

    /** Returns ASCII text in an array that the next call may overwrite. */
    byte[] formatValue(Column column, long value) {
        ValueKind kind = column.kind();
        long day = kind == ValueKind.DATE ? value : Math.floorDiv(value, MICROS_PER_DAY);
        if (kind == ValueKind.TIME || day < MIN_DAY || day > MAX_DAY) {
            return PostgresText.formatLong(column, value).getBytes(US_ASCII);
        }
        byte[] text = kind == ValueKind.DATE ? dateText : kind == ValueKind.TIMESTAMP ? timestampText : zonedText;
        System.arraycopy(cachedDates, findDateOffset(day), text, 0, DATE_LENGTH);
        if (kind != ValueKind.DATE) {
            writeTimeOfDay(text, value - day * MICROS_PER_DAY);
        }
        return text;
    }

    private int findDateOffset(long day) {
        int dayNumber = (int) (day - MIN_DAY) + 1;
        int slot = dayNumber & (CACHED_DATE_COUNT - 1);
        if (cachedDays[slot] != dayNumber) {
            cachedDays[slot] = dayNumber;
            byte[] date = LocalDate.ofEpochDay(day + EPOCH_DAY).toString().getBytes(US_ASCII);
            System.arraycopy(date, 0, cachedDates, slot * DATE_LENGTH, DATE_LENGTH);
        }
        return slot * DATE_LENGTH;
    }

    /** Each division is a multiplication that is exact in its range. The C1 compiler, which offices use, would not do that. */
    private static void writeTimeOfDay(byte[] text, long micros) {
        int seconds = (int) (((micros >>> 6) * 2_251_799_814L) >>> 45);
        int minutes = divideBy60(seconds);
        int hours = divideBy60(minutes);
        writeTwoDigits(text, 11, hours);
        writeTwoDigits(text, 14, minutes - hours * 60);
        writeTwoDigits(text, 17, seconds - minutes * 60);
        int sixDigits = (int) (micros - (long) seconds * MICROS_PER_SECOND);
        int fourDigits = divideBy100(sixDigits);
        int twoDigits = divideBy100(fourDigits);
        writeTwoDigits(text, 20, twoDigits);
        writeTwoDigits(text, 22, fourDigits - twoDigits * 100);
        writeTwoDigits(text, 24, sixDigits - fourDigits * 100);
    }

    private static int divideBy60(int value) {
        return (int) ((value * 2_290_649_225L) >>> 37);
    }

    private static int divideBy100(int value) {
        return (int) ((value * 1_374_389_535L) >>> 37);
    }

    private static void writeTwoDigits(byte[] text, int offset, int value) {
        // Equals value / 10 below 100.
        int tens = (value * 103) >>> 10;
        text[offset] = (byte) ('0' + tens);
        text[offset + 1] = (byte) ('0' + value - tens * 10);
    }
}
