package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No delivery commits a change that the action of a foreign key has made to a local row. */
class ForeignKeyActionTest extends OfficeTestBase {
    @BeforeEach
    void setSchema() {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; code character(5) unique; name text"));
    }

    @ParameterizedTest
    @CsvSource({"text,A", "text,'A      '", "varchar(9),'A '", "text COLLATE \"C\",A"})
    void retainsAPaddedParent(String type, String value) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        deliverItems();
        office.executeSql(
                "CREATE TABLE note (code " + type + " REFERENCES item (code) ON DELETE CASCADE ON UPDATE SET NULL)",
                "INSERT INTO note VALUES ('" + value + "')");

        office.deliverChanges("~item|1|C    |a");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
        office.deliverChanges("-item|1", "-item|2");

        assertThat(office.queryRows("SELECT code FROM note")).containsExactly(value);
        assertThat(office.queryRows("SELECT id FROM item")).containsExactly("1");
        assertThat(office.readEntries().getFirst().reason()).startsWith("referenced by note(A");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE note RENAME TO archive; CREATE TABLE note (item_id bigint)",
                "ALTER TABLE note RENAME item_id TO old_id; ALTER TABLE note ADD item_id bigint"
            })
    void followsARenamedChild(String migration) throws SQLException {
        deliverItems();
        office.executeSql(
                "CREATE TABLE note (item_id bigint REFERENCES item ON DELETE CASCADE)", "INSERT INTO note VALUES (1)");
        office.deliverChanges();
        office.executeSql(migration.split("; ", -1));

        office.deliverChanges("-item|1", "-item|2");

        assertThat(office.queryRows("SELECT id FROM item")).containsExactly("1");
        assertThat(office.readEntries().getFirst().reason()).matches("referenced by (archive|note)\\(1\\)");
    }

    @Test
    void retainsTheRowOfAReferencedPartition() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, name text) PARTITION BY LIST (id)",
                "CREATE TABLE item_1 PARTITION OF item (UNIQUE (name)) FOR VALUES IN (1)",
                "CREATE TABLE item_2 PARTITION OF item DEFAULT",
                "CREATE TABLE note (name text REFERENCES item_1 (name) ON DELETE CASCADE)");
        office.deliverChanges("+item|1|a", "+item|2|a");
        office.executeSql("INSERT INTO note VALUES ('a')");

        office.deliverChanges("-item|1", "-item|2");

        assertThat(office.queryRows("SELECT id FROM item, note")).containsExactly("1");
        assertThat(office.readEntries().getFirst().reason()).isEqualTo("referenced by note(a)");
    }

    /** No lookup predicts the new value of a generated column. */
    @ParameterizedTest
    @CsvSource({"CASCADE,false", "SET NULL,false", "SET DEFAULT,true", "CASCADE,true"})
    void undoesAnUnpredictedAction(String action, boolean hasTrigger) throws SQLException {
        deliverItems();
        office.executeSql(
                "ALTER TABLE item ADD upper_name text GENERATED ALWAYS AS (upper(name))"
                        + (engine == Engine.SQLITE ? "" : " STORED"),
                "CREATE UNIQUE INDEX item_upper_name ON item (upper_name)",
                "CREATE TABLE note (name text REFERENCES item (upper_name) ON UPDATE " + action + ", update_count int)",
                "INSERT INTO note VALUES ('A', 0)");
        if (hasTrigger) {
            addTrigger("BEFORE", "UPDATE", "UPDATE note SET update_count = update_count + 1");
            addTrigger("AFTER", "UPDATE", "UPDATE note SET update_count = update_count + 10");
        }
        office.deliverChanges();
        auditOffice();

        office.deliverChanges("~item|1|A    |x", "~item|2|B    |y");

        assertThat(office.queryRows("SELECT * FROM note")).containsExactly(hasTrigger ? "A|11" : "A|0");
        assertThat(office.queryRows("SELECT name FROM item ORDER BY id")).containsExactly("a", "y");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");

        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertThat(office.queryRows("SELECT name FROM item ORDER BY id")).containsExactly("x", "y");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ON DELETE CASCADE", "ON DELETE SET NULL", "", "DEFERRABLE INITIALLY DEFERRED"})
    void retainsTheParentOfAnUnreadableRow(String options) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        String role = "office_" + Long.toHexString(System.nanoTime());
        String target = office.getTarget();
        try (TestOffice owner = office) {
            owner.getDatabase().close();
            owner.executeSql(
                    "DROP SCHEMA public CASCADE",
                    "CREATE ROLE " + role + " LOGIN",
                    "CREATE SCHEMA public AUTHORIZATION " + role);
        }
        office = new TestOffice(engine, target + (target.contains("?") ? "&" : "?") + "options=-c%20role%3D" + role);
        setSchema();
        deliverItems();
        office.executeSql(
                "SET ROLE NONE",
                "CREATE TABLE note (item_id bigint REFERENCES item " + options + ")",
                "INSERT INTO note VALUES (1)");

        office.deliverChanges("-item|1", "-item|2", "+item|3|C    |c");

        assertThat(office.queryRows("SELECT item_id FROM note")).containsExactly("1");
        assertThat(office.queryRows("SELECT id FROM item ORDER BY id")).containsExactly("1", "3");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
    }

    @ParameterizedTest
    @CsvSource({
        "text COLLATE nocase,text,AB",
        "text,text COLLATE nocase,ab",
        "text COLLATE \"C\",text COLLATE \"POSIX\",ab",
        "text,name_domain,ab"
    })
    void findsAChildOfAnotherCollationOrDomain(String parentType, String childType, String value) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
        office.executeSql(
                "CREATE COLLATION nocase (provider = icu, locale = '@colStrength=secondary', deterministic = false)",
                "CREATE DOMAIN name_domain AS varchar(2) NOT NULL CHECK (VALUE <> 'c')",
                "CREATE TABLE item (id bigint PRIMARY KEY, name " + parentType + " UNIQUE)");
        office.deliverChanges("+item|1|ab", "+item|2|c", "+item|3|abc");
        assumeTrue(
                parentType.contains("nocase") == childType.contains("nocase")
                        || Integer.parseInt(office.queryRows("SHOW server_version_num")
                                        .getFirst())
                                < 180_000,
                "PostgreSQL 18 refuses this foreign key");
        office.executeSql(
                "CREATE TABLE note (name " + childType + " REFERENCES item (name) ON DELETE CASCADE)",
                "INSERT INTO note VALUES ('" + value + "')");

        office.deliverChanges("-item|1", "-item|2", "-item|3");

        assertThat(office.queryRows("SELECT id, note.name FROM item, note")).containsExactly("1|" + value);
        assertThat(office.readEntries().getFirst().reason()).isEqualTo("referenced by note(" + value + ")");
    }

    @Test
    void retainsAParentThatATriggerHasGivenAChild() throws SQLException {
        deliverItems();
        office.executeSql(
                "CREATE TABLE note (item_id bigint REFERENCES item ON DELETE CASCADE)",
                "CREATE TABLE draft (item_id bigint)",
                "INSERT INTO draft VALUES (2)");
        addTrigger("BEFORE", "DELETE", "INSERT INTO note SELECT item_id FROM draft; DELETE FROM draft");

        office.deliverChanges("-item|1", "-item|2");

        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("2");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"QuoteChanged", "REFRESH", "RI_Cache", "RI_update", "RUN"})
    void letsATriggerOfAnyNameUpdateALocalChild(String name) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        deliverItems();
        office.executeSql(
                "CREATE TABLE note (item_id bigint REFERENCES item ON UPDATE CASCADE ON DELETE CASCADE, write_count int)",
                "INSERT INTO note VALUES (2, 0)");
        addTrigger("AFTER", "UPDATE OR DELETE", "UPDATE note SET write_count = write_count + 1");
        office.executeSql("ALTER TRIGGER count_after ON item RENAME TO \"" + name + "\"");

        office.deliverChanges("-item|1", "~item|2|B    |x");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT name, write_count FROM item, note")).containsExactly("x|2");
    }

    @Test
    void commitsWhileAnUnrelatedTableChanges() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        deliverItems();
        List<Message.Chunk> chunks = office.encodeChanges(List.of("-item|1"));

        office.deliverChunks(() -> {
            assertThatNoException()
                    .isThrownBy(() -> office.executeSql(
                            "DROP TABLE IF EXISTS report, report_line",
                            "CREATE TABLE report (id int PRIMARY KEY)",
                            "CREATE TABLE report_line (report_id int REFERENCES report ON DELETE CASCADE)"));
            return chunks.iterator();
        });

        assertThat(office.queryRows("SELECT id FROM item")).containsExactly("2");
    }

    @Test
    void appliesOtherRowsIfALookupCannotConvertAValue() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        office.setSchema(TestSchemas.parseSchema(
                "item: id bigint; code text unique", "label: id bigint; code text > item.code"));
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, code text UNIQUE)",
                "CREATE TABLE color (code integer PRIMARY KEY)",
                "INSERT INTO color VALUES (1)",
                "CREATE TABLE label (id bigint PRIMARY KEY, code integer REFERENCES color)");
        office.deliverChanges("+item|1|1", "+item|2|x", "+item|3|y", "+label|1|1", "+label|2|x");

        office.deliverChanges("-item|3");

        assertThat(office.queryRows("SELECT id FROM item ORDER BY id")).containsExactly("1", "2");
        assertThat(office.listExceptions()).containsExactly("PARKED label|2");
    }

    @ParameterizedTest
    @CsvSource({"bin_id,CASCADE", "bin_id,CASCADE DEFERRABLE INITIALLY DEFERRED", "size,CASCADE", "size,SET NULL"})
    void parksARowWhoseTriggerWouldCascadeIntoReplicatedRows(String column, String action) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text", "part: id bigint; size bigint"));
        office.executeSql(
                "CREATE TABLE bin (id bigint PRIMARY KEY)",
                "INSERT INTO bin VALUES (1), (2)",
                "CREATE TABLE part (id bigint PRIMARY KEY, size bigint, bin_id bigint DEFAULT 1, FOREIGN KEY (" + column
                        + ") REFERENCES bin ON DELETE " + action + ")");
        office.deliverChanges("+item|1|a", "+item|2|b", "+part|7|1");
        addTrigger("AFTER", "UPDATE", "DELETE FROM bin WHERE id = new.id");

        office.deliverChanges("~item|1|x", "~item|2|y");

        assertThat(office.queryRows("SELECT * FROM part")).containsExactly("7|1|1");
        assertThat(office.queryRows("SELECT id FROM bin")).containsExactly("1");
        assertThat(office.listExceptions()).containsExactly("PARKED item|1");
    }

    @Test
    void letsATriggerClearALocalColumnThroughAnAction() throws SQLException {
        deliverItems();
        office.executeSql(
                "CREATE TABLE bin (id bigint PRIMARY KEY)",
                "INSERT INTO bin VALUES (1)",
                "ALTER TABLE item ADD bin_id bigint REFERENCES bin ON DELETE SET NULL",
                "UPDATE item SET bin_id = 1");
        addTrigger("AFTER", "DELETE", "DELETE FROM bin WHERE id = old.bin_id");

        office.deliverChanges("-item|1");

        assertThat(office.queryRows("SELECT id, bin_id FROM item")).containsExactly("2|null");
    }

    @Test
    void retriesOtherRowsWhileALocalTransactionLocksARetainedOne() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES);
        deliverItems();
        office.executeSql("CREATE TABLE note (item_id bigint REFERENCES item)", "INSERT INTO note VALUES (1), (2)");
        office.deliverChanges("-item|1", "-item|2");
        office.executeSql("DELETE FROM note WHERE item_id = 2", "BEGIN", "INSERT INTO note VALUES (1)");

        office.retryExceptions();

        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
    }

    private void deliverItems() {
        office.deliverChanges("+item|1|A    |a", "+item|2|B    |b");
    }

    private void addTrigger(String timing, String event, String statement) throws SQLException {
        String prefix = "CREATE TRIGGER count_" + timing + " " + timing + " " + event + " ON item FOR EACH ROW ";
        if (engine == Engine.SQLITE) {
            office.executeSql(prefix + "BEGIN " + statement + "; END");
        } else {
            office.executeSql(
                    "CREATE FUNCTION count_" + timing + "() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statement
                            + "; RETURN coalesce(new, old); END $$",
                    prefix + "EXECUTE FUNCTION count_" + timing + "()");
        }
    }
}
