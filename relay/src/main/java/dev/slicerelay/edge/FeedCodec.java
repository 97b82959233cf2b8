package dev.slicerelay.edge;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.History;
import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.edge.FeedRecord.Begin;
import dev.slicerelay.edge.FeedRecord.Commit;
import dev.slicerelay.edge.FeedRecord.Confirmation;
import dev.slicerelay.edge.FeedRecord.EmptyBatches;
import dev.slicerelay.edge.FeedRecord.KeyChanges;
import dev.slicerelay.edge.FeedRecord.Policy;
import dev.slicerelay.edge.FeedRecord.RowKind;
import dev.slicerelay.edge.FeedRecord.Rows;
import dev.slicerelay.keys.KeyChange;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.store.sets.SlotEdits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The binary form of each {@link FeedRecord}. Any other input fails with {@link MalformedDataException}. */
final class FeedCodec {
    /** An image above this size must be alone in its record, and is not compressed. */
    static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int BEGIN = 1;
    private static final int ROWS = 2;
    private static final int KEY_CHANGES = 3;
    private static final int COMMIT = 4;
    private static final int POLICY = 5;
    private static final int CONFIRMATION = 6;
    private static final int EMPTY_BATCHES = 7;

    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private FeedCodec() {}

    /** {@code schema} is that of the update. */
    static byte[] encodeRecord(FeedRecord record, Schema schema) {
        ByteWriter output = new ByteWriter();
        switch (record) {
            case Begin begin -> {
                output.writeByte(BEGIN);
                writePosition(begin.from(), output);
                writeOptional(begin.schema(), output, value -> output.writeBytes(SchemaCodec.encodeSchema(value)));
                output.writeBytes(begin.replacedTables().toByteArray());
            }
            case Rows rows -> {
                return encodeRows(
                        rows.table(),
                        rows.kind(),
                        encodeValues(schema, rows.table(), rows.kind(), rows.values()),
                        rows.edits(),
                        rows.editNumbers());
            }
            case KeyChanges keys -> {
                output.writeByte(KEY_CHANGES);
                output.writeList(keys.changes(), change -> KeyChange.writeChange(change, output));
            }
            case Commit commit -> {
                output.writeByte(COMMIT);
                writePosition(commit.position(), output);
                writeOptional(commit.offices(), output, offices -> offices.writeTo(output));
                writeOptional(commit.policy(), output, policy -> writeJson(policy, output));
            }
            case EmptyBatches batches -> writeEmptyBatches(batches, output);
            case Policy policy -> {
                output.writeByte(POLICY);
                writeJson(policy.policy(), output);
                output.writeBoolean(policy.onlyAddsPauses());
            }
            case Confirmation confirmation -> {
                output.writeByte(CONFIRMATION);
                output.writeSigned(confirmation.pollNanos());
                writeOptional(confirmation.history(), output, history -> writeJson(history, output));
            }
        }
        return output.toByteArray();
    }

