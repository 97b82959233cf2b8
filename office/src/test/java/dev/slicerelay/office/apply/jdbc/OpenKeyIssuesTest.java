package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.KnownIssue;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The known issues of local data when keys and foreign keys change. */
class OpenKeyIssuesTest extends OfficeTestBase {
    @BeforeEach
    void loadItems() throws SQLException {
        migrateTable("item: id integer; new_id bigint", "item|1|1", "item|2|3", "item|3|2");
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf text",
                "UPDATE item SET shelf = 's' || id",
                "CREATE TABLE note (item_id integer REFERENCES item (id) ON DELETE CASCADE)",
                "INSERT INTO note VALUES (1)");
    }

    @Test
    void retainedRowHasItsParentUnderANewForeignKey() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("kind#2: id bigint", "item#1: id integer; new_id bigint > kind.id"));
        office.reconcileRows();
        List<String> orphans = office.queryRows("SELECT id FROM item WHERE new_id NOT IN (SELECT id FROM kind)");

        KnownIssue.expectFailure(
                "A row that an office cannot delete stays without its parent under a new foreign key",
                () -> assertThat(orphans).isEmpty());
    }

    @Test
    void childStaysWithARetainedRowThatIsRenumberedUnseen() throws SQLException {
        // The source has exchanged the keys of the retained row and of a row that the office never had.
        migrateTable("item: id#3 bigint; new_id#2 bigint", "item|2|3", "item|3|2");
        office.deliverChanges("+item|1|9");
        List<String> rows = office.queryRows("SELECT new_id FROM item");

        KnownIssue.expectFailure(
                "A renumbering that no relay can see is taken for a copy",
                () -> assertThat(rows).containsExactlyInAnyOrder("1", "2", "3", "9"));
    }

    @Test
    void reusedUniqueValueGetsNoLocalValueUnderARenumberedKey() throws SQLException {
        migrateTable("item: id integer; new_id bigint unique", "item|1|1", "item|2|3", "item|3|2");
        migrateTable("item: code#3 text; new_id#2 bigint unique", "item|a|1", "item|b|3");
        office.deliverChanges("+item|unrelated|2");
        List<String> shelves = office.queryRows("SELECT shelf FROM item WHERE code = 'unrelated'");

        KnownIssue.expectFailure(
                "A reused unique value inherits local values after a renumbering",
                () -> assertThat(shelves).containsExactly("null"));
    }

    @Test
    void foreignKeyStaysWithAColumnThatEqualsTheNewKeyByCoincidence() throws SQLException {
        migrateTable("item: id integer; new_id bigint; serial integer key", "item|1|1|1", "item|2|3|2", "item|3|2|3");
        office.deliverChanges("+item|50|0|4");
        office.editByHand("INSERT INTO note VALUES (50)");
        office.deliverChanges("-item|4");
        List<String> exceptions = office.listExceptions();

        KnownIssue.expectFailure(
                "A new key can take over local foreign keys",
                () -> assertThat(exceptions).containsExactly("RETAINED item|4"));
    }

    @Test
    void rowWithThePlaceholdersKeyDoesNotReplaceARetainedRow() throws SQLException {
        migrateTable("item: new_id#2 bigint; flag#3 boolean key");
        office.deliverChanges("+item|8|t", "+item|9|f");
        List<String> parents = office.queryRows("SELECT new_id FROM item JOIN note ON item_id = id");

        KnownIssue.expectFailure(
                "A row whose key equals a placeholder replaces the retained row",
                () -> assertThat(parents).containsExactly("1"));
    }

    @Test
    void retainedChildWhoseKeyIsAReferenceKeepsItsParent() throws SQLException {
        String detail = "detail: item_id integer > item.id";
        office.setSchema(TestSchemas.parseSchema("item: id integer; new_id bigint", detail));
        office.reconcileRows("item|1|1", "item|2|3", "item|3|2", "detail|2");
        office.executeSql("CREATE TABLE remark (item_id integer REFERENCES detail)", "INSERT INTO remark VALUES (2)");
        office.setSchema(TestSchemas.parseSchema("item: id#2 bigint", detail));
        office.reconcileRows("item|1", "item|2", "item|3");
        List<String> shelves = office.queryRows("SELECT shelf FROM detail JOIN item ON id = item_id");

        KnownIssue.expectFailure(
                "A child whose key includes a renumbered reference can get another parent",
                () -> assertThat(shelves).containsExactly("s2"));
    }

    @Test
    void returningRowWithoutAnyFormerKeyReplacesItsPlaceholder() throws SQLException {
        migrateTable("item: new_id#2 bigint; code#3 text key");
        office.deliverChanges("+item|1|a");
        List<String> codes = office.queryRows("SELECT code FROM item");

        KnownIssue.expectFailure(
                "A row that is retained under a placeholder key is not recognized when it returns",
                () -> assertThat(codes).containsExactly("a"));
    }

    @Test
    void rowIsRetainedUnderAKeyWithoutAnUnusedValue() throws SQLException {
        migrateTable("item: id integer; new_id bigint; flag boolean key", "item|2|3|t", "item|3|2|f");
        List<String> parents = office.queryRows("SELECT id FROM item JOIN note ON item_id = id");

        KnownIssue.expectFailure(
                "Local children lose a leaving parent if the type of its new key has no placeholder",
                () -> assertThat(parents).containsExactly("1"));
    }

    @Test
    void localValueFollowsAnUpdateOfTheKey() throws SQLException {
        office.deliverChanges("-item|2", "+item|7|3");
        List<String> shelves = office.queryRows("SELECT shelf FROM item WHERE id = 7");

        KnownIssue.expectFailure(
                "Local values do not follow an update of a key, or of a row in a table without one",
                () -> assertThat(shelves).containsExactly("s2"));
    }

    @Test
    void savedReferenceToAnUnidentifiedRowRetiresNoForeignKey() throws SQLException {
        String part = "part: id integer";
        office.setSchema(TestSchemas.parseSchema("item: id integer; new_id bigint", part));
        office.reconcileRows("item|1|1", "item|2|3", "item|3|2", "part|1");
        office.executeSql(
                "ALTER TABLE part ADD COLUMN spare_id integer REFERENCES item (id)", "UPDATE part SET spare_id = 2");
        office.deliverChanges("-part|1");
        office.setKeyComparison(1, 3, false);
        office.setSchema(TestSchemas.parseSchema("item: id#3 integer; new_id#2 bigint", part));
        office.reconcileRows("item|1|1", "item|3|3", "item|2|2");
        List<String> rows = office.queryRows("SELECT * FROM item WHERE id = 1");

        // A fourth column is id_retired.
        KnownIssue.expectFailure(
                "A saved reference to an unidentified row retires its foreign key",
                () -> assertThat(rows.getFirst().split("\\|", -1)).containsExactlyInAnyOrder("1", "1", "s1"));
    }

    private void migrateTable(String table, String... rows) {
        office.setSchema(TestSchemas.parseSchema(table));
        office.reconcileRows(rows);
    }
}
