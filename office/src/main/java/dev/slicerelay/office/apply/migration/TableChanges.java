package dev.slicerelay.office.apply.migration;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.session.TemporaryFiles;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Generates a change for each row of a table, so that a migration can write them as a delivery does, with refusals. The chunks
 * go through a temporary file, because the rollback after a refusal would end SQLite's scan.
 */
final class TableChanges {
    private static final int MAX_CHUNK_BYTES = 128 * 1024;

    private final BoundTable table;
    private final Operation operation;
    private final SpillBuffer storage;
    private final List<StoredChunk> chunks = new ArrayList<>();
    private final List<byte[]> images = new ArrayList<>();
    private long imageBytes;

    private record StoredChunk(int rowCount, SpillBuffer.Handle payload) {}

    private TableChanges(BoundTable table, Operation operation, SpillBuffer storage) {
        this.operation = operation;
        this.table = table;
        this.storage = storage;
    }

    /**
     * Passes an update or a delete of each row to {@code consumer}. An update skips the rows that have a {@code pending}
     * change, which it would replace.
     *
     * @param expressions the new values of an update, by column index
     */
    static void scanChanges(
            Dialect dialect,
            BoundTable table,
            PendingChanges pending,
            Operation operation,
            Map<Integer, String> expressions,
            SqlSession.SqlConsumer<Message.Chunk> consumer)
            throws SQLException {
        List<Column> definitions = table.getTable().columns();
        List<Integer> columns =
                operation == Operation.DELETE ? table.getTable().keyColumns() : BoundTable.listIndexes(definitions);
        ValueCodec codec = dialect.getRowStatements().getCodec();
        RowDecoder decoder = codec.createDecoder(table.getSchema(), table.getIndex(), columns);
        String outputs = SqlText.joinEach(
                columns,
                ", ",
                column -> codec.formatOutput(
                        definitions.get(column),
                        expressions.getOrDefault(
                                column, codec.formatStoredValue(table.getLocal(), definitions.get(column)))));
        try (SpillBuffer storage = new SpillBuffer(TemporaryFiles.getDirectory(), MAX_CHUNK_BYTES)) {
            TableChanges changes = new TableChanges(table, operation, storage);
            dialect.getSession()
                    .scanRows("SELECT " + outputs + UnkeyedRows.formatKeyedRows(table.getLocal()), result -> {
                        byte[] image = decoder.mapRow(result);
                        if (operation == Operation.DELETE
                                || !pending.hasChange(
                                        table.getIndex(), RowWriter.extractKey(table.getTable(), image))) {
                            changes.addImage(image);
                        }
                    });
            changes.finishChunk();
            for (StoredChunk chunk : changes.chunks) {
                consumer.accept(new Message.Chunk(
                        table.getIndex(), operation, null, chunk.rowCount(), storage.readBytes(chunk.payload())));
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
        Message.Chunk chunk = ChunkCodec.encodeChunk(table.getSchema(), table.getIndex(), operation, null, images);
        chunks.add(new StoredChunk(chunk.rowCount(), storage.writeBytes(chunk.payload())));
        images.clear();
        imageBytes = 0;
    }
}
