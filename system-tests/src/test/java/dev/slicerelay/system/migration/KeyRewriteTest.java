package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Local values follow their rows when a rewrite renumbers a key, whatever else its transaction writes. */
class KeyRewriteTest {
    private static final String UPDATE_ALL = "UPDATE item SET price = price + 1;";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final List<Database> offices = new ArrayList<>();

    @BeforeEach
    void startCluster() {
        fixture.allowWarning("is no longer replicated");
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE item (id int PRIMARY KEY, name text, price int);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO item SELECT n, 'n' || n, 10 FROM generate_series(1, 5) n""");
        fixture.installRules("{offices: branch, rules: [{table: item, all_offices: true}]}");
        cluster.startRelay();
        offices.add(cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase());
        offices.add(cluster.startOffice("2", DatabaseKind.POSTGRESQL).getDatabase());
        fixture.awaitExactSlices();
        offices.forEach(office -> office.execute("ALTER TABLE item ADD shelf text; UPDATE item SET shelf = name"));
    }

    @Test
    void rowsWithDistinctContentsNeedNoDeclaration() {
        for (String migration : List.of(
                UPDATE_ALL + "ALTER TABLE item ALTER id TYPE bigint USING 6 - id",
                "ALTER TABLE item ALTER id TYPE int USING id + 1;" + UPDATE_ALL,
                "ALTER TABLE item ALTER id TYPE int USING 8 - id",
                UPDATE_ALL + "ALTER TABLE item ALTER id TYPE int USING id - 1;" + UPDATE_ALL,
                UPDATE_ALL + "ALTER TABLE item ALTER id TYPE text USING 6 - id;" + UPDATE_ALL,
                UPDATE_ALL + "ALTER TABLE item ALTER id TYPE text USING 'x' || id;" + UPDATE_ALL,
                "ALTER TABLE item ADD new_id int; UPDATE item SET new_id = substr(id, 2)::int;"
                        + "ALTER TABLE item ALTER new_id TYPE bigint USING 6 - new_id; ALTER TABLE item DROP id;"
                        + "ALTER TABLE item RENAME new_id TO id; ALTER TABLE item ADD PRIMARY KEY (id)",
                "ALTER TABLE item ALTER id TYPE bigint USING 6 - id; ALTER TABLE item ADD code int; UPDATE item SET code = id;"
                        + "ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (code)",
                "ALTER TABLE item ALTER code TYPE int USING 6 - code; ALTER TABLE item ADD number text;"
                        + "UPDATE item SET number = code; ALTER TABLE item DROP code, ADD PRIMARY KEY (number)")) {
            deliverSql(migration);
            for (Database office : offices) {
                assertThat(office.queryRows("SELECT name FROM item WHERE shelf = name"))
                        .as(migration)
                        .hasSize(5);
            }
        }
    }

    @Test
    void equalRowsNeedNoDeclarationIfTheRewriteKeepsTheirKeys() {
        deliverSql("UPDATE item SET name = 'same'; ALTER TABLE item ALTER id TYPE bigint;" + UPDATE_ALL
                + "UPDATE item SET id = 9 WHERE id = 5");
        // Its records fit the layouts before and after it.
        deliverSql(UPDATE_ALL + "ALTER TABLE item DROP name, ADD code text, ALTER id TYPE int;" + UPDATE_ALL);

        assertShelves("1|n1", "2|n2", "3|n3", "4|n4", "9|n5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE item SET name = 'n' || id % 2, price = 0",
                "ALTER TABLE item DISABLE TRIGGER USER;" + UPDATE_ALL + "ALTER TABLE item ENABLE TRIGGER USER"
            })
    void officesWaitIfNothingProvesTheMapping(String update) {
        fixture.allowWarning("nothing proves which rows");

        fixture.commitSql(update + "; ALTER TABLE item ALTER id TYPE bigint USING id % 5 + 1");

        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> cluster.runHelperCommand("status").stdout().contains("slicerelay declare key item"));
        assertShelves("1|n1", "2|n2", "3|n3", "4|n4", "5|n5");
        cluster.runHelperCommand("declare", "key", "item", "--none").requireSuccess();
        fixture.awaitExactSlices();
        assertShelves("1|null", "2|null", "3|null", "4|null", "5|null");
    }

    private void assertShelves(String... expectedRows) {
        for (Database office : offices) {
            assertThat(office.queryRows("SELECT id, shelf FROM item ORDER BY id"))
                    .containsExactly(expectedRows);
        }
    }

    private void deliverSql(String sql) {
        fixture.commitSql(sql);
        cluster.waitForOffices(cluster.getOffices());
    }
}
