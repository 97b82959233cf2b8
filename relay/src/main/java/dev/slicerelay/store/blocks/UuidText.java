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
        for (int hyphen : HYPHEN_OFFSETS) {
            target[offset + hyphen] = '-';
        }
        for (int pair = 0; pair < PAIR_OFFSETS.length; pair++) {
            int value = (int) ((pair < Long.BYTES ? high : low) >>> (~pair * Byte.SIZE & 56));
            target[offset + PAIR_OFFSETS[pair]] = DIGITS[(value >>> 4) & 15];
            target[offset + PAIR_OFFSETS[pair] + 1] = DIGITS[value & 15];
        }
    }
}
