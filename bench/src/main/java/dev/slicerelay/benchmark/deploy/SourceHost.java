package dev.slicerelay.benchmark.deploy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Generator;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.finvale.Tablespaces;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The PostgreSQL server with the Finvale database. */
public final class SourceHost implements AutoCloseable {
    public static final String DATABASE_NAME = "finvale";

    private static final Logger LOG = LoggerFactory.getLogger(SourceHost.class);
    private static final int BYTES_PER_ROW = 200;
    private static final int MIB = 1 << 20;

    private final StorageOptions storage;
    private final PostgresServer server;
    private final Database database;

    public SourceHost(Options options, Map<String, String> networkSettings) {
        long dataMib = options.createScale().rowCount() * BYTES_PER_ROW / MIB;
        Map<String, String> settings = new HashMap<>(networkSettings);
        settings.put("shared_buffers", Math.clamp(dataMib, 128, MachineReport.getMemoryBytes() / 4 / MIB) + "MB");
        settings.put(
                "max_connections",
                Integer.toString(400 + options.createLoadSettings(1).clientCount()));
        settings.put("max_wal_size", options.getProfile().getMaxWalSize());
        settings.put("checkpoint_timeout", "30min");
        settings.putAll(options.getPostgresSettings());
        storage = options.getStorage();
        server = storage.getSourceDirectory()
                .map(directory -> PostgresServer.open(directory, settings))
                .orElseGet(() -> PostgresServer.start(options.getDataDirectory(), settings));
        database = server.getDatabase(DATABASE_NAME);
    }

    public PostgresServer getServer() {
        return server;
    }

    public Database getDatabase() {
        return database;
    }

    /** Generates the rows, unless an earlier run left them in {@code --source-dir}. */
    public void generateRows(Dataset dataset) throws Exception {
        Path scaleFile = server.getLogFile().resolveSibling("scale.txt");
        String scale = dataset.getScale().toString();
        if (!Files.exists(scaleFile)) {
            createDatabase(dataset);
            FileTrees.writeText(scaleFile, scale);
        } else if (FileTrees.readText(scaleFile).equals(scale)) {
            resetDatabase(dataset, database);
        } else {
            throw new IllegalArgumentException(
                    "--source-dir holds " + FileTrees.readText(scaleFile) + ", but this run needs " + scale);
        }
    }

    /** Removes the capture that an earlier run installed, possibly with another version, and undoes its move. */
    public static void resetDatabase(Dataset dataset, Database database) throws SQLException {
        LOG.info("Reusing {} generated rows", dataset.getTotalRowCount());
        database.execute("DROP SCHEMA IF EXISTS slicerelay CASCADE");
        try (Connection connection = database.connect()) {
            for (Move move : dataset.getMoves()) {
                if (move.isAppliedIn(database)) {
                    Transaction.createMove(move.createInverse()).executeOn(connection);
                }
            }
        }
    }

    /** Generates the rows with durability off, and restarts the server with its default durability. */
    private void createDatabase(Dataset dataset) throws Exception {
        LOG.info("Generating {} rows", dataset.getTotalRowCount());
        server.createDatabase(DATABASE_NAME);
        Tablespaces tablespaces = new Tablespaces(
                storage.getTableDirectory()
                        .map(directory -> server.createTablespace("finvale_tables", directory))
                        .orElse(Tablespaces.DEFAULT.tables()),
                storage.getIndexDirectory()
                        .map(directory -> server.createTablespace("finvale_indexes", directory))
                        .orElse(Tablespaces.DEFAULT.indexes()));
        for (String setting : List.of(
                "fsync = off",
                "full_page_writes = off",
                "wal_level = minimal",
                "max_wal_senders = 0",
                "max_worker_processes = " + Parallel.CORE_COUNT,
                "max_parallel_workers = " + Parallel.CORE_COUNT,
                "max_parallel_maintenance_workers = 6",
                "autovacuum = off")) {
            database.execute("ALTER SYSTEM SET " + setting);
        }
        server.restart();
        Generator.generateDatabase(dataset, database, tablespaces);
        database.execute("ALTER SYSTEM RESET ALL");
        server.restart();
        FileTrees.syncFileSystems();
    }

    /** Generates the rows and runs {@code init}. Returns the time of each step. */
    public ObjectNode prepareSource(Dataset dataset, Product product) throws Exception {
        ObjectNode times =
                Figures.createObject().put("generateSeconds", Figures.measureSeconds(() -> generateRows(dataset)));
        return times.put("initSeconds", product.installCapture());
    }

    public static LongStream streamServerPids(long postmasterPid) {
        return ProcessHandle.of(postmasterPid).stream()
                .flatMap(ProcessHandle::children)
                .mapToLong(ProcessHandle::pid);
    }

    @Override
    public void close() {
        server.close();
    }
}
