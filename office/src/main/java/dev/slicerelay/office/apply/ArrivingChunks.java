package dev.slicerelay.office.apply;

import dev.slicerelay.protocol.Message.Chunk;

/** The chunks of a delivery that is still arriving. An iterator blocks until the next chunk, or the end, has arrived. */
public interface ArrivingChunks extends StoredChunks {
    /** Returns whether enough of the transfer remains to merge the latest {@code rowCount} rows meanwhile. It affects only speed. */
    boolean isEarlyMergeUseful(long rowCount);

    /** Precedes a transaction that applies the chunks under the write lock. Blocks until it would not make local writers wait for the network. */
    void awaitWriteLockPermission();

    static void awaitWriteLockPermission(Iterable<Chunk> chunks) {
        if (chunks instanceof ArrivingChunks arriving) {
            arriving.awaitWriteLockPermission();
        }
    }
}
