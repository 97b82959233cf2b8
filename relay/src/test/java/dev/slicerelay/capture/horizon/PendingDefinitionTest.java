package dev.slicerelay.capture.horizon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.capture.RecordingSink;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The preparation and the activation of a definition, with real feeds on PostgreSQL. */
class PendingDefinitionTest {
    private static final String OLD_RULES = TestFeed.formatRules("price", "brand");
    private static final String NEW_RULES = TestFeed.formatRules("price", "brand", "sale", "tax");

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE sale (id integer PRIMARY KEY, note text);
            CREATE TABLE tax (id integer PRIMARY KEY);
            CREATE TABLE brand (id integer PRIMARY KEY, secret text);
            CREATE TABLE product (id integer PRIMARY KEY);
            CREATE TABLE price (id integer PRIMARY KEY, product_id integer CONSTRAINT product_key REFERENCES product);
            INSERT INTO sale VALUES (1, 'a'), (2, 'b');
            INSERT INTO tax VALUES (1);
            INSERT INTO brand VALUES (1, 'x');
            INSERT INTO product VALUES (1);
            INSERT INTO price VALUES (1, 1);""");

    private TestFeed feed;

    @BeforeEach
    void startFeed() throws SQLException {
        TestFeed.installRules(database, OLD_RULES);
        feed = TestFeed.start(database);
        feed.sink.setPreparedFraction(0.5);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void deliversActiveDefinitionAndBringsNewTablesForward() throws SQLException {
        TestFeed.installRules(database, NEW_RULES);
        awaitProgress("computing slices, 50%");
        database.execute("INSERT INTO price VALUES (2, 1); UPDATE sale SET id = 3 WHERE id = 1; TRUNCATE tax");
        feed.awaitConfirmation();
        assertThat(feed.getRows("price")).hasSize(2);
        assertThat(listTableNames()).doesNotContain("sale", "tax");

        database.execute("UPDATE sale SET note = 'c'; INSERT INTO tax VALUES (2)");
        feed.sink.setPreparedFraction(1);
        feed.assertExact();
        assertThat(feed.sink.drainCopies())
                .contains("prepared sale", "prepared tax")
                .doesNotContain("rebuild", "sale", "price");
        assertThat(feed.getRows("sale")).containsExactly("2|c", "3|c");
        assertThat(feed.getRows("tax")).containsExactly("2");
    }

    @Test
    void activeDefinitionKeepsItsForeignKeysAndFollowsColumns() throws SQLException {
        TestFeed.installRules(database, NEW_RULES);
        awaitProgress("computing slices, 50%");
        database.execute("SELECT slicerelay.declare_migration();"
                + " ALTER TABLE price DROP CONSTRAINT product_key, ADD brand_id integer REFERENCES brand;"
                + " UPDATE price SET brand_id = 1; INSERT INTO product VALUES (2)");
        feed.awaitConfirmation();
        assertThat(feed.getRows("price")).containsExactly("1|1|1");
        assertThat(feed.getRows("product")).hasSize(2);
        assertThat(feed.sink.getDefinition().schema().foreignKeys())
                .map(ForeignKey::name)
                .containsExactly("product_key");

        feed.sink.setPreparedFraction(1);
        feed.assertExact();
        assertThat(feed.sink.getDefinition().schema().foreignKeys())
                .map(ForeignKey::name)
                .containsExactly("price_brand_id_fkey");
        assertThat(listTableNames()).contains("sale").doesNotContain("product");
    }

    @Test
    void repeatedColumnChangesDoNotKeepDefinitionPending() throws SQLException {
        TestFeed.installRules(database, NEW_RULES);
        awaitProgress("computing slices, 50%");
        AtomicInteger columnCount = new AtomicInteger();

        await().atMost(TestFeed.TIMEOUT).pollInterval(Duration.ofMillis(700)).until(() -> {
            int column = columnCount.incrementAndGet();
            database.execute("ALTER TABLE " + (column % 2 == 0 ? "price" : "sale") + " ADD extra_" + column
                    + " integer DEFAULT " + column);
            return listTableNames().contains("sale");
        });

        feed.assertExact();
        assertThat(feed.sink.drainCopies()).doesNotContain("rebuild");
    }

    @Test
    void discardsLoadedPartitionOfTableThatIsCopiedAgain() throws SQLException {
        database.execute("""
                CREATE TABLE visit (id integer PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE visit_1 PARTITION OF visit FOR VALUES IN (1); INSERT INTO visit VALUES (1)""");
        TestFeed.installRules(database, TestFeed.formatRules("price", "brand", "visit"));
        awaitProgress("computing slices, 50%");
        database.execute(
                "DROP TABLE visit_1; CREATE TABLE visit_2 PARTITION OF visit DEFAULT; INSERT INTO visit VALUES (2)");
        feed.sink.setPreparedFraction(1);
        feed.assertExact();
        assertThat(feed.getRows("visit")).containsExactly("2");
    }

    @Test
    void lockedNewTableKeepsDefinitionPending() throws SQLException {
        try (Connection locker = database.connect()) {
            synchronized (feed.sink) {
                TestFeed.installRules(database, NEW_RULES);
                Sql.executeScript(locker, "BEGIN; LOCK TABLE tax");
            }
            feed.sink.setPreparedFraction(1);
            TestFeed.waitUntil(() ->
                    feed.findPendingDefinition().orElseThrow().formatProgress().matches(".*retrying the copy.*tax.*"));
            database.execute("INSERT INTO price VALUES (2, 1)");
            feed.awaitConfirmation();
            assertThat(feed.getRows("price")).hasSize(2);
        }
        feed.assertCopies("prepared sale", "prepared tax");
    }

    @Test
    void restoredRulesWithdrawPendingDefinition() throws SQLException {
        TestFeed.installRules(database, NEW_RULES);
        awaitProgress("computing slices, 50%");
        TestFeed.installRules(database, OLD_RULES);
        assertThat(feed.findPendingDefinition()).isEmpty();
        feed.assertCopies();
    }

    @Test
    void copiesTableAgainThatHadNoTriggerBetweenTwoEqualDefinitions() throws SQLException {
        TestFeed.installRules(database, NEW_RULES);
        awaitProgress("computing slices, 50%");
        // The monitor stops the feed, so it meets both changes in one step and keeps its preparation.
        synchronized (feed.sink) {
            TestFeed.installRules(database, OLD_RULES);
            database.execute("DELETE FROM sale WHERE id = 1");
            TestFeed.installRules(database, NEW_RULES);
        }
        feed.sink.setPreparedFraction(1);
        feed.assertExact();
        assertThat(feed.getRows("sale")).containsExactly("2|b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"brand: {exclude_columns: [secret]}", "product: {exclude: true}"})
    void exclusionIsActiveAtOnce(String exclusion) throws SQLException {
        TestFeed.installRules(database, NEW_RULES + "tables: {" + exclusion + "}");
        assertBlockedUntilPrepared();
    }

    @Test
    void droppedTableOfActiveRulesActivatesPendingOnes() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("price", "sale"));
        awaitProgress("computing slices, 50%");
        database.execute("DROP TABLE brand");
        Horizons.appendHorizon(feed.source);
        assertBlockedUntilPrepared();
    }

    @Test
    void relaysWaitForEachOtherAndSwitchAtOneHorizon() throws SQLException {
        try (TestFeed other = TestFeed.start(database)) {
            other.sink.setPreparedFraction(0.25);
            TestFeed.installRules(database, NEW_RULES);
            awaitProgress("computing slices, 25%", "computing slices, 50%");
            other.sink.setPreparedFraction(1);
            awaitProgress("computing slices, 50%", "prepared");
            database.execute("INSERT INTO sale VALUES (5, 'e')");
            feed.sink.setPreparedFraction(1);

            feed.assertCopies("prepared sale", "prepared tax");
            other.assertCopies("prepared sale", "prepared tax");
            assertThat(findActivation(feed)).isEqualTo(findActivation(other));
        }
    }

    @Test
    void slowRelayIsBlockedAfterActivationTimeout() throws SQLException {
        try (TestFeed other = TestFeed.start(database)) {
            TestFeed.installRules(database, NEW_RULES);
            other.assertCopies("prepared sale", "prepared tax");
            assertBlockedUntilPrepared();
        }
    }

    @Test
    void restartedRelayActivatesWithoutRebuild() throws SQLException {
        feed.stopFeed();
        TestFeed.installRules(database, NEW_RULES);
        assertThat(feed.findPendingDefinition().orElseThrow().formatProgress()).contains("No relay is preparing it");
        TestFeed.waitUntil(
                () -> database.queryLong("SELECT count(*) FROM slicerelay.pending_definition WHERE announced") == 1);
        feed.resumeFeed();
        TestFeed.waitUntil(() -> feed.findPendingDefinition().isEmpty());
        assertBlockedUntilPrepared();
    }

    private void assertBlockedUntilPrepared() throws SQLException {
        assertThat(feed.findPendingDefinition()).isEmpty();
        database.execute("INSERT INTO price VALUES (2, 1)");
        TestFeed.waitUntil(() -> feed.awaitBlockedReason().contains("computing slices, 50%"));
        assertThat(feed.getRows("price")).hasSize(1);

        feed.sink.setPreparedFraction(1);
        feed.assertExact();
        assertThat(feed.sink.drainCopies()).contains("prepared sale").doesNotContain("rebuild", "sale", "price");
    }

    private void awaitProgress(String... expectedTexts) {
        TestFeed.waitUntil(() -> feed.findPendingDefinition().orElseThrow().relays().stream()
                .map(PendingDefinition.RelayProgress::progress)
                .sorted()
                .toList()
                .equals(List.of(expectedTexts)));
    }

    private Set<String> listTableNames() {
        return feed.sink.getCommits().getLast().tables().keySet();
    }

    private static RecordingSink.Commit findActivation(TestFeed activated) {
        return activated.sink.getCommits().stream()
                .filter(commit -> commit.tables().containsKey("sale"))
                .findFirst()
                .orElseThrow();
    }
}
