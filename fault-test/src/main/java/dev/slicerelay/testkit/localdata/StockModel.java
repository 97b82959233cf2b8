package dev.slicerelay.testkit.localdata;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * The content of the stock tables as a function of a version, which each transaction increments and every office receives. A reader
 * can thus compute what it must see, also after a failover that has repeated versions.
 */
record StockModel(List<String> officeIds) {
    /** Every office refuses an item with this amount. */
    static final long REFUSED_AMOUNT = 13;

    private static final int SHELF_COUNT = 30;
    private static final int ITEM_COUNT = 2_000;
    private static final int PART_COUNT = 2_000;
    private static final int AMOUNT_LIMIT = 40;
    private static final int MAX_LABEL_LENGTH = 120;

    // The number of versions between two changes of one row, and between two changes of all rows.
    private static final int SHELF_PERIOD = 90;
    private static final int ITEM_PERIOD = 300;
    private static final int PART_PERIOD = 200;
    private static final int BULK_PERIOD = 40;

    /** Version 0 has no refused amount, and neither has a version without {@code hasRefusals}. */
    record Clock(long version, boolean hasRefusals) {}

    record RowKey(StockTable table, long id) {}

    /** {@code parentId} is the office's id for a shelf. */
    record Row(String parentId, long amount, String label) {
        Optional<RowKey> findParent(RowKey key) {
            return key.table().findParent().map(table -> new RowKey(table, Long.parseLong(parentId)));
        }
    }

    Map<RowKey, Row> computeRows(Clock clock) {
        Map<RowKey, Row> rows = new HashMap<>();
        long version = clock.version();
        if (version < 0) {
            return rows;
        }
        long bulkCount = version / BULK_PERIOD;
        for (int id = 0; id < SHELF_COUNT; id++) {
            long changeCount = countChanges(id, SHELF_PERIOD, version);
            String officeId = officeIds.get(chooseInt(officeIds.size(), 1, id, changeCount));
            rows.put(new RowKey(StockTable.SHELF, id), new Row(officeId, changeCount, ""));
        }
        for (int id = 0; id < ITEM_COUNT; id++) {
            long changeCount = countChanges(id, ITEM_PERIOD, version);
            long amount = chooseInt(AMOUNT_LIMIT, 2, id, changeCount + bulkCount);
            boolean isPermitted = amount != REFUSED_AMOUNT || (clock.hasRefusals() && version > 0);
            String shelfId = Integer.toString(chooseInt(SHELF_COUNT, 3, id, changeCount / 2));
            rows.put(
                    new RowKey(StockTable.ITEM, id),
                    new Row(shelfId, isPermitted ? amount : AMOUNT_LIMIT, createLabel(id, changeCount + bulkCount)));
        }
        for (int index = 0; index < PART_COUNT; index++) {
            long changeCount = countChanges(index, PART_PERIOD, version);
            long id = changeCount * PART_COUNT + index;
            String itemId = Integer.toString(chooseInt(ITEM_COUNT, 4, id, 0));
            rows.put(
                    new RowKey(StockTable.PART, id),
                    new Row(itemId, chooseInt(AMOUNT_LIMIT, 5, id, bulkCount / 2), createLabel(id, 0)));
        }
        return rows;
    }

    Map<RowKey, Row> computeSlice(Clock clock, String officeId) {
        Map<RowKey, Row> rows = computeRows(clock);
        Map<RowKey, Row> slice = new HashMap<>(rows);
        slice.keySet().removeIf(key -> !findOffice(rows, key).equals(officeId));
        return slice;
    }

    /** Returns the number of changes that the item with {@code label} has had, which never decreases in one history. */
    static long parseChangeCount(String label) {
        return Long.parseLong(label.substring(0, label.indexOf(' ')));
    }

    private static String findOffice(Map<RowKey, Row> rows, RowKey key) {
        Row row = requireNonNull(rows.get(key));
        return row.findParent(key).map(parent -> findOffice(rows, parent)).orElse(row.parentId());
    }

    private static String createLabel(long id, long changeCount) {
        return changeCount + " " + id + "x".repeat(chooseInt(MAX_LABEL_LENGTH, 6, id, changeCount));
    }

    private static long countChanges(long id, int period, long version) {
        return (version + chooseInt(period, 0, id, 0)) / period;
    }

    private static int chooseInt(int limit, int purpose, long id, long changeCount) {
        return new SplittableRandom((id << 28) + (changeCount << 4) + purpose).nextInt(limit);
    }
}
