package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.log.OfficeHistory;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.ImagePrefetcher;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Computes the net difference between an office's slice at an old horizon and a {@link SliceView}.
 *
 * <p>The {@link OfficeHistory} gives the rows of the old horizon whose membership has changed. Those that are in the view were
 * gained, and the others were lost. Updates and inserts are not logged: one scan finds them by the horizons in their versions.
 * A row that was created since may have the id of a lost row, or its key; the latter makes the two an update.
 *
 * <p>All state is bitmaps of row ids, and only the keys of the lost rows are read from the log.
 */
final class CatchUp {
    /** The number of rows that are looked up under one read lock. */
    private static final int LOOKUP_ROW_COUNT = 2048;

    private final SliceView view;
    private final OfficeHistory history;
    private final DifferenceSink sink;
    private final @Nullable SliceView startView;
    private final Map<Integer, Upserts> upsertsByTable = new TreeMap<>();

    /** The disjoint sets of the rows to send if they are in the view. */
    private record Upserts(RoaringBitmap inserts, RoaringBitmap updates) {}

    /** {@code history} ends at the horizon of {@code view}. {@code startView}, at the old horizon and with the same schema, replaces the scan. */
    CatchUp(SliceView view, @Nullable SliceView startView, OfficeHistory history, DifferenceSink sink) {
        this.startView = startView != null && hasSameOffice(startView) ? startView : null;
        this.view = view;
        this.history = history;
        this.sink = sink;
    }

    /** The batches do not list the rows of an office that is created or deleted. */
    private static boolean hasSameOffice(SliceView start) {
        if (start.getSlot() == Slices.NOT_FOUND) {
            return false;
        }
        for (Batch batch = start.getPin().getBatch().getNext(); batch != null; batch = batch.getNext()) {
            if (batch.togglesOffice(start.getSlot())) {
                return false;
            }
        }
        return true;
    }

    /**
     * Writes the difference, or returns false if the log cannot give it; the sink's content is then meaningless.
     *
     * @param omittedRows how the office's rows differ from its slice at the old horizon, in tables that are not skipped
     */
    boolean writeDifference(BitSet skippedTables, List<OmittedRows> omittedRows) {
        Map<Integer, RoaringBitmap> toggledRows =
                history.computeToggledRows(skippedTables).orElse(null);
        if (toggledRows == null) {
            return false;
        }
        int tableCount = view.getSchema().tables().size();
        for (int table = skippedTables.nextClearBit(0);
                table < tableCount;
                table = skippedTables.nextClearBit(table + 1)) {
            upsertsByTable.put(table, findWrittenRows(table));
        }
        for (OmittedRows omitted : omittedRows) {
            if (omitted.operation() == Operation.INSERT) {
                toggledRows
                        .computeIfAbsent(omitted.table(), _ -> new RoaringBitmap())
                        .xor(omitted.rows());
            } else {
                requireNonNull(upsertsByTable.get(omitted.table())).updates().or(omitted.rows());
            }
        }
        Map<Integer, RoaringBitmap> lostRows = new HashMap<>();
        toggledRows.forEach((table, rows) -> lostRows.put(table, applyMoves(table, rows)));
        lostRows.values().removeIf(RoaringBitmap::isEmpty);
        if (!history.scanKeys(lostRows, this::writeLostKeys)) {
            return false;
        }
        upsertsByTable.forEach((table, upserts) -> {
            scanRowsInView(
                    table, upserts.updates(), (row, address) -> sink.updateRow(table, row, RowImages.ABSENT, address));
            scanRowsInView(table, upserts.inserts(), (row, address) -> sink.insertRow(table, row, address));
        });
        return true;
    }

    private Upserts findWrittenRows(int table) {
        Upserts upserts = new Upserts(new RoaringBitmap(), new RoaringBitmap());
        RowImages images = view.getImages();
        long fromHorizon = history.fromHorizon();
        ImagePrefetcher prefetcher = new ImagePrefetcher(images, (row, address) -> {
            if (images.getChangedHorizon(address) > fromHorizon) {
                (images.getCreatedHorizon(address) > fromHorizon ? upserts.inserts() : upserts.updates()).add(row);
            }
        });
        Slices.RowConsumer consumer = (row, address) -> {
            if (images.mayHaveChangedAfter(address, fromHorizon)) {
                prefetcher.accept(row, address);
            }
        };
        if (startView == null) {
            view.scanRows(table, fromHorizon, consumer);
        } else {
            scanRowsInView(table, startView.findLaterChangedRows(table), consumer);
        }
        prefetcher.flushRows();
        return upserts;
    }

    /** Adds the gained rows to the table's inserts, and returns the lost rows. */
    private RoaringBitmap applyMoves(int table, RoaringBitmap toggledRows) {
        Upserts upserts = requireNonNull(upsertsByTable.get(table));
        RoaringBitmap gainedRows = new RoaringBitmap();
        scanRowsInView(table, RoaringBitmap.andNot(toggledRows, upserts.inserts()), (row, _) -> gainedRows.add(row));
        upserts.inserts().or(gainedRows);
        upserts.updates().andNot(upserts.inserts());
        return RoaringBitmap.andNot(toggledRows, gainedRows);
    }

    private void writeLostKeys(int table, List<byte[]> keys) {
        Upserts upserts = requireNonNull(upsertsByTable.get(table));
        if (upserts.inserts().isEmpty()) {
            keys.forEach(key -> sink.deleteKey(table, key));
            return;
        }
        for (int start = 0; start < keys.size(); start += LOOKUP_ROW_COUNT) {
            int[] rows = view.findRows(table, keys.subList(start, Math.min(keys.size(), start + LOOKUP_ROW_COUNT)));
            for (int index = 0; index < rows.length; index++) {
                if (rows[index] == Slices.NOT_FOUND) {
                    sink.deleteKey(table, keys.get(start + index));
                } else {
                    upserts.inserts().remove(rows[index]);
                    upserts.updates().add(rows[index]);
                }
            }
        }
    }

    private void scanRowsInView(int table, RoaringBitmap rows, Slices.RowConsumer consumer) {
        int[] buffer = new int[Math.min(LOOKUP_ROW_COUNT, rows.getCardinality())];
        for (BatchIterator batches = rows.getBatchIterator(); batches.hasNext(); ) {
            long[] addresses = view.findAddresses(table, Arrays.copyOf(buffer, batches.nextBatch(buffer)));
            for (int index = 0; index < addresses.length; index++) {
                if (addresses[index] != RowImages.ABSENT) {
                    consumer.accept(buffer[index], addresses[index]);
                }
            }
        }
    }
}
