package dev.slicerelay.rules.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.rules.compile.RulesFixture;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class CatalogReaderTest {
    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    CatalogReaderTest() throws SQLException {}

    @Test
    void readsOnlyTheRelationsThatTheRulesReach() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE base (note text);
                CREATE TABLE sibling () INHERITS (base);
                CREATE TABLE supplier (id int PRIMARY KEY) INHERITS (base);
                CREATE TABLE product (id int PRIMARY KEY, supplier_id int REFERENCES supplier);
                CREATE TABLE sale (id int PRIMARY KEY, product_id int) PARTITION BY RANGE (id);
                CREATE TABLE sale_1 PARTITION OF sale (FOREIGN KEY (product_id) REFERENCES product) DEFAULT;
                CREATE TABLE review (product_id int REFERENCES product);
                CREATE TABLE unrelated (id int PRIMARY KEY)
                """);
        CatalogScope scope =
                new CatalogScope().addRules(RulesFixture.parseRules("- {table: Public.SALE, all_offices: true}"));

        assertThat(CatalogReader.readCatalog(fixture.getConnection(), scope)
                        .tables()
                        .values())
                .extracting(SourceTable::name)
                .containsExactly("base", "branch", "product", "sale", "sale_1", "supplier");
        assertThatThrownBy(() -> fixture.compileRules("- {table: unrelate, all_offices: true}"))
                .hasMessageContaining("the nearest valid name is \"unrelated\"");
    }
}
