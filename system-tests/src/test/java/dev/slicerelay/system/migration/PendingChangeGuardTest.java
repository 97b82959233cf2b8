package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What offices must not receive while a change of the rules or the schema is pending or incomplete. */
@Tag("optional")
final class PendingChangeGuardTest {
    private static final String RULES = "offices: branch\nrules:\n  - {table: customer, office_column: branch_id}\n";
    private static final String DROP_KEY =
            "SELECT slicerelay.declare_migration(); ALTER TABLE customer DROP CONSTRAINT list_key;";
    private static final String CONVERT_VALUES =
            "UPDATE customer SET list_id = l.id FROM price_list l WHERE l.number = list_id;";
    private static final String ADD_KEY = "ALTER TABLE customer ADD FOREIGN KEY (list_id) REFERENCES price_list (id);";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private RelayProcess relay;
    private Database office;

    @BeforeEach
    void startCluster() {
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1), (2);
                CREATE TABLE account (id int PRIMARY KEY, parent_id int REFERENCES account);
                CREATE TABLE price_list (id int PRIMARY KEY, number int NOT NULL UNIQUE, label text);
                INSERT INTO price_list VALUES (2, 5, 'own'), (3, 2, 'foreign');
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch, name text,
                    list_id int CONSTRAINT list_key REFERENCES price_list (number));
                INSERT INTO customer VALUES (1, 1, 'Ada', 5), (2, 2, 'Ben', 2)""");
        fixture.installRules(RULES);
        relay = cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();
        office.execute("CREATE TABLE received_list (label text)");
        office.execute(
                "CREATE TRIGGER record_list AFTER INSERT ON price_list BEGIN INSERT INTO received_list VALUES (new.label); END");
    }

    @Test
    void keyToOtherParentColumnIsActiveAtOnce() {
        ActivationTest.suppressActivation(source);

        fixture.commitSql(DROP_KEY + CONVERT_VALUES + ADD_KEY);

        cluster.runHelperCommand("wait", "--timeout", "20s").requireSuccess();
        assertThat(office.queryRows("SELECT label FROM price_list")).containsExactly("own");
        assertThat(office.queryRows("SELECT label FROM received_list")).isEmpty();
    }

    @Test
    void droppedKeyBringsNoParentWhileItsRemovalIsPending() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        ActivationTest.suppressActivation(source);
        fixture.commitSql(DROP_KEY + "UPDATE customer SET name = 'Eve'");
        Polling.waitUntil(
                "deliveries continue",
                ClusterFixture.TIMEOUT,
                () -> office.queryRows("SELECT name FROM customer").contains("Eve"));

        fixture.commitSql(CONVERT_VALUES);
        assertWaitTimesOut("2s");
        awaitStatusText("deliveries wait for the switch");
        assertThat(office.queryRows("SELECT label FROM received_list")).isEmpty();
        relay.restart();
        assertWaitTimesOut("5s");
        fixture.commitSql(ADD_KEY);

        fixture.awaitExactSlices();
        assertThat(office.queryRows("SELECT label FROM received_list")).isEmpty();
    }

    @Test
    void onlyOfficesThatWouldGainParentWaitForDeclaration() {
        Database other = cluster.startOffice("2", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();
        source.execute("ALTER TABLE customer DROP CONSTRAINT list_key");
        awaitStatusText("slicerelay declare migration");

        source.execute("UPDATE customer SET name = 'Eve', list_id = 2");

        Polling.waitUntil(
                "deliveries to office 2 continue",
                ClusterFixture.TIMEOUT,
                () -> other.queryRows("SELECT name FROM customer").contains("Eve"));
        assertWaitTimesOut("2s");
        assertThat(office.queryRows("SELECT name FROM customer")).containsExactly("Ada");
        cluster.runHelperCommand("declare", "migration").requireSuccess();
        fixture.awaitExactSlices();
        assertThat(office.queryRows("SELECT label FROM received_list")).isEmpty();
    }

    @Test
    void droppedKeyBringsNoRenumberedParent() {
        ActivationTest.suppressActivation(source);

        source.execute(
                DROP_KEY + "DELETE FROM price_list; INSERT INTO price_list VALUES (2, 5, 'foreign'), (3, 2, 'own')");

        assertWaitTimesOut("5s");
        assertThat(office.queryRows("SELECT label FROM price_list")).containsExactly("own");
        source.execute("DROP FUNCTION skip_update CASCADE");
        fixture.awaitExactSlices();
    }

    @Test
    void restoreOfAllTablesAwaitsAcceptHistory() {
        fixture.allowWarning("dropped and created again");
        Path dumpFile = cluster.getDirectory().resolve("source.dump");
        runProgram("pg_dump", "--format=custom", "--table=public.*", "--file=" + dumpFile)
                .requireSuccess();
        fixture.commitSql("UPDATE price_list SET label = 'lost'");
        fixture.awaitExactSlices();

        runProgram("pg_restore", "--clean", "--single-transaction", dumpFile.toString())
                .requireSuccess();

        assertThat(cluster.runHelperCommand("wait", "--timeout", "5s").exitStatus())
                .isNotZero();
        assertThat(office.queryRows("SELECT label FROM price_list")).containsExactly("lost");
        cluster.runHelperCommand("accept-history").requireSuccess();
        Polling.waitUntil(
                "the office has the restored row",
                ClusterFixture.TIMEOUT,
                () -> office.queryRows("SELECT label FROM price_list").contains("own"));
    }

    @Test
    void resumeWaitsForWithdrawalOfRules() {
        cluster.runHelperCommand("pause", "--all").requireSuccess();
        fixture.installRules(RULES + "  - {table: price_list, all_offices: true}\n");
        Polling.waitUntil(
                "the rules are active",
                ClusterFixture.TIMEOUT,
                () -> source.queryRows("TABLE slicerelay.pending_definition").isEmpty());
        ActivationTest.suppressActivation(source);
        fixture.installRules(RULES);

        String output = cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.commitSql("UPDATE customer SET name = 'Eve'");
        assertWaitTimesOut("3s");
        awaitStatusText("1 of the resumed offices");
        source.execute("DROP FUNCTION skip_update CASCADE");

        fixture.awaitExactSlices();
        assertThat(office.queryRows("SELECT label FROM received_list")).isEmpty();
        assertThat(output).contains("once the pending change");
    }

    @Test
    void cleanRestoreRemovesNothingBeforeAcceptHistory() throws SQLException {
        fixture.allowWarning("a restore has begun|" + FaultWarnings.LOST_RELAY);
        Path dumpFile = cluster.getDirectory().resolve("source.dump");
        runProgram("pg_dump", "--format=custom", "--file=" + dumpFile).requireSuccess();
        fixture.commitSql("UPDATE price_list SET label = 'lost'");
        fixture.awaitExactSlices();

        CompletableFuture<CommandResult> restore;
        try (Connection _ = fixture.beginTransaction("LOCK TABLE account IN ACCESS SHARE MODE")) {
            restore = CompletableFuture.supplyAsync(() -> runProgram("pg_restore", "--clean", dumpFile.toString()));
            Polling.waitUntil(
                    "the restore has dropped list_key",
                    ClusterFixture.TIMEOUT,
                    () -> source.queryLong("SELECT count(*) FROM pg_constraint WHERE conname = 'list_key'") == 0);
            assertThat(cluster.runHelperCommand("wait", "--timeout", "5s").exitStatus())
                    .isNotZero();
            assertThat(cluster.runHelperCommand("status").stdout()).contains("a restore has begun");
            assertThat(office.queryRows("SELECT label FROM price_list")).containsExactly("lost");
            relay.stop();
        }
        restore.join().requireSuccess();

        cluster.runHelperCommand("accept-history").requireSuccess();
        relay.start();
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void killedRestoreWithoutMarkerRemovesNothing(boolean isConfirmed) throws SQLException {
        Path dumpFile = cluster.getDirectory().resolve("source.dump");
        runProgram("pg_dump", "--format=custom", "--schema=public", "--file=" + dumpFile)
                .requireSuccess();

        try (Connection _ = fixture.beginTransaction("LOCK TABLE account IN ACCESS SHARE MODE")) {
            CompletableFuture<CommandResult> restore =
                    CompletableFuture.supplyAsync(() -> runProgram("pg_restore", "--clean", dumpFile.toString()));
            Polling.waitUntil(
                    "status reports the restore",
                    ClusterFixture.TIMEOUT,
                    () -> cluster.runHelperCommand("status").stdout().contains("slicerelay declare migration"));
            source.execute(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pg_restore' AND datname = current_database()");
            assertThat(restore.join().exitStatus()).isNotZero();
        }
        assertThat(cluster.runHelperCommand("wait", "--timeout", "5s").exitStatus())
                .isNotZero();
        assertThat(office.queryRows("SELECT label FROM price_list")).containsExactly("own");

        if (isConfirmed) {
            cluster.runHelperCommand("declare", "migration").requireSuccess();
        } else {
            source.execute(
                    "ALTER TABLE customer ADD FOREIGN KEY (list_id) REFERENCES price_list (number), ADD FOREIGN KEY (branch_id) REFERENCES branch");
        }
        Polling.waitUntil(
                "deliveries continue",
                ClusterFixture.TIMEOUT,
                () -> cluster.runHelperCommand("wait").exitStatus() == 0);
        fixture.awaitExactSlices();
    }

    @Test
    void droppedKeyStaysPendingWhileItsScriptWaitsForLock() throws SQLException {
        CompletableFuture<Void> script;
        try (Connection _ = fixture.beginTransaction("LOCK TABLE account IN ACCESS SHARE MODE")) {
            script = CompletableFuture.runAsync(
                    () -> source.execute("ALTER TABLE account DROP CONSTRAINT account_parent_id_fkey"));
            awaitLockWaiter();
            fixture.commitSql(DROP_KEY);
            assertWaitTimesOut("6s");
            assertThat(office.queryRows("SELECT label FROM price_list")).containsExactly("own");
        }
        script.join();

        fixture.awaitExactSlices();
    }

    @Test
    void droppedKeyWaitsForNoOtherStatement() throws SQLException {
        CompletableFuture<Void> truncation;
        try (Connection _ = fixture.beginTransaction("LOCK TABLE account IN ACCESS SHARE MODE")) {
            truncation = CompletableFuture.runAsync(() -> source.execute("TRUNCATE account"));
            awaitLockWaiter();

            fixture.commitSql(DROP_KEY);

            fixture.awaitExactSlices();
        }
        truncation.join();
    }

    @Test
    void initEndsAbandonedRestore() {
        fixture.allowWarning("a restore has begun");
        source.execute("DROP POLICY restore_marker ON slicerelay.preparation; ALTER TABLE customer ADD note text");
        assertThat(cluster.runHelperCommand("status").stdout()).contains("a restore has begun", "slicerelay init");

        fixture.installRules(RULES);

        fixture.awaitExactSlices();
    }

    private void awaitLockWaiter() {
        Polling.waitUntil(
                "a statement waits for a lock",
                ClusterFixture.TIMEOUT,
                () -> source.queryLong(
                                "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE datname = current_database() AND NOT granted")
                        > 0);
    }

    private void awaitStatusText(String expected) {
        Polling.waitUntil(
                "status reports: " + expected,
                ClusterFixture.TIMEOUT,
                () -> cluster.runHelperCommand("status").stdout().contains(expected));
    }

    private void assertWaitTimesOut(String timeout) {
        assertThat(cluster.runHelperCommand("wait", "--office", "1", "--timeout", timeout)
                        .exitStatus())
                .isOne();
    }

    private CommandResult runProgram(String name, String... arguments) {
        return OptionalPrograms.runClientProgram(source, name, arguments);
    }
}
