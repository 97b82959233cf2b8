package dev.slicerelay.ledger.plan;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.rows.RowImages;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table and batch that several offices need. They are sorted once, and each office's plan is a selection from
 * them. Thread-safe.
 */
final class SharedRows {
    private final Range range;
    private final Table table;
    private final RowImages images;
    private final SelectionEncoder encoder;
    private final ReentrantLock sortLock = new ReentrantLock();
    private final AtomicInteger nextUnclaimedBlock = new AtomicInteger();

    /** The number of plans with a {@link SelectedGroup}, by its hash. A collision only caches a chunk needlessly. */
    private final Map<Integer, Integer> planCounts = new ConcurrentHashMap<>();

    private volatile @Nullable SortedEntries entries;

    /** The entries in [fromEntry, toEntry) of the batch at {@code horizon}, which all belong to {@code table}. */
    record Range(long horizon, int table, int fromEntry, int toEntry) {}

    SharedRows(Range range, Table table, RowImages images, SelectionEncoder encoder) {
        this.range = range;
        this.table = table;
        this.images = images;
        this.encoder = encoder;
    }

    Range getRange() {
        return range;
    }

    Table getTable() {
        return table;
    }

    RowImages getImages() {
        return images;
    }

    SelectionEncoder getEncoder() {
        return encoder;
    }

    /** Sorts the rows, unless they are sorted or another thread is sorting them. */
    void trySortEntries(ChangeSet changes) {
        if (sortLock.tryLock()) {
            try {
                sortEntries(changes);
            } finally {
                sortLock.unlock();
            }
        }
    }

    /** Returns when the rows are sorted. */
    void sortEntries(ChangeSet changes) {
        sortLock.lock();
        try {
            if (entries == null) {
                entries = new SortedEntries(changes, range.fromEntry(), range.toEntry(), table, images);
            }
        } finally {
            sortLock.unlock();
        }
    }

    /** Returns the result of {@link #sortEntries}. */
    SortedEntries getEntries() {
        return requireNonNull(entries);
    }

    void recordGroup(SelectedGroup group) {
        planCounts.merge(group.hashCode(), 1, Integer::sum);
    }

    /** Returns whether several plans have a group that equals {@code group}. */
    boolean isCommonGroup(SelectedGroup group) {
        return planCounts.getOrDefault(group.hashCode(), 0) > 1;
    }

    /** Returns a {@link ColumnBlock} in [fromBlock, toBlock) that no earlier call returned, or at least {@code toBlock}. */
    int claimBlock(int fromBlock, int toBlock) {
        return Math.max(
                fromBlock,
                nextUnclaimedBlock.getAndUpdate(next -> next < toBlock ? Math.max(next, fromBlock) + 1 : next));
    }
}