    /** {@code schema} supplies that of the update, and is used only for rows. */
    static FeedRecord decodeRecord(byte[] bytes, Supplier<Schema> schema) {
        ByteReader input = new ByteReader(bytes);
        int type = input.readByte();
        FeedRecord record = switch (type) {
            case BEGIN ->
                new Begin(
                        readPosition(input),
                        input.readBoolean() ? SchemaCodec.decodeSchema(input.readBytes()) : null,
                        BitSet.valueOf(input.readBytes()));
            case ROWS -> readRows(input, schema.get());
            case KEY_CHANGES -> new KeyChanges(input.readList(() -> KeyChange.readChange(input)));
            case COMMIT ->
                new Commit(
                        readPosition(input),
                        input.readBoolean() ? AssignedOffices.readFrom(input) : null,
                        input.readBoolean() ? readJson(input, DeliveryPolicy.class) : null);
            case EMPTY_BATCHES -> readEmptyBatches(input);
            case POLICY -> new Policy(readJson(input, DeliveryPolicy.class), input.readBoolean());
            case CONFIRMATION ->
                new Confirmation(input.readSigned(), input.readBoolean() ? readJson(input, History.class) : null);
            default -> throw new MalformedDataException("unknown feed record type " + type);
        };
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a feed record of type " + type);
        }
        return record;
    }

    /** Each position is written as its difference from the previous one. */
    private static void writeEmptyBatches(EmptyBatches batches, ByteWriter output) {
        output.writeByte(EMPTY_BATCHES);
        output.writeVarint(batches.positions().size());
        Position previous = Position.NONE;
        for (Position position : batches.positions()) {
            output.writeSigned(position.epoch() - previous.epoch());
            output.writeSigned(position.horizon() - previous.horizon());
            output.writeSigned(position.createdMicros() - previous.createdMicros());
            previous = position;
        }
    }

    private static EmptyBatches readEmptyBatches(ByteReader input) {
        List<Position> positions = new ArrayList<>();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            Position previous = positions.isEmpty() ? Position.NONE : positions.getLast();
            positions.add(new Position(
                    previous.epoch() + input.readSigned(),
                    previous.horizon() + input.readSigned(),
                    previous.createdMicros() + input.readSigned()));
        }
        return new EmptyBatches(positions);
    }

    static byte[] encodeValues(Schema schema, int table, RowKind kind, List<byte[]> values) {
        return values.size() == 1
                ? values.getFirst()
                : ChunkCodec.encodeChunk(schema, table, toOperation(kind), null, values)
                        .payload();
    }

    /** Encodes a {@link Rows}. {@code values} is the image or key of a single row, and otherwise the payload of a chunk. */
    static byte[] encodeRows(int table, RowKind kind, byte[] values, SlotEdits edits, int[] editNumbers) {
        ByteWriter output = new ByteWriter();
        output.writeByte(ROWS);
        output.writeVarint(table);
        output.writeVarint(kind.ordinal());
        output.writeVarint(editNumbers.length);
        output.writeBytes(values);
        EditCodec.writeEdits(edits, editNumbers, output);
        return output.toByteArray();
    }

    /** Returns whether {@code record} is a {@link Rows} of the kind {@link RowKind#LOAD}, without decoding its rows. */
    static boolean isLoad(byte[] record) {
        ByteReader input = new ByteReader(record);
        return input.readByte() == ROWS && input.readVarint() >= 0 && input.readEnum(RowKind.values()) == RowKind.LOAD;
    }

    private static Rows readRows(ByteReader input, Schema schema) {
        int table = input.readInt(schema.tables().size() - 1);
        RowKind kind = input.readEnum(RowKind.values());
        int rowCount = input.readInt(ChunkCodec.MAX_ROW_COUNT);
        byte[] payload = input.readBytes();
        List<byte[]> values = new ArrayList<>(rowCount);
        if (rowCount == 1) {
            values.add(payload);
        } else {
            RowBlock block = ChunkCodec.decodeChunk(
                    schema, new Message.Chunk(table, toOperation(kind), null, rowCount, payload));
            RowWriter writer = new RowWriter(block.getColumnCount());
            for (int index = 0; index < rowCount; index++) {
                Row row = block.moveTo(index);
                for (int column = 0; column < row.getColumnCount(); column++) {
                    writer.addValue(row, column);
                }
                values.add(writer.finishRow());
            }
        }
        int[] editNumbers = new int[rowCount];
        return new Rows(table, kind, values, EditCodec.readEdits(input, editNumbers), editNumbers);
    }

    static Operation toOperation(RowKind kind) {
        return kind == RowKind.KEY ? Operation.DELETE : Operation.INSERT;
    }

    static void writePosition(Position position, ByteWriter output) {
        output.writeVarint(position.epoch());
        output.writeVarint(position.horizon());
        output.writeVarint(position.createdMicros());
    }

    static Position readPosition(ByteReader input) {
        return new Position(input.readVarint(), input.readVarint(), input.readVarint());
    }

    private static <T> void writeOptional(@Nullable T value, ByteWriter output, Consumer<T> writer) {
        output.writeBoolean(value != null);
        if (value != null) {
            writer.accept(value);
        }
    }

    private static void writeJson(Object value, ByteWriter output) {
        output.writeString(MAPPER.valueToTree(value).toString());
    }

    private static <T> T readJson(ByteReader input, Class<T> type) {
        try {
            return Optional.ofNullable(MAPPER.readValue(input.readString(), type))
                    .orElseThrow(() -> new MalformedDataException("a feed record has no " + type.getSimpleName()));
        } catch (JsonProcessingException e) {
            throw new MalformedDataException("a feed record has a malformed " + type.getSimpleName(), e);
        }
    }
}
