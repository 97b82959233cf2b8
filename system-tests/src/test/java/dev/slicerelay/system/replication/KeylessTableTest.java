package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A table without a key is replicated as a multiset of whole rows. */
class KeylessTableTest {
    private static final String RULES = """
            offices: branch
            rules:
              - {table: stock, office_column: branch_id}
            """;
    private static final String VISIT_RULE = "  - {table: visit, all_offices: true}";
    private static final String STOCK_TABLE =
            "CREATE TABLE stock (branch_id integer, product_id integer, quantity numeric, note text)";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void officesHoldEachRowAsOftenAsTheSource() {
        fixture.getSource().execute(STOCK_TABLE + """
                ; CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE product (id int PRIMARY KEY);
                ALTER TABLE stock ADD FOREIGN KEY (product_id) REFERENCES product;
                CREATE TABLE visit (day int, detail json, code char(3), fee money) PARTITION BY LIST ((day % 2));
                CREATE TABLE visit_even PARTITION OF visit FOR VALUES IN (0);
                CREATE TABLE visit_odd PARTITION OF visit DEFAULT;
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO product SELECT generate_series(0, 9);
                INSERT INTO stock SELECT 1 + n % 2, nullif(n % 5, 0), 1.0, NULL FROM generate_series(1, 1000) n;
                INSERT INTO visit SELECT n % 4, '{}', 'a', 1.5 FROM generate_series(1, 20) n""");
        fixture.installRules(RULES);
        RelayProcess relay = cluster.startRelay();
        Database sqlite = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        Database postgres = cluster.createOfficeDatabase("2", DatabaseKind.POSTGRESQL);
        postgres.execute(STOCK_TABLE);
        cluster.startOffice("2", postgres, List.of(relay.getAddress()));
        fixture.awaitExactSlices();
        assertThat(cluster.runCommand("explain", "--office", "1", "--table", "stock", "--key", "1,2,1.0,NULL")
                        .requireSuccess())
                .contains("stock (1, 2, 1.0, NULL) is selected");

        fixture.installRules(RULES + VISIT_RULE);
        applyChanges(
                "DELETE FROM stock WHERE ctid < '(0,38)'; UPDATE stock SET quantity = 1.00, branch_id = 2 WHERE ctid < '(0,60)'",
                "INSERT INTO stock TABLE stock; UPDATE visit SET day = day + 1 WHERE ctid < '(0,4)'",
                "ALTER TABLE stock ADD shelf text; DELETE FROM stock WHERE ctid < '(0,80)'",
                "ALTER TABLE stock ADD is_counted boolean DEFAULT true, DROP quantity",
                "DELETE FROM stock WHERE ctid < '(0,99)'; TRUNCATE visit_odd; INSERT INTO visit VALUES (1), (1), (2), (2)");
        cluster.runCommand("verify").requireSuccess();

        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        relay.stop();
        fixture.commitSql("DELETE FROM stock WHERE ctid < '(0,120)'");
        relay.start();
        applyChanges("ALTER TABLE visit DETACH PARTITION visit_even", "ALTER TABLE stock ADD id serial PRIMARY KEY");

        Stream.of(sqlite, postgres)
                .forEach(
                        office -> office.execute("ALTER TABLE stock ADD remark integer; UPDATE stock SET remark = id"));
        fixture.allowWarning("no longer has a primary key");
        fixture.commitSql("ALTER TABLE stock DROP CONSTRAINT stock_pkey");
        fixture.installRules(RULES + VISIT_RULE);
        fixture.awaitExactSlices();
        applyChanges("ALTER TABLE stock ADD PRIMARY KEY (id)");
        for (Database office : List.of(sqlite, postgres)) {
            assertThat(office.queryLong("SELECT count(*) FROM stock WHERE remark IS DISTINCT FROM id"))
                    .isZero();
        }
    }

    private void applyChanges(String... transactions) {
        for (String sql : transactions) {
            fixture.commitSql(sql);
            fixture.awaitExactSlices();
        }
    }
}
