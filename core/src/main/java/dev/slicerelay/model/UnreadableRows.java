package dev.slicerelay.model;

import java.util.Arrays;

/**
 * The images of rows that the source cannot output, because the expression of a virtual column fails or a text has no
 * UTF-8 form. Such an image has NULL for each failing column, escapes in such a text, and a trailer. Offices receive a stub for it, which they park.
 */
public final class UnreadableRows {
    /** No varint or UTF-8 text ends with this byte, so most images need no parsing. */
    private static final byte MARKER = (byte) 0xFF;

    /** The start of each escape. */
    private static final byte[] ESCAPE = {0x7f, 1, 0x7f, 2};

    /** The length of the trailer of a row that is readable without its escapes. Any other trailer has one byte. */
    private static final int ESCAPED_TRAILER_LENGTH = 2;

    private UnreadableRows() {}

    /** Returns whether the first {@code length} bytes of {@code text} have an escape. */
    public static boolean hasEscape(byte[] text, int length) {
        for (int index = 0; index + ESCAPE.length <= length; index++) {
            if (text[index] == ESCAPE[0]
                    && Arrays.equals(text, index, index + ESCAPE.length, ESCAPE, 0, ESCAPE.length)) {
                return true;
            }
        }
        return false;
    }

    /** Marks {@code image} for as long as it has an escape. */
    public static byte[] markEscapedImage(byte[] image) {
        return markImage(Arrays.copyOf(image, image.length + ESCAPED_TRAILER_LENGTH - 1));
    }

    /** Returns {@code image} without its trailer of {@code trailerLength} bytes if it has lost the columns that had escapes. */
    public static byte[] removeStaleMark(byte[] image, int trailerLength) {
        return trailerLength == ESCAPED_TRAILER_LENGTH && !hasEscape(image, image.length)
                ? Arrays.copyOf(image, image.length - trailerLength)
                : image;
    }

    public static byte[] markImage(byte[] image) {
        byte[] marked = Arrays.copyOf(image, image.length + 1);
        marked[image.length] = MARKER;
        return marked;
    }

    public static boolean isMarked(Table table, byte[] image) {
        return image[image.length - 1] == MARKER
                && new RowReader(table.columns()).wrap(image).hasTrailingBytes();
    }
}
