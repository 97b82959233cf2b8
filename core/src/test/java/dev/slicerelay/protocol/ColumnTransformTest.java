package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ColumnTransformTest {
    private static final List<String> WORDS =
            List.of("", "a", "open", "closed", "überfällig", "a longer word than sixteen bytes");

    /** Writes the value of a row index. */
    private record Generator(ValueKind kind, BiConsumer<RowWriter, Integer> writer) {
        static Generator ofStrings(IntFunction<String> values) {
            return new Generator(ValueKind.TEXT, (output, row) -> output.addString(values.apply(row)));
        }

        static Generator ofNumbers(IntToLongFunction values) {
            return new Generator(ValueKind.INTEGER, (output, row) -> output.addLong(values.applyAsLong(row)));
        }
    }

    /** Rows of one table. */
    private record Rows(Schema schema, List<byte[]> images) {
        static Rows generateRows(List<Generator> generators, int rowCount) {
            List<Column> columns = IntStream.range(0, generators.size())
                    .mapToObj(id -> new Column(id, "c" + id, generators.get(id).kind(), 0, "text", false))
                    .toList();
            List<byte[]> images = new ArrayList<>();
            for (int row = 0; row < rowCount; row++) {
                RowWriter writer = new RowWriter(columns.size());
                for (Generator generator : generators) {
                    generator.writer().accept(writer, row);
                }
                images.add(writer.finishRow());
            }
            Table table = new Table(1, "public", "item", columns, List.of(0), List.of(), List.of());
            return new Rows(new Schema(1, List.of(table), List.of()), images);
        }

        Message.Chunk encodeTransformed() {
            Table table = schema.getTable(0);
            int[] rows = IntStream.range(0, images.size()).toArray();
            return ChunkCodec.encodeSelections(
                    table,
                    0,
                    Operation.INSERT,
                    null,
                    List.of(new RowColumns.Selection(new RowColumns(table.columns(), images), rows)));
        }

        Message.Chunk encodePlain() {
            return ChunkCodec.encodeChunk(schema, 0, Operation.INSERT, null, images);
        }

        byte[][] decodeImages(byte[] payload) {
            RowBlock block = ChunkCodec.decodeChunk(
                    schema, new Message.Chunk(0, Operation.INSERT, null, images.size(), payload));
            return IntStream.range(0, images.size())
                    .mapToObj(row -> RowWriter.encodeRow(block.moveTo(row)))
                    .toArray(byte[][]::new);
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decodesTransformedColumnsAndAdaptsThemForVersion4(int seed) {
        Random random = new Random(seed);
        int rowCount = List.of(512, 513, 514, 1100, ChunkCodec.MAX_ROW_COUNT).get(seed % 5);
        Rows rows = Rows.generateRows(
                IntStream.range(0, random.nextInt(1, 6))
                        .mapToObj(_ -> createGenerator(random))
                        .toList(),
                rowCount);

        Message.Chunk chunk = rows.encodeTransformed();

        assertThat(rows.decodeImages(chunk.payload())).isEqualTo(rows.images().toArray(byte[][]::new));
        assertThat(Version4Adapter.adaptChunk(rows.schema(), chunk).payload())
                .isEqualTo(rows.encodePlain().payload());
    }

    @Test
    void structuredValuesBecomeSmaller() {
        Random random = new Random(1);
        for (Generator generator : List.of(
                Generator.ofStrings(_ -> chooseWord(random)),
                Generator.ofStrings(
                        _ -> chooseWord(random) + " " + chooseWord(random) + " " + random.nextInt(1000) + " kg"),
                Generator.ofStrings(row -> "INV-" + (1_000_000 + row)),
                Generator.ofStrings(_ -> (char) random.nextInt('A', 'Z') + "/" + random.nextInt(1000, 10_000)),
                Generator.ofNumbers(_ -> 1_000_000 * random.nextLong(1L << 26)),
                Generator.ofNumbers(_ -> 1L << random.nextInt(40)))) {
            Rows rows = Rows.generateRows(List.of(generator), ChunkCodec.MAX_ROW_COUNT);

            assertThat(rows.encodeTransformed().payload().length)
                    .isLessThan(rows.encodePlain().payload().length * 4 / 5);
        }
    }

    @Test
    void wordsThatDependOnEachOtherDoNotBecomeLarger() {
        Random random = new Random(1);
        List<String> phrases = IntStream.range(0, 60)
                .mapToObj(_ ->
                        random.ints(8, 0, 1000).mapToObj(word -> "w" + word).collect(Collectors.joining(" ")))
                .toList();
        Rows rows = Rows.generateRows(
                List.of(Generator.ofStrings(row -> phrases.get(random.nextInt(phrases.size())) + " " + row)),
                ChunkCodec.MAX_ROW_COUNT);

        assertThat(rows.encodeTransformed().payload().length)
                .isLessThanOrEqualTo(rows.encodePlain().payload().length);
    }

    @Test
    void columnsBeyondTheAssemblyAreaStayPlain() {
        Generator generator = Generator.ofStrings(row -> "x".repeat(100) + row % 7);
        Rows rows = Rows.generateRows(List.of(generator, generator, generator), ChunkCodec.MAX_ROW_COUNT);

        assertThat(rows.decodeImages(rows.encodeTransformed().payload()))
                .isEqualTo(rows.images().toArray(byte[][]::new));
    }

    /** A mutation of a compressed frame rarely reaches the columns' decoders, so this also mutates the decompressed bytes. */
    @Test
    void malformedColumnsAreRejected() {
        int transformedCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            Rows rows = Rows.generateRows(List.of(createGenerator(random)), 700);
            byte[] payload = rows.encodeTransformed().payload();
            if (payload[0] != ChunkCodec.TRANSFORMED_TAG) {
                continue;
            }
            transformedCount++;
            PayloadSections sections = new PayloadSections(payload, 1, new ChunkBuffers());
            int length = sections.decompressSection(0).length();
            byte[] column = Arrays.copyOf(sections.getDecodedBytes(), length);
            int areaLength = sections.getAssemblyArea().length();
            assertThat(rows.decodeImages(wrapColumn(column, areaLength)))
                    .isEqualTo(rows.images().toArray(byte[][]::new));

            CodecTest.fuzzDecoder(random, payload, rows::decodeImages);
            CodecTest.fuzzDecoder(random, column, mutated -> rows.decodeImages(wrapColumn(mutated, areaLength)));
        }
        assertThat(transformedCount).isGreaterThan(15);
    }

    private static byte[] wrapColumn(byte[] column, int areaLength) {
        ByteWriter output = new ByteWriter();
        output.writeByte(ChunkCodec.TRANSFORMED_TAG);
        output.writeVarint(1);
        output.writeVarint(column.length);
        output.writeBytes(Zstd.compress(column, -1000));
        output.writeVarint(areaLength);
        return output.toByteArray();
    }

    /** A few values break the pattern of some generators, so that a sample misses them. */
    private static Generator createGenerator(Random random) {
        Generator regular = random.nextInt(3) == 0 ? createNumberGenerator(random) : createStringGenerator(random);
        Generator other = regular.kind().isLong() ? createNumberGenerator(random) : createStringGenerator(random);
        int nullPercent = List.of(0, 0, 0, 10).get(random.nextInt(4));
        int otherCount = List.of(0, 0, 2, 300).get(random.nextInt(4));
        return new Generator(regular.kind(), (output, row) -> {
            if (random.nextInt(100) < nullPercent) {
                output.addNull();
            } else {
                (random.nextInt(1000) < otherCount ? other : regular).writer().accept(output, row);
            }
        });
    }

    private static Generator createNumberGenerator(Random random) {
        long base = random.nextLong() >> random.nextInt(Long.SIZE);
        long factor = List.of(1L, -1L, 50L, 1_000_000L, 1L << 62, Long.MIN_VALUE, random.nextLong())
                .get(random.nextInt(7));
        int distinctCount = List.of(1, 2, 20, 256, 257, 100_000).get(random.nextInt(6));
        long slope = random.nextInt(2) * (long) distinctCount;
        return Generator.ofNumbers(row -> base + factor * (slope * row + random.nextInt(distinctCount)));
    }

    private static Generator createStringGenerator(Random random) {
        String separator = List.of(" ", "-", "", "\0").get(random.nextInt(4));
        List<IntFunction<String>> parts = IntStream.range(
                        0, List.of(1, 1, 2, 3, 5, 20).get(random.nextInt(6)))
                .mapToObj(_ -> createPartGenerator(random))
                .toList();
        return Generator.ofStrings(
                row -> parts.stream().map(part -> part.apply(row)).collect(Collectors.joining(separator)));
    }

    private static IntFunction<String> createPartGenerator(Random random) {
        String constant = chooseWord(random);
        return switch (random.nextInt(8)) {
            case 0 -> _ -> constant;
            case 1 -> row -> Integer.toString(100_000 + row);
            case 2 -> _ -> Integer.toString(random.nextInt(900));
            case 3 -> _ -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 4 -> _ -> Character.toString(random.nextInt('A', 'Z'));
            case 5 -> _ -> "\0".repeat(random.nextInt(18));
            default -> _ -> chooseWord(random);
        };
    }

    private static String chooseWord(Random random) {
        return WORDS.get(random.nextInt(WORDS.size()));
    }
}
