package dev.slicerelay.closure;

/** Rows of one layer, with the set of each before and after its evaluation. */
@SuppressWarnings("ArrayRecordComponent")
record SetChanges(int[] rows, int[] oldSets, int[] newSets) {
    SetChanges(int[] rows) {
        this(rows, new int[rows.length], new int[rows.length]);
    }
}
