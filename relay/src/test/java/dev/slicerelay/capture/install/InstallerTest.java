package dev.slicerelay.capture.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.capture.horizon.PolicyReader;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class InstallerTest {
    private static final String OBJECT_COUNT = """
            SELECT (SELECT count(*) FROM pg_namespace WHERE nspname = 'slicerelay') + (SELECT count(*) FROM pg_trigger)""";
    private static final String LIST_TRIGGER_TABLES =
            "SELECT tgrelid::regclass::text FROM pg_trigger WHERE tgrelid::regclass::text NOT LIKE 'slicerelay.%' ORDER BY 1";

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE unit (id integer PRIMARY KEY, secret text, name text); INSERT INTO unit VALUES (1, 's', 'a'), (2, 's', 'b');
            CREATE TABLE tax (id integer PRIMARY KEY); INSERT INTO tax VALUES (1);""");

    @Test
    void invalidRulesChangeNothing() {
        assertThatThrownBy(() -> TestFeed.installRules(database, TestFeed.formatRules("unti")))
                .isInstanceOf(ConfigurationException.class);
        assertThat(database.queryLong(OBJECT_COUNT)).isZero();
    }

    @Test
    void equalRulesReplaceTheDefinitionOfAnotherRelease() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        database.execute("UPDATE slicerelay.catalog_state SET state = jsonb_set(state::jsonb, '{definitionId}', '1')");
        try (Source source = Source.open(database.jdbcUrl())) {
            assertThatThrownBy(() -> PinnedHorizon.runPinned(source, _ -> true))
                    .hasMessageContaining("run its init command");

            TestFeed.installRules(database, TestFeed.formatRules("unit"));

            assertThat(PinnedHorizon.<Boolean>runPinned(source, _ -> true)).isTrue();
        }
    }

    @Test
    void migrationKeepsUnreadRecordsAndWaitsForNoWriter() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        try (TestFeed feed = TestFeed.start(database);
                Connection writer = database.connect()) {
            feed.stopFeed();
            database.execute(
                    "UPDATE unit SET name = 'unread' WHERE id = 1; UPDATE slicerelay.installation SET format_version = 3");
            writer.setAutoCommit(false);
            Sql.executeUpdate(writer, "UPDATE unit SET name = 'open' WHERE id = 2");
            assertThatThrownBy(() -> Installation.requireInstalled(feed.source))
                    .hasMessageContainingAll("version 3", "slicerelay init");

            TestFeed.installRules(database, TestFeed.formatRules("unit"));

            Sql.executeUpdate(writer, "INSERT INTO unit VALUES (3, 's', 'later')");
            writer.commit();
            feed.resumeFeed();
            feed.assertCopies();
            assertThat(feed.getRows("unit")).containsExactly("1|s|unread", "2|s|open", "3|s|later");
        }
    }

    @Test
    void migrationAcceptsShownRulesThatNeedTheirBindings() throws SQLException {
        database.execute("ALTER TABLE unit ADD cost int, ADD memo text");
        String rules = TestFeed.formatRules("unit") + "\ntables: {unit: {exclude_columns: [cost, memo]}}\n";
        TestFeed.installRules(database, rules);
        database.execute("ALTER TABLE unit DROP memo; UPDATE slicerelay.installation SET format_version = 4");

        TestFeed.installRules(database, rules);

        assertThat(database.queryLong("SELECT format_version FROM slicerelay.installation"))
                .isEqualTo(SourceSchema.VERSION);
        assertThatThrownBy(() -> TestFeed.installRules(database, rules)).hasMessageContaining("memo");
    }

    @Test
    void migrationApprovesNoTable() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        database.execute("CREATE TABLE staff (id int PRIMARY KEY); ALTER TABLE unit ADD editor int REFERENCES staff;"
                + " UPDATE slicerelay.installation SET format_version = 4");
        String triggerQuery = "SELECT 1 FROM pg_trigger WHERE tgrelid = 'staff'::regclass AND NOT tgisinternal";

        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        assertThat(database.queryRows(triggerQuery)).isEmpty();

        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        assertThat(database.queryRows(triggerQuery)).isNotEmpty();
    }

    @Test
    void migrationFromVersion5KeepsPausesAndUnreadRecords() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        try (TestFeed feed = TestFeed.start(database);
                Connection connection = database.connect()) {
            feed.stopFeed();
            database.execute("""
                    UPDATE unit SET name = 'unread' WHERE id = 1;
                    ALTER TABLE slicerelay.office_pause DROP resume_table_ids;
                    DROP FUNCTION slicerelay.list_limited_tables;
                    INSERT INTO slicerelay.office_pause (office_id, paused) VALUES ('2', true);
                    UPDATE slicerelay.installation SET format_version = 5""");

            TestFeed.installRules(database, TestFeed.formatRules("unit"));

            assertThat(database.queryLong("SELECT count(*) FROM pg_proc WHERE proname = 'list_limited_tables'"))
                    .isOne();
            assertThat(PolicyReader.readPolicy(connection).getPause("2").paused())
                    .isTrue();
            feed.resumeFeed();
            feed.assertCopies();
            assertThat(feed.getRows("unit")).containsExactly("1|s|unread", "2|s|b");
        }
    }

    @Test
    void upgradeKeepsARenamedLabelWhoseNameWasReused() throws SQLException {
        String rules = "{offices: branch, rules: [{table: unit, all_offices: true, where: \"status <> 'private'\"}]}";
        database.execute("""
                CREATE TYPE status AS ENUM ('public', 'private');
                ALTER TABLE unit ADD status status DEFAULT 'public';
                UPDATE unit SET status = 'private' WHERE id = 2""");
        TestFeed.installRules(database, rules);
        database.execute("""
                ALTER TYPE status RENAME VALUE 'private' TO 'restricted';
                ALTER TYPE status ADD VALUE 'private';
                UPDATE slicerelay.installation SET format_version = 5, bindings = bindings::jsonb - 'predicates' || '{"version": 2}'""");

        TestFeed.installRules(database, rules);

        assertThat(database.queryRows("SELECT bindings::jsonb #>> '{labels, 0, 0, text}' FROM slicerelay.installation"))
                .containsExactly("restricted");
    }

    @Test
    void raisesFormatOnlyAfterOlderRelaysHaveStopped() throws SQLException {
        String rules = TestFeed.formatRules("unit");
        TestFeed.installRules(database, rules);
        database.execute("UPDATE slicerelay.installation SET format_version = 6");
        String storeReport =
                "INSERT INTO slicerelay.relay_state (relay, report, backend_pid, backend_start, updated_at)"
                        + " SELECT ?, ?, pid, backend_start, now() FROM pg_stat_get_activity(pg_backend_pid())";
        try (TestFeed feed = TestFeed.start(database);
                Connection newRelay = database.connect()) {
            Sql.executeUpdate(newRelay, storeReport, "new:7400", "{\"maxSourceFormat\": 7}");
            try (Connection oldRelay = database.connect()) {
                Sql.executeUpdate(oldRelay, storeReport, "old:7400", "{}");

                assertThatThrownBy(() -> TestFeed.installRules(database, rules))
                        .isInstanceOf(ConfigurationException.class)
                        .hasMessageContaining("cannot use: old:7400. Nothing was changed. Restart them");
                assertThat(SourceFormat.readFormat(newRelay)).isEqualTo(SourceFormat.V6);
                assertThat(feed.source.getFormat()).isEqualTo(SourceFormat.V6);
            }

            Awaitility.await()
                    .ignoreExceptionsInstanceOf(ConfigurationException.class)
                    .untilAsserted(() -> TestFeed.installRules(database, rules));

            Awaitility.await().until(() -> feed.source.getFormat() == SourceFormat.V7);
            database.execute("UPDATE unit SET name = 'raised' WHERE id = 1");
            feed.assertCopies();
        }
    }

    @Test
    void refusesSchemaOfLaterRelease() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        database.execute("UPDATE slicerelay.installation SET format_version = 99");

        assertThatThrownBy(() -> TestFeed.installRules(database, TestFeed.formatRules("unit")))
                .hasMessageContainingAll("version 99", "use the release that installed it");
    }

    @Test
    void leavesForeignSchemaOfTheSameName() throws SQLException {
        database.execute("CREATE SCHEMA slicerelay");
        assertThatThrownBy(() -> TestFeed.installRules(database, TestFeed.formatRules("unit")))
                .hasMessageContaining("rename or drop it");
        try (Source source = Source.open(database.jdbcUrl())) {
            assertThat(new Installer(source).uninstall()).isFalse();
        }
        assertThat(database.queryLong(OBJECT_COUNT)).isOne();
    }

    @Test
    void readerOfUnreachedTableDoesNotBlockCapture() throws SQLException {
        database.execute("ALTER TABLE unit ADD tax_id integer REFERENCES tax");
        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        database.execute("ALTER TABLE unit DROP tax_id");
        try (Source source = Source.open(database.jdbcUrl());
                Connection reader = database.connect()) {
            reader.setAutoCommit(false);
            Sql.executeUpdate(reader, "LOCK tax IN ACCESS SHARE MODE");
            assertThat(Horizons.appendHorizon(source).horizon()).isGreaterThan(1);
        }

        TestFeed.installRules(database, TestFeed.formatRules("unit"));
        TestFeed.waitUntil(() -> database.queryRows(LIST_TRIGGER_TABLES).equals(List.of("branch", "unit")));
    }

    @Test
    void refusesToUninstallObjectsThatInitDidNotCreate() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("tax"));
        database.execute(
                "CREATE TABLE slicerelay.note AS SELECT 1 AS id; CREATE VIEW latest AS SELECT max(number) FROM slicerelay.horizon");
        TestFeed.installRules(database, TestFeed.formatRules("tax"));
        long objectCount = database.queryLong(OBJECT_COUNT);
        try (Source source = Source.open(database.jdbcUrl())) {
            assertThatThrownBy(new Installer(source)::uninstall)
                    .hasMessageContainingAll("table slicerelay.note", "view public.latest");
            assertThat(database.queryLong(OBJECT_COUNT)).isEqualTo(objectCount);

            database.execute(
                    "ALTER TABLE slicerelay.note SET SCHEMA public; DROP VIEW latest; INSERT INTO tax VALUES (2); SELECT slicerelay.rotate_journal('0')");

            assertThat(new Installer(source).uninstall()).isTrue();
        }
    }

    @Test
    void changesRulesOnlineAndUninstalls() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("tax"));
        try (TestFeed feed = TestFeed.start(database)) {
            Position position = feed.sink.getPosition();
            TestFeed.installRules(database, TestFeed.formatRules("tax"));
            feed.assertCopies();
            assertThat(feed.sink.getPosition()).isEqualTo(position);

            TestFeed.installRules(
                    database, TestFeed.formatRules("unit") + "tables: {unit: {exclude_columns: [secret]}}");
            feed.assertCopies("prepared unit");
            assertThat(database.queryRows(LIST_TRIGGER_TABLES)).containsExactlyInAnyOrder("branch", "unit");
            database.execute("ALTER TABLE unit RENAME secret TO cost; UPDATE unit SET name = 'c'");
            feed.assertCopies();
            assertThat(feed.getRows("unit")).containsExactly("1|c", "2|c");

            assertThat(new Installer(feed.source).uninstall()).isTrue();
            assertThat(database.queryLong(OBJECT_COUNT)).isZero();
            TestFeed.waitUntil(() -> feed.awaitBlockedReason().contains("slicerelay init"));
            database.execute("DELETE FROM unit WHERE id = 1");
            TestFeed.installRules(database, TestFeed.formatRules("unit") + "tables: {unit: {exclude_columns: [cost]}}");
            feed.assertCopies("rebuild");
        }
    }

    @Test
    void writersProceedWhileInstallationWaitsForLock() throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection writer = database.connect()) {
            writer.setAutoCommit(false);
            Sql.executeUpdate(writer, "UPDATE unit SET name = 'open' WHERE id = 1");
            Future<?> installation = executor.submit(() -> {
                TestFeed.installRules(database, TestFeed.formatRules("unit"));
                return true;
            });
            TestFeed.waitUntil(() -> database.queryLong(
                            "SELECT count(*) FROM pg_locks WHERE relation = 'unit'::regclass AND NOT granted")
                    > 0);
            database.execute("SET lock_timeout = '20s'; UPDATE unit SET name = 'concurrent' WHERE id = 2");
            assertThat(installation).isNotDone();
            writer.commit();
            installation.get();
        }
        try (TestFeed feed = TestFeed.start(database)) {
            assertThat(feed.getRows("unit")).containsExactly("1|s|open", "2|s|concurrent");
        }
    }
}
