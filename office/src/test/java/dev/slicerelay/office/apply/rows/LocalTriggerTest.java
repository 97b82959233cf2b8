package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Local triggers that write to replicated tables during a delivery. */
class LocalTriggerTest extends OfficeTestBase {
    private static final String PRICE = "price: id bigint; product_id bigint > product.id";
    private static final String UPSERT =
            "INSERT INTO product (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET arrivals = 1";

    @BeforeEach
    void loadProducts() {
        office.setSchema(TestSchemas.parseSchema("product: id bigint; price_count bigint; version bigint", PRICE));
        office.deliverChanges("+product|1|0|1", "+product|2|0|1");
        office.deliverChanges();
    }

    @Test
    void countsADeliveredRowOnce() throws SQLException {
        addTrigger("price", "INSERT", "UPDATE product SET price_count = price_count + 1 WHERE id = new.product_id");
        addTrigger("price", "DELETE", "UPDATE product SET price_count = price_count - 1 WHERE id = old.product_id");
        auditOffice();

        office.deliverChanges("~product|1|2|1", "+price|1|1", "+price|2|1");
        assertThat(office.queryRows("SELECT price_count FROM product ORDER BY id"))
                .containsExactly("2", "0");

        office.deliverChanges("~product|1|1|1", "-price|1");
        assertThat(office.queryRows("SELECT price_count FROM product ORDER BY id"))
                .containsExactly("1", "0");
        assertThat(office.queryRows("SELECT id FROM price")).containsExactly("2");

        office.executeSql("INSERT INTO price VALUES (3, 2)");
        assertThat(office.queryRows("SELECT price_count FROM product WHERE id = 2"))
                .as("the trigger's effect in another connection")
                .containsExactly("1");
    }

    @Test
    void keepsTheLocalEffectsOfAChainOfTriggers() throws SQLException {
        office.executeSql("ALTER TABLE product ADD arrivals bigint DEFAULT 0", "CREATE TABLE log (product_id bigint)");
        addTrigger("price", "INSERT", "INSERT INTO log VALUES (new.product_id)");
        addTrigger(
                "log",
                "INSERT",
                "UPDATE product SET price_count = 9, arrivals = arrivals + 1 WHERE id = new.product_id");
        if (engine == TestOffice.Engine.SQLITE) {
            addTrigger("product", "UPDATE", "UPDATE product SET version = version + 1 WHERE id = new.id");
        } else {
            office.executeSql(
                    "CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.version = old.version + 1; RETURN new; END'",
                    "CREATE TRIGGER \"версия\" BEFORE UPDATE ON product FOR EACH ROW EXECUTE FUNCTION increment_version()");
        }
        office.deliverChanges("+price|1|1", "+price|2|1");

        assertThat(office.queryRows("SELECT * FROM product ORDER BY id")).containsExactly("1|0|1|2", "2|0|1|0");
        assertThat(office.queryRows("SELECT * FROM log")).containsExactly("1", "1");
    }

