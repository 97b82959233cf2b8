package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;

/**
 * Chooses the numbers of a {@link ShadowEditor}'s pages, in long runs. It returns a page only if no reader's snapshot uses it,
 * and the WAL has no frame for it, which a recovery would copy over it.
 *
 * <p>Nothing can reserve a page, because {@code integrity_check} requires each to be free or in use. So the pages that SQLite
 * would allocate next are left to other connections as <em>headroom</em>, and a collision is repaired later.
 */
final class ShadowAllocator {
    /** Writing a part of a block of the page cache makes the kernel read the block first. */
    static final int BLOCK_BYTES = 4096;

    private static final int MAX_EXTENT_BYTES = 1024 * 1024;

    private static final int MAX_HEADROOM_COUNT = 1 << 16;

    /** The file grows before fragments are used, unless they exceed this fraction of it. */
    private static final int MAX_FRAGMENT_DIVISOR = 8;

    private final BitSet loggedPages;
    private final BitSet candidates = new BitSet();
    private final int lockBytePageNumber;
    private final int blockLength;
    private final int longRunLength;
    private final int maxExtentLength;
    private final int maxFragmentCount;
    private final Extent leaves = new Extent();
    /** Every merge reads all interior pages, so they are kept together. */
    private final Extent interiorPages = new Extent();

    private int minRunLength;
    /** No run of {@link #minRunLength} candidates starts before this page. */
    private int searchStart;
    /** No page from this one on has been returned, or belongs to a snapshot. */
    private long tailStart;

    private int headroomCount;

    /** The unused part of a run. Its successor is twice as long, so a small merge leaves small gaps. */
    private static final class Extent {
        long next;
        long end;
        int length = 1;
    }

    ShadowAllocator(PageSource source, PageStore base, ShadowEditor.Usage usage, int headroomCount) throws IOException {
        this.headroomCount = headroomCount;
        loggedPages = (BitSet) usage.loggedPages().clone();
        lockBytePageNumber = base.lockBytePageNumber;
        blockLength = Math.ceilDiv(BLOCK_BYTES, base.pageSize);
        maxExtentLength = MAX_EXTENT_BYTES / base.pageSize;
        longRunLength = FreeList.MIN_RUN_BYTES / base.pageSize;
        minRunLength = longRunLength;
        maxFragmentCount = base.pageCount / MAX_FRAGMENT_DIVISOR;
        int[] remainingHeadroom = {headroomCount};
        // A trunk that no reader sees in an earlier version lists the same leaves for all of them.
        FreeList.readList(source, base.firstPage, (trunkNumber, pageNumber) -> {
            if (remainingHeadroom[0] > 0) {
                remainingHeadroom[0]--;
            } else if (pageNumber != trunkNumber && !usage.recentPages().get(trunkNumber)) {
                candidates.set(pageNumber);
            }
        });
        candidates.andNot(loggedPages);
        tailStart = Math.max(base.pageCount + (long) remainingHeadroom[0], usage.maxPageCount()) + 1;
    }

    long allocatePage(boolean isInterior) {
        Extent extent = isInterior ? interiorPages : leaves;
        long pageNumber;
        do {
            if (extent.next == extent.end) {
                extent.length = Math.clamp(2L * extent.length, blockLength, maxExtentLength);
                if (!tryTakeFreeRun(extent)) {
                    extent.next = alignPage(tailStart);
                    extent.end = extent.next + extent.length;
                    tailStart = extent.end;
                }
            }
            pageNumber = extent.next++;
        } while (pageNumber == lockBytePageNumber
                || (pageNumber < loggedPages.length() && loggedPages.get((int) pageNumber)));
        return pageNumber;
    }

    private long alignPage(long pageNumber) {
        return Math.ceilDiv(pageNumber - 1, blockLength) * blockLength + 1;
    }

    private boolean tryTakeFreeRun(Extent extent) {
        while (minRunLength > 0) {
            for (int start = candidates.nextSetBit(searchStart); start >= 0; ) {
                int end = candidates.nextClearBit(start);
                if (end - start >= minRunLength || (start == searchStart && end - start >= blockLength)) {
                    boolean isAligned = end - start >= 2 * blockLength;
                    extent.next = isAligned ? alignPage(start) : start;
                    extent.end =
                            Math.min(extent.next + extent.length, isAligned ? alignPage(end + 1L) - blockLength : end);
                    searchStart = (int) extent.end;
                    candidates.clear((int) extent.next, searchStart);
                    return true;
                }
                start = candidates.nextSetBit(end);
            }
            minRunLength = candidates.cardinality() > maxFragmentCount ? minRunLength / 2 : 0;
            searchStart = 0;
        }
        return false;
    }

    /** Returns the long runs of free pages that {@link #allocatePage} may still return. */
    BitSet listLongRuns() {
        BitSet runs = new BitSet();
        for (int start = candidates.nextSetBit(0), end; start >= 0; start = candidates.nextSetBit(end)) {
            end = candidates.nextClearBit(start);
            if (end - start >= longRunLength) {
                runs.set(start, end);
            }
        }
        return runs;
    }

    /** Returns the page after which any other than {@link #getLoggedPages} may be written. */
    int getLastReservedPage() {
        return Math.toIntExact(tailStart - 1);
    }

    /** The caller must not modify the result. */
    BitSet getLoggedPages() {
        return loggedPages;
    }

    /** Avoids the pages that other connections have written, and those that they have added up to {@code pageCount}. */
    void excludePages(BitSet writtenPages, int pageCount) {
        loggedPages.or(writtenPages);
        candidates.andNot(writtenPages);
        tailStart = Math.max(tailStart, pageCount + 1L);
    }

    /** Continues further on in the free list, or far after {@code pageCount}, because other connections have taken {@code collisionCount} returned pages. */
    void increaseHeadroom(int pageCount, int collisionCount) {
        headroomCount = Math.clamp(2L * headroomCount + collisionCount, 0, MAX_HEADROOM_COUNT);
        // SQLite takes the first pages of the list, which is ascending within the fragments and within the long runs.
        candidates.stream()
                .skip(headroomCount)
                .findFirst()
                .ifPresentOrElse(page -> candidates.clear(0, page), candidates::clear);
        minRunLength = longRunLength;
        searchStart = 0;
        leaves.end = leaves.next;
        interiorPages.end = interiorPages.next;
        tailStart = Math.max(tailStart, pageCount + 1L + headroomCount);
    }
}
