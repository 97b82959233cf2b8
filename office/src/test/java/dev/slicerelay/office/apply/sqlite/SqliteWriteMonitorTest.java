package dev.slicerelay.office.apply.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.protocol.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An office requests an audit after each edit of a replicated table, but not after a local write or a restart. */
class SqliteWriteMonitorTest {
    private static final String SALE = "INSERT INTO sale (note) VALUES ('sold')";
    private static final String EDIT = "UPDATE product SET name = name || 'x' WHERE id = 7";

    static final List<String> EDITS = List.of(
            EDIT,
            "DELETE FROM product",
            "INSERT INTO price VALUES (1, 1, 1)",
            // This writes only an overflow page.
            "UPDATE kind SET name = substr(name, 2) || 'y'",
            "BEGIN;" + SALE + ";" + EDIT + ";COMMIT",
            SALE + ";" + EDIT + ";" + SALE,
            EDIT + ";PRAGMA wal_checkpoint(RESTART);" + SALE,
            EDIT + ";PRAGMA wal_checkpoint(RESTART);INSERT INTO sale (note) VALUES (zeroblob(4000000))",
            "PRAGMA wal_checkpoint(RESTART);" + EDIT + ";PRAGMA wal_checkpoint(RESTART);" + SALE,
            // The restart truncates the WAL between the last examined frame and the edit.
            "PRAGMA wal_autocheckpoint = 0;PRAGMA journal_size_limit = 1048576;"
                    + "INSERT INTO sale (note) SELECT zeroblob(200) FROM product, product LIMIT 8000;"
                    + EDIT + ";PRAGMA wal_checkpoint(RESTART);" + SALE,
            EDIT + ";PRAGMA wal_checkpoint(TRUNCATE)",
            EDIT + ";PRAGMA wal_checkpoint(TRUNCATE);" + SALE,
            EDIT + ";VACUUM",
            "DROP TABLE kind",
            "ALTER TABLE kind RENAME TO old_kind;ALTER TABLE sale RENAME TO kind");

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        office.deliverChanges(listProducts("+", "Apple"));
        office.deliverChanges("+kind|1|" + "x".repeat(10_000) + "|null");
        office.editByHand(
                "PRAGMA synchronous = OFF",
                "CREATE TABLE sale (id INTEGER PRIMARY KEY AUTOINCREMENT, note)",
                "CREATE INDEX sale_note ON sale (note)",
                "CREATE TABLE tag (name PRIMARY KEY) WITHOUT ROWID");
        assertThat(isAuditRequested()).isFalse();
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @ParameterizedTest
    @FieldSource("EDITS")
    void noticesEdit(String script) throws SQLException {
        office.deliverChanges("~product|1|1|Bean|null");
        office.executeSql(script.split(";", -1));

        assertThat(isAuditRequested()).isTrue();
    }

    @ParameterizedTest
    @FieldSource("EDITS")
    void noticesEditWhileStopped(String script) throws SQLException {
        office.getDatabase().close();
        office.executeSql(script.split(";", -1));
        office.restartOffice();

        assertThat(isAuditRequested()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {SALE, EDIT})
    void classifiesWriteDuringThePreparationOfAMerge(String sql) {
        office.setLargeDeliveries(true);
        List<Message.Chunk> chunks =
                office.encodeChanges(listProducts("~", "Bean").subList(8, 500));
        office.deliverChunks(() -> {
            try {
                office.executeSql(sql);
            } catch (SQLException e) {
                throw new AssertionError("the write lock was taken before the chunks were read", e);
            }
            return chunks.iterator();
        });

        assertThat(isAuditRequested()).isEqualTo(sql.equals(EDIT));
    }

    @Test
    void localOrphanDoesNotHideADeliveredOne() throws SQLException {
        office.executeSql(
                "CREATE TABLE note (product_id REFERENCES product DEFERRABLE INITIALLY DEFERRED)",
                "INSERT INTO note VALUES (901)");

        office.deliverChanges("+product|900|a|Apple|77", "+product|901|b|Bean|null");

        assertThat(office.listExceptions()).containsExactly("HELD product|900");
    }

    @Test
    void restartsWithoutAnAudit() throws SQLException {
        for (int round = 0; round < 4; round++) {
            office.deliverChanges("~product|1|1|Bean " + round + "|null");
            office.executeSql(SALE);
            office.getDatabase().close();
            if (round % 2 == 0) {
                office.executeSql(SALE);
            }
            office.restartOffice();

            assertThat(isAuditRequested()).as("round %d", round).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {SALE, EDIT})
    void classifiesWriteAfterACrash(String sql, @TempDir Path directory) throws SQLException, IOException {
        office.executeSql(sql);
        String copy = directory.resolve("copy.db").toString();
        for (String suffix : List.of("", "-wal", "-verified")) {
            Files.copy(Path.of(office.getTarget() + suffix), Path.of(copy + suffix));
        }

        for (int restart = 0; restart < 3; restart++) {
            try (OfficeDatabase restarted = OfficeDatabases.open(copy, "A", "source")) {
                assertThat(restarted.getReport().auditRequested())
                        .as("restart %d", restart)
                        .isEqualTo(sql.equals(EDIT));
            }
        }
    }

    @Test
    void requestOutlivesRestartsUntilTheRepairIsCommitted() throws SQLException {
        office.executeSql(EDIT);
        office.computeDifference(List.of());
        assertThat(isAuditRequested()).isFalse();
        office.restartOffice();
        assertThat(isAuditRequested()).isTrue();

        office.reconcileRows();
        office.getDatabase().confirmRepair();
        assertThat(isAuditRequested()).isFalse();
        office.restartOffice();
        assertThat(isAuditRequested()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void classifiesRandomWrites(int seed) throws SQLException {
        Random random = new Random(seed);
        office.executeSql("PRAGMA secure_delete = " + seed % 2);
        for (int step = 0; step < 600; step++) {
            String rows =
                    "SELECT format('%d %.*c', value * " + random.nextInt() + " % 9973, " + (1 << random.nextInt(13))
                            + ", 'x') FROM (SELECT id AS value FROM product LIMIT " + random.nextInt(30) + ")";
            String sql = switch (random.nextInt(8)) {
                case 0 -> EDIT.replace("7", Integer.toString(random.nextInt(500)));
                case 1 -> "DELETE FROM sale WHERE id % 16 = " + random.nextInt(16);
                case 2 -> "DELETE FROM tag WHERE name GLOB '" + random.nextInt(100) + "*'";
                case 3, 4 -> "INSERT OR IGNORE INTO tag " + rows;
                default -> "INSERT INTO sale (note) " + rows;
            };
            office.executeSql(sql);
            if (random.nextInt(10) == 0) {
                office.deliverChanges("+price|" + step + "|1|1.25");
            }

            assertThat(isAuditRequested()).as("step %d: %s", step, sql).isEqualTo(sql.startsWith("UPDATE"));
            if (sql.startsWith("UPDATE")) {
                office.computeDifference(List.of());
            }
        }
    }

    private static List<String> listProducts(String operation, String name) {
        return IntStream.range(0, 500)
                .mapToObj(id -> operation + "product|" + id + "|" + id + "|" + name + "|null")
                .toList();
    }

    private boolean isAuditRequested() {
        return office.getDatabase().getReport().auditRequested();
    }
}
