package dev.slicerelay.system.replication;

import static dev.slicerelay.system.ShopSchema.readIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.OfficeProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rows enter and leave offices with exactly the rows that they select and reference. */
class ReassignmentTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private OfficeProcess sqliteOffice;
    private OfficeProcess postgresOffice;

    @BeforeEach
    void startCluster() {
        ShopSchema.install(fixture);
        fixture.getCluster().startRelay();
        sqliteOffice = fixture.startObservedOffice("1", DatabaseKind.SQLITE);
        postgresOffice = fixture.startObservedOffice("2", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();
    }

    @Test
    void customerMovesWithItsSalesAndThirdOfficeReceivesNothing() {
        Path deliveryLog = fixture.getCluster().getDirectory().resolve("deliveries");
        fixture.getCluster().startOffice("3", DatabaseKind.SQLITE, "--delivery-log", deliveryLog.toString());
        sqliteOffice.getDatabase().execute("""
                CREATE TRIGGER children_first BEFORE DELETE ON customer
                WHEN EXISTS (SELECT 1 FROM sale WHERE customer_id = OLD.id)
                BEGIN SELECT RAISE(ABORT, 'customer deleted before its sales'); END""");
        fixture.awaitExactSlices();

        fixture.commitSql("UPDATE customer SET branch_id = 2 WHERE id = 7");
        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "sale")).isEmpty();
        assertThat(readIds(postgresOffice, "sale")).containsExactly(31, 71, 72);

        fixture.commitSql("DELETE FROM customer WHERE id = 7");
        fixture.awaitExactSlices();
        assertThat(readIds(postgresOffice, "customer")).containsExactly(3);
        assertThat(FileTrees.readText(deliveryLog).lines().map(line -> line.split(" ", -1)[2]))
                .as("row counts of the deliveries to office 3")
                .containsOnly("0");
    }

    @Test
    void oneRowAssignsListWithItsProductsKindsAndFamilies() {
        fixture.commitSql("INSERT INTO branch_list VALUES (1, 1)");
        fixture.commitSql("INSERT INTO branch_list VALUES (2, 1); DELETE FROM branch_list WHERE branch_id = 2;"
                + " INSERT INTO branch_list VALUES (2, 1)");
        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "family")).containsExactly(1, 2);
        assertThat(readIds(postgresOffice, "family")).containsExactly(1, 2);

        sqliteOffice.stop();
        for (int listId : List.of(2, 1, 2)) {
            fixture.commitSql("UPDATE branch_list SET list_id = " + listId + "; UPDATE price SET amount = amount + 1");
            fixture.awaitExactSlices(List.of(postgresOffice));
        }
        sqliteOffice.start();
        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "family")).containsExactly(2, 3);
    }

    @Test
    void sharedProductStaysUntilLastListLeaves() {
        fixture.commitSql("INSERT INTO branch_list VALUES (1, 1), (2, 1)");
        fixture.awaitExactSlices();

        fixture.commitSql(
                "UPDATE price SET product_id = 4 WHERE id = 23; INSERT INTO branch_list VALUES (1, 2), (2, 2);"
                        + " UPDATE price SET product_id = 5 WHERE id = 23");
        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "product")).containsExactly(1, 2, 5);

        fixture.commitSql("DELETE FROM branch_list WHERE list_id = 1");
        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "product")).containsExactly(2, 5);

        fixture.commitSql("DELETE FROM branch_list");
        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "product")).isEmpty();
    }

    @Test
    void referencedRowsSelectNothing() {
        fixture.commitSql("UPDATE sale SET payer_id = 3, product_id = 6 WHERE id IN (31, 71)");

        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "customer")).containsExactly(1, 2, 3, 7);
        assertThat(readIds(sqliteOffice, "product")).containsExactly(6);
        assertThat(readIds(sqliteOffice, "sale")).containsExactly(71, 72);
    }

    @Test
    void childrenFollowCascadedKeyChange() {
        fixture.commitSql("UPDATE customer SET id = id * 100 WHERE id IN (3, 7)");

        fixture.awaitExactSlices();
        assertThat(readIds(sqliteOffice, "customer")).containsExactly(1, 2, 700);
        assertThat(sqliteOffice.getDatabase().queryRows("SELECT customer_id FROM sale"))
                .containsExactly("700", "700");
    }
}
