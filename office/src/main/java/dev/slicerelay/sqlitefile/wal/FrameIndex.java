package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;

/**
 * The latest frame of each page among some committed frames, as a hash table. Their pages are scattered over the database, so a
 * {@link FrameTable} would spill for a few of them.
 */
final class FrameIndex {
    private static final int HASH_FACTOR = 0x9E3779B1;

    /** A page number at each even index, or 0, followed by its frame. At most two thirds of these pairs are used. */
    private final int[] entries;

    private final int shift;

    /** A bit for each remainder of a page number that has a frame. Unlike {@link #entries}, consecutive pages read it in order. */
    private final long[] filter;

    /** Indexes the frames after {@code previousFrame} up to {@code lastFrame}. */
    FrameIndex(ReadAheadFile.Source walIndex, int previousFrame, int lastFrame) throws IOException {
        long frameCount = Math.max(1, (long) lastFrame - previousFrame);
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(frameCount + frameCount / 2);
        entries = new int[Math.toIntExact(2L << bitCount)];
        shift = Integer.SIZE - bitCount;
        filter = new long[Math.ceilDiv(entries.length, 8)];
        WalIndexReader.readFrames(walIndex, previousFrame, lastFrame, (pageNumber, frame) -> {
            filter[getFilterIndex(pageNumber)] |= 1L << pageNumber;
            int index = findEntry(pageNumber);
            entries[index] = pageNumber;
            entries[index + 1] = frame;
        });
    }

    /** Returns 0 if the page has no frame. */
    int getFrame(int pageNumber) {
        if ((filter[getFilterIndex(pageNumber)] & 1L << pageNumber) == 0) {
            return 0;
        }
        int index = findEntry(pageNumber);
        return entries[index] == 0 ? 0 : entries[index + 1];
    }

    private int getFilterIndex(int pageNumber) {
        return (pageNumber >>> 6) & (filter.length - 1);
    }

    private int findEntry(int pageNumber) {
        int index = 2 * ((pageNumber * HASH_FACTOR) >>> shift);
        while (entries[index] != 0 && entries[index] != pageNumber) {
            index = (index + 2) & (entries.length - 1);
        }
        return index;
    }
}
