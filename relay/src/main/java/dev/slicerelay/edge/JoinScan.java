package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.closure.ChangeProjection;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.sets.OfficeSets;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of offices that are about to join an edge, while the edge still receives the batches of its other offices. That is most of a join's
 * time in a large store. The result includes every row that they have at the last followed batch. One thread uses it at a time.
 */
final class JoinScan implements AutoCloseable {
    /** The parent's writer waits for a step, and a row whose set is a union of unions takes a thousand times as long as others. */
    private static final long MAX_STEP_NANOS = Duration.ofMillis(5).toNanos();

    private static final int MIN_RANGE_LENGTH = PackedArray.PAGE_LENGTH;

    private final ParentStore parent;
    private final LongSupplier nanoClock;
    private final Scope scope;
    private final List<RoaringBitmap> rows;
    private BatchWindow.Pin pin;
    private int table;
    private int nextRow;
    private int rangeLength = MIN_RANGE_LENGTH;
    private boolean isValid = true;

    JoinScan(ParentStore parent, Set<String> officeIds, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.parent = parent;
        // A batch that gives an office another slot after the pin invalidates the scan.
        pin = parent.getLedger().pinHead();
        pin.suspend();
        scope = Scope.fromOffices(parent.getStore(), AssignedOffices.NONE).addOffices(officeIds);
        rows = Stream.generate(RoaringBitmap::new)
                .limit(parent.getSchema().tables().size())
                .toList();
    }

    /** Returns whether it is complete or has failed. */
    boolean isFinished() {
        return !isValid || table == rows.size() || getSlots().isEmpty();
    }

    /** Returns the parent's slots of the offices. */
    BitSet getSlots() {
        return scope.getMapping().getSlots();
    }

    RoaringBitmap getRows(int tableIndex) {
        return rows.get(tableIndex);
    }

    /** Scans one range of rows. */
    void runStep() {
        followBatches();
        parent.readHead(() -> {
            long startNanos = nanoClock.getAsLong();
            int toRow = nextRow + Math.min(rangeLength, Integer.MAX_VALUE - nextRow);
            boolean isExact = getSlots().cardinality() <= ParentStore.MAX_SINGLY_SCANNED_COUNT;
            parent.scanRange(scope, getSlots(), table, nextRow, toRow, -1, (row, _) -> {
                if (isExact
                        || scope.getProjection().findLeaf(parent.readSet(table, row), _ -> true) != OfficeSets.EMPTY) {
                    rows.get(table).add(row);
                }
            });
            boolean isTableComplete = toRow >= parent.getStore().getRowLimit(table);
            nextRow = isTableComplete ? 0 : toRow;
            table += isTableComplete ? 1 : 0;
            boolean isSlow = nanoClock.getAsLong() - startNanos > MAX_STEP_NANOS;
            // A range stays aligned to its length, so that the longest ones can use the store's indexes.
            rangeLength = Math.clamp(
                    Math.min(isSlow ? rangeLength / 2 : 2 * rangeLength, Integer.lowestOneBit(nextRow)),
                    MIN_RANGE_LENGTH,
                    SliceView.RANGE_ROW_COUNT);
        });
    }

    /** Adds the changes up to the head, and returns whether {@link #getRows} then has all rows. Only for {@link ParentStore#readHead}. */
    boolean tryComplete() {
        followBatches();
        return isValid && table == rows.size();
    }

    private void followBatches() {
        isValid &= pin.tryResume();
        BatchWindow.Pin head = parent.getLedger().pinHead();
        try (BatchWindow.Pin previous = pin) {
            pin = head;
            parent.checkSchema();
            for (Batch batch = isValid ? previous.getBatch() : head.getBatch(); !batch.equals(head.getBatch()); ) {
                batch = requireNonNull(batch.getNext());
                addBatch(batch.getChanges());
            }
        }
        pin.suspend();
    }

    private void addBatch(ChangeSet changes) {
        isValid &= IntStream.of(changes.getToggledSlots()).noneMatch(getSlots()::get);
        if (isValid) {
            ChangeProjection.scanEntries(changes, scope.getMapping(), (entry, _) -> {
                int changedTable = parent.findTable(changes.getPackedRow(entry));
                if (changedTable != Slices.NOT_FOUND) {
                    rows.get(changedTable).add(changes.getRow(entry));
                }
            });
        }
    }

    @Override
    public void close() {
        pin.close();
    }
}
