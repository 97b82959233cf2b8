package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowStub;
import java.util.function.BiConsumer;

/** Reads the rows of one table in a delivery, ahead of their writes. */
public final class DeliveredRows {
    private DeliveredRows() {}

    /** Receives a row, which has only the key for a delete. */
    @FunctionalInterface
    public interface RowConsumer<E extends Exception> {
        void acceptRow(Operation operation, Row row) throws E;
    }

    public static <E extends Exception> void scanRows(
            Schema schema, int table, Iterable<Message.Chunk> chunks, RowConsumer<E> consumer) throws E {
        for (Message.Chunk chunk : chunks) {
            if (chunk.table() != table || chunk.rowCount() == 0) {
                continue;
            }
            byte[] stub = RowStub.findImage(chunk);
            if (stub != null) {
                consumer.acceptRow(
                        chunk.operation(), new RowReader(schema.getTable(table).columns()).wrap(stub));
                continue;
            }
            RowBlock block = ChunkCodec.decodeChunk(schema, chunk);
            for (int index = 0; index < chunk.rowCount(); index++) {
                consumer.acceptRow(chunk.operation(), block.moveTo(index));
            }
        }
    }

    public static void scanKeys(
            Schema schema, int table, Iterable<Message.Chunk> chunks, BiConsumer<Operation, byte[]> consumer) {
        scanRows(
                schema,
                table,
                chunks,
                (operation, row) -> consumer.accept(operation, encodeKey(schema.getTable(table), operation, row)));
    }

    public static byte[] encodeKey(Table table, Operation operation, Row row) {
        return operation == Operation.DELETE ? RowWriter.encodeRow(row) : RowWriter.encodeKey(table, row);
    }
}
