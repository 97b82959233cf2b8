package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Migrations that replace the CREATE TABLE statement of a SQLite table. */
class SqliteSchemaEditTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        try (TestOffice closed = office) {
            assertThat(closed.queryRows("PRAGMA integrity_check")).containsExactly("ok");
        }
    }

    @Test
    void keepsACheckConstraintThatNamesItsTable() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id integer; parent_id integer; amount numeric"));
        office.deliverChanges("+item|1|1|9.50");
        office.executeSql("ALTER TABLE item ADD item integer CHECK (Item.item > 0 AND main.\"item\" . item < 9)");

        office.setSchema(TestSchemas.parseSchema("item: id integer; parent_id integer > item.id; amount numeric"));
        office.deliverChanges();
        office.setSchema(TestSchemas.parseSchema("item: id integer; parent_id integer > item.id; amount decimal"));
        office.deliverChanges();

        assertThat(office.queryRows("SELECT amount FROM item")).containsExactly("9.5");
        for (int value : List.of(5, 0, 9)) {
            office.executeSql("UPDATE OR IGNORE item SET item = " + value);
        }
        assertThat(office.queryRows("SELECT item FROM item")).containsExactly("5");
    }

    @Test
    void keepsAReferencedInitialValueThatItsRecordDoesNotStore() throws SQLException {
        Schema narrow = TestSchemas.parseSchema("item: id integer");
        Table table =
                TestSchemas.parseSchema("item: id integer; code text unique").getTable(0);
        Table withInitialValue = new Table(
                1,
                "public",
                table.name(),
                List.of(table.columns().getFirst(), table.columns().getLast().withInitialValue("main")),
                table.keyColumns(),
                table.uniqueKeys(),
                List.of());
        office.setSchema(narrow);
        office.deliverChanges("+item|1");
        office.setSchema(new Schema(1, List.of(withInitialValue), List.of()));
        office.deliverChanges("+item|2|other");
        office.executeSql("CREATE TABLE note (code text REFERENCES item (code))", "INSERT INTO note VALUES ('main')");

        office.setSchema(narrow);
        office.deliverChanges();

        assertThat(office.queryRows("SELECT id, code FROM item NOT INDEXED")).containsExactly("1|main", "2|null");
    }
}
