package dev.slicerelay.ledger.log;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The entries of the office with {@code slot} in (fromHorizon, toHorizon], limited to the rows that existed at {@code fromHorizon}.
 *
 * <p>Such a row has one id until it is deleted, and no other such row has that id. Its gains and losses alternate, so its
 * membership has changed exactly if it occurs in an odd number of entries. The net change is therefore the exclusive or of the
 * entries' bitmaps, in any order, and needs at most a bit for each row id however long the history is. A later row with a
 * reused key or id is ignored: the office cannot hold it, and must not learn its key.
 *
 * @param tableIndexes gives the index of a logged table id, or a negative number for a table whose entries are ignored
 */
public record OfficeHistory(
        MembershipLog log, IntUnaryOperator tableIndexes, int slot, long fromHorizon, long toHorizon) {
    /** A set operation copies a whole container, so fewer rows than this are applied one by one. */
    private static final int MIN_BULK_ROW_COUNT = 16;

    /** Receives some keys of one table. */
    @FunctionalInterface
    public interface KeyConsumer {
        void accept(int table, List<byte[]> keys);
    }

    /**
     * Returns by table the rows that entered or left the slice in the end. Returns nothing if the log lacks a part of the history,
     * or if the office was created or deleted.
     */
    public Optional<Map<Integer, RoaringBitmap>> computeToggledRows(BitSet skippedTables) {
        Map<Integer, RoaringBitmap> toggledRows = new HashMap<>();
        boolean isComplete = log.scanEntries(slot, fromHorizon, toHorizon, (entry, source) -> {
            if (entry.rows().tableId() == LoggedRows.OFFICE_TOGGLED) {
                return false;
            }
            int table = tableIndexes.applyAsInt(entry.rows().tableId());
            if (table >= 0 && !skippedTables.get(table)) {
                toggleRows(
                        toggledRows.computeIfAbsent(table, _ -> new RoaringBitmap()),
                        entry.readRows(source, fromHorizon));
            }
            return true;
        });
        return isComplete ? Optional.of(toggledRows) : Optional.empty();
    }

    private static void toggleRows(RoaringBitmap toggledRows, RoaringBitmap rows) {
        if (rows.getCardinality() < MIN_BULK_ROW_COUNT) {
            rows.forEach((int row) -> toggledRows.flip(row));
        } else {
            toggledRows.xor(rows);
        }
    }

    /**
     * Visits once the key that each of {@code lostRows} had at {@code fromHorizon}.
     *
     * @param lostRows non-empty sets of toggled rows that left the slice, by table; the scan removes them
     * @return false if the log no longer has all keys
     */
    public boolean scanKeys(Map<Integer, RoaringBitmap> lostRows, KeyConsumer consumer) {
        if (lostRows.isEmpty()) {
            return true;
        }
        log.scanEntries(slot, fromHorizon, toHorizon, (entry, source) -> {
            int table = tableIndexes.applyAsInt(entry.rows().tableId());
            RoaringBitmap pendingRows = lostRows.get(table);
            if (pendingRows != null) {
                consumer.accept(table, entry.takeKeys(source, fromHorizon, pendingRows));
                if (pendingRows.isEmpty()) {
                    lostRows.remove(table);
                }
            }
            return !lostRows.isEmpty();
        });
        return lostRows.isEmpty();
    }

    /** Returns whether the entries have more than {@code maxRowCount} rows in total. It reads no bitmap. */
    public boolean exceedsRowCount(long maxRowCount) {
        long[] rowCount = {0};
        log.scanEntries(slot, fromHorizon, toHorizon, (entry, _) -> {
            rowCount[0] += entry.rowCount();
            return rowCount[0] <= maxRowCount;
        });
        return rowCount[0] > maxRowCount;
    }
}
