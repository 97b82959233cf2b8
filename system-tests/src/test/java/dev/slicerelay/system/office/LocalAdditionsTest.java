package dev.slicerelay.system.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A SQLite and a PostgreSQL office with the same slice and the same local columns, views, constraints and triggers. */
final class LocalAdditionsTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database sqlite = cluster.createOfficeDatabase("1", DatabaseKind.SQLITE);
    private final Database postgres = cluster.createOfficeDatabase("2", DatabaseKind.POSTGRESQL);

    @Test
    void localDataSurvivesMigrations() {
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE supplier (id int PRIMARY KEY);
                CREATE TABLE product (id int PRIMARY KEY, supplier_id int CONSTRAINT supplied REFERENCES supplier);
                CREATE TABLE price (id int PRIMARY KEY, product_id int CONSTRAINT priced REFERENCES product, amount int, tax int);
                CREATE TABLE unit (code text PRIMARY KEY, name text, size int);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO supplier VALUES (1), (2), (3);
                INSERT INTO product VALUES (1, 1), (2, 2);
                INSERT INTO price VALUES (1, 1, 10, 1), (2, 2, 20, 2);
                INSERT INTO unit VALUES ('a', 'acre', 1), ('b', 'barrel', 2), ('c', 'cup', 3)""");
        fixture.installRules(
                "{offices: branch, rules: [{table: price, all_offices: true}, {table: unit, all_offices: true}]}");
        fixture.allowWarning("Column old_tax of table price is no longer replicated");
        sqlite.execute("CREATE TABLE unit (code TEXT PRIMARY KEY, name TEXT, size INTEGER)");
        startNodes();
        executeAtOffices("""
                ALTER TABLE product ADD shelf text; UPDATE product SET shelf = 's' || id;
                ALTER TABLE price ADD note text; UPDATE price SET note = 'n' || id;
                CREATE VIEW report AS SELECT amount AS amount, tax AS tax FROM price""");

        checkRowsThatLeaveAndReturn();
        checkNewForeignKeyOnParkedRow();
        checkViewAndSearchIndex();
        checkRenumberedKeys();

        fixture.awaitExactSlices();
        cluster.runHelperCommand("verify").requireSuccess();
    }

    private void checkRowsThatLeaveAndReturn() {
        deliverSql(
                "SELECT slicerelay.declare_migration(); "
                        + "ALTER TABLE price DROP CONSTRAINT priced; TRUNCATE price; ALTER TABLE product DROP CONSTRAINT supplied");
        assertRows("SELECT id FROM product UNION ALL SELECT id FROM price");
        deliverSql("""
                ALTER TABLE price ADD CONSTRAINT priced FOREIGN KEY (product_id) REFERENCES product;
                INSERT INTO price VALUES (1, 1, 10, 1), (2, 2, 20, 2)""");
        assertLocalValues();
    }

    private void checkNewForeignKeyOnParkedRow() {
        executeAtOffices("ALTER TABLE product ADD checked int CHECK (supplier_id <> 3 OR checked IS NOT NULL)");
        deliverSql("UPDATE product SET supplier_id = 3 WHERE id = 1; DELETE FROM unit WHERE code = 'a'");
        fixture.awaitExceptions("parked product 1", "parked product 1");
        deliverSql("ALTER TABLE product ADD FOREIGN KEY (supplier_id) REFERENCES supplier");
        executeAtOffices("ALTER TABLE product DROP COLUMN checked");
        retryExceptions();
        assertLocalValues();
    }

    private void checkViewAndSearchIndex() {
        sqlite.execute("""
                CREATE VIRTUAL TABLE search USING fts5 (name, content = unit);
                INSERT INTO search (search) VALUES ('rebuild')""");
        deliverSql("""
                ALTER TABLE unit ALTER size TYPE text;
                ALTER TABLE price ADD cents bigint, ADD new_id bigint; UPDATE price SET cents = 100 * amount, new_id = 3 - id""");
        assertThat(sqlite.queryRows("SELECT code FROM unit WHERE rowid IN (SELECT rowid FROM search('barrel'))"))
                .containsExactly("b");
        deliverSql("""
                ALTER TABLE price RENAME amount TO old_amount; ALTER TABLE price RENAME cents TO amount;
                ALTER TABLE price RENAME tax TO old_tax""");
        deliverSql("ALTER TABLE price DROP old_amount, DROP old_tax");
        assertRows("SELECT amount, tax FROM report", "1000|null", "2000|null");
    }

    /** The offices have received the new key of price, but not that of product. */
    private void checkRenumberedKeys() {
        deliverSql("""
                ALTER TABLE price DROP CONSTRAINT priced, DROP id, ADD PRIMARY KEY (new_id);
                ALTER TABLE price RENAME new_id TO id;
                ALTER TABLE product RENAME id TO old_id; ALTER TABLE product ADD id bigint;
                UPDATE product SET id = 3 - old_id; UPDATE price SET product_id = 3 - product_id;
                ALTER TABLE product DROP CONSTRAINT product_pkey, ADD PRIMARY KEY (id);
                ALTER TABLE price ADD FOREIGN KEY (product_id) REFERENCES product""");
        assertRows("SELECT id, note FROM price", "2|n1", "1|n2");
        assertRows("SELECT id, shelf FROM product", "2|s1", "1|s2");
    }

    @Test
    void valuesStayExactUnderLocalConstraintsAndTriggers() {
        fixture.commitSql("""
                CREATE EXTENSION lo;
                CREATE TYPE state AS ENUM ('open', 'void');
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE slot (id int PRIMARY KEY, rank int NOT NULL UNIQUE DEFERRABLE);
                CREATE TABLE product (id int PRIMARY KEY, name text, price_count int, image lo);
                CREATE TABLE price (id int PRIMARY KEY, product_id int REFERENCES product, amount int, state state);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO slot SELECT n, n FROM generate_series(1, 200) n;
                INSERT INTO product VALUES (1, 'apple', 1), (2, 'apple', 1), (3, 'apple', 1);
                INSERT INTO price VALUES (1, 1, 10, 'open'), (9, 1, 90, 'void')""");
        String rules = """
                offices: branch
                rules: [{table: price, all_offices: true, where: "state <> 'void'"}, {table: slot, all_offices: true}]
                """;
        assertThatThrownBy(() -> fixture.installRules(rules)).hasMessageContainingAll("column image", "type lo");
        String rulesWithExclusion = rules + "tables: {product: {exclude_columns: [image]}}";
        fixture.installRules(rulesWithExclusion);
        executeAtOffices(
                "CREATE TABLE slot (id integer PRIMARY KEY, rank integer NOT NULL UNIQUE CHECK (rank BETWEEN 1 AND 200))");
        startNodes();

        deliverSql("UPDATE slot SET rank = 3 - rank WHERE rank < 3");
        fixture.awaitExactSlices();
        deliverSql("UPDATE slot SET rank = 1 + rank % 200");
        fixture.awaitExactSlices();
        checkCountingTrigger();
        checkRetriesOfHeldRows();

        deliverSql("ALTER TYPE state RENAME VALUE 'void' TO 'cancelled'");
        fixture.commitSql("ALTER TYPE state ADD VALUE 'draft'");
        fixture.commitSql(
                "UPDATE price SET state = 'draft' WHERE id = 1; UPDATE price SET state = 'cancelled' WHERE id > 2");
        deliverSql("ALTER TYPE state RENAME VALUE 'draft' TO 'proposed'");
        assertRows("SELECT id, state FROM price", "1|proposed", "2|open");
        cluster.runHelperCommand("verify").requireSuccess();
    }

    private void checkCountingTrigger() {
        String body = "BEGIN UPDATE product SET price_count = price_count + 1 WHERE id = new.product_id;"
                + " INSERT INTO log SELECT price_count FROM product WHERE id = new.product_id;";
        executeAtOffices("CREATE TABLE log (price_count int)");
        sqlite.execute("CREATE TRIGGER counted AFTER INSERT ON price " + body + " END");
        postgres.execute(
                "CREATE FUNCTION count_price() RETURNS trigger LANGUAGE plpgsql AS '" + body
                        + " RETURN NULL; END'; CREATE TRIGGER counted AFTER INSERT ON price FOR EACH ROW EXECUTE FUNCTION count_price()");
        deliverSql("INSERT INTO price VALUES (2, 1, 20, 'open'); UPDATE product SET price_count = 2 WHERE id = 1");
        assertRows("SELECT product.price_count, log.price_count FROM product, log", "2|2");
    }

    private void checkRetriesOfHeldRows() {
        executeAtOffices("CREATE UNIQUE INDEX local_name ON product (name)");
        deliverSql("INSERT INTO price VALUES (3, 2, 30, 'open'), (4, 3, 40, 'open')");
        deliverSql("UPDATE price SET amount = amount + 1");
        cluster.runHelperCommand("parked", "retry").requireSuccess();
        deliverSql("UPDATE product SET name = 'cherry' WHERE id = 3");
        assertRows("SELECT amount FROM price", "11", "21", "41");
        fixture.awaitExceptions("parked product 2", "held price 3", "parked product 2", "held price 3");
        executeAtOffices("DROP INDEX local_name");
        retryExceptions();
        assertRows("SELECT amount FROM price", "11", "21", "31", "41");
    }

    private void startNodes() {
        fixture.allowWarning("will retry: (the relay is rebuilding its store|the schema has changed)");
        cluster.startRelay();
        cluster.startOffice("1", sqlite, cluster.getRelayAddresses());
        cluster.startOffice("2", postgres, cluster.getRelayAddresses());
        fixture.awaitExactSlices();
    }

    private void deliverSql(String sql) {
        fixture.commitSql(sql);
        cluster.waitForOffices(cluster.getOffices());
    }

    private void retryExceptions() {
        cluster.runHelperCommand("parked", "retry").requireSuccess();
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    private void executeAtOffices(String sql) {
        sqlite.execute(sql);
        postgres.execute(sql);
    }

    private void assertLocalValues() {
        assertRows("SELECT shelf, note FROM product JOIN price ON product_id = product.id", "s1|n1", "s2|n2");
    }

    private void assertRows(String query, String... expectedRows) {
        for (Database office : List.of(sqlite, postgres)) {
            assertThat(office.queryRows(query)).as(office.jdbcUrl()).containsExactlyInAnyOrder(expectedRows);
        }
    }
}
