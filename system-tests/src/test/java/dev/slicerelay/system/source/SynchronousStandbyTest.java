package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A source whose synchronous standby is down. */
class SynchronousStandbyTest {
    private static final int CONNECTIONS_PER_RELAY = 7;
    private static final int TIMEOUT_COUNT = 5;
    private static final String OWN_BACKENDS = "SELECT pid FROM pg_stat_activity WHERE application_name = 'slicerelay'";
    private static final String LOCAL_WRITE = """
            SET synchronous_commit = local; SET lock_timeout = '20s';
            BEGIN; LOCK branch, customer IN ACCESS EXCLUSIVE MODE; UPDATE customer SET name = name || '.'; COMMIT""";

    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final OwnedSource source = OwnedSource.create(server);
    private final Database owner = source.getOwnerAccess();
    private final Database shortTimeoutAccess = new Database(owner.jdbcUrl() + "&socketTimeout=2");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(owner);

    @Test
    void initWaitsWithNoLockOnCapturedTables() {
        fixture.installRules("{offices: branch, rules: [{table: branch, all_offices: true}]}");
        setStandbyNames("absent");
        CompletableFuture<Void> init = CompletableFuture.runAsync(
                () -> fixture.installRules(
                        "{offices: branch, rules: [{table: branch, all_offices: true}, {table: customer, all_offices: true}]}"));
        awaitWaitingCommit();

        owner.execute(LOCAL_WRITE);

        setStandbyNames("");
        init.join();
        assertThat(owner.queryRows("SELECT new_row FROM slicerelay.journal"))
                .containsExactlyInAnyOrder("(1,1,Ada.)", "(2,2,Ben.)");
    }

    @Test
    void relayStaysWithinConnectionLimitAndCommandsNameTheCause() {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.installRules(OwnedSource.RULES);
        fixture.getCluster().startRelay(shortTimeoutAccess, "--journal-retention", "8s");
        fixture.getCluster().startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        setStandbyNames("absent");
        owner.execute(LOCAL_WRITE);
        awaitWaitingCommit();

        Set<String> blockedPids = new HashSet<>();
        Polling.waitUntil("the relay has timed out repeatedly", ClusterFixture.TIMEOUT, () -> {
            assertThat(owner.queryRows(OWN_BACKENDS)).hasSizeLessThanOrEqualTo(CONNECTIONS_PER_RELAY);
            blockedPids.addAll(owner.queryRows(
                    OWN_BACKENDS + " AND wait_event_type = 'Lock' AND query LIKE '%Appends a horizon%'"));
            return blockedPids.size() >= TIMEOUT_COUNT;
        });
        owner.execute(LOCAL_WRITE);
        assertThat(OwnedSource.runCommand(owner, "status").requireSuccess()).contains("synchronous standby", "absent");
        assertThat(OwnedSource.runCommand(shortTimeoutAccess, "token", "create", "--office", "2")
                        .stderr())
                .contains("synchronous standby");
        assertThat(fixture.getCluster().getOffices().getFirst().getDatabase().queryRows("SELECT name FROM customer"))
                .containsExactly("Ada");

        setStandbyNames("");
        fixture.awaitExactSlices();
    }

    private void awaitWaitingCommit() {
        Polling.waitUntil(
                "a commit waits for the standby",
                ClusterFixture.TIMEOUT,
                () -> !owner.queryRows(OWN_BACKENDS + " AND wait_event = 'SyncRep'")
                        .isEmpty());
    }

    private void setStandbyNames(String names) {
        Database superuser = source.getSuperuserAccess();
        superuser.execute("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
        superuser.execute("SELECT pg_reload_conf()");
        Polling.waitUntil(
                "the setting is loaded",
                ClusterFixture.TIMEOUT,
                () -> superuser.queryRows("SHOW synchronous_standby_names").contains(names));
        // The checkpointer publishes the setting to committing backends.
        superuser.execute("CHECKPOINT");
    }
}
