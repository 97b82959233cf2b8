package dev.slicerelay.closure;

import dev.slicerelay.store.sets.Worker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;

/** Invalidates rows of one layer from a worker, in groups, so that it rarely takes the layer's monitor. */
final class RowInvalidator implements IntConsumer {
    private static final int MAX_ROW_COUNT = 4096;

    private final Layer layer;
    private final Worker worker;
    private final IntArrayList rows = new IntArrayList();
    private int oldSet;
    private int newSet;

    RowInvalidator(Layer layer, Worker worker) {
        this.layer = layer;
        this.worker = worker;
    }

    /** States how an input of the following rows has changed. */
    void setInputChange(int oldInput, int newInput) {
        oldSet = oldInput;
        newSet = newInput;
    }

    @Override
    public void accept(int row) {
        rows.add(layer.needsRetraction(row, oldSet, newSet, worker) ? ~row : row);
        if (rows.size() == MAX_ROW_COUNT) {
            flushRows();
        }
    }

    /** Must follow the last row. */
    void flushRows() {
        layer.invalidateRows(rows);
        rows.clear();
    }
}
