package dev.slicerelay.ledger.plan;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.rows.RowImages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which rows of a batch an office takes from {@link SharedRows}, and keeps those while a plan uses them. Beyond its
 * memory limit, plans list their rows instead. Thread-safe.
 */
public final class SharedRowStore {
    /** Bounds the memory and the latency of one sort. */
    private static final int MAX_RANGE_LENGTH = 1 << 20;

    /** An office must need this fraction of a range, and of a row group, to justify reading all of the range. */
    private static final int MIN_FRACTION_DIVISOR = 16;

    /** Sharing reads each row twice, so it pays only with more recipients. */
    private static final long READS_PER_ROW = 2;

    private static final long BYTES_PER_ENTRY = 2 * Long.BYTES + 2 * Integer.BYTES;

    /** The offices of one batch plan at different times, and the first may have finished before the next starts. */
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private final Schema schema;
    private final RowImages images;
    private final LedgerOptions options;
    private final long maxByteCount;
    private final SelectionEncoder encoder;

    /** This object's monitor guards it, its values and {@link #byteCount}. */
    private final Map<SharedRows.Range, Usage> usages = new HashMap<>();

    private long byteCount;

    private static final class Usage {
        final SharedRows rows;
        int planCount;
        long releaseNanos;

        Usage(SharedRows rows) {
            this.rows = rows;
        }
    }

    public SharedRowStore(Schema schema, RowImages images, LedgerOptions options) {
        this.schema = schema;
        this.images = images;
        this.options = options;
        maxByteCount = options.getCacheBytes();
        // The encoder adds half of its argument for chunks.
        encoder = new SelectionEncoder(maxByteCount * 2 / 3, options.nanoClock());
    }

    /**
     * Returns the office's selections from {@code batch} in entry order. The caller sorts their rows, and closes them.
     *
     * @param tableIndexes maps a table id to its index in the schema, or to {@link Slices#NOT_FOUND} to skip the table
     */
    List<SharedSelection> selectRows(Batch batch, int slot, IntUnaryOperator tableIndexes) {
        ChangeSet changes = batch.getChanges();
        int minRowCount = Math.ceilDiv(options.groupRowCount(), MIN_FRACTION_DIVISOR);
        List<SharedSelection> selections = new ArrayList<>();
        for (int fromEntry = 0; changes.countEntries(slot) >= minRowCount && fromEntry < changes.size(); ) {
            int table = tableIndexes.applyAsInt(changes.getTableId(fromEntry));
            int length = Math.min(
                    MAX_RANGE_LENGTH,
                    changes.findEntry(fromEntry, ChangeSet.packRow(changes.getTableId(fromEntry) + 1, 0)) - fromEntry);
            SharedRows.Range range =
                    new SharedRows.Range(batch.getPosition().horizon(), table, fromEntry, fromEntry + length);
            SharedSelection selection = table == Slices.NOT_FOUND
                    ? null
                    : selectRange(changes, range, slot, Math.max(minRowCount, length / MIN_FRACTION_DIVISOR));
            if (selection != null) {
                selections.add(selection);
            }
            fromEntry = range.toEntry();
        }
        return selections;
    }

    private @Nullable SharedSelection selectRange(
            ChangeSet changes, SharedRows.Range range, int slot, int minRowCount) {
        if (Math.min(changes.countEntries(slot), range.toEntry() - range.fromEntry()) < minRowCount) {
            return null;
        }
        BitSet before = changes.readSelection(ChangeSet.Side.BEFORE, slot, range.fromEntry(), range.toEntry());
        BitSet after = changes.readSelection(ChangeSet.Side.AFTER, slot, range.fromEntry(), range.toEntry());
        int rowCount = Math.max(before.cardinality(), after.cardinality());
        boolean isWorthSharing = rowCount >= minRowCount
                && changes.countOfficeChanges(range.fromEntry(), range.toEntry()) > READS_PER_ROW * rowCount;
        SharedRows rows = isWorthSharing ? acquireRows(range) : null;
        return rows == null ? null : new SharedSelection(rows, before, after, () -> releaseRows(range));
    }

    private synchronized @Nullable SharedRows acquireRows(SharedRows.Range range) {
        Usage usage = usages.get(range);
        if (usage == null) {
            if (byteCount + computeByteCount(range) > maxByteCount) {
                return null;
            }
            usage = new Usage(new SharedRows(range, schema.getTable(range.table()), images, encoder));
            usages.put(range, usage);
            byteCount += computeByteCount(range);
        }
        usage.planCount++;
        return usage.rows;
    }

    private synchronized void releaseRows(SharedRows.Range range) {
        Usage usage = requireNonNull(usages.get(range));
        usage.planCount--;
        usage.releaseNanos = options.nanoClock().getAsLong();
    }

    /** Frees the rows that no plan has used recently. */
    public synchronized void evictUnusedRows() {
        long nowNanos = options.nanoClock().getAsLong();
        for (Iterator<Usage> iterator = usages.values().iterator(); iterator.hasNext(); ) {
            Usage usage = iterator.next();
            if (usage.planCount == 0 && nowNanos - usage.releaseNanos >= IDLE_TIMEOUT_NANOS) {
                iterator.remove();
                byteCount -= computeByteCount(usage.rows.getRange());
                encoder.evictRows(usage.rows);
            }
        }
        encoder.evictExpiredEntries();
    }

    synchronized long getByteCount() {
        return byteCount + encoder.getByteCount();
    }

    private static long computeByteCount(SharedRows.Range range) {
        return BYTES_PER_ENTRY * (range.toEntry() - range.fromEntry());
    }
}
