package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "relay", description = "Runs one relay until it is stopped. Checks its log when the writers finish.")
final class RelayRole extends FaultTestRole {
    @Mixin
    private RetentionOptions retention;

    @Mixin
    private RemoteSourceOption remoteSource;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST[:PORT]",
            description = "This machine's address (default port: " + DEFAULT_RELAY_PORT + ").")
    private String address;

    @Override
    void runRole(RunReport report) {
        Database source = remoteSource.getDatabase();
        try (LocalCluster cluster = directories.createCluster(source)) {
            runUntil(cluster, report, () -> readRunFlag(source, "installed"));
            cluster.startRelay(source, addDefaultPort(address, DEFAULT_RELAY_PORT), retention.formatArguments());
            runUntil(cluster, report, () -> readRunFlag(source, "finished"));
            checkNodes(cluster, WarningScope.allowExternalFaults(), report);
            report.writeResult();
            // The offices need the relay to converge, even if its log has failed the run.
            while (cluster.getRelays().getFirst().isAlive()) {
                Polling.sleep(Duration.ofSeconds(1));
            }
        }
    }
}
