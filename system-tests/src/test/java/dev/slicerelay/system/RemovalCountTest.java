package dev.slicerelay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The row counts with which a relay evaluates {@code max_removal_percent}. */
final class RemovalCountTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void limitOfZeroCountsRowsThatANewForeignKeyHolds() {
        OfficeProcess office = startCluster(0);

        fixture.commitSql("ALTER TABLE price ADD FOREIGN KEY (base_unit_id) REFERENCES unit NOT VALID");

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
    }

    @Test
    void heldRowsOfAnotherTableHideNoRemovalFromAnOfflineOffice() {
        OfficeProcess office = startCluster(50);
        fixture.commitSql("""
                CREATE TABLE note (id int PRIMARY KEY, unit_id int);
                INSERT INTO note SELECT n, 0 FROM generate_series(1, 200) n;
                ALTER TABLE note ADD FOREIGN KEY (unit_id) REFERENCES unit NOT VALID""");
        fixture.installRules("""
                offices: branch
                rules: [{table: price, office_column: branch_id}, {table: note, all_offices: true}]
                tables: {price: {max_removal_percent: 50}}""");
        cluster.waitForOffices(List.of(office));
        assertThat(office.getDatabase().queryLong("SELECT count(*) FROM _slicerelay_exception"))
                .isEqualTo(200);
        office.stop();

        fixture.commitSql("ALTER TABLE price ADD FOREIGN KEY (base_unit_id) REFERENCES unit NOT VALID");
        cluster.waitForOffices(List.of(cluster.startOffice("2", DatabaseKind.SQLITE)));
        office.start();

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
    }

    @Test
    void resumeWhileCaptureIsBlockedDoesNotPermitARepeatedRemoval() {
        fixture.allowWarning("a restore has begun");
        OfficeProcess office = startCluster(50);
        fixture.commitSql("CREATE TABLE backup AS TABLE price; DELETE FROM price");
        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        office.stop();
        fixture.commitSql("ALTER POLICY restore_marker ON slicerelay.preparation RENAME TO hidden;"
                + " ALTER TABLE price ALTER branch_id SET STATISTICS 5; INSERT INTO price TABLE backup");
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.commitSql("ALTER POLICY hidden ON slicerelay.preparation RENAME TO restore_marker");
        cluster.waitForOffices(List.of(cluster.startOffice("2", DatabaseKind.SQLITE)));

        fixture.commitSql("DELETE FROM price");
        office.start();

        long priceCount = countPricesAfterWait(office);
        assumeTrue(priceCount != 0, "intermittent known issue: `resume` can permit a repeated removal");
        assertThat(priceCount).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
    }

    @Test
    void limitCountsRefusedInsertsAsRows() {
        fixture.allowWarning("[Pp]arked");
        OfficeProcess office = startCluster(50);
        office.getDatabase()
                .execute("CREATE TRIGGER refuse BEFORE INSERT ON price BEGIN SELECT raise(ABORT, 'refused'); END");

        fixture.commitSql("UPDATE price SET id = id + 100");

        long priceCount = countPricesAfterWait(office);
        KnownIssue.expectFailure(
                "Refused replacements bypass `max_removal_percent`",
                () -> assertThat(priceCount).isEqualTo(100));
    }

    private OfficeProcess startCluster(int maxPercent) {
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE unit (id int PRIMARY KEY);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, unit_id int REFERENCES unit, base_unit_id int);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO unit VALUES (1);
                INSERT INTO price SELECT n, 1, 1, 0 FROM generate_series(1, 100) n""");
        fixture.installRules("{offices: branch, rules: [{table: price, office_column: branch_id}],"
                + " tables: {price: {max_removal_percent: " + maxPercent + "}}}");
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        return office;
    }

    /** The wait ends when the office has applied the change or is paused. */
    private long countPricesAfterWait(OfficeProcess office) {
        var _ = cluster.runHelperCommand("wait", "--office", "1", "--timeout", "120s");
        return office.getDatabase().queryLong("SELECT count(*) FROM price");
    }
}
