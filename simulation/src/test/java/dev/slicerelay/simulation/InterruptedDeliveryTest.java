package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedDeliveryTest {
    @Test
    void inlineDeliveryPinsNoImagesAfterItsSessionEnds(@TempDir Path directory) throws IOException {
        int checkedSeedCount = 0;
        for (long seed = 0; seed < 400; seed++) {
            Environment environment = new Environment(seed);
            environment.stopFaults();
            ModelSource source = new ModelSource(environment, 4, 40);
            SimulatedRelay relay = new SimulatedRelay(environment, source, "relay", directory.resolve("relay" + seed));
            if (deliversInline(relay)) {
                relay.startIfStopped();
                try (Replica replica = relay.getInstance().replica()) {
                    interruptDelivery(
                            environment, source, relay, Files.createDirectory(directory.resolve("office" + seed)));
                    Ledger ledger = requireNonNull(replica.getLoadedStore()).ledger();
                    ledger.releaseHorizons((_, imageHorizon) ->
                            assertThat(imageHorizon).isEqualTo(ledger.getHead().horizon()));
                }
                checkedSeedCount++;
            }
        }
        assertThat(checkedSeedCount).isGreaterThanOrEqualTo(5);
    }

    /** A batch that exceeds the window makes a delivery a catch-up, and tiny chunks or turns make it resumable. */
    private static boolean deliversInline(SimulatedRelay relay) {
        DeliveryOptions options = relay.deliveryOptions;
        return options.inlineEntryCount() == DeliveryOptions.DEFAULT.inlineEntryCount()
                && options.turnBytes() == DeliveryOptions.DEFAULT.turnBytes()
                && options.chunkBytes() == DeliveryOptions.DEFAULT.chunkBytes()
                && relay.ledgerOptions.memoryBytes() > SimulatedRelay.MIN_MEMORY_BYTES;
    }

    /** Sends a delivery to an office that has stopped reading, and waits for the silence timeout and the window retention. */
    private static void interruptDelivery(
            Environment environment, ModelSource source, SimulatedRelay relay, Path directory) {
        String officeId = source.getHead().getEvaluator().listOfficeIds().getFirst();
        SimulatedOffice office = new SimulatedOffice(environment, source, List.of(relay), officeId, directory);
        office.startIfStopped();
        environment.queue.runFor(Duration.ofSeconds(30));
        office.getProcess().kill();
        for (int second = 0; second < 30; second++) {
            source.commitTransaction(10);
            environment.queue.runFor(Duration.ofSeconds(1));
        }
        environment.queue.runFor(Duration.ofSeconds(30));
        office.crash();
    }
}
