package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static dev.slicerelay.closure.SyntheticFinvale.encodeKey;
import static dev.slicerelay.closure.SyntheticFinvale.encodeRow;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.rows.TableSampler;
import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.store.sets.OfficeSets;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs of a change of the definition, and the cases that {@code DefinitionChangePropertyTest} does not generate. */
class SliceStorePreparationTest {
    private static final Definition FINVALE = SyntheticFinvale.createDefinition();
    private static final int OFFICE = 0;
    private static final int PARENT = 1;
    private static final int CHILD = 2;
    private static final int KEY_COLUMN = 0;
    private static final int VERSION_COLUMN = 1;
    private static final int REFERENCE_COLUMN = 3;

    private final Lock lock = new ReentrantLock();

    @TempDir
    Path directory;

    @Test
    void memoryAndImagesAreEstimatedFromSamples() {
        SyntheticFinvale data = new SyntheticFinvale(4_000_000, 300);
        List<TableProfile> profiles = Stream.of(Entity.values())
                .map(entity -> new TableProfile(
                        FINVALE.schema().getTable(entity.ordinal()),
                        new TableSize(data.getRowCount(entity), 40 * data.getRowCount(entity)),
                        LongStream.range(0, data.getRowCount(entity) < 10_000 ? 0 : 12)
                                .map(run -> run * data.getRowCount(entity) / 12)
                                .mapToObj(firstId -> LongStream.range(firstId, firstId + TableSampler.RUN_ROW_COUNT)
                                        .mapToObj(id -> data.createRow(entity, id, 0))
                                        .toList())
                                .toList()))
                .toList();
        try (SliceStore sliceStore = SliceStore.create(directory, FINVALE)) {
            data.loadInto(sliceStore);
            commitNext(sliceStore);

            assertThat((double) new MemoryEstimator(FINVALE, profiles).estimateBytes() / sliceStore.getMemoryBytes())
                    .isBetween(0.6, 1.1);
            assertThat(profiles.stream()
                                    .mapToDouble(TableProfile::estimateImageBytes)
                                    .sum()
                            / sliceStore.getLiveImageBytes())
                    .isBetween(0.75, 1.25);
        }
    }

    @Test
    void preparationTakesBoundedStepsAndFreesWhatItReplaces() {
        SyntheticFinvale data = new SyntheticFinvale(600_000, 300);
        LongAdder customerTests = new LongAdder();
        LongAdder priceTests = new LongAdder();
        Definition base = addFilter(FINVALE, Entity.CUSTOMER, -1, customerTests);
        try (SliceStore sliceStore = SliceStore.create(directory, base)) {
            data.loadInto(sliceStore);
            commitNext(sliceStore);
            customerTests.reset();

            List<Long> memoryBytes = new ArrayList<>();
            for (int excludedId = 1; excludedId <= 8; excludedId++) {
                Definition next = addFilter(base, Entity.PRICE, excludedId, priceTests);
                assertThat(sliceStore.prepareDefinition(next).isEmpty()).isTrue();
                while (sliceStore.advancePreparation(lock, 100_000) < 1) {
                    assertThat(priceTests.sumThenReset()).isLessThan(data.getRowCount(Entity.PRICE) / 4);
                    assertThat(commitNext(sliceStore).size()).isZero();
                }
                sliceStore.changeDefinition(next);
                assertThat(commitNext(sliceStore).size())
                        .as("two prices, and at most their parents")
                        .isBetween(1, 20);
                assertThat(priceTests.sum() + customerTests.sum()).isZero();
                runIdleBatches(sliceStore);
                memoryBytes.add(sliceStore.getMemoryBytes());
            }
            assertThat(memoryBytes.getLast() - memoryBytes.get(2))
                    .isLessThan(Integer.BYTES * data.getRowCount(Entity.PRICE));
        }
    }

