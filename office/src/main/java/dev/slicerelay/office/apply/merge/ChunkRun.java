package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.SortedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive chunks of one table whose keys ascend. Their rows go from the spool to the b-tree without an intermediate file. */
final class ChunkRun implements SortedRun {
    private final List<Part> parts = new ArrayList<>();

    private final Deque<ChunkBuffers> idleBuffers;

    /** Readers take their buffers from {@code idleBuffers}, and return them at the end of the run. */
    ChunkRun(Deque<ChunkBuffers> idleBuffers) {
        this.idleBuffers = idleBuffers;
    }

    /** Reads one chunk again. */
    interface ChunkSource {
        RowBlock openRows(ChunkBuffers buffers);
    }

    private record Part(ChunkSource source, RecordEncoder keyEncoder, RecordEncoder changeEncoder) {}

    void addChunk(ChunkSource source, RecordEncoder keyEncoder, RecordEncoder changeEncoder) {
        parts.add(new Part(source, keyEncoder, changeEncoder));
    }

    @Override
    public Reader openReader(boolean readsRecords) {
        return new Reader() {
            private final ChunkBuffers buffers = idleBuffers.isEmpty() ? new ChunkBuffers() : idleBuffers.pop();
            private final RecordBatch batch = new RecordBatch();
            private @Nullable RowBlock rows;
            private int partIndex = -1;
            private int nextRow;

            @Override
            public @Nullable RecordBatch readBatch() throws IOException {
                if (rows == null || nextRow == rows.getRowCount()) {
                    rows = null;
                    if (++partIndex == parts.size()) {
                        idleBuffers.push(buffers);
                    }
                    if (partIndex >= parts.size()) {
                        return null;
                    }
                    rows = parts.get(partIndex).source.openRows(buffers);
                    nextRow = 0;
                }
                Part part = parts.get(partIndex);
                (readsRecords ? part.changeEncoder : part.keyEncoder).encodeBatch(rows, nextRow, batch);
                nextRow += batch.getRowCount();
                return batch;
            }
        };
    }
}
