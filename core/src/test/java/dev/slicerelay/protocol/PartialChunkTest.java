package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartialChunkTest {
    private static final String LARGE = "x".repeat(5000);
    private static final Schema SCHEMA = new Schema(
            0,
            List.of(new Table(
                    1,
                    "public",
                    "item",
                    IntStream.range(1, 4)
                            .mapToObj(id -> new Column(id, "c" + id, ValueKind.TEXT, 0, "text", id == 1))
                            .toList(),
                    List.of(0),
                    List.of(),
                    List.of())),
            List.of());

    @Test
    void completesRowsOnlyFromTheOmittedValues() {
        List<byte[]> images =
                List.of(encodeRow("a", LARGE + "y", "2"), encodeRow(LARGE, LARGE, "2"), encodeRow("c", "2", LARGE));
        PartialChunk.Encoder encoder = new PartialChunk.Encoder(SCHEMA, 0);
        encoder.addRow(images.get(0), encodeRow("a", LARGE, "1"));
        encoder.addRow(images.get(1), encodeRow(LARGE, LARGE, "1"));
        encoder.addRow(images.get(2), encodeRow("c", LARGE, LARGE));
        PartialChunk partial = new PartialChunk(SCHEMA, encoder.encodeChunk(null));
        assertThat(partial.listKeys()).containsExactly(encodeRow(LARGE), encodeRow("c"));

        partial.completeRow(encodeRow(LARGE, LARGE, "edited"), 0);
        assertThat(partial.encodeWholeChunk()).isEmpty();
        partial.completeRow(encodeRow("c", LARGE, LARGE.substring(1) + "y"), 1);
        assertThat(partial.encodeWholeChunk()).isEmpty();
        partial.completeRow(encodeRow("c", LARGE, LARGE), 1);
        assertThat(partial.encodeWholeChunk().orElseThrow().payload())
                .isEqualTo(ChunkCodec.encodeChunk(SCHEMA, 0, Operation.UPDATE, null, images)
                        .payload());
    }

    @Test
    void omitsNothingWithoutTheOldVersion() {
        PartialChunk.Encoder encoder = new PartialChunk.Encoder(SCHEMA, 0);
        encoder.addRow(encodeRow("a", LARGE, "2"), null);
        assertThat(PartialChunk.isPartial(encoder.encodeChunk(null))).isFalse();
    }

    private static byte[] encodeRow(String... values) {
        RowWriter writer = new RowWriter(values.length);
        List.of(values).forEach(writer::addString);
        return writer.finishRow();
    }
}
