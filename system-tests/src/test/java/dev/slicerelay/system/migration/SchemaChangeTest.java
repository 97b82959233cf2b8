package dev.slicerelay.system.migration;

import static dev.slicerelay.system.migration.SchemaChangeFixture.RULES;
import static dev.slicerelay.system.migration.SchemaChangeFixture.readColumnNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Live offices follow each schema change, and offline offices follow all of a test's changes at once. */
final class SchemaChangeTest {
    @RegisterExtension
    final SchemaChangeFixture fixture = new SchemaChangeFixture();

    private final Database source = fixture.getBase().getSource();

    @Test
    void followsColumnChanges() {
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();
        fixture.applyChanges(
                "ALTER TABLE account ADD tier text NOT NULL DEFAULT 'basic'",
                "ALTER TABLE account ALTER tier SET DEFAULT 'gold'; INSERT INTO account (id, branch_id) SELECT 100 + id, id FROM branch",
                "ALTER TABLE account DROP remark",
                "ALTER TABLE account RENAME id TO number",
                "ALTER TABLE price ALTER amount TYPE numeric(8, 2) USING amount * 2",
                "ALTER TABLE price ALTER amount TYPE numeric USING amount / 7; ALTER TABLE product ALTER weight TYPE real",
                "ALTER TABLE product ALTER id TYPE bigint; ALTER TABLE price ALTER id TYPE uuid USING md5(id::text)::uuid",
                "ALTER TABLE account ALTER tier DROP NOT NULL, ALTER tier DROP DEFAULT, ALTER tier TYPE int USING nullif(length(tier), 4)",
                """
                UPDATE account SET name = 'before' WHERE number < 9;
                ALTER TABLE account DROP region_id, ADD remark text;
                UPDATE account SET remark = 'after' WHERE number > 4
                """,
                "ALTER TABLE account RENAME name TO x; ALTER TABLE account RENAME remark TO name; ALTER TABLE account RENAME x TO remark");
        fixture.catchUpOfflineOffices();
        assertThat(fixture.getOffices())
                .allSatisfy(office -> assertThat(readColumnNames(office, "account"))
                        .containsExactlyInAnyOrder("number", "name", "branch_id", "closed_on", "tier", "remark"));
    }

    @Test
    void followsConstraintAndTableChanges() {
        fixture.startClusterWithApprovedRegion(1);
        fixture.stopOfflineOffices();
        fixture.applyChanges(
                "ALTER TABLE account ADD FOREIGN KEY (region_id) REFERENCES region",
                "ALTER TABLE product DROP CONSTRAINT product_code_key; UPDATE product SET code = 'same' WHERE id < 30",
                "ALTER TABLE price DROP CONSTRAINT price_pkey, ADD PRIMARY KEY (account_id, id); UPDATE price SET id = id / 40",
                """
                ALTER TABLE price DROP CONSTRAINT price_account_id_fkey, ALTER account_id TYPE text USING 'A' || account_id;
                ALTER TABLE account ALTER id TYPE text USING 'A' || id;
                ALTER TABLE price ADD FOREIGN KEY (account_id) REFERENCES account
                """);
        fixture.renameInOracle("account", "sales.customer");
        fixture.renameInOracle("branch_id", "office_id");
        fixture.applyChanges(
                """
                ALTER TABLE account RENAME branch_id TO office_id; ALTER TABLE account RENAME TO customer;
                CREATE SCHEMA sales; ALTER TABLE customer SET SCHEMA sales
                """,
                "ALTER TABLE branch ALTER id TYPE char(4); ALTER TABLE sales.customer ALTER office_id TYPE varchar(8)",
                "DROP TABLE region CASCADE",
                "SELECT slicerelay.declare_migration(); ALTER TABLE price DROP CONSTRAINT price_product_id_fkey; UPDATE price SET product_id = -1 WHERE id = 1");
        fixture.catchUpOfflineOffices();
        for (String table : List.of("account", "region", "product")) {
            assertThat(fixture.getOffices())
                    .allSatisfy(
                            office -> assertThat(readColumnNames(office, table)).isEmpty());
        }
    }

    @Test
    void followsPartitionChanges() {
        source.execute("""
                CREATE TABLE sale (id int PRIMARY KEY, account_id int REFERENCES account, note text) PARTITION BY RANGE (id);
                CREATE TABLE sale_1 PARTITION OF sale FOR VALUES FROM (0) TO (100);
                CREATE TABLE sale_2 PARTITION OF sale FOR VALUES FROM (100) TO (200);
                INSERT INTO sale SELECT id * 4, id, name FROM account;
                CREATE TABLE sale_3 (note text, dropped int, account_id int, id int NOT NULL);
                INSERT INTO sale_3 SELECT name, 0, id, 200 + id FROM account;
                ALTER TABLE sale_3 DROP dropped
                """);
        fixture.startCluster(RULES + "  - {table: sale, child_of: account}\n", 1);
        fixture.stopOfflineOffices();
        fixture.applyChanges(
                "UPDATE sale SET id = id + 101 WHERE id < 50; UPDATE sale_2 SET note = 'direct'",
                "ALTER TABLE sale ATTACH PARTITION sale_3 FOR VALUES FROM (200) TO (300)",
                "UPDATE sale_3 SET account_id = 1 + account_id % 40, note = 'other column order'",
                "CREATE TABLE sale_4 PARTITION OF sale FOR VALUES FROM (300) TO (400); INSERT INTO sale_4 SELECT 300 + id, id FROM account",
                "UPDATE sale_1 SET note = 'attached'; ALTER TABLE sale DETACH PARTITION sale_1; UPDATE sale_1 SET note = 'detached'",
                "ALTER TABLE sale DETACH PARTITION sale_2 CONCURRENTLY",
                "TRUNCATE sale_4");
        fixture.catchUpOfflineOffices();
    }

