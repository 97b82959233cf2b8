package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge writes its pages straight into the database file, while an application goes on writing. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class ShadowMergeTest {
    private static final int ROW_COUNT = 2000;
    private static final String LITESTREAM_TABLE = "CREATE TABLE _litestream_seq (id INTEGER PRIMARY KEY, seq INTEGER)";
    private static final String SELL_MUCH = "INSERT INTO sale VALUES (NULL, randomblob(300000))";

    private final Path file;
    private final TestOffice office;

    ShadowMergeTest(@TempDir Path directory) throws SQLException {
        file = directory.resolve("office.db");
        office = NumberedDeliveries.openOffice(file);
        office.executeSql("CREATE TABLE sale (product_id INTEGER REFERENCES product (id), receipt BLOB)");
    }

    @AfterEach
    void checkAndClose() throws SQLException {
        try (office) {
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
        }
    }

    /** Returns a change for each even id, or for each odd one. */
    private static List<String> listProducts(char operation, int parity, String name) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> 2 * index + parity)
                .map(id -> operation + "product|" + id + (operation == '-' ? "" : "|c" + id + "|" + name + "|null"))
                .toList();
    }

    private void loadProducts(String name, String... statements) throws SQLException {
        office.deliverChanges(listProducts('+', 0, name));
        office.executeSql(statements);
    }

    /** Each element of {@code batches} has statements that are separated by semicolons. Returns the number of attempts. */
    private int deliverBeside(List<String> changes, String... batches) throws SQLException {
        List<List<String>> statements = Arrays.stream(batches)
                .map(batch -> List.of(batch.split(";", -1)))
                .toList();
        return ConcurrentWriter.deliverChunks(office, office.encodeChanges(changes), statements)
                .getAttemptCount();
    }

    private int countWalFrames() throws IOException, SQLException {
        return Integer.parseInt(
                office.queryRows("PRAGMA wal_checkpoint(NOOP)").getFirst().split("\\|", -1)[1]);
    }

    private int countFramesOfUpdate() throws IOException, SQLException {
        office.executeSql("PRAGMA busy_timeout = 0", "PRAGMA wal_checkpoint(TRUNCATE)");
        int initialCount = countWalFrames();
        office.deliverChanges(listProducts('~', 0, "y".repeat(500)));
        assertThat(office.findMergeWarning()).isEmpty();
        return countWalFrames() - initialCount;
    }

    @Test
    void writesOnlyRootsAndTheFreeListToTheWal() throws Exception {
        loadProducts("x".repeat(500));

        int pageSize = Integer.parseInt(office.queryRows("PRAGMA page_size").getFirst());

        assertThat(countFramesOfUpdate() * pageSize).isLessThan(24 * 1024);
    }

    @Test
    void writesEveryPageToTheWalBesideLitestream() throws Exception {
        loadProducts("x".repeat(500), LITESTREAM_TABLE);

        assertThat(countFramesOfUpdate()).isGreaterThan(500);
    }

    @Test
    void writesEveryPageToTheWalBesideAnotherProcessThatKeepsAReadLock() throws Exception {
        loadProducts("x".repeat(500));
        try (ChildProcess shipper = startShell()) {
            assertThat(shipper.requestReply("BEGIN;SELECT count(*) FROM product"))
                    .isEqualTo("2000");

            assertThat(countFramesOfUpdate()).isGreaterThan(500);
            assertThat(shipper.requestReply("SELECT max(name) FROM product")).startsWith("x");
        }
    }

    /** Such a program restores the last copy of the database file, and the frames since then. */
    @Test
    void givesAProgramThatShipsTheWalEveryPageWithoutBlockingWriters() throws Exception {
        loadProducts("x".repeat(1500), LITESTREAM_TABLE, "PRAGMA wal_checkpoint(TRUNCATE)");
        Path replica = file.resolveSibling("replica.db");
        copyFile(file, replica);

        int attemptCount = deliverBeside(
                listProducts('+', 1, "y".repeat(1500)),
                Collections.nCopies(6, SELL_MUCH).toArray(String[]::new));
        copyFile(Path.of(file + "-wal"), Path.of(replica + "-wal"));

        assertThat(attemptCount).isOne();
        try (TestOffice restored = NumberedDeliveries.openOffice(replica)) {
            assertThat(restored.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(restored.queryRows("SELECT count(*), (SELECT count(*) > 3 FROM sale) FROM product"))
                    .containsExactly("4000|1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", LITESTREAM_TABLE})
    void doesNotTakeItsOwnPagesForLocalEdits(String statement) throws SQLException {
        loadProducts("x", statement);
        // A table from before the first delivery has requested an audit.
        office.computeDifference(List.of());

        deliverBeside(listProducts('+', 1, "y".repeat(1500)), SELL_MUCH, SELL_MUCH, SELL_MUCH);

        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
    }

    @Test
    void checkpointsNoPageThatAnAbandonedMergeHasAppendedToTheWal() throws Exception {
        loadProducts("x", LITESTREAM_TABLE, "CREATE TRIGGER audit AFTER UPDATE ON product BEGIN SELECT 1; END");
        office.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
        long initialSize = Files.size(file);
        List<String> changes = new ArrayList<>(listProducts('+', 1, "y".repeat(1500)));
        changes.add("+product|2|c2|updated|null");

        assertThatThrownBy(() -> office.deliverChunks(office.encodeChanges(changes), () -> {
                    throw new IllegalStateException("the SQL transaction fails too");
                }))
                .hasMessageContaining("fails too");

        assertThat(countWalFrames()).isGreaterThan(500);
        office.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
        assertThat(Files.size(file)).isEqualTo(initialSize);
    }

    @Test
    void truncatesThePagesThatAnAbandonedMergeHasAppendedToTheFile() throws Exception {
        loadProducts("x");
        long[] sizes = {Files.size(file), 0};

        assertThatThrownBy(() ->
                        office.deliverChunks(office.encodeChanges(listProducts('+', 1, "y".repeat(1500))), () -> {
                            sizes[1] = file.toFile().length();
                            throw new IllegalStateException("the merge fails");
                        }))
                .hasMessageContaining("the merge fails");

        assertThat(Files.size(file)).isEqualTo(sizes[0]).isLessThan(sizes[1]);
    }

    @Test
    void mergesBesideAPrefetchThatReadsOtherVersions() throws SQLException {
        loadProducts("x");
        for (int move = 0; move < 10; move++) {
            office.getDatabase().expectDelivery(1_000_000);
            office.executeSql(move % 3 == 0 ? "VACUUM" : SELL_MUCH, "PRAGMA wal_checkpoint(TRUNCATE)", SELL_MUCH);
            office.deliverChanges(listProducts(move % 2 == 0 ? '+' : '-', 1, "y"));

            assertThat(office.findMergeWarning()).isEmpty();
        }
        office.getDatabase().expectDelivery(1_000_000);
    }

    private static void copyFile(Path source, Path target) throws IOException, InterruptedException {
        runProgram("cp", source.toString(), target.toString());
    }

    /** Closing a file of the database in this process would release the process's locks on it. */
    private static void runProgram(String... command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }

    private ChildProcess startShell() throws IOException {
        return ChildProcess.startProcess(
                ChildProcess.createJavaCommand(PageMergeConcurrencyTest.Shell.class, file.toString()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "DELETE FROM sale", "VACUUM"})
    void keepsTheSnapshotOfAnOlderReaderInItsOwnProcess(String statement) throws Exception {
        loadProducts("a".repeat(500), SELL_MUCH);
        try (SqlSession reader = SqliteSessions.openSession(file.toString(), "PRAGMA cache_size = 1", "BEGIN")) {
            reader.queryLong("PRAGMA schema_version");
            for (char letter = 'b'; letter < 'e'; letter++) {
                office.deliverChanges(
                        listProducts('~', 0, String.valueOf(letter).repeat(100)));
                office.executeSql(statement);
            }

            assertThat(reader.queryLong("SELECT count(*) FROM product WHERE name GLOB 'a*'"))
                    .isEqualTo(ROW_COUNT);
            assertThat(reader.queryLong("SELECT integrity_check = 'ok' FROM pragma_integrity_check"))
                    .isOne();
        }
    }

    @Test
    void stopsGrowingTheFileOverRepeatedMoves() throws Exception {
        loadProducts("x".repeat(500), "ALTER TABLE product ADD shelf");
        List<Long> pageCounts = new ArrayList<>();
        for (int move = 0; move < 60; move++) {
            deliverBeside(
                    listProducts(move % 2 == 0 ? '+' : '-', 1, "x".repeat(500)),
                    "UPDATE product SET shelf = " + move + " WHERE id % 200 = 0;" + SELL_MUCH,
                    "DELETE FROM sale");
            if (move % 3 == 2) {
                // A free page with a frame is unusable, and the office would restart the WAL at a random size.
                office.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
            }
            pageCounts.add(Long.parseLong(office.queryRows("PRAGMA page_count").getFirst()));
        }

        assertThat(pageCounts.getLast()).isLessThanOrEqualTo(pageCounts.get(9) * 105 / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 5000})
    void carriesLocalValuesOverInOneAttempt(int nameLength) throws SQLException {
        loadProducts(
                "x".repeat(nameLength),
                "ALTER TABLE product ADD shelf TEXT DEFAULT 'S0'",
                "CREATE INDEX by_shelf ON product (shelf, name)",
                "UPDATE product SET shelf = 'S1' WHERE id < 40");
        List<String> changes = new ArrayList<>(listProducts('+', 1, "new"));
        changes.addAll(List.of("-product|10", "-product|12", "-product|100", "~product|20|c20|renamed|null"));

        int attemptCount = deliverBeside(
                changes,
                "UPDATE product SET shelf = 'S2' WHERE id IN (10, 20, 100, 3000)",
                "UPDATE product SET shelf = 'S0' WHERE id = 12;UPDATE product SET shelf = 'S3' WHERE id IN (100, 3000)",
                "UPDATE product SET shelf = 'S4' WHERE id IN (20, 2000)");
        office.deliverChanges("+product|10|c10|a|null", "+product|12|c12|a|null", "+product|100|c100|a|null");

        assertThat(attemptCount).isOne();
        assertThat(office.queryRows("SELECT id, shelf FROM product WHERE shelf > 'S1' OR id = 12 ORDER BY id"))
                .containsExactly("10|S2", "12|S0", "20|S4", "100|S3", "2000|S4", "3000|S3");
        assertThat(office.queryRows("SELECT name FROM product WHERE id = 20")).containsExactly("renamed");
    }

    @Test
    void keepsValuesThatWereOverwrittenOnOverflowPagesWithoutAnIndex() throws SQLException {
        loadProducts("x".repeat(5000), "ALTER TABLE product ADD shelf TEXT", "UPDATE product SET shelf = 'S0'");

        int attemptCount = deliverBeside(
                List.of("-product|10", "~product|20|c20|" + "y".repeat(5000) + "|null", "+product|31|c31|a|null"),
                "UPDATE product SET shelf = 'S1' WHERE id IN (10, 20, 30)",
                "UPDATE product SET shelf = 'S2' WHERE id IN (10, 20)",
                "UPDATE product SET shelf = 'S3' WHERE id = 20");
        office.deliverChanges("+product|10|c10|a|null");

        assertThat(attemptCount).isOne();
        assertThat(office.queryRows("SELECT id, shelf FROM product WHERE shelf > 'S0' ORDER BY id"))
                .containsExactly("10|S2", "20|S3", "30|S1");
    }

    @Test
    void doesNotFireATriggerAgainForAValueThatItCarriesOver() throws SQLException {
        loadProducts(
                "x",
                "ALTER TABLE product ADD shelf",
                "CREATE TRIGGER audit AFTER UPDATE ON product BEGIN INSERT INTO sale VALUES (new.id, NULL); END");

        assertThat(deliverBeside(listProducts('+', 1, "y"), "UPDATE product SET shelf = 1 WHERE id = 8"))
                .isOne();

        assertThat(office.queryRows("SELECT id FROM product JOIN sale ON product_id = id WHERE shelf = 1"))
                .containsExactly("8");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 5000})
    void movesItsPagesWhenTheApplicationAllocatesThem(int nameLength) throws SQLException {
        String name = "x".repeat(nameLength);

        int loadAttemptCount = deliverBeside(listProducts('+', 0, name), SELL_MUCH, SELL_MUCH, SELL_MUCH);
        office.deliverChanges(listProducts('~', 0, name.replace('x', 'y')));
        int gainAttemptCount = deliverBeside(listProducts('+', 1, name), SELL_MUCH, SELL_MUCH, SELL_MUCH);

        assertThat(List.of(loadAttemptCount, gainAttemptCount)).containsOnly(1);
        assertThat(office.queryRows("SELECT count(*), count(DISTINCT name), min(length(name)) FROM product"))
                .containsExactly("4000|2|" + nameLength);
        assertThat(office.queryRows("SELECT count(*) >= 4 FROM sale")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE INDEX by_product ON sale (product_id)"})
    void retainsARowThatGetsALocalChildDuringItsRemoval(String statement) throws SQLException {
        loadProducts("x", statement);

        deliverBeside(List.of("-product|10", "-product|12"), "INSERT INTO sale VALUES (10, NULL)");

        assertThat(office.listExceptions()).containsExactly("RETAINED product|10");
        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
    }

    /** The reference is on an overflow page, and keeps its size. */
    @Test
    void retainsARowToWhichALargeLocalChildIsMovedDuringItsRemoval() throws SQLException {
        loadProducts(
                "x",
                "CREATE TABLE photo (image BLOB, product_id INTEGER REFERENCES product (id))",
                "INSERT INTO photo VALUES (zeroblob(9000), 12)");

        deliverBeside(List.of("-product|10"), "UPDATE photo SET product_id = 10");

        assertThat(office.listExceptions()).containsExactly("RETAINED product|10");
    }

    @Test
    void retainsARowThatGetsAChildInATableWithoutRowidDuringItsRemoval() throws SQLException {
        loadProducts("x", "CREATE TABLE tag (name PRIMARY KEY, product_id REFERENCES product (id)) WITHOUT ROWID");

        deliverBeside(List.of("-product|10"), "INSERT INTO tag VALUES ('new', '10')");

        assertThat(office.listExceptions()).containsExactly("RETAINED product|10");
    }

    /** CREATE INDEX would hold the write lock while it reads the whole table. */
    @Test
    void createsNoIndexOnALargeLocalChild() throws SQLException {
        loadProducts("x", "INSERT INTO sale SELECT a.id, NULL FROM product a, product b WHERE a.id < 20");
        office.deliverChanges(listProducts('+', 1, "y"));
        List<String> schemaVersion = office.queryRows("PRAGMA schema_version");
        office.setExpectedRowCount(ROW_COUNT);

        int attemptCount = deliverBeside(listProducts('-', 1, ""), "INSERT INTO sale VALUES (30, NULL)");

        assertThat(attemptCount).isOne();
        assertThat(office.queryRows("PRAGMA schema_version")).isEqualTo(schemaVersion);
    }

    @Test
    void acceptsNewChildrenOfRemainingRowsAndNewOrphans() throws SQLException {
        loadProducts("x", "CREATE INDEX by_product ON sale (product_id)");

        assertThat(deliverBeside(List.of("-product|10"), "INSERT INTO sale VALUES (12, 0), (13, 0), (NULL, 0)"))
                .isOne();
    }

    @Test
    void parksARowWhoseLocalParentIsDeletedDuringItsInsertion() throws SQLException {
        office.deliverChanges("+kind|1|tools|null");
        office.executeSql(
                "CREATE TABLE shelf (id INTEGER PRIMARY KEY)",
                "INSERT INTO shelf VALUES (1)",
                "ALTER TABLE product ADD shelf_id INTEGER DEFAULT 1 REFERENCES shelf");

        deliverBeside(List.of("+product|1|a|saw|1"), "DELETE FROM shelf");

        assertThat(office.listExceptions()).containsExactly("PARKED product|1");
    }

    @Test
    void doesNotRestoreAUniqueValueThatAnotherRowTakesMeanwhile() throws SQLException {
        loadProducts(
                "x",
                "ALTER TABLE product ADD slot",
                "CREATE UNIQUE INDEX by_slot ON product (slot)",
                "UPDATE product SET slot = 7 WHERE id = 10");
        office.deliverChanges("-product|10");

        deliverBeside(List.of("+product|10|c10|x|null"), "UPDATE product SET slot = 7 WHERE id = 12");

        assertThat(office.queryRows("SELECT id FROM product WHERE slot = 7")).containsExactly("12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VACUUM",
                "CREATE TABLE report (total);DROP TABLE report",
                "UPDATE product SET name = hex(randomblob(4)) WHERE id = 2",
                "INSERT INTO product VALUES (-1 - abs(random() % 1000000), hex(randomblob(4)), 'own', NULL)"
            })
    void holdsTheWriteLockAfterTwoConflicts(String statements) throws SQLException {
        loadProducts("x");

        int attemptCount = deliverBeside(
                listProducts('+', 1, "y"), Collections.nCopies(100, statements).toArray(String[]::new));

        assertThat(attemptCount).isEqualTo(3);
        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.queryRows("SELECT count(*) FROM product WHERE name = 'y'"))
                .containsExactly("2000");
    }

    @Test
    void commitsBesideAnApplicationThatWritesMuchInEveryRound() throws SQLException {
        loadProducts("x".repeat(500), "ALTER TABLE product ADD shelf DEFAULT 0");

        int attemptCount = deliverBeside(
                listProducts('+', 1, "y"),
                Collections.nCopies(100, "UPDATE product SET shelf = shelf + 1").toArray(String[]::new));

        assertThat(attemptCount).isOne();
        assertThat(office.queryRows("SELECT count(DISTINCT shelf), min(shelf) > 2 FROM product WHERE id % 2 = 0"))
                .containsExactly("1|1");
    }

    /** SQLite gives up after ten seconds in which it cannot take the checkpoint lock for the recovery. */
    @Test
    void letsAnApplicationRecoverATornWalIndexHeader() throws Exception {
        loadProducts("x");
        boolean[] isTorn = {false};
        office.deliverChunks(office.encodeChanges(listProducts('+', 1, "y")), () -> {
            if (!isTorn[0]) {
                isTorn[0] = true;
                tearHeaderAndSell();
            }
        });

        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.queryRows("SELECT count(*), (SELECT count(*) FROM sale) FROM product"))
                .containsExactly("4000|1");
    }

    private void tearHeaderAndSell() {
        try {
            runProgram("dd", "if=/dev/zero", "of=" + file + "-shm", "bs=1", "seek=48", "count=4", "conv=notrunc");
            office.executeSql(SELL_MUCH);
        } catch (IOException | InterruptedException | SQLException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void skipsTheLockBytePage() throws Exception {
        loadProducts("x".repeat(500));
        // Pages that are neither free nor used cost no disk space, and only integrity_check objects to them.
        int pageSize = Integer.parseInt(office.queryRows("PRAGMA page_size").getFirst());
        Path large = file.resolveSibling("large.db");
        office.executeSql("VACUUM INTO '" + large + "'");
        try (RandomAccessFile content = new RandomAccessFile(large.toFile(), "rw")) {
            content.setLength((1 << 30) - 100L * pageSize);
            content.seek(28);
            content.writeInt((1 << 30) / pageSize - 100);
        }

        try (TestOffice largeOffice = NumberedDeliveries.openOffice(large)) {
            largeOffice.deliverChanges(listProducts('~', 0, "y".repeat(500)));

            assertThat(largeOffice.findMergeWarning()).isEmpty();
            assertThat(Files.size(large)).isGreaterThan((1 << 30) + 100L * pageSize);
            assertThat(largeOffice.queryRows("PRAGMA integrity_check(product)")).containsExactly("ok");
            assertThat(largeOffice.queryRows(
                            "SELECT count(*) FROM dbstat WHERE pageno = " + ((1 << 30) / pageSize + 1)))
                    .containsExactly("0");
        }
    }

    @Test
    void leavesAFileWithAutoVacuumToSql() throws Exception {
        loadProducts("x", "PRAGMA auto_vacuum = FULL", "VACUUM");

        office.deliverChanges(listProducts('+', 1, "y"));

        assertThat(office.findMergeWarning().orElseThrow()).contains("auto_vacuum");
        assertThat(office.queryRows("SELECT count(*) FROM product")).containsExactly("4000");
    }
}
