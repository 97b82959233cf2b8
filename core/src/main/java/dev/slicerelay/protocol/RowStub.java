package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.model.ValueKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a row above {@link ChunkCodec#MAX_ROW_BYTES} or one of {@link UnreadableRows}, so that an office can park
 * that row and apply the others.
 *
 * <p>A stub's image is the row's image with NULL for each large value, followed by the two fields of this record. The image
 * of a whole row never has trailing bytes.
 *
 * @param byteCount the size of the row's image, or 0 if the row is unreadable
 * @param rowHash the row's {@link Row#computeHash}, which the office reports in comparisons
 */
public record RowStub(long byteCount, long rowHash) {
    /** The first byte of the payload of a chunk that holds one stub. */
    private static final byte PAYLOAD_TAG = 1;

    private static final int MAX_VALUE_BYTES = 16 * 1024;

    /** Returns whether offices receive a stub instead of the row {@code image}. */
    public static boolean needsStub(Table table, byte[] image) {
        return image.length > ChunkCodec.MAX_ROW_BYTES || UnreadableRows.isMarked(table, image);
    }

    /** Returns a chunk with the stub of the row {@code image}. */
    public static Message.Chunk encodeChunk(Schema schema, int tableIndex, Operation operation, byte[] image) {
        Table table = schema.getTable(tableIndex);
        Row row = new RowReader(table.columns()).wrap(image);
        RowWriter values = new RowWriter(row.getColumnCount());
        for (int column = 0; column < row.getColumnCount(); column++) {
            if (row.isLong(column)
                    || row.getLength(column) <= MAX_VALUE_BYTES
                    || table.keyColumns().contains(column)) {
                values.addValue(row, column);
            } else {
                values.addNull();
            }
        }
        byte[] stubImage = new RowStub(UnreadableRows.isMarked(table, image) ? 0 : image.length, row.computeHash())
                .encodeImage(values.finishRow());
        ByteWriter payload = new ByteWriter();
        payload.writeByte(PAYLOAD_TAG);
        payload.writeRaw(stubImage, 0, stubImage.length);
        return new Message.Chunk(tableIndex, operation, null, 1, payload.toByteArray());
    }

    /** Returns the image of the stub in {@code chunk}, or null if {@link ChunkCodec} has encoded the chunk. */
    public static byte @Nullable [] findImage(Message.Chunk chunk) {
        byte[] payload = chunk.payload();
        return payload.length > 0 && payload[0] == PAYLOAD_TAG ? Arrays.copyOfRange(payload, 1, payload.length) : null;
    }

    /** Returns the stub that {@code row} has wrapped, or null if that is a whole row. */
    public static @Nullable RowStub findStub(RowReader row) {
        if (!row.hasTrailingBytes()) {
            return null;
        }
        ByteReader input = new ByteReader(row.getArray());
        input.skip(row.getArray().length - 2 * Long.BYTES);
        return new RowStub(input.readFixedLong(), input.readFixedLong());
    }

    /** Returns the image of this stub, whose small values are the row {@code values}. */
    public byte[] encodeImage(byte[] values) {
        ByteWriter image = new ByteWriter();
        image.writeRaw(values, 0, values.length);
        image.writeFixedLong(byteCount);
        image.writeFixedLong(rowHash);
        return image.toByteArray();
    }

    public String formatReason() {
        if (byteCount == 0) {
            return "the expression of a virtual column fails for this row, or it has text with no UTF-8 form; select the row at"
                    + " the source, with client_encoding UTF8, to see the error, then correct it, or exclude the column";
        }
        return "the row has " + byteCount + " bytes, and the limit is " + ChunkCodec.MAX_ROW_BYTES
                + "; shorten or delete it at the source, or exclude its largest column";
    }

    /** Returns a view of this stub's {@code values} that has the hash of the whole row. */
    public Row wrapValues(Row values) {
        return new HashedRow(values, rowHash);
    }

    private record HashedRow(Row values, long hash) implements Row {
        @Override
        public long computeHash() {
            return hash;
        }

        @Override
        public int getColumnCount() {
            return values.getColumnCount();
        }

        @Override
        public ValueKind getKind(int column) {
            return values.getKind(column);
        }

        @Override
        public boolean isLong(int column) {
            return values.isLong(column);
        }

        @Override
        public boolean isNull(int column) {
            return values.isNull(column);
        }

        @Override
        public long getLong(int column) {
            return values.getLong(column);
        }

        @Override
        public byte[] getArray() {
            return values.getArray();
        }

        @Override
        public int getOffset(int column) {
            return values.getOffset(column);
        }

        @Override
        public int getLength(int column) {
            return values.getLength(column);
        }
    }
}
