package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.ArrivingChunks;
import dev.slicerelay.office.apply.StoredChunks;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a delivery's chunks in <em>segments</em>, so that a {@link SegmentedMerge} can merge one while the next arrives. Every
 * segment but the last has only inserts and updates, of tables that no earlier one has. Not thread-safe.
 */
final class ChunkSegments {
    private final Iterable<Chunk> chunks;
    private final Iterator<Chunk> iterator;
    private final BitSet startedTables = new BitSet();
    /** Null if the current segment is certain to be the last. */
    private @Nullable ArrivingChunks arrivingChunks;
    /** The first chunk of the next segment. */
    private @Nullable Chunk nextChunk;

    private int chunkIndex = -1;
    private int lastTable = -1;
    private long segmentRowCount;

    /** There is one segment unless {@code maySplit}, and {@code chunks} are still arriving. */
    ChunkSegments(Iterable<Chunk> chunks, boolean maySplit) {
        this.chunks = chunks;
        iterator = chunks.iterator();
        arrivingChunks = maySplit && chunks instanceof ArrivingChunks arriving ? arriving : null;
    }

    /** Returns the next chunk that has rows, or null at the end of a segment. Only the last one ends without {@code mayEndSegment}. */
    @Nullable
    Chunk pollChunk(BooleanSupplier mayEndSegment) {
        Chunk chunk = nextChunk;
        nextChunk = null;
        if (chunk == null) {
            chunk = readChunk();
            if (chunk == null) {
                return null;
            }
            if (startsSegment(chunk) && mayEndSegment.getAsBoolean()) {
                nextChunk = chunk;
                segmentRowCount = 0;
                return null;
            }
        }
        lastTable = chunk.table();
        startedTables.set(lastTable);
        segmentRowCount += chunk.rowCount();
        return chunk;
    }

    private @Nullable Chunk readChunk() {
        while (iterator.hasNext()) {
            Chunk chunk = iterator.next();
            chunkIndex++;
            if (chunk.rowCount() > 0) {
                return chunk;
            }
        }
        return null;
    }

    private boolean startsSegment(Chunk chunk) {
        boolean isOtherTable = chunk.table() != lastTable;
        if (chunk.operation() == Operation.DELETE || (isOtherTable && startedTables.get(chunk.table()))) {
            arrivingChunks = null;
        }
        return arrivingChunks != null
                && isOtherTable
                && segmentRowCount > 0
                && arrivingChunks.isEarlyMergeUseful(segmentRowCount);
    }

    /** Returns how to read {@code chunk} again, which {@link #pollChunk} has just returned. */
    Supplier<Chunk> createChunkReader(Chunk chunk) {
        int index = chunkIndex;
        return chunks instanceof StoredChunks stored ? () -> stored.readChunk(index) : () -> chunk;
    }

    /** Follows the end of a segment. */
    boolean hasNextSegment() {
        return nextChunk != null;
    }
}