    @Test
    void ignoresInsertsAndDeletesOfOtherRows() throws SQLException {
        addTrigger(
                "price",
                "INSERT",
                "DELETE FROM price WHERE id < new.id; INSERT INTO product VALUES (new.id + 9, 0, 0)");
        addTrigger("price", "DELETE", "INSERT INTO price VALUES (old.id, 1); DELETE FROM product WHERE id = 2");
        auditOffice();

        office.deliverChanges(
                IntStream.range(0, 300).mapToObj(id -> "+price|" + id + "|1").toList());
        assertThat(office.queryRows("SELECT id FROM price")).hasSize(300);

        office.deliverChanges(
                IntStream.range(0, 300).mapToObj(id -> "-price|" + id).toList());
        assertThat(office.queryRows("SELECT id FROM price")).isEmpty();
        assertThat(office.queryRows("SELECT id FROM product ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void keepsTriggerEffectsThroughoutAnApplicationTransaction() throws SQLException {
        addTrigger("price", "INSERT", "UPDATE product SET price_count = price_count + 1 WHERE id = new.product_id");
        office.deliverChanges();

        office.executeSql("BEGIN", "INSERT INTO price VALUES (1, 2)", "INSERT INTO price VALUES (2, 2)", "COMMIT");

        assertThat(office.queryRows("SELECT price_count FROM product WHERE id = 2"))
                .containsExactly("2");
    }

    @Test
    void protectsValuesInAndAfterAMigration() throws SQLException {
        addTrigger("price", "INSERT", "UPDATE product SET price_count = price_count + 1");
        office.deliverChanges("~product|1|1|1", "+price|1|1");
        office.setSchema(TestSchemas.parseSchema(
                "product: code bigint; price_count numeric(10,2); parent#4 bigint > product.code",
                "price: id bigint; product_id bigint > product.code"));
        office.reconcileRows("product|1|2.00|null", "price|1|1", "price|2|1");
        office.reconcileRows("product|1|3.00|null", "price|1|1", "price|2|1", "price|3|1");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT * FROM product"))
                .singleElement()
                .asString()
                .matches("1\\|3(.00)?\\|null");
    }

    @Test
    void protectsOtherTablesWhileANewKeyReplacesAllRows() throws SQLException {
        office.deliverChanges("~product|1|1|1", "+price|1|1");
        addTrigger("price", "DELETE", "UPDATE product SET price_count = price_count - 1 WHERE id = old.product_id");
        office.setSchema(TestSchemas.parseSchema(
                "product: id bigint; price_count bigint; revision bigint", PRICE + "; code text key"));

        office.reconcileRows("product|1|1|1", "price|1|1|x");

        assertThat(office.queryRows("SELECT price_count FROM product")).containsExactly("1");
    }

    @Test
    void parksARowWhoseTriggerReplacesAnotherRow() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "PostgreSQL has no REPLACE");
        office.executeSql("ALTER TABLE product ADD latest", "CREATE UNIQUE INDEX by_latest ON product (latest)");
        addTrigger("price", "INSERT", "UPDATE OR REPLACE product SET latest = 1 WHERE id = new.product_id");

        office.deliverChanges("+price|1|1", "+price|2|1");
        office.deliverChanges("+price|3|2", "~product|2|1|1");

        assertThat(office.queryRows("SELECT id, latest FROM product ORDER BY id"))
                .containsExactly("1|1", "2|null");
        assertThat(office.listExceptions()).containsExactly("PARKED price|3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(latest) WHERE latest",
                "(abs(latest))",
                "((1)) WHERE product.latest IN (1, 2) -- at most one",
                "(version DESC, coalesce(latest, -id) /* , */ DESC)",
                "(iif(id = 1, 'a', 'A') COLLATE NOCASE) WHERE latest = 1 OR latest = 2",
                "(json(iif(latest, '1', 'malformed'))) WHERE(latest)"
            })
    void parksARowWhoseTriggerReplacesAnotherRowThroughAComputedIndex(String indexDefinition) throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "PostgreSQL has no REPLACE");
        office.executeSql(
                "ALTER TABLE product ADD latest", "CREATE UNIQUE INDEX by_latest ON product " + indexDefinition);
        addTrigger("price", "INSERT", "UPDATE OR REPLACE product SET latest = 1 WHERE id = new.product_id");
        office.executeSql("UPDATE product SET latest = 1 WHERE id = 1");

        office.deliverChanges("+price|3|2");

        assertThat(office.queryRows("SELECT id, latest FROM product ORDER BY id"))
                .containsExactly("1|1", "2|null");
        office.deliverChanges("+price|4|1", "+product|3|0|1", "~product|1|1|1");
        assertThat(office.listExceptions()).containsExactly("PARKED price|3");
    }

    @Test
    void detectsAReplacementThatDependsOnAffinityAndCollation() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "PostgreSQL has no REPLACE");
        office.executeSql(
                "ALTER TABLE product ADD shelf text",
                "ALTER TABLE product ADD kind text COLLATE NOCASE CHECK (kind COLLATE RTRIM <> '')",
                "CREATE UNIQUE INDEX by_shelf ON product (shelf = 7) WHERE version = '1' AND kind = 'A'",
                "UPDATE product SET shelf = 7, kind = 'a' WHERE id = 1");
        addTrigger("price", "INSERT", "UPDATE OR REPLACE product SET shelf = 7, kind = 'a' WHERE id = new.product_id");

        office.deliverChanges("+price|3|2", "+price|4|1");

        assertThat(office.listExceptions()).containsExactly("PARKED price|3");
    }

    @Test
    void keepsTheUpsertOfALocalColumn() throws SQLException {
        office.executeSql("ALTER TABLE product ADD arrivals bigint DEFAULT 0");
        addTrigger(
                "price",
                "INSERT",
                "INSERT INTO product (id) VALUES (new.product_id) ON CONFLICT (id) DO UPDATE SET arrivals = 1");

        office.deliverChanges("+price|1|1");

        assertUpsertedRows("arrivals", "1", "0");
    }

    private void assertUpsertedRows(String columns, String... expectedRows) throws SQLException {
        assertThat(office.queryRows("SELECT " + columns + " FROM product ORDER BY id"))
                .containsExactly(expectedRows);
    }

    @Test
    void limitsAnUpsertToTheLocalColumnsOfExistingRows() throws SQLException {
        String column = "\"o'dd \"\"(%s\\\"";
        office.executeSql("ALTER TABLE product ADD " + column + " bigint DEFAULT 0");
        addTrigger(
                "price",
                "INSERT",
                "INSERT INTO product (id) VALUES (2), (8) ON CONFLICT DO NOTHING;"
                        + " INSERT INTO \"product\" AS p (id) VALUES (9), (new.product_id) ON CONFLICT (id) DO\nUPDATE"
                        + " SET price_count = 7, " + column + " = p." + column + " + 1");

        office.deliverChanges("+product|3|0|1", "+price|1|1", "+price|2|1", "+price|3|3");

        assertThat(office.listExceptions()).isEmpty();
        assertUpsertedRows("*", "1|0|1|2", "2|0|1|0", "3|0|1|1");
    }

    @Test
    void keepsAnUpsertThroughAnotherUniqueIndexOfTheSameTable() throws SQLException {
        office.executeSql(
                "ALTER TABLE product ADD code bigint",
                "ALTER TABLE product ADD latest bigint",
                "CREATE UNIQUE INDEX by_code ON product (code)",
                "UPDATE product SET code = id");
        addTrigger(
                "product",
                "INSERT",
                "INSERT INTO product (id, code) VALUES (0, 2) ON CONFLICT (code) DO UPDATE SET latest = new.id");

        office.deliverChanges("+product|3|0|1");

        assertUpsertedRows("id, latest", "1|null", "2|3", "3|null");
    }

    @Test
    void keepsAnUpsertBesideAPlainInsert() throws SQLException {
        office.executeSql("ALTER TABLE product ADD arrivals bigint DEFAULT 0");
        addTrigger("price", "INSERT", "INSERT INTO product (id) VALUES (2); " + UPSERT);

        office.deliverChanges("+price|1|1");

        assertThat(office.listExceptions()).isEmpty();
        List<String> counts = office.queryRows("SELECT arrivals FROM product ORDER BY id");
        assertThat(counts).containsExactly("1", "0");
    }

    @Test
    void keepsTheUpsertOfAnSqlFunction() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES, "SQLite has no SQL functions");
        office.executeSql(
                "ALTER TABLE product ADD arrivals bigint DEFAULT 0",
                "CREATE FUNCTION record_arrival() RETURNS void LANGUAGE sql AS '" + UPSERT + "'");
        addTrigger("price", "INSERT", "PERFORM record_arrival()");

        office.deliverChanges("+price|1|1");

        List<String> counts = office.queryRows("SELECT arrivals FROM product ORDER BY id");
        assertThat(counts).containsExactly("1", "0");
    }

    @Test
    void discardsAnIgnoredInsertThatAnOuterStatementTurnsIntoAReplacement() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "PostgreSQL has no REPLACE");
        office.executeSql("ALTER TABLE product ADD arrivals bigint DEFAULT 0", "CREATE TABLE log (id bigint)");
        addTrigger("price", "INSERT", "REPLACE INTO log VALUES (1)");
        addTrigger("log", "INSERT", "INSERT OR IGNORE INTO product (id) VALUES (2); " + UPSERT);

        office.deliverChanges("+price|1|1");

        assertThat(office.listExceptions()).isEmpty();
        assertUpsertedRows("*", "1|0|1|1", "2|0|1|0");
    }

    @Test
    void keepsAnUpsertThroughAPartialExpressionIndex() throws SQLException {
        office.executeSql(
                "ALTER TABLE product ADD code text",
                "ALTER TABLE product ADD latest bigint",
                "CREATE UNIQUE INDEX by_code ON product (lower(code)) WHERE code <> 'none'",
                "UPDATE product SET code = 'P' || id");
        addTrigger(
                "price",
                "INSERT",
                "INSERT INTO product (id, code) VALUES (7, 'p2'), (8, 'p9'), (9, 'none')"
                        + " ON CONFLICT (lower(code)) WHERE code <> 'none' DO UPDATE SET latest = new.id");

        office.deliverChanges("+price|5|1");

        assertThat(office.listExceptions()).isEmpty();
        assertUpsertedRows("id, latest", "1|null", "2|5");
    }

    @Test
    void discardsAnUpsertWhoseKeyALaterTriggerChanges() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES, "a SQLite trigger cannot change the new row");
        office.executeSql(
                "ALTER TABLE product ADD arrivals bigint DEFAULT 0",
                "CREATE FUNCTION change_key() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.id = 9; RETURN new; END'",
                "CREATE TRIGGER change_key BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION change_key()");
        addTrigger("price", "INSERT", UPSERT);

        office.deliverChanges("+price|1|1");

        assertThat(office.queryRows("SELECT id FROM product ORDER BY id")).containsExactly("1", "2");
    }

    @Test
    void parksRowsThatARuleRedirects() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES, "SQLite has no rules");
        office.deliverChanges("+price|1|1");
        office.executeSql(
                "CREATE TABLE inbox AS TABLE price",
                "CREATE RULE redirect_insert AS ON INSERT TO price DO INSTEAD INSERT INTO inbox VALUES (new.*)",
                "CREATE RULE redirect_delete AS ON DELETE TO price DO INSTEAD DELETE FROM inbox WHERE id = old.id");

        office.deliverChanges("+price|2|1");
        office.deliverChanges("-price|1");

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED price|1", "PARKED price|2");
    }

    @Test
    void parksARowWhoseTriggerNeedsTheStateOfAnotherSession() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES, "SQLite has no sequences");
        office.executeSql("CREATE SEQUENCE batch");
        addTrigger("price", "INSERT", "PERFORM currval('batch')");

        office.deliverChanges("+price|1|1", "-product|2");

        assertThat(office.listExceptions()).containsExactly("PARKED price|1");
        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("1");
    }

    private void addTrigger(String table, String event, String statements) throws SQLException {
        String name = "after_" + table + "_" + event;
        String prefix = "CREATE TRIGGER " + name + " AFTER " + event + " ON " + table + " FOR EACH ROW ";
        if (engine == TestOffice.Engine.SQLITE) {
            office.executeSql(prefix + "BEGIN " + statements + "; END");
        } else {
            office.executeSql(
                    "CREATE FUNCTION " + name + "() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statements
                            + "; RETURN NULL; END $$",
                    prefix + "EXECUTE FUNCTION " + name + "()");
        }
    }
}
