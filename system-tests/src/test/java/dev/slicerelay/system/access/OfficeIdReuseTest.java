package dev.slicerelay.system.access;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A token never receives the rows of another branch that takes its id, although no rule reaches the offices table. */
class OfficeIdReuseTest {
    private static final String INSERT_BRANCHES = "INSERT INTO branch (city, id) VALUES ";
    private static final String REVEAL_CUSTOMER = "UPDATE customer SET name = 'secret'";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final Database source = fixture.getSource();
    private RelayProcess relay;
    private Database office;

    @BeforeEach
    void startCluster() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        source.execute("""
                CREATE TABLE branch (city text, id int PRIMARY KEY, loaded_at timestamptz DEFAULT clock_timestamp());
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int, name text);
                INSERT INTO branch VALUES ('Leeds, "North"', 1), ('York', 2);
                INSERT INTO customer VALUES (1, 1, 'own')""");
        fixture.installRules("{offices: branch, rules: [{table: customer, office_column: branch_id}]}");
        relay = cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();
        office.execute("CREATE TABLE received (name text)");
        office.execute(
                "CREATE TRIGGER log_update AFTER UPDATE ON customer BEGIN INSERT INTO received VALUES (new.name); END");
        office.execute(
                "CREATE TRIGGER log_insert AFTER INSERT ON customer BEGIN INSERT INTO received VALUES (new.name); END");
    }

    @Test
    void replacementInOneTransactionPausesOffice() {
        for (String replacement : List.of(
                "DELETE FROM branch WHERE id = 1;" + INSERT_BRANCHES + "('Hull', 1)",
                "UPDATE branch SET id = 3 WHERE id = 1; UPDATE branch SET id = 1 WHERE id = 2",
                "TRUNCATE branch;" + INSERT_BRANCHES + "('Hull', 1), ('York', 3)",
                "DELETE FROM branch;" + INSERT_BRANCHES + "('York', 1), ('Hull', 3)",
                "DELETE FROM branch; ALTER TABLE branch ADD note text;" + INSERT_BRANCHES + "('Bath', 1)")) {
            source.execute("BEGIN;" + replacement + ";" + REVEAL_CUSTOMER + "; COMMIT");

            requirePauseAndReinstate();
        }
    }

    @Test
    void insertionAfterUnrecordedRemovalPausesOffice() {
        List<String> removals = List.of(
                "DELETE FROM branch WHERE id = 1; ALTER TABLE branch ALTER city TYPE varchar(50)",
                "TRUNCATE branch;" + INSERT_BRANCHES + "('York', 2)",
                "ALTER TABLE branch RENAME TO old; CREATE TABLE branch (LIKE old INCLUDING ALL);"
                        + " INSERT INTO branch SELECT * FROM old WHERE id = 2; DROP TABLE old");
        for (int index = 0; index < removals.size(); index++) {
            source.execute("BEGIN;" + removals.get(index) + "; COMMIT");
            awaitEmptyOffice();
            source.execute("BEGIN;" + INSERT_BRANCHES + "('Hull " + index + "', 1);" + REVEAL_CUSTOMER + "; COMMIT");

            requirePauseAndReinstate();
        }
    }

    @Test
    void reinstatingAllTokensConfirmsIdsAfterRewrite() {
        source.execute("ALTER TABLE branch ALTER id TYPE int USING 3 - id;" + REVEAL_CUSTOMER);
        awaitPause();
        assertThat(office.queryRows("SELECT name FROM customer")).containsExactly("own");

        cluster.runHelperCommand("token", "reinstate", "--all").requireSuccess();

        fixture.awaitExactSlices();
    }

    @Test
    void replacementWhileNoRelayRunsPausesOffice() {
        for (boolean keepsStore : List.of(true, false)) {
            relay.stop();
            if (!keepsStore) {
                FileTrees.deleteTree(relay.getDataDirectory());
            }
            source.execute("DELETE FROM branch WHERE id = 1");
            source.execute(INSERT_BRANCHES + "('Hull " + keepsStore + "', 1);" + REVEAL_CUSTOMER);
            relay.start();

            requirePauseAndReinstate();
        }
    }

    @Test
    void replacementWhoseRecordsAreLostPausesOffice() {
        fixture.allowWarning("journal");
        relay.stop();
        source.execute("DELETE FROM branch WHERE id = 1;" + INSERT_BRANCHES + "('Hull', 1);" + REVEAL_CUSTOMER);
        source.execute(
                "TRUNCATE slicerelay.journal_0, slicerelay.journal_1, slicerelay.journal_2, slicerelay.journal_3");

        relay.start();

        requirePauseAndReinstate();
    }

    @Test
    void officeWhoseRowWasReplacedKeepsItsRows() {
        source.execute("BEGIN; DELETE FROM branch WHERE id = 1;" + INSERT_BRANCHES + "('Hull', 1);" + REVEAL_CUSTOMER
                + "; COMMIT");
        awaitPause();

        assertThat(cluster.runHelperCommand("wait", "--office", "1", "--timeout", "5s")
                        .exitStatus())
                .isOne();
        assertThat(office.queryRows("SELECT name FROM customer")).containsExactly("own");
        cluster.runHelperCommand("token", "reinstate", "--office", "1").requireSuccess();
        fixture.awaitExactSlices();
    }

    @Test
    void suspensionEmptiesOnlyTheEarlierOffice() {
        relay.stop();
        source.execute("DELETE FROM branch WHERE id = 1;" + INSERT_BRANCHES + "('Hull', 1)");
        cluster.runHelperCommand("token", "create", "--office", "1").requireSuccess();
        relay.start();
        assertThat(fixture.readJson("token", "list").findValuesAsText("paused")).containsExactly("true", "false");

        cluster.runHelperCommand("token", "suspend", "--office", "1").requireSuccess();

        awaitEmptyOffice();
        assertThat(fixture.readJson("token", "list").findValuesAsText("suspended"))
                .containsExactly("true", "false");
    }

    @Test
    void updatesAndReloadsKeepTokensUnderIdentityColumn() {
        source.execute("UPDATE branch SET city = 'Leeds' WHERE id = 1; ALTER TABLE branch ALTER city SET NOT NULL");
        fixture.installRules(
                "{offices: {table: branch, identity_column: city}, rules: [{table: customer, office_column: branch_id}]}");
        for (String removal : List.of("DELETE FROM branch;", "TRUNCATE branch;")) {
            String reload = INSERT_BRANCHES + "('Leeds', 1), ('York', 2)";
            source.execute("BEGIN;" + removal + reload + "; COMMIT");
            fixture.awaitExactSlices();
            source.execute(removal);
            awaitEmptyOffice();
            source.execute(reload);
            fixture.awaitExactSlices();
        }

        source.execute("BEGIN; UPDATE branch SET city = 'Hull' WHERE id = 1;" + REVEAL_CUSTOMER + "; COMMIT");

        requirePauseAndReinstate();
    }

    private void requirePauseAndReinstate() {
        awaitPause();
        assertThat(cluster.runHelperCommand("wait", "--office", "1", "--timeout", "1s")
                        .exitStatus())
                .isOne();
        assertThat(office.queryRows("SELECT name FROM received")).doesNotContain("secret");
        source.execute("UPDATE customer SET name = 'own'");
        cluster.runHelperCommand("token", "reinstate", "--office", "1").requireSuccess();
        fixture.awaitExactSlices();
        office.execute("DELETE FROM received");
    }

    private void awaitPause() {
        Polling.waitUntil(
                "status names the pause",
                TIMEOUT,
                () -> cluster.runHelperCommand("status").stdout().contains("token reinstate --office 1"));
    }

    private void awaitEmptyOffice() {
        Polling.waitUntil("an empty office", TIMEOUT, () -> office.queryLong("SELECT count(*) FROM customer") == 0);
    }
}
