package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SetUnion;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The sets that the inputs of some rows have gained, grouped by row. */
final class RowGains {
    /** The distinct rows, in ascending order. */
    final int[] rows;

    private final long[] gains;
    private final IntArrayList bounds = new IntArrayList();

    /** Takes ownership of {@code gains}, whose elements have a row in the high half and a set in the low half. */
    RowGains(long[] gains) {
        this.gains = gains;
        Arrays.sort(gains);
        IntArrayList distinctRows = new IntArrayList();
        for (int index = 0; index < gains.length; index++) {
            int row = (int) (gains[index] >>> 32);
            if (index == 0 || row != distinctRows.topInt()) {
                distinctRows.add(row);
                bounds.add(index);
            }
        }
        bounds.add(gains.length);
        rows = distinctRows.toIntArray();
    }

    /** Adds the sets of the row at {@code rowIndex} of {@link #rows} to {@code union}. */
    void addSets(int rowIndex, SetUnion union) {
        for (int index = bounds.getInt(rowIndex); index < bounds.getInt(rowIndex + 1); index++) {
            union.addSet((int) gains[index]);
        }
    }
}
