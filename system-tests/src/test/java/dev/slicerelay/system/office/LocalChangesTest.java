package dev.slicerelay.system.office;

import static dev.slicerelay.system.ShopSchema.readIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An office's own additions survive, and its edits of replicated rows do not. */
class LocalChangesTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private RelayProcess relay;

    @BeforeEach
    void startRelay() {
        ShopSchema.install(fixture);
        relay = fixture.getCluster().startRelay();
    }

    @ParameterizedTest
    @EnumSource
    void localColumnAndCascadingNotesSurviveRenameAndReassignment(DatabaseKind kind) {
        OfficeProcess office = fixture.getCluster().startOffice("1", kind);
        fixture.awaitExactSlices();
        office.getDatabase().execute("""
                ALTER TABLE customer ADD COLUMN rating integer;
                UPDATE customer SET rating = 5;
                CREATE TABLE note (id integer PRIMARY KEY, customer_id integer REFERENCES customer ON DELETE CASCADE);
                INSERT INTO note VALUES (1, 7)""");

        fixture.commitSql("UPDATE customer SET name = 'Gustav' WHERE id = 7");
        fixture.awaitExactSlices();
        assertThat(office.getDatabase().queryRows("SELECT name, rating FROM customer WHERE id = 7"))
                .containsExactly("Gustav|5");

        fixture.commitSql("UPDATE customer SET branch_id = 2 WHERE id = 7");
        fixture.awaitExceptions("retained customer 7");
        assertThat(readIds(office, "note")).containsExactly(1);
        assertThat(readIds(office, "sale")).isEmpty();

        office.getDatabase().execute("DELETE FROM note");
        fixture.getCluster().runCommand("parked", "retry").requireSuccess();
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    @ParameterizedTest
    @EnumSource
    void editedAndDeletedRowsAreReportedAndRepairedWithNoOperator(DatabaseKind kind) {
        fixture.allowWarning("differs from its slice");
        OfficeProcess office = fixture.getCluster().startOffice("1", kind);
        fixture.awaitExactSlices();

        office.getDatabase()
                .execute("UPDATE customer SET name = 'edited' WHERE id = 1; DELETE FROM customer WHERE id = 2");
        fixture.commitSql("INSERT INTO sale (id, customer_id) VALUES (21, 2)");

        Polling.waitUntil("the office is repaired", ClusterFixture.TIMEOUT, () -> {
            assertThat(office.getDatabase()
                            .queryRows("SELECT id FROM sale WHERE customer_id NOT IN (SELECT id FROM customer)"))
                    .as("orphans")
                    .isEmpty();
            return fixture.getOracle().findDifferences(office).isEmpty();
        });
        assertThat(relay.readWarnings()).anySatisfy(line -> assertThat(line).contains("Office 1 differs", "customer"));
    }

    @ParameterizedTest
    @EnumSource
    void repairKeepsOnlyTheValuesOfTheApplicationWhileTheSourceWrites(DatabaseKind kind) {
        fixture.allowWarning("differs from its slice");
        Database office = fixture.getCluster().startOffice("1", kind).getDatabase();
        fixture.awaitExactSlices();

        office.execute("""
                BEGIN;
                UPDATE customer SET name = 'edited' WHERE id = 1;
                INSERT INTO customer (id, branch_id, name) VALUES (99, 1, 'walk-in');
                COMMIT""");
        Polling.waitUntil("the office is repaired", ClusterFixture.TIMEOUT, () -> {
            fixture.commitSql("UPDATE customer SET name = md5(name), branch_id = 3 - branch_id WHERE id IN (3, 7)");
            return office.queryLong("SELECT count(*) FROM customer WHERE name IN ('edited', 'walk-in')") == 0;
        });
        fixture.awaitExactSlices();

        assertThat(office.queryRows(
                        "SELECT local_change, value FROM _slicerelay_overwritten_value WHERE column_name = 'name'"))
                .containsExactlyInAnyOrder("edited|edited", "inserted|walk-in");
        assertThat(office.queryRows("SELECT DISTINCT row_key FROM _slicerelay_overwritten_value"))
                .hasSize(2);
        Polling.waitUntil("status shows the warning", ClusterFixture.TIMEOUT, this::reportsOverwrittenValues);
        office.execute("DELETE FROM _slicerelay_overwritten_value");
        Polling.waitUntil("the warning has ended", ClusterFixture.TIMEOUT, () -> !reportsOverwrittenValues());
    }

    private boolean reportsOverwrittenValues() {
        return fixture.readJson("status", "--office", "1").toString().contains("local_writes_overwritten");
    }
}
