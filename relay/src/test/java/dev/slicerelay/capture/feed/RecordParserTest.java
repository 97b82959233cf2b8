package dev.slicerelay.capture.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.catalog.Attribute;
import dev.slicerelay.capture.catalog.LabelHistory;
import dev.slicerelay.capture.catalog.TableFingerprint.Leaf;
import dev.slicerelay.control.ControlJson;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordParserTest {
    private static final String ALPHABET = "aaaN1é(),\"\\ \t\n";
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(2, "name", ValueKind.TEXT, 0, "text", false),
            new Column(3, "note", ValueKind.TEXT, 0, "text", false));
    private static final Schema SCHEMA = new Schema(
            0, List.of(new Table(1, "public", "item", COLUMNS, List.of(0), List.of(), List.of())), List.of());

    private final RandomGenerator random = new SplittableRandom(1);
    private final RecordParser parser = createParser();

    @Test
    void imageHasTheValuesOfRandomRecords() {
        for (int trial = 0; trial < 20_000; trial++) {
            @Nullable
            String[] values = {
                Integer.toString(trial),
                random.nextInt(5) == 0 ? null : generateText(),
                random.nextInt(5) == 0 ? null : generateText()
            };

            byte[] image =
                    parseRecord("(" + values[0] + "," + quoteValue(values[1]) + "," + quoteValue(values[2]) + ")");

            assertThat(image)
                    .isEqualTo(CopyText.forRows(SCHEMA, 0).<RuntimeException>parseValues(column -> values[column]));
        }
    }

    @Test
    void randomFieldsGiveAnImageOnlyIfTheyAreThree() {
        for (int trial = 0; trial < 50_000; trial++) {
            String record = "(1," + generateText() + ")";

            byte[] image = parseRecord(record);

            if (!record.contains("\"")
                    && record.chars().filter(character -> character == ',').count() != 2) {
                assertThat(image).as(record).isNull();
            }
        }
    }

    private byte @Nullable [] parseRecord(String record) {
        return parser.parseRecord(ByteBuffer.wrap(record.getBytes(UTF_8)), 1, new ByteWriter());
    }

    /** As {@code record_out} does. */
    private static String quoteValue(@Nullable String value) {
        return value == null || value.matches("[aN1é]+")
                ? (value == null ? "" : value)
                : "\"" + value.replace("\\", "\\\\").replace("\"", "\"\"") + "\"";
    }

    private String generateText() {
        return random.ints(random.nextInt(6), 0, ALPHABET.length())
                .mapToObj(index -> ALPHABET.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static RecordParser createParser() {
        List<Attribute> attributes = IntStream.rangeClosed(1, COLUMNS.size())
                .mapToObj(number -> ControlJson.parseValue(
                        "[" + number + "," + number + ",25,\"VERIFIABLE\",0,1,null]", Attribute.class))
                .toList();
        Leaf leaf = new Leaf(1, "1", COLUMNS.size(), attributes);
        return new RecordParser(SCHEMA, 0, new RecordLayouts(leaf, leaf, new LabelHistory(0, Map.of())));
    }
}
