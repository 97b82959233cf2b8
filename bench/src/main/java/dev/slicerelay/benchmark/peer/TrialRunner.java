package dev.slicerelay.benchmark.peer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.LocalDeployment;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.deploy.Product;
import dev.slicerelay.benchmark.deploy.SourceHost;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.LongStream;

/** Deploys one candidate on a newly generated source, runs a {@link Trial}, and deletes all data. */
record TrialRunner(Options options, Dataset dataset, Candidate candidate, int initialRate, OptionalInt peerRate) {
    ObjectNode runTrial() throws Exception {
        boolean isPeer = candidate == Candidate.LOGICAL_REPLICATION;
        Map<String, String> settings = isPeer
                ? LogicalReplication.getPublisherSettings(dataset.getOffices().size())
                : Map.of();
        try (SourceHost source = new SourceHost(options, settings);
                PostgresServer officeServer = startOfficeServer();
                UsageMonitor monitor = new UsageMonitor()) {
            return isPeer
                    ? runLogicalReplication(source, officeServer, monitor)
                    : runSlicerelay(source, officeServer, monitor);
        }
    }

    private ObjectNode runLogicalReplication(SourceHost source, PostgresServer officeServer, UsageMonitor monitor)
            throws Exception {
        source.generateRows(dataset);
        try (Replication replication = new LogicalReplication(dataset, source, officeServer)) {
            return measureReplication(replication, source, officeServer, monitor);
        }
    }

    private ObjectNode runSlicerelay(SourceHost source, PostgresServer officeServer, UsageMonitor monitor)
            throws Exception {
        try (TemporaryDirectory directory = TemporaryDirectory.create(options.getDataDirectory(), "benchmark");
                Product product = new Product(options, source.getDatabase())) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                product.close();
                directory.close();
            }));
            source.prepareSource(dataset, product);
            try (LocalDeployment deployment = new LocalDeployment(
                    options, dataset, product, source, monitor, directory.path(), directory.path())) {
                if (candidate == Candidate.SLICERELAY_POSTGRESQL) {
                    deployment.getOfficeHost().createPostgresDatabases(officeServer);
                }
                try (Replication replication = new SlicerelayReplication(dataset, deployment)) {
                    return measureReplication(replication, source, officeServer, monitor)
                            .putPOJO("warnings", product.readWarnings());
                }
            }
        }
    }

    private ObjectNode measureReplication(
            Replication replication, SourceHost source, PostgresServer officeServer, UsageMonitor monitor)
            throws Exception {
        // Otherwise the first load's autovacuum and write-back would run during the measurement.
        if (candidate != Candidate.SLICERELAY_SQLITE) {
            Parallel.forEach(
                    dataset.getOffices(),
                    Parallel.CORE_COUNT,
                    office -> replication.getOfficeDatabase(office).execute("VACUUM ANALYZE"));
        }
        source.getDatabase().execute("CHECKPOINT");
        officeServer.getDatabase("postgres").execute("CHECKPOINT");
        FileTrees.syncFileSystems();
        monitor.addRole(
                "source", () -> SourceHost.streamServerPids(source.getServer().getPid()));
        monitor.addRole("officeServer", () -> SourceHost.streamServerPids(officeServer.getPid()));
        monitor.addRole("harness", () -> LongStream.of(ProcessHandle.current().pid()));
        return new Trial(options, dataset, source.getDatabase(), replication, monitor)
                .runMeasurements(initialRate, peerRate);
    }

    /** One server with default durability holds the PostgreSQL offices of either system. */
    private PostgresServer startOfficeServer() {
        String workerCount = Integer.toString(dataset.getOffices().size() + 20);
        return PostgresServer.start(
                options.getDataDirectory(),
                Map.of(
                        "shared_buffers",
                        MachineReport.getMemoryBytes() / 8 / 1024 + "kB",
                        "max_wal_size",
                        "6GB",
                        "checkpoint_timeout",
                        "30min",
                        "max_connections",
                        Integer.toString(3 * dataset.getOffices().size() + 20),
                        "max_worker_processes",
                        workerCount,
                        "max_logical_replication_workers",
                        workerCount,
                        "max_replication_slots",
                        workerCount));
    }
}
