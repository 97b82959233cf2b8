package dev.slicerelay.system.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The row counts with which an office evaluates {@code max_removal_percent}. */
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resumeWhileCaptureIsBlockedDoesNotPermitARepeatedRemoval(boolean isHorizonDelayed) {
        fixture.allowWarning("a restore has begun");
        OfficeProcess office = startCluster(50);
        // The first horizon that has the pause commits only after nextval, which is not transactional.
        fixture.commitSql("""
                CREATE SEQUENCE release_signal;
                CREATE FUNCTION delay_horizon() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
                    WHILE EXISTS (SELECT FROM slicerelay.office_pause, public.release_signal WHERE paused AND NOT is_called)
                    LOOP PERFORM pg_sleep(0.05); END LOOP;
                    RETURN NEW; END';
                CREATE TRIGGER delay_horizon BEFORE INSERT ON slicerelay.horizon
                    FOR EACH ROW EXECUTE FUNCTION delay_horizon()""");
        fixture.commitSql("CREATE TABLE backup AS TABLE price; DELETE FROM price");
        awaitSourceRow("pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'");
        if (!isHorizonDelayed) {
            fixture.getSource().queryLong("SELECT nextval('release_signal')");
            assertThat(countPricesAfterWait(office)).isEqualTo(100);
        }
        office.stop();
        fixture.commitSql("ALTER POLICY restore_marker ON slicerelay.preparation RENAME TO hidden;"
                + " ALTER TABLE price ALTER branch_id SET STATISTICS 5; INSERT INTO price TABLE backup");
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.getSource().queryLong("SELECT nextval('release_signal')");
        fixture.commitSql("ALTER POLICY hidden ON slicerelay.preparation RENAME TO restore_marker");
        cluster.waitForOffices(List.of(cluster.startOffice("2", DatabaseKind.SQLITE)));

        fixture.commitSql("DELETE FROM price");
        office.start();

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
    }

    @ParameterizedTest
    @EnumSource
    void refusedReplacementsPauseTheOfficeUntilResume(DatabaseKind kind) {
        OfficeProcess office = startRefusingOffice(kind);

        fixture.commitSql("UPDATE price SET id = id + 1000");

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        cluster.waitForOffices(List.of(office));
        assertThat(countPricesAfterWait(office)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void refusedReplacementsRollBackTheirMigration(DatabaseKind kind) {
        OfficeProcess office = startRefusingOffice(kind);
        office.stop();
        fixture.commitSql(
                "ALTER TABLE price RENAME base_unit_id TO pack_id; UPDATE price SET id = id + 1000 WHERE id > 20");
        cluster.waitForOffices(List.of(cluster.startOffice("2", DatabaseKind.SQLITE)));

        office.start();

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(office.getDatabase().queryLong("SELECT count(base_unit_id) FROM price"))
                .isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("80 of 100 rows");
        fixture.commitSql("UPDATE price SET id = id - 1000 WHERE id > 20");
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        cluster.waitForOffices(List.of(office));
        assertThat(office.getDatabase().queryLong("SELECT count(pack_id) FROM price"))
                .isEqualTo(100);
    }

    @Test
    void limitAppliesToTheRowsThatTheOfficeHasAccepted() {
        OfficeProcess office = startRefusingOffice(DatabaseKind.SQLITE);
        fixture.commitSql("UPDATE price SET id = id + CASE WHEN id > 50 THEN 1000 ELSE 100 END");
        assertThat(countPricesAfterWait(office)).isEqualTo(50);

        fixture.commitSql("DELETE FROM price WHERE id <= 126");

        assertThat(countPricesAfterWait(office)).isEqualTo(50);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("26 of 50 rows");
    }

    @Test
    void limitCountsRowsThatAValidForeignKeyHoldsBehindAParkedRow() {
        OfficeProcess office = startRefusingOffice(DatabaseKind.POSTGRESQL);
        office.getDatabase().execute("ALTER TABLE unit ADD CHECK (id <> 0)");

        fixture.commitSql(
                "INSERT INTO unit VALUES (0); ALTER TABLE price ADD FOREIGN KEY (base_unit_id) REFERENCES unit");

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
    }

    @Test
    void resumePermitsItsRemovalAfterALaterReplacement() {
        assertThat(countPricesAfterResume("UPDATE price SET id = id + 100")).isEqualTo(20);
    }

    @Test
    void resumeDoesNotPermitALaterRefusedReplacement() {
        assertThat(countPricesAfterResume("UPDATE price SET id = id + 1000")).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("100 of 100 rows");
    }

    @Test
    void deleteOfParkedRowsIsNoRemoval() {
        OfficeProcess office = startRefusingOffice(DatabaseKind.SQLITE);
        fixture.commitSql("INSERT INTO price SELECT n, 1, 1, 0 FROM generate_series(1001, 1200) n");
        cluster.waitForOffices(List.of(office));

        fixture.commitSql("DELETE FROM price WHERE id > 1000");

        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @EnumSource
    void retainedRowsCountAsRemoved(DatabaseKind kind) {
        OfficeProcess office = startCluster(50, kind);
        office.getDatabase().execute("CREATE TABLE label (price_id int REFERENCES price)");
        office.getDatabase().execute("INSERT INTO label SELECT id FROM price WHERE id > 30");

        fixture.commitSql("DELETE FROM price WHERE id > 20");

        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("80 of 100 rows");
    }

    @Test
    void limitAppliesToADeliveryThatIsLargeEnoughForAPageMerge() {
        OfficeProcess office = startCluster(50);
        fixture.commitSql("INSERT INTO price SELECT n, 1, 1, 0 FROM generate_series(101, 100000) n");
        fixture.commitSql("UPDATE price SET id = id + 100000");
        fixture.awaitExactSlices();

        fixture.commitSql("DELETE FROM price WHERE id > 140000");

        assertThat(countPricesAfterWait(office)).isEqualTo(100_000);
        assertThat(cluster.runHelperCommand("status").stdout()).contains("60000 of 100000 rows");
    }

    /** Permits a removal of 80 rows while the office is stopped, and then runs {@code laterSql}. */
    private long countPricesAfterResume(String laterSql) {
        OfficeProcess office = startRefusingOffice(DatabaseKind.SQLITE);
        fixture.commitSql("DELETE FROM price WHERE id > 20");
        assertThat(countPricesAfterWait(office)).isEqualTo(100);
        office.stop();
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.commitSql(laterSql);
        cluster.waitForOffices(List.of(cluster.startOffice("2", DatabaseKind.SQLITE)));
        office.start();
        return countPricesAfterWait(office);
    }

    /** Starts an office that refuses each price with an id above 1000. */
    private OfficeProcess startRefusingOffice(DatabaseKind kind) {
        fixture.allowWarning("[Pp]arked");
        OfficeProcess office = startCluster(50, kind);
        office.getDatabase()
                .execute(
                        kind == DatabaseKind.SQLITE
                                ? "CREATE TRIGGER refuse BEFORE INSERT ON price WHEN new.id > 1000 BEGIN SELECT raise(ABORT, 'refused'); END"
                                : "ALTER TABLE price ADD CHECK (id <= 1000)");
        return office;
    }

    private void awaitSourceRow(String fromClause) {
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> fixture.getSource().queryLong("SELECT count(*) FROM " + fromClause) > 0);
    }

    private OfficeProcess startCluster(int maxPercent) {
        return startCluster(maxPercent, DatabaseKind.SQLITE);
    }

    private OfficeProcess startCluster(int maxPercent, DatabaseKind kind) {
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
        OfficeProcess office = cluster.startOffice("1", kind);
        fixture.awaitExactSlices();
        return office;
    }

    /** The wait ends when the office has applied the change or is paused. */
    private long countPricesAfterWait(OfficeProcess office) {
        var _ = cluster.runHelperCommand("wait", "--office", "1", "--timeout", "120s");
        return office.getDatabase().queryLong("SELECT count(*) FROM price");
    }
}
