package dev.slicerelay.store.memory;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.lang.foreign.MemorySegment;

/** The words in which an earlier version of a page differs from the present one, each as its offset and its earlier value. */
final class PageDelta {
    private PageDelta() {}

    static byte[] computeDelta(byte[] earlierPage, MemorySegment presentPage) {
        MemorySegment earlier = MemorySegment.ofArray(earlierPage);
        ByteWriter delta = new ByteWriter();
        long offset = 0;
        while (true) {
            long distance = MemorySegment.mismatch(
                    earlier, offset, earlierPage.length, presentPage, offset, earlierPage.length);
            if (distance < 0) {
                return delta.toByteArray();
            }
            offset += distance / Long.BYTES * Long.BYTES;
            delta.writeVarint(offset);
            delta.writeRaw(earlierPage, (int) offset, Long.BYTES);
            offset += Long.BYTES;
        }
    }

    /** Turns a copy of the present page into the earlier version. */
    static void applyDelta(byte[] delta, byte[] page) {
        ByteReader input = new ByteReader(delta);
        while (input.hasRemaining()) {
            int offset = (int) input.readVarint();
            System.arraycopy(delta, input.skip(Long.BYTES), page, offset, Long.BYTES);
        }
    }
}
