package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.KnownIssue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The known issues of migrations at a PostgreSQL office. */
class OpenMigrationIssuesTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.setSchema(TestSchemas.parseSchema("item: id text", "part: id integer; item_id text > item.id"));
        office.reconcileRows("item|A", "item|B", "part|1|A");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void openSnapshotSeesAnAddedColumnWithItsValues() throws SQLException {
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(
                TestSchemas.parseSchema("item: id text; size integer", "part: id integer; item_id text > item.id"));
        office.reconcileRows("item|A|1", "item|B|2", "part|1|A");
        List<String> sizes = office.queryRows("SELECT size FROM item ORDER BY id");

        KnownIssue.expectFailure(
                "A REPEATABLE READ transaction that spans a migration sees old rows under the new schema",
                "Expecting actual: [\"null\", \"null\"]",
                () -> assertThat(sizes).containsExactly("1", "2"));
    }

    @Test
    void retainedRowKeepsAReferenceThatHasNoEquivalent() throws SQLException {
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");
        office.setSchema(TestSchemas.parseSchema("item: id integer", "part: id integer; item_id integer > item.id"));

        office.setOrigins(false, ">1");
        office.reconcileRows("item|1", "part|2|1");

        assertThat(office.queryRows("SELECT item_id FROM part ORDER BY id")).containsExactly("A", "1");
        office.restartOffice();
        office.deliverChanges("+item|2", "+part|3|2", "-part|2", "-item|1");
        assertThat(office.queryRows("SELECT item_id FROM part ORDER BY id")).containsExactly("A", "2");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        office.getDatabase().storeFreshness(Instant.now());
        office.deliverChanges("+item|3");
        assertThat(office.queryRows("SELECT id, pg_typeof(item_id) FROM part")).containsExactly("3|integer");
        assertThat(office.queryRows("SELECT contype FROM pg_constraint WHERE conrelid = 'part'::regclass"))
                .containsExactlyInAnyOrder("p", "f");
        assertThat(listWarningKinds()).isEmpty();
    }

    @Test
    void retainedRowHasItsParentUnderANewForeignKey() throws SQLException {
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");
        office.setSchema(TestSchemas.parseSchema("kind#3: id text", "part#2: id integer; item_id text > kind.id"));

        office.reconcileRows();

        List<String> orphans = office.queryRows("SELECT id FROM part WHERE item_id NOT IN (SELECT id FROM kind)");
        KnownIssue.expectFailure(
                "A row that an office cannot delete stays without its parent under a new foreign key",
                "Expecting empty but was: [\"1\"]",
                () -> assertThat(orphans).isEmpty());
    }

    @Test
    void localViewDoesNotStopAKeyWhoseValuesHaveNoEquivalent() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("shift#3: id integer"));
        office.reconcileRows("shift|1");
        office.executeSql("CREATE VIEW parities AS SELECT id % 2 AS parity FROM shift");
        office.setSchema(TestSchemas.parseSchema("shift#3: id date"));

        Throwable error = catchThrowable(() -> office.reconcileRows("shift|2024-02-29"));
        if (error != null) {
            // The message does not name the view, so only its removal shows that it is the cause.
            assertThat(error).hasMessageContaining("column \"id\"");
            office.executeSql("DROP VIEW parities");
            office.reconcileRows("shift|2024-02-29");
        }

        KnownIssue.expectFailure(
                "A local object stops an office when a key gets a type to which its values cannot be converted",
                "operator does not exist: date % integer",
                () -> assertThat(error).isNull());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ON task.shift_id = shift.shift_id", "USING (shift_id)"})
    void viewThatJoinsOnAKeyFollowsATypeThatHasNoEquivalentValues(String condition) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "shift#3: shift_id integer", "task#4: id integer; shift_id integer > shift.shift_id"));
        office.reconcileRows("shift|1", "task|7|1");
        office.executeSql(
                "CREATE VIEW plan AS SELECT id, shift.shift_id FROM task JOIN shift " + condition,
                "CREATE VIEW report AS SELECT plan.* FROM plan JOIN task USING (shift_id, id)",
                "GRANT SELECT ON report TO PUBLIC",
                "CREATE POLICY has_shift ON task USING (shift_id IN (SELECT shift_id FROM shift))");
        String uuid = "00000000-0000-0000-0000-000000000001";

        office.setSchema(TestSchemas.parseSchema(
                "shift#3: shift_id uuid", "task#4: id integer; shift_id uuid > shift.shift_id"));
        office.reconcileRows("shift|" + uuid, "task|7|" + uuid);

        assertThat(office.queryRows("SELECT *, has_table_privilege('public', 'report', 'SELECT') FROM report"))
                .containsExactly("7|" + uuid + "|t");
        assertThat(office.queryRows("SELECT polname FROM pg_policy")).containsExactly("has_shift");
        assertThat(office.queryRows("SELECT contype FROM pg_constraint WHERE conrelid = 'task'::regclass"))
                .containsExactlyInAnyOrder("p", "f");
        assertThat(office.listExceptions()).isEmpty();
        office.restartOffice();
        assertThat(office.reconcileRows("shift|" + uuid, "task|7|" + uuid)).isZero();
    }

    private List<Warning.Kind> listWarningKinds() {
        return office.getDatabase().getReport().warnings().stream()
                .map(Warning::kind)
                .toList();
    }
}
