package dev.slicerelay.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordPackTest {
    private static final String ALPHABET = "()(),\"\"\\ ?~aé";
    private static final RecordPack.Images UNREADABLE = new RecordPack.Images(null, null, RecordPack.Kind.DOUBTFUL);

    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void splitsRandomPacksIntoTheirRows() {
        for (int trial = 0; trial < 5_000; trial++) {
            int rowCount = random.nextInt(1, 6);
            List<String> oldRows =
                    Stream.generate(this::generateRow).limit(rowCount).toList();
            List<String> newRows =
                    Stream.generate(this::generateRow).limit(rowCount).toList();
            String prefix = random.nextBoolean() ? "?" : "";
            String tilde = random.nextBoolean() ? "~" : "";
            String suffix = random.nextBoolean() ? " " : "";

            List<RecordPack.Images> records = RecordPack.splitPack(
                    wrapText(prefix + tilde + String.join(tilde, oldRows)),
                    wrapText(tilde + String.join(tilde, newRows) + suffix));

            assertThat(records).map(images -> readText(images.oldRow())).isEqualTo(oldRows);
            assertThat(records)
                    .map(images -> readText(images.newRow()))
                    .isEqualTo(newRows.stream().map(row -> row + suffix).toList());
            RecordPack.Kind kind = tilde.isEmpty() ? RecordPack.Kind.WHOLE : RecordPack.Kind.PARTIAL;
            assertThat(records)
                    .map(RecordPack.Images::kind)
                    .containsOnly(prefix.isEmpty() ? kind : RecordPack.Kind.DOUBTFUL);
        }
    }

    @Test
    void keepsEveryByteOfRandomTextOrReportsItAsUnreadable() {
        for (int trial = 0; trial < 50_000; trial++) {
            String text = generateText().stripTrailing();

            List<RecordPack.Images> records = RecordPack.splitPack(null, wrapText(text));

            if (!records.equals(List.of(UNREADABLE))) {
                assertThat(records.stream()
                                .map(images -> readText(images.newRow()))
                                .collect(Collectors.joining()))
                        .isEqualTo(text);
            }
        }
    }

    @Test
    void reportsUnequalRowCountsAsUnreadable() {
        assertThat(RecordPack.splitPack(wrapText("(1)(2)"), wrapText("(1)"))).containsExactly(UNREADABLE);
        assertThat(RecordPack.splitPack(null, null)).containsExactly(UNREADABLE);
    }

    private String generateRow() {
        return Stream.generate(() -> random.nextBoolean()
                        ? "\"" + generateText().replace("\"", "\"\"").replace("\\", "\\\\") + "\""
                        : "1".repeat(random.nextInt(3)))
                .limit(random.nextInt(1, 4))
                .collect(Collectors.joining(",", "(", ")"));
    }

    private String generateText() {
        return random.ints(random.nextInt(8), 0, ALPHABET.length())
                .mapToObj(index -> ALPHABET.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    /** The journal's reader passes slices of a larger array. */
    private static ByteBuffer wrapText(String text) {
        byte[] bytes = (")" + text + "(").getBytes(UTF_8);
        return ByteBuffer.wrap(bytes).slice(1, bytes.length - 2);
    }

    private static String readText(@Nullable ByteBuffer text) {
        return UTF_8.decode(Objects.requireNonNull(text).duplicate()).toString();
    }
}
