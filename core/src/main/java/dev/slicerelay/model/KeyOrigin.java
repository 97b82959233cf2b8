package dev.slicerelay.model;

/**
 * The key that a row of a delivery had at the position from which the delivery starts.
 *
 * @param key the row's key after the delivery
 * @param previousKey empty unless {@code kind} is {@link Kind#KNOWN}
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyOrigin(byte[] key, Kind kind, byte[] previousKey) {
    /** What the relay can prove about the row. */
    public enum Kind {
        KNOWN,
        /** It is none of the rows that the office had, whatever its key. */
        NEW,
        UNKNOWN
    }

    public static KeyOrigin forKnownRow(byte[] key, byte[] previousKey) {
        return new KeyOrigin(key, Kind.KNOWN, previousKey);
    }

    public static KeyOrigin forNewRow(byte[] key) {
        return new KeyOrigin(key, Kind.NEW, new byte[0]);
    }

    public static KeyOrigin forUnknownRow(byte[] key) {
        return new KeyOrigin(key, Kind.UNKNOWN, new byte[0]);
    }
}
