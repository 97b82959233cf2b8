package dev.slicerelay.ledger;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.store.RowImages;
import java.util.BitSet;
import java.util.List;

/** Writes the difference between a recent horizon and a {@link SliceView}, across changes of the definition and without a scan. */
final class RecentCatchUp {
    /** Replaces the address of a version in an earlier layout, which must not be read. */
    private static final long UNCONVERTED = -1;

    private final SliceView view;
    private final TableIndexes tableIndexes;
    private final List<Slices.LayoutHorizons> layouts;
    private final BitSet skippedTables;
    private final DifferenceSink sink;

    RecentCatchUp(
            SliceView view,
            TableIndexes tableIndexes,
            List<Slices.LayoutHorizons> layouts,
            BitSet skippedTables,
            DifferenceSink sink) {
        this.view = view;
        this.tableIndexes = tableIndexes;
        this.layouts = layouts;
        this.skippedTables = skippedTables;
        this.sink = sink;
    }

    /** {@code changes} must end at the view's horizon. The sink gets old addresses, which the caller must keep readable. */
    void writeDifference(RecentChanges changes) {
        changes.scanNetChanges((last, oldAddress, firstHorizon, newAddress, lastHorizon) -> {
            int table = tableIndexes.findIndex(last.getTableId());
            if (table != Slices.NOT_FOUND && !skippedTables.get(table)) {
                writeChange(
                        table,
                        last.getRow(),
                        markUnconverted(table, oldAddress, firstHorizon),
                        markUnconverted(table, newAddress, lastHorizon));
            }
        });
    }

    private long markUnconverted(int table, long address, long horizon) {
        return address != RowImages.ABSENT && horizon < layouts.get(table).conversion() ? UNCONVERTED : address;
    }

    private void writeChange(int table, int row, long oldAddress, long newAddress) {
        long address = newAddress == UNCONVERTED ? view.findAddresses(table, row)[0] : newAddress;
        if (address == oldAddress) {
            return;
        }
        if (address == RowImages.ABSENT) {
            sink.deleteKey(table, view.readKey(table, row));
        } else if (oldAddress == RowImages.ABSENT) {
            sink.insertRow(table, row, address);
        } else {
            sink.updateRow(table, row, oldAddress == UNCONVERTED ? RowImages.ABSENT : oldAddress, address);
        }
    }
}
