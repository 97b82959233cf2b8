package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Release;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message.Hello;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Frames that the released programs encoded. The first ones have the same values in each release since 0.3.0: the text of a constant is its name,
 * and most numbers are distinct. From 0.4.0 on, a frame of every message type follows.
 */
class RecordedFramesTest {
    private static final Position POSITION = new Position(1, 200, 30_000);
    private static final int COMMON_FRAME_COUNT = 32;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void refusesTheHelloOfAnOlderRelease(String release) throws IOException {
        Hello hello = (Hello) MessageCodec.decodeMessage(readBodies(release).getFirst());

        assertThat(hello.officeId()).isEqualTo("Zürich 7");
        assertThat(hello.secret()).containsExactly(1, 2);
        assertThat(hello.availability()).isEqualTo(Hello.Availability.NEEDS_UPGRADE);
    }

    @ParameterizedTest
    @CsvSource({"0.3.0, 4", "0.4.0, 5"})
    void decodesTheRecordedValues(String release, int version) throws IOException {
        List<Message> messages = readMessages(release, version);
        OfficeReport report = new OfficeReport(POSITION, 400, 5, 6, 7, List.of(8L, 1L << 33), true, "disk full");

        assertThat(messages)
                .contains(
                        new Message.Probe(5000, 16),
                        new Message.Begin(POSITION, 20, 21, 22),
                        new Message.Commit(POSITION, true),
                        new Message.Ack(report),
                        new Message.ChunkPrefix(9000, 8192, "digest"),
                        new Message.RemovalRefused(1, 80, 100, null));
        assertThat((Hello) messages.getFirst())
                .extracting(
                        Hello::officeId,
                        Hello::report,
                        Hello::schemaHash,
                        Hello::transferId,
                        Hello::spooledChunkCount,
                        Hello::processId,
                        Hello::availability,
                        Hello::acceptedMicros,
                        Hello::relayId)
                .containsExactly("Zürich 7", report, 10L, 11L, 12, 13L, Hello.Availability.AVAILABLE, 14L, 15L);
    }

    @ParameterizedTest
    @CsvSource({"0.3.0, 4", "0.4.0, 5"})
    void decodesTheRecordedConstants(String release, int version) throws IOException {
        List<Message> messages = readMessages(release, version);

        assertThat(selectMessages(messages, Message.Rejection.class))
                .hasSize(6)
                .allMatch(rejection -> rejection.reason().name().equals(rejection.detail()));
        assertThat(selectMessages(messages, Message.Status.class)
                        .getFirst()
                        .report()
                        .warnings())
                .hasSize(17)
                .allMatch(warning -> warning.kind() == Warning.Kind.fromName(warning.text()));
        assertThat(selectMessages(messages, Message.ExceptionPage.class)
                        .getFirst()
                        .entries())
                .hasSize(3)
                .allMatch(entry -> entry.state().name().equals(entry.reason())
                        && entry.effect().name().equals(entry.blocker()));
        assertThat(selectMessages(messages, Message.NewSchema.class)
                        .getFirst()
                        .schema()
                        .getTable(1)
                        .columns())
                .allMatch(column -> column.kind() == ValueKind.valueOf(column.name()));
    }

    @ParameterizedTest
    @CsvSource({"0.3.0, 4", "0.4.0, 5"})
    void decodesTheRecordedRows(String release, int version) throws IOException {
        List<Message> messages = readMessages(release, version);
        Schema schema =
                selectMessages(messages, Message.NewSchema.class).getFirst().schema();
        List<Message.Chunk> chunks = selectMessages(messages, Message.Chunk.class);

        assertThat(chunks).extracting(Message.Chunk::operation).containsExactly(Operation.UPDATE, Operation.INSERT);
        for (Message.Chunk chunk : chunks) {
            RowBlock rows = ChunkCodec.decodeChunk(schema, chunk);
            assertThat(rows.getRowCount()).isIn(3, 600);
            for (int index = 0; index < rows.getRowCount(); index++) {
                assertThat(rows.moveTo(index).getLong(0)).isEqualTo(index);
                assertThat(rows.moveTo(index).isNull(1)).isEqualTo(index % 3 == 2);
            }
        }
    }

    /** A kind that this release has dropped would change its index, so the frame with all warning kinds is only decoded. */
    @Test
    void encodesVersion4AsThePreviousReleaseDid() throws IOException {
        for (byte[] body : readBodies("0.3.0")) {
            Message message = MessageCodec.decodeMessage(body, Version4Adapter.VERSION);
            if (!(message instanceof Message.Status)) {
                assertThat(MessageCodec.encodeMessage(message, Version4Adapter.VERSION))
                        .as(message.toString())
                        .isEqualTo(body);
            }
        }
    }

    @Test
    void encodesVersion5AsItsFirstReleaseDid() throws IOException {
        for (byte[] body : readBodies("0.4.0")) {
            Message message = MessageCodec.decodeMessage(body, 5);
            assertThat(MessageCodec.encodeMessage(message, 5))
                    .as(message.toString())
                    .isEqualTo(body);
        }
    }

    /** Writes the file of this release if the system property {@code recordFrames} is true. */
    @AfterAll
    static void recordFrames() throws IOException {
        if (!Boolean.getBoolean("recordFrames")) {
            return;
        }
        Stream<String> frames = Stream.concat(
                        readMessages("0.4.0", 5).stream(), CodecTest.generateMessages(new Random(0)).stream())
                .map(message -> message.getClass().getSimpleName() + " "
                        + HexFormat.of().formatHex(MessageCodec.encodeMessage(message)));
        String heading = "# Frame bodies that release " + Release.VERSION + " encoded, in hexadecimal.";
        Path file = Path.of("src/test/resources/dev/slicerelay/protocol/frames-" + Release.VERSION + ".txt");
        Files.write(file, Stream.concat(Stream.of(heading), frames).toList());
    }

    /** A relay therefore encodes a chunk once for the offices of both releases. */
    @Test
    void encodesChunksEquallyInBothVersions() throws IOException {
        for (Message chunk : selectMessages(readMessages("0.3.0", Version4Adapter.VERSION), Message.Chunk.class)) {
            assertThat(MessageCodec.encodeMessage(chunk))
                    .isEqualTo(MessageCodec.encodeMessage(chunk, Version4Adapter.VERSION));
        }
    }

    @ParameterizedTest
    @CsvSource({"0.1.0, 4", "0.2.0, 4", "0.3.0, 4", "0.3.0, 5", "0.4.0, 4", "0.4.0, 5"})
    void rejectsMutatedFramesAsMalformed(String release, int version) throws IOException {
        Random random = new Random(version);
        for (byte[] body : readBodies(release)) {
            CodecTest.fuzzDecoder(
                    random,
                    body,
                    mutated -> MessageCodec.negotiateVersion(
                            MessageCodec.decodeMessage(mutated, version), mutated, version));
        }
    }

    private static <M extends Message> List<M> selectMessages(List<Message> messages, Class<M> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private static List<Message> readMessages(String release, int version) throws IOException {
        return readBodies(release).stream()
                .limit(COMMON_FRAME_COUNT)
                .map(body -> MessageCodec.decodeMessage(body, version))
                .toList();
    }

    private static List<byte[]> readBodies(String release) throws IOException {
        try (InputStream input =
                requireNonNull(RecordedFramesTest.class.getResourceAsStream("frames-" + release + ".txt"))) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> HexFormat.of().parseHex(line.substring(line.indexOf(' ') + 1)))
                    .toList();
        }
    }
}
