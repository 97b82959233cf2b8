package dev.slicerelay.office;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SortKeyEncoder;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.KeyRange;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Message.TransferProgress;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import dev.slicerelay.protocol.SchemaCodec;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link Spool} that any relay can continue: the chunks before the last {@link TransferProgress}. Owned by the thread
 * that drives the {@link OfficeSession}.
 */
final class SpoolProgress {
    /** Connections that end within the corrections make no progress. A transfer from the start resumes at any chunk. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private final Spool spool;
    private @Nullable ProgressFile file;

    private @Nullable TransferProgress progress;
    private int chunkCount;
    private int attemptCount;

    /** The number of the spool's chunks that the file has, or -1 if it is not this spool's. */
    private int savedChunkCount = -1;

    SpoolProgress(Spool spool) {
        this.spool = spool;
    }

    /** Fills the empty spool with what an earlier run has saved in {@code progressFile}, and saves later progress there. */
    void restoreProgress(ProgressFile progressFile) {
        file = progressFile;
        try {
            progressFile.readMessages(this::restoreMessage);
        } catch (UncheckedIOException _) {
            // The disk is full, which the next delivery reports.
            progress = null;
        }
        if (progress == null) {
            spool.clear();
            progressFile.deleteFile();
        }
    }

    private void restoreMessage(Message message) {
        if (message instanceof Chunk chunk) {
            spool.addChunk(chunk);
        } else if (message instanceof TransferProgress saved) {
            progress = saved;
            chunkCount = spool.getChunkCount();
        }
    }

    boolean hasProgress() {
        return progress != null;
    }

    /** Returns what an office at {@code position} offers to a relay. */
    @Nullable
    TransferProgress findProgress(Position position) {
        return progress != null && progress.from().equals(position) && attemptCount < MAX_ATTEMPT_COUNT
                ? progress
                : null;
    }

    /** Records that the spooled chunks complete {@code next}. */
    void recordProgress(TransferProgress next) {
        progress = next;
        chunkCount = spool.getChunkCount();
        attemptCount = 0;
        if (file == null) {
            return;
        }
        if (savedChunkCount < 0) {
            file.createFile();
            savedChunkCount = 0;
        }
        for (; savedChunkCount < chunkCount; savedChunkCount++) {
            file.appendMessage(spool.readChunk(savedChunkCount));
        }
        file.appendMessage(next);
    }

    /** Removes the rows outside the progress's range from the spool, because the relay does not correct those. */
    void continueProgress(Position from, Schema schema) {
        TransferProgress offered = progress;
        if (offered == null || !offered.from().equals(from) || offered.schemaHash() != SchemaCodec.hashSchema(schema)) {
            throw new MalformedDataException("the relay continues a transfer that the office has not offered");
        }
        attemptCount++;
        spool.replaceChunks(chunkCount, chunk -> selectRows(schema, chunk, offered.range()));
        savedChunkCount = -1;
    }

    /** Forgets the progress. The caller clears the spool. */
    void clearProgress() {
        if (progress != null && file != null) {
            file.deleteFile();
        }
        progress = null;
        savedChunkCount = -1;
    }

    /** Leaves the file to the next run. */
    void closeFile() {
        if (file != null) {
            file.closeFile();
            file = null;
        }
    }

    /** A delete before the progress is a correction, and lies in the range. */
    private static Chunk selectRows(Schema schema, Chunk chunk, KeyRange range) {
        if (chunk.table() < range.table() || chunk.operation() == Operation.DELETE) {
            return chunk;
        }
        SortKeyEncoder keys = new SortKeyEncoder(schema.getTable(chunk.table()));
        List<byte[]> images = new ArrayList<>();
        byte[] stubImage = RowStub.findImage(chunk);
        if (stubImage != null) {
            keys.encodeImage(stubImage);
            if (range.containsKey(chunk.table(), keys.copyKey())) {
                return chunk;
            }
        } else {
            RowBlock rows = ChunkCodec.decodeChunk(schema, chunk);
            for (int index = 0; index < rows.getRowCount(); index++) {
                Row row = rows.moveTo(index);
                keys.encodeRow(row);
                if (range.containsKey(chunk.table(), keys.copyKey())) {
                    images.add(RowWriter.encodeRow(row));
                }
            }
        }
        return images.size() == chunk.rowCount()
                ? chunk
                : ChunkCodec.encodeChunk(schema, chunk.table(), chunk.operation(), chunk.changedColumns(), images);
    }
}
