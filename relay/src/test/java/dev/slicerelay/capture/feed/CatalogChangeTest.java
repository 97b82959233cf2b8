package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.capture.RecordingSink;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of the catalog, and row changes that fire no trigger. */
class CatalogChangeTest {
    private static final String PARTITION = "partition of sale";

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TYPE grade AS ENUM ('low', 'high');
            CREATE TYPE size AS (width integer);
            CREATE TABLE brand (id integer PRIMARY KEY);
            CREATE TABLE product (id integer PRIMARY KEY, code text UNIQUE, grades grade[], size size);
            CREATE TABLE price (id integer PRIMARY KEY, note text, amount integer, product_id integer REFERENCES product);
            CREATE TABLE sale (id integer PRIMARY KEY, note text) PARTITION BY RANGE (id);
            CREATE TABLE sale_0 PARTITION OF sale FOR VALUES FROM (0) TO (10);
            CREATE TABLE sale_1 PARTITION OF sale FOR VALUES FROM (10) TO (20);
            INSERT INTO brand VALUES (10), (20);
            INSERT INTO product VALUES (1, 'p', '{low}', '(1)');
            INSERT INTO price VALUES (1, 'a', 10, 1), (2, 'b', 20, 1);
            INSERT INTO sale VALUES (1, 'a'), (2, 'b'), (11, 'c');""");

    private TestFeed feed;

    @BeforeEach
    void startFeed() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("price", "sale"));
        feed = TestFeed.start(database);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    private void assertChange(String sql, String... expectedCopies) {
        database.execute(sql);
        feed.assertCopies(expectedCopies);
    }

    @Test
    void deliversTruncateWithItsTransaction() {
        assertChange(
                "TRUNCATE price; INSERT INTO price VALUES (7, 'x', 1, 1), (8, 'y', 2, 1); DELETE FROM sale WHERE id = 1",
                "price");
        assertThat(feed.sink.getCommits().stream()
                        .map(RecordingSink.Commit::tables)
                        .distinct())
                .hasSize(2);
        assertChange("TRUNCATE sale_1", PARTITION);
    }

    @Test
    void emptyPartitionNeedsNoRead() throws SQLException {
        feed.stopFeed();
        database.execute(
                "CREATE TABLE sale_2 PARTITION OF sale FOR VALUES FROM (20) TO (30); INSERT INTO sale VALUES (21); DELETE FROM sale_2");
        Position created = Horizons.appendHorizon(feed.source);
        database.execute("INSERT INTO sale VALUES (22)");
        Position filled = Horizons.appendHorizon(feed.source);

        feed.resumeFeed();

        feed.assertCopies();
        // A read would have skipped these horizons.
        assertThat(feed.sink.getCommits()).map(RecordingSink.Commit::position).contains(created, filled);
    }

    @Test
    void partitionThatWasTruncatedAfterTheSnapshotIsNotEmptyInIt() throws SQLException {
        try (Connection snapshot = CaptureConnections.openSnapshotConnection(feed.source)) {
            Sql.executeScript(snapshot, "SELECT 1");
            database.execute("TRUNCATE sale_1");

            assertThat(Sql.queryLong(snapshot, "SELECT count(*) WHERE slicerelay.is_empty('public.sale_1'::regclass)"))
                    .isZero();
        }
    }

    @Test
    void routineMaintenanceCopiesNothing() {
        for (String statement : List.of(
                "VACUUM FREEZE",
                "VACUUM FULL price, sale",
                "CLUSTER price USING price_pkey",
                "ANALYZE",
                "CREATE INDEX ON price (amount)",
                "CREATE INDEX CONCURRENTLY ON price (note)",
                "REINDEX TABLE price",
                "GRANT SELECT (note) ON price TO PUBLIC",
                "ALTER TABLE price ALTER note SET DEFAULT 'x'",
                "ALTER TABLE price SET (fillfactor = 50)",
                "ALTER TYPE grade ADD VALUE 'top'",
                "CREATE TABLE unrelated (id integer)",
                "BEGIN; TRUNCATE price; ROLLBACK")) {
            database.execute(statement);
            assertChange("UPDATE price SET amount = amount + 1 WHERE id = 1");
        }
        List<Long> horizons = feed.sink.getCommits().stream()
                .map(commit -> commit.position().horizon())
                .toList();
        assertThat(horizons)
                .isEqualTo(LongStream.rangeClosed(horizons.getFirst(), horizons.getLast())
                        .boxed()
                        .toList());
    }

    @Test
    void announcesDroppedUniqueKey() {
        assertThat(feed.sink.getDefinition().schema().tables())
                .anyMatch(table -> !table.uniqueKeys().isEmpty());
        assertChange("ALTER TABLE product DROP CONSTRAINT product_code_key");
        assertThat(feed.sink.getDefinition().schema().tables())
                .allMatch(table -> table.uniqueKeys().isEmpty());
    }

    @Test
    void followsPartitions() {
        assertChange("UPDATE sale SET id = 12 WHERE id = 2; INSERT INTO sale_0 VALUES (3, 'direct')");
        assertChange("""
                CREATE TABLE sale_2 (note text, dropped integer, id integer NOT NULL);
                ALTER TABLE sale_2 DROP dropped;
                INSERT INTO sale_2 VALUES ('filled', 21);
                ALTER TABLE sale ATTACH PARTITION sale_2 FOR VALUES FROM (20) TO (30);
                UPDATE sale SET id = 22 WHERE id = 1""", PARTITION);
        assertChange("UPDATE sale SET note = note || '!'");
        assertChange("""
                CREATE TABLE sale_3 PARTITION OF sale DEFAULT PARTITION BY HASH (id);
                CREATE TABLE sale_3_0 PARTITION OF sale_3 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
                INSERT INTO sale VALUES (99, 'nested')""", PARTITION);
        assertChange("ALTER TABLE sale DETACH PARTITION sale_3", PARTITION);
        assertChange("""
                ALTER TABLE sale DETACH PARTITION sale_0; UPDATE sale_0 SET note = 'detached';
                ALTER TABLE sale ATTACH PARTITION sale_0 FOR VALUES FROM (0) TO (10)""", PARTITION);
        assertChange("ALTER TABLE sale DETACH PARTITION sale_1 CONCURRENTLY", PARTITION);
        assertChange("UPDATE sale_1 SET note = 'ignored'; DROP TABLE sale_2", PARTITION);
        assertThat(feed.getRows("sale")).containsExactly("3|detached");
    }

    @Test
    void addsColumnToSubpartitionsWithoutCopy() {
        assertChange("""
                DROP TABLE sale_0, sale_1;
                CREATE TABLE sale_all PARTITION OF sale DEFAULT PARTITION BY RANGE (id);
                CREATE TABLE sale_leaf PARTITION OF sale_all DEFAULT;
                INSERT INTO sale VALUES (1, 'a')""", PARTITION, PARTITION, PARTITION);
        assertChange("ALTER TABLE sale ADD tier integer DEFAULT 5");
    }

    @Test
    void ignoresRecordsOfSurplusTriggerOnAttachedTable() throws SQLException {
        database.execute("CREATE TABLE visit (day integer)");
        TestFeed.installRules(database, TestFeed.formatRules("visit"));
        TestFeed.waitUntil(() -> feed.findPendingDefinition().isEmpty());
        feed.awaitConfirmation();
        feed.stopFeed();
        database.execute("""
                ALTER TABLE visit RENAME TO visit_old;
                CREATE TABLE visit (LIKE visit_old) PARTITION BY RANGE (day);
                ALTER TABLE visit ATTACH PARTITION visit_old DEFAULT;
                ALTER TABLE visit_old ENABLE TRIGGER USER""");
        try (Connection reader = database.connect()) {
            // This lock prevents the removal of the former table's trigger.
            Sql.executeScript(reader, "BEGIN; LOCK visit IN ACCESS SHARE MODE");
            feed.resumeFeed();
            feed.awaitConfirmation();
            AtomicInteger addedRowCount = new AtomicInteger();
            feed.sink.setRowHook(addedRowCount::incrementAndGet);
            database.execute("INSERT INTO visit VALUES (1), (1), (1)");
            PostgresServer.getShared()
                    .getDatabase(TestFeed.getName(database))
                    .execute("SET session_replication_role = replica; INSERT INTO visit VALUES (2)");
            feed.awaitConfirmation();
            assertThat(addedRowCount).hasValue(4);
        }
    }

    @Test
    void followsColumnChanges() {
        for (String statement : List.of("ADD extra integer DEFAULT 5", "DROP note")) {
            assertChange("UPDATE price SET amount = 1; ALTER TABLE price " + statement
                    + "; UPDATE price SET amount = 7 WHERE id = 1; UPDATE sale SET note = note || '.'");
            assertChange("UPDATE price SET amount = 2");
        }
        assertChange(
                "UPDATE price SET amount = 5; ALTER TABLE price RENAME id TO price_id; UPDATE price SET amount = 6 WHERE price_id = 1");
        assertChange("ALTER TABLE price ALTER amount SET NOT NULL");
        assertChange("ALTER TABLE sale ADD grade grade NOT NULL DEFAULT 'high'");
        assertChange("ALTER TABLE price ALTER price_id TYPE bigint", "price");
        assertChange("ALTER TABLE price ALTER product_id TYPE bigint", "price");
        assertChange("ALTER TABLE price ALTER amount TYPE bigint USING amount * 100", "price");
        assertChange(
                "UPDATE price SET amount = 3; ALTER TABLE price ADD temporary text; UPDATE price SET amount = 4; ALTER TABLE price DROP temporary");
        assertChange("ALTER TABLE price ADD span interval");
        assertChange("SET IntervalStyle = iso_8601; UPDATE price SET span = '1 day'");
        assertChange(
                "CREATE SCHEMA \"Other\"; ALTER TABLE price RENAME TO \"Ta?ri'ff\"; ALTER TABLE \"Ta?ri'ff\" SET SCHEMA \"Other\"");
        assertChange("ALTER TABLE sale SET SCHEMA \"Other\"; ALTER TABLE \"Other\".sale RENAME TO \"A\"");
        assertThat(feed.getRows("Ta?ri'ff")).containsExactly("1|4|1|5|1 day", "2|4|1|5|1 day");
    }

    @Test
    void followsRuleChanges() throws SQLException {
        String rules = TestFeed.formatRules("sale") + "  - {table: price, office_column: id, where: amount > 10}\n";
        TestFeed.installRules(database, rules);
        feed.assertCopies();
        TestFeed.installRules(database, rules.replace("10", "20"));
        feed.assertCopies();
        TestFeed.installRules(database, rules + "tables: {product: {exclude_columns: [code]}}\n");
        feed.assertCopies();
        TestFeed.installRules(database, rules);
        feed.assertCopies("product");
        TestFeed.installRules(database, rules.replace("column: id", "column: amount"));
        feed.assertCopies();
    }

    @Test
    void repairsDisabledAndDroppedTriggers() {
        assertChange(
                "ALTER TABLE price DISABLE TRIGGER USER; UPDATE price SET amount = 1; ALTER TABLE price ENABLE TRIGGER USER",
                "price");
        assertChange("ALTER TABLE sale_1 DISABLE TRIGGER USER; UPDATE sale SET note = 'disabled'", PARTITION);
        String name = database.queryRows(
                        "SELECT name FROM slicerelay.capture_trigger WHERE relation = 'price'::regclass")
                .getFirst();
        assertChange(
                "ALTER TABLE price DISABLE TRIGGER USER; UPDATE price SET amount = 2; ALTER TABLE price ENABLE ALWAYS TRIGGER "
                        + name,
                "price");
        assertChange("DROP TRIGGER " + name + " ON price; DELETE FROM price WHERE id = 1", "price");
        assertChange("UPDATE price SET amount = 3; UPDATE sale SET note = 'enabled'");
    }

    @Test
    void replacesTriggerForNewColumnWithoutCopy() {
        assertChange(
                "SET bytea_output = escape; ALTER TABLE sale ADD scan bytea; UPDATE sale SET scan = 'abc' WHERE id > 1");
        assertChange("SET bytea_output = escape; UPDATE sale SET scan = 'def' WHERE id = 1");
        assertChange(
                "ALTER TABLE price DISABLE TRIGGER USER; UPDATE price SET amount = 1; ALTER TABLE price ADD scan bytea",
                "price");
    }

    @Test
    void rereadsCandidateKeysOnlyInTheirOwnPartition() {
        assertChange("""
                CREATE TABLE sale_2 (note text, id integer NOT NULL);
                ALTER TABLE sale ATTACH PARTITION sale_2 FOR VALUES FROM (20) TO (30)""");
        assertChange("INSERT INTO sale VALUES (21, '11'); ALTER TABLE sale DROP note, ADD count integer");
        assertThat(feed.getRows("sale")).hasSize(4);
    }

    @Test
    void followsSwappedTablesAndColumns() {
        assertChange("""
                CREATE TABLE price_new (product_id integer REFERENCES product, amount integer, note text, id integer PRIMARY KEY);
                INSERT INTO price_new SELECT product_id, amount + 1, note, id FROM price;
                ALTER TABLE price RENAME TO price_old""");
        assertChange("ALTER TABLE price_new RENAME TO price", "price");
        assertChange("UPDATE price SET note = 'new' WHERE id = 1; DELETE FROM price_old");
        assertThat(feed.getRows("price")).containsExactly("1|new|11|1", "2|b|21|1");

        assertChange(
                "ALTER TABLE price DROP product_id, ADD product_id integer CONSTRAINT price_new_product_id_fkey REFERENCES product",
                "price");
        assertChange(
                "CREATE SCHEMA next; CREATE TABLE next.sale (LIKE sale INCLUDING ALL); CREATE SCHEMA old; ALTER TABLE sale SET SCHEMA old");
        assertChange("ALTER TABLE next.sale SET SCHEMA public", "sale", PARTITION, PARTITION);
        assertThat(feed.getRows("sale")).isEmpty();
    }

    @Test
    void capturesReferencedTableOnceInitReachesIt() throws SQLException {
        assertChange("ALTER TABLE price ADD CONSTRAINT brand_key FOREIGN KEY (amount) REFERENCES brand");
        assertThat(feed.getRows("brand")).isEmpty();
        TestFeed.installRules(database, TestFeed.formatRules("price", "sale"));
        feed.assertCopies("prepared brand");
        assertChange("INSERT INTO brand VALUES (30)");
        assertThat(feed.getRows("brand")).containsExactly("10", "20", "30");
        assertChange("ALTER TABLE price DROP CONSTRAINT brand_key");
        assertThat(feed.getRows("brand")).isEmpty();
        TestFeed.waitUntil(() -> database.queryRows("SELECT tgname FROM pg_trigger WHERE tgrelid = 'brand'::regclass")
                .isEmpty());
    }

    @Test
    void followsAlteredTypes() throws SQLException {
        assertChange("ALTER TYPE size ADD ATTRIBUTE height integer", "product");
        try (Connection writer = database.connect()) {
            writer.setAutoCommit(false);
            Sql.executeUpdate(writer, "INSERT INTO product VALUES (2, 'q', '{low}', NULL)");
            assertChange("ALTER TYPE grade RENAME VALUE 'low' TO 'basic'", "product");
            writer.commit();
        }
        feed.assertCopies();
        assertChange("UPDATE product SET code = code || '!'");
    }

    @Test
    void blocksWhileCompositeTypeHasObjectName() {
        database.execute("ALTER TYPE size ADD ATTRIBUTE unit regtype");
        assertThat(feed.awaitBlockedReason()).contains("product", "has the column size of type public.size");
        assertChange("ALTER TYPE size DROP ATTRIBUTE unit", "product");
    }

    @Test
    void lostRacesAroundCompleteCopyDoNotBlock() {
        Queue<String> labels = new ArrayDeque<>(List.of("'low' TO 'basic'"));
        AtomicBoolean isSecondChangePending = new AtomicBoolean(true);
        AtomicBoolean wasBlocked = new AtomicBoolean();
        feed.stopFeed();
        feed.sink.refusePreparations();
        feed.sink.setRowHook(() -> {
            if (!labels.isEmpty()) {
                database.execute("ALTER TYPE grade RENAME VALUE " + labels.remove());
            }
        });
        feed.sink.setCommitHook(() -> {
            wasBlocked.compareAndSet(false, feed.sink.getBlockedReason() != null);
            if (isSecondChangePending.getAndSet(false)) {
                database.execute("ALTER TABLE price ALTER id TYPE integer");
                labels.add("'basic' TO 'plain'");
            }
        });
        database.execute("ALTER TABLE price ALTER id TYPE bigint");
        feed.resumeFeed();

        feed.assertCopies("rebuild", "rebuild", "rebuild", "rebuild");
        assertThat(wasBlocked).isFalse();
    }

    @Test
    void findsChangesMadeWhileStopped() {
        feed.stopFeed();
        database.execute("TRUNCATE price; UPDATE sale SET note = 'stopped'");
        feed.resumeFeed();
        feed.assertCopies("price");
        feed.stopFeed();
        database.execute("ALTER TABLE sale ADD extra integer DEFAULT 1");
        feed.resumeFeed();
        feed.assertCopies();
    }

    @Test
    void blocksWhileRowLevelSecurityHidesRows() throws SQLException {
        database.execute(
                "ALTER TABLE price ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY first ON price USING (id = 1)");
        assertThat(feed.awaitBlockedReason()).contains("price", "row-level security", "BYPASSRLS");
        assertThat(SourceStatus.read(feed.source).blockedReason()).isEqualTo(feed.awaitBlockedReason());
        assertThat(feed.getRows("price")).hasSize(2);
        assertChange("UPDATE price SET amount = 0; ALTER TABLE price NO FORCE ROW LEVEL SECURITY");
    }

    @Test
    void blocksUntilInvalidatedRulesAreReplaced() throws SQLException {
        database.execute("DROP TABLE sale; DELETE FROM price");
        assertThat(feed.awaitBlockedReason()).contains("sale", "line 4");
        assertThat(feed.getRows("price")).hasSize(2);
        TestFeed.installRules(database, TestFeed.formatRules("price"));
        feed.assertCopies();
    }

    @ParameterizedTest
    @CsvSource({"STORED, 150000", "VIRTUAL, 180000"})
    @Tag("postgres18")
    void capturesGeneratedColumns(String kind, int minimumVersion) {
        assumeTrue(database.queryLong("SHOW server_version_num") >= minimumVersion);
        assertChange(
                "ALTER TABLE sale ADD third numeric(6, 2) GENERATED ALWAYS AS (10.0 / id) " + kind,
                PARTITION,
                PARTITION);
        assertChange(
                "UPDATE sale SET id = 3 WHERE id = 1; DELETE FROM sale WHERE id = 2; INSERT INTO sale VALUES (4, NULL)");
        assertThat(feed.getRows("sale")).contains("3|a|3.33");
    }
}
