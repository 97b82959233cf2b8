package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** User-created tables whose key collation equates distinct source keys. */
class KeyCollationTest extends OfficeTestBase {
    @ParameterizedTest
    @CsvSource({"1000,''", "0,''", "0,WITHOUT ROWID"})
    void parksTheSecondOfTwoEqualKeys(long minMergedRowCount, String sqliteOptions) throws SQLException {
        office.close();
        office = new TestOffice(engine, office.getTarget(), minMergedRowCount);
        createTables(sqliteOptions);
        office.deliverChanges("+tag|a|1");

        office.deliverChanges("+tag|A|2");
        assertThat(office.queryRows("SELECT * FROM tag")).containsExactly("a|1");
        assertThat(office.listExceptions()).containsExactly("PARKED tag|A");

        office.deliverChanges("~tag|A|3");
        office.deliverChanges("-tag|A");
        assertThat(office.queryRows("SELECT * FROM tag")).containsExactly("a|1");

        office.deliverChanges("+tag|b|4", "+tag|B|5", "-tag|a");
        assertThat(office.queryRows("SELECT * FROM tag")).containsExactly("b|4");
        assertThat(office.listExceptions()).containsExactly("PARKED tag|B");

        office.deliverChanges("-tag|b");
        office.retryExceptions();
        assertThat(office.queryRows("SELECT * FROM tag")).containsExactly("B|5");
    }

    @Test
    void replacesAReferencedKeyByOneEqualKey() throws SQLException {
        createTables("");
        office.deliverChanges("+tag|ab|1", "+item|1|ab");

        office.deliverChanges("+tag|Ab|1", "+tag|AB|2", "~item|1|Ab", "-tag|ab");

        assertThat(office.queryRows("SELECT * FROM tag, item")).containsExactly("Ab|1|1|Ab");
        assertThat(office.listExceptions()).containsExactly("PARKED tag|AB");
    }

    @Test
    void parksAnEqualKeyAfterTheCollationOfACreatedTableChanges() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        office.setSchema(TestSchemas.parseSchema("tag: id text; size bigint"));
        office.deliverChanges("+tag|a|1");
        office.executeSql(
                "CREATE COLLATION nocase (provider = icu, locale = '@colStrength=secondary', deterministic = false)",
                "ALTER TABLE tag ALTER id TYPE text COLLATE nocase");

        office.deliverChanges("+tag|A|2");
        assertThat(office.listExceptions()).containsExactly("PARKED tag|A");
        office.deliverChanges("-tag|A");

        assertThat(office.queryRows("SELECT * FROM tag")).containsExactly("a|1");
    }

    private void createTables(String sqliteOptions) throws SQLException {
        if (engine == Engine.POSTGRES) {
            office.executeSql(
                    "CREATE COLLATION nocase (provider = icu, locale = '@colStrength=secondary', deterministic = false)");
        }
        office.executeSql(
                "CREATE TABLE tag (id text COLLATE nocase PRIMARY KEY, size bigint) "
                        + (engine == Engine.SQLITE ? sqliteOptions : ""),
                "CREATE TABLE item (id bigint PRIMARY KEY, tag_id text COLLATE nocase REFERENCES tag)");
        office.setSchema(TestSchemas.parseSchema("tag: id text; size bigint", "item: id bigint; tag_id text > tag.id"));
        office.deliverChanges();
        office.reconcileRows();
    }
}
