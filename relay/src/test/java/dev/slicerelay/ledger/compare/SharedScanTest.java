package dev.slicerelay.ledger.compare;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Comparisons at old and new horizons must find no difference from a model, whenever their shared ranges were read. */
class SharedScanTest {
    private static final List<Column> COLUMNS = Stream.of("id", "reference", "version")
            .map(name -> new Column(name.length(), name, ValueKind.INTEGER, 0, "bigint", true))
            .toList();
    private static final int ITEM = 1;
    private static final int LINE = 2;
    private static final Schema SCHEMA = new Schema(
            1,
            IntStream.range(0, 3)
                    .mapToObj(id -> new Table(
                            id,
                            "public",
                            List.of("branch", "item", "line").get(id),
                            COLUMNS,
                            List.of(0),
                            List.of(),
                            List.of()))
                    .toList(),
            List.of());
    private static final Definition DEFINITION = new Definition(
            1,
            SCHEMA,
            0,
            true,
            List.of(new Rule(ITEM, new Rule.AllOffices(), null, 1), new Rule(LINE, new Rule.OfficeColumn(1), null, 2)));

    /** Inserts extend each table into a third range. */
    private static final int ROW_COUNT = 2 * SliceView.RANGE_ROW_COUNT - 50;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Map<Integer, byte[]> rows = new HashMap<>();

    private record OpenView(SliceView view, int office, Map<Integer, byte[]> rows) {}

    /** The last batch creates an office. With 64 earlier offices its slot is in a new bitmap word, and with 63 it is not. */
    @ParameterizedTest
    @ValueSource(ints = {63, 64})
    void viewsOlderAndNewerThanSharedRangesAreExact(int officeCount, @TempDir Path directory) throws IOException {
        IntStream.range(0, ROW_COUNT).forEach(id -> rows.put(id, encodeRow(id, id / 3 % 64)));
        try (SliceStore sliceStore = SliceStore.create(directory.resolve("store"), DEFINITION)) {
            sliceStore.loadRows(
                    0,
                    IntStream.range(0, officeCount)
                            .mapToObj(id -> encodeRow(id, 0))
                            .toList());
            sliceStore.loadRows(ITEM, List.copyOf(rows.values()));
            sliceStore.loadRows(LINE, List.copyOf(rows.values()));
            sliceStore.commitBatch(new Position(1, 1, 1));
            Ledger ledger = new Ledger(
                    sliceStore,
                    1,
                    sliceStore.getPosition(),
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
            List<OpenView> views = new ArrayList<>();
            for (int horizon = 2; horizon < 10; horizon++) {
                // The office of the last view has a slot beyond those of the shared ranges.
                int office = officeCount - 9 + horizon;
                sliceStore.upsertRow(0, encodeRow(office, 0));
                changeRows(sliceStore);
                Position position = new Position(1, horizon, horizon);
                ledger.appendBatch(position, sliceStore.commitBatch(position), () -> {});
                views.add(new OpenView(ledger.openView(Integer.toString(office)), office, new HashMap<>(rows)));
                if (horizon == 6 || horizon == 9) {
                    views.forEach(view -> assertExact(ledger, view));
                }
            }
        }
    }

    private void changeRows(SliceStore sliceStore) {
        for (int change = 0; change < 3000; change++) {
            int id = random.nextInt(ROW_COUNT + 1000);
            if (change % 10 == 0) {
                rows.remove(id);
                Stream.of(ITEM, LINE)
                        .forEach(table -> sliceStore.deleteRow(
                                table, RowWriter.extractKey(SCHEMA.getTable(table), encodeRow(id, 0))));
            } else {
                byte[] image = encodeRow(id, random.nextInt(65));
                rows.put(id, image);
                Stream.of(ITEM, LINE).forEach(table -> sliceStore.upsertRow(table, image));
            }
        }
    }

    private static void assertExact(Ledger ledger, OpenView expected) {
        RowReader reader = new RowReader(COLUMNS);
        ByteWriter answer = new ByteWriter();
        for (int table = 0; table < SCHEMA.tables().size(); table++) {
            int rowCount = 0;
            long hashSum = 0;
            for (byte[] image : expected.rows().values()) {
                reader.wrap(image);
                if (table == ITEM || (table == LINE && reader.getLong(1) == expected.office())) {
                    rowCount++;
                    hashSum += reader.computeHash();
                }
            }
            answer.writeVarint(rowCount);
            answer.writeFixedLong(hashSum);
        }
        try (Comparison comparison = ledger.startComparison(
                expected.view(),
                Comparison.createFirstQuery(SCHEMA, false),
                Comparison.Method.SHARED_SCAN,
                new DifferenceReport(expected.view()))) {
            comparison.processAnswer(answer.toByteArray());
            assertThat(comparison.getQuery().scopes())
                    .as("differing tables of office %d", expected.office())
                    .isEmpty();
        }
    }

    private byte[] encodeRow(int id, int reference) {
        RowWriter writer = new RowWriter(COLUMNS.size());
        writer.addLong(id);
        writer.addLong(reference);
        writer.addLong(random.nextInt(1000));
        return writer.finishRow();
    }
}
