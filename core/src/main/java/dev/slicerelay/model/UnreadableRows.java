package dev.slicerelay.model;

import java.util.Arrays;

/**
 * The images of rows that the source cannot output, because the expression of a virtual column fails or a text has no
 * UTF-8 form. Such an image has NULL for each failing column, escapes in such a text, and one trailing byte. Offices receive a stub for it, which they park.
 */
public final class UnreadableRows {
    /** No varint or UTF-8 text ends with this byte, so most images need no parsing. */
    private static final byte MARKER = (byte) 0xFF;

    private UnreadableRows() {}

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
