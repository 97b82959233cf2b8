package dev.slicerelay.closure;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Rows of one layer, with the set of each before and after its evaluation. */
@SuppressWarnings("ArrayRecordComponent")
record SetChanges(int[] rows, int[] oldSets, int[] newSets) {
    SetChanges(int[] rows) {
        this(rows, new int[rows.length], new int[rows.length]);
    }

    /** Returns the rows whose index passes {@code filter}. */
    SetChanges selectRows(IntPredicate filter) {
        int[] indexes = IntStream.range(0, rows.length).filter(filter).toArray();
        SetChanges selected = new SetChanges(new int[indexes.length]);
        for (int rank = 0; rank < indexes.length; rank++) {
            selected.rows[rank] = rows[indexes[rank]];
            selected.oldSets[rank] = oldSets[indexes[rank]];
            selected.newSets[rank] = newSets[indexes[rank]];
        }
        return selected;
    }
}
