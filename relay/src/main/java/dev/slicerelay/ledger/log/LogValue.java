package dev.slicerelay.ledger.log;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;

/** A byte string in a segment: part of an entry if it is short, and otherwise a block that several entries can refer to. */
sealed interface LogValue {
    /** Reads the blocks of one segment. */
    @FunctionalInterface
    interface BlockSource {
        byte[] readBlock(long offset, int length) throws IOException;
    }

    byte[] readBytes(BlockSource source) throws IOException;

    void writeTo(ByteWriter output);

    static LogValue readFrom(ByteReader input) {
        byte[] bytes = input.readBytes();
        return bytes.length > 0 ? new Inline(bytes) : new Block(input.readVarint(), (int) input.readVarint());
    }

    /** A value that is stored with its length. */
    @SuppressWarnings("ArrayRecordComponent")
    record Inline(byte[] bytes) implements LogValue {
        @Override
        public byte[] readBytes(BlockSource source) {
            return bytes;
        }

        @Override
        public void writeTo(ByteWriter output) {
            output.writeBytes(bytes);
        }
    }

    /** A value that is stored as a length of 0, which no stored inline value has, and the block's location. */
    record Block(long offset, int length) implements LogValue {
        @Override
        public byte[] readBytes(BlockSource source) throws IOException {
            return source.readBlock(offset, length);
        }

        @Override
        public void writeTo(ByteWriter output) {
            output.writeVarint(0);
            output.writeVarint(offset);
            output.writeVarint(length);
        }
    }
}
