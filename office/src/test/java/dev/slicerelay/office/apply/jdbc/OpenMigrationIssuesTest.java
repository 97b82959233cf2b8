package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.slicerelay.testkit.KnownIssue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
                () -> assertThat(sizes).containsExactly("1", "2"));
    }

    @Test
    void retainedRowKeepsAReferenceThatHasNoEquivalent() throws SQLException {
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");
        office.setSchema(TestSchemas.parseSchema("item: id integer", "part: id integer; item_id integer > item.id"));
        office.reconcileRows("item|1");
        List<String> references = office.queryRows("SELECT item_id FROM part");

        KnownIssue.expectFailure(
                "A retained row gets NULL for a reference that its new type cannot hold",
                () -> assertThat(references).containsExactly("A"));
    }

    @Test
    void localViewDoesNotStopAKeyWhoseValuesHaveNoEquivalent() throws SQLException {
        office.executeSql("CREATE VIEW initials AS SELECT lower(id) FROM item");
        office.setSchema(TestSchemas.parseSchema("item: id integer", "part: id integer; item_id integer > item.id"));

        KnownIssue.expectFailure(
                "A local object stops an office when a key gets a type to which its values cannot be converted",
                () -> assertThatCode(() -> office.reconcileRows("item|1")).doesNotThrowAnyException());
    }

    @Test
    void inheritanceChildDoesNotStopARemoval() throws SQLException {
        office.executeSql("CREATE TABLE local_item () INHERITS (item)");

        KnownIssue.expectFailure(
                "An inheritance child of a replicated table stops an office",
                () -> assertThatCode(() -> office.deliverChanges("-item|B")).doesNotThrowAnyException());
    }
}
