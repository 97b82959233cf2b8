package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message.Ack;
import dev.slicerelay.protocol.Message.AdminRequest;
import dev.slicerelay.protocol.Message.AdminResponse;
import dev.slicerelay.protocol.Message.Begin;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Message.ChunkContinuation;
import dev.slicerelay.protocol.Message.ChunkPrefix;
import dev.slicerelay.protocol.Message.Commit;
import dev.slicerelay.protocol.Message.ComparedKeys;
import dev.slicerelay.protocol.Message.ComparisonPage;
import dev.slicerelay.protocol.Message.ComparisonRequest;
import dev.slicerelay.protocol.Message.EndComparison;
import dev.slicerelay.protocol.Message.ExceptionPage;
import dev.slicerelay.protocol.Message.FreshnessCheck;
import dev.slicerelay.protocol.Message.Heartbeat;
import dev.slicerelay.protocol.Message.Hello;
import dev.slicerelay.protocol.Message.NewSchema;
import dev.slicerelay.protocol.Message.NewToken;
import dev.slicerelay.protocol.Message.Probe;
import dev.slicerelay.protocol.Message.Rejection;
import dev.slicerelay.protocol.Message.RemovalLimits;
import dev.slicerelay.protocol.Message.RemovalRefused;
import dev.slicerelay.protocol.Message.RetryParked;
import dev.slicerelay.protocol.Message.Status;
import dev.slicerelay.protocol.Message.Welcome;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Converts messages to and from frame bodies. A frame is a 4-byte big-endian length followed by the body. */
public final class MessageCodec {
    /** The largest body that a relay accepts as the first frame of a connection. */
    public static final int MAX_OPENING_FRAME_BYTES = 16 * 1024;

    /** The largest body that a relay accepts from an authenticated office. */
    public static final int MAX_OFFICE_FRAME_BYTES = 1024 * 1024;

    /** The largest body that an office accepts from a relay. */
    static final int MAX_RELAY_FRAME_BYTES = ChunkCodec.MAX_DECODED_BYTES + 1024 * 1024;

    static final int CHUNK_TYPE = 9;

    private MessageCodec() {}

    public static byte[] encodeMessage(Message message) {
        ByteWriter output = new ByteWriter(message instanceof Chunk chunk ? chunk.payload().length + 48 : 64);
        switch (message) {
            case Hello m -> writeHello(output, m);
            case Probe m -> writeFields(output, 2, Message.VERSION, m.minReadyMillis(), m.minAcceptedMicros());
            case AdminRequest m -> writeFields(output, 3, Message.VERSION, m.secret(), m.json());
            case AdminResponse m -> writeFields(output, 4, m.json(), m.last());
            case Welcome m ->
                writeFields(
                        output,
                        5,
                        Optional.ofNullable(m.schema()).map(SchemaCodec::encodeSchema),
                        m.acceptedMicros(),
                        m.relayId());
            case Rejection m -> writeFields(output, 6, m.reason(), m.detail());
            case Heartbeat m -> writeFields(output, 7, m.ready());
            case Begin m -> writeFields(output, 8, m.from(), m.transferId(), m.firstChunkIndex(), m.expectedRowCount());
            case Chunk m -> {
                writeChunkHeader(output, m);
                output.writeRaw(m.payload(), 0, m.payload().length);
            }
            case ChunkPrefix m -> writeFields(output, 21, m.frameLength(), m.byteCount(), m.digest());
            case ChunkContinuation _ -> writeFields(output, 22);
            case Commit m -> writeFields(output, 10, m.to(), m.officeAbsent());
            case Ack m -> writeFields(output, 11, m.report());
            case Status m -> writeFields(output, 12, m.report());
            case ExceptionPage m -> writeFields(output, 13, m.first(), m.last(), m.entries());
            case RetryParked _ -> writeFields(output, 14);
            case NewToken m -> writeFields(output, 15, m.token());
            case ComparisonRequest m ->
                writeFields(
                        output,
                        16,
                        m.comparisonId(),
                        m.query().scopes(),
                        m.query().expectsDifferences());
            case ComparisonPage m -> writeFields(output, 17, m.comparisonId(), m.data(), m.last());
            case EndComparison m -> writeFields(output, 18, m.comparisonId());
            case ComparedKeys m -> writeFields(output, 23, m.comparisons());
            case RemovalLimits m -> writeFields(output, 24, m.limits());
            case RemovalRefused m -> writeFields(output, 25, m.table(), m.removedCount(), m.rowCount());
            case FreshnessCheck m -> writeFields(output, 20, m.sentMillis());
            case NewSchema m -> writeFields(output, 19, SchemaCodec.encodeSchema(m.schema()));
        }
        return output.toByteArray();
    }

