package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeSorterTest {
    @ParameterizedTest
    @ValueSource(ints = {4096, 65_536, 1 << 20, 1 << 24})
    void returnsTheLastChangeOfEachKeyFromSortersThatShareABudget(int budget, @TempDir Path directory)
            throws IOException {
        Random random = new Random(budget);
        try (SortSpace space = new SortSpace(directory, budget)) {
            List<Model> models = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                models.add(new Model(space, index % 2 == 0));
            }
            for (int step = 0; step < 200; step++) {
                Model model = models.get(random.nextInt(models.size()));
                boolean isAscending = random.nextBoolean();
                long key = random.nextInt(10_000);
                for (int remaining = random.nextInt(1 << random.nextInt(14)); remaining > 0; remaining--) {
                    key = isAscending ? key + 1 + random.nextInt(9) : TestRecords.generateInteger(random);
                    model.addChange(key, random.nextInt(3) == 0 ? Model.DELETED : step);
                }
                if (step % 7 == 0) {
                    model.sorter.sortChanges();
                } else if (step % 31 == 0) {
                    model.discardChanges();
                }
                if (random.nextInt(4) == 0) {
                    model.assertChanges();
                }
            }
            for (Model model : models) {
                model.assertChanges();
            }
        }
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"RTRIM, 'a ', 'a '", "NOCASE, a, A"})
    void keepsEntriesThatDifferOnlyLateInTheirSecondField(
            Collation collation, String even, String odd, @TempDir Path directory) throws IOException {
        try (SortSpace space = new SortSpace(directory, 1 << 20)) {
            ChangeSorter sorter = new ChangeSorter(
                    space, KeyOrder.createIndexOrder(new Collation[] {collation, Collation.BINARY}, new boolean[2]));
            for (int number = 29; number >= 10; number--) {
                TestRecords.addEntry(sorter, List.of(number % 2 == 0 ? even : odd, "common prefix " + number), false);
            }

            List<Object> secondFields = new ArrayList<>();
            for (ChangeCursor change = sorter.openCursor(); change.advanceChange(); ) {
                secondFields.add(TestRecords.decodeChange(change).get(1));
            }
            assertThat(secondFields).hasSize(20).isSortedAccordingTo(Comparator.comparing(Object::toString));
        }
    }

    /** A sorter of rows, or of entries that hold the quotient and remainder of a key, and its expected content. */
    private static final class Model {
        static final long DELETED = -1;

        private final boolean isIndex;
        private final ChangeSorter sorter;
        private final Map<Long, Long> expected = new TreeMap<>();
        private boolean hasDuplicates;

        Model(SortSpace space, boolean isIndex) {
            this.isIndex = isIndex;
            sorter = new ChangeSorter(space, isIndex ? TestRecords.createBinaryOrder(2) : KeyOrder.ROWID);
        }

        void addChange(long key, long value) throws IOException {
            hasDuplicates |= expected.put(key, isIndex ? Math.min(value, 0) : value) != null;
            if (isIndex) {
                sorter.addIntegerEntry(key >> 7, key & 127, value == DELETED);
            } else if (value == DELETED) {
                sorter.addRowDelete(key);
            } else {
                TestRecords.addRow(sorter, key, List.of(value));
            }
        }

        void discardChanges() throws IOException {
            hasDuplicates = sorter.hasDroppedChanges();
            // Under a small budget, some of these are sorted before the last is added.
            for (int key = 0; isIndex && key < 2000; key++) {
                sorter.addIntegerEntry(key, 0, false);
            }
            sorter.discardChanges();
            expected.clear();
        }

        void assertChanges() throws IOException {
            List<Map.Entry<Long, Long>> actual = new ArrayList<>();
            for (ChangeCursor cursor = sorter.openCursor(); cursor.advanceChange(); ) {
                long key = cursor.getRowid() + (cursor.isIntegerEntry() ? cursor.getIntegerValue() << 7 : 0);
                long value = cursor.isDelete() ? DELETED : 0;
                if (!isIndex && !cursor.isDelete()) {
                    value = (Long) TestRecords.decodeChange(cursor).getFirst();
                }
                actual.add(Map.entry(key, value));
            }
            assertThat(actual).isEqualTo(List.copyOf(expected.entrySet()));
            ChangeCursor keys = sorter.openKeyCursor();
            for (Map.Entry<Long, Long> change : actual) {
                assertThat(keys.advanceChange()).isTrue();
                assertThat(keys.getRowid()).isEqualTo(isIndex ? change.getKey() & 127 : change.getKey());
                assertThat(keys.isDelete()).isEqualTo(change.getValue() == DELETED);
            }
            assertThat(sorter.hasDroppedChanges()).isEqualTo(hasDuplicates);
            assertThat(sorter.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }
}
