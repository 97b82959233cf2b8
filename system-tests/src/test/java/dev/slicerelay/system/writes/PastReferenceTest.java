package dev.slicerelay.system.writes;

import static dev.slicerelay.system.writes.Tills.awaitOutcomes;
import static dev.slicerelay.system.writes.Tills.formatSale;
import static dev.slicerelay.system.writes.Tills.insertWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** References that only the past permits, to a table whose rows can also be merely referenced. */
class PastReferenceTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private RelayProcess relay;
    private OfficeProcess office;
    private Database local;

    @BeforeEach
    void loadOffice() {
        Tills.installShop(fixture);
        source.execute(
                "ALTER TABLE customer ADD referred_by int REFERENCES customer; INSERT INTO customer VALUES (5, 1, 'e', 4)");
        fixture.installRules(Tills.RULES + "  - {table: customer, insert: true}");
        relay = cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE);
        local = office.getDatabase();
        cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    /** Commits {@code sql}, and waits until the running offices have it. */
    private void changeSource(String sql) {
        source.execute(sql);
        fixture.awaitExactSlices();
    }

    @Test
    void offlineSaleSurvivesReassignmentsMigrationsAndRestarts() {
        office.stop();
        insertWrite(local, "before", formatSale(1, "before"));
        insertWrite(local, "repeated", formatSale(2, "repeated"));
        insertWrite(local, "migrated", formatSale(3, "migrated"));
        insertWrite(local, "referenced", formatSale(4, "referenced"));
        changeSource("UPDATE customer SET branch_id = 2 WHERE id IN (1, 2)");
        changeSource("UPDATE customer SET branch_id = 1 WHERE id IN (2, 4)");
        changeSource("ALTER TABLE customer ADD points int DEFAULT 0; UPDATE customer SET branch_id = 2 WHERE id = 3");
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        relay.stop();
        relay.start();
        changeSource("UPDATE customer SET branch_id = 2 WHERE id IN (2, 4)");
        relay.kill();
        relay.start();
        office.start();

        assertThat(awaitOutcomes(local))
                .containsExactly(
                        "before applied", "repeated applied", "migrated applied", "referenced forbidden_reference");
        fixture.awaitExactSlices();
    }

    @Test
    void keyThatOneTransactionReusesNamesAnotherRow() {
        office.stop();
        insertWrite(local, "selection", formatSale(1, "selection"));
        insertWrite(local, "slice", "[{'insert': 'customer', 'values': {'id': 6, 'referred_by': 1}}]");
        insertWrite(local, "moved-key", "[{'insert': 'customer', 'values': {'id': 7, 'referred_by': 2}}]");
        changeSource("""
                BEGIN;
                DELETE FROM customer WHERE id = 1;
                UPDATE customer SET id = 20 WHERE id = 2;
                INSERT INTO customer VALUES (1, 2, 'foreign'), (2, 2, 'foreign');
                COMMIT""");
        office.start();

        assertThat(awaitOutcomes(local))
                .containsExactly(
                        "selection unproven_reference", "slice unproven_reference", "moved-key unproven_reference");
        fixture.awaitExactSlices();
        assertThat(local.queryLong("SELECT count(*) FROM customer WHERE phone = 'foreign'"))
                .isZero();
    }

    @Test
    void changedOwnRowQualifiesOnlyThroughThePast() {
        insertWrite(
                local,
                "customers",
                "[{'insert': 'customer', 'values': {'id': 6}}, {'insert': 'customer', 'values': {'id': 7}}]");
        assertThat(awaitOutcomes(local)).containsExactly("customers applied");
        office.stop();
        insertWrite(local, "offline", formatSale(7, "offline"));
        changeSource(
                "BEGIN; DELETE FROM customer WHERE id = 6; INSERT INTO customer VALUES (6, 2); UPDATE customer SET branch_id = 2 WHERE id = 7; COMMIT");
        office.start();
        fixture.awaitExactSlices();

        insertWrite(local, "reused", formatSale(6, "reused"));
        insertWrite(local, "reassigned", formatSale(7, "reassigned"));

        assertThat(awaitOutcomes(local))
                .containsExactly(
                        "customers applied",
                        "offline applied",
                        "reused unproven_reference",
                        "reassigned unproven_reference");
    }
}
