package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.RowBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the chunks of one delivery. Each result is valid until the next call. Not thread-safe. */
final class ChunkReader {
    private final Schema schema;
    private final Iterable<Message.Chunk> chunks;
    private final List<long[]> columnBuffers = new ArrayList<>();
    private @Nullable Iterator<Message.Chunk> iterator;
    private int nextIndex;

    ChunkReader(Schema schema, Iterable<Message.Chunk> chunks) {
        this.schema = schema;
        this.chunks = chunks;
    }

    RowBlock decodeChunk(Message.Chunk chunk) {
        return ChunkCodec.decodeChunk(schema, chunk, columnBuffers);
    }

    /** Calls with ascending values of {@code chunkIndex} take one pass over the delivery. */
    RowBlock readChunk(int chunkIndex) {
        if (iterator == null || chunkIndex < nextIndex) {
            iterator = chunks.iterator();
            nextIndex = 0;
        }
        while (nextIndex++ < chunkIndex) {
            iterator.next();
        }
        return decodeChunk(iterator.next());
    }
}
