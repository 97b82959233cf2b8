package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A local trigger has the same result in a migration, which has foreign keys off, as under SQLite's own enforcement. */
class SqliteMigrationKeyTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO line VALUES ('x' || new.id, NULL); INSERT INTO cart (code) VALUES ('x' || new.id)",
                "INSERT INTO line VALUES ('x' || (3 - new.id), NULL); INSERT INTO cart (code) VALUES ('x' || new.id)",
                "DELETE FROM cart WHERE id = 1; INSERT INTO cart VALUES (1, 'a', 'first')",
                "INSERT INTO line VALUES ('x', NULL)",
                "INSERT INTO line VALUES ('a', new.id + 1)",
                "INSERT OR REPLACE INTO cart VALUES (1, 'a', 'first')",
                "INSERT OR REPLACE INTO cart VALUES (1, 'x', 'other')",
                "INSERT OR REPLACE INTO cart VALUES (7, 'x', 'FIRST')",
                "INSERT OR REPLACE INTO cart VALUES (7, 'x', 'other')",
                "UPDATE OR REPLACE cart SET name = 'first' WHERE id = 2",
                "INSERT OR IGNORE INTO cart VALUES (1, 'a', 'first'); REPLACE INTO cart (code) VALUES ('x')",
                "INSERT INTO cart VALUES (1, 'a', 'first') ON CONFLICT DO UPDATE SET name = 'replaced'",
                "DELETE FROM cart WHERE id = 3",
                "UPDATE item SET cart_id = new.id + 2 WHERE id = new.id"
            })
    void matchesADeliveryWithoutAMigration(String statements, @TempDir Path directory) throws SQLException {
        for (String action : List.of("NO ACTION", "CASCADE", "SET NULL")) {
            assertThat(deliverUpdates(directory.resolve(action + 1), action, statements, true))
                    .as(action)
                    .isEqualTo(deliverUpdates(directory.resolve(action + 2), action, statements, false));
        }
    }

    private static List<List<String>> deliverUpdates(Path directory, String action, String statements, boolean migrates)
            throws SQLException {
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, directory)) {
            String item = "item: id integer; price integer";
            office.setSchema(TestSchemas.parseSchema(item));
            office.reconcileRows("item|1|1", "item|2|2");
            office.executeSql(
                    "CREATE TABLE cart (id INTEGER PRIMARY KEY, code text COLLATE NOCASE UNIQUE, name text)",
                    "CREATE UNIQUE INDEX cart_name ON cart (lower(name))",
                    "CREATE TABLE line (code text REFERENCES cart (code) ON DELETE " + action
                            + " DEFERRABLE INITIALLY DEFERRED, item_id int REFERENCES item)",
                    "INSERT INTO cart VALUES (1, 'a', 'first'), (2, 'b', 'second'), (3, 'c', 'third')",
                    "INSERT INTO line VALUES ('A', 1), ('b', 2)",
                    "ALTER TABLE item ADD cart_id int REFERENCES cart ON DELETE " + action,
                    "UPDATE item SET cart_id = 3",
                    "CREATE TRIGGER fill AFTER UPDATE OF price ON item BEGIN " + statements + "; END");
            if (migrates) {
                office.setSchema(TestSchemas.parseSchema(item, "kind: id integer"));
            }
            office.deliverChanges("~item|1|10", "~item|2|20");

            assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
            assertThat(office.queryRows("SELECT id FROM item ORDER BY id"))
                    .as("migrates: %s", migrates)
                    .containsExactly("1", "2");
            List<List<String>> results = new ArrayList<>(List.of(office.listExceptions()));
            for (String table : List.of("item", "cart", "line")) {
                results.add(office.queryRows("SELECT * FROM " + table + " ORDER BY 1, 2"));
            }
            return results;
        }
    }
}
