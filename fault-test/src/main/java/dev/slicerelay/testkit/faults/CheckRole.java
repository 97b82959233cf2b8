package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.history.SourceBranch;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "check", description = "Checks the office states that an interrupted local run has recorded.")
final class CheckRole extends FaultTestRole {
    @Override
    void runRole(RunReport report) {
        try (SourceServers servers = new SourceServers(directories.getDataDirectory())) {
            List<SourceBranch> sources = servers.openBranches();
            sources.getLast()
                    .database()
                    .queryRows("SELECT DISTINCT office_id FROM fault_test.slice_change")
                    .forEach(officeId -> ObservedOffices.checkHistory(
                            sources, officeId, LocalCluster.formatOfficeName(officeId), report));
        }
    }
}
