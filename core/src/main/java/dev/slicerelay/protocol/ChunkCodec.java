package dev.slicerelay.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a chunk: rows stored column by column, which compresses far better than row by row.
 *
 * <p>Each column has a flag byte, a NULL bitmap if it has NULLs, and its non-NULL values. Longs are zigzag varints of the
 * value or, where that is shorter, of the difference from the previous one. Byte strings are all lengths and then all
 * bytes. The payload starts with the decoded size if the rest is a Zstandard frame, or with 0 if it is uncompressed.
 */
public final class ChunkCodec {
    public static final int MAX_ROW_COUNT = 4096;

    /** The largest row image. An office needs many times as much heap to store it in PostgreSQL. */
    public static final int MAX_ROW_BYTES = 128 * 1024 * 1024;

    /** The limit of a decoded payload. */
    static final int MAX_DECODED_BYTES = 256 * 1024 * 1024;

    static final int HAS_NULLS = 1;
    static final int DELTA_ENCODED = 2;

    private ChunkCodec() {}

    /** Returns the columns of a chunk's rows: the key columns for a delete, otherwise all. */
    public static List<Column> getChunkColumns(Table table, Operation operation) {
        return operation == Operation.DELETE ? table.getColumns(table.keyColumns()) : table.columns();
    }

    /** Encodes {@code images}, which are keys if {@code operation} is a delete. */
    public static Message.Chunk encodeChunk(
            Schema schema, int table, Operation operation, @Nullable BitSet changedColumns, List<byte[]> images) {
        List<Column> columns = getChunkColumns(schema.getTable(table), operation);
        int[] rows = new int[images.size()];
        Arrays.setAll(rows, row -> row);
        List<RowColumns.Selection> selections =
                List.of(new RowColumns.Selection(new RowColumns(columns, images), rows));
        byte[] payload = ColumnEncoder.encodePayload(columns, IntUnaryOperator.identity(), selections, rows.length);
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
        byte[] payload =
                ColumnEncoder.encodePayload(getChunkColumns(table, operation), columnIndexes, selections, rowCount);
        return new Message.Chunk(tableIndex, operation, changedColumns, rowCount, payload);
    }

    /** Decodes {@code chunk}, or throws {@link MalformedDataException}. */
    public static RowBlock decodeChunk(Schema schema, Message.Chunk chunk) {
        return decodeChunk(schema, chunk, new ArrayList<>());
    }

    /** Keeps the result's arrays in {@code columnBuffers}, so the next call with that list invalidates the result. */
    public static RowBlock decodeChunk(Schema schema, Message.Chunk chunk, List<long[]> columnBuffers) {
        if (chunk.table() >= schema.tables().size()) {
            throw new MalformedDataException("chunk names table " + chunk.table() + " of "
                    + schema.tables().size());
        }
        List<Column> columns = getChunkColumns(schema.getTable(chunk.table()), chunk.operation());
        byte[] payload = chunk.payload();
        ByteReader input = new ByteReader(payload);
        int decodedSize = input.readInt(MAX_DECODED_BYTES);
        int start = input.skip(0);
        if (decodedSize == 0) {
            return new RowBlock(columns, chunk.rowCount(), payload, start, columnBuffers);
        }
        if (!input.hasRemaining() || Zstd.getFrameContentSize(payload, start, payload.length - start) != decodedSize) {
            throw new MalformedDataException("compressed chunk does not have the declared size " + decodedSize);
        }
        byte[] decoded = new byte[decodedSize];
        try {
            Zstd.decompressByteArray(decoded, 0, decodedSize, payload, start, payload.length - start);
        } catch (ZstdException e) {
            throw new MalformedDataException("chunk cannot be decompressed: " + e.getMessage(), e);
        }
        return new RowBlock(columns, chunk.rowCount(), decoded, 0, columnBuffers);
    }
}
