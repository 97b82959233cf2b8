package dev.slicerelay.system.office;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChangeNotificationTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource(DatabaseKind.class)
    void applicationFindsTheChangedRowsByTheirEntries(DatabaseKind kind) {
        Database source = fixture.getSource();
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE product (id bigint PRIMARY KEY, name text);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int REFERENCES branch, product_id bigint REFERENCES product);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO product SELECT id, 'old' FROM generate_series(1, 6000) id;
                INSERT INTO price SELECT id, 1, id FROM product""");
        fixture.installRules("{offices: branch, rules: [{table: price, office_column: branch_id}]}");
        fixture.getCluster().startRelay();
        Database local = fixture.getCluster()
                .startOffice("1", kind, "--change-log", "product,price")
                .getDatabase();
        fixture.awaitExactSlices();
        assertThat(local.queryLong("SELECT count(*) FROM slicerelay_change WHERE operation = 'insert'"))
                .isEqualTo(12_000);
        local.execute("DELETE FROM slicerelay_change");

        source.execute(
                "BEGIN; UPDATE product SET name = 'new' WHERE id = 42; UPDATE price SET branch_id = 2 WHERE id = 7; COMMIT");
        fixture.awaitExactSlices();

        assertThat(local.queryRows("SELECT table_name || row_key || operation FROM slicerelay_change"))
                .containsExactlyInAnyOrder("product[\"42\"]update", "product[\"7\"]delete", "price[\"7\"]delete");
        String key = kind == DatabaseKind.SQLITE ? "json_extract(row_key, '$[0]')" : "(row_key::json ->> 0)::bigint";
        assertThat(local.queryRows("SELECT name FROM slicerelay_change JOIN product ON product.id = " + key))
                .containsExactly("new");
    }
}
