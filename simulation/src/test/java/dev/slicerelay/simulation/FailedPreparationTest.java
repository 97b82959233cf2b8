package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedPreparationTest {
    @Test
    void relayKeepsItsPreviousCheckpoint(@TempDir Path directory) throws IOException {
        Environment environment = new Environment(1);
        environment.stopFaults();
        ModelSource source = new ModelSource(environment, 4, 40);
        SourceState checkpointed = source.getHead();
        Definition definition = checkpointed.definition;
        SimulatedRelay relay = new SimulatedRelay(environment, source, "relay", directory.resolve("relay"));
        relay.startIfStopped();
        try (Replica replica = relay.getInstance().replica()) {
            environment.queue.runFor(Duration.ofSeconds(30));
            replica.writeCheckpoint();
            source.commitTransaction(1);
            environment.queue.runFor(Duration.ofSeconds(30));

            replica.prepareDefinition(definition);
            assertThatThrownBy(() -> replica.loadPendingRows(-1, 0, List.of()))
                    .isInstanceOf(IndexOutOfBoundsException.class);
            replica.writeCheckpoint();

            assertThat(replica.openCheckpoint(definition)).isEqualTo(checkpointed.position);
        }
    }
}
