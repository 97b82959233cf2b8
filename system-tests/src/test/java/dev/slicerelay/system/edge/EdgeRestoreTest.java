package dev.slicerelay.system.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore of the source, as an office behind an edge goes through it. */
final class EdgeRestoreTest {
    @RegisterExtension
    final RestoreFixture restore = new RestoreFixture();

    private final ClusterFixture fixture = restore.getBase();
    private final LocalCluster cluster = fixture.getCluster();

    @ParameterizedTest
    @EnumSource(RestoreFixture.BackupKind.class)
    void lostTokensRegionsAndRowsAreHandledThroughAnEdge(RestoreFixture.BackupKind kind) {
        fixture.allowWarning(FaultWarnings.FOREIGN_HISTORY
                + "|rejected the session \\(OUTSIDE_SCOPE\\)|Cannot publish the state of edges");
        fixture.commitSql("ALTER TABLE branch ADD region int; UPDATE branch SET region = id");
        fixture.installRules(RestoreFixture.RULES.replace(
                "offices: branch", "offices: {table: branch, identity_column: id, region_column: region}"));
        cluster.startRelay();
        EdgeProcess first = cluster.startRegionEdge("1", cluster.getRelayAddresses());
        cluster.startDevice("1", "early", List.of(first.getAddress()));
        fixture.awaitExactSlices();
        restore.createBackup(kind);

        // The backup lacks this edge, this device and the move.
        EdgeProcess second = cluster.startRegionEdge("2", cluster.getRelayAddresses());
        cluster.getOffices().getFirst().stop();
        cluster.runHelperCommand("token", "revoke", "--office", "1", "--device", "early")
                .requireSuccess();
        OfficeProcess moved = cluster.startDevice("1", "late", List.of(first.getAddress(), second.getAddress()));
        cluster.startDevice("2", "late", List.of(second.getAddress()));
        fixture.commitSql(
                "UPDATE branch SET region = 2; INSERT INTO customer VALUES (5, 2, 'Lost', 5), (6, 1, 'Lost', 6)");
        fixture.awaitExactSlices();
        awaitRelay("1", second);

        restore.restoreBackup(kind);
        restore.startRelay();
        awaitRelay("2", second);
        assertThat(fixture.readJson("accept-history", "--dry-run", "--office", "2")
                        .findValuesAsText("key"))
                .containsExactly("5");
        restore.acceptHistory();
        fixture.awaitExactSlices();
        awaitRelay("1", first);
        assertThat(ShopSchema.readIds(moved, "customer")).containsExactly(1, 2, 3);
    }

    private void awaitRelay(String officeId, EdgeProcess edge) {
        Polling.waitUntil(
                "office " + officeId + " uses " + edge.getName(),
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("status", "--office", officeId, "--device", "late")
                        .at("/offices/0/relay")
                        .asText()
                        .equals(edge.getAddress()));
    }
}
