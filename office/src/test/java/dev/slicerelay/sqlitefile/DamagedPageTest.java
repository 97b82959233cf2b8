package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages one page at a time, and then merges changes into every leaf of a table and its index. */
class DamagedPageTest {
    private static final int PAGE_SIZE = 512;
    private static final int ROW_COUNT = 600;
    private static final int TRIAL_COUNT = Integer.getInteger("slicerelay.damageTrials", 3000);
    private static final KeyOrder INDEX_ORDER = TestRecords.createBinaryOrder(2);
    private static final int TABLE_ROOT = 2;
    private static final int INDEX_ROOT = 3;

    private final Path directory;
    private final TestDatabase database;
    private final byte[] original;

    DamagedPageTest(@TempDir Path directory) throws Exception {
        this.directory = directory;
        database = new TestDatabase(directory.resolve("test.db"), PAGE_SIZE);
        database.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, code, note);"
                + " CREATE INDEX item_code ON item (code); CREATE TABLE sale (id INTEGER PRIMARY KEY, note);"
                + " CREATE TABLE filler (note)");
        database.insertSeries("sale", ROW_COUNT, "n, 'sale ' || n");
        database.insertSeries(
                "item",
                ROW_COUNT,
                "n * 7 % 601, iif(n % 40 = 0, printf('%.*c', n, 'c'), n), printf('%.*c', iif(n % 50 = 0, 1500, n % 70), 'x')");
        database.insertSeries("filler", 10, "zeroblob(900)");
        database.executeSql("DROP TABLE filler; DELETE FROM item WHERE id % 11 = 0");
        original = Files.readAllBytes(database.file());
    }

    @Test
    void failsCleanlyOrAddsNoDamage() throws Exception {
        List<List<Object>> sales = database.queryRows("SELECT * FROM sale");
        List<Integer> pageNumbers = findPages("name LIKE 'item%'");
        pageNumbers.addAll(Collections.nCopies(10, ByteBuffer.wrap(original).getInt(32)));
        for (int copy = 0; copy < 10; copy++) {
            pageNumbers.addAll(findPages("name LIKE 'item%' AND pagetype = 'internal'"));
        }
        Random random = new Random(1);
        int failureCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            ByteBuffer damaged = ByteBuffer.wrap(original.clone());
            int pageNumber = pageNumbers.get(random.nextInt(pageNumbers.size()));
            damagePage(random, damaged.slice((pageNumber - 1) * PAGE_SIZE, PAGE_SIZE));
            writeFile(damaged.array());
            try {
                mergeChanges();
            } catch (DatabaseFormatException e) {
                failureCount++;
                continue;
            }
            // Damage to a value cannot be detected, and quick_check does not compare tables with their indexes.
            assertThat(database.queryRows("PRAGMA quick_check"))
                    .as("trial %d, page %d", trial, pageNumber)
                    .isSubsetOf(List.of(List.of("ok"), List.of("wrong # of entries in index item_code")));
            assertThat(database.queryRows("SELECT * FROM sale")).isEqualTo(sales);
        }
        assertThat(failureCount).isBetween(TRIAL_COUNT / 4, TRIAL_COUNT * 9 / 10);
    }

    @Test
    void verifierAcceptsNoDamageThatSqliteFinds() throws Exception {
        assertThat(isVerified()).isTrue();
        List<Integer> pageNumbers = findPages("name LIKE 'item%'");
        pageNumbers.addAll(findPages("name LIKE 'item%' AND pagetype != 'leaf'"));
        Random random = new Random(2);
        int acceptedCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            ByteBuffer damaged = ByteBuffer.wrap(original.clone());
            int pageNumber = pageNumbers.get(random.nextInt(pageNumbers.size()));
            damagePage(random, damaged.slice((pageNumber - 1) * PAGE_SIZE, PAGE_SIZE));
            writeFile(damaged.array());
            if (isVerified()) {
                acceptedCount++;
                assertThat(database.queryRows("PRAGMA quick_check"))
                        .as("trial %d, page %d", trial, pageNumber)
                        .containsExactly(List.of("ok"));
            }
        }
        assertThat(acceptedCount).isBetween(TRIAL_COUNT / 10, TRIAL_COUNT * 3 / 4);
    }

    @Test
    void verifierRefusesAFreeListThatHoldsAnyUsedPage() throws Exception {
        int firstLeafOffset = (ByteBuffer.wrap(original).getInt(32) - 1) * PAGE_SIZE + 8;
        for (int pageNumber : findPages("true")) {
            writeFile(ByteBuffer.wrap(original.clone())
                    .putInt(firstLeafOffset, pageNumber)
                    .array());
            try (FileTransaction source = new FileTransaction(database.file(), PAGE_SIZE)) {
                assertThatThrownBy(() -> new PageVerifier(source).checkOverflowPages(), "page %d", pageNumber)
                        .isInstanceOf(DatabaseFormatException.class);
            }
        }
    }

    private boolean isVerified() throws IOException {
        try (FileTransaction source = new FileTransaction(database.file(), PAGE_SIZE)) {
            PageVerifier verifier = new PageVerifier(source);
            verifier.checkOverflowPages();
            verifier.scanTree(TABLE_ROOT, KeyOrder.ROWID, (_, _) -> {});
            verifier.scanTree(INDEX_ROOT, INDEX_ORDER, (_, _) -> {});
            return true;
        } catch (DatabaseFormatException _) {
            return false;
        }
    }

    @Test
    void refusesAFreeListThatHoldsAPageOfAnyTree() throws Exception {
        int firstLeafOffset = (ByteBuffer.wrap(original).getInt(32) - 1) * PAGE_SIZE + 8;
        for (int pageNumber : findPages("pagetype != 'overflow'")) {
            assertRefused(firstLeafOffset, pageNumber);
        }
    }

    @Test
    void refusesEveryWrongChildPointer() throws Exception {
        int rightChildOffset = (TABLE_ROOT - 1) * PAGE_SIZE + 8;
        for (int pageNumber = -1; pageNumber <= original.length / PAGE_SIZE + 1; pageNumber++) {
            if (pageNumber != ByteBuffer.wrap(original).getInt(rightChildOffset)) {
                assertRefused(rightChildOffset, pageNumber);
            }
        }
    }

    @Test
    void refusesCyclesOfOverflowPagesAndFreeListTrunks() throws Exception {
        List<Integer> pageNumbers = findPages("pagetype = 'overflow'");
        pageNumbers.add(ByteBuffer.wrap(original).getInt(32));
        for (int pageNumber : pageNumbers) {
            assertRefused((pageNumber - 1) * PAGE_SIZE, pageNumber);
        }
    }

    private void assertRefused(int fileOffset, int value) throws IOException {
        writeFile(ByteBuffer.wrap(original.clone()).putInt(fileOffset, value).array());
        assertThatThrownBy(this::mergeChanges, "%d at offset %d", value, fileOffset)
                .isInstanceOf(DatabaseFormatException.class);
    }

    private void writeFile(byte[] content) throws IOException {
        // A file that is truncated and rewritten would be synced when it is closed.
        Files.delete(database.file());
        Files.write(database.file(), content, StandardOpenOption.CREATE_NEW);
    }

    private List<Integer> findPages(String condition) throws SQLException {
        List<Integer> pageNumbers = new ArrayList<>();
        for (List<Object> row : database.queryRows("SELECT pageno FROM dbstat WHERE " + condition)) {
            pageNumbers.add(((Long) row.getFirst()).intValue());
        }
        return pageNumbers;
    }

    private void damagePage(Random random, ByteBuffer page) {
        for (int remaining = random.nextInt(4) == 0 ? 3 : 1; remaining > 0; remaining--) {
            int offset = random.nextInt(random.nextInt(3) == 0 ? 32 : PAGE_SIZE - 7);
            switch (random.nextInt(6)) {
                case 0 -> page.putInt(offset, random.nextInt(original.length / PAGE_SIZE));
                case 1 -> page.putShort(offset, (short) random.nextInt(PAGE_SIZE + 2));
                case 2 -> page.putLong(offset, random.nextBoolean() ? random.nextLong() : -random.nextInt(2));
                case 3 -> page.put(offset, (byte) random.nextInt());
                default -> page.putLong(offset, page.getLong(offset) ^ (1L << random.nextInt(64)));
            }
        }
    }

    /** Deletes every third row and rewrites the others, so that every record is read. */
    private void mergeChanges() throws IOException {
        try (SortSpace space = new SortSpace(directory, 1 << 24)) {
            ChangeSorter rows = new ChangeSorter(space, KeyOrder.ROWID);
            ChangeSorter entries = new ChangeSorter(space, INDEX_ORDER);
            for (long id = 1; id <= ROW_COUNT; id++) {
                if (id % 3 == 0) {
                    rows.addRowDelete(id);
                } else {
                    TestRecords.addRow(rows, id, List.of(TestRecords.NULL, id, "y".repeat(150)));
                    entries.addIntegerEntry(id, id, false);
                }
            }
            database.commitEdit(editor -> {
                TreeCursor cursor = editor.openCursor(INDEX_ROOT, INDEX_ORDER);
                editor.mergeChanges(TABLE_ROOT, KeyOrder.ROWID, rows.openCursor(), 0, (change, old) -> {
                    if (cursor.seekInteger(change.getRowid() / 2)) {
                        cursor.readRecord();
                    }
                    if (old != null && old.getFieldCount() > 1) {
                        Object code = TestRecords.decodeRecord(old).get(1);
                        TestRecords.addEntry(entries, List.of(code, change.getRowid()), true);
                    }
                    return null;
                });
                editor.mergeChanges(INDEX_ROOT, INDEX_ORDER, entries.openCursor(), 0, null);
            });
        }
    }
}
