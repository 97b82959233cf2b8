package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(name = "check", description = "Checks the office states that an interrupted local run has recorded.")
final class CheckRole extends FaultTestRole {
    @Override
    void runRole(RunReport report) {
        try (PostgresServer server =
                PostgresServer.open(directories.getDataDirectory().resolve("source"), Map.of())) {
            Database source = server.getDatabase("postgres");
            source.queryRows("SELECT DISTINCT office_id FROM fault_test.slice_change")
                    .forEach(officeId -> ObservedOffices.checkHistory(source, officeId, report));
        }
    }
}
