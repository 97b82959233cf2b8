package dev.slicerelay.ledger.plan;

import static dev.slicerelay.store.rows.RowImages.ABSENT;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Plans the small deliveries of current offices, of which a relay sends tens of thousands a second. Their rows overlap, but no
 * two offices need the same ones, so they share each row's image and changed columns and no chunk. Thread-safe.
 */
public final class LivePlanner {
    /** A relay that has fallen behind by ten seconds of 12,000 changes a second still decodes each row once. */
    private static final int MAX_CACHED_ROW_COUNT = 1 << 17;

    /** A smaller fleet is less likely to fall behind, and shares less. */
    private static final int CACHED_ROWS_PER_OFFICE = 32;

    private static final int MIN_CACHED_ROW_COUNT = 1 << 11;
    private static final int MAX_GROUPS_OF_ENTRIES = 8;

    /** A batch with a larger fraction of a group for the office is worth {@link SharedRows}, which share whole chunks. */
    private static final int MAX_BATCH_FRACTION_DIVISOR = 4;

    private static final long ROW_OVERHEAD_BYTES = 256;

    // A sort key has the table, the row id, the index of the change, and two flags for the office's sides.
    private static final int HAD_ROW = 1;
    private static final int HAS_ROW = 2;
    private static final int INDEX_SHIFT = 2;
    private static final int ROW_SHIFT = 17;
    private static final int TABLE_SHIFT = ROW_SHIFT + 31;

    private final Schema schema;
    private final RowImages images;
    private final TableIndexes tableIndexes;
    private final int groupRowCount;
    private final int maxCachedRowCount;

    /** A ring by {@link LiveRow#sequence}. Its elements are immutable, so a race at worst decodes a row twice. */
    private volatile @Nullable LiveRow[] cachedRows = new LiveRow[1];

    /** Few sets of changed columns occur, so their one instance stays in the processor's cache. A race only replaces an element. */
    private final AtomicReferenceArray<BitSet> recentColumnSets = new AtomicReferenceArray<>(64);

    public LivePlanner(Schema schema, RowImages images, TableIndexes tableIndexes, LedgerOptions options) {
        this.schema = schema;
        this.images = images;
        this.tableIndexes = tableIndexes;
        groupRowCount = options.groupRowCount();
        maxCachedRowCount =
                Math.clamp(options.getCacheBytes() / (2L * LiveRow.MAX_IMAGE_BYTES), 1, MAX_CACHED_ROW_COUNT);
    }

    public boolean canPlan(RecentChanges changes) {
        return changes.getEntryCount()
                        <= Math.min(1 << (ROW_SHIFT - INDEX_SHIFT), MAX_GROUPS_OF_ENTRIES * groupRowCount)
                && changes.getMaxBatchEntryCount() <= groupRowCount / MAX_BATCH_FRACTION_DIVISOR
                && schema.tables().size() <= 1 << (Long.SIZE - TABLE_SHIFT);
    }

    public Plan planChanges(RecentChanges changes) {
        LiveRow[] rows = new LiveRow[(int) changes.getEntryCount()];
        long[] keys = new long[rows.length];
        int count = collectRows(changes, rows, keys);
        Arrays.sort(keys, 0, count);
        List<LiveGroup> groups = new ArrayList<>();
        for (int start = 0, end = 0; start < count; start = end) {
            while (end < count && keys[end] >>> ROW_SHIFT == keys[start] >>> ROW_SHIFT) {
                end++;
            }
            addNetChange(rows, keys, start, end, groups);
        }
        groups.sort(Comparator.comparingInt(PlanBuilder::getDeliveryOrder));
        long byteCount = 0;
        for (LiveGroup group : groups) {
            byteCount += ROW_OVERHEAD_BYTES * group.rowCount() + group.getByteCount();
        }
        BatchWindow.Pin pin = changes.getPin();
        return new Plan(
                changes.getEnd(),
                changes.getSlot(),
                groups,
                groups.isEmpty() ? List.of() : List.of(pin.retainImages(), pin.reserveBytes(byteCount)));
    }