    @Test
    void replicatesReferencedInheritanceParentWithoutItsChildren() {
        source.execute("""
        CREATE TABLE old_product (PRIMARY KEY (id)) INHERITS (product);
        INSERT INTO old_product SELECT id, 'old', NULL, weight FROM product
        """);
        String rules = RULES.replace("tables:", "tables:\n  old_product: {exclude_columns: [cost]}");
        fixture.startCluster(rules + "  - {table: old_product, all_offices: true, where: id < 10}\n", 1);
        fixture.applyChanges("UPDATE product SET weight = -weight");
        assertThat(fixture.getOffices())
                .allSatisfy(office -> assertThat(office.getDatabase().queryRows("SELECT code FROM product"))
                        .isNotEmpty()
                        .doesNotContain("old"));
        fixture.getBase().getCluster().runCommand("verify").requireSuccess();
    }

    @Test
    void followsChangesThatFireNoTrigger() {
        source.execute("""
                CREATE TYPE grade AS ENUM ('low', 'high');
                CREATE TYPE size AS (width int, height int);
                ALTER TABLE product ADD grade grade DEFAULT 'low', ADD size size DEFAULT '(1,2)'
                """);
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();
        fixture.applyChanges(
                "ALTER TABLE price DISABLE TRIGGER USER; UPDATE price SET amount = 1 WHERE id < 50; ALTER TABLE price ENABLE TRIGGER USER",
                "ALTER TABLE account DISABLE TRIGGER USER; UPDATE account SET branch_id = 1 + branch_id % 4",
                "ALTER TYPE grade RENAME VALUE 'low' TO 'standard'",
                "ALTER TYPE size ADD ATTRIBUTE depth int",
                "VACUUM FULL product");
        fixture.catchUpOfflineOffices();
    }

    @Test
    void appliesUniqueSwapAndTruncateAtomically() {
        fixture.startCluster(RULES, 1);
        ClusterFixture base = fixture.getBase();
        base.recordCommits("1", "2", "3", "4");
        fixture.getOffices().forEach(base::observeOffice);
        for (String script : List.of(
                "UPDATE product SET code = 'temporary' || id; UPDATE product SET code = 'P' || (102 - id)",
                "TRUNCATE price; INSERT INTO price SELECT id, id, id, 1 FROM account WHERE id <= 8")) {
            fixture.stopOfflineOffices();
            base.commitSql(script);
            fixture.catchUpOfflineOffices();
        }
        assertThat(fixture.getOffices())
                .allSatisfy(office -> assertThat(office.getDatabase().queryLong("SELECT count(*) FROM product"))
                        .isEqualTo(2));
    }

    @Test
    void matchesKeysAcrossTypesAndCollations() {
        List<String> cases = List.of(
                "varchar(8)|char(4)|'abcd'|'abcd'",
                "char(4)|text|'a'|'a'",
                "char(6)|char(4)|'a'|'a'",
                "char(4)|varchar(8)|'a'|'a '",
                "text COLLATE \"en-x-icu\"|text COLLATE \"C\"|'é'|'é'",
                "bigint|smallint|1|1",
                "numeric|int|10.00|10",
                "numeric|numeric|1.50|1.5",
                "numeric|numeric(6, 2)|10|10",
                "numeric(6, 2)|numeric|1.1|1.100",
                "numeric(30, 4)|numeric(15, 4)|0.0001|0.0001",
                "double precision|int|7|7",
                "real|real|'-0'|0",
                "timestamptz|timestamptz(0)|'2024-01-01 02:00+02'|'2024-01-01Z'");
        StringBuilder rules = new StringBuilder(RULES);
        StringBuilder reassignment = new StringBuilder();
        for (int index = 0; index < cases.size(); index++) {
            String[] fields = cases.get(index).split("\\|", -1);
            source.execute(String.format(Locale.ROOT, """
                    CREATE TABLE parent_%1$d (id %2$s PRIMARY KEY, branch_id int);
                    CREATE TABLE child_%1$d (id int PRIMARY KEY, parent_id %3$s REFERENCES parent_%1$d);
                    INSERT INTO parent_%1$d VALUES (%4$s, 1);
                    INSERT INTO child_%1$d VALUES (1, %5$s)
                    """, index, fields[0], fields[1], fields[2], fields[3]));
            rules.append("  - {table: parent_N, office_column: branch_id}\n  - {table: child_N, child_of: parent_N}\n"
                    .replace("_N", "_" + index));
            reassignment.append("UPDATE parent_" + index + " SET branch_id = 3 - branch_id;");
        }
        fixture.startCluster(rules.toString(), 1);
        fixture.applyChanges(reassignment.toString(), reassignment.toString());

        // A char(n) that references varchar is stored without its padding, which the oracle does not model.
        source.execute(
                "INSERT INTO parent_0 VALUES ('a', 1), ('a ', 3), ('b', 2); INSERT INTO child_0 VALUES (2, 'a '), (3, 'b')");
        fixture.getBase().getCluster().waitForOffices(fixture.getOffices());
        assertThat(fixture.getOffices())
                .map(office -> office.getDatabase().queryRows("SELECT parent_id FROM child_0 WHERE id > 1"))
                .containsExactly(List.of("a"), List.of("b"), List.of(), List.of());
        assertThat(fixture.getOffices().getFirst().getDatabase().queryRows("PRAGMA foreign_key_check"))
                .isEmpty();
        fixture.getBase().getCluster().runCommand("verify").requireSuccess();
    }
}
