package dev.slicerelay.ledger.compare;

import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.store.rows.RowImages;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Visits the row hashes of a {@link SliceView}, from a {@link SharedScan} where it can. One thread uses it at a time.
 *
 * <p>A shared range may be older or newer than the view. The two agree on each row that no batch since the scan's start has
 * changed for this office, so only the other rows are read from the view.
 */
public final class SliceHasher {
    private final SliceView view;
    private final BatchWindow window;
    private final Supplier<Optional<SharedScan>> scanSupplier;

    /** By table, the rows that changed for the office after {@link #changedAfterHorizon}, up to the view's horizon. */
    private final List<RoaringBitmap> changedRows;

    private long changedAfterHorizon;

    private final @Nullable DigestMaintainer maintainer;

    /** By table. It is empty if they were not available, and null until their first use. */
    private long @Nullable [] digests;

    public SliceHasher(
            SliceView view,
            BatchWindow window,
            Supplier<Optional<SharedScan>> scanSupplier,
            @Nullable DigestMaintainer maintainer) {
        this.maintainer = maintainer;
        this.view = view;
        this.window = window;
        this.scanSupplier = scanSupplier;
        changedRows =
                view.getSchema().tables().stream().map(_ -> new RoaringBitmap()).toList();
        changedAfterHorizon = view.getPosition().horizon();
    }

    SliceView getView() {
        return view;
    }

    /** Returns the digest of {@code table} if that needs no scan. */
    OptionalLong findDigest(int table) {
        if (digests == null) {
            digests = maintainer == null
                    ? new long[0]
                    : maintainer.findDigests(view).orElse(new long[0]);
        }
        return table < digests.length ? OptionalLong.of(digests[table]) : OptionalLong.empty();
    }

    /** Unlike {@link #findDigest}, it starts no computation of digests, which first loads do not need. */
    boolean isKnownEmpty(int table) {
        return maintainer != null
                && maintainer.isComplete()
                && findDigest(table).equals(OptionalLong.of(0));
    }

    /** Checks {@link #findDigest} against the result of a scan. */
    void verifyDigest(int table, long scannedDigest) {
        if (maintainer != null && findDigest(table).orElse(scannedDigest) != scannedDigest) {
            maintainer.reportWrongDigest(table);
        }
    }

    /** Visits each of the slice's rows of {@code table} once. */
    void scanHashes(int table, RowHasher.HashConsumer consumer) {
        Optional<SharedScan> scan = scanSupplier
                .get()
                .filter(shared -> shared.recordScan(table) && collectChangedRows(shared.getStartHorizon()));
        RowHasher hasher = new RowHasher(view, table, consumer);
        int rangeCount = view.countRanges(table);
        for (int index = 0; index < rangeCount; index++) {
            int firstRow = index * SliceView.RANGE_ROW_COUNT;
            scan.flatMap(shared -> shared.findRange(view, table, firstRow))
                    .filter(range -> range.coversSlot(view.getSlot()))
                    .ifPresentOrElse(
                            range -> scanSharedRange(table, firstRow, range, hasher, consumer),
                            () -> view.scanRange(table, firstRow, -1, hasher));
        }
        hasher.flushRows();
    }

    private void scanSharedRange(
            int table, int firstRow, SharedRange range, RowHasher hasher, RowHasher.HashConsumer consumer) {
        long endRow = (long) firstRow + SliceView.RANGE_ROW_COUNT;
        RoaringBitmap unhashedRows = changedRows.get(table).selectRange(firstRow, endRow);
        unhashedRows.or(view.findLaterChangedRows(table).selectRange(firstRow, endRow));
        RoaringBitmap sharedRows = range.copyRows(view.getSlot());
        if (range.hasHashes()) {
            sharedRows.andNot(unhashedRows);
            range.scanHashes(sharedRows, consumer);
        } else {
            unhashedRows.or(sharedRows);
        }
        int[] rows = unhashedRows.toArray();
        long[] addresses = view.findAddresses(table, rows);
        for (int index = 0; index < rows.length; index++) {
            if (addresses[index] != RowImages.ABSENT) {
                hasher.accept(rows[index], addresses[index]);
            }
        }
    }

    /** Extends {@link #changedRows} back to {@code horizon}, or returns false if its batch has left the window. */
    private boolean collectChangedRows(long horizon) {
        if (horizon >= changedAfterHorizon) {
            return true;
        }
        try (BatchWindow.Pin pin = window.pinHorizon(horizon)) {
            if (pin == null) {
                return false;
            }
            for (Batch batch = pin.getBatch().getNext();
                    batch != null && batch.getPosition().horizon() <= changedAfterHorizon;
                    batch = batch.getNext()) {
                batch.getChanges()
                        .scanChanges(
                                view.getSlot(),
                                (table, row, _, _) -> changedRows.get(table).add(row));
            }
        }
        changedAfterHorizon = horizon;
        return true;
    }
}
