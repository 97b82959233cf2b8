package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "offices", description = "Runs and observes offices. When the writers finish, checks them and exits.")
final class OfficesRole extends FaultTestRole {
    @Mixin
    private RemoteSourceOption remoteSource;

    @Option(
            names = "--relays",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "The addresses of the relay roles.")
    private List<String> relayAddresses;

    @Option(
            names = "--offices",
            required = true,
            split = ",",
            paramLabel = "ID",
            description = "The scenario's offices that run here.")
    private List<String> officeIds;

    @Override
    void runRole(RunReport report) {
        Database source = remoteSource.getDatabase();
        List<String> relays = relayAddresses.stream()
                .map(address -> addDefaultPort(address, DEFAULT_RELAY_PORT))
                .toList();
        try (LocalCluster cluster = directories.createCluster(source);
                ObservedOffices offices = new ObservedOffices(cluster, new AddedTables(), report)) {
            runUntil(cluster, report, () -> readRunFlag(source, "installed"));
            officeIds.forEach(officeId -> offices.startOffice(officeId, relays));
            report.logEvent("offices started");
            runUntil(cluster, report, () -> readRunFlag(source, "finished"));
            offices.checkPromises();
            checkNodes(cluster, WarningScope.allowExternalFaults(), report);
        }
    }
}
