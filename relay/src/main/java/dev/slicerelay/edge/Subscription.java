package dev.slicerelay.edge;

import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;

/** What an edge holds when it connects. An edge without a store has {@link Position#NONE}. */
record Subscription(Position position, long schemaHash, AssignedOffices offices) {
    static final Subscription EMPTY = new Subscription(Position.NONE, 0, AssignedOffices.NONE);

    /** The version of this record and of every {@link FeedRecord}. */
    private static final int FORMAT_VERSION = 1;

    byte[] encodeState() {
        ByteWriter output = new ByteWriter();
        output.writeVarint(FORMAT_VERSION);
        FeedCodec.writePosition(position, output);
        output.writeFixedLong(schemaHash);
        offices.writeTo(output);
        return output.toByteArray();
    }

    static Subscription decodeState(byte[] state) {
        ByteReader input = new ByteReader(state);
        long version = input.readVarint();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("the edge reads feed format " + version + ", expected " + FORMAT_VERSION
                    + "; upgrade the relays first");
        }
        return new Subscription(FeedCodec.readPosition(input), input.readFixedLong(), AssignedOffices.readFrom(input));
    }
}
