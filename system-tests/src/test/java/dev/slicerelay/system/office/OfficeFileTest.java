package dev.slicerelay.system.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office's SQLite file is restored from a backup, or copied to another office. */
class OfficeFileTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void restoredFileReceivesOnlyTheDifference() throws IOException {
        DocumentSchema.installSchema(fixture);
        TcpProxy proxy = cluster.startProxy(cluster.startRelay().getPort());
        Database database = cluster.createOfficeDatabase("1", DatabaseKind.SQLITE);
        OfficeProcess office = cluster.startOffice("1", database, List.of(proxy.getAddress()));
        fixture.awaitExactSlices();
        Path backup = cluster.getDirectory().resolve("backup.db");
        database.execute("VACUUM INTO '" + backup + "'");
        fixture.commitSql("UPDATE customer SET branch_id = 3 - branch_id WHERE id IN (5, 60);"
                + " DELETE FROM customer WHERE id = 6; UPDATE document SET version = 2 WHERE id < 10");
        fixture.awaitExactSlices();

        office.kill();
        Files.deleteIfExists(Path.of(database.getTarget() + "-wal"));
        Files.move(backup, Path.of(database.getTarget()), StandardCopyOption.REPLACE_EXISTING);
        long previousByteCount = proxy.getDownstreamByteCount();
        office.start();

        fixture.awaitExactSlices();
        assertThat(proxy.getDownstreamByteCount() - previousByteCount).isLessThan(DocumentSchema.SLICE_BYTES / 10);
    }

    @Test
    void fileThatWasLoadedElsewhereReceivesOnlyTheDifference() throws IOException {
        DocumentSchema.installSchema(fixture);
        TcpProxy proxy = cluster.startProxy(cluster.startRelay().getPort());
        OfficeProcess loader = cluster.startOffice("1", DatabaseKind.SQLITE, "--exit-when-current");
        assertThat(loader.awaitExit()).isZero();

        Path carried = Files.copy(
                Path.of(loader.getDatabase().getTarget()),
                cluster.getDirectory().resolve("carried.db"));
        Database database = Database.ofSqliteFile(carried);
        assertThat(fixture.getOracle().compareOffice("1", database).differences())
                .isEmpty();
        fixture.commitSql("UPDATE document SET version = 2 WHERE id < 10");
        cluster.startOffice("1", database, List.of(proxy.getAddress()));

        fixture.awaitExactSlices();
        assertThat(proxy.getDownstreamByteCount()).isLessThan(DocumentSchema.SLICE_BYTES / 10);
    }

    @Test
    void runningOfficeReloadsDeletedFile() throws IOException {
        fixture.allowWarning("was deleted while the office was running");
        ShopSchema.install(fixture);
        cluster.startRelay();
        Database database = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();

        Files.delete(Path.of(database.getTarget()));
        // An idle office checks its file only once a second, but always before an acknowledgement.
        fixture.commitSql("UPDATE customer SET branch_id = 1");

        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @EnumSource
    void existingRowsAreReplacedOnlyWithAdopt(DatabaseKind kind) {
        fixture.allowWarning("--adopt");
        ShopSchema.install(fixture);
        cluster.startRelay();
        Database database = cluster.createOfficeDatabase("1", kind);
        database.execute("CREATE TABLE branch (id integer PRIMARY KEY, name text)");
        database.execute("INSERT INTO branch VALUES (77, 'Local')");

        assertThat(cluster.startOffice("1", database, cluster.getRelayAddresses())
                        .awaitExit())
                .isEqualTo(2);
        assertThat(database.queryLong("SELECT id FROM branch")).isEqualTo(77);
        assertThatThrownBy(() -> database.execute("SELECT 1 FROM _slicerelay_state"))
                .hasMessageFindingMatch("no such table|does not exist");

        cluster.startOffice("1", database, cluster.getRelayAddresses(), "--adopt");
        fixture.awaitExactSlices();
    }

    @Test
    void officeExitsWhenItsWalIsDeletedAndRecoversOnRestart() throws IOException {
        fixture.allowWarning("its content is saved as");
        ShopSchema.install(fixture);
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        Files.delete(Path.of(office.getDatabase().getTarget() + "-wal"));
        Files.delete(Path.of(office.getDatabase().getTarget() + "-shm"));
        office.getDatabase().execute("CREATE TABLE receipt AS SELECT 7 AS id");
        fixture.commitSql("UPDATE customer SET branch_id = 1");
        assertThat(office.awaitExit()).isEqualTo(1);

        office.start();
        fixture.awaitExactSlices();
        assertThat(office.getDatabase().queryLong("SELECT id FROM receipt")).isEqualTo(7);
    }

    @Test
    void officeRefusesFileOfAnotherOffice() {
        DocumentSchema.installSchema(fixture);
        cluster.startRelay();
        OfficeProcess owner = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        Database copy = cluster.createOfficeDatabase("2", DatabaseKind.SQLITE);
        owner.getDatabase().execute("VACUUM INTO '" + copy.getTarget() + "'");

        OfficeProcess other = cluster.startOffice("2", copy, cluster.getRelayAddresses());

        assertThat(other.awaitExit()).isEqualTo(2);
        assertThat(other.readLog()).containsPattern("office '?1").containsPattern("office '?2");
        assertThat(fixture.getOracle().compareOffice("1", copy).differences()).isEmpty();
    }
}
