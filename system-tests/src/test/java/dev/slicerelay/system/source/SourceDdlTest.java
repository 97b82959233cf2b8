package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An installation beside the source's publications, event triggers and restored triggers. */
class SourceDdlTest {
    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database owner = source.getOwnerAccess();
    private final Database superuser = source.getSuperuserAccess();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(owner);

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void initRefusesAndStatusReportsPublicationOfOwnTables() {
        superuser.execute("CREATE PUBLICATION warehouse FOR ALL TABLES");
        CommandResult refusal = source.runInit();
        assertThat(refusal.exitStatus()).isEqualTo(2);
        assertThat(refusal.stderr()).contains("warehouse", "FOR TABLES IN SCHEMA");
        assertNotInstalled();

        superuser.execute("DROP PUBLICATION warehouse; CREATE PUBLICATION warehouse FOR TABLES IN SCHEMA public");
        source.runInit().requireSuccess();
        superuser.execute("""
                CREATE PUBLICATION all_tables FOR ALL TABLES;
                CREATE PUBLICATION one_schema FOR TABLES IN SCHEMA slicerelay;
                CREATE PUBLICATION one_table FOR TABLE slicerelay.control_entry""");
        assertThat(readStatus())
                .contains("all_tables", "one_schema", "one_table")
                .doesNotContain("warehouse");
    }

    @Test
    void eventTriggerWithUnqualifiedTableSeesTriggerChangesButNoRotation() {
        createEventTrigger();
        source.runInit().requireSuccess();
        cluster.startRelay("--journal-retention", "4s");
        String triggerName = listCustomerTriggers().getFirst();
        owner.execute("DROP TRIGGER " + triggerName + " ON customer; DELETE FROM ddl_log");
        Polling.waitUntil(
                "the trigger is restored",
                ClusterFixture.TIMEOUT,
                () -> !listCustomerTriggers().isEmpty());

        for (int round = 0; round < 2; round++) {
            owner.execute("UPDATE customer SET name = name || '.'");
            Polling.waitUntil(
                    "the journal is reclaimed",
                    ClusterFixture.TIMEOUT,
                    () -> owner.queryRows("TABLE slicerelay.journal").isEmpty());
        }

        assertThat(owner.queryRows("TABLE ddl_log")).containsExactlyInAnyOrder("CREATE TRIGGER", "ALTER TABLE");
        cluster.getRelays().getFirst().stop();
        owner.execute("ALTER TABLE ddl_log ADD CONSTRAINT keeps_schemas CHECK (tag <> 'DROP SCHEMA')");
        assertThat(OwnedSource.runCommand(owner, "uninstall").stderr()).contains("keeps_schemas");
        owner.execute("ALTER TABLE ddl_log DROP CONSTRAINT keeps_schemas");
        OwnedSource.runCommand(owner, "uninstall").requireSuccess();
        assertNotInstalled();
    }

    @Test
    void planAndVerifyWorkUnderEventTriggerWithUnqualifiedTable() {
        // The cycle makes both commands index a temporary table.
        owner.execute("ALTER TABLE customer ADD referrer_id integer REFERENCES customer");
        createEventTrigger();
        fixture.installRules(OwnedSource.RULES);
        OwnedSource.runWithRules(owner, "plan").requireSuccess();

        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        OwnedSource.runCommand(owner, "verify").requireSuccess();
    }

    @Test
    void statusReportsOverdueRotation() {
        fixture.allowWarning("Journal maintenance failed");
        source.runInit().requireSuccess();
        owner.execute("""
                UPDATE slicerelay.journal_state SET rotated_at = now() - interval '1 hour';
                ALTER TABLE slicerelay.journal_state ADD CONSTRAINT never_rotates CHECK (active_segment = 0);
                UPDATE customer SET name = 'after an idle hour'""");
        assertThat(readStatus()).doesNotContain("overdue");

        cluster.startRelay("--journal-retention", "4s");
        Polling.waitUntil(
                "status reports the rotation",
                ClusterFixture.TIMEOUT,
                () -> readStatus().contains("overdue"));

        owner.execute("ALTER TABLE slicerelay.journal_state DROP CONSTRAINT never_rotates");
        Polling.waitUntil(
                "the journal rotates",
                ClusterFixture.TIMEOUT,
                () -> !readStatus().contains("overdue"));
    }

    @Test
    void restoredTableKeepsOneCaptureTrigger() {
        source.runInit().requireSuccess();
        restoreTrigger("slicerelay_capture_1");
        fixture.installRules(OwnedSource.RULES);
        assertThat(listCustomerTriggers()).containsExactly("slicerelay_capture_1");

        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        restoreTrigger("slicerelay_capture_2");
        owner.execute("UPDATE customer SET branch_id = 3 - branch_id");

        Polling.waitUntil(
                "one trigger remains",
                ClusterFixture.TIMEOUT,
                () -> listCustomerTriggers().equals(List.of("slicerelay_capture_2")));
        owner.execute("UPDATE customer SET name = 'changed'");
        fixture.awaitExactSlices();
    }

    private void createEventTrigger() {
        owner.execute("CREATE TABLE ddl_log (tag text)");
        superuser.execute("""
                CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (tg_tag); END';
                CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()""");
    }

    /** Runs the statements that a dump has for the trigger {@code name}. */
    private void restoreTrigger(String name) {
        owner.execute("CREATE TRIGGER " + name
                + " AFTER INSERT OR DELETE OR UPDATE ON customer FOR EACH ROW EXECUTE FUNCTION slicerelay.capture_1()");
        owner.execute("ALTER TABLE customer ENABLE ALWAYS TRIGGER " + name);
    }

    private List<String> listCustomerTriggers() {
        return owner.queryRows("SELECT tgname FROM pg_trigger WHERE tgrelid = 'customer'::regclass");
    }

    private String readStatus() {
        return OwnedSource.runCommand(owner, "status").requireSuccess();
    }

    private void assertNotInstalled() {
        assertThat(owner.queryRows("SELECT nspname FROM pg_namespace")).doesNotContain("slicerelay");
        assertThat(listCustomerTriggers()).isEmpty();
    }
}
