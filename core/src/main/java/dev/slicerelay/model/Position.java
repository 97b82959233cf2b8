package dev.slicerelay.model;

/**
 * A horizon in one history of the source.
 *
 * @param epoch the random id of the run of the source server that created the horizon. A restored source starts a new
 *     epoch, so it never issues the same (epoch, horizon) pair as the original.
 * @param createdMicros the source's clock at the horizon, in microseconds since 1970
 */
public record Position(long epoch, long horizon, long createdMicros) {
    /** The position of an office that has applied nothing. Real horizons start at 1. */
    public static final Position NONE = new Position(0, 0, 0);
}
