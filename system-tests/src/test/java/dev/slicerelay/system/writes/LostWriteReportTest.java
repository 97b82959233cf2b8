package dev.slicerelay.system.writes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LostWriteReportTest {
    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database source = server.createDatabase("source");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source);

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void dryRunListsLostWritesApartFromOtherLostRows() {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.allowWarning("accept-history");
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE sale (id text PRIMARY KEY, branch_id int);
                INSERT INTO branch VALUES (1), (2)""");
        fixture.installRules("""
                offices: branch
                rules: [{table: sale, office_column: branch_id}]
                writes: [{table: sale, insert: true}]
                """);
        cluster.startRelay();
        List<Database> tills = List.of(
                cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase(),
                cluster.startOffice("2", DatabaseKind.POSTGRESQL).getDatabase());
        fixture.awaitExactSlices();
        applySales(tills, "kept");
        Path backup = server.getDataDirectory().resolveSibling("backup");
        server.stop();
        FileTrees.copyTree(server.getDataDirectory(), backup);
        server.restart();
        source.execute("INSERT INTO sale VALUES ('head office 1', 1), ('head office 2', 2)");
        applySales(tills, "lost");
        server.crash();
        FileTrees.copyTree(backup, server.getDataDirectory());
        server.restart();
        Polling.waitUntil(
                "both offices have another history",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("status")
                                .at("/summary/officeCounts/foreign_history")
                                .asInt()
                        == 2);

        JsonNode offices = fixture.readJson("accept-history", "--dry-run").path("offices");

        assertThat(offices).hasSize(2).allSatisfy(office -> {
            String id = office.path("office").asText();
            assertThat(office.path("rows").findValuesAsText("key")).containsExactly("head office " + id);
            assertThat(office.path("resentWrites").findValuesAsText("writeId")).containsExactly("lost");
            assertThat(office.path("resentRows").findValuesAsText("key")).containsExactly("lost " + id);
        });
    }

    private static void applySales(List<Database> tills, String writeId) {
        for (int index = 0; index < tills.size(); index++) {
            Database till = tills.get(index);
            till.execute("INSERT INTO slicerelay_outbox (write_id, operations) VALUES ('" + writeId
                    + "', '[{\"insert\": \"sale\", \"values\": {\"id\": \"" + writeId + " " + (index + 1) + "\"}}]')");
            Polling.waitUntil(
                    "the write is applied",
                    ClusterFixture.TIMEOUT,
                    () -> till.queryLong("SELECT count(*) FROM slicerelay_outbox WHERE state <> 'applied'") == 0);
        }
    }
}
