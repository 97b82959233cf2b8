package dev.slicerelay.office.apply.migration;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Column;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The updates that give their initial values to added columns that the office already had as local ones. The type and the
 * constraints of such a column may refuse the value, so the updates are applied like those of a delivery. They go through a
 * temporary file, because the rollback after a refusal would end SQLite's scan.
 */
final class InitialValueUpdates {
    private static final int MAX_CHUNK_BYTES = 128 * 1024;

    private final BoundTable table;
    private final SpillBuffer storage;
    private final List<StoredChunk> chunks = new ArrayList<>();
    private final List<byte[]> images = new ArrayList<>();
    private long imageBytes;

    private record StoredChunk(int rowCount, SpillBuffer.Handle payload) {}

    private InitialValueUpdates(BoundTable table, SpillBuffer storage) {
        this.table = table;
        this.storage = storage;
    }

    /** Passes an update of each row to {@code consumer}. {@code expressions} has the new values by column index. */
    static void scanUpdates(
            Dialect dialect,
            BoundTable table,
            Map<Integer, String> expressions,
            SqlSession.SqlConsumer<Message.Chunk> consumer)
            throws SQLException {
        List<Column> columns = table.getTable().columns();
        ValueCodec codec = dialect.getRowStatements().getCodec();
        String outputs = SqlText.joinRange(
                columns.size(),
                ", ",
                column -> codec.formatOutput(
                        columns.get(column), expressions.getOrDefault(column, table.getSqlColumn(column))));
        try (SpillBuffer storage = new SpillBuffer(Path.of(System.getProperty("java.io.tmpdir")), MAX_CHUNK_BYTES)) {
            InitialValueUpdates updates = new InitialValueUpdates(table, storage);
            dialect.getSession()
                    .scanRows(
                            "SELECT " + outputs + " FROM " + table.getSqlName(),
                            result -> updates.addImage(table.getRowDecoder().mapRow(result)));
            updates.finishChunk();
            for (StoredChunk chunk : updates.chunks) {
                consumer.accept(new Message.Chunk(
                        table.getIndex(),
                        Operation.UPDATE,
                        null,
                        chunk.rowCount(),
                        storage.readBytes(chunk.payload())));
            }
        }
    }

    private void addImage(byte[] image) {
        if (images.size() == ChunkCodec.MAX_ROW_COUNT || imageBytes + image.length > MAX_CHUNK_BYTES) {
            finishChunk();
        }
        images.add(image);
        imageBytes += image.length;
    }

    private void finishChunk() {
        Message.Chunk chunk =
                ChunkCodec.encodeChunk(table.getSchema(), table.getIndex(), Operation.UPDATE, null, images);
        chunks.add(new StoredChunk(chunk.rowCount(), storage.writeBytes(chunk.payload())));
        images.clear();
        imageBytes = 0;
    }
}
