package dev.slicerelay.ledger.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.rows.RowImages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanBuilderTest {
    private static final int ROW_COUNT = 10_000;
    private static final int GROUP_ROW_COUNT = 64;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true),
            new Column(2, "code", ValueKind.TEXT, 0, "text", true));
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    defineTable(1, List.of(0)),
                    defineTable(2, List.of(0)),
                    defineTable(3, List.of(1)),
                    defineTable(4, List.of(1, 0))),
            List.of());
    private static final List<Integer> SORTED_IDS =
            IntStream.range(-ROW_COUNT / 2, ROW_COUNT / 2).boxed().toList();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void scatteredRowsAreSortedByKey(int table) throws IOException {
        List<Integer> ids = new ArrayList<>(SORTED_IDS);
        Collections.shuffle(ids, new SplittableRandom(1));
        assertThat(planEachOperation(table, ids).values()).containsExactly(SORTED_IDS, SORTED_IDS, SORTED_IDS);
    }

    @Test
    void repeatedPassesOverTheKeyRangeAreSorted() throws IOException {
        List<Integer> ids = SORTED_IDS.stream()
                .sorted(Comparator.comparingInt(id -> id & 3))
                .toList();
        assertThat(planEachOperation(1, ids).values()).containsExactly(SORTED_IDS, SORTED_IDS, SORTED_IDS);
    }

    @Test
    void orderedBlocksAreSorted() throws IOException {
        List<Integer> ids = SORTED_IDS.stream()
                .sorted(Comparator.comparingLong(id -> Hashing.addLong(0, id / (GROUP_ROW_COUNT / 4))))
                .toList();
        assertThat(planEachOperation(1, ids).values()).containsExactly(SORTED_IDS, SORTED_IDS, SORTED_IDS);
    }

    /** The first scan has the even rows of each block and the second the odd ones, so their spans interleave. */
    @Test
    void interleavedSpansAreSorted() throws IOException {
        assertThat(planEachOperation(1, SORTED_IDS, 2).values()).containsExactly(SORTED_IDS, SORTED_IDS, SORTED_IDS);
    }

    @Test
    void displacedRowsAreSorted() throws IOException {
        List<Integer> ids = new ArrayList<>(SORTED_IDS);
        SplittableRandom random = new SplittableRandom(1);
        random.ints(ROW_COUNT / 20, 0, ROW_COUNT)
                .forEach(index -> Collections.swap(ids, index, random.nextInt(ROW_COUNT)));
        assertThat(planEachOperation(1, ids, 3).values()).containsExactly(SORTED_IDS, SORTED_IDS, SORTED_IDS);
    }

    private Map<Operation, List<Integer>> planEachOperation(int table, List<Integer> ids) throws IOException {
        return planEachOperation(table, ids, 1);
    }

    /** Plans an insert, an update and a delete of each row, and returns the ids of each operation in the plan's order. */
    private Map<Operation, List<Integer>> planEachOperation(int table, List<Integer> ids, int scanCount)
            throws IOException {
        Definition definition =
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(table, new Rule.AllOffices(), null, 1)));
        try (SliceStore sliceStore = SliceStore.create(directory.resolve("store"), definition)) {
            sliceStore.loadRows(0, List.of(encodeRow(1)));
            sliceStore.loadRows(
                    table, ids.stream().map(PlanBuilderTest::encodeRow).toList());
            sliceStore.commitBatch(new Position(1, 1, 1));
            LedgerOptions options = new LedgerOptions(
                    Duration.ofDays(1),
                    Duration.ofDays(1),
                    1 << 20,
                    GROUP_ROW_COUNT,
                    1000,
                    0,
                    1 << 30,
                    Runnable::run,
                    new SplittableRandom(1),
                    () -> 0);
            Ledger ledger = new Ledger(
                    sliceStore, 1, sliceStore.getPosition(), new ReentrantLock(), directory.resolve("ledger"), options);
            try (SliceView view = ledger.openView("1");
                    PlanBuilder builder = new PlanBuilder(directory, options, SCHEMA, sliceStore.getImages())) {
                IntStream.range(0, scanCount)
                        .forEach(scan -> view.scanRows(table, -1, (row, address) -> {
                            if (row % scanCount == scan) {
                                builder.insertRow(table, row, address);
                                builder.updateRow(table, row, address, address);
                                builder.deleteKey(
                                        table,
                                        encodeKey(table, sliceStore.getImages().readImage(address)));
                            }
                        }));
                try (Plan plan = builder.buildPlan(view)) {
                    return readIds(plan, table, sliceStore.getImages());
                }
            }
        }
    }

    private static Map<Operation, List<Integer>> readIds(Plan plan, int table, RowImages images) {
        Map<ByteBuffer, Integer> idsByKey = new HashMap<>();
        SORTED_IDS.forEach(id -> idsByKey.put(ByteBuffer.wrap(encodeKey(table, encodeRow(id))), id));
        Map<Operation, List<Integer>> ids = new EnumMap<>(Operation.class);
        for (int index = 0; index < plan.getGroupCount(); index++) {
            RowGroup group = plan.readGroup(index);
            for (RowGroup.Entry entry : group.readEntries(SCHEMA, images, 0, Integer.MAX_VALUE)) {
                assertThat(entry.oldImage()).isEqualTo(group.operation() == Operation.UPDATE ? entry.image() : null);
                byte[] key = group.operation() == Operation.DELETE ? entry.image() : encodeKey(table, entry.image());
                ids.computeIfAbsent(group.operation(), _ -> new ArrayList<>()).add(idsByKey.get(ByteBuffer.wrap(key)));
            }
        }
        return ids;
    }

    private static Table defineTable(int id, List<Integer> keyColumns) {
        return new Table(id, "public", "table" + id, COLUMNS, keyColumns, List.of(), List.of());
    }

    private static byte[] encodeKey(int table, byte[] image) {
        return RowWriter.encodeKey(SCHEMA.getTable(table), new RowReader(COLUMNS).wrap(image));
    }

    /** The codes have the order of the ids, and a common prefix of more than eight bytes. */
    private static byte[] encodeRow(int id) {
        RowWriter writer = new RowWriter(2);
        writer.addLong(id);
        writer.addString("customer-" + (id + 10 * ROW_COUNT + ROW_COUNT));
        return writer.finishRow();
    }
}
