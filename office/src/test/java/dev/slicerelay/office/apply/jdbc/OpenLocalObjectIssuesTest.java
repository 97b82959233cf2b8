package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.slicerelay.testkit.KnownIssue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of local columns, constraints and names at a PostgreSQL office. */
class OpenLocalObjectIssuesTest {
    private static final String ITEM = "item: id#1 integer key; rank#2 integer unique; name#3 text";
    private static final String COPIED_ITEM = "item: id#4 bigint key; rank#2 integer unique; name#3 text";

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        migrateTable(ITEM, "item|1|1|a", "item|2|2|b", "item|3|3|c");
        office.executeSql(
                "ALTER TABLE item ADD shelf text",
                "UPDATE item SET shelf = 's' || id",
                "CREATE TABLE note (item_id integer REFERENCES item (id))",
                "INSERT INTO note VALUES (1)");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void keyCopyWithRetainedRowKeepsLocalForeignKey() {
        office.deliverChanges("-item|1");
        migrateTable(ITEM + "; new_id#4 bigint", "item|2|2|b|2", "item|3|3|c|3");
        migrateTable(COPIED_ITEM, "item|2|2|b", "item|3|3|c");
        Throwable error = findNoteRefusal(3);

        KnownIssue.expectFailure(
                "A copied key can detach local foreign keys",
                () -> assertThat(error).isNull());
    }

    @Test
    void newKeyLeavesForeignKeyOnColumnThatStaysUnique() {
        migrateTable(
                "item: id#1 integer unique; rank#2 integer unique; name#3 text; serial#4 integer key",
                "item|1|1|a|1",
                "item|2|2|b|2",
                "item|3|3|c|3");
        office.deliverChanges("+item|50|4|d|4");
        Throwable error = findNoteRefusal(50);

        KnownIssue.expectFailure(
                "A new key can take over local foreign keys",
                () -> assertThat(error).isNull());
    }

    @Test
    void localValuesFollowCopiedKeyRatherThanSwappedUniqueValue() throws SQLException {
        migrateTable(COPIED_ITEM, "item|1|2|a", "item|2|1|b", "item|3|3|c");
        List<String> shelves = office.queryRows("SELECT shelf FROM item ORDER BY id");

        KnownIssue.expectFailure(
                "Local values follow a swapped unique value during a change of key",
                () -> assertThat(shelves).containsExactly("s1", "s2", "s3"));
    }

    @Test
    void violatedCheckClearsNoOtherLocalValue() throws SQLException {
        office.executeSql("ALTER TABLE item ADD CHECK (name <> 'c') NOT VALID");
        migrateTable(COPIED_ITEM, "item|1|1|a", "item|2|2|b", "item|3|3|c");
        List<String> shelves = office.queryRows("SELECT shelf FROM item WHERE id < 3 ORDER BY id");

        KnownIssue.expectFailure(
                "A NOT VALID check makes a change of key clear local values",
                () -> assertThat(shelves).containsExactly("s1", "s2"));
    }

    @Test
    void triggerWithAnyNameMayUpdateLocalChild() throws SQLException {
        office.executeSql(
                "CREATE TABLE cache (item_id integer REFERENCES item (id) ON UPDATE CASCADE, name text)",
                "INSERT INTO cache VALUES (2, 'b')",
                "CREATE FUNCTION copy_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
                        + " UPDATE cache SET name = NEW.name WHERE item_id = NEW.id; RETURN NULL; END $$",
                "CREATE TRIGGER \"QuoteChanged\" AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION copy_name()");
        office.deliverChanges("~item|2|2|changed");
        List<String> names = office.queryRows("SELECT name FROM item WHERE id = 2");

        KnownIssue.expectFailure(
                "A trigger whose name starts with Q or R can block updates",
                () -> assertThat(names).containsExactly("changed"));
    }

    @Test
    void typeWithNameOfNewTableStopsNoDelivery() throws SQLException {
        office.executeSql("CREATE TYPE promo AS ENUM ('a')");
        office.setSchema(TestSchemas.parseSchema(ITEM, "promo: id integer"));
        Throwable error = catchThrowable(() -> office.reconcileRows("item|1|1|a", "promo|1"));
        if (error != null) {
            assertThat(error).hasMessageContaining("already exists");
        }

        KnownIssue.expectFailure(
                "A local type, view or index with the name of a new table",
                () -> assertThat(error).isNull());
    }

    private @Nullable Throwable findNoteRefusal(int itemId) {
        Throwable error = catchThrowable(() -> office.executeSql("INSERT INTO note VALUES (" + itemId + ")"));
        if (error != null) {
            assertThat(error).hasMessageContaining("violates foreign key");
        }
        return error;
    }

    private void migrateTable(String table, String... rows) {
        office.setSchema(TestSchemas.parseSchema(table));
        office.reconcileRows(rows);
    }
}