    /** Returns the consecutive parts of a frame. A chunk's payload is not copied, since many connections share it. */
    public static List<byte[]> encodeFrame(Message message) {
        if (message instanceof Chunk chunk) {
            ByteWriter header = new ByteWriter();
            writeChunkHeader(header, chunk);
            return List.of(prependLength(header.toByteArray(), chunk.payload().length), chunk.payload());
        }
        return List.of(prependLength(encodeMessage(message), 0));
    }

    /** Returns the body length that a frame declares, or throws {@link MalformedDataException}. */
    public static int checkFrameLength(int length, int maximum) {
        if (length < 1 || length > maximum) {
            throw new MalformedDataException(
                    "frame length " + Integer.toUnsignedString(length) + " is outside 1.." + maximum);
        }
        return length;
    }

    /** Decodes a frame body, or throws {@link MalformedDataException}. */
    public static Message decodeMessage(byte[] body) {
        ByteReader input = new ByteReader(body);
        int type = input.readByte();
        if (type >= 1 && type <= 3) {
            long version = input.readVarint();
            if (version != Message.VERSION) {
                return readOtherVersion(type, version, input);
            }
        }
        Message message = readMessage(type, input);
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a message of type " + type);
        }
        return message;
    }

    private static Message readMessage(int type, ByteReader input) {
        return switch (type) {
            case 1 ->
                new Hello(
                        input.readString(),
                        input.readBytes(),
                        readReport(input),
                        input.readVarint(),
                        input.readVarint(),
                        readCount(input),
                        input.readVarint(),
                        input.readEnum(Hello.Availability.values()),
                        input.readVarint(),
                        input.readVarint(),
                        input.hasRemaining() && input.readBoolean());
            case 2 -> new Probe(readCount(input), input.readVarint());
            case 3 -> new AdminRequest(input.readBytes(), input.readString());
            case 4 -> new AdminResponse(input.readString(), input.readBoolean());
            case 5 ->
                new Welcome(
                        input.readBoolean() ? SchemaCodec.decodeSchema(input.readBytes()) : null,
                        input.readVarint(),
                        input.readVarint());
            case 6 -> new Rejection(input.readEnum(Rejection.Reason.values()), input.readString());
            case 7 -> new Heartbeat(input.readBoolean());
            case 8 -> new Begin(readPosition(input), input.readVarint(), readCount(input), input.readVarint());
            case CHUNK_TYPE ->
                new Chunk(
                        readCount(input),
                        input.readEnum(Operation.values()),
                        input.readBoolean() ? BitSet.valueOf(input.readBytes()) : null,
                        input.readInt(ChunkCodec.MAX_ROW_COUNT),
                        input.readBytes());
            case 10 -> new Commit(readPosition(input), input.readBoolean());
            case 11 -> new Ack(readReport(input));
            case 12 -> new Status(readReport(input));
            case 13 ->
                new ExceptionPage(input.readBoolean(), input.readBoolean(), input.readList(() -> readEntry(input)));
            case 14 -> new RetryParked();
            case 15 -> new NewToken(input.readString());
            case 16 ->
                new ComparisonRequest(
                        input.readVarint(),
                        new ComparisonQuery(input.readList(() -> readScope(input)), input.readBoolean()));
            case 17 -> new ComparisonPage(input.readVarint(), input.readBytes(), input.readBoolean());
            case 18 -> new EndComparison(input.readVarint());
            case 19 -> new NewSchema(SchemaCodec.decodeSchema(input.readBytes()));
            case 20 -> new FreshnessCheck(input.readVarint());
            case 21 -> new ChunkPrefix(readCount(input), readCount(input), input.readString());
            case 22 -> new ChunkContinuation();
            case 23 -> new ComparedKeys(KeyComparisons.readEntries(input));
            case 24 -> new RemovalLimits(input.readList(() -> readLimit(input)));
            case 25 -> new RemovalRefused(readCount(input), input.readVarint(), input.readVarint());
            default -> throw new MalformedDataException("unknown message type " + type);
        };
    }

    private static TableLimit readLimit(ByteReader input) {
        return new TableLimit(readCount(input), Double.longBitsToDouble(input.readVarint()));
    }

    private static byte[] prependLength(byte[] bytes, int followingLength) {
        return ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(bytes.length + followingLength)
                .put(bytes)
                .array();
    }

    private static void writeHello(ByteWriter output, Hello hello) {
        writeFields(
                output,
                1,
                Message.VERSION,
                hello.officeId(),
                hello.secret(),
                hello.report(),
                hello.schemaHash(),
                hello.transferId(),
                hello.spooledChunkCount(),
                hello.processId(),
                hello.availability(),
                hello.acceptedMicros(),
                hello.relayId());
        if (hello.acceptsComparedKeys()) {
            output.writeBoolean(true);
        }
    }

    private static void writeChunkHeader(ByteWriter output, Chunk chunk) {
        Optional<byte[]> changedColumns =
                Optional.ofNullable(chunk.changedColumns()).map(BitSet::toByteArray);
        writeFields(
                output,
                CHUNK_TYPE,
                chunk.table(),
                chunk.operation(),
                changedColumns,
                chunk.rowCount(),
                chunk.payload().length);
    }

    private static void writeFields(ByteWriter output, Object... fields) {
        for (Object field : fields) {
            switch (field) {
                case Number value -> output.writeVarint(value.longValue());
                case Boolean value -> output.writeBoolean(value);
                case byte[] value -> output.writeBytes(value);
                case Enum<?> value -> output.writeVarint(value.ordinal());
                case String value -> output.writeString(value);
                case Optional<?> value -> {
                    output.writeBoolean(value.isPresent());
                    value.ifPresent(present -> writeFields(output, present));
                }
                case List<?> value -> output.writeList(value, element -> writeFields(output, element));
                case Position value -> writeFields(output, value.epoch(), value.horizon(), value.createdMicros());
                case OfficeReport value ->
                    writeFields(
                            output,
                            value.position(),
                            value.rowCount(),
                            value.parkedCount(),
                            value.heldCount(),
                            value.retainedCount(),
                            value.stubTableIds(),
                            value.auditRequested(),
                            value.error(),
                            value.warnings());
                case KeyComparisons value -> value.writeEntries(output);
                case TableLimit value ->
                    writeFields(output, value.table(), Double.doubleToRawLongBits(value.maxPercent()));
                case Warning value -> writeFields(output, value.kind(), value.text());
                case ExceptionEntry value ->
                    writeFields(
                            output,
                            value.table(),
                            value.key(),
                            value.state(),
                            value.reason(),
                            value.blocker(),
                            value.effect());
                case ComparisonQuery.Scope value ->
                    writeFields(
                            output,
                            value.table(),
                            value.depth(),
                            Arrays.stream(value.buckets()).boxed().toList(),
                            value.splitBits() + 1);
                default -> throw new IllegalArgumentException("no encoding for " + field.getClass());
            }
        }
    }

    /** Every version's Hello starts with the office id and the secret, so an outdated office can be authenticated. */
    private static Hello readOtherVersion(int type, long version, ByteReader input) {
        String error = "protocol version " + version + " is not supported, expected " + Message.VERSION;
        if (type != 1 || version > Message.VERSION) {
            throw new MalformedDataException(error);
        }
        return Hello.ofUnavailable(
                input.readString(),
                input.readBytes(),
                Hello.Availability.NEEDS_UPGRADE,
                error + "; upgrade slicerelay at this office, which keeps its rows until then");
    }

    private static int readCount(ByteReader input) {
        return input.readInt(Integer.MAX_VALUE);
    }

    private static Position readPosition(ByteReader input) {
        return new Position(input.readVarint(), input.readVarint(), input.readVarint());
    }

    private static OfficeReport readReport(ByteReader input) {
        return new OfficeReport(
                readPosition(input),
                input.readVarint(),
                input.readVarint(),
                input.readVarint(),
                input.readVarint(),
                input.readList(input::readVarint),
                input.readBoolean(),
                input.readString(),
                input.readList(() -> new Warning(input.readEnum(Warning.Kind.values()), input.readString())));
    }

    private static ExceptionEntry readEntry(ByteReader input) {
        return new ExceptionEntry(
                input.readString(),
                input.readList(input::readString),
                input.readEnum(ExceptionEntry.State.values()),
                input.readString(),
                input.readString(),
                input.readEnum(ExceptionEntry.Effect.values()));
    }

    private static ComparisonQuery.Scope readScope(ByteReader input) {
        return new ComparisonQuery.Scope(
                readCount(input),
                input.readInt(ComparisonQuery.MAX_DEPTH),
                input.readList(() -> readCount(input)).stream()
                        .mapToInt(Integer::intValue)
                        .toArray(),
                input.readInt(ComparisonQuery.MAX_DEPTH) - 1);
    }
}
