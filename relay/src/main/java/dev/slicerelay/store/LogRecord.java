package dev.slicerelay.store;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;

/**
 * One record of the image log.
 *
 * @param owner the id of the {@link KeyIndex} that wrote the record
 * @param payload a row image or a key
 */
record LogRecord(int owner, int row, long changedHorizon, long createdHorizon, byte[] payload) {
    static LogRecord readFrom(ByteReader input) {
        return new LogRecord(
                (int) input.readVarint(),
                (int) input.readVarint(),
                input.readVarint(),
                input.readVarint(),
                input.readBytes());
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(owner);
        output.writeVarint(row);
        output.writeVarint(changedHorizon);
        output.writeVarint(createdHorizon);
        output.writeBytes(payload);
    }
}
