package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.slicerelay.testkit.KnownIssue;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of local columns, constraints and names at a PostgreSQL office. */
class OpenLocalObjectIssuesTest {
    private static final String ITEM = "item: id#1 integer key; rank#2 integer unique; name#3 text";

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

    private void migrateTable(String table, String... rows) {
        office.setSchema(TestSchemas.parseSchema(table));
        office.reconcileRows(rows);
    }
}
