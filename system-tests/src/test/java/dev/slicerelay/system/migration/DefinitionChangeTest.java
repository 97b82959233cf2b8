package dev.slicerelay.system.migration;

import static dev.slicerelay.system.migration.SchemaChangeFixture.RULES;
import static dev.slicerelay.system.migration.SchemaChangeFixture.readColumnNames;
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
    void officesKeepTheirSessionsThroughDefinitionChanges() {
        fixture.startClusterWithApprovedRegion(2);
        List<Integer> logLengths = fixture.getOffices().stream()
                .map(office -> office.readLog().length())
                .toList();
        fixture.applyChanges(
                "ALTER TABLE price ADD note text",
                "CREATE INDEX ON price (note)",
                "ALTER TABLE account ADD FOREIGN KEY (region_id) REFERENCES region",
                "ALTER TABLE product ALTER id TYPE bigint",
                "ALTER TABLE price DROP product_id",
                "DROP TABLE region CASCADE");
        for (int index = 0; index < logLengths.size(); index++) {
            String log = fixture.getOffices().get(index).readLog().substring(logLengths.get(index));
            assertThat(log).doesNotContain("the session");
        }
    }

    @Test
    void waitIncludesMigrationWithoutRowChange() {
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
    void addedAndDroppedColumnsSendNoRows() {
        fixture.startCluster(RULES, 1);
        for (String script : List.of("ALTER TABLE price ADD note text", """
            ALTER TABLE price ADD a bigint NOT NULL DEFAULT -9223372036854775808, ADD b boolean DEFAULT true,
                ADD c numeric(15, 6) DEFAULT -123456789.000001, ADD d numeric(4, 2) DEFAULT 1, ADD e numeric DEFAULT 1.50,
                ADD f real DEFAULT 0.1, ADD g float8 DEFAULT 0, ADD h text DEFAULT E'it''s \\\\ ), "?" {fn x} --\\né😀',
                ADD i text DEFAULT '', ADD j text DEFAULT 'NULL', ADD k char(4) DEFAULT '007', ADD l bytea DEFAULT '\\x00ff',
                ADD m date DEFAULT 'infinity', ADD n timestamptz DEFAULT '2020-01-02 03:04:05.678+01',
                ADD o time DEFAULT '24:00',
                ADD p int[] DEFAULT '{{1,NULL},{2,3}}', ADD q text[] DEFAULT '{}', ADD r jsonb DEFAULT '{"a": 1.0}',
                ADD s interval DEFAULT '-1 day 2 hours', ADD t money DEFAULT 1.5, ADD u bit(3) DEFAULT '101'
            """, "ALTER TABLE price DROP amount, DROP b")) {
            source.execute(script);
            fixture.awaitExactSlices(script);
        }
        assertThat(fixture.getOffices())
                .allSatisfy(
                        office -> assertThat(fixture.readDeliverySizes(office)).hasSize(1));
        cluster.runCommand("verify").requireSuccess();
        fixture.applyChanges(
                "UPDATE price SET h = NULL, d = 2 WHERE id < 100",
                "ALTER TABLE price ALTER d TYPE text, ALTER j DROP DEFAULT, ALTER j TYPE int USING id",
                "ALTER TABLE price ADD v float8 DEFAULT '-0', ADD w float8 DEFAULT 5e-324, ADD x float8 DEFAULT random()");
        cluster.runCommand("verify").requireSuccess();
    }

    @Test
    void offlineOfficesGetInitialValuesThatRewriteRemovedFromCatalog() {
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();
        fixture.applyChanges(
                "ALTER TABLE price ADD tier int DEFAULT 1; ALTER TABLE account ADD tier int DEFAULT 2",
                "UPDATE account SET tier = NULL WHERE id < 9; DELETE FROM price WHERE id < 30",
                "VACUUM FULL price");
        fixture.catchUpOfflineOffices();
    }

    @Test
    void partitionedTableHasInitialValuesOfItsPartitions() {
        source.execute("""
            CREATE TABLE entry (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE entry_low PARTITION OF entry FOR VALUES FROM (0) TO (5);
            CREATE TABLE entry_high PARTITION OF entry DEFAULT;
            INSERT INTO entry SELECT generate_series(0, 9)
            """);
        fixture.startCluster(RULES + "  - {table: entry, all_offices: true}\n", 1);
        source.execute("ALTER TABLE entry ADD tier int DEFAULT 1; UPDATE entry SET tier = 2 WHERE id = 7");
        fixture.awaitExactSlices("the new column");
        assertThat(fixture.getOffices())
                .allSatisfy(office ->
                        assertThat(fixture.readDeliverySizes(office)).hasSize(2).endsWith(1L));
    }

    @Test
    void localColumnsReceiveOrRefuseInitialValues() {
        fixture.startCluster(RULES, 1);
        for (OfficeProcess office : fixture.getOffices().subList(0, 2)) {
            office.getDatabase().execute("ALTER TABLE price ADD tier integer");
            office.getDatabase().execute("ALTER TABLE counter ADD tier integer CHECK (tier < 5)");
        }
        fixture.applyChanges("ALTER TABLE price ADD tier int DEFAULT 1; UPDATE price SET tier = 2 WHERE id < 50");
        source.execute("ALTER TABLE counter ADD tier int DEFAULT 9");
        fixture.getBase().awaitExceptions("parked counter 1", "parked counter 1");
        fixture.applyChanges("UPDATE counter SET tier = 3");
        fixture.getBase().awaitExceptions();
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
