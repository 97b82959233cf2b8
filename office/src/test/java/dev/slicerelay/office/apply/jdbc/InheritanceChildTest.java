package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A local table that inherits from a replicated one stops no delivery, and keeps its values. */
class InheritanceChildTest {
    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.setSchema(
                TestSchemas.parseSchema("item: id integer; name text", "part: id integer; item_id integer > item.id"));
        office.reconcileRows("item|1|1", "item|2|2");
        office.executeSql(
                "ALTER TABLE item ADD shelf text",
                "UPDATE item SET shelf = 'parent'",
                "CREATE TABLE local_item () INHERITS (item)",
                "INSERT INTO local_item VALUES (1, 'a', 'child'), (2, 'b', 'child'), (3, 'c', 'child')");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void writesAndComparesOnlyTheRowsOfTheParent() throws SQLException {
        office.deliverChanges("-item|1", "~item|2|x", "+part|1|3");
        assertThat(office.listExceptions()).containsExactly("HELD part|1");
        office.deliverChanges("+item|1|y", "+item|3|z");

        assertThat(office.queryRows("SELECT * FROM item"))
                .containsExactlyInAnyOrder(
                        "1|y|parent", "2|x|parent", "3|z|null", "1|a|child", "2|b|child", "3|c|child");
        assertThat(office.computeDifference(List.of("item|1|y", "item|2|x", "item|3|z", "part|1|3")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "item: id integer; name text; size integer,item|2|2|5,name,1",
        "article: id bigint; title text,article|2|2,title,1",
        "item: id integer,item|2,name,1",
        "item: id integer; name integer,item|2|2,name,0",
        "other#9: id integer,other|2,name,1"
    })
    void keepsItsValuesThroughAMigration(String table, String row, String column, String parentCount)
            throws SQLException {
        office.setSchema(TestSchemas.parseSchema(table));
        office.reconcileRows(row);

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.computeDifference(List.of(row))).isEmpty();
        assertThat(office.queryRows("SELECT id, " + column + ", shelf FROM local_item ORDER BY id"))
                .containsExactly("1|a|child", "2|b|child", "3|c|child");
        assertThat(office.queryRows("SELECT count(*) FROM pg_inherits")).containsExactly(parentCount);
    }
}
