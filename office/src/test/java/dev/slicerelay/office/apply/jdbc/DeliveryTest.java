package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeliveryTest extends OfficeTestBase {
    @Test
    void appliesChangesAndKeepsPositionAcrossRestart() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null", "+price|1|1|1.25");
        office.deliverChanges("~product|1|a|Apricot|null", "-product|2");
        office.restartOffice();

        assertThat(office.queryRows("SELECT name, amount FROM product JOIN price ON product_id = product.id"))
                .containsExactly("Apricot|1.25");
        assertThat(office.getDatabase().getReport())
                .isEqualTo(new OfficeReport(
                        new Position(7, 2, 0), 2, 0, 0, 0, List.of(), engine == TestOffice.Engine.POSTGRES, ""));
        assertThat(office.getDatabase().getSchema()).isEqualTo(TestSchemas.SHOP);
    }

    @Test
    void permutesNotNullValuesThatTheSameTableReferences() throws SQLException {
        office.setSchema(
                TestSchemas.parseSchema("staff: id bigint; login text unique required; supervisor text > staff.login"));
        Random random = new Random(1);
        List<String> logins = new ArrayList<>(List.of("a", "b", "c"));
        for (int step = 0; step < 60; step++) {
            Collections.shuffle(logins, random);
            String[] rows = IntStream.range(0, logins.size())
                    .mapToObj(id ->
                            "staff|" + id + "|" + logins.get(id) + "|" + logins.get(random.nextInt(logins.size())))
                    .toArray(String[]::new);
            office.reconcileRows(rows);
            assertThat(office.queryRows("SELECT 'staff', * FROM staff ORDER BY id"))
                    .containsExactly(rows);
        }
    }

    @Test
    void toleratesWrongExpectationsOfTheRelay() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+kind|1|Fruit|null");
        office.deliverChanges(
                "+product|1|a|Apricot|null",
                "+product|2|b|Bean|null",
                "~product|3|c|Corn|null",
                "-product|9",
                "+kind|1|Food|2",
                "~kind|2|All|null");

        assertThat(office.queryRows("SELECT name FROM product UNION ALL SELECT name FROM kind"))
                .containsExactlyInAnyOrder("Apricot", "Bean", "Corn", "Food", "All");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(5);
    }

    @Test
    void lastOperationDecidesInResumedDelivery() throws SQLException {
        List<Message.Chunk> chunks = new ArrayList<>(office.encodeChanges(
                List.of("+product|1|a|Old|null", "+product|3|a|Duplicate|null", "+price|1|2|1.25")));
        chunks.addAll(office.encodeChanges(List.of("+product|2|a|New|null", "~product|3|c|Corn|null", "-product|1")));
        office.deliverChunks(chunks);

        assertThat(office.queryRows("SELECT id, code FROM product ORDER BY id")).containsExactly("2|a", "3|c");
        assertThat(office.queryRows("SELECT product_id FROM price")).containsExactly("2");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void rollsBackWhenTheChunkStreamFails() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        Message.Chunk chunk = office.encodeChanges(List.of("-product|1")).getFirst();
        Iterable<Message.Chunk> failing = () -> Stream.iterate(chunk, previous -> {
                    throw new IllegalStateException("link lost");
                })
                .iterator();

        assertThatThrownBy(() -> office.deliverChunks(failing)).hasMessage("link lost");
        office.deliverChanges();

        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("1");
        assertThat(office.getDatabase().getReport().position().horizon()).isEqualTo(2);
    }

    @Test
    void rejectsDeliveryFromAnotherPosition() {
        office.deliverChanges();

        assertThatThrownBy(() -> office.getDatabase()
                        .applyDelivery(TestSchemas.SHOP, Position.NONE, () -> Position.NONE, List.of(), 0))
                .isInstanceOf(OfficeDatabaseException.class);
        assertThat(office.getDatabase().getReport().error()).contains("the office is at");
    }

    @Test
    void movesCyclesInAndOut() {
        office.deliverChanges();
        for (int round = 0; round < 2; round++) {
            office.deliverChanges("+kind|1|Leaf|2", "+kind|2|Root|2", "+store|1|Main|1", "+staff|1|Ann|1");
            assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(4);
            office.deliverChanges("-kind|2", "-kind|1", "-store|1", "-staff|1");
            assertThat(office.getDatabase().getReport().rowCount()).isZero();
            assertThat(office.listExceptions()).isEmpty();
            office.restartOffice();
        }
    }

    @Test
    void swapsReferencedUniqueValuesAndKeepsLocalColumns() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null", "+price|1|1|1.25", "+label|1|a");
        office.executeSql("ALTER TABLE product ADD COLUMN shelf text", "UPDATE product SET shelf = 's' || id");
        auditOffice();
        office.deliverChanges("~product|1|b|Apple|null", "~product|2|a|Bean|null");

        assertThat(office.queryRows("SELECT code, shelf FROM product ORDER BY id"))
                .containsExactly("b|s1", "a|s2");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(4);
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void permutesValuesByWhichRowsReferenceEachOther() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("person: id integer; login text unique; boss text > person.login"));
        office.deliverChanges("+person|1|b|a", "+person|2|c|c", "+person|3|a|null");
        List<String> rows = List.of("person|1|a|a", "person|2|c|a", "person|3|b|b");
        List<String> logins = new ArrayList<>(List.of("a", "b", "c", "d"));
        RandomGenerator random = new SplittableRandom(1);

        for (int step = 0; step < 150; step++) {
            office.deliverChanges(rows.stream().map(row -> "~" + row).toList());

            assertThat(office.queryRows("SELECT 'person', * FROM person ORDER BY id"))
                    .isEqualTo(rows);
            Collections.shuffle(logins, random);
            rows = IntStream.range(0, 3)
                    .mapToObj(index -> "person|" + (index + 1) + "|" + logins.get(index) + "|"
                            + (random.nextInt(4) == 0 ? "null" : logins.get(random.nextInt(3))))
                    .toList();
        }
    }

    @Test
    void reusesUniqueValueThatALaterDeleteFrees() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+price|1|1|1.25", "+label|1|a");
        office.deliverChanges("+product|2|a|Apple|null", "~price|1|2|1.25", "-product|1");

        assertThat(office.queryRows("SELECT id FROM product UNION ALL SELECT product_id FROM price"))
                .containsExactly("2", "2");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void replacesKeyByAnEqualOneWithAnotherForm() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("rate: id double precision; name text"));
        office.deliverChanges("+rate|0|old");
        office.deliverChanges("+rate|-0|new", "-rate|0");

        assertThat(office.queryRows("SELECT name FROM rate")).containsExactly("new");
        assertThat(office.computeDifference(List.of("rate|-0|new"))).isEmpty();
    }

    @Test
    void refusesDatabaseOfAnotherOfficeAndSecondProcess() {
        assertThatThrownBy(() -> OfficeDatabases.open(office.getTarget(), "A", "source"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("another office process");
        office.getDatabase().close();

        assertThatThrownBy(() -> OfficeDatabases.open(office.getTarget(), "B", "source"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("office A", "office B");
    }

    @Test
    void refusesNewerFormat() throws SQLException {
        office.executeSql("UPDATE _slicerelay_state SET format_version = 4");

        assertThatThrownBy(office::restartOffice)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("format version 4");
    }

    @Test
    void resetsPositionForAnotherSource() {
        office.deliverChanges("+product|1|a|Apple|null");
        office.getDatabase().close();

        try (OfficeDatabase reopened = OfficeDatabases.open(office.getTarget(), "A", "reinstalled", true)) {
            assertThat(reopened.getReport().position()).isEqualTo(Position.NONE);
            assertThat(reopened.getReport().rowCount()).isEqualTo(1);
        }
    }

    @Test
    void reloadsStateThatWasRestoredWhileRunning() throws SQLException {
        office.deliverChanges();
        office.deliverChanges();
        office.executeSql("UPDATE _slicerelay_state SET horizon = 1, commit_count = 1");

        assertThatThrownBy(office::deliverChanges).isInstanceOf(OfficeDatabaseException.class);
        assertThat(office.getDatabase().getReport().position().horizon()).isEqualTo(1);
    }
}
