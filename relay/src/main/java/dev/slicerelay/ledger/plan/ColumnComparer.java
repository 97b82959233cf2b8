package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.RowStub;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects the columns that updates of one table change. Not thread-safe. */
public final class ColumnComparer {
    private final Table table;
    private final RowReader oldRow;
    private final RowReader newRow;

    public ColumnComparer(Table table) {
        this.table = table;
        oldRow = new RowReader(table.columns());
        newRow = new RowReader(table.columns());
    }

    /** Adds one update to {@code changed}. The bit after the last column records that the office's values are unknown. */
    public void addChangedColumns(byte @Nullable [] oldImage, byte[] newImage, BitSet changed) {
        int columnCount = table.columns().size();
        if (oldImage == null || RowStub.needsStub(table, oldImage)) {
            changed.set(columnCount);
            return;
        }
        oldRow.wrap(oldImage);
        newRow.wrap(newImage);
        for (int column = changed.nextClearBit(0); column < columnCount; column = changed.nextClearBit(column + 1)) {
            changed.set(column, !oldRow.hasEqualValue(newRow, column));
        }
    }

    /** Returns {@code changed} as a chunk states it: null if any of the office's values are unknown. */
    public @Nullable BitSet toChunkColumns(BitSet changed) {
        return changed.get(table.columns().size()) ? null : changed;
    }
}
