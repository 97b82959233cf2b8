package dev.slicerelay.ledger.log;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** Stores a set of row ids or ranks as a compressed bitmap, or as a list if that is smaller than the bitmap's header. */
final class IntSetCodec {
    private static final int MAX_LISTED_COUNT = 16;

    /** Replaces the length of a list. */
    private static final byte BITMAP_MARKER = -1;

    private IntSetCodec() {}

    /** Encodes {@code values}, which ascend. */
    static byte[] encodeSet(int[] values) {
        if (values.length > MAX_LISTED_COUNT) {
            return encodeSet(RoaringBitmap.bitmapOf(values));
        }
        ByteWriter output = new ByteWriter();
        output.writeByte(values.length);
        int previous = 0;
        for (int value : values) {
            output.writeVarint((long) value - previous);
            previous = value;
        }
        return output.toByteArray();
    }

    static byte[] encodeSet(RoaringBitmap values) {
        if (values.getCardinality() <= MAX_LISTED_COUNT) {
            return encodeSet(values.toArray());
        }
        values.runOptimize();
        ByteBuffer output =
                ByteBuffer.allocate(1 + values.serializedSizeInBytes()).put(BITMAP_MARKER);
        values.serialize(output);
        return output.array();
    }

    static RoaringBitmap decodeSet(byte[] bytes) throws IOException {
        RoaringBitmap values = new RoaringBitmap();
        if (bytes[0] == BITMAP_MARKER) {
            values.deserialize(ByteBuffer.wrap(bytes, 1, bytes.length - 1));
            return values;
        }
        ByteReader input = new ByteReader(bytes);
        int value = 0;
        for (int remaining = input.readByte(); remaining > 0; remaining--) {
            value += (int) input.readVarint();
            values.add(value);
        }
        return values;
    }
}
