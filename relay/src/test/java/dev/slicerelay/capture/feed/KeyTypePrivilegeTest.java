package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A key whose type is in a schema that the relay's role cannot use. */
class KeyTypePrivilegeTest {
    @Test
    void copiesTableWhoseKeysCannotBeLookedUp() throws SQLException {
        Database database = TestFeed.createDatabase(PostgresServer.getShared(), "CREATE TABLE item ()");
        PostgresServer.getShared().getDatabase(TestFeed.getName(database)).execute("""
                CREATE SCHEMA extensions;
                CREATE EXTENSION citext SCHEMA extensions;
                ALTER TABLE item ADD code extensions.citext PRIMARY KEY;
                INSERT INTO item VALUES ('a')""");
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        try (TestFeed feed = TestFeed.start(database)) {
            database.execute("BEGIN; ALTER TABLE item ADD note text; UPDATE item SET note = 'new'; COMMIT");

            feed.assertCopies("item");
        }
    }
}
