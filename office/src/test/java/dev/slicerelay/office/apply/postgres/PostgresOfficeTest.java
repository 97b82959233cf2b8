package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresOfficeTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void parksViolationOfDeferredConstraint() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        office.executeSql("ALTER TABLE product ADD CONSTRAINT one_name UNIQUE (name) DEFERRABLE INITIALLY DEFERRED");
        office.deliverChanges("+product|2|b|Apple|null", "+product|3|c|Corn|null", "+store|1|Main|1", "+staff|1|Ann|1");

        assertThat(office.listExceptions()).containsExactly("PARKED product|2");
        assertThat(office.readEntries().getFirst().reason()).contains("one_name");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(4);
    }

    @Test
    void refusesTheSourceAsItsDatabase() throws SQLException {
        office.executeSql(
                "CREATE TABLE stock (id integer PRIMARY KEY)",
                "INSERT INTO stock VALUES (1), (2)",
                "CREATE TRIGGER slicerelay_capture_1 BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
        long catalogId = Hashing.addLong(
                Long.parseLong(office.queryRows("SELECT system_identifier FROM pg_control_system()")
                        .getFirst()),
                Long.parseLong(office.queryRows("SELECT oid FROM pg_database WHERE datname = current_database()")
                        .getFirst()));
        office.setSchema(new Schema(
                catalogId, TestSchemas.parseSchema("stock: id integer").tables(), List.of()));

        assertThatThrownBy(() -> office.reconcileRows("stock|1")).hasMessageContaining("is the source itself");
        assertThatThrownBy(() -> office.deliverChanges("-stock|2")).hasMessageContaining("is the source itself");
        assertThat(office.queryRows("SELECT id FROM stock")).containsExactly("1", "2");
    }

    @Test
    void loadsColumnThatWasRetypedLocally() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("stock: id bigint; quantity bigint"));
        office.deliverChanges("+stock|0|7");
        office.deliverChanges();
        office.executeSql("ALTER TABLE stock ALTER quantity TYPE double precision");
        office.deliverChanges(IntStream.rangeClosed(1, 1000)
                .mapToObj(id -> "+stock|" + id + "|7")
                .toList());

        assertThat(office.queryRows("SELECT quantity, count(*) FROM stock GROUP BY 1"))
                .containsExactly("7|1001");
    }

    @Test
    void parksValueThatALocallyNarrowedColumnWouldRound() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        office.deliverChanges();
        office.executeSql("ALTER TABLE price ALTER amount TYPE numeric(10,0)");
        office.deliverChanges("+price|1|1|1.25");

        assertThat(office.queryRows("SELECT amount FROM price")).isEmpty();
        assertThat(office.listExceptions()).containsExactly("PARKED price|1");
    }

    @Test
    void keepsRowsOfLocalTableThatInheritsAReplicatedOne() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        office.deliverChanges();
        office.executeSql("CREATE TABLE local_product () INHERITS (product)", "INSERT INTO local_product VALUES (9)");

        office.reconcileRows("product|2|b|Bean|null");

        assertThat(office.queryRows("SELECT id FROM ONLY product")).containsExactly("2");
        assertThat(office.queryRows("SELECT id FROM local_product")).containsExactly("9");
    }

    @Test
    @Tag("postgres18")
    void holdsOrphanOfForeignKeyThatIsNotEnforced() throws SQLException {
        boolean hasNotEnforced =
                Integer.parseInt(office.queryRows("SHOW server_version_num").getFirst()) >= 180_000;
        String create =
                "CREATE TABLE kind (id bigint PRIMARY KEY, name text, parent_id bigint REFERENCES kind DEFERRABLE";
        office.executeSql(create + (hasNotEnforced ? " NOT ENFORCED)" : "); ALTER TABLE kind DISABLE TRIGGER ALL"));
        office.deliverChanges();

        office.deliverChanges("+kind|1|Fruit|9");

        assertThat(office.listExceptions()).containsExactly("HELD kind|1");
    }

    @Test
    void discardsWhatLocalRulesWriteToReplicatedColumns() throws SQLException {
        office.deliverChanges("+kind|1|Fruit|null", "+kind|2|Nuts|null", "+product|1|a|Apple|1");
        office.executeSql(
                "ALTER TABLE kind ADD arrivals integer DEFAULT 0",
                "CREATE RULE counted AS ON INSERT TO product DO ALSO UPDATE kind SET name = 'changed', arrivals = arrivals + 1 WHERE id = new.kind_id",
                "CREATE RULE renamed AS ON INSERT TO product DO ALSO UPDATE product SET name = 'changed'",
                "CREATE RULE removed AS ON UPDATE TO product DO ALSO DELETE FROM kind WHERE id = 2",
                "CREATE RULE archived AS ON DELETE TO product DO ALSO INSERT INTO kind VALUES (old.id + 10, old.name)");

        office.deliverChanges("+product|2|b|Banana|1");
        office.deliverChanges("+product|3|c|Cherry|1", "~product|2|b|Berry|1", "-product|1");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT name, arrivals FROM kind ORDER BY id"))
                .containsExactly("Fruit|2", "Nuts|0");
        assertThat(office.queryRows("SELECT name FROM product ORDER BY id")).containsExactly("Berry", "Cherry");
    }

    @Test
    void guardsRuleThatTheRestoreOfALocalValueFires() throws SQLException {
        office.deliverChanges("+kind|1|Fruit|null", "+label|1|null");
        office.executeSql(
                "ALTER TABLE label ADD shelf text",
                "UPDATE label SET shelf = 'A1'",
                "CREATE FUNCTION clear_shelf() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.shelf = NULL; RETURN new; END'",
                "CREATE TRIGGER clear_shelf BEFORE INSERT ON label FOR EACH ROW EXECUTE FUNCTION clear_shelf()",
                "CREATE RULE renamed AS ON UPDATE TO label DO ALSO UPDATE kind SET name = 'changed'");

        office.deliverChanges("-label|1");
        office.deliverChanges("+label|1|null");

        assertThat(office.queryRows("SELECT name, shelf FROM kind, label")).containsExactly("Fruit|A1");
    }

    @Test
    void appliesLocalRuleToLargeChunk() throws SQLException {
        office.deliverChanges();
        office.deliverChanges();
        office.executeSql(
                "CREATE TABLE log (id bigint)",
                "CREATE RULE log_insert AS ON INSERT TO kind DO ALSO INSERT INTO log VALUES (new.id)");

        office.deliverChanges(IntStream.rangeClosed(1, 1000)
                .mapToObj(id -> "+kind|" + id + "|Fruit|null")
                .toList());

        assertThat(office.queryRows("SELECT count(*) FROM log")).containsExactly("1000");
    }

    @Test
    void commitsSynchronouslyAfterTheServerDefaultChanges() throws SQLException {
        try (PostgresServer server = PostgresServer.start();
                TestOffice reconfigured = new TestOffice(
                        TestOffice.Engine.POSTGRES, server.createDatabase().jdbcUrl())) {
            reconfigured.deliverChanges();
            reconfigured.addRefusal("kind", "INSERT", "current_setting('synchronous_commit') = 'off'");
            reconfigured.executeSql("ALTER SYSTEM SET synchronous_commit = off", "SELECT pg_reload_conf()");
            Polling.waitUntil(
                    "the server has reloaded its configuration",
                    Duration.ofSeconds(30),
                    () -> new Database(reconfigured.getTarget())
                            .queryRows("SHOW synchronous_commit")
                            .contains("off"));

            reconfigured.deliverChanges("+kind|1|Fruit|null");

            assertThat(reconfigured.listExceptions()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DEFERRABLE"})
    void appliesACycleOfKeysThatAreNotDeferrable(String options) throws SQLException {
        office.executeSql(
                "CREATE TABLE store (id bigint PRIMARY KEY, name text, manager_id bigint)",
                "CREATE TABLE staff (id bigint PRIMARY KEY, name text, store_id bigint CONSTRAINT works_at REFERENCES store "
                        + options + ")",
                "ALTER TABLE store ADD CONSTRAINT managed_by FOREIGN KEY (manager_id) REFERENCES staff");

        office.deliverChanges("+store|1|Main|1", "+staff|1|Ann|1");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(2);
        office.deliverChanges("-store|1", "-staff|1");
        assertThat(office.getDatabase().getReport().rowCount()).isZero();
    }

    @Test
    void parksValuesThatANarrowerTypeRejects() throws SQLException {
        office.executeSql(
                "CREATE TYPE fruit AS ENUM ('Apple')",
                "CREATE TABLE product (id smallint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code varchar(1), name fruit, kind_id int)");
        office.deliverChanges(
                "+product|1|a|Apple|null",
                "+product|70000|b|Apple|null",
                "+product|3|long|Apple|null",
                "+product|4|d|Date|null");

        assertThat(office.listExceptions())
                .containsExactly("PARKED product|70000", "PARKED product|3", "PARKED product|4");
    }

    private TestOffice openConfiguredOffice(String databaseName, String... statements) throws SQLException {
        office.executeSql(statements);
        return new TestOffice(
                TestOffice.Engine.POSTGRES,
                PostgresServer.getShared().getDatabase(databaseName).jdbcUrl());
    }

    @Test
    void parksKeyThatTheDatabaseEncodingLacks() throws SQLException {
        try (TestOffice latin =
                openConfiguredOffice("latin", "CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1")) {
            latin.setSchema(TestSchemas.parseSchema("city: name text", "shop: id bigint; city text > city.name"));
            latin.deliverChanges("+city|Łódź", "+city|Malmö", "+shop|1|Łódź", "+shop|2|Malmö");
            latin.restartOffice();
            latin.retryExceptions();
            assertThat(latin.listExceptions()).containsExactly("PARKED city|Łódź", "HELD shop|1");
            assertThat(latin.queryRows("TABLE shop")).containsExactly("2|Malmö");

            latin.deliverChanges("-shop|1", "-city|Łódź");
            assertThat(latin.listExceptions()).isEmpty();
        }
    }

    @Test
    void valuesDoNotDependOnDatabaseSettings() throws SQLException {
        try (TestOffice legacy = openConfiguredOffice(
                "legacy",
                "CREATE DATABASE legacy",
                "ALTER DATABASE legacy SET array_nulls = off",
                "ALTER DATABASE legacy SET xmloption = document")) {
            legacy.setSchema(TestSchemas.parseSchema("note: id bigint; tags text[]; body xml"));
            legacy.deliverChanges("+note|1|{NULL}|fragment");
            assertThat(legacy.queryRows("SELECT tags[1] IS NULL, body::text FROM note"))
                    .containsExactly("t|fragment");
        }
    }

    @Test
    void readsLargeRowsOneAtATimeAfterSmallOnes() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("scan: id bigint; body text"));
        office.deliverChanges();
        office.executeSql(
                "INSERT INTO scan SELECT n, repeat('x', CASE WHEN n > 400 THEN 300000 END) FROM generate_series(1, 440) n",
                "CREATE TABLE note (scan_id bigint REFERENCES scan ON DELETE CASCADE)",
                "CREATE TABLE batch (row_count bigint)",
                "CREATE FUNCTION record_batch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO batch SELECT count(body) FROM deleted; RETURN NULL; END'",
                "CREATE TRIGGER record_batch AFTER DELETE ON scan REFERENCING OLD TABLE deleted EXECUTE FUNCTION record_batch()");
        office.deliverChanges(
                IntStream.rangeClosed(1, 440).mapToObj(id -> "-scan|" + id).toList());
        assertThat(office.queryRows("SELECT sum(row_count), max(row_count) FROM batch"))
                .containsExactly("40|1");
    }

    @Test
    void findsManyRefusalsWithoutAStatementForEach() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("it'em: id bigint; found bigint"));
        office.deliverChanges();
        office.executeSql(
                "CREATE SEQUENCE attempt",
                "CREATE FUNCTION count_attempt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('attempt') WHERE current_query() NOT LIKE 'DO%'; RETURN NULL; END $$",
                "CREATE TRIGGER count_attempt BEFORE INSERT OR UPDATE ON \"it'em\" EXECUTE FUNCTION count_attempt()",
                "ALTER TABLE \"it'em\" ADD CONSTRAINT even CHECK (found % 2 = 0)");

        office.deliverChanges(IntStream.range(0, 200)
                .mapToObj(id -> "+it'em|" + id + "|" + id)
                .toList());
        office.deliverChanges(IntStream.range(0, 200)
                .mapToObj(id -> "~it'em|" + id + "|" + (id + 1))
                .toList());

        assertThat(office.readEntries()).hasSize(100).allSatisfy(entry -> {
            assertThat(Integer.parseInt(entry.key().getFirst())).isEven();
            assertThat(entry.reason()).endsWith("violates check constraint \"even\"");
        });
        assertThat(office.queryRows("SELECT last_value < 20 FROM attempt")).containsExactly("t");
    }

    @Test
    void defersAConstraintThatIsAddedBetweenDeliveries() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null");
        office.executeSql(
                "CREATE FUNCTION require_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (TABLE price) THEN RAISE 'no price'; END IF; RETURN NULL; END $$",
                "CREATE CONSTRAINT TRIGGER priced AFTER INSERT ON product DEFERRABLE FOR EACH ROW EXECUTE FUNCTION require_price()");

        office.deliverChanges("+product|3|c|Corn|null", "+price|1|3|1.25");

        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void readerSeesTheOldRowsDuringALargeDelivery() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        office.setLargeDeliveries(true);
        office.executeSql("SET lock_timeout = '1s'");
        List<Message.Chunk> chunks =
                office.encodeChanges(List.of("+product|2|b|Bean|null", "+price|1|2|1.25", "-product|1"));
        List<String> observedRows = new ArrayList<>();

        office.deliverChunks(() -> chunks.stream()
                .peek(_ -> assertThatCode(() -> observedRows.addAll(
                                office.queryRows("SELECT id, (SELECT count(*) FROM price) FROM product")))
                        .doesNotThrowAnyException())
                .iterator());

        assertThat(observedRows).containsExactly("1|0", "1|0", "1|0");
        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("2");
    }

    @Test
    void readsBackXmlThatStartsWithALineFeed() {
        office.setSchema(TestSchemas.parseSchema("note: id bigint; body xml; parts xml[]"));

        assertThat(office.reconcileRows("note|1|\n<a/>|{\"\n<b/>\"}")).isEqualTo(1);
    }

    /** A server that loses power sends nothing, so only a keepalive probe ends the wait for its reply. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void probesSilentServerWithinAMinute() throws SQLException, IOException {
        String ports = office.queryRows(
                        "SELECT format(':%s \\S+:%s ', lpad(to_hex(client_port), 4, '0'), lpad(to_hex(inet_server_port()), 4, '0'))"
                                + " FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'slicerelay office'")
                .getFirst();
        String sockets = "";
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            sockets += Files.exists(table) ? Files.readString(table) : "";
        }

        // Timer 02 is the keepalive timer, with its remaining time in hundredths of a second.
        Matcher timer = Pattern.compile("(?i)" + ports + "01 \\S+ 02:(\\w+)").matcher(sockets);

        assertThat(timer.find()).isTrue();
        assertThat(Long.parseLong(timer.group(1), 16)).isLessThan(6000);
    }

    @Test
    void reconnectsAfterLostConnection() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        office.executeSql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
                + " WHERE datname = current_database() AND application_name = 'slicerelay office'");

        assertThatThrownBy(() -> office.deliverChanges("+product|2|b|Bean|null"))
                .isInstanceOf(OfficeDatabaseException.class);
        office.deliverChanges("+product|2|b|Bean|null");

        assertThat(office.getDatabase().getReport())
                .isEqualTo(new OfficeReport(new Position(7, 2, 0), 2, 0, 0, 0, List.of(), true, ""));
    }
}
