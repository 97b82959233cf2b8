package dev.slicerelay.system.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.TemporaryDirectory;
import dev.slicerelay.testkit.faults.FaultTestCommand;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A short run of {@code tools/fault-test}, with every step of the reference scenario. */
@Order(1)
class FaultRunTest {
    @Test
    void officesHoldOnlyCommittedSlicesUnderRandomFaults() {
        Path output = Path.of("target", "fault-test").toAbsolutePath();
        FileTrees.deleteTree(output);
        // Not a @TempDir, which the database server's user could not enter.
        Path data = Path.of(System.getProperty("java.io.tmpdir"), "slicerelay-fault-test-" + UUID.randomUUID());
        try (TemporaryDirectory _ = new TemporaryDirectory(data)) {
            int exitStatus = FaultTestCommand.execute(
                    "local",
                    "--scenario=../testkit/scenarios/wholesale",
                    "--output=" + output,
                    "--data=" + data,
                    // The suite's options turn C2 off, which relays use in production.
                    "--java-options=",
                    "--seed=1",
                    "--faults=20",
                    "--failovers=1",
                    "--concurrent-faults=2",
                    "--relays=2",
                    "--step-seconds=5",
                    "--rate=10",
                    "--load-rate=50");

            assertThat(exitStatus)
                    .as(FileTrees.readText(output.resolve("result.txt")))
                    .isZero();
            assertThat(FileTrees.readText(output.resolve("result.txt"))).containsPattern("[1-9][0-9,]* +page merges");
        }
    }
}
