package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;

/** Reads the page numbers of committed frames from a wal-index. They stay as they are until the WAL restarts. */
final class WalIndexReader {
    private WalIndexReader() {}

    interface FrameVisitor {
        void acceptFrame(int pageNumber, int frame) throws IOException;
    }

    /** Visits the frames after {@code previousFrame} up to {@code lastFrame} in ascending order. */
    static void readFrames(ReadAheadFile.Source walIndex, int previousFrame, int lastFrame, FrameVisitor visitor)
            throws IOException {
        for (int frame = previousFrame + 1; frame <= lastFrame; ) {
            int slot = WalIndexWriter.getSlot(frame);
            int[] pageNumbers = new int[Math.min(lastFrame + 1 - frame, WalIndexWriter.REGION_SLOT_COUNT - slot)];
            byte[] bytes = new byte[pageNumbers.length * Integer.BYTES];
            walIndex.readFully(
                    (long) WalIndexWriter.getRegionIndex(frame) * WalIndexWriter.REGION_BYTES
                            + (long) slot * Integer.BYTES,
                    bytes);
            ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asIntBuffer().get(pageNumbers);
            for (int pageNumber : pageNumbers) {
                visitor.acceptFrame(pageNumber, frame++);
            }
        }
    }

    /** Returns the pages of the frames after {@code previousFrame} up to {@code lastFrame}, other than {@code skippedFrames}. */
    static BitSet listPages(ReadAheadFile.Source walIndex, int previousFrame, int lastFrame, BitSet skippedFrames)
            throws IOException {
        BitSet pages = new BitSet();
        readFrames(walIndex, previousFrame, lastFrame, (pageNumber, frame) -> {
            if (pageNumber < 1) {
                throw new IOException("frame " + frame + " has page " + pageNumber + " in the wal-index");
            }
            if (!skippedFrames.get(frame)) {
                pages.set(pageNumber);
            }
        });
        return pages;
    }
}
