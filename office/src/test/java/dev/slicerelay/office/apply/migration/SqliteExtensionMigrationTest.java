package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.Collation;

/** Migrations of a SQLite database with the user's own definitions, and with modules and collations that the office lacks. */
class SqliteExtensionMigrationTest {
    private static final String KIND = "kind: id integer";
    private static final String ITEM = "item: id integer; size integer required; kind_id integer";

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        office.setSchema(TestSchemas.parseSchema(KIND, ITEM));
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DEFAULT 10 CHECK (size >= 0)",
                "CONSTRAINT usual DEFAULT (coalesce(NULL, 2)) NOT NULL",
                "DEFAULT -1.5e+3 COLLATE NOCASE",
                "DEFAULT('1')REFERENCES kind ON DELETE SET DEFAULT"
            })
    void droppedColumnThatAViewKeepsLosesItsDefault(String constraints) throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id integer PRIMARY KEY, size int " + constraints + ", kind_id int)",
                "CREATE VIEW sizes AS SELECT size FROM item");
        office.reconcileRows("kind|1", "item|1|1|1");

        office.setSchema(TestSchemas.parseSchema(KIND, "item: id integer; kind_id#3 integer"));
        office.reconcileRows("kind|1", "item|1|1", "item|2|1");

        assertThat(office.queryRows("SELECT * FROM sizes")).containsExactly("null", "null");
    }

    @Test
    void viewsAndTriggersThatUseAMissingModuleFollowRenames() throws SQLException {
        office.reconcileRows("item|1|2|null");
        office.executeSql(
                "CREATE VIEW labels AS SELECT size, s.value, id FROM item, generate_series(1, item.size) s",
                "CREATE VIEW near AS SELECT i.size, v.size, distance FROM item i JOIN vectors v ON v.id = i.id",
                "CREATE VIEW broken AS SELECT absent FROM kind",
                "CREATE TABLE log (size int)",
                "CREATE TRIGGER fill AFTER INSERT ON log BEGIN DELETE FROM vectors WHERE id IN (SELECT size FROM item) AND distance = new.size; END");
        String version = office.queryRows("PRAGMA schema_version").getFirst();
        office.executeSql(
                "PRAGMA writable_schema = ON",
                "INSERT INTO sqlite_schema VALUES ('table', 'vectors', 'vectors', 0, 'CREATE VIRTUAL TABLE vectors USING vec0(id, size)')",
                "PRAGMA schema_version = " + (Long.parseLong(version) + 1),
                "PRAGMA writable_schema = RESET");

        office.setSchema(
                TestSchemas.parseSchema(KIND, ITEM.replace("item", "article").replace("size", "width")));
        office.reconcileRows("article|1|2|null", "article|2|3|null");

        assertThat(
                        office.queryRows(
                                "SELECT replace(sql, '\"', '') FROM sqlite_schema WHERE name IN ('labels', 'near', 'broken', 'fill') OR sql LIKE '%VIRTUAL%'"))
                .containsExactlyInAnyOrder(
                        "CREATE VIEW labels AS SELECT width, s.value, id FROM article, generate_series(1, article.width) s",
                        "CREATE VIEW near AS SELECT i.width, v.size, distance FROM article i JOIN vectors v ON v.id = i.id",
                        "CREATE VIEW broken AS SELECT absent FROM kind",
                        "CREATE TRIGGER fill AFTER INSERT ON log BEGIN DELETE FROM vectors WHERE id IN (SELECT width FROM article) AND distance = new.size; END",
                        "CREATE VIRTUAL TABLE vectors USING vec0(id, size)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE contact (name text COLLATE localized); CREATE INDEX contact_name ON contact (name)",
                "ALTER TABLE item ADD shelf text COLLATE \"Localized\"",
                "CREATE VIEW sorted AS SELECT size FROM item ORDER BY size COLLATE localized",
                "CREATE VIEW series AS SELECT size FROM item, generate_series(1, 2)"
            })
    void migratesDespiteACollationOrModuleOfTheApplication(String definition) throws SQLException {
        office.executeSql("CREATE TABLE item (id integer PRIMARY KEY, size int NOT NULL, kind_id int)");
        office.reconcileRows("kind|1", "item|1|1|1", "item|2|2|1");
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + office.getTarget());
                Statement statement = connection.createStatement()) {
            Collation.create(connection, "localized", new Collation() {
                @Override
                protected int xCompare(String first, String second) {
                    return second.compareTo(first);
                }
            });
            statement.executeUpdate(definition);
        }

        office.setSchema(TestSchemas.parseSchema(
                "kind: id integer; name text", "item: id integer; width text; kind_id integer > kind.id"));
        office.reconcileRows("kind|1|a", "item|2|02|1", "item|3|null|1");
        office.setSchema(TestSchemas.parseSchema(KIND, "item: id integer; width text; kind_id integer > kind.id"));
        office.reconcileRows("kind|1", "item|2|02|1", "item|3|null|1");

        assertThat(office.queryRows("SELECT width, kind.id FROM item, kind ORDER BY item.id"))
                .containsExactly("02|1", "null|1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fts5(name, content='item', content_rowid=id)",
                "fts5(name, content = item)",
                "fts4(content=\"item\", name)"
            })
    void fullTextIndexFollowsRenamesOfItsContent(String module) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id integer; name text"));
        office.reconcileRows("item|1|red apple");
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING " + module, "INSERT INTO search (search) VALUES ('rebuild')");

        for (String table : List.of("item: id integer; title text", "article: serial integer; title text")) {
            office.setSchema(TestSchemas.parseSchema(table));
            office.deliverChanges();

            assertThat(office.queryRows("SELECT rowid, name FROM search WHERE search MATCH 'apple'"))
                    .containsExactly("1|red apple");
        }
    }

    @Test
    void localTriggerCascadesDuringAMigration() throws SQLException {
        office.reconcileRows("item|1|1|null", "item|2|2|null");
        office.executeSql(
                "CREATE TABLE cart (id int PRIMARY KEY, parent_id int REFERENCES cart ON DELETE CASCADE ON UPDATE CASCADE)",
                "CREATE TABLE line (cart_id int REFERENCES cart ON DELETE CASCADE ON UPDATE CASCADE)",
                "CREATE TABLE visit (first_id int REFERENCES cart ON DELETE SET NULL, last_id int DEFAULT 5 REFERENCES cart ON DELETE SET DEFAULT)",
                "INSERT INTO cart VALUES (1, NULL), (2, NULL), (3, 1), (4, 3), (5, NULL)",
                "INSERT INTO line VALUES (1), (2), (4)",
                "INSERT INTO visit VALUES (1, 4)",
                "CREATE TRIGGER clear AFTER DELETE ON item BEGIN DELETE FROM cart WHERE id = old.id; UPDATE cart SET id = 20 WHERE id = 2; END");

        office.setSchema(TestSchemas.parseSchema(KIND, ITEM + "; name text"));
        office.deliverChanges("-item|1");

        assertThat(office.queryRows("SELECT * FROM line, visit")).containsExactly("20|null|5");
        assertThat(office.queryRows("SELECT id FROM cart ORDER BY id")).containsExactly("5", "20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM cart", "INSERT INTO line VALUES (9)", "UPDATE line SET cart_id = 9"})
    void localTriggerLeavesNoOrphanDuringAMigration(String statement) throws SQLException {
        office.reconcileRows("kind|1", "item|1|1|null");
        office.executeSql(
                "CREATE TABLE cart (id int PRIMARY KEY)",
                "CREATE TABLE line (cart_id int REFERENCES cart)",
                "INSERT INTO cart VALUES (1)",
                "INSERT INTO line VALUES (1)",
                "CREATE TRIGGER clear AFTER DELETE ON item BEGIN " + statement + "; END");

        office.setSchema(TestSchemas.parseSchema(KIND, ITEM + "; name text"));
        office.deliverChanges("-item|1", "-kind|1");

        assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
        assertThat(office.listExceptions()).containsExactly("PARKED item|1");
    }

    @Test
    void retainedNumberOutsideTheRangeOfItsNewTypeStaysUnchanged() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id integer; size double precision"));
        office.reconcileRows("item|1|1e+30");
        office.executeSql("CREATE TABLE note (item_id integer REFERENCES item)", "INSERT INTO note VALUES (1)");

        office.setSchema(TestSchemas.parseSchema("item: id integer; size bigint"));
        office.reconcileRows();

        assertThat(office.queryRows("SELECT size = 1e30 FROM item")).containsExactly("1");
    }
}
