package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rows enter and leave a time window without any write at the source. */
class TimeWindowTest {
    private static final String RULES = """
            offices: branch
            rules:
              - {table: offer, all_offices: true, where: "starts_at <= now() AND ends_at > now() - interval '1 day'"}
              - {table: offer_line, child_of: offer}
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void windowMovesOnAnIdleSourceForDarkOfficesAndAcrossRestarts() {
        fixture.getSource().execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE product (id int PRIMARY KEY);
                CREATE TABLE offer (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz);
                CREATE TABLE offer_line (id int PRIMARY KEY, offer_id int REFERENCES offer, product_id int REFERENCES product);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO product VALUES (1), (2), (3);
                INSERT INTO offer VALUES (1, now(), 'infinity'), (2, NULL, 'infinity'), (3, NULL, 'infinity');
                INSERT INTO offer_line SELECT id, id, id FROM offer""");
        fixture.installRules(RULES.replace("now()", "current_date").replace("<=", ">"));
        RelayProcess relay = cluster.startRelay();
        OfficeProcess live = cluster.startOffice("1", DatabaseKind.POSTGRESQL);
        OfficeProcess offline = cluster.startOffice("2", DatabaseKind.SQLITE);
        cluster.waitForOffices(List.of(live, offline));
        fixture.installRules(RULES);
        fixture.awaitExactSlices();
        offline.kill();

        scheduleSuccessor(1);
        awaitProduct(live, "2");
        assertThat(cluster.runCommand("explain", "--office", "1", "--table", "offer", "--key", "1")
                        .stdout())
                .contains("does not satisfy \"starts_at\" <= now()");

        scheduleSuccessor(2);
        cluster.waitForOffices(List.of(live));
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        relay.stop();
        relay.start();
        awaitProduct(live, "3");
        offline.start();
        fixture.awaitExactSlices();
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void clockHorizonWritesNoStateOfAnUnaffectedOffice() {
        Database source = fixture.getSource();
        source.execute(
                "CREATE TABLE branch (id int PRIMARY KEY, opened_at timestamptz); INSERT INTO branch VALUES (1, now())");
        fixture.installRules(
                "{offices: branch, rules: [{table: branch, all_offices: true, where: opened_at <= now()}]}");
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        // Routine progress is written within a second.
        Polling.waitUntil(
                "a horizon has gone unreported for 5 s", ClusterFixture.TIMEOUT, () -> source.queryLong("""
                SELECT count(*) FROM slicerelay.horizon, slicerelay.office_state
                WHERE number > (report::json #>> '{current,horizon}')::bigint AND created_at < now() - interval '5 s'""") > 0);

        JsonNode status = fixture.readJson("status").path("offices").path(0);
        assertThat(status.path("state").asText()).isEqualTo("live");
        assertThat(status.path("lagMillis").asLong(-1)).isZero();
        fixture.awaitExactSlices();
    }

    /** Makes the next offer replace {@code offerId} in three seconds. */
    private void scheduleSuccessor(int offerId) {
        fixture.commitSql("UPDATE offer SET ends_at = now() - interval '23:59:57' WHERE id = " + offerId
                + "; UPDATE offer SET starts_at = now() + interval '3 s' WHERE id = " + (offerId + 1));
    }

    /** Unlike {@code wait}, this appends no horizon. */
    private static void awaitProduct(OfficeProcess office, String productId) {
        Polling.waitUntil(
                "the office has only product " + productId,
                ClusterFixture.TIMEOUT,
                () -> office.getDatabase().queryRows("SELECT id FROM product").equals(List.of(productId)));
    }
}
