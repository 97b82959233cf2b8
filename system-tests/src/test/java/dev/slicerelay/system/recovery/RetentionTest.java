package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.ShopSchema.readIds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.JournalProbe;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Absent nodes pin nothing at the source, and skip nothing when they return. */
class RetentionTest {
    private static final String[] SHORT_RETENTION = {"--journal-retention", "4s", "--log-retention", "2s"};
    private static final String STEADY_WRITE = "UPDATE price SET amount = amount + 1";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void offlineOfficeAndPausedRelayOutlastTheJournal() {
        ShopSchema.install(fixture);
        RelayProcess running = cluster.startRelay(SHORT_RETENTION);
        OfficeProcess offlineOffice = fixture.startObservedOffice("2", DatabaseKind.SQLITE);
        RelayProcess paused = cluster.startRelay(SHORT_RETENTION);
        OfficeProcess liveOffice = fixture.observeOffice(cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(paused.getAddress())));
        fixture.awaitExactSlices();

        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        offlineOffice.kill();
        paused.pause();
        fixture.commitSql("UPDATE customer SET branch_id = 3 - branch_id, name = 'moved' WHERE id IN (3, 7)");
        Polling.waitUntil("the journal has dropped the move", ClusterFixture.TIMEOUT, () -> {
            JournalProbe.awaitTruncation(fixture, STEADY_WRITE);
            return fixture.getSource().queryLong("SELECT count(*) FROM slicerelay.journal WHERE new_row LIKE '%moved%'")
                    == 0;
        });
        paused.resume();
        offlineOffice.start();
        fixture.awaitExactSlices();
        assertThat(readIds(liveOffice, "sale")).containsExactly(31);
        assertThat(readIds(offlineOffice, "sale")).containsExactly(71, 72);

        running.kill();
        paused.kill();
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 20_000));
        JsonNode status = fixture.readJson("status");
        assertThat(status.findPath("journalBytes").asLong()).as("%s", status).isGreaterThan(1_000_000);
        assertThat(status.findPath("journalAgeMillis").asDouble())
                .as("%s", status)
                .isPositive();
    }
}
