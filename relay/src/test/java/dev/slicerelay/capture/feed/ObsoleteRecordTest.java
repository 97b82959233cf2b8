package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Change records whose text is not the text that their values have at the next horizon. */
class ObsoleteRecordTest {
    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TYPE grade AS ENUM ('low', 'high');
            CREATE TABLE item (id integer PRIMARY KEY, grade grade, grades grade[], number integer, object_id oid, due timestamp);
            CREATE TABLE note (id integer PRIMARY KEY);
            INSERT INTO item VALUES (1, 'low'), (2, 'low');""");

    private TestFeed feed;

    @BeforeEach
    void startFeed() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item", "note"));
        feed = TestFeed.start(database);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    private void commitBetweenHorizons(String... transactions) {
        feed.stopFeed();
        Stream.of(transactions).forEach(database::execute);
        feed.resumeFeed();
    }

    @Test
    void rereadsKeysAfterNewLabelIsWrittenAndRenamed() {
        commitBetweenHorizons(
                "ALTER TYPE grade ADD VALUE 'a'",
                "UPDATE item SET grade = 'a'",
                "ALTER TYPE grade RENAME VALUE 'a' TO 'b'");
        feed.assertCopies();
        commitBetweenHorizons(
                "ALTER TYPE grade ADD VALUE 'c'",
                "UPDATE item SET grade = 'c'",
                "ALTER TYPE grade RENAME VALUE 'c' TO 'd'; ALTER TYPE grade ADD VALUE 'c'");
        feed.assertCopies();
        commitBetweenHorizons(
                "ALTER TYPE grade ADD VALUE 'e'",
                "UPDATE item SET grade = 'e'; TRUNCATE note",
                "ALTER TYPE grade RENAME VALUE 'e' TO 'f'");
        feed.assertCopies("note");
        commitBetweenHorizons(
                "ALTER TYPE grade ADD VALUE 'g'",
                "UPDATE item SET grades = '{g}'",
                "ALTER TYPE grade RENAME VALUE 'g' TO 'h'");
        feed.assertCopies();
    }

    @Test
    void rereadsKeysWhenWriterOfRenamedLabelCommitsLater() throws SQLException {
        try (Connection writer = database.connect()) {
            feed.stopFeed();
            database.execute("ALTER TYPE grade ADD VALUE 'a'");
            Sql.executeScript(writer, "BEGIN; UPDATE item SET grade = 'a'");
            database.execute("ALTER TYPE grade RENAME VALUE 'a' TO 'b'");
            feed.resumeFeed();
            feed.assertCopies();
            database.execute("ALTER TYPE grade ADD VALUE 'a'");
            feed.assertCopies();
            Sql.executeScript(writer, "COMMIT");
        }
        feed.assertCopies();
    }

    @Test
    void newLabelCopiesNothingWithoutRecordInDoubt() {
        commitBetweenHorizons(
                "UPDATE item SET grade = 'high'", "ALTER TYPE grade ADD VALUE 'top'", "UPDATE item SET number = 1");
        feed.assertCopies();
        database.execute("UPDATE item SET grade = 'top', grades = '{top}'");
        feed.assertCopies();
    }

    @Test
    void rereadsKeysAfterWriteUnderRevertedType() {
        database.execute(
                "ALTER TABLE item ALTER number TYPE oid; UPDATE item SET number = 4294967295; ALTER TABLE item ALTER number TYPE integer");
        feed.assertCopies();
        database.execute(
                "ALTER TABLE item ALTER object_id TYPE integer; UPDATE item SET object_id = -1; ALTER TABLE item ALTER object_id TYPE oid");
        feed.assertCopies();
        database.execute(
                "ALTER TABLE item ALTER object_id TYPE regclass; UPDATE item SET object_id = 'note'; ALTER TABLE item ALTER object_id TYPE oid");
        feed.assertCopies();
        database.execute(
                "SET TimeZone = UTC; ALTER TABLE item ALTER due TYPE timestamptz; UPDATE item SET due = now(); ALTER TABLE item ALTER due TYPE timestamp");
        feed.assertCopies();
        database.execute("UPDATE item SET number = CASE id WHEN 1 THEN 2147483647 ELSE -2147483648 END");
        feed.assertCopies();
    }

    @Test
    void rereadsKeysWrittenUnderIntermediateColumns() {
        PostgresServer.getShared()
                .getDatabase(TestFeed.getName(database))
                .execute("CREATE CAST (real AS oid) WITHOUT FUNCTION AS ASSIGNMENT");
        for (String transaction : List.of(
                "ADD x integer; UPDATE item SET x = id; ALTER TABLE item DROP x, ADD y integer",
                "ADD page xml; UPDATE item SET page = '<?xml version=\"1.0\"?>bare'; ALTER TABLE item ALTER page TYPE text",
                "ADD host cidr; UPDATE item SET host = '192.0.2.1/32'; ALTER TABLE item ALTER host TYPE inet",
                "ADD bits real; UPDATE item SET bits = 4; ALTER TABLE item ALTER bits TYPE oid")) {
            database.execute("ALTER TABLE item " + transaction);
            feed.assertCopies();
        }
        database.execute("ALTER TABLE item ADD z integer DEFAULT 3; CLUSTER item USING item_pkey");
        feed.assertCopies("item");
        database.execute(
                "ALTER TABLE note ALTER id TYPE oid; INSERT INTO note VALUES (4294967295); ALTER TABLE note ALTER id TYPE integer");
        feed.assertCopies("note");
    }

    @Test
    void writerWithCachedLabelRecordsItsNewName() throws SQLException {
        try (Connection writer = database.connect()) {
            Sql.executeScript(
                    writer,
                    "SET plan_cache_mode = force_generic_plan; PREPARE touch(integer) AS UPDATE item SET number = coalesce(number, 0) + 1 WHERE id = $1");
            Sql.executeScript(writer, "EXECUTE touch(2)");
            // This takes the table's lock and no transaction id.
            Sql.executeScript(writer, "BEGIN; EXECUTE touch(3)");
            database.execute("ALTER TYPE grade RENAME VALUE 'low' TO 'basic'");
            feed.assertCopies("item");
            Sql.executeScript(writer, "EXECUTE touch(2); COMMIT");
        }
        feed.assertExact();
    }
}
