package dev.slicerelay.closure;

import static dev.slicerelay.closure.SliceStorePropertyTest.commitNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.rows.RowImages;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The versioned layouts and the partitions of stored rows. */
class StoredTableTest {
    private static final int KEY_COUNT = 300;
    private static final Column KEY = new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true);

    private final Path directory;
    private Table table = createTable(List.of(KEY));
    private SliceStore sliceStore;

    StoredTableTest(@TempDir Path directory) {
        this.directory = directory;
        sliceStore = SliceStore.create(directory, createDefinition(table));
    }

    @AfterEach
    void closeSliceStore() {
        sliceStore.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsEveryVersionAsItsSuccessiveConversions(int seed) {
        Random random = new Random(seed);
        Map<Integer, byte[]> expectedImages = new HashMap<>();
        commitNext(sliceStore);
        for (int step = 2; step < 80; step++) {
            RowImages oldView = sliceStore.getImages();
            Map<Long, byte[]> oldImages = new HashMap<>();
            expectedImages.forEach((id, image) -> oldImages.put(findAddress(id), image));
            Table previous = table;
            table = changeColumns(random, step);
            sliceStore.changeDefinition(createDefinition(table));
            UnaryOperator<byte[]> converter = TableDiff.between(previous, table).createConverter();
            expectedImages.replaceAll((_, image) -> UnreadableRows.isMarked(previous, image)
                    ? UnreadableRows.markImage(converter.apply(image))
                    : converter.apply(image));
            // An upsert of the converted image is no change either.
            expectedImages.values().stream().limit(5).forEach(image -> sliceStore.upsertRow(0, image));
            commitNext(sliceStore);
            assertThat(expectedImages.keySet()).allMatch(id -> oldImages.containsKey(findAddress(id)));

            for (int id : random.ints(20, 0, KEY_COUNT).toArray()) {
                byte[] image = createImage(id, random);
                expectedImages.put(id, random.nextInt(10) == 0 ? UnreadableRows.markImage(image) : image);
            }
            expectedImages.values().forEach(image -> sliceStore.upsertRow(0, image));
            commitNext(sliceStore);
            oldImages.forEach(
                    (address, image) -> assertThat(oldView.readImage(address)).isEqualTo(image));
            if (step % 25 == 0) {
                reopenSliceStore();
            }
            expectedImages.forEach(
                    (id, image) -> assertThat(sliceStore.getImages().readImage(findAddress(id)))
                            .isEqualTo(image));
        }
    }

    @Test
    void givesTheRowOfAReusedKeyANewCreationHorizon() {
        Column value = new Column(2, "value", ValueKind.INTEGER, 0, "bigint", true);
        sliceStore.close();
        table = createTable(List.of(KEY, value));
        sliceStore = SliceStore.create(directory, createDefinition(table));
        for (int id = 0; id < 4; id++) {
            sliceStore.loadRows(0, List.of(encodeRow(id, 0)));
        }
        commitNext(sliceStore);
        sliceStore.deleteRow(0, encodeKey(0));
        sliceStore.upsertRow(0, encodeRow(0, 1));
        sliceStore.deleteRow(0, encodeKey(1));
        sliceStore.upsertRow(0, encodeRow(1, 0));
        sliceStore.upsertRow(0, encodeRow(2, 1));
        sliceStore.upsertRow(0, encodeRow(3, 1));
        sliceStore.deleteRow(0, encodeKey(3));
        sliceStore.upsertRow(0, encodeRow(3, 1));
        commitNext(sliceStore);
        long horizon = sliceStore.getPosition().horizon();
        assertThat(List.of(0, 1, 2, 3))
                .map(id -> sliceStore.getImages().getCreatedHorizon(findAddress(id)))
                .containsExactly(horizon, 0L, 0L, horizon);
    }

    @Test
    void deletesOnlyTheRowsOfTheNamedPartitions() {
        Random random = new Random(0);
        for (int id = 0; id < 9; id++) {
            sliceStore.loadRows(0, id / 3 - 1, List.of(createImage(id, random)));
        }
        commitNext(sliceStore);
        sliceStore.deleteRow(0, 1, encodeKey(0));
        sliceStore.deleteRow(0, 1, encodeKey(8));
        sliceStore.replacePartitions(0, Set.of(0));
        sliceStore.upsertRow(0, 7, createImage(3, random));
        commitNext(sliceStore);
        assertThat(listIds()).containsExactly(0, 1, 2, 3, 6, 7);

        reopenSliceStore();
        sliceStore.replacePartitions(0, Set.of(-1));
        sliceStore.upsertRow(0, 7, createImage(1, random));
        commitNext(sliceStore);
        assertThat(listIds()).containsExactly(1, 3, 6, 7);
        sliceStore.replacePartitions(0, Set.of(7, 8));
        commitNext(sliceStore);
        assertThat(listIds()).containsExactly(6, 7);
    }

    private Table changeColumns(Random random, int newId) {
        List<Column> columns = new ArrayList<>(table.columns());
        Column chosen = columns.get(random.nextInt(columns.size()));
        String initialValue = random.nextBoolean() ? null : Integer.toString(random.nextInt());
        switch (random.nextInt(6)) {
            case 0, 1 -> columns.add(new Column(newId, "c" + newId, ValueKind.TEXT, 0, "text", false, initialValue));
            case 2 -> columns.add(new Column(newId, "c" + newId, ValueKind.INTEGER, 0, "bigint", false, initialValue));
            case 3 -> columns.removeIf(column -> column.equals(chosen) && !column.equals(KEY));
            case 4 -> columns.replaceAll(column -> column.equals(KEY) ? KEY : column.withInitialValue(initialValue));
            default -> Collections.shuffle(columns, random);
        }
        return createTable(columns);
    }

    private static Table createTable(List<Column> columns) {
        return new Table(1, "public", "item", columns, List.of(columns.indexOf(KEY)), List.of(), List.of());
    }

    private static Definition createDefinition(Table item) {
        Table offices = new Table(2, "public", "branch", List.of(KEY), List.of(0), List.of(), List.of());
        Schema schema = new Schema(0, List.of(item, offices), List.of());
        return new Definition(
                item.toString().hashCode(), schema, 1, false, List.of(new Rule(0, new Rule.AllOffices(), null, 1)));
    }

    private byte[] createImage(int id, Random random) {
        return CopyText.forRows(createDefinition(table).schema(), 0)
                .parseValues(column -> table.keyColumns().contains(column)
                        ? formatKey(id)
                        : random.nextInt(3) == 0 ? null : Long.toString(random.nextLong() >> random.nextInt(64)));
    }

    /** The value exceeds 32 bits, so that each look-up reads the key from an image. */
    private static String formatKey(int id) {
        return Long.toString((1L << 40) + id);
    }

    private byte[] encodeRow(int id, int value) {
        return CopyText.forRows(createDefinition(table).schema(), 0)
                .parseValues(column -> column == 0 ? formatKey(id) : Integer.toString(value));
    }

    private byte[] encodeKey(int id) {
        return CopyText.forKeys(table).parseValues(_ -> formatKey(id));
    }

    private long findAddress(int id) {
        int row = sliceStore.findRow(0, encodeKey(id));
        return row == Slices.NOT_FOUND ? RowImages.ABSENT : sliceStore.getAddress(0, row);
    }

    private int[] listIds() {
        return IntStream.range(0, KEY_COUNT)
                .filter(id -> findAddress(id) != RowImages.ABSENT)
                .toArray();
    }

    private void reopenSliceStore() {
        sliceStore.startCheckpoint().join();
        sliceStore.close();
        sliceStore = SliceStore.open(directory, createDefinition(table)).orElseThrow();
    }
}
