package dev.slicerelay.sqlitefile;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Observes each change of a merge, in key order. It must not read or merge the b-tree that is being merged. */
public interface ChangeListener {
    /**
     * Returns null to apply {@code change} as it is, or a finished record with the same key to store instead. The
     * result for a delete is ignored.
     *
     * @param oldRecord the stored record with the change's key, if any; valid only during this call
     */
    @Nullable
    RecordWriter acceptChange(ChangeCursor change, @Nullable RecordReader oldRecord) throws IOException;

    /** Returns true if the next {@code count} changes, which insert new keys, apply as they are and need no {@link #acceptChange}. */
    default boolean tryAcceptInserts(int count) {
        return false;
    }
}
