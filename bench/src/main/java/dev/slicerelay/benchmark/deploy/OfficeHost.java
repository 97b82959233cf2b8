package dev.slicerelay.benchmark.deploy;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.benchmark.measure.ClockOffset;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.LocalWrite;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.benchmark.measure.OutboxWrite;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.OfficeWriteMix;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The offices of one machine: SQLite office processes, and checksum-only clients above {@code --process-offices}. */
public final class OfficeHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OfficeHost.class);
    private static final String NAME_PREFIX = "office-";

    private final Options options;
    private final Product product;
    private final Path directory;
    private final EdgeHost.Routes routes;
    private final List<Integer> offices;
    private final List<Integer> loadedOffices;
    private final Map<Integer, NodeProcess> processes = new ConcurrentHashMap<>();
    private final Map<Integer, LocalWriter> writers = new ConcurrentHashMap<>();
    private final Queue<LocalWrite> localWrites = new ConcurrentLinkedQueue<>();
    private final Map<Integer, OutboxWriter> outboxWriters = new ConcurrentHashMap<>();
    private final Queue<OutboxWrite> outboxWrites = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Database> postgresDatabases = new HashMap<>();
    private final Map<Integer, ChecksumClient> checksumClients = new ConcurrentHashMap<>();

    /** Offices continue from any databases in {@code directory}. {@code tokens} has those of all offices, in order. */
    public OfficeHost(
            Options options,
            Product product,
            UsageMonitor monitor,
            Path directory,
            List<Integer> offices,
            List<String> tokens,
            EdgeHost.Routes routes) {
        this.routes = routes;
        this.options = options;
        this.product = product;
        this.directory = directory;
        this.offices = offices;
        loadedOffices = offices.stream()
                .filter(Set.copyOf(options.getLoadedOffices())::contains)
                .toList();
        if (loadedOffices.size() < offices.size() && options.getProcessOffices().containsAll(loadedOffices)) {
            throw new IllegalArgumentException(
                    "--loaded-offices " + options.getLoadedOffices().size()
                            + " must include a checksum-only client of each office machine");
        }
        for (int office : offices) {
            FileTrees.writeText(resolveFile(office, "office.token"), tokens.get(office - 1));
            FileTrees.deleteTree(resolveFile(office, "deliveries.log"));
        }
        monitor.addRole("offices", () -> product.streamPids(name -> name.startsWith(NAME_PREFIX)));
    }

    /** Starts all offices of this machine, and returns the seconds until those with a first load were current. */
    public double loadOffices(List<String> relayAddresses) throws Exception {
        LOG.info("Loading {} of {} offices", loadedOffices.size(), offices.size());
        double loadSeconds = Figures.measureSeconds(() -> {
            startOffices(loadedOffices, relayAddresses);
            product.waitForOffices(loadedOffices);
        });
        startOffices(offices.subList(loadedOffices.size(), offices.size()), relayAddresses);
        return loadSeconds;
    }

    public void startOffices(List<Integer> startedOffices, List<String> relayAddresses) throws Exception {
        Set<Integer> processOffices = Set.copyOf(options.getProcessOffices());
        Parallel.forEach(startedOffices, Parallel.CORE_COUNT, office -> {
            Path tokenFile = resolveFile(office, "office.token");
            Path deliveryLog = resolveFile(office, "deliveries.log");
            List<String> parentAddresses = routes.findParents(office, relayAddresses);
            if (!processOffices.contains(office)) {
                checksumClients.put(
                        office,
                        new ChecksumClient(createChecksumDatabase(office), parentAddresses, tokenFile, deliveryLog));
            } else {
                OfficeProcess process = new OfficeProcess(
                        product.getLauncher(),
                        office.toString(),
                        getDatabase(office),
                        tokenFile,
                        parentAddresses,
                        product.getLogDirectory(),
                        List.of("--delivery-log", deliveryLog.toString()));
                processes.put(office, product.startNode(process));
            }
        });
    }

    /** The offices with a first load must be current before one without it starts. */
    private ChecksumDatabase createChecksumDatabase(int office) {
        int lastLoadedOffice = loadedOffices.getLast();
        return office <= lastLoadedOffice
                ? new ChecksumDatabase()
                : requireNonNull(checksumClients.get(lastLoadedOffice))
                        .getDatabase()
                        .copyPosition();
    }

    public void stopOffices(List<Integer> stoppedOffices) throws Exception {
        closeAll(outboxWriters, stoppedOffices);
        List<NodeProcess> running = stoppedOffices.stream()
                .map(processes::remove)
                .filter(Objects::nonNull)
                .toList();
        Parallel.forEach(running, 4 * Parallel.CORE_COUNT, NodeProcess::stop);
    }

    /** Gives each office a database on {@code server} instead of a SQLite file. Call it before the offices start. */
    public void createPostgresDatabases(PostgresServer server) {
        offices.forEach(office -> postgresDatabases.put(office, server.createDatabase()));
    }

    public Database getDatabase(int office) {
        return postgresDatabases.getOrDefault(office, Database.ofSqliteFile(resolveFile(office, "database/office.db")));
    }

    public Map<Integer, DeliveryLog> readDeliveryLogs(ClockOffset offset) {
        return offices.stream()
                .collect(Collectors.toMap(
                        office -> office,
                        office ->
                                DeliveryLog.readFile(resolveFile(office, "deliveries.log"), offset.estimateMicros())));
    }

    /** Applies {@code action} to those of {@code candidates} that are on this machine. */
    public void applyAction(NodeControl.Action action, List<Integer> candidates, List<String> relayAddresses)
            throws Exception {
        List<Integer> localOffices =
                candidates.stream().filter(offices::contains).toList();
        switch (action) {
            case START -> startOffices(localOffices, relayAddresses);
            case STOP -> stopOffices(localOffices);
            case BACK_UP_DATABASE -> backUpDatabases(localOffices);
            case RESTORE_DATABASE -> restoreDatabases(localOffices);
            case DELETE_DATABASE -> deleteDatabases(localOffices);
            case START_WRITER -> forEachProcess(localOffices, this::startWriter);
            case START_OUTBOX_WRITER -> forEachProcess(localOffices, this::startOutboxWriter);
            case STOP_OUTBOX_WRITER -> closeAll(outboxWriters, localOffices);
            case EVICT_DATABASE -> forEachProcess(localOffices, this::evictDatabase);
            case ADD_LOCAL_INDEXES -> executeScript(localOffices, "local-indexes.sql");
            case ADD_LOCAL_TRIGGER -> executeScript(localOffices, "local-trigger.sql");
            case REPLACE_WITH_PROBE ->
                forEachProcess(
                        localOffices,
                        office -> processes.put(
                                office,
                                product.replaceMainClass(requireNonNull(processes.get(office)), SpoolProbe.class)));
            case RESTART_RELAYS,
                    KILL_FIRST_RELAY,
                    START_FIRST_RELAY,
                    KILL_FIRST_EDGE,
                    START_FIRST_EDGE,
                    RESTART_EDGES -> {}
        }
    }

    private void forEachProcess(List<Integer> candidates, Parallel.Action<Integer> action) throws Exception {
        Parallel.forEach(candidates.stream().filter(processes::containsKey).toList(), Parallel.CORE_COUNT, action);
    }

    private void executeScript(List<Integer> candidates, String resourceName) throws Exception {
        String sql = Queries.loadResource(OfficeHost.class, resourceName);
        forEachProcess(candidates, office -> getDatabase(office).execute(sql));
    }

    /** Uses another process, because closing the file in this one would release the local writer's locks. */
    private void evictDatabase(int office) {
        for (String suffix : List.of("", "-wal")) {
            Path file = resolveFile(office, "database/office.db" + suffix);
            CommandResult.run(List.of("dd", "of=" + file, "oflag=nocache", "conv=nocreat,notrunc,fdatasync", "count=0"))
                    .requireSuccess();
        }
    }

    private void startWriter(int office) throws SQLException {
        if (!writers.containsKey(office)) {
            writers.put(office, new LocalWriter(getDatabase(office), localWrites::add));
        }
    }

    private void startOutboxWriter(int office) throws SQLException {
        if (!outboxWriters.containsKey(office)) {
            Database database = getDatabase(office);
            int rowRate = options.getOfficeWriteRate() > 0 ? options.getOfficeWriteRate() : options.getChangeRate();
            OfficeWriteMix mix =
                    new OfficeWriteMix(options.createScale(), office, database, options.getProcessOffices(), rowRate);
            outboxWriters.put(office, new OutboxWriter(database, mix, outboxWrites::add));
        }
    }

    private void stopWriters(List<Integer> candidates) throws Exception {
        closeAll(writers, candidates);
    }

    private static void closeAll(Map<Integer, ? extends AutoCloseable> byOffice, List<Integer> candidates)
            throws Exception {
        List<AutoCloseable> running = candidates.stream()
                .<AutoCloseable>map(byOffice::remove)
                .filter(Objects::nonNull)
                .toList();
        Parallel.forEach(running, running.size(), AutoCloseable::close);
    }

    private void deleteDatabases(List<Integer> stoppedOffices) throws Exception {
        stopWriters(stoppedOffices);
        stoppedOffices.forEach(office -> FileTrees.deleteTree(resolveFile(office, "database")));
    }

    private void backUpDatabases(List<Integer> stoppedOffices) throws Exception {
        stopWriters(stoppedOffices);
        stoppedOffices.forEach(
                office -> FileTrees.copyTree(resolveFile(office, "database"), resolveFile(office, "backup")));
    }

    private void restoreDatabases(List<Integer> stoppedOffices) throws Exception {
        stopWriters(stoppedOffices);
        stoppedOffices.forEach(
                office -> FileTrees.copyTree(resolveFile(office, "backup"), resolveFile(office, "database")));
        FileTrees.syncFileSystems();
    }

    /** Stops the offices and verifies them. Throws if an office differs from its slice. */
    public MachineReport finishRun(RunEnd end, UsageMonitor monitor, ClockOffset offset) throws Exception {
        product.requireLiveNodes();
        stopWriters(offices);
        stopOffices(offices);
        close();
        List<Integer> verifiedOffices =
                offices.stream().filter(end.officesToVerify()::contains).toList();
        LOG.info("Verifying {} offices", verifiedOffices.size());
        List<Long> rowCounts = Parallel.map(verifiedOffices, Parallel.CORE_COUNT, this::verifyOffice);
        List<LocalWrite> writes = localWrites.stream()
                .map(write -> write.addClockOffset(offset.estimateMicros()))
                .toList();
        return MachineReport.createReport(monitor, offset, product.readWarnings())
                .withOffices(
                        readDeliveryLogs(offset),
                        rowCounts,
                        writes,
                        outboxWrites.stream()
                                .map(write -> write.addClockOffset(offset.estimateMicros()))
                                .toList(),
                        product.readConnectionMicros()
                                .mapToObj(micros -> micros + offset.estimateMicros())
                                .toList());
    }

    /** Returns the office's row count. */
    private long verifyOffice(int office) {
        SliceOracle oracle = new SliceOracle(product.getSource(), Dataset.readRules());
        ChecksumClient client = checksumClients.get(office);
        SliceOracle.SliceComparison comparison = client == null
                ? oracle.compareOffice(Integer.toString(office), getDatabase(office))
                : client.compareChecksums(oracle, Integer.toString(office));
        comparison.requireExact(Integer.toString(office));
        return comparison.expectedRowCount();
    }

    private Path resolveFile(int office, String name) {
        return directory.resolve(NAME_PREFIX + office).resolve(name);
    }

    @Override
    public void close() throws Exception {
        stopWriters(offices);
        Parallel.forEach(checksumClients.values(), checksumClients.size(), ChecksumClient::close);
    }
}
