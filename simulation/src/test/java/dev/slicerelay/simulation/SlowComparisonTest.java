package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.AuditResult;
import dev.slicerelay.ledger.Ledger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While an office prepares each of its answers, the relay applies more batches than its memory budget holds. */
class SlowComparisonTest {
    private static final int BATCHES_PER_ANSWER = 15;
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);

    @Test
    void reconciliationAndAuditFinishWithoutKeepingBatches(@TempDir Path directory) throws IOException {
        long restartCount = 0;
        for (long seed = 0; seed < 20; seed++) {
            Environment environment = new Environment(seed);
            environment.stopFaults();
            ModelSource source = new ModelSource(environment, 4, 20);
            SimulatedRelay relay = new SimulatedRelay(environment, source, "relay", directory.resolve("relay" + seed));
            if (relay.ledgerOptions.memoryBytes() == SimulatedRelay.MIN_MEMORY_BYTES) {
                String officeId =
                        source.getHead().getEvaluator().listOfficeIds().getFirst();
                SimulatedOffice office = new SimulatedOffice(
                        environment,
                        source,
                        List.of(relay),
                        officeId,
                        Files.createDirectory(directory.resolve("offices" + seed)));
                try {
                    compareSlowly(environment, source, relay, office);
                } finally {
                    office.crash();
                    relay.crash();
                }
                restartCount +=
                        environment.getCoverage().getOrDefault(CoveragePoint.COMPARISON_RESTARTED_AFTER_REVOCATION, 0L);
            }
        }
        assertThat(restartCount).isPositive();
    }

    private static void compareSlowly(
            Environment environment, ModelSource source, SimulatedRelay relay, SimulatedOffice office)
            throws IOException {
        relay.startIfStopped();
        office.startIfStopped();
        environment.queue.runFor(Duration.ofSeconds(30));
        relay.crash();
        relay.disk.deleteFiles();
        source.commitTransaction(40);
        long rebuildHorizon = source.getHead().position.horizon();
        relay.startIfStopped();
        for (int round = 0; office.database.getState().position().horizon() < rebuildHorizon; round++) {
            assertThat(round).as("answers of the office").isLessThan(60);
            delayAnswer(environment, source, relay, office);
        }

        // An audit starts only at a current office.
        environment.queue.runFor(Duration.ofSeconds(30));
        CompletableFuture<AuditResult> audit = relay.getInstance().hub().auditOffice(office.id, false);
        delayAnswer(environment, source, relay, office);
        environment.queue.runFor(Duration.ofSeconds(30));
        assertThat(audit.resultNow().differences().getSamples()).isEmpty();
    }

    private static void delayAnswer(
            Environment environment, ModelSource source, SimulatedRelay relay, SimulatedOffice office) {
        office.getProcess()
                .pauseUntil(environment.queue.getNanos() + BATCHES_PER_ANSWER * BATCH_INTERVAL.toNanos() - 1);
        for (int batch = 0; batch < BATCHES_PER_ANSWER; batch++) {
            source.commitTransaction(1);
            environment.queue.runFor(BATCH_INTERVAL);
        }
        Ledger ledger =
                requireNonNull(relay.getInstance().replica().getLoadedStore()).ledger();

        ledger.releaseHorizons((graphHorizon, _) ->
                assertThat(ledger.getHead().horizon() - graphHorizon).isLessThan(BATCHES_PER_ANSWER));
    }
}
