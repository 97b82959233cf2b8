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
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An office's file is restored, copied or replaced. */
class RestoredOutboxTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private OfficeProcess office;
    private Database local;

    @BeforeEach
    void loadOffice() {
        Tills.installShop(fixture);
        cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE);
        local = office.getDatabase();
        fixture.awaitExactSlices();
    }

    @Test
    void aRestoredFileRepeatsNoWriteAndLosesNoNewOne() {
        office.stop();
        List<String> expected = new ArrayList<>();
        // More than the receipts that the source keeps in the slice.
        for (int index = 0; index < 100; index++) {
            expected.add("in backup " + index);
            insertSale(local, expected.getLast());
        }
        Database backup = copyDatabase("backup.db");
        insertSale(local, "after backup");
        office.start();
        awaitDecisions(local);
        Polling.waitUntil(
                "settled receipts have left the slice",
                ClusterFixture.TIMEOUT,
                () -> local.queryLong("SELECT count(*) FROM _slicerelay_receipt") < 100);
        assertThat(local.queryRows("SELECT DISTINCT state FROM slicerelay_outbox"))
                .containsExactly("applied");
        office.stop();

        insertSale(backup, "after restore");
        cluster.startOffice("1", backup, cluster.getRelayAddresses());
        assertThat(awaitOutcomes(backup)).hasSize(101).allMatch(outcome -> outcome.endsWith(" applied"));
        expected.addAll(List.of("after backup", "after restore"));
        assertThat(listSales(source)).isEqualTo(expected);
        assertThat(backup.queryLong("SELECT quantity FROM stock_merged")).isEqualTo(Tills.INITIAL_QUANTITY - 102);
    }

    @Test
    void twoRunningCopiesApplySharedWritesOnce() {
        fixture.allowWarning("several processes|another process");
        office.stop();
        insertSale(local, "shared");
        Database copy = copyDatabase("copy.db");
        insertSale(local, "original");
        insertSale(copy, "copy");
        cluster.startRelay();
        office.start();
        cluster.startOffice("1", copy, List.of(cluster.getRelayAddresses().getLast()));

        for (Database database : List.of(local, copy)) {
            assertThat(awaitOutcomes(database)).hasSize(2).allMatch(outcome -> outcome.endsWith(" applied"));
        }
        assertThat(listSales(source)).startsWith("shared").containsExactlyInAnyOrder("shared", "original", "copy");
    }

    @Test
    void aReinstalledTillOverwritesNoSale() {
        insertSale(local, "random");
        insertWrite(local, "1", formatSale(1, "same"));
        insertWrite(local, "2", formatSale(1, "old"));
        awaitDecisions(local);
        office.stop();

        Database empty = Database.ofSqliteFile(cluster.getDirectory().resolve("reinstalled.db"));
        cluster.startOffice("1", empty, cluster.getRelayAddresses());
        Polling.waitUntil(
                "the first load has created the outbox",
                ClusterFixture.TIMEOUT,
                () -> empty.queryLong("SELECT count(*) FROM sqlite_schema WHERE name = 'slicerelay_outbox'") == 1);
        insertWrite(empty, "1", formatSale(1, "same"));
        insertWrite(empty, "2", formatSale(1, "new"));
        insertSale(empty, "random");

        assertThat(awaitOutcomes(empty)).startsWith("1 applied", "2 reused_write_id");
        assertThat(listSales(source)).containsExactly("random", "same", "old", "random");
    }

    private Database copyDatabase(String name) {
        Path file = cluster.getDirectory().resolve(name);
        local.execute("VACUUM INTO '" + file + "'");
        return Database.ofSqliteFile(file);
    }
}
