package dev.slicerelay.office.apply;

import dev.slicerelay.protocol.Message.Chunk;

/** The chunks of a delivery that need not fit in memory. A reader keeps a chunk's index instead of the chunk. */
public interface StoredChunks extends Iterable<Chunk> {
    /** Reads the chunk at {@code index}, which an iterator must have returned. */
    Chunk readChunk(int index);
}
