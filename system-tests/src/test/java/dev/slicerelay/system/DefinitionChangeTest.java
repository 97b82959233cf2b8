package dev.slicerelay.system;

import static dev.slicerelay.system.SchemaChangeFixture.RULES;
import static dev.slicerelay.system.SchemaChangeFixture.readColumnNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes of the definition that keep the key graph, which relays apply to their stores without a rebuild. */
final class DefinitionChangeTest {
    @RegisterExtension
    final SchemaChangeFixture fixture = new SchemaChangeFixture();

    private final Database source = fixture.getBase().getSource();
    private final LocalCluster cluster = fixture.getBase().getCluster();

    @Test
    void offlineOfficesCrossSeveralChangesAndRelayRestart() {
        fixture.startCluster(RULES, 1);
        RelayProcess relay = cluster.getRelays().getFirst();
        fixture.stopOfflineOffices();

        // The offline offices keep their values of these two columns, which the relay has lost and never sees change.
        fixture.installRules(RULES.replace("tables:", "tables:\n  account: {exclude_columns: [remark]}"));
        fixture.applyChanges("UPDATE account SET remark = NULL WHERE id < 20; DELETE FROM price WHERE id < 30");
        fixture.installRules(RULES.replace("closed_on IS NULL", "id > 8"));
        fixture.applyChanges(
                "ALTER TABLE price DROP amount",
                "ALTER TABLE price ADD amount numeric(8, 2); INSERT INTO price VALUES (1, 10, 1, 5)",
                """
                UPDATE account SET branch_id = 1 + branch_id % 4 WHERE id < 15;
                ALTER TABLE account DROP name, ADD tier int DEFAULT 1;
                UPDATE account SET branch_id = 3, tier = 2 WHERE id > 30;
                DELETE FROM price WHERE id > 280
                """);
        fixture.getOffices().forEach(OfficeProcess::kill);
        relay.stop();
        relay.start();
        fixture.catchUpOfflineOffices();

        assertThat(countBuilds(relay)).isOne();
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void officesFailOverToRelaysThatMissedTheChange() {
        fixture.getBase().allowWarning(FaultWarnings.LOST_RELAY + "|Reconnecting to the source");
        fixture.startCluster(RULES, 2);
        RelayProcess first = cluster.getRelays().getFirst();
        RelayProcess second = cluster.getRelays().getLast();
        fixture.stopOfflineOffices();

        second.pause();
        fixture.applyChanges("ALTER TABLE account DROP remark", "ALTER TABLE price ADD note text DEFAULT 'new'");
        first.kill();
        second.resume();
        fixture.applyChanges("ALTER TABLE price ALTER note DROP DEFAULT, ALTER note TYPE int USING id");
        second.kill();
        first.start();
        fixture.applyChanges("UPDATE account SET branch_id = 1 + branch_id % 4");
        fixture.catchUpOfflineOffices();
    }

    @Test
void officesStayWithTheirRelaysThroughSwitchAndRebuild() {
    fixture.startCluster(RULES, 2);
    List<Integer> logLengths = fixture.getOffices().stream().map(office -> office.readLog().length()).toList();
    fixture.applyChanges("ALTER TABLE price ADD note text", "ALTER TABLE account ADD FOREIGN KEY (region_id) REFERENCES region");
    for (int index = 0; index < logLengths.size(); index++) {
        String log = fixture.getOffices().get(index).readLog().substring(logLengths.get(index));
        assertThat(Pattern.compile("(?s)Relay (\\S+) ended the session.*?(?:connected to|Moving from) relay (\\S+)").matcher(log).results())
                .hasSizeGreaterThanOrEqualTo(2)
                .allSatisfy(match -> assertThat(match.group(2)).isEqualTo(match.group(1)));
    }
}

@Test void waitIncludesMigrationWithoutRowChange() {
        fixture.startCluster(RULES, 1);

        source.execute("ALTER TABLE account RENAME closed_on TO ended_on; ALTER TABLE counter RENAME TO a_counter");
        cluster.waitForOffices(fixture.getOffices());

        assertThat(fixture.getOffices()).allSatisfy(office -> {
            assertThat(readColumnNames(office, "account")).contains("ended_on");
            assertThat(fixture.readDeliverySizes(office)).hasSize(1);
        });
        assertThat(countBuilds(cluster.getRelays().getFirst())).isOne();
    }

    @Test
    void parkedRowOfUnaffectedTableSurvivesMigrations() {
        fixture.startCluster(RULES, 1);
        Database office = fixture.getOffices().get(1).getDatabase();
        office.execute("ALTER TABLE counter ADD CONSTRAINT single CHECK (id = 1)");

        for (String script : List.of(
                "INSERT INTO counter VALUES (2, 0)",
                "CREATE INDEX ON price (amount); UPDATE price SET amount = amount + 1",
                "ALTER TABLE price ADD note text")) {
            source.execute(script);
            cluster.waitForOffices(fixture.getOffices());
            fixture.getBase().awaitExceptions("parked counter 2");
        }
        office.execute("ALTER TABLE counter DROP CONSTRAINT single");

        fixture.getBase().awaitExceptions();
        fixture.awaitExactSlices("the removal of the constraint");
    }

    private static long countBuilds(RelayProcess relay) {
        return Pattern.compile("Copying \\d+ tables")
                .matcher(relay.readLog())
                .results()
                .count();
    }
}