    private static Definition addFilter(Definition definition, Entity entity, int excludedId, LongAdder testCount) {
        Rule.Filter filter = new Rule.Filter("id <> " + excludedId, "id <> " + excludedId, row -> {
            testCount.increment();
            return row.getLong(KEY_COLUMN) != excludedId;
        });
        List<Rule> rules = definition.rules().stream()
                .map(rule -> rule.table() == entity.ordinal()
                        ? new Rule(rule.table(), rule.selector(), filter, rule.line())
                        : rule)
                .toList();
        return new Definition(100L + excludedId, definition.schema(), 0, true, rules);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false"})
    void keyThatBecomesUniqueInActivatingBatchFindsSurvivingRow(int survivingId, boolean childFollowsParent) {
        try (SliceStore sliceStore = createSliceStore(createDefinition(1, 3, List.of()))) {
            IntStream.rangeClosed(1, 3).forEach(id -> sliceStore.upsertRow(PARENT, encodeRow(id, 7, id)));
            commitNext(sliceStore);
            Definition linked = createDefinition(2, 3, List.of(createForeignKey(VERSION_COLUMN)));
            List<Rule> rules = new ArrayList<>(linked.rules().subList(0, childFollowsParent ? 2 : 1));
            rules.add(new Rule(CHILD, new Rule.OfficeColumn(VERSION_COLUMN), null, 3));
            Definition next = new Definition(2, linked.schema(), OFFICE, true, rules);
            sliceStore.prepareDefinition(next);
            assertThat(sliceStore.advancePreparation(lock)).isEqualTo(1.0);
            sliceStore.upsertRow(CHILD, encodeRow(1, 3, 7));
            commitNext(sliceStore);

            sliceStore.changeDefinition(next);
            IntStream.rangeClosed(1, 3)
                    .filter(id -> id != survivingId)
                    .forEach(id -> sliceStore.deleteRow(PARENT, encodeKey(id)));
            commitNext(sliceStore);

            int set = childFollowsParent
                    ? sliceStore.getSet(CHILD, sliceStore.findRow(CHILD, encodeKey(1)))
                    : sliceStore.getSet(PARENT, sliceStore.findRow(PARENT, encodeKey(survivingId)));
            assertThat(IntStream.rangeClosed(1, 3)
                            .filter(id -> sliceStore
                                    .getSets()
                                    .containsOffice(set, sliceStore.findOfficeSlot(Integer.toString(id)))))
                    .containsOnly(survivingId, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void parentThatIsDeletedDuringPreparationPassesItsChildrenToNoOtherRow(int stepCount) {
        Definition base = createDefinition(1, 3, List.of());
        try (SliceStore sliceStore = createSliceStore(base)) {
            sliceStore.upsertRow(PARENT, encodeRow(7, 0, 1));
            sliceStore.upsertRow(CHILD, encodeRow(1, 0, 7));
            commitNext(sliceStore);
            Schema schema = new Schema(1, base.schema().tables(), List.of(createForeignKey(KEY_COLUMN)));
            Definition next =
                    new Definition(2, schema, OFFICE, true, List.of(new Rule(CHILD, new Rule.AllOffices(), null, 1)));
            sliceStore.prepareDefinition(next);
            IntStream.range(0, stepCount).forEach(_ -> sliceStore.advancePreparation(lock, 1));

            sliceStore.deleteRow(PARENT, encodeKey(7));
            commitNext(sliceStore);
            runIdleBatches(sliceStore);
            sliceStore.changeDefinition(next);
            sliceStore.upsertRow(PARENT, encodeRow(8, 0, 1));
            commitNext(sliceStore);

            assertThat(sliceStore.getSet(PARENT, sliceStore.findRow(PARENT, encodeKey(8))))
                    .isEqualTo(OfficeSets.EMPTY);
        }
    }

    @Test
    void droppedForeignKeyFreesKeysOfMissingParents() {
        try (SliceStore sliceStore = createSliceStore(createDefinition(1, 3, List.of(createForeignKey(KEY_COLUMN))))) {
            sliceStore.upsertRow(CHILD, encodeRow(1, 0, 7));
            commitNext(sliceStore);
            runIdleBatches(sliceStore);
            assertThat(sliceStore.findRow(PARENT, encodeKey(7))).isNotNegative();

            sliceStore.changeDefinition(createDefinition(2, 3, List.of()));
            commitNext(sliceStore);
            runIdleBatches(sliceStore);

            assertThat(sliceStore.findRow(PARENT, encodeKey(7))).isEqualTo(Slices.NOT_FOUND);
        }
    }

    @Test
    void droppedTableFreesItsImagesAndMemoryAfterRestart() {
        Definition next = createDefinition(2, 2, List.of());
        try (SliceStore sliceStore = createSliceStore(createDefinition(1, 3, List.of()))) {
            IntStream.range(0, 50_000).forEach(id -> sliceStore.upsertRow(CHILD, encodeRow(id, 0, 0)));
            commitNext(sliceStore);
            // These ids are still retired, and not yet discarded, after the restart.
            IntStream.range(49_990, 50_000).forEach(id -> sliceStore.deleteRow(CHILD, encodeKey(id)));
            commitNext(sliceStore);
            sliceStore.changeDefinition(next);
            commitNext(sliceStore);
            sliceStore.releaseHorizons(0, 0);
            sliceStore.startCheckpoint().join();
        }
        long imageBytes = computeImageBytes();
        try (SliceStore sliceStore = SliceStore.open(directory, next).orElseThrow()) {
            long memoryBytes = sliceStore.getMemoryBytes();
            runIdleBatches(sliceStore);
            sliceStore.startCheckpoint().join();
            runIdleBatches(sliceStore);

            assertThat(computeImageBytes()).isLessThan(imageBytes / 10);
            assertThat(sliceStore.getMemoryBytes()).isLessThan(memoryBytes / 2);
        }
    }

    private long computeImageBytes() {
        return Stream.of(requireNonNull(directory.toFile().listFiles((_, name) -> name.startsWith("images"))))
                .mapToLong(File::length)
                .sum();
    }

    private SliceStore createSliceStore(Definition definition) {
        SliceStore sliceStore = SliceStore.create(directory, definition);
        IntStream.rangeClosed(1, 3).forEach(id -> sliceStore.loadRows(OFFICE, List.of(encodeRow(id, 0))));
        commitNext(sliceStore);
        return sliceStore;
    }

    private static ForeignKey createForeignKey(int parentColumn) {
        return new ForeignKey("child_parent", CHILD, List.of(REFERENCE_COLUMN), PARENT, List.of(parentColumn));
    }

    /** Parents name their office, and children follow their parent through the only element of {@code keys}, if any. */
    private static Definition createDefinition(long id, int tableCount, List<ForeignKey> keys) {
        List<Table> tables = Stream.of(Entity.BRANCH, Entity.CUSTOMER, Entity.ADDRESS)
                .limit(tableCount)
                .map(entity -> FINVALE.schema().getTable(entity.ordinal()))
                .toList();
        List<Rule> rules = List.of(
                new Rule(PARENT, new Rule.OfficeColumn(REFERENCE_COLUMN), null, 1),
                new Rule(CHILD, new Rule.ChildOf(0), null, 2));
        return new Definition(id, new Schema(1, tables, keys), OFFICE, true, rules.subList(0, 1 + keys.size()));
    }

    private static void runIdleBatches(SliceStore sliceStore) {
        for (int batch = 0; batch < 100; batch++) {
            sliceStore.releaseHorizons(
                    sliceStore.getPosition().horizon(), sliceStore.getPosition().horizon());
            commitNext(sliceStore);
        }
    }
}
