package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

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

    @Test
    void temporaryChildOfAnotherSessionDoesNotPreventARename() throws SQLException {
        office.executeSql("CREATE TEMP TABLE draft () INHERITS (item)", "INSERT INTO draft VALUES (9, 'd')");

        office.setSchema(TestSchemas.parseSchema(
                "article: id integer; name text", "part: id integer; item_id integer > article.id"));
        office.reconcileRows("article|2|2");

        assertThat(office.queryRows("SELECT name FROM article")).containsExactlyInAnyOrder("2", "a", "b", "c", "d");
    }

    @Test
    void addsAColumnBesideATemporaryChildOfAnotherSession() throws SQLException {
        office.executeSql("CREATE TEMP TABLE draft () INHERITS (item)");
        office.setSchema(TestSchemas.parseSchema("item: id integer; name text; size integer"));

        KnownIssue.expectFailure(
                "A temporary inheritance child delays a migration",
                "cannot alter temporary tables of other sessions",
                () -> assertThatCode(() -> office.reconcileRows("item|2|2|5")).doesNotThrowAnyException());

        office.executeSql("DROP TABLE draft");
        office.reconcileRows("item|2|2|5");
        assertThat(office.queryRows("SELECT id, size FROM ONLY item")).containsExactly("2|5");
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

    @ParameterizedTest
    @CsvSource({"3.00,3,1", "2.50,2.50,0"})
    void followsADeferredTypeUnlessThatRoundsItsValue(String value, String expectedValue, String parentCount)
            throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id integer; name text; cost numeric(10,2)"));
        office.reconcileRows("item|1|1|1.00");
        office.executeSql(
                "UPDATE local_item SET cost = " + value,
                "CREATE FUNCTION get_cost() RETURNS numeric BEGIN ATOMIC SELECT max(cost) FROM ONLY item; END");

        office.setSchema(TestSchemas.parseSchema("item: id integer; name text; cost numeric(10,0)"));
        office.reconcileRows("item|1|1|null");

        assertThat(office.queryRows("SELECT cost FROM item WHERE id = 3")).containsExactly(value);
        office.executeSql("DROP FUNCTION get_cost");
        office.restartOffice();
        office.getDatabase().storeFreshness(Instant.now());
        assertThat(office.getDatabase().getReport().warnings()).isEmpty();
        assertThat(office.queryRows("SELECT DISTINCT cost FROM local_item")).containsExactly(expectedValue);
        assertThat(office.queryRows("SELECT count(*) FROM pg_inherits")).containsExactly(parentCount);
    }

    @Test
    void keepsItsValuesWhenTheParentCopiesAReplacingColumn() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id integer; name text; title text"));
        office.reconcileRows("item|1|1|x");
        office.executeSql("ALTER TABLE item ADD label text GENERATED ALWAYS AS (upper(name)) STORED");

        office.setSchema(TestSchemas.parseSchema("item: id integer; name#3 text"));
        office.reconcileRows("item|1|x");

        assertThat(office.queryRows("SELECT name, label FROM item"))
                .containsExactlyInAnyOrder("x|X", "a|A", "b|B", "c|C");
    }

    @Test
    void keepsAParentWithoutLocalColumnsThatIsNoLongerReplicated() throws SQLException {
        office.deliverChanges("+part|1|1");
        office.executeSql("CREATE TABLE local_part () INHERITS (part)", "INSERT INTO local_part VALUES (7, 1)");

        office.setSchema(TestSchemas.parseSchema("item: id integer; name text"));
        office.reconcileRows("item|1|1");

        assertThat(office.queryRows("SELECT * FROM part")).containsExactly("7|1");
    }

    @Test
    void replicatedChildIsMigratedOnce() throws SQLException {
        office.executeSql(
                "CREATE TABLE parent (id integer PRIMARY KEY, a integer, b integer)",
                "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)",
                "CREATE TABLE local_child () INHERITS (parent)",
                "INSERT INTO local_child VALUES (3, 30, 300)");
        String columns = ": id integer; a integer; b integer";
        office.setSchema(TestSchemas.parseSchema("parent#5" + columns, "child#6" + columns));
        office.reconcileRows("parent|1|10|100", "child|2|20|200");

        columns = ": id integer; b numeric(10,2); a integer";
        office.setSchema(TestSchemas.parseSchema("parent#5" + columns, "child#6" + columns));
        office.reconcileRows("parent|1|10.00|100", "child|2|20.00|200");

        assertThat(office.queryRows("SELECT a, b FROM parent ORDER BY id"))
                .containsExactly("100|10.00", "200|20.00", "300|30.00");
    }
}
