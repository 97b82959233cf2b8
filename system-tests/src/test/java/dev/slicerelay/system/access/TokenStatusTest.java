package dev.slicerelay.system.access;

import static dev.slicerelay.system.RestoreFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.system.RestoreFixture.BackupKind;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What commands report of an office whose token is suspended, or is known only to relays. */
class TokenStatusTest {
    @RegisterExtension
    final RestoreFixture fixture = new RestoreFixture();

    private final ClusterFixture base = fixture.getBase();
    private final LocalCluster cluster = base.getCluster();
    private final Database source = base.getSource();

    @Test
    void suspendedOfficeIsReportedUntilItsIdHasAnotherToken() {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        cluster.startOffice("2", DatabaseKind.SQLITE);
        base.awaitExactSlices();

        // As if the branch had returned after two days.
        source.execute("""
                SELECT slicerelay.append_control_entries(jsonb_agg(jsonb_build_object('key', key, 'kind', kind, 'version', 0, 'officeId', office_id,
                    'durable', false, 'value', value || jsonb_build_object('identity', 'later', 'closedIdentities', jsonb_build_array(value -> 'identity')))))
                FROM slicerelay.control_entry WHERE key = 'office/1'""");

        assertThat(readOffice("1").path("state").asText()).isEqualTo("suspended");
        awaitOffice(
                "1",
                "is connected and empty",
                office -> office.path("connected").asBoolean()
                        && office.path("rowCount").asLong() == 0);
        assertThat(base.readJson("ledger", "--office", "1").path("rowCount").asText())
                .isEqualTo("0");
        assertThat(base.readJson("explain", "--office", "1", "--table", "customer", "--key", "1")
                        .path("state")
                        .asText())
                .isEqualTo("undelivered");
        assertThat(base.readJson("wait", "--timeout", "2s").path("pending"))
                .map(JsonNode::asText)
                .contains("1");

        cluster.runHelperCommand("token", "create", "--office", "1").requireSuccess();
        awaitOffice(
                "1", "is disconnected", office -> office.path("state").asText().equals("disconnected"));
    }

    @Test
    void officeWhoseTokenWasLostIsNotRevoked() {
        base.allowWarning(FaultWarnings.FOREIGN_HISTORY);
        fixture.startCluster(DatabaseKind.SQLITE, RULES).stop();
        fixture.createBackup(BackupKind.PHYSICAL);
        source.execute("INSERT INTO branch VALUES (3); INSERT INTO customer VALUES (9, 3, 'lost')");
        OfficeProcess lost = cluster.startOffice("3", DatabaseKind.SQLITE);
        base.awaitExactSlices();
        fixture.restoreBackup(BackupKind.PHYSICAL);
        fixture.startRelay();
        awaitOffice(
                "3",
                "has a foreign history",
                office -> office.path("state").asText().equals("foreign_history"));

        assertThat(cluster.runHelperCommand("status").stdout()).contains("lacks changes that 1 of the offices");

        lost.stop();
        cluster.runHelperCommand("token", "revoke", "--office", "3").requireSuccess();
        assertThat(readOffice("3").path("state").asText()).isEqualTo("revoked");
    }

    private JsonNode readOffice(String officeId) {
        JsonNode offices = base.readJson("status").path("offices");
        return offices.path(offices.findValuesAsText("office").indexOf(officeId));
    }

    private void awaitOffice(String officeId, String description, Predicate<JsonNode> condition) {
        Polling.waitUntil(
                "office " + officeId + " " + description,
                ClusterFixture.TIMEOUT,
                () -> condition.test(readOffice(officeId)));
    }
}
