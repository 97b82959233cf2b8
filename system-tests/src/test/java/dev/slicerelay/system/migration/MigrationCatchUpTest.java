package dev.slicerelay.system.migration;

import static dev.slicerelay.system.migration.SchemaChangeFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Offices that are caught up across changes of foreign keys and changes of type, where the relay infers what their migrations store. */
final class MigrationCatchUpTest {
    @RegisterExtension
    final SchemaChangeFixture fixture = new SchemaChangeFixture();

    private final Database source = fixture.getBase().getSource();
    private final LocalCluster cluster = fixture.getBase().getCluster();

    @Test
    void officesCrossAdditionAndRemovalOfTables() {
        fixture.startClusterWithApprovedRegion(1);
        fixture.stopOfflineOffices();
        fixture.applyChanges(
                "UPDATE account SET branch_id = 1 + branch_id % 4 WHERE id < 15; DELETE FROM price WHERE id < 30",
                """
            ALTER TABLE account ADD FOREIGN KEY (region_id) REFERENCES region;
            ALTER TABLE price ADD region_id int REFERENCES region;
            ALTER TABLE account ADD tier int DEFAULT 1;
            UPDATE account SET tier = NULL WHERE id < 20;
            UPDATE price SET region_id = id % 30 WHERE id > 250
            """, "UPDATE account SET branch_id = 1 + id % 4 WHERE id < 8; INSERT INTO price VALUES (2, 3, 1, 5)");
        fixture.catchUpOfflineOffices();
        fixture.stopOfflineOffices();
        fixture.applyChanges("DROP TABLE region CASCADE; DELETE FROM price WHERE id > 280");
        fixture.catchUpOfflineOffices();
        assertThat(cluster.getRelays().getFirst().readLog()).doesNotContain("Rebuilding");
    }

    @Test
    void offlineOfficesCrossWideningAndNarrowingOfTypes() {
        source.execute("UPDATE product SET weight = 100000 WHERE id < 9");
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();
        // The offline PostgreSQL office cannot convert its old weights, and loses the whole column.
        fixture.applyChanges(
                "ALTER TABLE price ALTER amount TYPE numeric(12, 2); ALTER TABLE account ALTER name TYPE varchar",
                "ALTER TABLE counter ALTER write_count TYPE bigint USING write_count + 5000000000",
                "UPDATE product SET weight = 1 WHERE id < 9",
                "ALTER TABLE product ALTER weight TYPE smallint");
        fixture.catchUpOfflineOffices();
    }

    @Test
    void addedColumnTakesNameOfDroppedColumn() {
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();

        fixture.applyChanges(
                "ALTER TABLE account ADD note text",
                "ALTER TABLE account DROP remark",
                "ALTER TABLE account RENAME note TO remark");

        fixture.catchUpOfflineOffices();
    }

    @Test
    void columnAddedWithForeignKeyTakesNameOfDroppedColumn() {
        fixture.startClusterWithApprovedRegion(1);
        fixture.stopOfflineOffices();

        fixture.applyChanges(
                "ALTER TABLE account ADD note text, ADD FOREIGN KEY (region_id) REFERENCES region",
                "ALTER TABLE account DROP remark; ALTER TABLE account RENAME note TO remark");

        fixture.catchUpOfflineOffices();
    }

    @Test
    void parkedRowsSurviveChangeOfTableIndexes() {
        fixture.startClusterWithApprovedRegion(1);
        for (OfficeProcess office : fixture.getOffices().subList(0, 2)) {
            office.getDatabase().execute("CREATE UNIQUE INDEX local_amount ON price (amount)");
        }
        source.execute("UPDATE price SET amount = amount - 1 WHERE id IN (7, 8)");
        fixture.getBase().awaitExceptions("parked price 7", "parked price 8");

        for (String script : List.of(
                "ALTER TABLE account ADD FOREIGN KEY (region_id) REFERENCES region", "DROP TABLE region CASCADE")) {
            source.execute(script);
            cluster.waitForOffices(fixture.getOffices());

            assertThat(fixture.getOffices())
                    .as(script)
                    .flatMap(office -> office.getDatabase().queryRows("SELECT label FROM _slicerelay_exception"))
                    .containsExactly("price(7)", "price(8)");
        }
    }

    @Test
    void updatesInsideMigrationAreParkedAndHeld() {
        fixture.startCluster(RULES, 1);
        for (OfficeProcess office : fixture.getOffices().subList(0, 2)) {
            office.getDatabase().execute("CREATE UNIQUE INDEX local_name ON account (name)");
        }
        // Offices 1 and 2 refuse a duplicate name, and the price of office 3 references a missing product.
        // The held price keeps its previous product.
        source.execute("""
            ALTER TABLE account ADD ratio float8 DEFAULT random();
            UPDATE account SET name = 'account ' || id - 4 WHERE id IN (8, 9);
            ALTER TABLE price DROP CONSTRAINT price_product_id_fkey;
            UPDATE price SET product_id = 999 WHERE id = 1;
            ALTER TABLE price ADD FOREIGN KEY (product_id) REFERENCES product NOT VALID
            """);
        fixture.getBase().awaitExceptions("parked account 8", "parked account 9", "held price 1", "retained product 2");
    }

    @Test
    void columnWithInitialValueReturnsAfterViewPreventedItsRemoval() {
        fixture.getBase().allowWarning("Column tier of table .* is no longer replicated");
        fixture.startCluster(RULES, 1);
        fixture.applyChanges("ALTER TABLE price ADD tier int DEFAULT -1");
        fixture.getOffices()
                .forEach(office -> office.getDatabase().execute("CREATE VIEW tiers AS SELECT tier FROM price"));
        fixture.installRules(RULES.replace("tables:", "tables:\n  price: {exclude_columns: [tier]}"));
        source.execute("INSERT INTO price SELECT 300 + n, n, n, 1, n FROM generate_series(1, 8) n");
        cluster.waitForOffices(fixture.getOffices());
        fixture.installRules(RULES);
        fixture.awaitExactSlices("the return of the column");
    }

    /** Layers are compared on ranges of 65,536 rows in parallel. */
    @Test
    void largeTableSendsOnlyRowsThatDiffer() {
        source.execute("INSERT INTO counter SELECT n, n FROM generate_series(2, 140000) n");
        fixture.startCluster(
                RULES.replace("all_offices: true", "all_offices: true, where: \"id < 9 OR id > 131000\""), 1);
        for (String script : List.of(
                "ALTER TABLE counter ADD tier int DEFAULT 1; UPDATE counter SET tier = 2 WHERE id IN (3, 70000, 131010, 139999)",
                "ALTER TABLE counter ADD parent_id int REFERENCES counter; UPDATE counter SET parent_id = 1 WHERE tier = 2")) {
            source.execute(script);
            fixture.awaitExactSlices(script);
        }
        assertThat(fixture.getOffices())
                .allSatisfy(office ->
                        assertThat(fixture.readDeliverySizes(office)).hasSize(3).endsWith(3L, 3L));
    }
}
