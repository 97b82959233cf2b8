package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.Warning;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Round trips of random values, and mutated encodings that must decode or fail with {@link MalformedDataException}. */
class CodecTest {
    private static final int MUTATION_COUNT = 200;

    static IntStream listSeeds() {
        return IntStream.range(0, 40);
    }

    @Test
    void generatesEveryMessageType() {
        assertThat(generateMessages(new Random(0)).stream().<Class<?>>map(Message::getClass))
                .hasSameElementsAs(listRecordClasses(Message.class).toList());
    }

    private static Stream<Class<?>> listRecordClasses(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(CodecTest::listRecordClasses);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decodesMessages(int seed) {
        Random random = new Random(seed);
        for (Message message : generateMessages(random)) {
            byte[] body = MessageCodec.encodeMessage(message);
            assertThat(MessageCodec.decodeMessage(body))
                    .hasSameClassAs(message)
                    .usingRecursiveComparison()
                    .withEqualsForType(BitSet::equals, BitSet.class)
                    .isEqualTo(message);
            ByteArrayOutputStream frame = new ByteArrayOutputStream();
            MessageCodec.encodeFrame(message).forEach(frame::writeBytes);
            assertThat(frame.toByteArray())
                    .isEqualTo(ByteBuffer.allocate(4 + body.length)
                            .putInt(body.length)
                            .put(body)
                            .array());
            fuzzDecoder(random, body, MessageCodec::decodeMessage);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decodesSchemas(int seed) {
        Random random = new Random(seed);
        Schema schema = generateSchema(random);
        byte[] bytes = SchemaCodec.encodeSchema(schema);
        assertThat(SchemaCodec.decodeSchema(bytes)).isEqualTo(schema);
        assertThatThrownBy(() -> SchemaCodec.decodeSchema(Arrays.copyOf(bytes, bytes.length + 1)))
                .isInstanceOf(MalformedDataException.class);
        fuzzDecoder(random, bytes, SchemaCodec::decodeSchema);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decodesChunks(int seed) {
        Random random = new Random(seed);
        Schema schema = generateSchema(random);
        Operation operation = Operation.values()[seed % Operation.values().length];
        List<Column> columns = ChunkCodec.getChunkColumns(schema.getTable(0), operation);
        int rowCount = List.of(0, 1, 9, 300, ChunkCodec.MAX_ROW_COUNT).get(seed % 5);
        List<byte[]> images = IntStream.range(0, rowCount)
                .mapToObj(row -> generateImage(random, columns, row))
                .toList();
        Message.Chunk chunk = ChunkCodec.encodeChunk(schema, 0, operation, null, images);
        assertThat(decodeImages(schema, chunk)).isEqualTo(images.toArray(byte[][]::new));
        fuzzDecoder(
                random,
                chunk.payload(),
                payload -> decodeImages(schema, new Message.Chunk(0, operation, null, rowCount, payload)));
    }

    private static byte[][] decodeImages(Schema schema, Message.Chunk chunk) {
        RowBlock block = ChunkCodec.decodeChunk(schema, chunk);
        return IntStream.range(0, block.getRowCount())
                .mapToObj(row -> RowWriter.encodeRow(block.moveTo(row)))
                .toArray(byte[][]::new);
    }

    static void fuzzDecoder(Random random, byte[] valid, Consumer<byte[]> decoder) {
        for (int iteration = 0; iteration < MUTATION_COUNT; iteration++) {
            byte[] input = mutateBytes(random, valid);
            Throwable failure = catchThrowable(() -> decoder.accept(input));
            if (failure != null) {
                assertThat(failure).as("mutation %d", iteration).isInstanceOf(MalformedDataException.class);
            }
        }
    }

    private static byte[] mutateBytes(Random random, byte[] valid) {
        byte[] bytes = valid.clone();
        int offset = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(16, bytes.length));
        switch (random.nextInt(5)) {
            case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 4));
            case 1 -> bytes = generateBytes(random);
            case 2 -> bytes[offset] ^= (byte) (1 << random.nextInt(8));
            case 3 -> bytes[offset] = (byte) random.nextInt();
            default -> Arrays.fill(bytes, offset, Math.min(bytes.length, offset + random.nextInt(12)), (byte) -1);
        }
        return bytes;
    }

    @Test
    void decodesComparedKeys() {
        Message message = new Message.ComparedKeys(new KeyComparisons(
                List.of(new KeyComparisons.Entry(1L << 40, 1, 7, true), new KeyComparisons.Entry(2, 3, 4, false))));
        assertThat(MessageCodec.decodeMessage(MessageCodec.encodeMessage(message)))
                .isEqualTo(message);
    }

    static List<Message> generateMessages(Random random) {
        return Stream.of(
                        generateAccessMessages(random),
                        generateConnectionMessages(random),
                        generateDeliveryMessages(random),
                        generateReportMessages(random))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Message> generateAccessMessages(Random random) {
        byte[] bytes = Long.toString(random.nextLong()).getBytes(UTF_8);
        return List.of(
                new AccessMessage.Proof(
                        new TokenClaim(Token.Kind.REGION_EDGE, "Süd", random.nextLong(), true, "key", bytes), bytes),
                new AccessMessage.Permit("region", random.nextLong(), List.of("a", "b"), bytes),
                new AccessMessage.ReplacementToken(bytes),
                new AccessMessage.TokenRefusal(bytes),
                new AccessMessage.EdgeHello("edge:7400", Peer.LOCAL),
                new AccessMessage.Call(random.nextLong(), "{}"),
                new AccessMessage.Answer(random.nextLong(), random.nextBoolean(), "[]"));
    }

    private static List<Message> generateConnectionMessages(Random random) {
        return List.of(
                new Message.Hello(
                        "Zürich 1",
                        generateBytes(random),
                        generateReport(random),
                        generateLong(random),
                        generateLong(random),
                        7,
                        generateLong(random),
                        Message.Hello.Availability.DATABASE_UNAVAILABLE,
                        generateLong(random),
                        generateLong(random),
                        Peer.LOCAL,
                        random.nextBoolean() ? generateProgress(random) : null),
                new Message.Probe(random.nextInt(60_000), random.nextLong(Long.MAX_VALUE)),
                new Message.AdminRequest(generateBytes(random), "{}"),
                new Message.AdminResponse("[1]", random.nextBoolean()),
                new Message.Welcome(null),
                new Message.Welcome(
                        generateSchema(random), random.nextLong(Long.MAX_VALUE), generateLong(random), Peer.LOCAL),
                new Message.Rejection(Message.Rejection.Reason.FOREIGN_HISTORY, "detail"),
                new Message.Heartbeat(random.nextBoolean()),
                new Message.Ping(),
                new FeedMessage.Subscribe(new byte[] {(byte) random.nextInt()}, random.nextLong(), random.nextLong()),
                new FeedMessage.StreamStart(random.nextLong()),
                new FeedMessage.Data(new byte[] {(byte) random.nextInt()}, random.nextBoolean()),
                new FeedMessage.Poll(random.nextLong(), random.nextLong()),
                new Message.NewToken("token"));
    }

    private static List<Message> generateDeliveryMessages(Random random) {
        Position position = generatePosition(random);
        return List.of(
                new Message.NewSchema(generateSchema(random)),
                new Message.FreshnessCheck(generateLong(random)),
                new Message.Begin(position, generateLong(random), Integer.MAX_VALUE, generateLong(random)),
                new Message.Chunk(3, Operation.UPDATE, BitSet.valueOf(generateBytes(random)), 5, generateBytes(random)),
                new Message.Chunk(0, Operation.DELETE, null, 0, new byte[0]),
                new Message.ChunkPrefix(Integer.MAX_VALUE, random.nextInt(Integer.MAX_VALUE), "digest"),
                new Message.ChunkContinuation(),
                generateProgress(random),
                new Message.ProgressContinuation(),
                new Message.ComparedKeys(KeyComparisons.NONE),
                new Message.KeyOrigins(
                        random.nextInt(1000),
                        random.nextLong(),
                        random.nextBoolean(),
                        List.of(
                                KeyOrigin.forKnownRow(new byte[] {1, 2}, new byte[] {3}),
                                KeyOrigin.forNewRow(new byte[] {4}),
                                KeyOrigin.forUnknownRow(new byte[] {5}))),
                new Message.DeclaredKey(
                        random.nextInt(1000), new KeyDeclaration(KeyDeclaration.Match.COLUMNS, List.of(2, 0))),
                new Message.RemovalLimits(
                        List.of(
                                new TableLimit(
                                        3, 12.5, new TableLimit.RowChanges(9, 2), new TableLimit.RowChanges(4, 1)),
                                new TableLimit(0, 0, null, null)),
                        List.of(1L << 40)),
                new Message.RemovalRefused(3, 80, 100, null),
                new Message.RemovalRefused(0, 3, 3, "unit"),
                new Message.Commit(position),
                new Message.Commit(position, true),
                new Message.Commit(position, false, 3));
    }

    private static List<Message> generateReportMessages(Random random) {
        ExceptionEntry entry = new ExceptionEntry(
                "price",
                List.of("1", "é"),
                ExceptionEntry.State.HELD,
                "reason",
                "product(1)",
                ExceptionEntry.Effect.OUTDATED);
        return List.of(
                new Message.Ack(generateReport(random)),
                new Message.Status(generateReport(random)),
                new Message.ExceptionPage(true, false, List.of(entry, entry)),
                new Message.RetryParked(),
                new Message.WriteBatch(
                        generateLong(random),
                        generateLong(random),
                        List.of(new OfficeWrite("ü", generateLong(random), new Position(-1, 2, 3), 4, "[]", 2, "[{}]")),
                        new Settlement(generateLong(random), new Position(1, 2, 3)),
                        generateBytes(random)),
                new Message.WriteResult(generateLong(random), generateLong(random), "error"),
                new Message.SourceHistory(List.of(new Position(-1, Long.MAX_VALUE, 0))),
                new Message.ComparisonRequest(generateLong(random), generateQuery(random)),
                new Message.ComparisonPage(generateLong(random), generateBytes(random), random.nextBoolean()),
                new Message.EndComparison(generateLong(random)));
    }

    private static Message.TransferProgress generateProgress(Random random) {
        return new Message.TransferProgress(
                generatePosition(random),
                generatePosition(random),
                generateLong(random),
                new KeyRange(3, generateBytes(random)));
    }

    private static Position generatePosition(Random random) {
        return new Position(generateLong(random), generateLong(random), generateLong(random));
    }

    private static OfficeReport generateReport(Random random) {
        return new OfficeReport(
                generatePosition(random),
                generateLong(random),
                2,
                3,
                4,
                List.of(0L, 1L << 33),
                random.nextBoolean(),
                "disk full",
                List.of(new Warning(Warning.Kind.NUMERIC_BLOB, "text")));
    }

    private static ComparisonQuery generateQuery(Random random) {
        return new ComparisonQuery(
                List.of(new ComparisonQuery.Scope(2, 8, new int[] {1, 200}, random.nextInt(-1, 8))),
                random.nextBoolean());
    }

    private static Schema generateSchema(Random random) {
        List<Table> tables = new ArrayList<>();
        for (int table = 0; table < 2; table++) {
            List<Column> columns = IntStream.range(0, random.nextInt(2, 20))
                    .mapToObj(id -> new Column(
                            id,
                            "c" + id,
                            ValueKind.values()[random.nextInt(ValueKind.values().length)],
                            random.nextInt(-3, 9),
                            "text",
                            random.nextBoolean()))
                    .toList();
            tables.add(new Table(
                    generateLong(random),
                    "public",
                    "t" + table,
                    columns,
                    List.of(1, 0),
                    List.of(List.of(1)),
                    List.of(List.of(0))));
        }
        return new Schema(generateLong(random), tables, List.of(new ForeignKey("key", 1, List.of(0), 0, List.of(1))));
    }

    /** Even columns ascend, which selects delta encoding. Every third column has NULLs. */
    private static byte[] generateImage(Random random, List<Column> columns, int row) {
        RowWriter writer = new RowWriter(columns.size());
        for (Column column : columns) {
            if (column.id() % 3 == 2 && random.nextBoolean()) {
                writer.addNull();
            } else if (column.kind().isLong()) {
                writer.addLong(column.id() % 2 == 0 ? Long.MAX_VALUE - 100 + row : generateLong(random));
            } else {
                byte[] value = generateBytes(random);
                writer.addBytes(value, 0, value.length);
            }
        }
        return writer.finishRow();
    }

    private static long generateLong(Random random) {
        return random.nextInt(5) == 0 ? Long.MIN_VALUE - random.nextInt(2) : random.nextLong() >> random.nextInt(64);
    }

    private static byte[] generateBytes(Random random) {
        byte[] bytes = new byte[random.nextInt(24)];
        random.nextBytes(bytes);
        return bytes;
    }
}
