package dev.slicerelay.benchmark.deploy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Generator;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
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

    private final PostgresServer server;
    private final Database database;

    public SourceHost(Options options, Map<String, String> networkSettings) {
        long dataMib = options.createScale().rowCount() * BYTES_PER_ROW / MIB;
        Map<String, String> settings = new HashMap<>(networkSettings);
        settings.put("shared_buffers", Math.clamp(dataMib, 128, MachineReport.getMemoryBytes() / 4 / MIB) + "MB");
        settings.put(
                "max_connections",
                Integer.toString(400 + options.createLoadSettings(1).clientCount()));
        settings.put("max_wal_size", "6GB");
        settings.put("checkpoint_timeout", "30min");
        settings.putAll(options.getPostgresSettings());
        server = PostgresServer.start(options.getDataDirectory(), settings);
        database = server.createDatabase(DATABASE_NAME);
    }

    public PostgresServer getServer() {
        return server;
    }

    public Database getDatabase() {
        return database;
    }

    /** Generates the rows with durability off, and restarts the server with its default durability. */
    public void generateRows(Dataset dataset) throws Exception {
        LOG.info("Generating {} rows", dataset.getTotalRowCount());
        for (String setting : List.of(
                "fsync = off",
                "full_page_writes = off",
                "wal_level = minimal",
                "max_wal_senders = 0",
                "autovacuum = off")) {
            database.execute("ALTER SYSTEM SET " + setting);
        }
        server.restart();
        Generator.generateDatabase(dataset, database);
        database.execute("ALTER SYSTEM RESET ALL");
        server.restart();
        CommandResult.run(List.of("sync")).requireSuccess();
    }

    /** Generates the rows and runs {@code init}. Returns the time of each step. */
    public ObjectNode prepareSource(Dataset dataset, Product product) throws Exception {
        ObjectNode times =
                Figures.createObject().put("generateSeconds", Figures.measureSeconds(() -> generateRows(dataset)));
        Path rulesFile = FileTrees.writeText(server.getLogFile().resolveSibling("rules.yaml"), Dataset.readRules());
        // The launcher builds its checkout on first use.
        product.getLauncher().run(List.of("--help")).requireSuccess();
        return times.put(
                "initSeconds",
                Figures.measureSeconds(() -> product.runCommand("init", "--rules", rulesFile.toString())
                        .requireSuccess()));
    }

    /** Returns the token of each office, in office order. */
    public List<String> createTokens(Dataset dataset, Product product) {
        Path directory = server.getLogFile().resolveSibling("tokens");
        product.runCommand("token", "create", "--all", "--output-dir", directory.toString())
                .requireSuccess();
        return dataset.getOffices().stream()
                .map(office -> FileTrees.readText(directory.resolve(office + ".token")))
                .toList();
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
