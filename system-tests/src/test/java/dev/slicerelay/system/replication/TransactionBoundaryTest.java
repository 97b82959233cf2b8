package dev.slicerelay.system.replication;

import static dev.slicerelay.system.ShopSchema.readIds;
import static dev.slicerelay.system.ShopSchema.readNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.JournalProbe;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Deliveries reflect whole committed transactions, whenever those began. */
class TransactionBoundaryTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void transactionThatOutlastsRotationAndRestartArrivesOnlyIfCommitted() throws SQLException {
        ShopSchema.install(fixture);
        RelayProcess relay = cluster.startRelay("--journal-retention", "4s");
        OfficeProcess office = fixture.startObservedOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        try (Connection committing = fixture.beginTransaction("UPDATE customer SET name = 'late' WHERE id = 1");
                Connection aborting = fixture.beginTransaction("UPDATE customer SET name = 'aborted' WHERE id = 7")) {
            JournalProbe.awaitRotation(fixture, "UPDATE customer SET name = 'early' WHERE id = 2");
            fixture.awaitExactSlices();
            assertThat(readNames(office, "customer")).containsExactly("Ada", "early", "Gus");

            fixture.allowWarning(FaultWarnings.LOST_RELAY);
            relay.restart();
            fixture.commitSql("UPDATE customer SET name = 'restarted' WHERE id = 2");
            fixture.awaitExactSlices();
            aborting.rollback();
            fixture.commitTransaction(committing, "late commit");
        }

        fixture.awaitExactSlices();
        assertThat(readNames(office, "customer")).containsExactly("late", "restarted", "Gus");
    }

    @ParameterizedTest
    @EnumSource
    void transactionDuringFirstLoadArrivesWhole(DatabaseKind kind) {
        ShopSchema.install(fixture);
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 60_000));
        TcpProxy link = cluster.startProxy(cluster.startRelay().getPort());
        link.blackholeAfter(500_000);
        OfficeProcess office = fixture.observeOffice(
                cluster.startOffice("1", cluster.createOfficeDatabase("1", kind), List.of(link.getAddress())));
        Polling.waitUntil("half of the load has arrived", ClusterFixture.TIMEOUT, link::isBlackholed);

        fixture.commitSql("DELETE FROM customer WHERE id IN (1000, 60998);"
                + " UPDATE customer SET name = 'updated' WHERE id IN (1001, 60999)");
        link.heal();

        fixture.awaitExactSlices();
        assertThat(readIds(office, "customer")).hasSize(60_001).doesNotContain(1000, 60_998);
    }
}
