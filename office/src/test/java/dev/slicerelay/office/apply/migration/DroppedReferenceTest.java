package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.KnownIssue;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A foreign key is dropped together with the key that it references. */
class DroppedReferenceTest extends OfficeTestBase {
    @ParameterizedTest
    @CsvSource({"2, 1", "102, 101"})
    void retainedChildIsRenumberedOnlyIfItsSiblingIs(String siblingValue, String expectedValue) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "item: id integer; code integer", "part: id integer; item_id integer > item.id"));
        office.reconcileRows("item|1|101", "item|2|102", "part|1|1", "part|2|2");
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");

        office.setSchema(TestSchemas.parseSchema("item: code#2 integer", "part: id integer; item_id integer"));
        office.reconcileRows("item|101", "item|102", "part|2|" + siblingValue);

        assertThat(office.queryRows("SELECT item_id FROM part ORDER BY id"))
                .containsExactly(expectedValue, siblingValue);
    }

    @Test
    void foreignKeyOfOwnTablesFollowsARenamedKeyBeforeTheSourcesReturns() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id integer PRIMARY KEY, code integer)",
                "CREATE TABLE part (id integer PRIMARY KEY, item_id integer REFERENCES item)");

        renumberItems("item|2", "item|1", "item|9", "part|2|1", "part|3|9");

        assertThat(office.queryRows("SELECT item_id FROM part ORDER BY id")).containsExactly("2", "1", "9");
        assertThat(office.listExceptions()).containsExactly("RETAINED part|1");
    }

    @Test
    void retainedChildWithoutASiblingGetsNoOtherParent() throws SQLException {
        renumberItems("item|2", "item|1", "item|9");

        assertThat(office.queryRows("SELECT id, item_id FROM part")).containsExactly("1|null");
        assertThat(office.queryRows("SELECT column_name, value FROM _slicerelay_local_value"))
                .containsExactly("item_id~|1");
    }

    @Test
    void retainedChildGetsNoOtherParentIfItsForeignKeyWasDroppedEarlier() throws SQLException {
        String part = "part: id integer; item_id integer";
        office.setSchema(TestSchemas.parseSchema("item: id integer; code integer", part + " > item.id"));
        office.reconcileRows("item|1|2", "item|2|1", "part|1|1");
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");
        office.setSchema(TestSchemas.parseSchema("item: id integer; code integer", part));
        office.reconcileRows("item|1|2", "item|2|1");
        for (String reference : List.of("", " > item.code")) {
            office.setSchema(TestSchemas.parseSchema("item: code#2 integer", part + reference));
            office.reconcileRows("item|2", "item|1");
        }
        List<String> references = office.queryRows("SELECT item_id FROM part");

        KnownIssue.expectFailure(
                "A retained child without its foreign key can get another parent",
                "not to contain",
                () -> assertThat(references).doesNotContain("1"));
    }

    /** Retains part 1, and delivers {@code rows} under the key {@code code}. The foreign key returns in a second delivery. */
    private void renumberItems(String... rows) throws SQLException {
        String part = "part: id integer; item_id integer";
        office.setSchema(TestSchemas.parseSchema("item: id integer; code integer", part + " > item.id"));
        office.reconcileRows("item|1|2", "item|2|1", "item|3|9", "part|1|1", "part|2|2", "part|3|3");
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");
        for (String reference : List.of("", " > item.code")) {
            office.setSchema(TestSchemas.parseSchema("item: code#2 integer", part + reference));
            office.reconcileRows(rows);
        }
    }
}
