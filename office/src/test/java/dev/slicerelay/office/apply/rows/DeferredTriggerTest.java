package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.KnownIssue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row that a deferred constraint trigger of PostgreSQL refuses parks no rows that are valid together. */
class DeferredTriggerTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.setSchema(TestSchemas.parseSchema(
                "invoice: id bigint", "line: id bigint; invoice_id bigint > invoice.id; amount bigint"));
        office.deliverChanges();
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void appliesEachParentWithItsChildren() throws SQLException {
        addConstraint("INSERT ON invoice", "EXISTS (SELECT FROM line WHERE invoice_id = new.id)");

        office.deliverChanges(IntStream.range(0, 1500)
                .boxed()
                .flatMap(id -> id == 700
                        ? Stream.of("+invoice|700")
                        : Stream.of("+invoice|" + id, "+line|" + id + "|" + id + "|1"))
                .toList());

        assertThat(office.listExceptions()).containsExactly("PARKED invoice|700");
        assertThat(office.queryRows("SELECT count(*) FROM line")).containsExactly("1499");

        office.deliverChanges("+line|700|700|1");
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void appliesAndRemovesTheChildrenOfEachParentTogether() throws SQLException {
        addConstraint(
                "INSERT OR DELETE ON line",
                "(SELECT coalesce(sum(amount), 0) = 0 FROM line WHERE invoice_id = coalesce(new.invoice_id, old.invoice_id))");

        office.deliverChanges(
                "+invoice|1",
                "+invoice|2",
                "+invoice|3",
                "+line|1|1|5",
                "+line|2|1|-5",
                "+line|3|2|5",
                "+line|4|2|-4",
                "+line|5|3|1",
                "+line|6|3|-1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED line|3", "PARKED line|4");

        office.deliverChanges("-invoice|1", "-line|1", "-line|2", "-line|5");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT id FROM invoice ORDER BY id")).containsExactly("2", "3");
        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder("PARKED line|3", "PARKED line|4", "PARKED line|5");
    }

    @Test
    void retriesAValidGroupBesideAnInvalidOne() throws SQLException {
        office.executeSql("CREATE TABLE approval (amount bigint)");
        addConstraint(
                "INSERT ON invoice",
                "EXISTS (SELECT FROM line JOIN approval USING (amount) WHERE invoice_id = new.id)");
        office.deliverChanges("+invoice|1", "+invoice|2", "+line|1|1|10", "+line|2|2|20");
        office.executeSql("INSERT INTO approval VALUES (20)");

        office.retryExceptions();

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED invoice|1", "HELD line|1");
        assertThat(office.queryRows("SELECT id FROM line")).containsExactly("2");
    }

    @Test
    void appliesValidRowsWithNoValueInCommon() throws SQLException {
        addConstraint("INSERT ON invoice", "EXISTS (SELECT FROM invoice WHERE id = -new.id)");

        office.deliverChanges("+invoice|1", "+invoice|-1", "+invoice|2");
        assertThat(office.listExceptions()).containsExactly("PARKED invoice|2");

        office.deliverChanges(IntStream.rangeClosed(-40, 40)
                .filter(id -> Math.abs(id) > 2 && id != 30 && id != -7)
                .mapToObj(id -> "+invoice|" + id)
                .toList());
        office.deliverChanges("+invoice|-2");
        office.retryExceptions();

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED invoice|-30", "PARKED invoice|7");
    }

    @Test
    void appliesValidRowsBesideHundredsOfInvalidOnes() throws SQLException {
        addConstraint("INSERT ON invoice", "EXISTS (SELECT FROM invoice WHERE id = -new.id)");

        office.deliverChanges(IntStream.concat(IntStream.rangeClosed(1, 300), IntStream.of(-150))
                .mapToObj(id -> "+invoice|" + id)
                .toList());
        office.retryExceptions();

        List<String> ids = office.queryRows("SELECT id FROM invoice ORDER BY id");
        KnownIssue.expectFailure(
                "Very large groups of rows stay parked or retained",
                "Expecting actual: [] to contain exactly",
                () -> assertThat(ids).containsExactly("-150", "150"));
    }

    private void addConstraint(String event, String condition) throws SQLException {
        office.executeSql(
                "CREATE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NOT " + condition
                        + " THEN RAISE 'incomplete'; END IF; RETURN NULL; END $$",
                "CREATE CONSTRAINT TRIGGER check_row AFTER " + event
                        + " DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_row()");
    }
}
