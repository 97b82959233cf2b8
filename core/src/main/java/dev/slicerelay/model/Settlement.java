package dev.slicerelay.model;

/**
 * States that a device has copied its receipts up to {@code number}, and no longer needs them.
 *
 * @param position a position of the office that includes those receipts, and in a batch also those of all earlier writes that its
 *     stream omits. In a history without it, the device needs its receipts again, and the batch's writes are not decided.
 */
public record Settlement(long number, Position position) {
    public static final Settlement NONE = new Settlement(0, Position.NONE);
}
