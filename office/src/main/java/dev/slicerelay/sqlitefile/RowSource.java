package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.function.Consumer;

/** Rows of a rowid table that a {@link ChangeSorter} does not store, because they can be encoded when a cursor reaches them. */
@FunctionalInterface
public interface RowSource {
    /** Passes the same rows to {@code target} on every call, in ascending order. */
    void readRows(Consumer<RecordBatch> target) throws IOException;
}
