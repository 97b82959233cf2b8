package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A temporary set of row ids: a bitmap whose pages exist only where it has members. It needs little more than one bit per
 * row of the table in the worst case, and visiting or clearing it costs time in proportion to its members.
 */
final class RowSet {
    private static final int PAGE_SHIFT = 10;
    private static final int PAGE_WORDS = (1 << PAGE_SHIFT) / Long.SIZE;

    /** Each page has one more word, for {@link #assignRanks}. */
    private long[] @Nullable [] pages = new long[0][];

    private final IntArrayList usedPages = new IntArrayList();

    /** Adds {@code row} and returns whether it is new. */
    boolean add(int row) {
        int pageIndex = row >> PAGE_SHIFT;
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, pageIndex + pageIndex / 4 + 1);
        }
        long[] page = pages[pageIndex];
        if (page == null) {
            page = new long[PAGE_WORDS + 1];
            pages[pageIndex] = page;
            usedPages.add(pageIndex);
        }
        long word = page[getWordIndex(row)];
        page[getWordIndex(row)] = word | (1L << row);
        return (word & (1L << row)) == 0;
    }

    boolean contains(int row) {
        long[] page = findPage(row);
        return page != null && (page[getWordIndex(row)] & (1L << row)) != 0;
    }

    void remove(int row) {
        long[] page = findPage(row);
        if (page != null) {
            page[getWordIndex(row)] &= ~(1L << row);
        }
    }

    /** Returns whether no row was added since the set was last drained or cleared. */
    boolean isUnused() {
        return usedPages.isEmpty();
    }

    /** Removes and visits rows until none is left. The order is ascending unless {@code consumer} adds rows. */
    void drain(IntConsumer consumer) {
        while (!usedPages.isEmpty()) {
            int[] pageIndexes = getSortedPages();
            usedPages.clear();
            for (int pageIndex : pageIndexes) {
                long[] page = requireNonNull(pages[pageIndex]);
                pages[pageIndex] = null;
                for (int index = 0; index < PAGE_WORDS; index++) {
                    for (long word = page[index]; word != 0; word &= word - 1) {
                        consumer.accept(
                                (pageIndex << PAGE_SHIFT) + index * Long.SIZE + Long.numberOfTrailingZeros(word));
                    }
                }
            }
        }
    }

    void clear() {
        usedPages.forEach((int pageIndex) -> pages[pageIndex] = null);
        usedPages.clear();
    }

    /** Numbers the rows in ascending order from {@code firstRank}, and returns the next unused rank. */
    int assignRanks(int firstRank) {
        int rank = firstRank;
        for (int pageIndex : getSortedPages()) {
            long[] page = requireNonNull(pages[pageIndex]);
            page[PAGE_WORDS] = rank;
            for (int index = 0; index < PAGE_WORDS; index++) {
                rank = Math.addExact(rank, Long.bitCount(page[index]));
            }
        }
        return rank;
    }

    int getRank(int row) {
        long[] page = requireNonNull(pages[row >> PAGE_SHIFT]);
        int rank = (int) page[PAGE_WORDS] + Long.bitCount(page[getWordIndex(row)] & ((1L << row) - 1));
        for (int index = 0; index < getWordIndex(row); index++) {
            rank += Long.bitCount(page[index]);
        }
        return rank;
    }

    private long @Nullable [] findPage(int row) {
        return row >> PAGE_SHIFT < pages.length ? pages[row >> PAGE_SHIFT] : null;
    }

    private int[] getSortedPages() {
        int[] pageIndexes = usedPages.toIntArray();
        Arrays.sort(pageIndexes);
        return pageIndexes;
    }

    private static int getWordIndex(int row) {
        return (row >> 6) & (PAGE_WORDS - 1);
    }
}
