package dev.slicerelay.store.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.model.ValueKind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedBlockTest {
    private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 1L << 57, (1L << 57) - 1};
    private static final List<String> WORDS =
            List.of("", "a", "delivery ", "invoice", "\u0000\u0000", "Tomáš", "ÿÿ", "12345678901");

    @Test
    void everyRowIsRestoredExactly() {
        for (int seed = 0; seed < 250; seed++) {
            Random random = new Random(Hashing.addLong(0, seed));
            List<Column> columns = IntStream.rangeClosed(1, random.nextInt(1, 12))
                    .mapToObj(id -> new Column(
                            id, "c" + id, random.nextBoolean() ? ValueKind.INTEGER : ValueKind.TEXT, 0, "any", false))
                    .toList();
            long valueSeed = random.nextLong();
            // The sample has the rows' distribution, or another one.
            List<byte[]> sample = createImages(columns, new Random(valueSeed + random.nextInt(2)), random.nextInt(200));
            BlockFormat format = BlockFormat.trainFormat(3, 5, 7, columns, sample);
            PackedBlockWriter writer = new PackedBlockWriter(format);
            for (int block = 0; block < 2; block++) {
                checkBlock(
                        writer,
                        copyFormat(format),
                        columns,
                        createImages(columns, new Random(valueSeed + block), 64),
                        random);
            }
        }
    }

    @Test
    void textAndUuidsAreCompressed() {
        Random random = new Random(1);
        List<Column> columns = List.of(
                new Column(1, "id", ValueKind.TEXT, 0, "uuid", true),
                new Column(2, "note", ValueKind.TEXT, 0, "text", true));
        List<byte[]> images = Stream.generate(() -> {
                    RowWriter row = new RowWriter(2);
                    row.addString(new UUID(random.nextLong(), random.nextLong()).toString());
                    row.addString(createText(random, 8));
                    return row.finishRow();
                })
                .limit(500)
                .toList();
        PackedBlockWriter writer =
                new PackedBlockWriter(BlockFormat.trainFormat(0, 0, 0, columns, images.subList(64, 500)));
        IntStream.range(0, 64).forEach(offset -> writer.addRow(offset, images.get(offset), 0, 0));

        assertThat(writer.finishBlock(0).length)
                .isLessThan(images.stream()
                                .limit(64)
                                .mapToInt(image -> image.length)
                                .sum()
                        / 2);
    }

    private static BlockFormat copyFormat(BlockFormat format) {
        ByteWriter output = new ByteWriter();
        format.writeTo(output);
        return BlockFormat.readFrom(new ByteReader(output.toByteArray()));
    }

    private static void checkBlock(
            PackedBlockWriter writer, BlockFormat format, List<Column> columns, List<byte[]> images, Random random) {
        long offsets = random.nextBoolean() ? -1 : random.nextLong() >>> random.nextInt(64);
        BitSet packedOffsets = new BitSet();
        BitSet.valueOf(new long[] {offsets}).stream().forEach(offset -> {
            boolean isMarked = random.nextInt(20) == 0;
            byte[] image = isMarked ? UnreadableRows.markImage(images.get(offset)) : images.get(offset);
            packedOffsets.set(offset, writer.addRow(offset, image, 1000L * offset, offset % 3));
            assertThat(packedOffsets.get(offset)).isEqualTo(!isMarked && image.length <= PackedBlock.MAX_IMAGE_BYTES);
        });
        if (packedOffsets.isEmpty()) {
            return;
        }
        byte[] bytes = writer.finishBlock(9);
        PackedBlock block =
                new PackedBlock(Arrays.copyOf(bytes, bytes.length + PackedBlock.PADDING_BYTES), _ -> format);

        PackedRow row = new PackedRow(columns);
        assertThat(PackedBlock.readOwnerAndGroup(bytes)).isEqualTo((5L << 32) | 9);
        packedOffsets.stream().forEach(offset -> {
            int rank = block.getRank(offset);
            assertThat(block.readImage(rank)).isEqualTo(images.get(offset));
            assertThat(RowWriter.encodeRow(row.wrap(block, rank))).isEqualTo(images.get(offset));
            assertThat(new long[] {block.getRowId(offset), block.getChangedHorizon(rank), block.getCreatedHorizon(rank)
                    })
                    .containsExactly(9 * 64 + offset, 1000L * offset, offset % 3);
        });
    }

    private static List<byte[]> createImages(List<Column> columns, Random random, int rowCount) {
        List<ObjIntConsumer<RowWriter>> generators = columns.stream()
                .map(column -> column.kind().isLong() ? createLongGenerator(random) : createTextGenerator(random))
                .toList();
        int[] nullPercents = columns.stream()
                .mapToInt(_ -> new int[] {0, 0, 30, 100}[random.nextInt(4)])
                .toArray();
        return IntStream.range(0, rowCount)
                .mapToObj(row -> {
                    RowWriter writer = new RowWriter(columns.size());
                    for (int column = 0; column < columns.size(); column++) {
                        if (random.nextInt(100) < nullPercents[column]) {
                            writer.addNull();
                        } else {
                            generators.get(column).accept(writer, row);
                        }
                    }
                    return writer.finishRow();
                })
                .toList();
    }

    private static ObjIntConsumer<RowWriter> createLongGenerator(Random random) {
        long base = random.nextLong() >> random.nextInt(64);
        long slope = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(64);
        int shift = random.nextInt(64);
        long[] entries = random.nextBoolean()
                ? EXTREMES
                : random.longs(random.nextInt(1, 50)).toArray();
        return random.nextInt(3) == 0
                ? (writer, _) -> writer.addLong(entries[random.nextInt(entries.length)])
                : (writer, row) -> writer.addLong(base + slope * row + (random.nextLong() >>> shift >>> 1));
    }

    private static ObjIntConsumer<RowWriter> createTextGenerator(Random random) {
        int kind = random.nextInt(5);
        return (writer, _) -> {
            byte[] bytes = kind <= 1
                    ? new UUID(random.nextLong(), random.nextInt(3)).toString().getBytes(UTF_8)
                    : kind == 2
                            ? new byte[random.nextInt(300)]
                            : createText(random, random.nextInt(10 * kind)).getBytes(UTF_8);
            if (kind == 1 && random.nextInt(40) == 0) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            } else if (kind == 2) {
                random.nextBytes(bytes);
            }
            writer.addBytes(bytes, 0, bytes.length);
        };
    }

    private static String createText(Random random, int wordCount) {
        return random.ints(wordCount, 0, WORDS.size()).mapToObj(WORDS::get).collect(Collectors.joining());
    }
}
