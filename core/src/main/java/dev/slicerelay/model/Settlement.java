package dev.slicerelay.model;

/**
 * States that a device has copied its receipts up to {@code number}, and no longer needs them.
 *
 * @param position the office's position at that time. In a history without it, the device needs its receipts again.
 */
public record Settlement(long number, Position position) {
    public static final Settlement NONE = new Settlement(0, Position.NONE);
}
