package dev.slicerelay.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the other system tests rely on to detect and explain a failure. */
class ClusterChecksTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void timeoutSavesThreadDumpsAndSourceSessions() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        try (TemporaryDirectory root = new TemporaryDirectory(Path.of(cluster.getDirectory() + "-diagnostics"))) {
            assertThatThrownBy(() -> Polling.waitUntil("never", Duration.ZERO, () -> false))
                    .hasMessageContaining(root.path().toString());

            Path directory = requireNonNull(
                    FileTrees.listNonEmptyFiles(root.path()).getFirst().getParent());
            assertThat(directory.resolve("relay-1.threads")).content().contains("\"capture\"");
            assertThat(directory.resolve("office-1.threads")).content().contains("dev.slicerelay.office");
            assertThat(directory.resolve("test.threads")).content().contains("ClusterChecksTest");
            assertThat(directory.resolve("pg_stat_activity.jsonl"))
                    .content()
                    .contains("pg_blocking_pids", "slicerelay");
        }
    }

    @Test
    void warningIsAllowedOnlyForItsNodeAndPeriod() {
        ShopSchema.install(fixture);
        fixture.allowWarning("injected");
        NodeProcess relay = cluster.startRelay();
        NodeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        office.kill();
        relay.kill();
        AllowedWarnings allowed = new AllowedWarnings();
        allowed.allowAlways(office::equals, FaultWarnings.RELAY_NOT_READY);
        allowed.allowFromNow(relay::equals, "injected").endAfter(Duration.ofHours(1));

        appendWarning(relay, -2, "early");
        appendWarning(relay, 0, "allowed");
        appendWarning(relay, 2, "late");
        appendWarning(office, 0, "other node");

        assertThat(cluster.findNodeFailures(allowed))
                .map(failure -> failure.replaceFirst(".* injected ", ""))
                .containsExactly("early", "late", "other node");
    }

    private static void appendWarning(NodeProcess node, int offsetHours, String text) {
        Instant time =
                Instant.now().plus(Duration.ofHours(offsetHours).plusSeconds(1)).with(ChronoField.MILLI_OF_SECOND, 1);
        FileTrees.appendLine(node.getLogFile(), "\n" + time + " WARN injected " + text);
    }
}
