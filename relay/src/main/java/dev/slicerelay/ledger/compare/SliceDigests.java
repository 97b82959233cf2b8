package dev.slicerelay.ledger.compare;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ChangeCursor;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.RowRangeReader;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/**
 * The digest of each table of each office's slice, so that comparing an exact office reads none of its rows. Not thread-safe.
 *
 * <p>One pass over the stored rows computes them, while batches continue. Invariant: the digests are those of the rows before
 * the pass's cursor, at the pinned horizon. So a batch is applied only to those rows, and a range is added once the batches up to
 * the horizon at which it was read have been applied. The pin is suspended between calls.
 */
final class SliceDigests implements AutoCloseable {
    private final Slices slices;
    private final Schema schema;
    private final TableIndexes tableIndexes;
    private final BatchWindow window;
    private final RowRangeReader rangeReader;
    private final int maxRangeLength;

    /** The last table is incomplete while {@link #nextRow} is not {@link Integer#MAX_VALUE}. */
    private final List<TableDigests> tables = new ArrayList<>();

    private int nextRow = Integer.MAX_VALUE;
    private BatchWindow.Pin pin;

    SliceDigests(Slices slices, Schema schema, TableIndexes tableIndexes, BatchWindow window, int maxRangeLength) {
        this.maxRangeLength = maxRangeLength;
        this.slices = slices;
        this.schema = schema;
        this.tableIndexes = tableIndexes;
        this.window = window;
        rangeReader = new RowRangeReader(slices);
        pin = window.pinHead();
    }

    BatchWindow.Pin getPin() {
        return pin;
    }

    boolean isComplete() {
        return tables.size() == schema.tables().size() && nextRow == Integer.MAX_VALUE;
    }

    long getByteCount() {
        return tables.stream().mapToLong(TableDigests::getByteCount).sum();
    }

    /** Adds the next range of rows, and returns its length. It fails once {@code isSchemaObsolete}. */
    int addNextRange(Lock readLock, BooleanSupplier isSchemaObsolete) {
        if (nextRow == Integer.MAX_VALUE) {
            tables.add(new TableDigests(schema.getTable(tables.size()), slices.getImages()));
            nextRow = 0;
        }
        int table = tables.size() - 1;
        int fromRow = nextRow;
        int toRow;
        int rowLimit;
        long horizon;
        ChangeSet range;
        readLock.lock();
        try {
            if (isSchemaObsolete.getAsBoolean()) {
                throw new IllegalStateException("the schema has changed");
            }
            horizon = window.getHead().getPosition().horizon();
            rowLimit = slices.getRowLimit(table);
            toRow = fromRow + Math.min(Math.min(maxRangeLength, rangeReader.getMaxRangeLength()), rowLimit - fromRow);
            range = rangeReader.readRange(table, fromRow, toRow);
        } finally {
            readLock.unlock();
        }
        applyBatches(horizon);
        tables.get(table).applyEntries(range, 0, range.size());
        nextRow = toRow == rowLimit ? Integer.MAX_VALUE : toRow;
        return toRow - fromRow;
    }

    /** Advances to the last batch up to {@code maxHorizon}. */
    void applyBatches(long maxHorizon) {
        for (Batch batch = pin.getBatch().getNext();
                batch != null && batch.getPosition().horizon() <= maxHorizon;
                batch = batch.getNext()) {
            applyChanges(batch.getChanges());
            try (BatchWindow.Pin _ = pin) {
                pin = requireNonNull(window.pinHorizon(batch.getPosition().horizon()));
            }
        }
    }

    private void applyChanges(ChangeSet changes) {
        for (int entry = 0; entry < changes.size(); ) {
            int tableId = changes.getTableId(entry);
            int table = tableIndexes.findIndex(tableId);
            int end = changes.findEntry(entry, ChangeSet.packRow(tableId + 1, 0));
            if (table != Slices.NOT_FOUND && table < tables.size()) {
                boolean isCovered = table < tables.size() - 1 || nextRow == Integer.MAX_VALUE;
                tables.get(table)
                        .applyEntries(
                                changes,
                                entry,
                                isCovered ? end : changes.findEntry(entry, ChangeSet.packRow(tableId, nextRow)));
            }
            entry = end;
        }
    }

    /** Returns the digest of each table of {@code view}, whose pin must be active, or nothing until the pass is complete. */
    Optional<long[]> computeDigests(SliceView view) {
        if (!isComplete()) {
            return Optional.empty();
        }
        applyBatches(view.getPosition().horizon());
        long[] digests = tables.stream()
                .mapToLong(table -> table.getDigest(view.getSlot()))
                .toArray();
        long lastHorizon = pin.getPosition().horizon();
        for (Batch batch = view.getPin().getBatch().getNext();
                batch != null && batch.getPosition().horizon() <= lastHorizon;
                batch = batch.getNext()) {
            undoChanges(new ChangeCursor(batch.getChanges(), view.getSlot()), digests);
        }
        return Optional.of(digests);
    }

    private void undoChanges(ChangeCursor cursor, long[] digests) {
        for (; cursor.hasEntry(); cursor.moveToNext()) {
            int table = tableIndexes.findIndex(cursor.getTableId());
            if (table != Slices.NOT_FOUND) {
                RowReader reader = new RowReader(schema.getTable(table).columns());
                digests[table] += TableDigests.computeTerm(reader, slices.getImages(), cursor.getOldAddress())
                        - TableDigests.computeTerm(reader, slices.getImages(), cursor.getNewAddress());
            }
        }
    }

    @Override
    public void close() {
        pin.close();
    }
}
