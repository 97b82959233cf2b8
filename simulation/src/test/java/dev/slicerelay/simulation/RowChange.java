package dev.slicerelay.simulation;

import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import java.util.ArrayList;
import java.util.List;

/** One row of a chunk for the table with index {@code table}. The image of a delete is its key. */
record RowChange(int table, RowId id, Operation operation, byte[] image) {
    static List<RowChange> decodeChunk(Schema schema, Message.Chunk chunk) {
        RowBlock block = ChunkCodec.decodeChunk(schema, chunk);
        Table table = schema.getTable(chunk.table());
        List<RowChange> changes = new ArrayList<>();
        for (int row = 0; row < block.getRowCount(); row++) {
            byte[] image = RowWriter.encodeRow(block.moveTo(row));
            RowId id =
                    chunk.operation() == Operation.DELETE ? RowId.fromKey(table, image) : RowId.fromImage(table, image);
            changes.add(new RowChange(chunk.table(), id, chunk.operation(), image));
        }
        return changes;
    }

    @Override
    public String toString() {
        return operation + " " + id;
    }
}
