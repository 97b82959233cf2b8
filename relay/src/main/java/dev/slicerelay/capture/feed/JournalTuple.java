package dev.slicerelay.capture.feed;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A row of the journal, before its images are parsed.
 *
 * @param batchIndex the index of its batch in the query, from 1
 * @param oldRow the UTF-8 text of the row before the change
 */
record JournalTuple(
        long batchIndex,
        long xid,
        long relation,
        @Nullable ByteBuffer oldRow,
        @Nullable ByteBuffer newRow) {
    private static final int OVERHEAD_BYTES = 40;

    long countBytes() {
        return (long) OVERHEAD_BYTES
                + (oldRow == null ? 0 : oldRow.remaining())
                + (newRow == null ? 0 : newRow.remaining());
    }
}
