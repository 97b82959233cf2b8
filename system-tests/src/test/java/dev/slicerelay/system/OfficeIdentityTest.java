package dev.slicerelay.system;

import static org.assertj.core.api.Assertions.assertThat;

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
        assertThat(source.queryRows("SELECT DISTINCT office_exists::text FROM slicerelay.credential"))
                .containsExactly("true");
        cluster.runHelperCommand("pause", "--office", "LEEDS").requireSuccess();
        assertThat(cluster.runHelperCommand("wait").stdout()).contains("Paused offices: Leeds");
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
