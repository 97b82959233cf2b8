package dev.slicerelay.system.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A token denotes the same branch through changes of the offices table. */
final class OfficeIdentityTest {
    private static final String RULES = "offices: branch\nrules:\n  - {table: customer, office_column: branch_id}\n";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();

    @Test
    void citextOfficeKeepsItsRowsTokenAndCommandsThroughChangeOfCase() {
        Database office = startOffice("Leeds", """
                CREATE EXTENSION citext; CREATE TABLE branch (id citext PRIMARY KEY); INSERT INTO branch VALUES ('Leeds'), ('York');
                CREATE TABLE customer (id int PRIMARY KEY, branch_id citext REFERENCES branch);
                INSERT INTO customer VALUES (1, 'Leeds'), (2, 'York')""");

        source.execute("UPDATE branch SET id = upper(id); INSERT INTO customer VALUES (3, 'leeds')");

        cluster.runHelperCommand("wait", "--office", "Leeds").requireSuccess();
        assertThat(office.queryRows("SELECT id FROM customer")).containsExactly("1", "3");
        cluster.runHelperCommand("verify", "--office", "LEEDS").requireSuccess();
        assertThat(fixture.readJson("token", "list").findValuesAsText("officeExists"))
                .containsOnly("true");
        cluster.runHelperCommand("pause", "--office", "LEEDS").requireSuccess();
        assertThat(cluster.runHelperCommand("wait").stdout()).contains("Paused offices: Leeds");
    }

    @Test
    void movedKeyPausesUntilTokenIsRevoked() {
        fixture.allowWarning("the key of table branch has moved");
        Database office = startOffice("2", """
                CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (2), (7);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int REFERENCES branch); INSERT INTO customer VALUES (1, 2), (2, 7)""");

        source.execute("""
                BEGIN; ALTER TABLE branch DROP CONSTRAINT branch_pkey CASCADE; ALTER TABLE branch ADD number serial PRIMARY KEY;
                UPDATE customer SET branch_id = number FROM branch WHERE branch.id = branch_id;
                ALTER TABLE customer ADD FOREIGN KEY (branch_id) REFERENCES branch; COMMIT""");

        assertThat(cluster.runHelperCommand("wait", "--timeout", "5s").exitStatus())
                .isNotZero();
        assertThat(office.queryRows("SELECT id FROM customer")).containsExactly("1");
        assertThat(cluster.runHelperCommand("status").stdout()).contains("offices [2] may denote other rows");
        cluster.getOffices().getFirst().stop();
        cluster.runHelperCommand("token", "revoke", "--office", "2").requireSuccess();
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> source.queryLong(
                                "SELECT count(*) FROM slicerelay.installation WHERE bindings LIKE '%\"number\"]%'")
                        > 0);
        Database renumbered = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        cluster.runHelperCommand("wait", "--office", "1").requireSuccess();
        assertThat(renumbered.queryRows("SELECT id FROM customer")).containsExactly("1");
    }

    private Database startOffice(String officeId, String schema) {
        source.execute(schema);
        fixture.installRules(RULES);
        cluster.startRelay();
        Database office = cluster.startOffice(officeId, DatabaseKind.SQLITE).getDatabase();
        cluster.waitForOffices(cluster.getOffices());
        return office;
    }
}
