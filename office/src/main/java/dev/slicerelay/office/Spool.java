package dev.slicerelay.office;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.StoredChunks;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The chunks of one delivery: in memory up to a limit, and in a temporary file beyond it. Not thread-safe. */
public final class Spool implements StoredChunks {
    /** The approximate heap size of a chunk without its payload. */
    private static final int CHUNK_OVERHEAD_BYTES = 128;

    private final Path directory;
    private final long memoryLimitBytes;
    private final List<Chunk> chunks = new ArrayList<>();
    private final BitSet tables = new BitSet();

    private @Nullable SpoolFile file;
    private int chunkCount;
    private long rowCount;
    private long deletedRowCount;
    private long byteCount;
    /** The size that the spool had reached when a write last failed. */
    private long failedRowCount = Long.MAX_VALUE;

    private long failedByteCount;

    /** Creates a spool, which never touches {@code directory} if {@code memoryLimitBytes} is {@link Long#MAX_VALUE}. */
    public Spool(Path directory, long memoryLimitBytes) {
        this.directory = directory;
        this.memoryLimitBytes = memoryLimitBytes;
    }

    /** Creates a separate buffer with this spool's directory and memory limit. */
    SpillBuffer createSpillBuffer() {
        return new SpillBuffer(directory, memoryLimitBytes);
    }

    void addChunk(Chunk chunk) {
        chunks.add(chunk);
        chunkCount++;
        rowCount += chunk.rowCount();
        deletedRowCount += chunk.operation() == Operation.DELETE ? chunk.rowCount() : 0;
        byteCount += chunk.payload().length;
        if (chunk.rowCount() > 0) {
            tables.set(chunk.table());
        }
        if (file != null || byteCount + (long) chunkCount * CHUNK_OVERHEAD_BYTES > memoryLimitBytes) {
            moveToDisk();
        }
    }

    /** Moves the chunks, and all later ones, to the file. */
    void moveToDisk() {
        try {
            if (file == null) {
                file = new SpoolFile(directory);
            }
            chunks.forEach(file::appendChunk);
            chunks.clear();
        } catch (UncheckedIOException e) {
            failedRowCount = rowCount;
            failedByteCount = byteCount;
            throw e;
        }
    }

    /** Fails a delivery before it crosses the link, if a smaller one has filled the disk and no space was freed since. */
    void checkUsableSpace(long expectedRowCount) {
        if (expectedRowCount < failedRowCount) {
            return;
        }
        // The margin covers the file's block headers and the file system's overhead.
        long requiredBytes = failedByteCount + failedByteCount / 8;
        long usableBytes = directory.toFile().getUsableSpace();
        if (usableBytes < requiredBytes) {
            throw new OfficeDatabaseException("cannot spool a delivery in " + directory
                    + ": No space left on device; it needs more than " + requiredBytes + " bytes");
        }
        failedRowCount = Long.MAX_VALUE;
    }

    /** Returns whether the chunks are in the file. Another thread may then iterate over them while more are added. */
    boolean isOnDisk() {
        return file != null;
    }

    int getChunkCount() {
        return chunkCount;
    }

    long getRowCount() {
        return rowCount;
    }

    long getDeletedRowCount() {
        return deletedRowCount;
    }

    long getByteCount() {
        return byteCount;
    }

    Set<String> getTableNames(Schema schema) {
        return new TableNames(schema, (BitSet) tables.clone());
    }

    /** An unmodifiable view, which costs nothing unless a listener reads it. */
    private static final class TableNames extends AbstractSet<String> {
        private final Schema schema;
        private final BitSet tables;

        TableNames(Schema schema, BitSet tables) {
            this.schema = schema;
            this.tables = tables;
        }

        @Override
        public Iterator<String> iterator() {
            return tables.stream()
                    .mapToObj(table -> schema.getTable(table).getDisplayName())
                    .iterator();
        }

        @Override
        public int size() {
            return tables.cardinality();
        }
    }

    @Override
    public Iterator<Chunk> iterator() {
        return file == null ? chunks.iterator() : file.iterator();
    }

    @Override
    public Chunk readChunk(int index) {
        return file == null ? chunks.get(index) : file.readChunk(index);
    }

    /** Replaces each of the first {@code keptCount} chunks by the result of {@code mapper}, and discards the others. */
    void replaceChunks(int keptCount, UnaryOperator<Chunk> mapper) {
        List<Chunk> previousChunks = List.copyOf(chunks);
        try (SpoolFile previousFile = file) {
            file = null;
            clear();
            for (int index = 0; index < keptCount; index++) {
                addChunk(
                        mapper.apply(previousFile == null ? previousChunks.get(index) : previousFile.readChunk(index)));
            }
        }
    }

    /** Discards the chunks and releases the file. */
    void clear() {
        chunks.clear();
        tables.clear();
        chunkCount = 0;
        rowCount = 0;
        deletedRowCount = 0;
        byteCount = 0;
        SpoolFile discarded = file;
        file = null;
        if (discarded != null) {
            discarded.close();
        }
    }
}
