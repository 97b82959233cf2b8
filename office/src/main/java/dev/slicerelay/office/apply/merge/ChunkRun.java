package dev.slicerelay.office.apply.merge;

import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.SortedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive chunks of one table whose keys ascend. Their rows go from the spool to the b-tree without an intermediate file. */
final class ChunkRun implements SortedRun {
    /** About a million rows. A move is smaller, and occupies all cores of a shared machine without a second thread. */
    private static final int MIN_READ_AHEAD_CHUNK_COUNT = 256;

    private final List<Part> parts = new ArrayList<>();

    private final Deque<ChunkBuffers> idleBuffers;

    /** Readers take their buffers from the thread-safe {@code idleBuffers}, and return them at the end of the run. */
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
        PartReader source = new PartReader(readsRecords);
        if (readsRecords && parts.size() >= MIN_READ_AHEAD_CHUNK_COUNT) {
            return new ReadAheadReader(source);
        }
        RecordBatch batch = new RecordBatch();
        return () -> source.fillBatch(batch) ? batch : null;
    }

    private final class PartReader implements ReadAheadReader.BatchSource {
        private final boolean readsRecords;
        private final ChunkBuffers buffers = Objects.requireNonNullElseGet(idleBuffers.poll(), ChunkBuffers::new);
        private @Nullable RowBlock rows;
        private int partIndex = -1;
        private int nextRow;

        PartReader(boolean readsRecords) {
            this.readsRecords = readsRecords;
        }

        @Override
        public boolean fillBatch(RecordBatch batch) throws IOException {
            if (rows == null || nextRow == rows.getRowCount()) {
                rows = null;
                if (++partIndex == parts.size()) {
                    idleBuffers.push(buffers);
                }
                if (partIndex >= parts.size()) {
                    return false;
                }
                rows = parts.get(partIndex).source.openRows(buffers);
                nextRow = 0;
            }
            Part part = parts.get(partIndex);
            (readsRecords ? part.changeEncoder : part.keyEncoder).encodeBatch(rows, nextRow, batch);
            nextRow += batch.getRowCount();
            return true;
        }
    }
}
