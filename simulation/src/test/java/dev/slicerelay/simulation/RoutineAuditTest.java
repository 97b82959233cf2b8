package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.replica.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoutineAuditTest {
    @Test
    void officeThatReconnectsWithinEveryAuditIntervalIsAudited(@TempDir Path directory) throws IOException {
        // These environments have an audit interval of two minutes.
        Environment environment = LongStream.range(0, 100)
                .mapToObj(Environment::new)
                .filter(candidate -> !candidate.hasRoutineAudits)
                .findFirst()
                .orElseThrow();
        environment.stopFaults();
        ModelSource source = new ModelSource(environment, 4, 40);
        SimulatedRelay relay = new SimulatedRelay(environment, source, "relay", directory.resolve("relay"));
        String officeId = source.getHead().getEvaluator().listOfficeIds().getFirst();
        SimulatedOffice office = new SimulatedOffice(environment, source, List.of(relay), officeId, directory);
        relay.startIfStopped();
        try (Replica _ = relay.getInstance().replica()) {
            office.startIfStopped();
            environment.queue.runFor(Duration.ofSeconds(30));
            office.database.hideAuditRequests();
            office.chooseStoredRow(
                    (table, image) -> office.database.editRows(program -> program.deleteRow(table, image)));

            List<Boolean> isExact = new ArrayList<>();
            for (int connection = 0; connection < 5; connection++) {
                office.getConnection().orElseThrow().dropConnection();
                environment.queue.runFor(Duration.ofSeconds(30));
                isExact.add(office.checker.isConverged(office.database.getState()));
            }
            office.crash();

            assertThat(isExact).startsWith(false, false).endsWith(true);
        }
    }
}
