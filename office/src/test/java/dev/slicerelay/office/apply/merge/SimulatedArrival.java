package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.ArrivingChunks;
import dev.slicerelay.protocol.Message.Chunk;
import java.util.Iterator;
import java.util.List;

/** Chunks that make a page merge start a segment wherever it may. */
final class SimulatedArrival implements ArrivingChunks {
    private final List<Chunk> chunks;
    private final Runnable onChunk;
    private int splitCount;
    private int iterationCount;
    private boolean isWriteLockPermitted;

    /** {@code onChunk} runs before each chunk of the first iteration, as while the office waits for the network. */
    SimulatedArrival(List<Chunk> chunks, Runnable onChunk) {
        this.chunks = chunks;
        this.onChunk = onChunk;
    }

    @Override
    public boolean isEarlyMergeUseful(long rowCount) {
        splitCount++;
        return true;
    }

    @Override
    public void awaitWriteLockPermission() {
        isWriteLockPermitted = true;
    }

    @Override
    public Chunk readChunk(int index) {
        return chunks.get(index);
    }

    @Override
    public Iterator<Chunk> iterator() {
        Runnable listener = ++iterationCount == 1 ? onChunk : () -> {};
        Iterator<Chunk> iterator = chunks.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return iterator.hasNext();
            }

            @Override
            public Chunk next() {
                listener.run();
                return iterator.next();
            }
        };
    }

    /** Returns the number of segments of a merge that has committed at its first attempt, and otherwise 0. */
    int countCommittedSegments() {
        return iterationCount == 1 ? splitCount + 1 : 0;
    }

    boolean isWriteLockPermitted() {
        return isWriteLockPermitted;
    }
}
