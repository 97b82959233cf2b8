package dev.slicerelay.store.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Converts between PostgreSQL's text form of a uuid and its two halves. */
final class UuidText {
    static final int LENGTH = 36;

    /** The offset of each pair of digits. */
    private static final int[] PAIR_OFFSETS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

    private static final int[] HYPHEN_OFFSETS = {8, 13, 18, 23};
    private static final byte[] DIGITS = "0123456789abcdef".getBytes(UTF_8);

    /** By unsigned byte, the value of a digit, or -1. */
    private static final byte[] DIGIT_VALUES = new byte[1 << Byte.SIZE];

    static {
        Arrays.fill(DIGIT_VALUES, (byte) -1);
        for (int value = 0; value < DIGITS.length; value++) {
            DIGIT_VALUES[DIGITS[value]] = (byte) value;
        }
    }

    private UuidText() {}

    /** Stores the halves at {@code index}, or returns false unless {@link #writeText} would restore the text. */
    static boolean parseText(byte[] text, int offset, int length, long[] highs, long[] lows, int index) {
        if (length != LENGTH) {
            return false;
        }
        int invalidBits = 0;
        for (int hyphen : HYPHEN_OFFSETS) {
            invalidBits |= text[offset + hyphen] == '-' ? 0 : -1;
        }
        long half = 0;
        for (int pair = 0; pair < PAIR_OFFSETS.length; pair++) {
            int position = offset + PAIR_OFFSETS[pair];
            int value = (DIGIT_VALUES[text[position] & 0xFF] << 4) | DIGIT_VALUES[text[position + 1] & 0xFF];
            invalidBits |= value;
            half = (half << Byte.SIZE) | (value & 0xFF);
            if (pair == Long.BYTES - 1) {
                highs[index] = half;
            }
        }
        lows[index] = half;
        return invalidBits >= 0;
    }

    static void writeText(long high, long low, byte[] target, int offset) {
        long second = toDigits((int) high);
        long third = toDigits((int) (low >>> 32));
        // Each write overwrites the excess of the previous one.
        PackedLongs.LONG_VIEW.set(target, offset, toDigits((int) (high >>> 32)));
        PackedLongs.LONG_VIEW.set(target, offset + 9, second);
        PackedLongs.LONG_VIEW.set(target, offset + 14, second >>> 32);
        PackedLongs.LONG_VIEW.set(target, offset + 19, third);
        PackedLongs.LONG_VIEW.set(target, offset + 24, third >>> 32);
        PackedLongs.LONG_VIEW.set(target, offset + 28, toDigits((int) low));
        for (int hyphen : HYPHEN_OFFSETS) {
            target[offset + hyphen] = '-';
        }
    }

    /** Returns the 8 digits of {@code value}, with the first in the lowest byte. */
    private static long toDigits(int value) {
        long nibbles = Integer.toUnsignedLong(value);
        nibbles = (nibbles | (nibbles << 16)) & 0x0000_FFFF_0000_FFFFL;
        nibbles = (nibbles | (nibbles << 8)) & 0x00FF_00FF_00FF_00FFL;
        nibbles = (nibbles | (nibbles << 4)) & 0x0F0F_0F0F_0F0F_0F0FL;
        long letters = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return Long.reverseBytes(nibbles + 0x3030_3030_3030_3030L + letters * ('a' - '0' - 10));
    }
}
