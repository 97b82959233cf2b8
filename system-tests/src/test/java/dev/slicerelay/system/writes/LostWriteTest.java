package dev.slicerelay.system.writes;

import static dev.slicerelay.system.writes.Tills.awaitDecisions;
import static dev.slicerelay.system.writes.Tills.awaitOutcomes;
import static dev.slicerelay.system.writes.Tills.formatSale;
import static dev.slicerelay.system.writes.Tills.insertSale;
import static dev.slicerelay.system.writes.Tills.insertWrite;
import static dev.slicerelay.system.writes.Tills.listSales;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The source is restored from a backup that lacks applied writes. */
class LostWriteTest {
    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database source = server.createDatabase("source");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source);

    private final LocalCluster cluster = fixture.getCluster();

    @ParameterizedTest
    @EnumSource
    void officesSendTheLostWritesAgainBeforeNewOnes(DatabaseKind kind) {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.allowWarning("accept-history|Cannot send the office's writes");
        Tills.installShop(fixture);
        cluster.startRelay();
        Database local = cluster.startOffice("1", kind).getDatabase();
        fixture.awaitExactSlices();
        List<String> expected = new ArrayList<>(List.of("kept"));
        insertSale(local, "kept");
        awaitDecisions(local);
        Path backup = server.getDataDirectory().resolveSibling("backup");
        server.stop();
        FileTrees.copyTree(server.getDataDirectory(), backup);
        server.restart();

        insertWrite(local, "edited", formatSale(1, "to edit"));
        insertWrite(
                local,
                "edit",
                "[{'update': 'sale', 'key': {'id': {'write_id': 'edited', 'from': 0, 'column': 'id'}}, 'set': {'note': 'edited'}}]");
        expected.add("edited");
        for (int index = 0; index < 100; index++) {
            expected.add("lost " + index);
            insertSale(local, expected.getLast());
        }
        awaitDecisions(local);
        Polling.waitUntil(
                "settled receipts have left the slice",
                ClusterFixture.TIMEOUT,
                () -> local.queryLong("SELECT count(*) FROM _slicerelay_receipt") < 100);
        server.crash();
        FileTrees.copyTree(backup, server.getDataDirectory());
        server.restart();
        source.execute("INSERT INTO sale (customer_id, note) SELECT 4, 'head office' FROM generate_series(1, 5)");
        expected.add("new");
        insertSale(local, "new");
        Polling.waitUntil(
                "status names accept-history",
                ClusterFixture.TIMEOUT,
                () -> cluster.runHelperCommand("status").stdout().contains("accept-history"));
        cluster.runCommand("accept-history").requireSuccess();

        assertThat(awaitOutcomes(local)).hasSize(104).allMatch(outcome -> outcome.endsWith(" applied"));
        fixture.awaitExactSlices();
        assertThat(listSales(source)).isEqualTo(expected);
        assertThat(local.queryLong("SELECT quantity FROM stock_merged"))
                .isEqualTo(Tills.INITIAL_QUANTITY - expected.size());
    }
}
