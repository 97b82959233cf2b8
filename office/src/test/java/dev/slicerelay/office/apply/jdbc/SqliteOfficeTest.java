package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Position;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import dev.slicerelay.office.apply.sqlite.storage.WalCheckpointer;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteOfficeTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void sharesNoWalIndexWithConnectionToDeletedFile() throws SQLException, IOException {
        office.deliverChanges("+product|1|a|Apple|null");
        assertThat(office.queryRows("SELECT name FROM product")).containsExactly("Apple");
        Path index = Path.of(office.getTarget() + "-shm");
        Path previousIndex = Files.createLink(Path.of(index + ".previous"), index);
        Files.delete(Path.of(office.getTarget()));
        assertThatThrownBy(office.getDatabase()::getReport).hasMessageContaining("was deleted");

        assertThat(office.reconcileRows("product|2|b|Bean|null")).isEqualTo(1);

        assertThat(Files.isSameFile(index, previousIndex)).isFalse();

        assertThat(office.queryRows("SELECT name FROM product")).containsExactly("Apple");
    }

    @Test
    void refusesFileThatWasReplacedWhileOpen(@TempDir Path directory) throws SQLException, IOException {
        office.deliverChanges("+product|1|a|Apple|null");
        Path backup = directory.resolve("backup.db");
        office.executeSql("VACUUM INTO '" + backup + "'");
        byte[] content = Files.readAllBytes(backup);
        Path file = Files.move(backup, Path.of(office.getTarget()), StandardCopyOption.REPLACE_EXISTING);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(office.getDatabase()::getReport)
                    .hasMessageContaining("was replaced while the office was running");
        }
        assertThat(file).hasBinaryContent(content);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT RAISE(ROLLBACK, 'no')",
                "SELECT RAISE(FAIL, 'no')",
                "SELECT RAISE(IGNORE)",
                "SELECT json(new.name)",
                "INSERT OR ROLLBACK INTO log VALUES (NULL)",
                "INSERT INTO log VALUES (77)"
            })
    void parksRowsWhoseTriggerFailsOrIgnores(String action) throws SQLException {
        office.deliverChanges();
        String trigger =
                "CREATE TRIGGER guard BEFORE INSERT ON product WHEN new.name = 'Bad' BEGIN " + action + "; END";
        office.executeSql("CREATE TABLE log (id NOT NULL REFERENCES kind DEFERRABLE INITIALLY DEFERRED)", trigger);
        office.reconcileRows(
                "kind|1|Fruit|null",
                "product|1|a|Apple|1",
                "product|2|b|Bad|1",
                "product|3|c|Bad|1",
                "product|4|d|Date|1");
        office.retryExceptions();

        assertThat(office.listExceptions()).containsExactly("PARKED product|2", "PARKED product|3");
        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("1", "4");
        assertThat(office.queryRows("SELECT sql FROM sqlite_schema WHERE type = 'trigger'"))
                .containsExactly(trigger);
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPLACE", "IGNORE", "ROLLBACK", "FAIL"})
    void overridesConflictClauseOfTable(String policy) throws SQLException {
        office.executeSql("CREATE TABLE PRODUCT (ID INTEGER PRIMARY KEY, Code TEXT, name TEXT UNIQUE ON CONFLICT "
                + policy + ", kind_id INT)");
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null");
        office.deliverChanges("+product|3|c|Apple|null", "~product|2|b|Apple|null");

        assertThat(office.listExceptions()).containsExactly("PARKED product|3", "PARKED product|2");
        assertThat(office.queryRows("SELECT id, name FROM product ORDER BY id")).containsExactly("1|Apple", "2|Bean");
    }

    @Test
    void addsNumberColumnsToStrictTable() throws SQLException {
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY) STRICT");
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.reconcileRows("item|1");

        office.setSchema(TestSchemas.parseSchema("item: id bigint; price numeric(10,2); weight real"));
        office.reconcileRows("item|1|1.25|NaN");

        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|1.25|NaN");
    }

    @Test
    void keepsConflictPolicyOfLocalTrigger() throws SQLException {
        office.deliverChanges();
        office.executeSql(
                "CREATE TABLE latest (id PRIMARY KEY, name)",
                "CREATE TRIGGER copy AFTER INSERT ON product BEGIN INSERT OR REPLACE INTO latest VALUES (1, new.name); END");
        office.reconcileRows("product|1|a|Apple|null", "product|2|b|Bean|null");

        assertThat(office.queryRows("SELECT name FROM latest")).containsExactly("Bean");
    }

    @Test
    void repairsValuesAndKeysThatDoNotParse() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("rate: day date key; name text key; amount numeric(10,2)"));
        String[] rows = {"rate|2024-01-01|a|1.25", "rate|2024-01-02|a|1.25", "rate|2024-01-03|a|null"};
        office.reconcileRows(rows);
        office.editByHand(
                "UPDATE rate SET amount = iif(day = '2024-01-01', 1.251, 'abc')",
                "INSERT INTO rate VALUES ('yesterday', 'a', 1), ('', 'a', 1), ('2024-1-1', 'a', 1), ('2024-01-01', x'61', 1)");

        assertThat(office.reconcileRows(rows)).isEqualTo(7);
        assertThat(office.queryRows("SELECT 'rate', * FROM rate")).containsExactly(rows);
    }

    @Test
    void storesValuesInSqliteCompatibleFormats() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "event: at timestamp with time zone; done boolean; ratio real; amount numeric(10,2)"));
        office.deliverChanges("+event|2024-02-29 12:00:00.5+00|t|0.1|NaN", "+event|2024-02-29 12:00:00+00|f|NaN|2.50");

        assertThat(office.queryRows(
                        "SELECT *, typeof(ratio), typeof(amount), time(at, 'subsec') FROM event ORDER BY at"))
                .containsExactly(
                        "2024-02-29T12:00:00.000000Z|0|NaN|2.5|text|real|12:00:00.000",
                        "2024-02-29T12:00:00.500000Z|1|0.1|NaN|real|text|12:00:00.500");
    }

    @Test
    void fullDiskFailsTheWholeDeliveryAndParksNothing() throws SQLException {
        office.deliverChanges("+kind|1|Fruit|null");
        office.getDatabase().close();
        List<Message.Chunk> chunks =
                office.encodeChanges(List.of("~kind|1|Food|null", "+product|1|a|" + "x".repeat(1_000_000) + "|1"));
        try (Backend backend = new SqliteBackend(Path.of(office.getTarget()), true);
                Dialect dialect = backend.openWriter();
                DatabaseWriter writer =
                        new DatabaseWriter(dialect, "A", "source", new DriftMonitor(), SizeThresholds.UNREACHABLE)) {
            SqlSession.SqlAction delivery = () ->
                    writer.applyDelivery(TestSchemas.SHOP, () -> new Position(7, 2, 0), chunks, new DeliveredKeys(), 0);
            dialect.getSession().executeSql("PRAGMA max_page_count = 100");

            assertThatThrownBy(delivery::run).hasMessageContaining("disk is full");
            assertThat(office.queryRows("SELECT name, horizon FROM kind, _slicerelay_state"))
                    .containsExactly("Fruit|1");

            dialect.getSession().executeSql("PRAGMA max_page_count = 100000");
            delivery.run();
            assertThat(office.queryRows("SELECT kind.name, horizon FROM kind, product, _slicerelay_state"))
                    .containsExactly("Food|2");
        }
    }

    @Test
    void boundsTheWalWithoutRequestingAnAudit() throws IOException {
        office.deliverChanges("+kind|1|x|null");
        for (int round = 0; round < 300; round++) {
            office.deliverChanges("~kind|1|" + Integer.toString(100 + round).repeat(100_000) + "|null");
        }

        assertThat(Files.size(Path.of(office.getTarget() + "-wal"))).isLessThan(5 * WalCheckpointer.THRESHOLD_BYTES);
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
    }
}
