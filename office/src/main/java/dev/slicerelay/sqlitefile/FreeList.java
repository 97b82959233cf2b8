package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** Reads and writes the free list: a chain of trunk pages, each of which lists leaf pages without content. */
final class FreeList {
    /** A shorter run of free pages is a fragment, which is not worth a disk request of its own. */
    static final int MIN_RUN_BYTES = 128 * 1024;

    private static final int FIRST_TRUNK_OFFSET = 32;
    private static final int FREE_COUNT_OFFSET = 36;
    private static final int TRUNK_HEADER_SIZE = 8;

    private FreeList() {}

    /** Must throw if a page occurs twice, unless the list is known to be valid. */
    interface Visitor {
        void acceptPage(int trunkNumber, int pageNumber) throws IOException;
    }

    /** Visits each trunk and then its leaves. SQLite allocates from the trunks in that order. */
    static void readList(PageSource source, byte[] firstPage, Visitor visitor) throws IOException {
        byte[] trunk = new byte[firstPage.length];
        int freeCount = 0;
        int trunkNumber = Encoding.readInt(firstPage, FIRST_TRUNK_OFFSET);
        for (; trunkNumber != 0; trunkNumber = Encoding.readInt(trunk, 0)) {
            visitor.acceptPage(trunkNumber, trunkNumber);
            source.readPage(trunkNumber, trunk);
            int leafCount = Encoding.readInt(trunk, Integer.BYTES);
            if (leafCount < 0 || leafCount > (trunk.length - TRUNK_HEADER_SIZE) / Integer.BYTES) {
                throw new DatabaseFormatException(trunkNumber, "it lists " + leafCount + " free pages");
            }
            for (int index = 0; index < leafCount; index++) {
                visitor.acceptPage(trunkNumber, Encoding.readInt(trunk, TRUNK_HEADER_SIZE + Integer.BYTES * index));
            }
            freeCount += 1 + leafCount;
        }
        PageStore.requireHeaderValue("free page count", Encoding.readInt(firstPage, FREE_COUNT_OFFSET), freeCount);
    }

    /**
     * Writes the trunks of {@code freePages}, and updates {@code firstPage}. The fragments come first, so that SQLite uses them
     * up and leaves the long runs to merges. The trunks are adjacent if possible, so that one request reads them.
     */
    static void writeList(PageTransaction transaction, byte[] firstPage, BitSet freePages) throws IOException {
        int[] pageNumbers = new int[freePages.cardinality()];
        int minRunLength = MIN_RUN_BYTES / firstPage.length;
        int fragmentCount = appendRuns(freePages, 1, minRunLength - 1, pageNumbers, 0);
        appendRuns(freePages, minRunLength, Integer.MAX_VALUE, pageNumbers, fragmentCount);

        // SQLite leaves the last six entries of a trunk unused, since its old versions reject them.
        int maxLeafCount = (firstPage.length - TRUNK_HEADER_SIZE) / Integer.BYTES - 6;
        int leafEnd = pageNumbers.length - Math.ceilDiv(pageNumbers.length, maxLeafCount + 1);
        Encoding.writeInt(firstPage, FREE_COUNT_OFFSET, pageNumbers.length);
        Encoding.writeInt(firstPage, FIRST_TRUNK_OFFSET, pageNumbers.length > 0 ? pageNumbers[leafEnd] : 0);
        byte[] trunk = new byte[firstPage.length];
        int leafIndex = 0;
        for (int trunkIndex = leafEnd; trunkIndex < pageNumbers.length; trunkIndex++) {
            int leafCount = Math.min(leafEnd - leafIndex, maxLeafCount);
            Encoding.writeInt(trunk, 0, trunkIndex + 1 < pageNumbers.length ? pageNumbers[trunkIndex + 1] : 0);
            Encoding.writeInt(trunk, Integer.BYTES, leafCount);
            for (int index = 0; index < leafCount; index++) {
                Encoding.writeInt(trunk, TRUNK_HEADER_SIZE + Integer.BYTES * index, pageNumbers[leafIndex++]);
            }
            Arrays.fill(trunk, TRUNK_HEADER_SIZE + Integer.BYTES * leafCount, trunk.length, (byte) 0);
            transaction.writePage(pageNumbers[trunkIndex], trunk);
        }
    }

    /** Appends the pages in runs of {@code minLength} to {@code maxLength}, and returns the new end of {@code target}. */
    private static int appendRuns(BitSet pages, int minLength, int maxLength, int[] target, int startIndex) {
        int index = startIndex;
        for (int start = pages.nextSetBit(0); start >= 0; ) {
            int end = pages.nextClearBit(start);
            if (end - start >= minLength && end - start <= maxLength) {
                for (int pageNumber = start; pageNumber < end; pageNumber++) {
                    target[index++] = pageNumber;
                }
            }
            start = pages.nextSetBit(end);
        }
        return index;
    }
}
