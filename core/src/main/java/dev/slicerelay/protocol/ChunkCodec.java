package dev.slicerelay.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.BitSet;
import java.util.List;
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

    private static final int MIN_COMPRESSED_BYTES = 1024;
    private static final int COMPRESSION_LEVEL = 1;

    private ChunkCodec() {}

    /** Returns the columns of a chunk's rows: the key columns for a delete, otherwise all. */
    public static List<Column> getChunkColumns(Table table, Operation operation) {
        return operation == Operation.DELETE ? table.getColumns(table.keyColumns()) : table.columns();
    }

    /** Encodes {@code images}, which are keys if {@code operation} is a delete. */
    public static Message.Chunk encodeChunk(
            Schema schema, int table, Operation operation, @Nullable BitSet changedColumns, List<byte[]> images) {
        List<Column> columns = getChunkColumns(schema.getTable(table), operation);
        ByteWriter output = new ColumnEncoder(images, columns.size()).encodeColumns(columns);
        byte[] payload = output.size() < MIN_COMPRESSED_BYTES ? output.toByteArray() : compressPayload(output);
        return new Message.Chunk(table, operation, changedColumns, images.size(), payload);
    }

    /** Decodes {@code chunk}, or throws {@link MalformedDataException}. */
    public static RowBlock decodeChunk(Schema schema, Message.Chunk chunk) {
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
            return new RowBlock(columns, chunk.rowCount(), payload, start);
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
        return new RowBlock(columns, chunk.rowCount(), decoded, 0);
    }

    private static byte[] compressPayload(ByteWriter uncompressed) {
        int decodedSize = uncompressed.size() - 1;
        byte[] buffer = new byte[(int) Zstd.compressBound(decodedSize)];
        int length = (int) Zstd.compressByteArray(
                buffer, 0, buffer.length, uncompressed.getArray(), 1, decodedSize, COMPRESSION_LEVEL);
        ByteWriter output = new ByteWriter(length + 16);
        output.writeVarint(decodedSize);
        output.writeRaw(buffer, 0, length);
        return output.toByteArray();
    }
}
