package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.PostgresServer;
import java.time.Instant;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "source",
        description = "Runs the source and its writers, then serves the record until it is stopped."
                + " The source accepts connections from the local subnet with no password.")
final class SourceRole extends FaultTestRole {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST[:PORT]",
            description = "This machine's address (default port: " + DEFAULT_SOURCE_PORT + ").")
    private String address;

    @Override
    void runRole(RunReport report) {
        String[] hostAndPort = addDefaultPort(address, DEFAULT_SOURCE_PORT).split(":", 2);
        Map<String, String> settings =
                Map.of("listen_addresses", "127.0.0.1," + hostAndPort[0], "port", hostAndPort[1]);
        try (PostgresServer server =
                        PostgresServer.open(directories.getDataDirectory().resolve("source"), settings);
                LocalCluster cluster = directories.createCluster(server.getDatabase("postgres"))) {
            Database source = cluster.getSource();
            if (!readRunFlag(source, "finished")) {
                try (ScenarioWorkload workload =
                        new ScenarioWorkload(workloadOptions, new AddedTables(), cluster, report)) {
                    Instant startTime = Instant.ofEpochSecond(
                            source.queryLong("SELECT extract(epoch FROM started_at)::bigint FROM fault_test.run"));
                    workload.startWriters();
                    runUntil(cluster, report, () -> workload.isComplete(startTime));
                }
                source.execute("UPDATE fault_test.run SET finished = true");
                report.writeResult();
            }
            runUntil(cluster, report, () -> false);
        }
    }
}
