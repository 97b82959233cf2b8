package dev.slicerelay.system.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RegionSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An edge follows a restored source, and its offices wait for the operator as they do at a central relay. */
final class EdgeHistoryTest {
    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database source = server.createDatabase("source");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source);

    private final EdgeFixture edges = new EdgeFixture(fixture);

    @Test
    void officeKeepsTheLostHistoryUntilTheNewOneIsAccepted() {
        fixture.allowWarning(String.join(
                "|", FaultWarnings.LOST_DATABASE, FaultWarnings.LOST_RELAY, "accept-history|Cannot follow relay"));
        EdgeProcess regionEdge = edges.startEdge(RegionSchema.NORTH);
        EdgeProcess storeEdge = edges.cluster.startOfficeEdge("1", List.of(regionEdge.getAddress()));
        OfficeProcess office = edges.startOffice("1", storeEdge.getAddress());
        fixture.awaitExactSlices();
        Path backup = server.getDataDirectory().resolveSibling("backup");
        server.stop();
        FileTrees.copyTree(server.getDataDirectory(), backup);
        server.restart();
        source.execute("UPDATE customer SET name = 'old history' WHERE id = 1");
        fixture.awaitExactSlices();

        server.crash();
        FileTrees.copyTree(backup, server.getDataDirectory());
        server.restart();
        source.execute("UPDATE customer SET name = 'new history' WHERE id = 2");
        EdgeFixture.awaitLog(office, "FOREIGN_HISTORY");
        assertThat(readNames(office)).containsExactly("old history", "Ben", "Gus");

        edges.runCommand("accept-history");
        fixture.awaitExactSlices();
        assertThat(readNames(office)).containsExactly("Ada", "new history", "Gus");
    }

    private static List<String> readNames(OfficeProcess office) {
        return office.getDatabase().queryRows("SELECT name FROM customer ORDER BY id");
    }
}
