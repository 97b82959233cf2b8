package dev.slicerelay.system.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code max_removal_percent} on migrations, which remove rows that no delete names, and after a {@code resume}. */
final class RemovalLimitTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private OfficeProcess office;

    @BeforeEach
    void startCluster() {
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE product (id int PRIMARY KEY);
                CREATE TABLE unit (id int PRIMARY KEY);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, product_id int CONSTRAINT priced REFERENCES product,
                    unit_id int REFERENCES unit);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO product VALUES (1), (2);
                INSERT INTO unit VALUES (1), (2), (3);
                INSERT INTO price SELECT n, 1, 1 + n % 2, 1 + n % 3 FROM generate_series(1, 100) n""");
        fixture.installRules("""
                offices: branch
                rules: [{table: price, office_column: branch_id}]
                tables: {price: {max_removal_percent: 50}, product: {max_removal_percent: 50}, unit: {max_removal_percent: 50}}
                """);
        cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @Test
    void limitCountsRowsThatAMigrationDiscards() {
        fixture.commitSql("ALTER TABLE price DROP CONSTRAINT price_pkey, ADD number serial PRIMARY KEY");
        fixture.awaitExactSlices();

        checkRefusal(
                "DELETE FROM price WHERE id > 6; ALTER TABLE price DROP CONSTRAINT price_pkey, ADD code serial PRIMARY KEY",
                "price",
                94,
                100);
        checkRefusal(
                "SELECT slicerelay.declare_migration(); ALTER TABLE price DROP CONSTRAINT priced", "product", 2, 2);
        checkRefusal("DROP TABLE unit CASCADE", "unit", 3, 3);

        fixture.commitSql("ALTER TABLE price ADD note text");
        cluster.waitForOffices(List.of(office));
    }

    @Test
    void resumeDoesNotPermitALaterRemoval() {
        fixture.commitSql("CREATE TABLE backup AS TABLE price; DELETE FROM price WHERE id > 6");
        checkPause("price", 94, 100);
        office.stop();
        fixture.commitSql("INSERT INTO price SELECT * FROM backup WHERE id > 6");
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        cluster.waitForOffices(List.of(cluster.startOffice("2", DatabaseKind.SQLITE)));
        fixture.commitSql("DELETE FROM price WHERE id > 12");
        office.start();
        checkPause("price", 88, 100);

        office.stop();
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.commitSql("DELETE FROM price WHERE id > 9");
        office.start();
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumeWithoutRelayDoesNotPermitALaterRemoval(boolean blocksCapture) {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.commitSql("DELETE FROM price WHERE id > 40");
        checkPause("price", 60, 100);
        cluster.getRelays().getFirst().stop();
        if (blocksCapture) {
            fixture.commitSql("ALTER POLICY restore_marker ON slicerelay.preparation RENAME TO hidden");
        }
        cluster.runHelperCommand("resume", "--office", "1").requireSuccess();
        if (blocksCapture) {
            fixture.commitSql("ALTER POLICY hidden ON slicerelay.preparation RENAME TO restore_marker");
        }
        fixture.commitSql("DELETE FROM price WHERE id > 6");
        cluster.getRelays().getFirst().start();

        checkPause("price", 94, 100);
    }

    @Test
    void resumeDoesNotPermitALaterRemovalOfATable() {
        fixture.commitSql("DELETE FROM price WHERE id > 40");
        checkPause("price", 60, 100);
        office.stop();
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.commitSql("DROP TABLE unit CASCADE");
        office.start();
        checkPause("unit", 3, 3);

        office.stop();
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.commitSql("DELETE FROM price WHERE id = 1");
        office.start();
        cluster.waitForOffices(List.of(office));
    }

    @Test
    void limitCountsRowsThatANewForeignKeyHolds() {
        fixture.commitSql("ALTER TABLE price ADD base_unit_id int DEFAULT 0");
        fixture.commitSql("UPDATE price SET base_unit_id = 1 WHERE id > 60");
        fixture.awaitExactSlices();
        fixture.commitSql("ALTER TABLE price ADD FOREIGN KEY (base_unit_id) REFERENCES unit NOT VALID");
        checkPause("price", 60, 100);
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        checkPriceCount(40);

        fixture.commitSql("ALTER TABLE price ADD note text");
        checkPriceCount(40);
        office.stop();
        fixture.commitSql("ALTER TABLE price ADD memo text");
        office.start();
        checkPriceCount(40);

        fixture.commitSql("INSERT INTO unit VALUES (0)");
        fixture.awaitExactSlices();
    }

    @Test
    void limitCountsDescendantsOfRowsThatANewForeignKeyHolds() {
        fixture.commitSql("ALTER TABLE unit ADD first_id int, ADD second_id int DEFAULT 0");
        fixture.commitSql("UPDATE unit SET first_id = 0 WHERE id = 1");
        fixture.commitSql("ALTER TABLE unit ADD FOREIGN KEY (first_id) REFERENCES product NOT VALID");
        checkPriceCount(67);

        fixture.commitSql("INSERT INTO product VALUES (0); UPDATE unit SET second_id = 9 WHERE id = 1;"
                + " UPDATE price SET unit_id = 1 WHERE id > 3");
        fixture.awaitExactSlices();
        office.stop();
        fixture.commitSql("ALTER TABLE unit ADD FOREIGN KEY (second_id) REFERENCES product NOT VALID");
        office.start();
        checkPause("price", 98, 100);

        fixture.commitSql("INSERT INTO product VALUES (9)");
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        fixture.awaitExactSlices();
    }

    private void checkPriceCount(long expectedCount) {
        cluster.waitForOffices(List.of(office));
        assertThat(office.getDatabase().queryLong("SELECT count(*) FROM price")).isEqualTo(expectedCount);
    }

    private void checkRefusal(String sql, String table, int removedCount, int rowCount) {
        fixture.commitSql(sql);
        checkPause(table, removedCount, rowCount);
        cluster.runHelperCommand("resume", "--all").requireSuccess();
        cluster.waitForOffices(List.of(office));
        cluster.runHelperCommand("verify").requireSuccess();
    }

    private void checkPause(String table, int removedCount, int rowCount) {
        assertThat(cluster.runHelperCommand("wait", "--office", "1").exitStatus())
                .as("exit status of wait for a paused office")
                .isOne();
        Polling.waitUntil(
                "a paused office",
                ClusterFixture.TIMEOUT,
                () -> !readPausedOffices().isEmpty());
        assertThat(readPausedOffices().findValuesAsText("pauseReason"))
                .singleElement()
                .asString()
                .contains(removedCount + " of " + rowCount + " rows from table " + table);
        assertThat(office.getDatabase().queryLong("SELECT count(*) FROM " + table))
                .isEqualTo(rowCount);
    }

    private JsonNode readPausedOffices() {
        return fixture.readJson("status", "--state", "paused").path("offices");
    }
}
