package dev.slicerelay.system.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the example of {@code docs/writes.md}. A comment after a query is its expected row. */
class WritesPageTest {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?sm)^```(?:sql|yaml)\n(.*?)^```$");
    private static final Pattern STATEMENT = Pattern.compile("(?sm)^((?:SELECT|INSERT) .*?);(?: +-- ([^\n]*))?$");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource
    void runsTheExample(DatabaseKind kind) {
        String page = FileTrees.readText(Launcher.fromSystemProperty().script().resolveSibling("../docs/writes.md"));
        List<String> blocks =
                CODE_BLOCK.matcher(page).results().map(block -> block.group(1)).toList();
        LocalCluster cluster = fixture.getCluster();
        fixture.getSource().execute(blocks.get(0));
        fixture.installRules(blocks.get(1));
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", kind);
        fixture.awaitExactSlices();

        office.stop();
        runBlock(blocks.get(2), office.getDatabase(), false);
        office.start();
        for (String block : blocks.subList(3, blocks.size())) {
            runBlock(block, office.getDatabase(), true);
        }

        assertThat(cluster.runCommand("writes", "list", "--office", "1").requireSuccess())
                .contains("sale-77c1");
        fixture.getSource().execute("UPDATE stock SET quantity = 10");
        cluster.runCommand("writes", "retry", "sale-77c1").requireSuccess();
        fixture.awaitExactSlices();
        assertThat(office.getDatabase().queryRows("SELECT state FROM slicerelay_outbox"))
                .containsExactly("applied", "applied");
        assertThat(office.getDatabase().queryRows("SELECT quantity FROM stock_merged"))
                .containsExactly("0");
    }

    private static void runBlock(String block, Database office, boolean isOnline) {
        assertThat(block).startsWith("-- At office 1, " + (isOnline ? "online" : "offline"));
        List<MatchResult> statements = STATEMENT.matcher(block).results().toList();
        assertThat(statements).hasSizeGreaterThan(2);
        for (MatchResult statement : statements) {
            if (isOnline) {
                Tills.awaitDecisions(office);
            }
            if (statement.group(2) == null) {
                office.execute(statement.group(1));
            } else {
                assertThat(office.queryRows(statement.group(1)))
                        .as(statement.group(1))
                        .containsExactly(statement.group(2));
            }
        }
    }
}
