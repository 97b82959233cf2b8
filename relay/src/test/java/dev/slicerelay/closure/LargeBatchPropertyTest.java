package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.sets.BlockComparer;
import dev.slicerelay.store.sets.SetStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks batches that are large enough for several threads and for {@link BlockComparer}. The kinds form trees, chains and a few cycles. */
class LargeBatchPropertyTest {
    private static final int OFFICE_COUNT = 12;
    private static final int LIST_COUNT = 12;
    private static final int KIND_COUNT = 1500;
    private static final int PRODUCT_COUNT = 1500;
    private static final int PRICE_COUNT = 3000;
    private static final int FAMILY_COLUMN = 3;

    private final Map<RowKey, byte[]> rows = new HashMap<>();
    private final List<RandomDatabase.Write> writes = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "false, 2", "true, 0", "true, 1", "true, 2"})
    void incrementalClosureEqualsEvaluationFromScratch(
            boolean keepsUnions, int recursiveRuleCount, @TempDir Path directory) {
        Random random = new Random(Boolean.hashCode(keepsUnions) * 31L + Boolean.hashCode(recursiveRuleCount > 0));
        Definition definition = createDefinition(recursiveRuleCount);
        IntStream.range(0, OFFICE_COUNT).forEach(id -> writeRow(definition, Entity.BRANCH, id));
        IntStream.range(0, LIST_COUNT).forEach(id -> writeRow(definition, Entity.PRICE_LIST, id, 0));
        IntStream.range(0, 300).forEach(id -> writeRow(definition, Entity.BRAND, id));
        IntStream.range(0, 60).forEach(id -> writeRow(definition, Entity.FAMILY, id));
        IntStream.range(0, 2).forEach(id -> writeRow(definition, Entity.SUPPLIER, id));
        changeRows(definition, random, 1);
        try (SliceStore store = SliceStore.create(directory, definition)) {
            if (keepsUnions) {
                ((SetStore) store.getSets()).setSlotLimit(SetStore.MIN_UNION_SLOTS);
            }
            rows.forEach((key, image) -> store.loadRows(key.table(), List.of(image)));
            commitNext(store);
            SliceStoreChecker checker = new SliceStoreChecker(store, rows);
            for (double fraction : new double[] {0, 0.01, 0.5, 0, 0.1}) {
                writes.clear();
                changeRows(definition, random, fraction);
                writes.forEach(write -> write.applyTo(store));
                ChangeSet changes = commitNext(store);
                assertThat(changes.size()).isGreaterThan(BlockComparer.MIN_BATCH_SIZE);
                checker.checkCommit(changes, rows);
                store.releaseHorizons(1, 1);
            }
        }
    }

    /** The first recursive rule selects each kind whose family has the id of an office, with its descendants. The second adds their ancestors. */
    private static Definition createDefinition(int recursiveRuleCount) {
        Definition base = SyntheticFinvale.createDefinition();
        List<Rule> rules = new ArrayList<>(base.rules());
        if (recursiveRuleCount > 0) {
            int selfKey = base.schema().foreignKeys().stream()
                    .map(ForeignKey::name)
                    .toList()
                    .indexOf("kind_kind");
            rules.add(new Rule(Entity.KIND.ordinal(), new Rule.OfficeColumn(FAMILY_COLUMN), null, rules.size() + 1));
            rules.add(new Rule(Entity.KIND.ordinal(), new Rule.ChildOf(selfKey), null, rules.size() + 1));
            if (recursiveRuleCount > 1) {
                rules.add(new Rule(Entity.KIND.ordinal(), new Rule.ParentOf(selfKey), null, rules.size() + 1));
            }
        }
        return new Definition(base.id(), base.schema(), 0, true, rules);
    }

    /** Assigns the lists anew, and gives {@code fraction} of the other rows new references. */
    private void changeRows(Definition definition, Random random, double fraction) {
        for (int id = 0; id < 2 * LIST_COUNT; id++) {
            writeRow(definition, Entity.ASSIGNMENT, id, random.nextInt(OFFICE_COUNT), random.nextInt(LIST_COUNT));
        }
        for (int id = 0; id < PRICE_COUNT; id++) {
            if (id < KIND_COUNT && random.nextDouble() < fraction) {
                writeRow(definition, Entity.KIND, id, random.nextInt(200), chooseParentKind(random, id));
            }
            if (id < PRODUCT_COUNT && random.nextDouble() < fraction) {
                writeRow(definition, Entity.PRODUCT, id, random.nextInt(KIND_COUNT), random.nextInt(300), id % 2);
            }
            if (random.nextDouble() < fraction) {
                writeRow(definition, Entity.PRICE, id, id % LIST_COUNT, random.nextInt(PRODUCT_COUNT), 0);
            }
        }
    }

    private static int chooseParentKind(Random random, int id) {
        return switch (random.nextInt(20)) {
            case 0 -> KIND_COUNT;
            case 1 -> id + random.nextInt(4);
            case 2, 3, 4, 5, 6, 7 -> Math.max(0, id - 1);
            default -> id / 4;
        };
    }

    private void writeRow(Definition definition, Entity entity, int id, long... references) {
        byte[] image = SyntheticFinvale.encodeRow(id, 0, references);
        RowKey key = RowKey.fromImage(definition.schema(), entity.ordinal(), image);
        rows.put(key, image);
        writes.add(new RandomDatabase.Write(key, image));
    }
}
