package dev.slicerelay.system.migration;

import static dev.slicerelay.system.migration.SchemaChangeFixture.RULES;
import static dev.slicerelay.system.migration.SchemaChangeFixture.readColumnNames;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class RuleChangeTest {
    @RegisterExtension
    final SchemaChangeFixture fixture = new SchemaChangeFixture();

    private final ClusterFixture base = fixture.getBase();
    private final Database source = base.getSource();

    @Test
    void deliversOnlyThePlannedDifferenceInOneTransaction() throws IOException {
        fixture.startCluster(RULES, 2);
        base.recordCommits("1", "2", "3", "4");
        fixture.getOffices().forEach(base::observeOffice);
        fixture.stopOfflineOffices();
        String rules = RULES.replace("closed_on IS NULL", "id > 4") + "  - {table: region, all_offices: true}\n";
        JsonNode plan = new ObjectMapper()
                .readTree(fixture.runWithRules(
                                rules, "plan", "--json", "--office=1", "--office=2", "--office=3", "--office=4")
                        .requireSuccess());
        assertThat(fixture.runWithRules(rules.replace("region", "regoin"), "init")
                        .exitStatus())
                .isEqualTo(2);
        fixture.awaitExactSlices("plan and a refused init");

        fixture.installRules(rules);
        fixture.catchUpOfflineOffices();
        for (int index = 0; index < 4; index++) {
            long plannedCount = plan.path("offices")
                    .path(index)
                    .path("tables")
                    .valueStream()
                    .mapToLong(table -> table.required("gainedCount").asLong()
                            + table.required("lostCount").asLong())
                    .sum();
            assertThat(fixture.readDeliverySizes(fixture.getOffices().get(index)))
                    .hasSize(2)
                    .endsWith(plannedCount);
        }
    }

    @Test
    void excludesColumnAfterRename() throws IOException {
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();
        fixture.renameInOracle("[cost]", "[purchase_cost]");
        fixture.applyChanges(
                "ALTER TABLE product RENAME cost TO purchase_cost; UPDATE product SET purchase_cost = 'confidential', weight = 0");
        fixture.renameInOracle("[purchase_cost]", "[purchase_cost, cost, color]");
        fixture.applyChanges("ALTER TABLE product ADD cost text DEFAULT 'confidential', ADD color text");
        assertThat(fixture.getBase().readJson("status").toString()).contains("Column product.color awaits init");
        assertThat(readColumnNames(fixture.getOffices().getFirst(), "product")).doesNotContain("color");
        CommandResult staleInit = fixture.runWithRules(RULES, "init");
        assertThat(staleInit.exitStatus()).isEqualTo(2);
        assertThat(staleInit.stderr()).contains("line 3", "renamed to \"purchase_cost\"");

        fixture.installRules(RULES.replace("[cost]", "[purchase_cost, cost, code]"));
        fixture.catchUpOfflineOffices();
        for (OfficeProcess office : fixture.getOffices()) {
            assertThat(readColumnNames(office, "product")).containsExactlyInAnyOrder("id", "weight", "color");
            try (Stream<Path> files = Files.walk(office.getDirectory())) {
                assertThat(files.filter(Files::isRegularFile))
                        .allSatisfy(file -> assertThat(file)
                                .content(StandardCharsets.ISO_8859_1)
                                .doesNotContain("confidential"));
            }
        }
    }

    @Test
    void pausesUntilInvalidatedRulesAreReplaced() {
        fixture.startCluster(RULES, 1);
        fixture.stopOfflineOffices();
        source.execute("ALTER TABLE account DROP closed_on");
        assertPaused("has no column \"closed_on\"");
        base.allowWarning("\"price\" does not exist");
        source.execute("DROP TABLE price");
        fixture.installRules(
                RULES.replace("closed_on IS NULL", "id > 4").replace("  - {table: price, child_of: account}\n", ""),
                "--allow-removal");
        fixture.catchUpOfflineOffices();
        assertThat(fixture.getOffices())
                .allSatisfy(
                        office -> assertThat(readColumnNames(office, "price")).isEmpty());
    }

    @Test
    void neverDeliversSliceReducedByRowLevelSecurity() {
        source.execute(
                "ALTER TABLE price ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY low_ids ON price USING (id < 10)");
        CommandResult refusedInit = fixture.runWithRules(RULES, "init");
        assertThat(refusedInit.exitStatus()).isEqualTo(2);
        assertThat(refusedInit.stderr()).contains("table price has row-level security", "BYPASSRLS");

        source.execute("ALTER TABLE price NO FORCE ROW LEVEL SECURITY");
        fixture.startCluster(RULES, 1);
        source.execute("ALTER TABLE price FORCE ROW LEVEL SECURITY, ALTER amount TYPE numeric(8, 2) USING amount + 1");
        assertPaused("row-level security");
        fixture.applyChanges("ALTER TABLE price NO FORCE ROW LEVEL SECURITY");
    }

    /** Asserts that {@code status} reports {@code cause}, that writes succeed and that only the first load is delivered. */
    private void assertPaused(String cause) {
        base.allowWarning(cause);
        fixture.commitWrites();
        Polling.waitUntil(
                "status reports " + cause,
                ClusterFixture.TIMEOUT,
                () -> base.getCluster().runCommand("status").stdout().contains(cause));
        assertThat(base.getCluster().runCommand("wait", "--timeout", "1s").exitStatus())
                .isNotZero();
        assertThat(fixture.getOffices())
                .allSatisfy(
                        office -> assertThat(fixture.readDeliverySizes(office)).hasSize(1));
    }
}
