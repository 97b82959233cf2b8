package dev.slicerelay.benchmark.bulk;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.RunLocations;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A durable source with the table {@code branch} of 1,500 offices, one relay, and two office processes. Office 1 holds the row of a
 * {@link LagProbe} and should get no row of a case. Office 2 shows that the case's rows arrive.
 */
final class BulkCluster implements AutoCloseable {
    static final int OFFICE_COUNT = 1500;

    private static final Map<String, String> SETTINGS = Map.of(
            "shared_buffers", "2GB",
            "max_wal_size", "1500MB",
            "wal_buffers", "64MB",
            "maintenance_work_mem", "512MB",
            "max_connections", "300",
            "max_locks_per_transaction", "256");

    private final PostgresServer server;
    private final TemporaryDirectory directory;
    private final LocalCluster nodes;
    private @Nullable LagProbe probe;

    private BulkCluster(PostgresServer server, TemporaryDirectory directory, LocalCluster nodes) {
        this.server = server;
        this.directory = directory;
        this.nodes = nodes;
    }

    static BulkCluster create(RunLocations locations) {
        Path logDirectory = locations.getOutputDirectory().resolve("logs");
        FileTrees.deleteTree(logDirectory);
        PostgresServer server = PostgresServer.start(locations.getDataDirectory(), SETTINGS);
        Database source = server.createDatabase();
        source.execute("CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch SELECT generate_series(1, "
                + OFFICE_COUNT + ");"
                + " CREATE TABLE probe (branch_id int PRIMARY KEY, version int); INSERT INTO probe VALUES (1, 0)");
        TemporaryDirectory directory = TemporaryDirectory.create(locations.getDataDirectory(), "bulk");
        return new BulkCluster(
                server,
                directory,
                LocalCluster.create(locations.getLauncher(), source, directory.path(), logDirectory));
    }

    Database getSource() {
        return nodes.getSource();
    }

    LocalCluster getNodes() {
        return nodes;
    }

    /** Returns the path of a file that the source's server can write, and that is deleted with the cluster. */
    Path resolveServerFile(String name) {
        return server.getDataDirectory().resolve(name);
    }

    /** Installs the probe's rule followed by {@code rules}, the rest of a rules file, and returns once both offices are current. */
    void startNodes(String rules) {
        nodes.installRules("offices: branch\nrules:\n  - {table: probe, office_column: branch_id}\n" + rules);
        nodes.startRelay();
        Database probedOffice = nodes.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        nodes.startOffice("2", DatabaseKind.SQLITE);
        waitForOffices();
        probe = new LagProbe(getSource(), probedOffice);
    }

    /**
     * Runs {@code step} after a checkpoint, and waits until the offices have its changes. Returns its {@code seconds} and {@code walBytes},
     * and {@code delaySeconds}, the longest lag of office 1 meanwhile.
     */
    ObjectNode measureStep(Figures.Step step) throws Exception {
        getSource().execute("CHECKPOINT");
        LagProbe lagProbe = requireNonNull(probe, "startNodes must precede measureStep");
        lagProbe.takeMaxLag();
        long startWalBytes = readWalBytes();
        double seconds = Figures.measureSeconds(step);
        long walBytes = readWalBytes() - startWalBytes;
        // The start of the command's JVM would compete for the cores while the relay handles the step.
        Duration firstLag = lagProbe.takeMaxLag();
        waitForOffices();
        long maxLagNanos = Math.max(firstLag.toNanos(), lagProbe.takeMaxLag().toNanos());
        return Figures.createObject()
                .put("seconds", seconds)
                .put("walBytes", walBytes)
                .put("delaySeconds", Figures.toSeconds(maxLagNanos / 1000));
    }

    ObjectNode measureStatement(String sql) throws Exception {
        return measureStep(() -> getSource().execute(sql));
    }

    /** Compares both offices with the slices that SQL computes at the source. */
    void verifyOffices() {
        requireNonNull(probe).close();
        waitForOffices();
        nodes.runCommand("verify", "--office=1", "--office=2").requireSuccess();
    }

    private void waitForOffices() {
        nodes.runCommand("wait", "--office=1", "--office=2", "--timeout=1800s").requireSuccess();
    }

    private long readWalBytes() {
        return getSource().queryLong("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint");
    }

    @Override
    public void close() {
        try (server;
                directory;
                nodes) {
            if (probe != null) {
                probe.close();
            }
        }
    }
}
