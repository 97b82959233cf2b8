package dev.slicerelay.system.replication;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each transaction fills enough of the journal for the relay to read it by pages, and to pack its rows in groups. */
class BulkTransactionTest {
    private static final String INSERT_SALES = """
            INSERT INTO sale SELECT n, CASE WHEN n %% 20 = 0 THEN 1 + n / 20 %% 2 END, n %% 700, (
                SELECT string_agg(md5(n || '.%1$d.' || part), '') FROM generate_series(1, 8) part)
            FROM generate_series(%2$d, %3$d) n;
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void keepsACurrentAndAReturningOfficeExact() {
        fixture.commitSql("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                INSERT INTO branch VALUES (1), (2);
                CREATE TABLE product (id integer PRIMARY KEY);
                INSERT INTO product SELECT generate_series(0, 999);
                CREATE TABLE sale (id integer PRIMARY KEY, branch_id integer REFERENCES branch,
                    product_id integer REFERENCES product, note text)
                """);
        fixture.installRules("{offices: branch, rules: [{table: sale, office_column: branch_id}]}");
        fixture.getCluster().startRelay();
        OfficeProcess current = fixture.getCluster().startOffice("1", DatabaseKind.SQLITE);
        OfficeProcess returning = fixture.getCluster().startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        fixture.commitSql(String.format(Locale.ROOT, INSERT_SALES, 0, 1, 60_000));
        fixture.awaitExactSlices();
        returning.stop();

        fixture.commitSql("""
                UPDATE sale SET product_id = product_id + 200 WHERE id % 10 < 7;
                UPDATE sale SET branch_id = 3 - branch_id WHERE id % 60 = 0;
                UPDATE sale SET id = -id WHERE id BETWEEN 1000 AND 2000;
                DELETE FROM sale WHERE id BETWEEN 20001 AND 40000;
                """ + String.format(Locale.ROOT, INSERT_SALES, 1, 20_001, 30_000)
                + String.format(Locale.ROOT, INSERT_SALES, 1, 60_001, 70_000));
        fixture.awaitExactSlices();

        current.stop();
        // Only the membership log can then tell the office what it has lost.
        fixture.getCluster().getRelays().getFirst().stop();
        fixture.getCluster().getRelays().getFirst().start();
        returning.start();
        fixture.awaitExactSlices();
    }
}
