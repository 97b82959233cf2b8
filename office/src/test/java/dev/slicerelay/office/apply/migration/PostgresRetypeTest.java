package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What open transactions and local objects observe when a column's new type makes PostgreSQL rewrite its table. */
class PostgresRetypeTest {
    private static final String PART = "part: id integer; item_id integer > item.id";
    private static final String JOIN_QUERY =
            "SELECT part.id, item.id, quantity FROM part FULL JOIN item ON item.id = item_id ORDER BY 1";

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity integer", PART));
        office.deliverChanges("+item|1|10", "+part|1|1");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"item: id integer; quantity bigint", "item: id bigint; quantity text"})
    void keepsRowsVisibleToOpenTransaction(String item) throws SQLException {
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(TestSchemas.parseSchema(item, PART));
        office.reconcileRows("item|1|11", "item|2|20", "part|1|1", "part|2|2");

        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("1|1|10");
        office.executeSql("COMMIT");
        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("1|1|11", "2|2|20");
    }

    @Test
    void showsOpenTransactionTheWholeDeliveryIfValuesCannotBeConverted() throws SQLException {
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity date", PART));
        office.reconcileRows("item|1|2024-01-01", "item|2|2024-01-02", "part|1|1", "part|2|2");

        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("1|1|2024-01-01", "2|2|2024-01-02");
    }

    @Test
    void showsOpenTransactionTheWholeDeliveryIfKeysCannotBeConverted() throws SQLException {
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(
                TestSchemas.parseSchema("item: id date; quantity integer", "part: id integer; item_id date > item.id"));
        office.reconcileRows("item|2024-01-01|10", "part|1|2024-01-01");

        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("1|2024-01-01|10");
    }

    @Test
    void defersTypeForTransactionThatPrecedesLastDelivery() throws SQLException {
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.deliverChanges("-part|1", "-item|1");
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

        office.reconcileRows("item|2|20");
        assertThat(hasTypeWarning(office)).isTrue();
        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("1|1|10");
        office.executeSql("COMMIT");
        office.restartOffice();
        assertConverted(office, "20|bigint");
    }

    @Test
    void keepsPoliciesOnRetypedColumn() throws SQLException {
        office.executeSql(
                "CREATE POLICY \"Small 'items'\" ON item AS RESTRICTIVE FOR UPDATE TO pg_monitor, pg_read_all_data USING (quantity < 50) WITH CHECK (quantity > 0)",
                "CREATE POLICY stocked ON part USING (EXISTS (SELECT FROM item WHERE item.id = part.id AND quantity > 0))",
                "COMMENT ON POLICY stocked ON part IS 'In stock'",
                "ALTER TABLE item ENABLE ROW LEVEL SECURITY");
        String query =
                "SELECT p.*, obj_description(oid, 'pg_policy') FROM pg_policies p JOIN pg_policy ON polname = policyname ORDER BY tablename";
        List<String> policies = office.queryRows(query);
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

        office.reconcileRows("item|2|5000000000", "part|2|2");

        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("2|2|5000000000");
        assertThat(office.queryRows(query)).hasSize(2).isEqualTo(policies);
    }

    @Test
    void viewThatNeedsTheOldTypeMakesNoOtherViewRound() throws SQLException {
        office.executeSql(
                "CREATE VIEW stock AS SELECT quantity FROM item",
                "CREATE VIEW due AS SELECT current_date + quantity FROM item");
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity double precision", PART));
        office.reconcileRows("item|1|11", "part|1|1");
        assertConverted(office, "11|integer");

        office.executeSql("DROP VIEW due");
        assertConverted(office, "11|double precision");
        office.deliverChanges("~item|1|1.5");
        assertThat(office.queryRows("SELECT quantity FROM stock")).containsExactly("1.5");
    }

    @Test
    void migrationLetsForeignKeysOfLocalTablesCheckOtherTables() throws SQLException {
        office.executeSql(
                "CREATE TABLE seen_lock (mode text)",
                "CREATE FUNCTION record_locks() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen_lock"
                        + " SELECT mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'other'::regclass;"
                        + " RETURN NULL; END $$");
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity integer", PART, "other: id integer"));
        office.reconcileRows("item|1|10", "part|1|1");
        office.executeSql("CREATE TRIGGER record AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION record_locks()");

        office.setSchema(
                TestSchemas.parseSchema("item: id integer; quantity integer; size integer", PART, "other: id integer"));
        office.reconcileRows("item|1|11|1", "part|1|1");

        assertThat(office.queryRows("SELECT mode FROM seen_lock"))
                .contains("ShareLock")
                .doesNotContain("ExclusiveLock", "AccessExclusiveLock");
    }

    @Test
    void defersRewriteOfPublishedTable() throws SQLException {
        office.executeSql("CREATE PUBLICATION items FOR TABLE item");
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

        office.reconcileRows("item|1|11", "part|1|1");
        assertThat(office.queryRows(JOIN_QUERY)).containsExactly("1|1|10");
        office.executeSql("COMMIT");
        office.restartOffice();
        assertConverted(office, "11|integer");
        office.executeSql("DROP PUBLICATION items");
        assertConverted(office, "11|bigint");
    }

    @Test
    void defersRewriteOfTableThatAnotherRoleReferences() throws SQLException {
        office.executeSql(
                "CREATE ROLE retype_office LOGIN",
                "CREATE ROLE retype_application",
                "CREATE DATABASE retype OWNER retype_office");
        Database superuser = PostgresServer.getShared().getDatabase("retype");
        String url = PostgresServer.getShared()
                .getDatabase("retype", "retype_office")
                .jdbcUrl();
        try (TestOffice restricted = new TestOffice(TestOffice.Engine.POSTGRES, url)) {
            restricted.setSchema(TestSchemas.parseSchema("item: id integer; quantity integer", PART));
            restricted.deliverChanges("+item|1|10", "+part|1|1");
            superuser.execute("""
                    CREATE TABLE note (item_id integer REFERENCES item ON DELETE CASCADE);
                    INSERT INTO note VALUES (1);
                    ALTER TABLE note OWNER TO retype_application""");
            restricted.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
            restricted.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

            restricted.reconcileRows("item|1|11", "part|1|1");

            assertThat(restricted.queryRows(JOIN_QUERY)).containsExactly("1|1|10");
            restricted.executeSql("COMMIT");
            restricted.restartOffice();
            assertConverted(restricted, "11|integer");
            superuser.execute("GRANT retype_application TO retype_office");
            assertConverted(restricted, "11|bigint");
            assertThat(restricted.queryRows("SELECT * FROM item, note")).containsExactly("1|11|1");
        }
    }

    @Test
    void keepsRowsOfPartitionsVisibleToOpenTransaction(@TempDir Path directory) throws SQLException {
        try (TestOffice partitioned = new TestOffice(TestOffice.Engine.POSTGRES, directory)) {
            partitioned.executeSql(
                    "CREATE TABLE item (id integer PRIMARY KEY, quantity integer) PARTITION BY LIST (id)",
                    "CREATE TABLE first_item PARTITION OF item FOR VALUES IN (1)",
                    "CREATE TABLE other_item PARTITION OF item DEFAULT",
                    "ALTER TABLE item ADD CHECK (id > 0) NOT VALID");
            partitioned.setSchema(TestSchemas.parseSchema("item: id integer; quantity integer", PART));
            partitioned.deliverChanges("+item|1|10", "+item|2|20", "+part|1|1", "+part|2|2");
            partitioned.addRefusal("item", "INSERT", "true");
            partitioned.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");

            partitioned.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));
            partitioned.reconcileRows("item|1|11", "part|1|1");

            assertThat(partitioned.queryRows(JOIN_QUERY)).containsExactly("1|1|10", "2|2|20");
            partitioned.executeSql("COMMIT");
            assertThat(partitioned.queryRows(JOIN_QUERY)).containsExactly("1|1|11");
        }
    }

    @Test
    void keepsLocalTriggerThatNamesTheColumn() throws SQLException {
        office.executeSql(
                "CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'negative'; END $$",
                "CREATE TRIGGER guard BEFORE UPDATE OF quantity ON item FOR EACH ROW WHEN (new.quantity < 0) EXECUTE FUNCTION refuse_row()",
                "ALTER TABLE item ENABLE ALWAYS TRIGGER guard",
                "COMMENT ON TRIGGER guard ON item IS 'local'");

        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));
        office.reconcileRows("item|1|-1", "part|1|1");

        assertThat(office.listExceptions()).containsExactly("PARKED item|1");
        assertThat(office.queryRows(
                        "SELECT tgenabled, obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgname = 'guard'"))
                .containsExactly("A|local");
    }

    @Test
    void recreatesLocalViewsWithTheirProperties() throws SQLException {
        office.executeSql(
                "CREATE ROLE view_owner SUPERUSER",
                "CREATE SCHEMA \"Reports\"",
                "CREATE VIEW \"Reports\".stock (amount) WITH (security_barrier) AS SELECT quantity FROM item WITH CHECK OPTION",
                "CREATE VIEW totals AS SELECT amount + quantity AS total FROM \"Reports\".stock, item",
                "ALTER VIEW \"Reports\".stock OWNER TO view_owner",
                "ALTER VIEW \"Reports\".stock ALTER amount SET DEFAULT 3",
                "GRANT SELECT ON totals TO view_owner WITH GRANT OPTION",
                "GRANT SELECT (total) ON totals TO PUBLIC",
                "COMMENT ON COLUMN totals.total IS 'it''s local'",
                "CREATE RULE ignored AS ON DELETE TO totals DO INSTEAD NOTHING",
                "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC");
        String propertiesQuery = """
                SELECT v.oid::regclass, relowner, reloptions, coalesce(relacl, acldefault('r', relowner)), attname, attacl,
                    atthasdef, col_description(v.oid, attnum), (SELECT count(*) FROM pg_rewrite WHERE ev_class = v.oid)
                FROM pg_class v JOIN pg_attribute ON attrelid = v.oid WHERE relname IN ('stock', 'totals') ORDER BY relname""";
        List<String> properties = office.queryRows(propertiesQuery);
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

        office.reconcileRows("item|1|3000000000");

        assertThat(office.queryRows("TABLE totals")).containsExactly("6000000000");
        assertThat(office.queryRows(propertiesQuery)).hasSize(2).isEqualTo(properties);
    }

    @Test
    void recreatesMaterializedViewsWithTheirProperties() throws SQLException {
        office.executeSql(
                "CREATE MATERIALIZED VIEW stock AS SELECT quantity FROM item",
                "CREATE UNIQUE INDEX by_quantity ON stock (quantity)",
                "CREATE MATERIALIZED VIEW total AS SELECT sum(quantity) FROM stock WITH NO DATA",
                "GRANT SELECT ON stock TO pg_monitor; COMMENT ON MATERIALIZED VIEW stock IS 'local'");
        String query =
                "SELECT relname, relkind, relispopulated, coalesce(relacl, acldefault('r', relowner)), obj_description(oid, 'pg_class') FROM pg_class WHERE relname IN ('stock', 'total', 'by_quantity') ORDER BY 1";
        List<String> properties = office.queryRows(query);
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

        office.reconcileRows("item|1|5000000000");

        assertThat(office.queryRows("SELECT * FROM item, stock")).containsExactly("1|5000000000|10");
        assertThat(office.queryRows(query)).hasSize(3).isEqualTo(properties);
    }

    /** Lets {@code target} attempt its pending conversions, and checks the quantity of its only item with its type. */
    private static void assertConverted(TestOffice target, String expected) throws SQLException {
        target.getDatabase().storeFreshness(Instant.now());
        assertThat(target.queryRows("SELECT quantity, pg_typeof(quantity) FROM item"))
                .containsExactly(expected);
        assertThat(hasTypeWarning(target)).as("warning of a deferred type").isEqualTo(expected.endsWith("|integer"));
    }

    private static boolean hasTypeWarning(TestOffice target) {
        return target.getDatabase().getReport().warnings().stream()
                .anyMatch(warning -> warning.kind() == Warning.Kind.TYPE_NOT_CONVERTED);
    }

    @Test
    void keepsLocalObjectsAndFiresNoTrigger() throws SQLException {
        office.executeSql(
                "ALTER TABLE item ADD shelf text, ADD serial integer GENERATED ALWAYS AS IDENTITY",
                "ALTER TABLE item ADD doubled integer GENERATED ALWAYS AS (id * 2) STORED",
                "UPDATE item SET shelf = 'a\tb'",
                "ALTER TABLE item ADD CHECK (shelf = '?') NOT VALID",
                "CREATE TABLE note (item_id integer CONSTRAINT \"Local key\" REFERENCES item ON DELETE CASCADE)",
                "COMMENT ON CONSTRAINT \"Local key\" ON note IS 'it''s local'",
                "INSERT INTO note VALUES (1)");
        office.addRefusal("item", "INSERT", "true");
        office.deliverChanges();
        String objectsQuery = """
                SELECT conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint')
                FROM pg_constraint WHERE 'item'::regclass IN (conrelid, confrelid)
                UNION SELECT tgname, tgrelid::text, tgenabled::text FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1, 2""";
        List<String> objects = office.queryRows(objectsQuery);
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(TestSchemas.parseSchema("item: id integer; quantity bigint", PART));

        assertThat(office.reconcileRows("item|1|10", "part|1|1")).isZero();
        assertThat(office.queryRows("SELECT * FROM item, note")).containsExactly("1|10|a\tb|1|2|1");
        office.executeSql("COMMIT");
        assertThat(office.queryRows(objectsQuery)).isEqualTo(objects);
    }
}
