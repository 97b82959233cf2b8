package dev.slicerelay.store.rows;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;

/**
 * One record of the image log.
 *
 * @param owner the id of the {@link KeyIndex} that wrote the record
 * @param layoutVersion that of an image among the owner's {@link ImageLayouts}. Version 0 takes no byte.
 * @param payload a row image or a key
 */
record LogRecord(int owner, int layoutVersion, int row, long changedHorizon, long createdHorizon, byte[] payload) {
    static LogRecord readFrom(ByteReader input) {
        long header = input.readVarint();
        return new LogRecord(
                (int) (header >>> 1),
                (header & 1) == 0 ? 0 : (int) input.readVarint(),
                (int) input.readVarint(),
                input.readVarint(),
                input.readVarint(),
                input.readBytes());
    }

    byte[] toByteArray() {
        ByteWriter output = new ByteWriter(payload.length + 64);
        writeTo(output);
        return output.toByteArray();
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(((long) owner << 1) | (layoutVersion == 0 ? 0 : 1));
        if (layoutVersion != 0) {
            output.writeVarint(layoutVersion);
        }
        output.writeVarint(row);
        output.writeVarint(changedHorizon);
        output.writeVarint(createdHorizon);
        output.writeBytes(payload);
    }
}
