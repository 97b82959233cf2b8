package dev.slicerelay.capture.trigger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that statement triggers with transition tables could miss, repeat or make fail. */
@Tag("postgres18")
class UnusualWriterTest {
    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE item (id integer PRIMARY KEY, name text);
            INSERT INTO item SELECT generate_series(1, 100), 'a';""");
    private final Database superuser = PostgresServer.getShared().getDatabase(TestFeed.getName(database));

    private TestFeed startFeed(String rules) throws SQLException {
        TestFeed.installRules(database, rules);
        return TestFeed.start(database);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void capturesStatementDuringWhichTheReplicationRoleChanges(boolean hasStatementTriggers) throws SQLException {
        try (TestFeed feed = startFeed(
                hasStatementTriggers ? TestFeed.formatStatementRules("item") : TestFeed.formatRules("item"))) {
            for (String roles : List.of("origin, replica", "replica, origin", "origin, replica, origin", "replica")) {
                // The role changes after every 10 rows, until it is the last one of the list.
                String setRole = "set_config('session_replication_role', coalesce(('{" + roles
                        + "}'::text[])[id / 10 % 10 + 1], current_setting('session_replication_role')), true)";
                for (String statement : List.of(
                        "UPDATE item SET name = name || " + setRole + " WHERE id < 40",
                        "INSERT INTO item SELECT id, " + setRole + " FROM generate_series(101, 139) id",
                        "DELETE FROM item WHERE CASE WHEN id > 100 THEN " + setRole + " <> '' END")) {
                    superuser.execute(statement);
                    feed.assertCopies();
                }
            }
        }
    }

    @Test
    void capturesWritesThroughShortLivedParents() throws SQLException {
        try (TestFeed feed = startFeed(TestFeed.formatRules("item"))) {
            for (String transaction : List.of("""
                    CREATE TABLE base (); ALTER TABLE item INHERIT base;
                    DELETE FROM base WHERE ctid < '(0,20)'; ALTER TABLE item NO INHERIT base; DROP TABLE base""", """
                    CREATE TABLE base (name text); ALTER TABLE item INHERIT base; UPDATE base SET name = 'b';
                    ALTER TABLE item NO INHERIT base, ALTER name SET DEFAULT 'c'; DROP TABLE base""", """
                    CREATE TABLE whole (LIKE item) PARTITION BY RANGE (id); ALTER TABLE whole ATTACH PARTITION item DEFAULT;
                    UPDATE whole SET name = 'd'; INSERT INTO whole VALUES (999); ALTER TABLE whole DETACH PARTITION item;
                    ALTER TABLE item ALTER id SET STATISTICS 5, ALTER name SET STATISTICS 5""")) {
                database.execute(transaction);
                feed.assertCopies();
            }
        }
    }

    @Test
    void permitsWriteToNewForeignChild() throws SQLException {
        Database remote = TestFeed.createDatabase(
                PostgresServer.getShared(),
                "CREATE TABLE item (id integer, name text); INSERT INTO item VALUES (500, 'a')");
        superuser.execute(
                "CREATE EXTENSION postgres_fdw; CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '"
                        + database.queryLong("SELECT inet_server_port()") + "', dbname '" + TestFeed.getName(remote)
                        + "'); CREATE USER MAPPING FOR CURRENT_USER SERVER remote OPTIONS (user 'postgres')");
        try (TestFeed feed = startFeed(TestFeed.formatRules("item"))) {
            superuser.execute("""
                    CREATE FOREIGN TABLE child () INHERITS (item) SERVER remote OPTIONS (table_name 'item');
                    UPDATE item SET name = 'b' || (random() < 2); DROP FOREIGN TABLE child""");

            feed.assertCopies();
            assertThat(remote.queryRows("SELECT name FROM item")).containsExactly("btrue");
        }
    }

    @Test
    void needsNoTemporaryFile() throws SQLException {
        try (TestFeed feed = startFeed(TestFeed.formatRules("item"))) {
            superuser.execute("""
                    SET work_mem = '64kB'; SET temp_file_limit = 0;
                    INSERT INTO item SELECT generate_series(101, 2000), repeat('a', 200);
                    UPDATE item SET name = name || 'b'; DELETE FROM item WHERE id > 10""");

            feed.assertCopies();
        }
    }
}
