package dev.slicerelay.closure;

import static dev.slicerelay.store.memory.PackedArray.PAGE_LENGTH;
import static dev.slicerelay.store.memory.PackedArray.PAGE_SHIFT;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SlotMasks;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The office sets of one range of row ids, inverted, so that a scan for a slot reads a few cache lines and not every set. Each page of
 * the range has one of three forms:
 *
 * <ul>
 *   <li>If its rows have at most one office each, a bit for each slot says whether the page may have a row of that slot.
 *   <li>If it has many different larger sets, it is <em>transposed</em>: each slot has a bitmap of its rows. That is exact except for
 *       the rows that are <em>stale</em>, because a later batch has changed them.
 *   <li>Any other page is a candidate for every slot.
 * </ul>
 *
 * <p>A reader of the store builds it. The writer updates it while the readers are excluded.
 */
final class SlotIndex {
    static final int RANGE_SHIFT = 16;
    static final int RANGE_LENGTH = 1 << RANGE_SHIFT;
    static final int PAGE_COUNT = RANGE_LENGTH / PAGE_LENGTH;
    static final int WORDS_PER_PAGE = PAGE_LENGTH / Long.SIZE;

    private static final int WORDS_PER_SLOT = PAGE_COUNT / Long.SIZE;
    private static final int MIN_TRANSPOSED_SET_COUNT = 32;

    private final int slotLimit;
    private final LongPredicate byteReserver;

    /** By slot, a bit for each page. Empty until a page has the first form. */
    private long[] candidatePages = {};

    private final long[] mixedPages = new long[WORDS_PER_SLOT];

    /** By page and slot, a bit for each row. A page that is not transposed has null. */
    private final long[] @Nullable [] rowsByPage = new long[PAGE_COUNT][];

    private long[] staleRows = {};
    private int staleRowCount;
    private long byteCount;

    /** {@code byteReserver} returns whether the index may take that many more bytes. A page that gets none has the last form. */
    SlotIndex(
            PackedArray setsByRow, OfficeSets officeSets, int firstRow, int minSlotLimit, LongPredicate byteReserver) {
        this.byteReserver = byteReserver;
        slotLimit = Math.ceilDiv(minSlotLimit, Long.SIZE) * Long.SIZE;
        int[] sets = new int[PAGE_LENGTH];
        for (int page = 0; page < PAGE_COUNT; page++) {
            int pageRow = firstRow + page * PAGE_LENGTH;
            if (setsByRow.isConstantPage(pageRow >> PAGE_SHIFT)) {
                addSet(page, setsByRow.getInt(pageRow));
                continue;
            }
            setsByRow.copyInts(pageRow, PAGE_LENGTH, sets);
            if (countStoredSets(sets) >= MIN_TRANSPOSED_SET_COUNT
                    && tryReserveWords((long) slotLimit * WORDS_PER_PAGE)) {
                rowsByPage[page] = transposePage(sets, officeSets);
                staleRows = staleRows.length == 0 ? new long[RANGE_LENGTH / Long.SIZE] : staleRows;
            } else {
                for (int set : sets) {
                    addSet(page, set);
                }
            }
        }
    }

    private boolean tryReserveWords(long wordCount) {
        boolean isReserved = byteReserver.test(wordCount * Long.BYTES);
        byteCount += isReserved ? wordCount * Long.BYTES : 0;
        return isReserved;
    }

    /** Counts a run of equal sets once. */
    private static int countStoredSets(int[] sets) {
        int count = 0;
        for (int offset = 1; offset < PAGE_LENGTH; offset++) {
            count += sets[offset] >= BlockHeap.RESERVED_ID_COUNT && sets[offset] != sets[offset - 1] ? 1 : 0;
        }
        return count;
    }

    private long[] transposePage(int[] sets, OfficeSets officeSets) {
        long[] rows = new long[slotLimit * WORDS_PER_PAGE];
        long[] words = new long[slotLimit / Long.SIZE];
        long[] matrices = new long[slotLimit];
        Prefetcher prefetcher = new Prefetcher();
        for (int rowWord = 0; rowWord < WORDS_PER_PAGE; rowWord++) {
            officeSets.prefetchSets(prefetcher.startAt(sets, rowWord * Long.SIZE, (rowWord + 1) * Long.SIZE));
            for (int row = 0; row < Long.SIZE; row++) {
                officeSets.copyWords(sets[rowWord * Long.SIZE + row], words);
                for (int word = 0; word < words.length; word++) {
                    matrices[word * Long.SIZE + row] = words[word];
                }
            }
            for (int word = 0; word < words.length; word++) {
                SlotMasks.transposeMatrix(matrices, word * Long.SIZE);
            }
            for (int slot = 0; slot < slotLimit; slot++) {
                rows[slot * WORDS_PER_PAGE + rowWord] = matrices[slot];
            }
        }
        return rows;
    }

    /** Makes a page that is not transposed a candidate for the members of {@code set}. */
    private void addSet(int page, int set) {
        if (set == OfficeSets.EMPTY) {
            return;
        }
        int slot = set - SetStore.getSingleton(0);
        boolean isSingleton = slot >= 0 && slot < slotLimit && set < BlockHeap.RESERVED_ID_COUNT;
        if (isSingleton
                && candidatePages.length == 0
                && !isMixed(page)
                && tryReserveWords((long) slotLimit * WORDS_PER_SLOT)) {
            candidatePages = new long[slotLimit * WORDS_PER_SLOT];
        }
        if (isSingleton && candidatePages.length > 0) {
            candidatePages[slot * WORDS_PER_SLOT + page / Long.SIZE] |= 1L << page;
        } else {
            mixedPages[page / Long.SIZE] |= 1L << page;
        }
    }

    /** States that a batch may have given {@code row} another set. */
    void updateRow(int row, int newSet) {
        int offset = row & (RANGE_LENGTH - 1);
        if (rowsByPage[offset >> PAGE_SHIFT] == null) {
            addSet(offset >> PAGE_SHIFT, newSet);
        } else if ((staleRows[offset / Long.SIZE] & (1L << offset)) == 0) {
            staleRows[offset / Long.SIZE] |= 1L << offset;
            staleRowCount++;
        }
    }

    /** Returns whether so many rows are stale that a new index is worth its cost. */
    boolean isOutdated() {
        return staleRowCount > RANGE_LENGTH / 4;
    }

    boolean coversSlot(int slot) {
        return slot >= 0 && slot < slotLimit;
    }

    long getByteCount() {
        return byteCount;
    }

    boolean mayHaveRows(int page, int slot) {
        return isMixed(page) || isCandidate(page, slot) || isTransposed(page);
    }

    boolean isMixed(int page) {
        return (mixedPages[page / Long.SIZE] & (1L << page)) != 0;
    }

    /** Returns whether a page with the first form may have a row of {@code slot}. */
    boolean isCandidate(int page, int slot) {
        return candidatePages.length > 0
                && (candidatePages[slot * WORDS_PER_SLOT + page / Long.SIZE] & (1L << page)) != 0;
    }

    boolean isTransposed(int page) {
        return rowsByPage[page] != null;
    }

    /** Returns 64 rows of a transposed page. The bits of {@link #getStaleRows} are meaningless. */
    long getRows(int page, int slot, int word) {
        return requireNonNull(rowsByPage[page])[slot * WORDS_PER_PAGE + word];
    }

    long getStaleRows(int page, int word) {
        return staleRows[page * WORDS_PER_PAGE + word];
    }
}
