package dev.slicerelay.sqlitefile;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Changes in strictly ascending key order that their owner encodes on demand, so that a sorter need not store them. */
public interface SortedRun {
    /** If {@code readsRecords} is false, the changes need only their keys. */
    Reader openReader(boolean readsRecords);

    /** One pass over the run. */
    interface Reader {
        /** Returns the next encoded changes, which are valid until the next call, or null at the end. */
        @Nullable
        RecordBatch readBatch() throws IOException;
    }
}
