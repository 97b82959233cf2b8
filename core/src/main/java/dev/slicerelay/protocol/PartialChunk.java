package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.Message.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A chunk of updates that omits large unchanged values. The office completes it from its own rows before it spools it, so
 * every way of applying a delivery sees whole rows. A hash shows whether it has the omitted values (journal/unchanged-values.md).
 *
 * <p>The payload is a tag, a list of {@link Omission}s, and a payload of {@link ChunkCodec} with NULL for each omitted value.
 */
public final class PartialChunk {
    /** No compressed payload has this decoded size. */
    private static final byte PAYLOAD_TAG = 2;

    /** A shorter value costs less to send than to look up. */
    private static final int MIN_OMITTED_BYTES = 2048;

    /** The office holds several copies of a row while it completes it. */
    private static final int MAX_ROW_BYTES = ChunkCodec.MAX_ROW_BYTES / 4;

    private final Schema schema;
    private final Table table;
    private final Chunk chunk;
    private final List<Omission> omissions;
    private final List<byte[]> images = new ArrayList<>();
    private final BitSet completedOmissions = new BitSet();

    /** The omitted {@code columns} of the row at {@code rowIndex}, and the hash of its whole image. */
    private record Omission(int rowIndex, BitSet columns, long imageHash) {}

    /** Decodes a chunk that {@link #isPartial}, or throws {@link MalformedDataException}. */
    public PartialChunk(Schema schema, Chunk chunk) {
        this.schema = schema;
        this.chunk = chunk;
        ByteReader input = new ByteReader(chunk.payload());
        input.skip(1);
        omissions = input.readList(() -> new Omission(
                input.readInt(ChunkCodec.MAX_ROW_COUNT), BitSet.valueOf(input.readBytes()), input.readFixedLong()));
        if (chunk.operation() != Operation.UPDATE
                || omissions.stream().anyMatch(omission -> omission.rowIndex() >= chunk.rowCount())) {
            throw new MalformedDataException("a chunk omits a value of a row that it does not update");
        }
        RowBlock rows = ChunkCodec.decodeChunk(schema, replacePayload(chunk, input.readBytes()));
        for (int index = 0; index < rows.getRowCount(); index++) {
            images.add(RowWriter.encodeRow(rows.moveTo(index)));
        }
        table = schema.getTable(chunk.table());
    }

    public static boolean isPartial(Chunk chunk) {
        return chunk.payload().length > 0 && chunk.payload()[0] == PAYLOAD_TAG;
    }

    /** Returns the keys of the rows that omit values. */
    public List<byte[]> listKeys() {
        return omissions.stream()
                .map(omission -> RowWriter.extractKey(table, images.get(omission.rowIndex())))
                .toList();
    }

    /** Completes the row at {@code keyIndex} of {@link #listKeys}, if {@code previousImage} has its omitted values. */
    public void completeRow(byte[] previousImage, int keyIndex) {
        Omission omission = omissions.get(keyIndex);
        Row previous = new RowReader(table.columns()).wrap(previousImage);
        Row partial = new RowReader(table.columns()).wrap(images.get(omission.rowIndex()));
        RowWriter writer = new RowWriter(partial.getColumnCount());
        for (int column = 0; column < partial.getColumnCount(); column++) {
            writer.addValue(omission.columns().get(column) ? previous : partial, column);
        }
        byte[] image = writer.finishRow();
        if (Hashing.hashBytes(image) == omission.imageHash()) {
            images.set(omission.rowIndex(), image);
            completedOmissions.set(keyIndex);
        }
    }

    /** Returns the chunk with whole rows, or nothing if some row has not been completed. */
    public Optional<Chunk> encodeWholeChunk() {
        return completedOmissions.cardinality() < omissions.size()
                ? Optional.empty()
                : Optional.of(ChunkCodec.encodeChunk(
                        schema, chunk.table(), Operation.UPDATE, chunk.changedColumns(), images));
    }

    private static Chunk replacePayload(Chunk chunk, byte[] payload) {
        return new Chunk(chunk.table(), chunk.operation(), chunk.changedColumns(), chunk.rowCount(), payload);
    }

    /** Encodes the updates of one chunk. */
    public static final class Encoder {
        private final Schema schema;
        private final int tableIndex;
        private final Table table;
        private final List<byte[]> images = new ArrayList<>();
        private final List<Omission> omissions = new ArrayList<>();

        public Encoder(Schema schema, int tableIndex) {
            this.schema = schema;
            this.tableIndex = tableIndex;
            table = schema.getTable(tableIndex);
        }

        /** Adds a row, which stays whole if {@code oldImage}, the version that the office has, is null. */
        public void addRow(byte[] image, byte @Nullable [] oldImage) {
            if (oldImage == null
                    || image.length < MIN_OMITTED_BYTES
                    || image.length > MAX_ROW_BYTES
                    || RowStub.needsStub(table, oldImage)) {
                images.add(image);
                return;
            }
            Row oldRow = new RowReader(table.columns()).wrap(oldImage);
            Row row = new RowReader(table.columns()).wrap(image);
            RowWriter writer = new RowWriter(row.getColumnCount());
            BitSet columns = new BitSet();
            for (int column = 0; column < row.getColumnCount(); column++) {
                if (isOmittable(row, column) && row.hasEqualValue(oldRow, column)) {
                    columns.set(column);
                    writer.addNull();
                } else {
                    writer.addValue(row, column);
                }
            }
            if (!columns.isEmpty()) {
                omissions.add(new Omission(images.size(), columns, Hashing.hashBytes(image)));
            }
            images.add(writer.finishRow());
        }

        /** Returns a chunk that is partial only if it omits a value. */
        public Chunk encodeChunk(@Nullable BitSet changedColumns) {
            Chunk chunk = ChunkCodec.encodeChunk(schema, tableIndex, Operation.UPDATE, changedColumns, images);
            if (omissions.isEmpty()) {
                return chunk;
            }
            ByteWriter output = new ByteWriter();
            output.writeByte(PAYLOAD_TAG);
            output.writeList(omissions, omission -> {
                output.writeVarint(omission.rowIndex());
                output.writeBytes(omission.columns().toByteArray());
                output.writeFixedLong(omission.imageHash());
            });
            output.writeBytes(chunk.payload());
            return replacePayload(chunk, output.toByteArray());
        }

        private boolean isOmittable(Row row, int column) {
            return (row.getKind(column) == ValueKind.TEXT || row.getKind(column) == ValueKind.BYTES)
                    && !row.isNull(column)
                    && row.getLength(column) >= MIN_OMITTED_BYTES
                    && !table.keyColumns().contains(column);
        }
    }
}
