package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.replica.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An office misses a random sequence of column changes. {@link PromiseChecker} checks the delivery that follows. */
class MissedColumnChangesTest {
    private static final int OUTAGE_COUNT = 40;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void firstDeliveryAfterOutageIsExact(long seed, @TempDir Path directory) throws IOException {
        Environment environment = new Environment(seed);
        environment.stopFaults();
        ModelSource source = Stream.generate(() -> new ModelSource(environment, 4, 40))
                .filter(candidate -> countChangedTableRows(candidate.getHead()) >= 8)
                .findFirst()
                .orElseThrow();
        SimulatedRelay relay = new SimulatedRelay(environment, source, "relay", directory.resolve("relay"));
        String officeId = source.getHead().getEvaluator().listOfficeIds().getFirst();
        SimulatedOffice office = new SimulatedOffice(environment, source, List.of(relay), officeId, directory);
        relay.startIfStopped();
        try (Replica _ = relay.getInstance().replica()) {
            for (int outage = 0; outage < OUTAGE_COUNT; outage++) {
                office.startIfStopped();
                environment.queue.runFor(Duration.ofSeconds(30));
                assertThat(office.checker.isConverged(office.database.getState()))
                        .isTrue();
                office.crash();
                for (int change = environment.random.nextInt(3); change >= 0; change--) {
                    source.changeColumn();
                    environment.queue.runFor(Duration.ofMillis(500));
                }
            }
        }
        assertThat(environment.getCoverage()).containsKey(CoveragePoint.CATCH_UP);
    }

    /** Returns the first office's row count in the last table, whose columns change most often. */
    private static long countChangedTableRows(SourceState state) {
        long tableId = state.definition.getOfficeSchema().tables().getLast().id();
        return state.getEvaluator().listOfficeIds().stream()
                .limit(1)
                .flatMap(officeId -> state.getSlice(officeId).keySet().stream())
                .filter(key -> key.tableId() == tableId)
                .count();
    }
}
