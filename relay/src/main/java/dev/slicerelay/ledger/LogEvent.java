package dev.slicerelay.ledger;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;

/**
 * One record of the membership log.
 *
 * @param createdHorizon for a loss, the horizon since which the row had existed
 */
record LogEvent(long horizon, Kind kind, int table, byte[] key, long createdHorizon) {
    /** What happened. The insert of a row is not logged, because {@code createdHorizon} implies it. */
    enum Kind {
        /** An existing row entered the slice. */
        GAIN,
        /** A row left the slice or was deleted. */
        LOSS,
        /** The office was created or deleted. */
        OFFICE_TOGGLED
    }

    void writeTo(ByteWriter output, long previousHorizon) {
        output.writeVarint(horizon - previousHorizon);
        output.writeVarint(4L * table + kind.ordinal());
        output.writeBytes(key);
        output.writeVarint(createdHorizon);
    }

    static LogEvent readFrom(ByteReader input, long previousHorizon) {
        long horizon = previousHorizon + input.readVarint();
        int tableAndKind = input.readInt(Integer.MAX_VALUE);
        return new LogEvent(
                horizon, Kind.values()[tableAndKind & 3], tableAndKind >> 2, input.readBytes(), input.readVarint());
    }
}
