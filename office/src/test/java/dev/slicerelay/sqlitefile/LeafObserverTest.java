package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.sqlitefile.WrittenLeaf.Lookup;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Looks up every integer of a range in the leaves of random merges, and compares the results with those of SQL afterwards. */
class LeafObserverTest {
    private static final KeyOrder INDEX_ORDER = TestRecords.createBinaryOrder(2);
    private static final int RANGE = 3000;
    private static final int ROUND_COUNT = 24;

    private final Map<Long, Object> codes = new TreeMap<>();
    private int decidedCount;

    /** Each range has a boundary between two sizes of an integer. */
    @ParameterizedTest
    @ValueSource(longs = {-1500, 31_000, 8_387_000, Integer.MAX_VALUE - 1500, Integer.MIN_VALUE - 1500L})
    void decidesOnlyWhatTheMergedTreeHas(long first, @TempDir Path directory) throws Exception {
        TestDatabase database = new TestDatabase(directory.resolve("test.db"), 512);
        database.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, code); CREATE INDEX item_code ON item (code)");
        int tableRoot = database.findRootPage("item");
        int indexRoot = database.findRootPage("item_code");
        Random random = new Random(first);
        for (int round = 0; round < ROUND_COUNT; round++) {
            Map<Long, Object> changes = drawChanges(random, first, round == 0 ? 2000 : 1 << random.nextInt(12));
            if (round % 5 == 4) {
                applyBySql(database, changes);
                continue;
            }
            Recorder rowids = new Recorder(first);
            Recorder values = new Recorder(first);
            try (SortSpace space = new SortSpace(directory, 1 << 20)) {
                ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
                ChangeSorter entries = new ChangeSorter(space, INDEX_ORDER);
                addChanges(changes, rows, entries);
                database.commitEdit(editor -> {
                    editor.observeLeaves(tableRoot, rowids);
                    editor.observeLeaves(indexRoot, values);
                    editor.mergeChanges(tableRoot, KeyOrder.ROWID, rows.openCursor(), 0, null);
                    editor.mergeChanges(indexRoot, INDEX_ORDER, entries.openCursor(), 0, null);
                });
            }
            database.assertIntegrity();
            assertResults(rowids, database, "SELECT id FROM item");
            assertResults(values, database, "SELECT code FROM item WHERE typeof(code) = 'integer'");
        }
        assertThat(decidedCount).isGreaterThan(RANGE * ROUND_COUNT / 4);
    }

    /** A stored row among the result is deleted, and any other is inserted with its code. */
    private static Map<Long, Object> drawChanges(Random random, long first, int count) {
        int start = random.nextBoolean() ? 0 : random.nextInt(RANGE);
        int end = random.nextBoolean() ? RANGE : 1 + random.nextInt(start, RANGE);
        Map<Long, Object> changes = new TreeMap<>();
        for (int index = 0; index < count; index++) {
            long value = first + random.nextInt(start, end);
            Object code = switch (random.nextInt(200)) {
                case 0 -> TestRecords.NULL;
                case 1 -> value + 0.5;
                case 2 -> "x".repeat(random.nextInt(300));
                case 3, 4, 5, 6, 7, 8, 9, 10 -> value & 1;
                default -> value;
            };
            changes.put(first + random.nextInt(start, end), code);
        }
        return changes;
    }

    private void addChanges(Map<Long, Object> changes, ChangeSorter rows, ChangeSorter entries) throws IOException {
        for (Map.Entry<Long, Object> change : changes.entrySet()) {
            long id = change.getKey();
            Object stored = codes.remove(id);
            if (stored == null) {
                codes.put(id, change.getValue());
                TestRecords.addRow(rows, id, List.of(TestRecords.NULL, change.getValue()));
            } else {
                rows.addRowDelete(id);
            }
            TestRecords.addEntry(entries, List.of(stored == null ? change.getValue() : stored, id), stored != null);
        }
    }

    /** SQL leaves the cells of a leaf out of order. */
    private void applyBySql(TestDatabase database, Map<Long, Object> changes) throws Exception {
        try (Connection connection = database.openConnection();
                PreparedStatement statement = connection.prepareStatement("REPLACE INTO item VALUES (?, ?)")) {
            connection.setAutoCommit(false);
            for (Map.Entry<Long, Object> change : changes.entrySet()) {
                TestRecords.bindValues(statement, List.of(change.getKey(), change.getValue()));
                statement.executeUpdate();
            }
            connection.commit();
        }
        codes.putAll(changes);
    }

    private void assertResults(Recorder recorder, TestDatabase database, String query) throws Exception {
        Set<Object> stored =
                database.queryRows(query).stream().map(List::getFirst).collect(Collectors.toSet());
        recorder.results.values().removeIf(Lookup.UNKNOWN::equals);
        decidedCount += recorder.results.size();
        assertThat(recorder.results)
                .allSatisfy((value, result) ->
                        assertThat(result).isEqualTo(stored.contains(value) ? Lookup.FOUND : Lookup.MISSING));
    }

    private static final class Recorder implements LeafObserver {
        final Map<Long, Lookup> results = new HashMap<>();
        private final List<Long> values;

        Recorder(long first) {
            values = LongStream.range(first, first + RANGE).boxed().toList();
        }

        @Override
        public boolean acceptLeaf(WrittenLeaf leaf) throws IOException {
            while (results.size() < values.size()) {
                long value = values.get(results.size());
                Lookup result = leaf.findInteger(value);
                if (result == Lookup.LATER) {
                    return true;
                }
                results.put(value, result);
            }
            return false;
        }
    }
}
