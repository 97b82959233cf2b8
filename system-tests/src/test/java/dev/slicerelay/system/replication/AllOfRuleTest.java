package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The example of the manual, with one office behind an edge. */
class AllOfRuleTest {
    private static final String COMMON_RULES = """
            offices: {table: branch, region_column: zone_id}
            rules:
              - {table: branch, office_column: id}
              - {table: zone, parent_of: branch}
              - {table: price_list, child_of: zone}
              - {table: stock, office_column: branch_id}
              - {table: product, parent_of: stock}
            """;
    private static final String RULES =
            COMMON_RULES + "  - {table: price, all_of: [{child_of: price_list}, {child_of: product}]}\n";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void officesHoldTheirZonesPricesOfStockedProducts() throws IOException {
        fixture.getSource().execute("""
                CREATE TABLE zone (id int PRIMARY KEY);
                CREATE TABLE branch (id int PRIMARY KEY, zone_id int REFERENCES zone);
                CREATE TABLE price_list (id int PRIMARY KEY, zone_id int REFERENCES zone);
                CREATE TABLE product (id int PRIMARY KEY);
                CREATE TABLE stock (branch_id int REFERENCES branch, product_id int REFERENCES product, PRIMARY KEY (branch_id, product_id));
                CREATE TABLE price (list_id int REFERENCES price_list, product_id int REFERENCES product, PRIMARY KEY (list_id, product_id));
                INSERT INTO zone VALUES (1), (2);
                INSERT INTO branch VALUES (1, 1), (2, 1), (3, 2);
                INSERT INTO price_list VALUES (1, 1), (2, 2);
                INSERT INTO product SELECT generate_series(1, 6);
                INSERT INTO stock SELECT branch.id, product.id FROM branch, product WHERE product.id % (branch.id + 1) = 0;
                INSERT INTO price SELECT price_list.id, product.id FROM price_list, product""");
        fixture.installRules(COMMON_RULES + "  - {table: price, child_of: price_list}\n");
        cluster.startRelay();
        OfficeProcess first = cluster.startOffice("1", DatabaseKind.SQLITE);
        cluster.startOffice(
                "2",
                cluster.createOfficeDatabase("2", DatabaseKind.SQLITE),
                List.of(cluster.startRegionEdge("1", cluster.getRelayAddresses())
                        .getAddress()));
        cluster.startOffice("3", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();

        Path file = Files.writeString(cluster.getDirectory().resolve("next.yaml"), RULES);
        assertThat(cluster.runCommand("plan", "--rules", file.toString()).requireSuccess())
                .contains("line 8: all_of", "child_of price_list via [list_id]", "child_of product via [product_id]");
        fixture.installRules(RULES);
        fixture.awaitExactSlices();
        assertThat(first.getDatabase().queryRows("SELECT product_id FROM price ORDER BY 1"))
                .containsExactly("2", "4", "6");

        fixture.commitSql(
                "INSERT INTO stock VALUES (1, 1), (2, 5); DELETE FROM stock WHERE product_id = 6; UPDATE branch SET zone_id = 1 WHERE id = 3");
        fixture.awaitExactSlices();
        cluster.runCommand("verify").requireSuccess();
        assertThat(explainPrice("1,1"))
                .contains(
                        "it references price_list (1)",
                        "it references product (1)",
                        "branch (1) is selected",
                        "stock (1, 1) is selected");
        assertThat(explainPrice("1,3"))
                .contains("its parent product (3) is not selected")
                .doesNotContain("price_list");
        assertThat(explainPrice("2,3"))
                .contains("its parent product (3) is not selected", "its parent price_list (2) is not selected");
    }

    private String explainPrice(String key) {
        return cluster.runCommand("explain", "--office", "1", "--table", "price", "--key", key)
                .stdout();
    }
}
