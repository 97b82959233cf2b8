package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The updates that give their initial values to added columns that the office already had as local ones. The type and the
 * constraints of such a column may refuse the value, so the updates are applied like those of a delivery.
 */
final class InitialValueUpdates {
    private static final int MAX_CHUNK_BYTES = 128 * 1024;

    private final Schema schema;
    private final BoundTable table;
    private final List<Message.Chunk> chunks = new ArrayList<>();
    private final List<byte[]> images = new ArrayList<>();
    private long imageBytes;

    private InitialValueUpdates(Schema schema, BoundTable table) {
        this.schema = schema;
        this.table = table;
    }

    /** Returns an update of each row. {@code expressions} has the new values by column index. */
    static List<Message.Chunk> readUpdates(
            SqlSession session, Schema schema, BoundTable table, Map<Integer, String> expressions) throws SQLException {
        InitialValueUpdates updates = new InitialValueUpdates(schema, table);
        String columns = SqlText.joinRange(
                table.getTable().columns().size(),
                ", ",
                column -> expressions.getOrDefault(column, table.getSqlColumn(column)));
        session.scanRows(
                "SELECT " + columns + " FROM " + table.getSqlName(),
                result -> updates.addImage(table.getRowDecoder().mapRow(result)));
        updates.finishChunk();
        return updates.chunks;
    }

    private void addImage(byte[] image) {
        if (images.size() == ChunkCodec.MAX_ROW_COUNT || imageBytes + image.length > MAX_CHUNK_BYTES) {
            finishChunk();
        }
        images.add(image);
        imageBytes += image.length;
    }

    private void finishChunk() {
        chunks.add(ChunkCodec.encodeChunk(schema, table.getIndex(), Operation.UPDATE, null, images));
        images.clear();
        imageBytes = 0;
    }
}
