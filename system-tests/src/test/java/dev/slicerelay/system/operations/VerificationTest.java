package dev.slicerelay.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Polling;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code verify} finds the differences that nothing else has noticed. */
class VerificationTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void findsAndRepairsDifferencesAtOfficeAndRelay() {
        fixture.allowWarning("differs from (its slice|the source)");
        ShopSchema.install(fixture);
        fixture.getCluster().startRelay();
        Database office =
                fixture.getCluster().startOffice("1", DatabaseKind.POSTGRESQL).getDatabase();
        fixture.awaitExactSlices();

        // The setting suppresses the notification that would start an audit.
        office.execute("SET slicerelay.applying = on; UPDATE customer SET name = 'edited' WHERE id = 1");
        assertOutput(1, "customer +1 +changed +office", "verify");
        Polling.waitUntil(
                "the office is repaired",
                ClusterFixture.TIMEOUT,
                () -> office.queryLong("SELECT count(*) FROM customer WHERE name = 'edited'") == 0);

        office.execute("SET slicerelay.applying = on; UPDATE customer SET name = 'edited' WHERE id = 2");
        assertOutput(0, "repaired 1 difference", "verify", "--repair");
        fixture.awaitExactSlices();

        fixture.commitSql("UPDATE customer SET name = 'unrecorded' WHERE id = 7;"
                + IntStream.range(0, 4)
                        .mapToObj(segment -> "ALTER TABLE slicerelay.journal_" + segment + " DISABLE TRIGGER USER;"
                                + " DELETE FROM slicerelay.journal_" + segment + " WHERE xid IS NOT NULL")
                        .collect(Collectors.joining(";")));
        assertOutput(1, "customer +7 +changed +relay", "verify");
        Polling.waitUntil(
                "the rebuilt relay has repaired the office",
                ClusterFixture.TIMEOUT,
                () -> office.queryLong("SELECT count(*) FROM customer WHERE name = 'unrecorded'") == 1);
    }

    @Test
    void failsIfALocalTriggerUndoesTheRepair() {
        fixture.allowWarning("differs from its slice");
        ShopSchema.install(fixture);
        fixture.getCluster().startRelay();
        Database office =
                fixture.getCluster().startOffice("1", DatabaseKind.POSTGRESQL).getDatabase();
        fixture.awaitExactSlices();
        // The repair of either customer changes the other. The function disables triggers, so the office cannot discard
        // its write.
        office.execute("""
    SET slicerelay.applying = on; UPDATE customer SET name = 'edited' WHERE id = 1;
    CREATE FUNCTION edit_other() RETURNS trigger LANGUAGE plpgsql SET session_replication_role = replica
        AS $$ BEGIN UPDATE public.customer SET name = 'edited' WHERE id = 3 - NEW.id; RETURN NULL; END $$;
    CREATE TRIGGER edit AFTER UPDATE ON customer FOR EACH ROW WHEN (NEW.name <> 'edited') EXECUTE FUNCTION edit_other()""");

        assertOutput(1, "differs again after the repair", "verify", "--repair");
    }

    private void assertOutput(int expectedExitCode, String expectedPattern, String... arguments) {
        CommandResult result = fixture.getCluster().runCommand(arguments);
        assertThat(result.stdout()).containsPattern(expectedPattern);
        assertThat(result.exitStatus()).isEqualTo(expectedExitCode);
    }
}
