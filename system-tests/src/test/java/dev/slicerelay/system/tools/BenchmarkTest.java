package dev.slicerelay.system.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.benchmark.Benchmark;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(1)
class BenchmarkTest {
    @TempDir
    Path outputDirectory;

    @Test
    void smokeProfileDeliversEveryChangeAndVerifiesEveryOffice() throws IOException {
        StringWriter output = new StringWriter();

        int exitStatus = Benchmark.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("smoke", "--output-dir", outputDirectory.toString());

        assertThat(exitStatus).isZero();
        assertThat(output.toString().lines().toList().getLast()).startsWith("reassignment time: ");
        JsonNode result = new ObjectMapper()
                .readTree(outputDirectory.resolve("result.json").toFile());
        assertThat(result.get("verifiedOfficeCount").asInt()).isEqualTo(12);
        assertThat(result.at("/scenarios/peak/lag/sampleCount").asLong()).isPositive();
        assertThat(result.findValues("undeliveredCount")).allMatch(count -> count.asLong() == 0);
        JsonNode lastMove = result.at("/scenarios/reassignment/moves/1");
        assertThat(lastMove.at("/gainers/rowWriteCount").asLong()).isGreaterThan(8 * 3000);
        assertThat(lastMove.at("/losers/rowWriteCount").asLong()).isGreaterThan(2 * 3000);
        assertThat(output.toString()).containsPattern("gainers, median/last s: first message [0-9.]+/[0-9.]+;");
        assertThat(lastMove.at("/breakdown/phases/committed/offices/lastSeconds"))
                .isEqualTo(lastMove.get("seconds"));
        assertThat(lastMove.at("/breakdown/lastMachines/0/officeCount").asInt()).isEqualTo(10);
        assertThat(output.toString()).contains("until 90% have committed, office machines: user ");
    }

    @Test
    void officesWithLocalChangesAreVerifiedAfterRestartsProbesAndBulkChanges() throws IOException {
        int exitStatus = Benchmark.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .execute(
                        "smoke",
                        "--relays=1",
                        "--offices=4",
                        "--gainers=2",
                        "--losers=1",
                        "--moves=1",
                        "--seconds=1",
                        "--rate=200",
                        "--local-writers",
                        "--scenarios=local-indexes,local-trigger,restart,spooled-reassignment,undone-move,bulk-update",
                        "--scenarios=schema-changes",
                        "--schema-changes=customer key-column",
                        "--output-dir=" + outputDirectory);

        assertThat(exitStatus).isZero();
        JsonNode result = new ObjectMapper()
                .readTree(outputDirectory.resolve("result.json").toFile());
        assertThat(result.get("verifiedOfficeCount").asInt()).isEqualTo(4);
        assertThat(result.at("/localWrites/count").asLong()).isPositive();
        assertThat(result.at("/scenarios/spooled-reassignment/moves/0/gainers/rowWriteCount")
                        .asLong())
                .isGreaterThan(2 * 3000);
        assertThat(result.at("/scenarios/undone-move/uninvolvedSeconds").asDouble())
                .isPositive();
        assertThat(result.at("/scenarios/bulk-update/rowCount").asInt()).isEqualTo(30_000);
        assertThat(result.at("/scenarios/schema-changes/changes"))
                .hasSize(2)
                .allSatisfy(change -> assertThat(
                                change.required("relayDelaySeconds").asDouble())
                        .isPositive());
    }

    @Test
    void keptSourceIsReusedAndOfficesWithoutFirstLoadReceiveEveryChange() throws IOException {
        // Under root, PostgreSQL's user cannot enter a subdirectory of a temporary directory.
        try (TemporaryDirectory source = TemporaryDirectory.create("source");
                TemporaryDirectory tables = TemporaryDirectory.create("tables")) {
            for (String scenarios : List.of("reassignment", "reassignment,relay-restart")) {
                int exitStatus = Benchmark.createCommandLine()
                        .setOut(new PrintWriter(new StringWriter()))
                        .execute(
                                "smoke",
                                "--relays=1",
                                "--moves=1",
                                "--no-floor",
                                "--process-offices=1",
                                "--loaded-offices=4",
                                "--scenarios=" + scenarios,
                                "--source-dir=" + source.path(),
                                "--table-dir=" + tables.path(),
                                "--output-dir=" + outputDirectory);
                assertThat(exitStatus).isZero();
            }
            assertThat(FileTrees.countBytes(tables.path())).isGreaterThan(10_000_000);
        }

        JsonNode result = new ObjectMapper()
                .readTree(outputDirectory.resolve("result.json").toFile());
        assertThat(result.get("verifiedOfficeCount").asInt()).isEqualTo(4);
        assertThat(result.findValues("undeliveredCount")).allMatch(count -> count.asLong() == 0);
        assertThat(result.at("/scenarios/reassignment/moves/0/gainers/rowWriteCount")
                        .asLong())
                .isGreaterThan(8 * 3000);
        assertThat(result.at("/scenarios/relay-restart/relayAfterRestart/rowCount")
                        .asLong())
                .isGreaterThan(150_000);
    }

    @Test
    void officesBehindEdgesReceiveAMoveAndSendTheirOrders() throws IOException {
        int exitStatus = Benchmark.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .execute(
                        "smoke",
                        "--relays=1",
                        "--regions=2",
                        "--offices=4",
                        "--gainers=2",
                        "--losers=1",
                        "--moves=1",
                        "--rate=200",
                        "--office-write-rate=200",
                        "--output-dir=" + outputDirectory);

        assertThat(exitStatus).isZero();
        JsonNode result = new ObjectMapper()
                .readTree(outputDirectory.resolve("result.json").toFile());
        assertThat(result.get("verifiedOfficeCount").asInt()).isEqualTo(4);
        assertThat(result.at("/scenarios/peak/officeWrites/count").asLong()).isPositive();
        assertThat(outputDirectory.resolve("logs/edge-2.log")).exists();
        assertThat(result.at("/scenarios/reassignment/moves/0/gainers/rowWriteCount")
                        .asLong())
                .isGreaterThan(2 * 3000);
    }

    @Test
    void unknownScenarioIsRefusedBeforeAnythingStarts() {
        StringWriter errors = new StringWriter();

        int exitStatus =
                Benchmark.createCommandLine().setErr(new PrintWriter(errors)).execute("smoke", "--scenarios", "peek");

        assertThat(exitStatus).isEqualTo(2);
        assertThat(errors.toString()).contains("unknown scenario peek");
    }
}
