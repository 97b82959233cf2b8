package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delivery does not scan a large local table once for each row that it removes. */
class UnindexedChildTest extends OfficeTestBase {
    @BeforeEach
    void createNotes() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("other: id integer", "item: id integer"));
        deliverRange("+item|", 1, 600);
        office.executeSql(
                "CREATE TABLE note (item_id integer REFERENCES item ON DELETE CASCADE)",
                "INSERT INTO note SELECT a.id FROM item a, item b WHERE a.id <= 100");
        if (engine == Engine.SQLITE) {
            office.executeSql(
                    "CREATE TABLE index_at_removal (name text)",
                    "CREATE TRIGGER record_indexes AFTER DELETE ON item WHEN old.id = 101 BEGIN INSERT INTO index_at_removal"
                            + " SELECT name FROM sqlite_schema WHERE type = 'index' AND tbl_name = 'note'; END");
        }
    }

    @Test
    void applicationCanDropTheColumnAfterManyRemovals() throws SQLException {
        deliverRange("-item|", 101, 600);

        office.executeSql("ALTER TABLE note ADD body text", "ALTER TABLE note DROP COLUMN item_id");

        assertThat(office.queryRows("SELECT count(*) FROM note")).containsExactly("60000");
    }

    @Test
    void indexesTheForeignKeyBeforeManyRemovals() throws SQLException {
        deliverRange("-item|", 100, 600);

        assertThat(listIndexes()).hasSize(1);
        assertThat(office.listExceptions()).containsExactly("RETAINED item|100");
        assertThat(office.queryRows("SELECT count(*) FROM item")).containsExactly("100");

        office.setSchema(TestSchemas.parseSchema("other: id integer", "article: id bigint"));
        office.reconcileRows("article|1");
        assertThat(office.queryRows("SELECT count(*) FROM note JOIN article ON id = item_id"))
                .containsExactly("60000");
    }

    @Test
    void indexesTheForeignKeyBeforeTheRemovalOfItsParentTable() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("other: id integer"));
        deliverRange("+other|", 1, 1);

        assertThat(listIndexes()).hasSize(1);
        assertThat(office.queryRows("SELECT count(*) FROM item")).containsExactly("100");
    }

    @Test
    void addsNoIndexForOtherDeliveries() throws SQLException {
        deliverRange("+item|", 601, 1200);
        deliverRange("+other|", 1, 600);
        deliverRange("-other|", 1, 600);
        deliverRange("-item|", 101, 130);

        assertThat(listIndexes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liveDeliveryKeepsTheParsedSchema(boolean isChildIndexed) throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "only SQLite parses the schema in the client");
        if (isChildIndexed) {
            office.executeSql("CREATE INDEX note_item ON note (item_id)");
        }
        office.executeSql("CREATE VIEW probe AS SELECT 1");
        deliverRange("+item|", 601, 640);
        // The schema version stays the same, so only a connection that discards its parsed schema fails on this text.
        office.executeSql(
                "PRAGMA writable_schema = ON", "UPDATE sqlite_schema SET sql = 'CREATE x' WHERE name = 'probe'");

        deliverRange("+item|", 641, 680);
        office.getDatabase().storeFreshness(Instant.now());
        deliverRange("+item|", 681, 720);

        assertThat(office.queryRows("SELECT count(*) FROM item")).containsExactly("720");
    }

    @Test
    void indexesAForeignKeyThatHasLostItsIndexSinceTheLastDelivery() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "a PostgreSQL office reads its catalog only for larger deliveries");
        office.executeSql("CREATE INDEX note_item ON note (item_id)");
        deliverRange("+item|", 601, 640);
        deliverRange("+item|", 641, 680);
        office.executeSql("DROP INDEX note_item");

        deliverRange("-item|", 101, 600);

        assertThat(listIndexes()).hasSize(1);
    }

    @Test
    void deliversWithoutTheIndexBesideAnOpenLocalTransaction() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has one writer");
        office.executeSql("BEGIN", "INSERT INTO note VALUES (1)");

        deliverRange("-item|", 251, 600);

        assertThat(office.queryRows("SELECT count(*) FROM item")).containsExactly("250");
    }

    @Test
    void doesNotScanAnotherRolesTableForEachRemoval() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no roles");
        String role = "role_" + UUID.randomUUID().toString().substring(0, 8);
        office.executeSql("CREATE ROLE " + role + " LOGIN", "CREATE DATABASE " + role + " OWNER " + role);
        try (TestOffice restricted = new TestOffice(
                engine, PostgresServer.getShared().getDatabase(role, role).jdbcUrl())) {
            restricted.setSchema(TestSchemas.parseSchema("item: id integer"));
            restricted.deliverChanges(
                    IntStream.rangeClosed(1, 600).mapToObj(id -> "+item|" + id).toList());
            PostgresServer.getShared()
                    .getDatabase(role)
                    .execute("CREATE TABLE note AS SELECT 1 AS item_id FROM generate_series(1, 50000);"
                            + " ALTER TABLE note ADD FOREIGN KEY (item_id) REFERENCES item; GRANT ALL ON note TO "
                            + role);
            restricted.executeSql(
                    "CREATE TABLE scan (count bigint)",
                    "CREATE FUNCTION record_scans() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
                            + " INSERT INTO scan VALUES (pg_stat_get_xact_numscans('note'::regclass)); RETURN NULL; END $$",
                    "CREATE TRIGGER record_scans AFTER DELETE ON item FOR EACH ROW EXECUTE FUNCTION record_scans()");

            restricted.setExpectedRowCount(500);
            restricted.deliverChanges(IntStream.rangeClosed(101, 600)
                    .mapToObj(id -> "-item|" + id)
                    .toList());

            assertThat(restricted.queryRows("SELECT count(*) FROM item")).containsExactly("100");
            long scanCount = Long.parseLong(
                    restricted.queryRows("SELECT max(count) FROM scan").getFirst());
            KnownIssue.expectFailure(
                    "Another role's unindexed child table slows removals",
                    "to be less than: 100L",
                    () -> assertThat(scanCount).isLessThan(100));
        }
    }

    private void deliverRange(String prefix, int firstId, int lastId) {
        office.setExpectedRowCount(lastId - firstId + 1);
        office.deliverChanges(IntStream.rangeClosed(firstId, lastId)
                .mapToObj(id -> prefix + id)
                .toList());
    }

    private List<String> listIndexes() throws SQLException {
        return office.queryRows(
                engine == Engine.SQLITE
                        ? "SELECT name FROM index_at_removal"
                        : "SELECT indexname FROM pg_indexes WHERE tablename = 'note'");
    }
}
