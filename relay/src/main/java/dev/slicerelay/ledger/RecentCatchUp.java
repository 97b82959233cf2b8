package dev.slicerelay.ledger;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.store.RowImages;
import java.util.BitSet;
import java.util.List;

/** Writes the difference between a recent horizon and a {@link SliceView}, across conversions of tables and without a scan. */
final class RecentCatchUp {
    /** Replaces the address of a version in an earlier layout, which must not be read. */
    private static final long UNCONVERTED = -1;

    private final SliceView view;
    private final List<Slices.LayoutHorizons> layouts;
    private final BitSet skippedTables;
    private final PlanBuilder builder;

    RecentCatchUp(SliceView view, List<Slices.LayoutHorizons> layouts, BitSet skippedTables, PlanBuilder builder) {
        this.view = view;
        this.layouts = layouts;
        this.skippedTables = skippedTables;
        this.builder = builder;
    }

    /** {@code changes} must end at the view's horizon. */
    void writeDifference(RecentChanges changes) {
        builder.retainImages(changes.getPin());
        changes.writeDifference(this::scanBatch, this::writeChange);
    }

    private void scanBatch(Batch batch, ChangeIndex.RowChangeConsumer consumer) {
        long horizon = batch.getPosition().horizon();
        batch.getIndex().scanChanges(view.getSlot(), (table, row, oldAddress, newAddress) -> {
            if (skippedTables.get(table)) {
                return;
            }
            if (horizon < layouts.get(table).conversion()) {
                consumer.accept(table, row, markUnconverted(oldAddress), markUnconverted(newAddress));
            } else {
                consumer.accept(table, row, oldAddress, newAddress);
            }
        });
    }

    private static long markUnconverted(long address) {
        return address == RowImages.ABSENT ? address : UNCONVERTED;
    }

    private void writeChange(int table, int row, long oldAddress, long newAddress) {
        long address = newAddress == UNCONVERTED ? view.findAddresses(table, row)[0] : newAddress;
        if (oldAddress != UNCONVERTED) {
            builder.changeRow(table, row, oldAddress, address);
        } else if (address == RowImages.ABSENT) {
            builder.deleteKey(table, view.readKey(table, row));
        } else {
            builder.updateRow(table, row, RowImages.ABSENT, address);
        }
    }
}
