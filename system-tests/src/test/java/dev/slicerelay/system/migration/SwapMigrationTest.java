package dev.slicerelay.system.migration;

import static dev.slicerelay.system.migration.SchemaChangeFixture.RULES;
import static dev.slicerelay.system.migration.SchemaChangeFixture.readColumnNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Migrations that replace a table or a column, or that reach data which the operator has not chosen to send. */
final class SwapMigrationTest {
    @RegisterExtension
    final SchemaChangeFixture fixture = new SchemaChangeFixture();

    private final Database source = fixture.getBase().getSource();
    private final LocalCluster cluster = fixture.getBase().getCluster();

    @Test
    void officesKeepLocalAdditionsThroughSwaps() {
        fixture.getBase().allowWarning("has no counterpart");
        fixture.startCluster(RULES, 1);
        for (OfficeProcess office : fixture.getOffices()) {
            office.getDatabase().execute("ALTER TABLE price ADD shelf text");
            office.getDatabase().execute("UPDATE price SET shelf = 'top'");
            office.getDatabase().execute("CREATE INDEX local_amount ON price (amount)");
            office.getDatabase().execute("CREATE VIEW local_branch AS SELECT DISTINCT branch_id FROM account");
        }
        fixture.stopOfflineOffices();

        fixture.renameInOracle("table: price", "table: price_old");
        fixture.applyChanges("""
                CREATE TABLE price_new (amount numeric(10, 2), id bigint PRIMARY KEY, product_id int REFERENCES product,
                    account_id int REFERENCES account, currency text);
                INSERT INTO price_new SELECT amount + id % 2, id, product_id, account_id, 'EUR' FROM price WHERE id > 9;
                ALTER TABLE price RENAME TO price_old""");
        fixture.renameInOracle("table: price_old", "table: price");
        fixture.applyChanges("ALTER TABLE price_new RENAME TO price");

        source.execute("""
                ALTER TABLE product RENAME TO product_old; CREATE TABLE product (LIKE product_old INCLUDING ALL);
                INSERT INTO product SELECT id, code, cost, -weight FROM product_old""");
        assertThat(cluster.runCommand("status").stdout()).contains("has no counterpart");
        fixture.applyChanges(
                "ALTER TABLE price ADD FOREIGN KEY (product_id) REFERENCES product; DROP TABLE price_old, product_old CASCADE",
                "ALTER TABLE account ADD wide_id bigint; UPDATE account SET wide_id = branch_id",
                "ALTER TABLE account RENAME branch_id TO old_id; ALTER TABLE account RENAME wide_id TO branch_id");
        fixture.catchUpOfflineOffices();
        for (OfficeProcess office : fixture.getOffices()) {
            assertThat(office.getDatabase().queryRows("SELECT DISTINCT shelf FROM price"))
                    .containsExactly("top");
            assertThat(readColumnNames(office, "product")).doesNotContain("cost");
            office.getDatabase().execute("DROP INDEX local_amount");
        }

        fixture.applyChanges("UPDATE account SET branch_id = 1 + branch_id % 4 WHERE id < 20");
        assertThat(fixture.getOffices())
                .flatMap(office -> office.getDatabase().queryRows("SELECT * FROM local_branch"))
                .containsExactly("1", "2", "3", "4");
        cluster.runCommand("verify").requireSuccess();
        fixture.runWithRules(RULES, "plan").requireSuccess();
    }

    @Test
    void migrationSendsNothingThatOperatorHasNotChosen() {
        fixture.startCluster(RULES, 1);
        String rulesWithoutRegion = RULES.replace("tables:", "tables:\n  region: {exclude: true}");
        source.execute("""
                ALTER TABLE price ADD region_id int REFERENCES region; UPDATE price SET region_id = id % 30;
                ALTER TABLE product ADD upper_cost text GENERATED ALWAYS AS (upper(cost)) STORED""");
        cluster.waitForOffices(fixture.getOffices());

        assertThat(fixture.getOffices()).allSatisfy(office -> {
            assertThat(readColumnNames(office, "region")).isEmpty();
            assertThat(readColumnNames(office, "price")).contains("id").doesNotContain("region_id");
            assertThat(readColumnNames(office, "product")).doesNotContain("upper_cost");
        });
        assertThat(cluster.runCommand("status").stdout()).contains("Table region awaits init");
        assertThat(cluster.runCommand("verify").exitStatus()).isOne();

        for (String rules : List.of(
                rulesWithoutRegion, RULES.replace("exclude_columns: [cost]", "include_columns: [id, upper_cost]"))) {
            fixture.installRules(rules);
            fixture.awaitExactSlices(rules);
            assertThat(cluster.runCommand("status").stdout()).doesNotContain("awaits init");
            cluster.runCommand("verify").requireSuccess();
        }
    }
}
