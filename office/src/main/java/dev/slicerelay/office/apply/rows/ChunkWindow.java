package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.protocol.ChunkBuffers;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive chunks of inserts or deletes in one table, which a database server takes in one statement.
 *
 * <p>A server spends most of an insert on cache misses in the indexes of foreign keys, and in those of their parents. Enough rows in the order
 * of such an index meet each of its pages once. See journal/postgres-office.md. Not thread-safe.
 */
final class ChunkWindow {
    private static final int MAX_CHUNK_COUNT = 16;
    private static final int MAX_BYTES = 6 << 20;
    private static final int MIN_CHUNK_ROW_COUNT = 1024;

    private final Schema schema;
    private final List<Message.Chunk> chunks = new ArrayList<>();
    private final List<RowBlock> blocks = new ArrayList<>();

    /** They are reused, because the garbage of each window would cause a full collection. */
    private final List<ChunkBuffers> buffers = new ArrayList<>();

    private long byteCount;

    ChunkWindow(Schema schema) {
        this.schema = schema;
    }

    static boolean isEligible(Message.Chunk chunk) {
        return chunk.operation() != Operation.UPDATE
                && chunk.rowCount() >= MIN_CHUNK_ROW_COUNT
                && RowStub.findImage(chunk) == null;
    }

    /** Returns whether {@code chunk} may follow the present ones. */
    boolean canAdd(Message.Chunk chunk) {
        return isEligible(chunk)
                && (chunks.isEmpty()
                        || (chunk.table() == chunks.getFirst().table()
                                && chunk.operation() == chunks.getFirst().operation()
                                && chunks.size() < MAX_CHUNK_COUNT
                                && byteCount < MAX_BYTES));
    }

    void addChunk(Message.Chunk chunk) {
        if (buffers.size() == blocks.size()) {
            buffers.add(new ChunkBuffers());
        }
        RowBlock block = ChunkCodec.openChunk(schema, chunk, buffers.get(blocks.size()));
        chunks.add(chunk);
        blocks.add(block);
        byteCount += block.getArray().length + (long) Long.BYTES * block.getColumnCount() * block.getRowCount();
    }

    List<Message.Chunk> getChunks() {
        return chunks;
    }

    void clear() {
        if (byteCount > 2 * MAX_BYTES) {
            buffers.clear();
        }
        chunks.clear();
        blocks.clear();
        byteCount = 0;
    }

    /** Returns the rows of all chunks, in the order in which {@code table} takes them fastest. */
    RowBatch createBatch(BoundTable table, boolean maySort) {
        int[] positions =
                new int[blocks.stream().mapToInt(RowBlock::getRowCount).sum()];
        for (int block = 0, index = 0; block < blocks.size(); block++) {
            for (int row = 0; row < blocks.get(block).getRowCount(); row++) {
                positions[index++] = row * MAX_CHUNK_COUNT + block;
            }
        }
        RowBatch rows = new RowBatch(
                positions.length,
                index -> blocks.get(positions[index] % MAX_CHUNK_COUNT).moveTo(positions[index] / MAX_CHUNK_COUNT));
        int column = maySort && chunks.getFirst().operation() == Operation.INSERT ? findWidestIndex(table, rows) : -1;
        return column < 0 ? rows : rows.sortApproximately(column);
    }

    /** Returns the first column of the index whose values span the widest range, or -1 if that is the key, whose order the rows have. */
    private static int findWidestIndex(BoundTable table, RowBatch rows) {
        int keyColumn = table.getTable().keyColumns().getFirst();
        Row first = rows.getRow(0);
        if (!first.isLong(keyColumn)) {
            return -1;
        }
        int widestColumn = -1;
        double widestRange = rows.measureRange(keyColumn);
        for (BoundTable.ParentLink link : table.getParentLinks()) {
            int column = link.lookup().matches().getFirst().valueIndex();
            double range = first.isLong(column) && table.hasSecondaryIndexes() ? rows.measureRange(column) : 0;
            if (range > widestRange) {
                widestColumn = column;
                widestRange = range;
            }
        }
        return widestColumn;
    }
}
