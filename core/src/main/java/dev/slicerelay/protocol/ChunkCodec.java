package dev.slicerelay.protocol;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a chunk: rows stored column by column, which compresses far better than row by row.
 *
 * <p>Each column has a flag byte, a NULL bitmap if it has NULLs, and its non-NULL values. Longs are a {@link LongVector}
 * or, where that is shorter, the first value and a vector of differences. Byte strings are a vector of lengths and then all bytes. A
 * compressed payload consists of {@link PayloadSections}, so that a reader decompresses only the columns that it needs. A column of
 * many values may be <em>transformed</em> first, by {@link NumberTransforms} or into {@link StringFields}.
 */
public final class ChunkCodec {
    public static final int MAX_ROW_COUNT = 4096;

    /** The largest row image. An office needs many times as much heap to store it in PostgreSQL. */
    public static final int MAX_ROW_BYTES = 128 * 1024 * 1024;

    /** The limit of a decoded payload. */
    static final int MAX_DECODED_BYTES = 256 * 1024 * 1024;

    static final int HAS_NULLS = 1;
    static final int DELTA_ENCODED = 2;
    static final int SCALED = 4;
    static final int DICTIONARY_ENCODED = 8;
    static final int HAS_FIELDS = 16;

    // RowStub and PartialChunk have the tags 1 and 2.
    static final int UNCOMPRESSED_TAG = 0;
    static final int COMPRESSED_TAG = 3;

    /** A compressed payload that may have the flags from {@link #SCALED} on, which protocol version 4 lacks. */
    static final int TRANSFORMED_TAG = 4;

    private ChunkCodec() {}

    /** Returns the columns of a chunk's rows: the key columns for a delete, otherwise all. */
    public static List<Column> getChunkColumns(Table table, Operation operation) {
        return operation == Operation.DELETE ? table.getColumns(table.keyColumns()) : table.columns();
    }

    /** Encodes {@code images}, which are keys if {@code operation} is a delete, without transforms. */
    public static Message.Chunk encodeChunk(
            Schema schema, int table, Operation operation, @Nullable BitSet changedColumns, List<byte[]> images) {
        List<Column> columns = getChunkColumns(schema.getTable(table), operation);
        int[] rows = new int[images.size()];
        Arrays.setAll(rows, row -> row);
        List<RowColumns.Selection> selections =
                List.of(new RowColumns.Selection(new RowColumns(columns, images), rows));
        byte[] payload =
                ColumnEncoder.encodePayload(columns, IntUnaryOperator.identity(), selections, rows.length, false);
        return new Message.Chunk(table, operation, changedColumns, rows.length, payload);
    }

    /** Encodes the rows of {@code selections}, which have all columns of {@code table} for a delete too. */
    public static Message.Chunk encodeSelections(
            Table table,
            int tableIndex,
            Operation operation,
            @Nullable BitSet changedColumns,
            List<RowColumns.Selection> selections) {
        int rowCount = selections.stream()
                .mapToInt(selection -> selection.rows().length)
                .sum();
        IntUnaryOperator columnIndexes =
                operation == Operation.DELETE ? table.keyColumns()::get : IntUnaryOperator.identity();
        byte[] payload = ColumnEncoder.encodePayload(
                getChunkColumns(table, operation), columnIndexes, selections, rowCount, true);
        return new Message.Chunk(tableIndex, operation, changedColumns, rowCount, payload);
    }

    /** Decodes {@code chunk}, or throws {@link MalformedDataException}. */
    public static RowBlock decodeChunk(Schema schema, Message.Chunk chunk) {
        RowBlock rows = openChunk(schema, chunk, new ChunkBuffers());
        for (int column = 0; column < rows.getColumnCount(); column++) {
            rows.getValues(column);
        }
        return rows;
    }

    /** Like {@link #decodeChunk}, but the result decodes each column into {@code buffers} at its first use. */
    public static RowBlock openChunk(Schema schema, Message.Chunk chunk, ChunkBuffers buffers) {
        if (chunk.table() >= schema.tables().size()) {
            throw new MalformedDataException("chunk names table " + chunk.table() + " of "
                    + schema.tables().size());
        }
        List<Column> columns = getChunkColumns(schema.getTable(chunk.table()), chunk.operation());
        return new RowBlock(columns, chunk.rowCount(), chunk.payload(), buffers);
    }
}
