package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What {@code init} reports and refuses when the rules change, and how {@code rules show} undoes a change. */
final class TableRemovalTest {
    private static final String RULES = Queries.loadResource(ShopSchema.class, "shop.yaml");
    private static final String TRUNCATED_RULES = RULES.substring(0, RULES.indexOf("  - {table: branch_list"));

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @BeforeEach
    void createTables() {
        fixture.commitSql(Queries.loadResource(ShopSchema.class, "shop.sql"));
    }

    @Test
    void refusesTableRemovalUntilAllowed() {
        fixture.installRules(RULES);
        List<String> installedState = readInstalledState();

        CommandResult refusal = cluster.runCommand("init", "--rules", writeRules(TRUNCATED_RULES));

        assertThat(refusal.exitStatus()).isEqualTo(2);
        assertThat(refusal.stderr()).contains("3 tables", "branch_list", "price_list", "--allow-removal");
        assertThat(readInstalledState()).isEqualTo(installedState);
        assertThat(cluster.runHelperCommand("rules", "show", "--previous").exitStatus())
                .isEqualTo(1);

        assertThat(runInit(TRUNCATED_RULES, "--allow-removal").requireSuccess()).contains("lose 3 tables");
        assertThat(runInit(TRUNCATED_RULES).requireSuccess()).doesNotContain("lose", "gain");
        assertThat(cluster.runHelperCommand("rules", "show").requireSuccess()).isEqualTo(TRUNCATED_RULES);
        String previous = cluster.runCommand("rules", "show", "--previous").requireSuccess();
        assertThat(previous).isEqualTo(RULES);
        assertThat(runInit(previous).requireSuccess()).contains("gain 3 tables");
    }

    @Test
    void reportsColumnsAndIgnoresRenames() {
        assertThat(cluster.runHelperCommand("rules", "show").exitStatus()).isEqualTo(2);
        fixture.installRules(RULES);

        assertThat(runInit(RULES + "tables: {product: {exclude_columns: [name]}}")
                        .requireSuccess())
                .contains("lose 1 column: product.name");
        assertThat(runInit(RULES + "tables: {product: {exclude_columns: [kind_id]}}")
                        .stdout())
                .contains("would gain 1 column: product.name", "would lose 2 tables", "family");
        fixture.commitSql("ALTER TABLE sale RENAME TO purchase; ALTER TABLE customer RENAME name TO title");
        assertThat(runInit(RULES.replace("sale", "purchase")).requireSuccess())
                .contains("gain 1 column: product.name")
                .doesNotContain("lose");
    }

    @Test
    void showsInstalledAndPreviousRulesWithCurrentNames() {
        String excludingRules = RULES + "tables: {product: {exclude_columns: [name]}}";
        fixture.installRules(excludingRules);
        fixture.installRules(RULES);

        fixture.commitSql("ALTER TABLE sale RENAME TO purchase; ALTER TABLE product RENAME name TO title");

        assertThat(cluster.runHelperCommand("rules", "show").requireSuccess())
                .isEqualTo(RULES.replace("sale", "purchase"));
        String previous =
                cluster.runHelperCommand("rules", "show", "--previous").requireSuccess();
        assertThat(previous).contains("purchase", "exclude_columns: [title]");
        assertThat(runInit(previous).requireSuccess()).contains("lose 1 column");
    }

    @Test
    void refusesTableRemovalWhenInstalledRulesNoLongerCompile() {
        fixture.installRules(RULES);
        fixture.commitSql("ALTER TABLE branch_list DROP branch_id");

        CommandResult refusal = runInit(TRUNCATED_RULES);

        assertThat(refusal.exitStatus()).isEqualTo(2);
        assertThat(refusal.stderr()).contains("3 tables");
    }

    @Test
    void validatesRemovalLimit() {
        for (String percent : List.of("101", "-1", "90%", "NaN")) {
            assertThat(runInit(RULES + "tables: {price: {max_removal_percent: " + percent + "}}")
                            .stderr())
                    .contains("line 8", "must be a number from 0 to 100");
        }
        fixture.commitSql("CREATE TABLE audit (id integer PRIMARY KEY)");
        assertThat(runInit(RULES + "tables: {audit: {max_removal_percent: 90}}").stderr())
                .contains("do not receive table audit");
        assertThat(runInit(RULES + "tables: {pirce: {max_removal_percent: 90}}").stderr())
                .contains("\"price\"");
        runInit(RULES + "tables: {price: {max_removal_percent: 99.5, exclude_columns: [amount]}}")
                .requireSuccess();
    }

    private List<String> readInstalledState() {
        return fixture.getSource()
                .queryRows("SELECT rules || bindings || rules_revision FROM slicerelay.installation"
                        + " UNION ALL SELECT oid::text FROM pg_trigger ORDER BY 1");
    }

    private CommandResult runInit(String rules, String... options) {
        return cluster.runHelperCommand(
                Stream.concat(Stream.of("init", "--rules", writeRules(rules)), Stream.of(options))
                        .toArray(String[]::new));
    }

    private String writeRules(String rules) {
        Path file = cluster.getDirectory().resolve("changed-rules.yaml");
        return FileTrees.writeText(file, rules).toString();
    }
}
