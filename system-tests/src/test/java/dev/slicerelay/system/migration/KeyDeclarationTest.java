package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.KnownIssue;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** If nothing proves which row is which after a change of key, only an office with local data on those rows waits for a declaration. */
class KeyDeclarationTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;
    private OfficeProcess office;

    @BeforeEach
    void startCluster() {
        fixture.allowWarning("is no longer replicated");
        fixture.allowWarning("nothing proves which rows");
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE item (id int PRIMARY KEY, name text);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO item SELECT n, 'same' FROM generate_series(1, 3) n""");
        fixture.installRules("{offices: branch, rules: [{table: item, all_offices: true}]}");
        relay = cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        office.getDatabase().execute("ALTER TABLE item ADD shelf text; UPDATE item SET shelf = 's' || id");
    }

    @Test
    void declarationEndsTheWaitAndDoesNotApplyToALaterChange() {
        OfficeProcess other = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        fixture.commitSql(formatRewrite("id"));
        cluster.waitForOffices(List.of(other));
        awaitRequest();
        assertShelves("1|s1", "2|s2", "3|s3");
        cluster.runCommand("declare", "key", "item", "--copy").requireSuccess();
        fixture.awaitExactSlices();
        assertShelves("1|s1", "2|s2", "3|s3");

        fixture.commitSql("ALTER TABLE item ALTER id TYPE int USING id + 10");
        awaitRequest();
        cluster.runCommand("declare", "key", "item", "--none").requireSuccess();
        fixture.awaitExactSlices();

        assertShelves("11|null", "12|null", "13|null");
        assertThat(office.getDatabase().queryRows("SELECT value FROM _slicerelay_local_value"))
                .containsExactlyInAnyOrder("s1", "s2", "s3");
    }

    @Test
    void relayThatWasBuiltAfterARenumberingUsesTheDeclaredColumns() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.commitSql("UPDATE item SET name = 'n' || id");
        fixture.awaitExactSlices();
        relay.stop();
        office.stop();
        fixture.commitSql(formatRewrite("4 - id"));
        cluster.startRelay();
        OfficeProcess restarted = cluster.startOffice("1", office.getDatabase(), cluster.getRelayAddresses());
        awaitRequest();

        CommandResult unknownColumn = cluster.runCommand("declare", "key", "item", "--by", "nmae");
        assertThat(unknownColumn.exitStatus()).isNotZero();
        assertThat(unknownColumn.stderr()).contains("no column \"nmae\"");
        assertThat(cluster.runHelperCommand("declare", "key", "item", "--copy", "--none")
                        .exitStatus())
                .isNotZero();
        cluster.runCommand("declare", "key", "item", "--by", "name").requireSuccess();
        cluster.waitForOffices(List.of(restarted));

        assertShelves("1|s3", "2|s2", "3|s1");
    }

    /** A rewrite has no change records. */
    private static String formatRewrite(String expression) {
        return "ALTER TABLE item ADD new_id int; ALTER TABLE item ALTER new_id TYPE bigint USING " + expression
                + "; ALTER TABLE item DROP id; ALTER TABLE item RENAME new_id TO id; ALTER TABLE item ADD PRIMARY KEY (id)";
    }

    @Test
    void relayThatWasBuiltAfterAnUpdateOfAKeyCarriesLocalValuesAlong() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        relay.stop();
        office.stop();
        fixture.commitSql("UPDATE item SET id = 7 WHERE id = 1");
        cluster.startRelay();

        cluster.waitForOffices(List.of(cluster.startOffice("1", office.getDatabase(), cluster.getRelayAddresses())));

        List<String> savedValues = office.getDatabase().queryRows("SELECT value FROM _slicerelay_local_value");
        List<String> values = office.getDatabase().queryRows("SELECT shelf FROM item WHERE id = 7 AND shelf NOTNULL");
        assertThat(savedValues.size() + values.size()).isOne();
        KnownIssue.expectFailure(
                "Local values do not follow a key that changed before the relay was built",
                "s1",
                () -> assertThat(values).containsExactly("s1"));
    }

    private void awaitRequest() {
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() ->
                        cluster.runHelperCommand("status").stdout().contains("slicerelay declare key item --copy"));
    }

    private void assertShelves(String... expectedRows) {
        assertThat(office.getDatabase().queryRows("SELECT id, shelf FROM item ORDER BY id"))
                .containsExactly(expectedRows);
    }
}