    /** Lists the office's entries in the order of their batches, and returns their number. */
    private int collectRows(RecentChanges changes, LiveRow[] rows, long[] keys) {
        int[] count = {0};
        changes.scanEntries((batch, entry, hadRow, hasRow) -> {
            LiveRow row = findRow(batch, entry);
            if (row != null) {
                keys[count[0]] = ((long) row.table() << TABLE_SHIFT)
                        | ((long) row.row() << ROW_SHIFT)
                        | ((long) count[0] << INDEX_SHIFT)
                        | (hadRow ? HAD_ROW : 0)
                        | (hasRow ? HAS_ROW : 0);
                rows[count[0]++] = row;
            }
        });
        return count[0];
    }

    private static LiveRow getRow(LiveRow[] rows, long key) {
        return rows[((int) key & ((1 << ROW_SHIFT) - 1)) >>> INDEX_SHIFT];
    }

    /** Returns null for a row of a table that offices do not have. */
    private @Nullable LiveRow findRow(Batch batch, int entry) {
        long sequence = batch.getFirstSequence() + entry;
        @Nullable LiveRow[] ring = cachedRows;
        LiveRow row = ring[(int) sequence & (ring.length - 1)];
        if (row != null && row.sequence() == sequence) {
            return row;
        }
        int table = tableIndexes.findIndex(batch.getChanges().getTableId(entry));
        if (table == Slices.NOT_FOUND) {
            return null;
        }
        row = LiveRow.decodeEntry(batch, entry, schema, table, images, this::internColumns);
        int length = Integer.highestOneBit(Math.min(
                maxCachedRowCount,
                Math.max(
                        MIN_CACHED_ROW_COUNT,
                        CACHED_ROWS_PER_OFFICE * batch.getChanges().getSlotLimit())));
        if (ring.length < length) {
            ring = new LiveRow[length];
            cachedRows = ring;
        }
        ring[(int) sequence & (ring.length - 1)] = row;
        return row;
    }

    private BitSet internColumns(BitSet columns) {
        return recentColumnSets.updateAndGet(
                Math.floorMod(HashCommon.mix(columns.hashCode()), recentColumnSets.length()),
                recent -> columns.equals(recent) ? recent : columns);
    }

    /** Adds the operation, if any, that has the effect of the changes in [start, end), which are those of one row. */
    private void addNetChange(LiveRow[] rows, long[] keys, int start, int end, List<LiveGroup> groups) {
        LiveRow last = getRow(rows, keys[end - 1]);
        long oldAddress = (keys[start] & HAD_ROW) == 0
                ? ABSENT
                : getRow(rows, keys[start]).oldAddress();
        long newAddress = (keys[end - 1] & HAS_ROW) == 0 ? ABSENT : last.newAddress();
        if (oldAddress == newAddress) {
            return;
        }
        if (newAddress == ABSENT) {
            findGroup(groups, last.table(), Operation.DELETE).addRow(oldAddress, ABSENT, null);
            return;
        }
        LiveGroup group = findGroup(groups, last.table(), oldAddress == ABSENT ? Operation.INSERT : Operation.UPDATE);
        boolean isDecoded = last.image() != null;
        // The changed columns of an unbroken series of updates include those that differ between its ends.
        for (int index = start; oldAddress != ABSENT && isDecoded && index < end; index++) {
            BitSet changed = getRow(rows, keys[index]).changedColumns();
            if (changed != null && (keys[index] & HAS_ROW) != 0) {
                group.addChangedColumns(changed);
            } else {
                isDecoded = false;
            }
        }
        group.addRow(newAddress, oldAddress, isDecoded ? last : null);
    }

    /** The groups of {@code table} are the last ones. */
    private LiveGroup findGroup(List<LiveGroup> groups, int table, Operation operation) {
        for (int index = groups.size() - 1; index >= 0 && groups.get(index).table() == table; index--) {
            LiveGroup group = groups.get(index);
            if (group.operation() == operation && group.rowCount() < groupRowCount) {
                return group;
            }
        }
        groups.add(new LiveGroup(table, operation));
        return groups.getLast();
    }
}
