package dev.slicerelay.system.access;

import static dev.slicerelay.system.OwnedSource.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReadOnlyRoleTest {
    private static final String RULES = """
            offices: {table: branch, region_column: region_id}
            rules: [{table: customer, office_column: branch_id}]
            writes: [{table: customer, insert: true}]
            """;

    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database owner = source.getOwnerAccess();
    private final Database helpdesk = source.createRole("helpdesk", "");
    private final String role = source.getRoleName("helpdesk");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(owner);

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void roleFollowsAMoveAndReadsNoRow() {
        fixture.allowWarning("parked|rejected");
        owner.execute("ALTER TABLE branch ADD region_id integer DEFAULT 2");
        fixture.installRules(RULES);
        runCommand(owner, "grant", "--read-only", role).requireSuccess();
        String relay = cluster.startRelay().getAddress();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        OfficeProcess till = cluster.startDevice(
                "2",
                "till",
                List.of(cluster.startRegionEdge("2", List.of(relay)).getAddress()));
        fixture.awaitExactSlices();

        office.getDatabase()
                .execute(
                        "CREATE TRIGGER refuse BEFORE INSERT ON customer WHEN NEW.id = 3 BEGIN SELECT RAISE(ABORT, 'secret'); END");
        office.getDatabase().execute("""
                INSERT INTO slicerelay_outbox (operations) VALUES ('[{"insert": "customer", "values": {"id": 2, "name": "secret"}}]')""");
        owner.execute(
                "INSERT INTO customer SELECT id, CASE id WHEN 3 THEN 1 ELSE 2 END, 'secret' FROM generate_series(3, 2003) id");
        runCommand(helpdesk, "wait", "--all", "--timeout", "2m").requireSuccess();
        assertThat(till.getDatabase().queryLong("SELECT count(*) FROM customer"))
                .isEqualTo(2001);
        runCommand(helpdesk, "wait", "--office", "2", "--device", "till").requireSuccess();
        await().atMost(ClusterFixture.TIMEOUT).untilAsserted(() -> {
            assertThat(runCommand(helpdesk, "status").requireSuccess())
                    .contains("1 parked", "1 rejected write", "region 2");
            assertThat(runCommand(helpdesk, "moves").requireSuccess()).contains("complete after", "2/till");
        });
        assertThat(runCommand(helpdesk, "status", "--office", "99").exitStatus())
                .isEqualTo(2);

        assertSlowPathIsHidden();

        office.stop();
        owner.execute("INSERT INTO customer VALUES (5000, 1)");
        assertThat(runCommand(helpdesk, "wait", "--all", "--timeout", "1s").exitStatus())
                .isEqualTo(1);
        assertNothingElseIsReadable();
    }

    /** The cause of a slow path can include an error message of SQLite, which quotes values. */
    private void assertSlowPathIsHidden() {
        await().atMost(ClusterFixture.TIMEOUT).untilAsserted(() -> {
            owner.execute("""
                    UPDATE slicerelay.large_delivery SET report = replace(report, '"slowPath":""', '"slowPath":"bad JSON path: secret"')""");
            assertThat(runCommand(owner, "moves").requireSuccess()).contains("bad JSON path: secret");
        });
        assertThat(runCommand(helpdesk, "moves").requireSuccess())
                .contains("slow path (hidden")
                .doesNotContain("secret");
        assertThat(helpdesk.queryRows("SELECT report FROM slicerelay_monitor.read_deliveries(0, 1000000)"))
                .isNotEmpty()
                .noneMatch(report -> report.contains("secret"));
    }

    private void assertNothingElseIsReadable() {
        for (List<String> command : List.of(
                List.of("verify"),
                List.of("parked", "list"),
                List.of("writes", "list"),
                List.of("token", "list"),
                List.of("console-password"),
                List.of("rules", "show"),
                List.of("pause", "--all"),
                List.of("uninstall"),
                List.of("grant", "--read-only", role))) {
            assertRefused(runCommand(helpdesk, command.toArray(String[]::new)), "connect as that role");
        }
        assertThatThrownBy(() -> helpdesk.execute("TABLE slicerelay.office_state"))
                .hasStackTraceContaining("permission denied");
        List<String> secrets = owner.queryRows(
                "SELECT value ->> 'hash' FROM slicerelay.control_entry WHERE kind = 'token' UNION SELECT 'secret'");
        assertThat(secrets).hasSizeGreaterThan(3);
        for (String function : helpdesk.queryRows(
                "SELECT oid::regproc FROM pg_proc WHERE pronamespace = 'slicerelay_monitor'::regnamespace AND pronargs = 0")) {
            assertThat(String.join("\n", helpdesk.queryRows("SELECT result::text FROM " + function + "() result")))
                    .doesNotContain(secrets);
        }
    }

    @Test
    void sourceHidesMessagesAndReportsBlockedCapture() {
        fixture.installRules(OwnedSource.RULES);
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        office.stop();
        cluster.getRelays().getFirst().stop();
        runCommand(owner, "grant", "--read-only", role).requireSuccess();
        owner.execute("""
                UPDATE slicerelay.office_state SET report = replace(replace(report, '"error":""', '"error":"a \\"secret\\\\\\" \\u0000secret"'),
                    '"warnings":[]', '"warnings":[{"kind":"numeric_blob","text":"secret"}]');
                UPDATE slicerelay.relay_state SET report = regexp_replace(report, '"detail":"[^"]*"', '"detail":"secret"');
                ALTER TABLE customer DROP branch_id""");

        assertThat(runCommand(owner, "status", "--json").requireSuccess()).contains("secret");
        assertThat(runCommand(helpdesk, "status", "--json").requireSuccess())
                .contains("\"error\":\"(hidden", "numeric_blob (hidden", "\"blocked\":true")
                .doesNotContain("secret");
        assertThat(helpdesk.queryRows("SELECT report FROM slicerelay_monitor.read_relays()")
                        .getFirst())
                .doesNotContain("secret");
    }

    @Test
    void accessLastsThroughInitUntilItIsRevoked() {
        Database reader = source.createRole("reader", "IN ROLE pg_read_all_data");
        owner.execute("ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO " + source.getRoleName("reader"));
        source.runInit().requireSuccess();
        assertRefused(runCommand(helpdesk, "status"), "connect as that role");
        assertRefused(runCommand(owner, "grant", "--read-only", "nobody"), "does not exist");
        assertRefused(
                runCommand(owner, "grant", "--read-only", source.name()), "privileges of the installation's owner");
        assertRefused(runCommand(owner, "grant", "--read-only", role, "--revoke"), "is not a read-only role");

        runCommand(source.getSuperuserAccess(), "grant", "--read-only", role).requireSuccess();
        source.runInit().requireSuccess();
        runCommand(source.createRole("member", "IN ROLE " + role), "status").requireSuccess();
        assertThatThrownBy(() -> reader.execute("SELECT slicerelay_monitor.read_relays()"))
                .hasStackTraceContaining("permission denied");

        runCommand(owner, "grant", "--read-only", role, "--revoke").requireSuccess();
        assertRefused(runCommand(helpdesk, "status"), "connect as that role");
        runCommand(owner, "grant", "--read-only", role).requireSuccess();
        runCommand(owner, "uninstall").requireSuccess();
        assertThat(owner.queryRows("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'slicerelay%'"))
                .isEmpty();
    }

    private static void assertRefused(CommandResult result, String message) {
        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.stderr()).contains(message);
    }
}
