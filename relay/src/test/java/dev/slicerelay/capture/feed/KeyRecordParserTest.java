package dev.slicerelay.capture.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.catalog.Attribute;
import dev.slicerelay.capture.catalog.LabelHistory;
import dev.slicerelay.capture.catalog.TableFingerprint.Leaf;
import dev.slicerelay.control.ControlJson;
import dev.slicerelay.keys.MigrationColumns;
import dev.slicerelay.keys.MigrationEvidence.Write;
import dev.slicerelay.keys.RowVersion;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.source.RecordPack;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A table {@code (id, name, rank)} gets the column {@code code} as its key, and loses {@code id} and {@code rank}. */
class KeyRecordParserTest {
    private static final int CASE_COUNT = 20_000;
    private static final List<String> FRAGMENTS =
            List.of(",", "\"", "\\", "(", ")", " ", "7", "-", "é", "a", "9223372036854775808");
    private static final Column ID = new Column(1, "id", ValueKind.INTEGER, 0, "integer", false);
    private static final Column NAME = new Column(2, "name", ValueKind.TEXT, 0, "text", true);
    private static final Column RANK = new Column(3, "rank", ValueKind.INTEGER, 0, "integer", true);
    private static final Column CODE = new Column(4, "code", ValueKind.TEXT, 0, "text", false);

    private final Table table = createTable(List.of(NAME, CODE), 1);
    private final MigrationColumns columns =
            new MigrationColumns(createTable(List.of(ID, NAME, RANK), 0), table, Set.of(NAME.id()), Set.of());
    private final RecordLayouts layouts =
            new RecordLayouts(createLeaf(3, 1, 2, 3), createLeaf(4, 2, 4), new LabelHistory(0, Map.of()));
    private final KeyRecordParser parser = new KeyRecordParser(
            columns, layouts, new RecordParser(new Schema(1, List.of(table), List.of()), 0, layouts));
    private final Random random = new Random(1);

    @Test
    void oneReadingOfEveryLayoutHasTheWrittenKeys() {
        for (int index = 0; index < CASE_COUNT; index++) {
            String id = Integer.toString(random.nextInt());
            String code = generateText();
            boolean hasCode = random.nextInt(4) > 0;
            boolean hasId = random.nextBoolean();
            String record = Stream.of(
                            hasId ? List.of(id) : List.<String>of(),
                            List.of(random.nextInt(5) == 0 ? "" : quoteField(generateText())),
                            random.nextBoolean() ? List.of("7") : List.<String>of(),
                            hasCode ? List.of(quoteField(code)) : List.<String>of())
                    .flatMap(List::stream)
                    .collect(Collectors.joining(",", "(", ")"));

            List<Write> writes = parseInsert(record.getBytes(UTF_8), false);

            assertThat(writes).as(record).anySatisfy(write -> {
                RowVersion version = requireNonNull(write.newVersion());
                assertThat(version.previousKey())
                        .isEqualTo(hasId ? columns.getPreviousFormat().parseKey(List.of(id)) : null);
                assertThat(version.key())
                        .isEqualTo(hasCode ? columns.getFormat().parseKey(List.of(code)) : null);
            });
            assertThat(writes).as(record).allMatch(write -> write.isCertain() == (writes.size() == 1));
        }
    }

    /** The source writes the parentheses. Between them, a record may have any layout and any earlier type. */
    @Test
    void arbitraryFieldsYieldAtMostOneCertainReading() {
        for (int index = 0; index < CASE_COUNT; index++) {
            byte[] record = ("(" + generateText() + generateText() + ")").getBytes(UTF_8);
            if (record.length > 2 && random.nextBoolean()) {
                record[1 + random.nextInt(record.length - 2)] = (byte) random.nextInt();
            }

            List<Write> writes = parseInsert(record, random.nextBoolean());

            assertThat(writes)
                    .as(new String(record, UTF_8))
                    .allMatch(write -> writes.size() == 1 || !write.isCertain());
        }
    }

    private List<Write> parseInsert(byte[] record, boolean isFinal) {
        return parser.parseRecord(new RecordPack.Images(null, ByteBuffer.wrap(record), RecordPack.Kind.WHOLE), isFinal);
    }

    private String generateText() {
        return IntStream.range(0, random.nextInt(6))
                .mapToObj(_ -> FRAGMENTS.get(random.nextInt(FRAGMENTS.size())))
                .collect(Collectors.joining());
    }

    /** As PostgreSQL's {@code record_out}. */
    private static String quoteField(String text) {
        return text.matches("[^\",()\\\\\\s]+")
                ? text
                : '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"';
    }

    private static Table createTable(List<Column> tableColumns, int keyIndex) {
        return new Table(1, "public", "item", tableColumns, List.of(keyIndex), List.of(), List.of());
    }

    private static Leaf createLeaf(int attributeCount, int... numbers) {
        return new Leaf(
                1,
                "1",
                attributeCount,
                IntStream.of(numbers)
                        .mapToObj(number -> ControlJson.parseValue(
                                "[" + number + "," + number + ",25,\"VERIFIABLE\",0,1,null]", Attribute.class))
                        .toList());
    }
}
