package dev.slicerelay.capture.horizon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.History;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TcpProxy;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Crashes, restores and failovers of the source. */
class HistoryTest {
    private static Database createSource(PostgresServer server) throws SQLException {
        Database database = TestFeed.createDatabase(server, "CREATE TABLE item (id integer PRIMARY KEY)");
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        return database;
    }

    private static Position insertItem(Database database, TestFeed feed, int id) {
        database.execute("INSERT INTO item VALUES (" + id + ")");
        feed.assertExact();
        return feed.sink.getPosition();
    }

    @Test
    void crashContinuesHistory() throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = createSource(server);
            try (TestFeed feed = TestFeed.start(database)) {
                Position before = insertItem(database, feed, 1);
                server.crash();
                server.restart();
                Position after = insertItem(database, feed, 2);
                feed.assertCopies();
                assertThat(List.of(before, after)).allMatch(feed.sink.getHistory()::containsPosition);
            }
        }
    }

    @Test
    void physicalRestoreExcludesLostPositions(@TempDir Path directory) throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = createSource(server);
            try (TestFeed feed = TestFeed.start(database)) {
                Position saved = insertItem(database, feed, 1);
                copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
                Position lost = insertItem(database, feed, 2);
                copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
                for (int id = 10; id < 15; id++) {
                    insertItem(database, feed, id);
                }
                feed.assertCopies("rebuild");
                assertThat(feed.sink.getPosition().horizon()).isGreaterThan(lost.horizon());
                History history = feed.sink.getHistory();
                assertThat(history.containsPosition(saved)).isTrue();
                assertThat(history.containsPosition(lost)).isFalse();
                assertThat(history.supersedesPosition(lost)).isFalse();
                new Installer(feed.source).acceptHistory();
                feed.assertCopies();
                assertThat(feed.sink.getHistory().supersedesPosition(lost)).isTrue();
            }
        }
    }

    @Test
    void restoredRulesAreNotDeliveredWhileLostOnesArePending(@TempDir Path directory) throws SQLException {
        String narrowRules = "{offices: item, rules: [{table: item, all_offices: true, where: id <> 2}]}";
        try (PostgresServer server = PostgresServer.start()) {
            Database database = TestFeed.createDatabase(server, "CREATE TABLE item (id integer PRIMARY KEY)");
            TestFeed.installRules(database, narrowRules.replace(", where: id <> 2", ""));
            copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
            TestFeed.installRules(database, narrowRules);
            try (TestFeed feed = TestFeed.start(database)) {
                long narrowId = feed.sink.getDefinition().id();
                copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
                TestFeed.waitUntil(() -> feed.awaitBlockedReason().contains("has lost the rules"));
                // Another relay's lease keeps init from activating the rules, which are never announced.
                database.execute("""
                        INSERT INTO slicerelay.journal_lease (reader, horizon, expires_at) VALUES ('other', 1, 'infinity');
                        CREATE OR REPLACE VIEW slicerelay.pending_definition AS SELECT pending_definition AS id, pending_since, false AS announced
                        FROM slicerelay.installation WHERE pending_definition IS NOT NULL""");

                TestFeed.installRules(database, narrowRules);
                database.execute("INSERT INTO item VALUES (1)");
                TestFeed.waitUntil(() -> feed.getRows("item").contains("1"));

                assertThat(feed.sink.getDefinition().id()).isEqualTo(narrowId);
            }
        }
    }

    @Test
    void acceptanceUnderFastClockSupersedesNoLaterLoss(@TempDir Path directory) throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = createSource(server);
            try (TestFeed feed = TestFeed.start(database)) {
                new Installer(feed.source).acceptHistory();
                database.execute("UPDATE slicerelay.installation SET history_accepted_at = now() + interval '2 hours'");
                insertItem(database, feed, 1);
                copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
                Position lost = insertItem(database, feed, 2);
                copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
                insertItem(database, feed, 3);

                History history = feed.sink.getHistory();
                assertThat(history.supersedesPosition(lost, history.acceptedMicros()))
                        .isFalse();
                assertThat(history.supersedesPosition(lost)).isFalse();

                // As if the clock had reached the acceptance before the restore.
                database.execute("UPDATE slicerelay.installation SET history_accepted_at = pg_postmaster_start_time()");
                history = Installation.readHistory(feed.source);
                assertThat(history.supersedesPosition(lost, history.acceptedMicros()))
                        .isFalse();

                new Installer(feed.source).acceptHistory();
                server.restart();
                insertItem(database, feed, 4);
                assertThat(feed.sink.getHistory().supersedesPosition(lost)).isTrue();
            }
        }
    }

    @Test
    void acceptanceUnderFastClockSupersedesNoLaterEpoch(@TempDir Path directory) throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = createSource(server);
            try (TestFeed feed = TestFeed.start(database)) {
                new Installer(feed.source).acceptHistory();
                copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
                Position lost = insertItem(database, feed, 1);
                copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
                insertItem(database, feed, 2);

                // As if the corrected clock had reached the acceptance between the lost position and the restore.
                database.execute("UPDATE slicerelay.installation SET history_accepted_at = pg_postmaster_start_time()");

                assertThat(Installation.readHistory(feed.source).supersedesPosition(lost))
                        .isFalse();
            }
        }
    }

    @Test
    void acceptanceUnderFastClockSupersedesNoLaterAcceptance(@TempDir Path directory) throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = createSource(server);
            try (TestFeed feed = TestFeed.start(database)) {
                new Installer(feed.source).acceptHistory();
                copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
                insertItem(database, feed, 1);
                new Installer(feed.source).acceptHistory();
                Position lost = insertItem(database, feed, 2);
                long lostAcceptedMicros = Installation.readHistory(feed.source).acceptedMicros();
                copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
                insertItem(database, feed, 3);
                // As if the corrected clock had reached the first acceptance between the lost position and the restore.
                database.execute("UPDATE slicerelay.installation SET history_accepted_at = pg_postmaster_start_time()");

                History history = Installation.readHistory(feed.source);
                assertThat(history.supersedesPosition(lost)).isFalse();
                assertThat(history.supersedesPosition(lost, lostAcceptedMicros)).isFalse();

                new Installer(feed.source).acceptHistory();
                database.execute("UPDATE slicerelay.installation SET history_accepted_at = now() - interval '2 hours'");
                assertThat(Installation.readHistory(feed.source).supersedesPosition(lost))
                        .as("after an acceptance under a slow clock")
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceOutlastsRestartAndJournalRepair(boolean losesAcceptance, @TempDir Path directory)
            throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            Database database = createSource(server);
            try (TestFeed feed = TestFeed.start(database)) {
                copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
                insertItem(database, feed, 1);
                if (losesAcceptance) {
                    new Installer(feed.source).acceptHistory();
                }
                Position lost = insertItem(database, feed, 2);
                copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
                insertItem(database, feed, 3);
                assertThat(Installation.readHistory(feed.source).supersedesPosition(lost))
                        .isFalse();
                new Installer(feed.source).acceptHistory();
                insertItem(database, feed, 4);

                database.execute("TRUNCATE slicerelay.journal_0");
                insertItem(database, feed, 5);
                assertThat(Installation.readHistory(feed.source).supersedesPosition(lost))
                        .isTrue();
                server.restart();
                insertItem(database, feed, 6);

                // An office reports the current acceptance once a relay has welcomed it.
                History history = Installation.readHistory(feed.source);
                assertThat(history.supersedesPosition(lost, history.acceptedMicros()))
                        .isTrue();
            }
        }
    }

    @Test
    void unreportedLineageNeedsAcceptanceAfterRestart(@TempDir Path directory) throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            String url = createSource(server).jdbcUrl();
            copyWhileStopped(server, server.getDataDirectory(), directory.resolve("backup"));
            Position lost = acceptAndAppendHorizon(url);
            copyWhileStopped(server, directory.resolve("backup"), server.getDataDirectory());
            acceptAndAppendHorizon(url);
            server.restart();

            try (Source source = Source.open(url)) {
                boolean isSuperseded = Installation.readHistory(source).supersedesPosition(lost);
                KnownIssue.expectFailure(
                        "An offline office can need a second `accept-history`",
                        "Expecting value to be true but was false",
                        () -> assertThat(isSuperseded).isTrue());
            }
        }
    }

    private static Position acceptAndAppendHorizon(String url) throws SQLException {
        try (Source source = Source.open(url)) {
            new Installer(source).acceptHistory();
            return Horizons.appendHorizon(source);
        }
    }

    @Test
    void copyAfterEndpointMoveNeverMixesServers() throws SQLException {
        try (PostgresServer former = PostgresServer.start();
                PostgresServer standby = former.startStandby();
                TcpProxy endpoint = TcpProxy.start(former.getPort())) {
            Database original = TestFeed.createDatabase(
                    former, "CREATE TABLE item (id integer PRIMARY KEY); CREATE TABLE note (LIKE item INCLUDING ALL)");
            TestFeed.installRules(original, TestFeed.formatRules("item", "note"));
            String name = TestFeed.getName(original);
            Database promoted = standby.getDatabase(name, name);
            try (TestFeed feed = TestFeed.start(endpoint.routeDatabase(original));
                    Source promotedSource = Source.open(promoted.jdbcUrl())) {
                standby.awaitReplay(former);
                standby.promote();
                new Installer(promotedSource).acceptHistory();
                promoted.execute("INSERT INTO item VALUES (2); INSERT INTO note VALUES (2)");
                // The promoted server's transaction ids and horizon numbers pass those of the former primary.
                for (int count = 0; count < 50; count++) {
                    Horizons.appendHorizon(promotedSource);
                }
                Position lost = insertItem(original, feed, 1);

                endpoint.setTargetPort(standby.getPort());
                original.execute("TRUNCATE note");
                try (Source formerSource = Source.open(original.jdbcUrl())) {
                    Horizons.appendHorizon(formerSource);
                }
                TestFeed.waitUntil(() -> !feed.sink.getPosition().equals(lost));
                former.stop();
                insertItem(promoted, feed, 3);

                assertThat(feed.sink.getCommits())
                        .map(commit -> commit.getRows("item") + " " + commit.getRows("note"))
                        .containsOnly("[] []", "[1] []", "[2] [2]", "[2, 3] [2]");
                assertThat(feed.sink.getHistory().containsPosition(lost)).isFalse();
                assertThat(feed.sink.getHistory().supersedesPosition(lost)).isTrue();
            }
        }
    }

    @Test
    void discardsCopyOfNewTableWhoseHorizonWasLost() throws SQLException {
        try (PostgresServer former = PostgresServer.start();
                PostgresServer standby = former.startStandby()) {
            Database original = createSource(former);
            try (TestFeed feed = TestFeed.start(
                    new Database(original.jdbcUrl().replace("//", "//127.0.0.1:" + standby.getPort() + ",")))) {
                feed.stopFeed();
                // Without their table, the former rules cannot stay active, so the feed stays at its horizon until it
                // is prepared.
                original.execute(
                        "DROP TABLE item; CREATE TABLE note (id integer PRIMARY KEY); INSERT INTO note VALUES (1)");
                TestFeed.installRules(original, TestFeed.formatRules("note"));
                standby.awaitReplay(former);
                standby.stopReplication();
                original.execute("INSERT INTO note VALUES (2)");
                for (int count = 0; count < 10; count++) {
                    Horizons.appendHorizon(feed.source);
                }
                feed.sink.setPreparedFraction(0.5);
                feed.resumeFeed();
                TestFeed.waitUntil(() -> feed.awaitBlockedReason().contains("computing slices"));
                former.stop();
                standby.promote();
                feed.sink.setPreparedFraction(1);
                feed.assertExact();
                assertThat(feed.getRows("note")).containsExactly("1");
            }
        }
    }

    @Test
    void connectsOnlyToPrimaryAndContinuesAfterSwitchover() throws SQLException {
        try (PostgresServer former = PostgresServer.start();
                PostgresServer standby = former.startStandby()) {
            Database original = createSource(former);
            String name = TestFeed.getName(original);
            Database promoted = standby.getDatabase(name, name);
            standby.awaitReplay(former);
            try (Source source = Source.open(promoted.jdbcUrl())) {
                assertThatThrownBy(source::openConnection).hasMessageContaining("is a standby");
            }
            try (TestFeed feed = TestFeed.start(
                    new Database(original.jdbcUrl().replace("//", "//127.0.0.1:" + standby.getPort() + ",")))) {
                Position before = insertItem(original, feed, 1);
                standby.awaitReplay(former);
                former.stop();
                standby.promote();
                insertItem(promoted, feed, 2);
                feed.assertCopies();
                assertThat(feed.sink.getHistory().containsPosition(before)).isTrue();
            }
        }
    }

    @Test
    void promotedStandbyLacksHorizonWithoutChanges() throws SQLException {
        try (PostgresServer former = PostgresServer.start();
                PostgresServer standby = former.startStandby()) {
            Database original = createSource(former);
            String name = TestFeed.getName(original);
            standby.awaitReplay(former);
            standby.promote();
            try (Source formerSource = Source.open(original.jdbcUrl());
                    Source promoted =
                            Source.open(standby.getDatabase(name, name).jdbcUrl())) {
                Position empty = Horizons.appendHorizon(formerSource);
                Horizons.appendHorizon(promoted);

                History history = Installation.readHistory(promoted);
                KnownIssue.expectFailure(
                        "A switchover that loses no change can need `accept-history`",
                        "Expecting value to be true but was false",
                        () -> assertThat(history.containsPosition(empty) || history.supersedesPosition(empty))
                                .isTrue());
            }
        }
    }

    private static void copyWhileStopped(PostgresServer server, Path from, Path to) {
        server.stop();
        FileTrees.deleteTree(to);
        CommandResult.run(List.of("cp", "-a", from.toString(), to.toString())).requireSuccess();
        server.restart();
    }

    @Test
    void logicalRestoreBlocksUntilAccepted() throws Exception {
        Database original = createSource(PostgresServer.getShared());
        // The new cluster's transaction ids must be lower than those in the restored snapshots.
        original.execute("DO 'BEGIN FOR i IN 1..5000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'");
        try (PostgresServer server = PostgresServer.start();
                TestFeed originalFeed = TestFeed.start(original)) {
            insertItem(original, originalFeed, 1);
            Database restored = createSource(server);
            copyAllTables(original, restored);
            Position lost = insertItem(original, originalFeed, 2);
            restored.execute("INSERT INTO item VALUES (3)");
            try (TestFeed feed = new TestFeed(restored, Duration.ofHours(1))) {
                assertThat(feed.awaitBlockedReason()).contains("slicerelay accept-history");
                assertThat(SourceStatus.read(feed.source).blockedReason()).contains("slicerelay accept-history");
                assertThat(feed.sink.getCommits()).isEmpty();
                new Installer(feed.source).acceptHistory();
                feed.assertCopies("rebuild");
                assertThat(restored.queryRows("TABLE slicerelay.journal")).isEmpty();
                insertItem(restored, feed, 4);
                assertThat(feed.getRows("item")).containsExactly("1", "3", "4");
                assertThat(feed.sink.getHistory().containsPosition(lost)).isFalse();
                assertThat(feed.sink.getHistory().supersedesPosition(lost)).isTrue();
            }
        }
    }

    @Test
    void restartBetweenAcceptanceAndFirstHorizonContinuesCapture() throws Exception {
        try (PostgresServer server = PostgresServer.start()) {
            Database restored = createSource(server);
            copyAllTables(createSource(PostgresServer.getShared()), restored);
            try (Source source = Source.open(restored.jdbcUrl())) {
                new Installer(source).acceptHistory();
            }

            server.restart();

            try (TestFeed feed = TestFeed.start(restored)) {
                insertItem(restored, feed, 1);
                assertThat(feed.sink.getHistory().containsPosition(feed.sink.getPosition()))
                        .isTrue();
            }
        }
    }

    /** Does the data phase of a dump and restore. The embedded PostgreSQL has no pg_dump. */
    private static void copyAllTables(Database from, Database to) throws SQLException, IOException {
        try (Connection input = from.connect();
                Connection output = to.connect()) {
            for (String table : from.queryRows("SELECT relid::regclass FROM pg_stat_user_tables ORDER BY schemaname")) {
                StringWriter rows = new StringWriter();
                input.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + table + " TO STDOUT", rows);
                to.execute("TRUNCATE " + table);
                output.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + table + " FROM STDIN", new StringReader(rows.toString()));
            }
        }
    }
}
