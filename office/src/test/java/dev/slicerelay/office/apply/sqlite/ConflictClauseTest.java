package dev.slicerelay.office.apply.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A SQLite table's ON CONFLICT clauses never act, and the policies of its triggers' statements do. */
class ConflictClauseTest {
    @ParameterizedTest
    @ValueSource(strings = {"", " > item.id"})
    void rollbackClauseOfALocalTableParksOnlyTheRowThatViolatesIt(String newReference, @TempDir Path directory)
            throws SQLException {
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, directory)) {
            String definition =
                    "CREATE TABLE log (code UNIQUE on conflict /* once */ rollback DEFAULT 'ON CONFLICT ROLLBACK')";
            office.setSchema(TestSchemas.parseSchema("item: id bigint; code text; parent bigint"));
            office.deliverChanges("+item|1|a|1", "+item|2|b|1", "+item|3|c|1");
            office.executeSql(
                    definition,
                    "ALTER TABLE item ADD shelf NOT NULL ON CONFLICT ROLLBACK DEFAULT 0",
                    "CREATE TABLE queue (id integer PRIMARY KEY)",
                    "CREATE TRIGGER queue_update AFTER UPDATE ON item BEGIN INSERT OR REPLACE INTO queue VALUES (1);"
                            + " INSERT INTO log VALUES (new.code); END");

            office.setSchema(TestSchemas.parseSchema("item: id bigint; code text; parent bigint" + newReference));
            office.deliverChanges("~item|1|x|1", "~item|2|x|1", "~item|3|y|1");
            office.retryExceptions();

            assertThat(office.listExceptions()).containsExactly("PARKED item|2");
            assertThat(office.queryRows("SELECT code FROM log")).containsExactlyInAnyOrder("x", "y");
            assertThat(office.queryRows("SELECT sql FROM sqlite_schema WHERE name = 'log'"))
                    .containsExactly(definition);
            assertThat(office.queryRows("SELECT sql FROM sqlite_schema WHERE name = 'item'")
                            .getFirst())
                    .contains("shelf NOT NULL ON CONFLICT ROLLBACK");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPLACE", "IGNORE", "FAIL", "ROLLBACK"})
    void keepsThePolicyOfATriggerStatement(String policy, @TempDir Path directory) throws SQLException {
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, directory)) {
            office.setSchema(TestSchemas.parseSchema("item: id bigint; code text"));
            office.executeSql(
                    "CREATE TABLE item (id integer PRIMARY KEY ON CONFLICT # , shelf text,".replace("#", policy)
                            + " code text NOT NULL ON CONFLICT # DEFAULT '', UNIQUE (code COLLATE NOCASE) ON CONFLICT #)"
                                    .replace("#", policy),
                    "CREATE TABLE queue (item_id integer PRIMARY KEY, code text)",
                    "CREATE TRIGGER queue_insert BEFORE INSERT ON item BEGIN INSERT OR IGNORE INTO queue VALUES (new.id, new.code); END",
                    "CREATE TRIGGER queue_update AFTER UPDATE ON item BEGIN INSERT OR REPLACE INTO queue VALUES (new.id, new.code); END");
            office.deliverChanges("+item|1|a", "+item|2|b", "+item|3|c");
            office.executeSql("UPDATE item SET shelf = 'top' WHERE id = 3");
            office.deliverChanges("-item|3");

            office.deliverChanges("~item|1|b", "~item|2|a", "+item|3|d", "+item|4|D", "+item|5|null");
            office.deliverChanges("~item|1|A");

            assertThat(office.queryRows("SELECT id, code, shelf FROM item ORDER BY id"))
                    .containsExactly("1|b|null", "2|a|null", "3|d|top");
            assertThat(office.queryRows("SELECT * FROM queue ORDER BY item_id")).containsExactly("1|b", "2|a", "3|c");
            assertThat(office.queryRows("SELECT label, reason FROM _slicerelay_exception"))
                    .containsExactlyInAnyOrder(
                            "item(1)|UNIQUE constraint failed: item.code",
                            "item(4)|UNIQUE constraint failed: item.code",
                            "item(5)|NOT NULL constraint failed: item.code");
        }
    }
}
