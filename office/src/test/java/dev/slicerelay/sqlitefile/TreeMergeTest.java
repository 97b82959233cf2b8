package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeMergeTest {
    private static final KeyOrder PAIR_ORDER = TestRecords.createBinaryOrder(2);
    private static final int TABLE_ROOT = 2;
    private static final int INDEX_ROOT = 3;

    private final TestDatabase database;
    private final SortSpace space;

    TreeMergeTest(@TempDir Path directory) throws SQLException {
        database = new TestDatabase(directory.resolve("test.db"), 512);
        space = new SortSpace(directory, 1 << 20);
        database.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, code UNIQUE, note)");
    }

    @AfterEach
    void closeSpace() throws IOException {
        space.close();
    }

    @Test
    void writesOnlyThePagesThatChange() throws Exception {
        database.insertSeries("item", 100_000, "n, n, 'old'");
        ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
        for (long id : new long[] {10, 20_000, 40_000}) {
            TestRecords.addRow(rows, id, List.of(TestRecords.NULL, id, "new"));
        }
        FileTransaction transaction = mergeRows(rows);
        assertThat(transaction.writeCount).as("three leaves and page 1").isEqualTo(4);
        assertThat((long) transaction.readCount).isLessThan(database.queryLong("PRAGMA page_count") / 25);
        assertThat(database.queryLong("SELECT sum(id) FROM item WHERE note = 'new'"))
                .isEqualTo(60_010);

        for (long id = 20_000; id < 21_000; id++) {
            TestRecords.addRow(rows, id, List.of(TestRecords.NULL, id, "old"));
            rows.addRowDelete(-id);
        }
        assertThat(mergeRows(rows).writeCount).as("changes without an effect").isLessThan(8);
        database.assertIntegrity();
    }

    @Test
    void keepsPagesFilledAndReusesFreePagesOverManyMoves() throws Exception {
        Random random = new Random(1);
        ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
        ChangeSorter entries = new ChangeSorter(space, PAIR_ORDER);
        long maxUsedCount = 0;
        for (int move = 0; move < 40; move++) {
            boolean isDelete = move % 2 == 1;
            double share = move == 0 ? 1 : Math.pow(random.nextDouble(), 3);
            for (long id = 0; id < 20_000; id++) {
                if (random.nextDouble() < share) {
                    addItem(rows, entries, id, id * 7919 % 20_011, isDelete);
                }
            }
            mergeItems(rows, entries);
            String fill = "SELECT CAST(%s(100 - 100 * unused / pgsize) AS INTEGER) FROM dbstat"
                    + " WHERE pagetype = 'leaf' AND path != '/'";
            assertThat(database.queryLong(fill.replace("%s", "min"))).isGreaterThanOrEqualTo(45);
            assertThat(database.queryLong(fill.replace("%s", "avg"))).isBetween(move == 0 ? 90L : 65L, 95L);
            maxUsedCount = Math.max(maxUsedCount, database.queryLong("SELECT count(*) FROM dbstat"));
        }
        assertThat(database.queryLong("PRAGMA page_count")).isLessThan(maxUsedCount + 40);
        database.assertIntegrity();
    }

    @Test
    void findsADuplicateOnEitherSideOfEveryEntry() throws Exception {
        database.insertSeries("item", 3000, "n, n, NULL");
        try (FileTransaction transaction = new FileTransaction(database.file(), database.pageSize())) {
            assertThat(new InPlaceEditor(transaction)
                            .openCursor(TABLE_ROOT, KeyOrder.ROWID)
                            .findMaxRowid())
                    .isEqualTo(3000);
        }
        ChangeSorter entries = new ChangeSorter(space, PAIR_ORDER);
        for (long code = 1; code <= 3000; code++) {
            for (long rowid : new long[] {0, 5000}) {
                entries.addIntegerEntry(code, rowid, false);
                assertDuplicate(entries);
            }
        }
        entries.addIntegerEntry(4000, 1, false);
        entries.addIntegerEntry(4000, 2, false);
        assertDuplicate(entries);
    }

    @Test
    void findsADuplicateBeyondADeletedSeparator() throws Exception {
        database.insertSeries("item", 500, "n, n, NULL");
        ChangeSorter entries = new ChangeSorter(space, PAIR_ORDER);
        for (long code = 1; code < 500; code++) {
            entries.addIntegerEntry(code, code, true);
            entries.addIntegerEntry(code + 1, 0, false);
            assertDuplicate(entries);
        }
    }

    @Test
    void judgesUniquenessByTheFinalStateAndTreatsNullsAsDistinct() throws Exception {
        database.insertSeries("item", 3000, "n, n, NULL");
        ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
        ChangeSorter entries = new ChangeSorter(space, PAIR_ORDER);
        for (long id = 1; id <= 3000; id++) {
            addItem(rows, entries, id, id, true);
            addItem(rows, entries, id, id % 3 == 0 ? TestRecords.NULL : 3001 - id, false);
        }
        mergeItems(rows, entries);
        database.assertIntegrity();
        assertThat(database.queryLong("SELECT id FROM item WHERE code = 3000")).isEqualTo(1);
    }

    @Test
    void letsTheListenerKeepAStoredField() throws Exception {
        database.insertSeries("item", 100, "n, NULL, printf('%.*c', n * n * n * 2, 'x')");
        database.executeSql("ALTER TABLE item ADD COLUMN amount");
        ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
        for (long id = 1; id <= 100; id += 11) {
            TestRecords.addRow(rows, id, List.of(id));
        }
        RecordWriter writer = new RecordWriter();
        database.commitEdit(editor ->
                editor.mergeChanges(TABLE_ROOT, KeyOrder.ROWID, rows.openCursor(), 0, (change, old) -> {
                    assertThat(Objects.requireNonNull(old).getFieldCount()).isEqualTo(3);
                    writer.startRecord();
                    for (int field = 0; field < 3; field++) {
                        writer.appendField(old, field);
                    }
                    writer.appendInteger(change.getRowid());
                    writer.finishRecord();
                    return writer;
                }));
        database.assertIntegrity();
        assertThat(database.queryLong(
                        "SELECT count(*) FROM item WHERE amount = id AND note = printf('%.*c', id * id * id * 2, 'x')"))
                .isEqualTo(10);
    }

    @Test
    void movesCellsOfThreeBytesBetweenLeavesAndInteriorPages() throws Exception {
        database.executeSql("CREATE TABLE tag (name PRIMARY KEY) WITHOUT ROWID");
        int root = database.findRootPage("tag");
        KeyOrder order = TestRecords.createBinaryOrder(1);
        for (long negativeCount = 0; negativeCount < 100; negativeCount++) {
            database.executeSql("DELETE FROM tag");
            for (boolean isDelete : new boolean[] {false, true}) {
                ChangeSorter tags = new ChangeSorter(space, order);
                for (long name = -negativeCount; name < 300; name++) {
                    TestRecords.addEntry(tags, List.of(name), isDelete && name != 0 && name != 1);
                }
                database.commitEdit(editor -> editor.mergeChanges(root, order, tags.openCursor(), 0, null));
                database.assertIntegrity();
            }
            assertThat(database.queryRows("SELECT * FROM tag")).containsExactly(List.of(0L), List.of(1L));
        }
    }

    @Test
    void createsTablesWhileTheSchemaOutgrowsPageOne() throws Exception {
        for (long number = 10; number < 110; number++) {
            long rowid = number;
            String name = "t" + number;
            long cookie = database.queryLong("PRAGMA schema_version");
            database.commitEdit(editor -> {
                long root = editor.createTree(rowid % 2 == 0 ? KeyOrder.ROWID : TestRecords.createBinaryOrder(1));
                String sql = "CREATE TABLE " + name + (rowid % 2 == 0 ? " (a)" : " (a PRIMARY KEY) WITHOUT ROWID");
                ChangeSorter schema = new ChangeSorter(space, KeyOrder.ROWID);
                TestRecords.addRow(schema, rowid, List.of("table", name, name, root, sql));
                editor.mergeChanges(
                        DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER, KeyOrder.ROWID, schema.openCursor(), 0, null);
                editor.incrementSchemaCookie();
            });
            database.executeSql("INSERT INTO " + name + " VALUES (1)");
            database.assertIntegrity();
            assertThat(database.queryLong("PRAGMA schema_version")).isEqualTo(cookie + 1);
        }
    }

    @Test
    void skipsTheLockBytePage() throws Exception {
        // The sparse file's unreferenced pages would fail integrity_check. FileTransaction rejects a write of the page.
        int pageCount = (1 << 30) / database.pageSize() - 5;
        try (FileChannel channel = FileChannel.open(database.file(), StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(4).putInt(0, pageCount), 28);
            channel.write(ByteBuffer.allocate(1), (long) pageCount * database.pageSize() - 1);
        }
        ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
        String note = "0123456789".repeat(1000);
        TestRecords.addRow(rows, 1, List.of(TestRecords.NULL, TestRecords.NULL, note));
        mergeRows(rows);
        assertThat(Files.size(database.file())).isGreaterThan((1 << 30) + 5000);
        assertThat(database.queryRows("SELECT note FROM item")).containsExactly(List.of(note));
    }

    @ParameterizedTest
    @ValueSource(strings = {"auto_vacuum = FULL", "encoding = 'UTF-16le'"})
    void refusesUnsupportedFiles(String pragma) throws Exception {
        Files.delete(database.file());
        database.executeSql("PRAGMA " + pragma + "; CREATE TABLE item (a)");
        assertThatThrownBy(() -> database.commitEdit(_ -> {}))
                .isInstanceOf(DatabaseFormatException.class)
                .hasMessageContaining(pragma.substring(0, pragma.indexOf(' ')));
    }

    private static void addItem(ChangeSorter rows, ChangeSorter entries, long id, Object code, boolean isDelete)
            throws IOException {
        if (isDelete) {
            rows.addRowDelete(id);
        } else {
            TestRecords.addRow(rows, id, List.of(TestRecords.NULL, code, "note"));
        }
        TestRecords.addEntry(entries, List.of(code, id), isDelete);
    }

    private FileTransaction mergeRows(ChangeSorter rows) throws IOException {
        return database.commitEdit(
                editor -> editor.mergeChanges(TABLE_ROOT, KeyOrder.ROWID, rows.openCursor(), 0, null));
    }

    private void mergeItems(ChangeSorter rows, ChangeSorter entries) throws IOException {
        database.commitEdit(editor -> {
            editor.mergeChanges(TABLE_ROOT, KeyOrder.ROWID, rows.openCursor(), 0, null);
            editor.mergeChanges(INDEX_ROOT, PAIR_ORDER, entries.openCursor(), 1, null);
        });
        rows.discardChanges();
        entries.discardChanges();
    }

    private void assertDuplicate(ChangeSorter entries) throws IOException {
        try (FileTransaction transaction = new FileTransaction(database.file(), database.pageSize())) {
            InPlaceEditor editor = new InPlaceEditor(transaction);
            assertThatThrownBy(() -> editor.mergeChanges(INDEX_ROOT, PAIR_ORDER, entries.openCursor(), 1, null))
                    .isInstanceOf(DuplicateKeyException.class);
            assertThatThrownBy(editor::commitChanges).isInstanceOf(IllegalStateException.class);
        }
        entries.discardChanges();
    }
}
