package dev.slicerelay.simulation;

import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row of a chunk. The image of a delete is its key. */
record RowChange(
        RowKey key,
        Operation operation,
        byte[] image,
        @Nullable BitSet changedColumns) {
    static List<RowChange> decodeChunk(Schema schema, Message.Chunk chunk) {
        RowBlock block = ChunkCodec.decodeChunk(schema, chunk);
        List<RowChange> changes = new ArrayList<>();
        for (int row = 0; row < block.getRowCount(); row++) {
            byte[] image = RowWriter.encodeRow(block.moveTo(row));
            RowKey key = chunk.operation() == Operation.DELETE
                    ? RowKey.fromKey(chunk.table(), image)
                    : RowKey.fromImage(schema, chunk.table(), image);
            changes.add(new RowChange(key, chunk.operation(), image, chunk.changedColumns()));
        }
        return changes;
    }

    /** Returns the row after this change, or null if it is absent. An update writes only its changed columns. */
    byte @Nullable [] applyTo(Schema schema, byte @Nullable [] oldImage) {
        if (operation == Operation.DELETE) {
            return null;
        }
        if (oldImage == null || changedColumns == null) {
            return image;
        }
        Row oldRow = new RowReader(schema.getTable(key.table()).columns()).wrap(oldImage);
        Row newRow = new RowReader(schema.getTable(key.table()).columns()).wrap(image);
        RowWriter writer = new RowWriter(newRow.getColumnCount());
        for (int column = 0; column < newRow.getColumnCount(); column++) {
            writer.addValue(changedColumns.get(column) ? newRow : oldRow, column);
        }
        return writer.finishRow();
    }
}
