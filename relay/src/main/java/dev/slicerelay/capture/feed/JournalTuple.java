package dev.slicerelay.capture.feed;

import dev.slicerelay.source.RecordPack;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of the journal, before its images are parsed.
 *
 * @param batchIndex the index of its batch in the query, from 1
 * @param oldRow the UTF-8 text of a {@link RecordPack} of the rows before their change
 */
record JournalTuple(
        long batchIndex,
        long xid,
        long relation,
        @Nullable ByteBuffer oldRow,
        @Nullable ByteBuffer newRow) {
    private static final int OVERHEAD_BYTES = 40;

    List<RecordPack.Images> splitPack() {
        return RecordPack.splitPack(oldRow, newRow);
    }

    long countBytes() {
        return (long) OVERHEAD_BYTES
                + (oldRow == null ? 0 : oldRow.remaining())
                + (newRow == null ? 0 : newRow.remaining());
    }
}
