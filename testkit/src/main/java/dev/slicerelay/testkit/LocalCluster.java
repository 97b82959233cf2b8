package dev.slicerelay.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Relays and offices of one source, as separate processes on this machine, driven through the command line. Closing
 * the cluster, or the end of this JVM, ends every process. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    private static final String WAIT_TIMEOUT = "120s";
    private static final int LOG_TAIL_LENGTH = 4_000;
    private static final int MAX_REPORTED_WARNINGS = 5;

    private final Launcher launcher;
    private final CommandRunner helperRunner;
    private final Database source;
    private final Path directory;
    private final Path logDirectory;
    private final boolean isTemporary;
    private final List<RelayProcess> relays = new CopyOnWriteArrayList<>();
    private final List<EdgeProcess> edges = new CopyOnWriteArrayList<>();
    private final List<OfficeProcess> offices = new CopyOnWriteArrayList<>();
    private final List<TcpProxy> proxies = new CopyOnWriteArrayList<>();

    private LocalCluster(
            Launcher launcher,
            CommandRunner helperRunner,
            Database source,
            Path directory,
            Path logDirectory,
            boolean isTemporary) {
        this.launcher = launcher;
        this.helperRunner = helperRunner;
        this.source = source;
        this.directory = FileTrees.createDirectory(directory.toAbsolutePath());
        this.logDirectory = logDirectory;
        this.isTemporary = isTemporary;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        Diagnostics.setCurrentCluster(this);
    }

    /** Creates an empty cluster in a temporary directory, which {@link #close} deletes. */
    public static LocalCluster create(Launcher launcher, Database source) {
        return create(launcher, launcher, source);
    }

    /** As {@link #create(Launcher, Database)}, but {@link #runHelperCommand} uses {@code helperRunner}. */
    public static LocalCluster create(Launcher launcher, CommandRunner helperRunner, Database source) {
        Path directory = TemporaryDirectory.create("cluster").path();
        return new LocalCluster(launcher, helperRunner, source, directory, directory.resolve("logs"), true);
    }

    /** Creates an empty cluster whose files remain after {@link #close}. Nodes reuse the files of an earlier run. */
    public static LocalCluster create(Launcher launcher, Database source, Path directory, Path logDirectory) {
        return new LocalCluster(launcher, launcher, source, directory, logDirectory, false);
    }

    public Database getSource() {
        return source;
    }

    public Path getDirectory() {
        return directory;
    }

    Path getDiagnosticsDirectory() {
        return isTemporary ? Path.of(directory + "-diagnostics") : logDirectory.resolve("diagnostics");
    }

    public List<RelayProcess> getRelays() {
        return List.copyOf(relays);
    }

    public List<EdgeProcess> getEdges() {
        return List.copyOf(edges);
    }

    public List<OfficeProcess> getOffices() {
        return List.copyOf(offices);
    }

    public List<NodeProcess> getNodes() {
        return Stream.of(relays, edges, offices)
                .<NodeProcess>flatMap(List::stream)
                .toList();
    }

    public List<String> getRelayAddresses() {
        return relays.stream().map(RelayProcess::getAddress).toList();
    }

    /** Runs {@code slicerelay ARGUMENTS --source URL}. */
    public CommandResult runCommand(String... arguments) {
        return launcher.runCommand(appendSource(arguments));
    }

    /** As {@link #runCommand}, for a command that prepares or polls the cluster and is not itself under test. */
    public CommandResult runHelperCommand(String... arguments) {
        return helperRunner.runCommand(appendSource(arguments));
    }

    private List<String> appendSource(String... arguments) {
        return Stream.concat(Stream.of(arguments), Stream.of("--source", source.getTarget()))
                .toList();
    }

    /** Runs {@code init} with the text of a rules file, and throws if it fails. */
    public void installRules(String rulesText, String... options) {
        Path rulesFile = FileTrees.writeText(directory.resolve("rules.yaml"), rulesText);
        runHelperCommand(Stream.concat(Stream.of("init", "--rules", rulesFile.toString()), Stream.of(options))
                        .toArray(String[]::new))
                .requireSuccess();
    }

    /** Creates the token of every office with one command, which saves a command for each office started later. */
    public void createAllTokens() {
        runHelperCommand(
                        "token",
                        "create",
                        "--all",
                        "--output-dir",
                        directory.resolve("tokens").toString())
                .requireSuccess();
    }

    public RelayProcess startRelay(String... options) {
        return startRelay(source, options);
    }

    /** Starts a relay that connects to the source through {@code sourceRoute}, such as a {@link TcpProxy}. */
    public RelayProcess startRelay(Database sourceRoute, String... options) {
        return startRelay(sourceRoute, "127.0.0.1:" + Ports.allocatePort(), List.of(options));
    }

    /** Starts a relay that listens on {@code address}, as HOST:PORT. */
    public synchronized RelayProcess startRelay(Database sourceRoute, String address, List<String> options) {
        Path dataDirectory = directory.resolve("relay-" + (relays.size() + 1));
        RelayProcess relay = new RelayProcess(launcher, sourceRoute, address, dataDirectory, logDirectory, options);
        relays.add(relay);
        relay.start();
        return relay;
    }

    /** Starts an edge of {@code region} with a new token. */
    public EdgeProcess startRegionEdge(String region, List<String> parentAddresses, String... options) {
        return startEdge(
                runHelperCommand("token", "create", "--region", region).requireSuccess(), parentAddresses, options);
    }

    /** Starts an edge for the devices of {@code officeId} with a new token. */
    public EdgeProcess startOfficeEdge(String officeId, List<String> parentAddresses, String... options) {
        return startEdge(
                runHelperCommand("token", "create", "--office", officeId, "--edge")
                        .requireSuccess(),
                parentAddresses,
                options);
    }

    public synchronized EdgeProcess startEdge(String token, List<String> parentAddresses, String... options) {
        Path edgeDirectory = FileTrees.createDirectory(directory.resolve("edge-" + (edges.size() + 1)));
        EdgeProcess edge = new EdgeProcess(
                launcher,
                parentAddresses,
                "127.0.0.1:" + Ports.allocatePort(),
                edgeDirectory,
                logDirectory,
                List.of(options));
        FileTrees.writeText(edge.getTokenFile(), token);
        edges.add(edge);
        edge.start();
        return edge;
    }

    /** Starts the office's device named {@code device}, with a new token and a new SQLite file. */
    public OfficeProcess startDevice(String officeId, String device, List<String> relayAddresses, String... options) {
        Path deviceDirectory = createOfficeDirectory(officeId + "-" + device);
        Path tokenFile = FileTrees.writeText(
                deviceDirectory.resolve("office.token"),
                runHelperCommand("token", "create", "--office", officeId, "--device", device)
                        .requireSuccess());
        OfficeProcess office = new OfficeProcess(
                launcher,
                officeId,
                Database.ofSqliteFile(deviceDirectory.resolve("office.db")),
                tokenFile,
                relayAddresses,
                logDirectory,
                List.of(options));
        offices.add(office);
        office.start();
        return office;
    }

    /** Starts an office with a new database of the given {@code kind}, on every relay started so far. */
    public OfficeProcess startOffice(String officeId, DatabaseKind kind, String... options) {
        return startOffice(officeId, createOfficeDatabase(officeId, kind), getRelayAddresses(), options);
    }

    public OfficeProcess startOffice(
            String officeId, Database database, List<String> relayAddresses, String... options) {
        return startOffice(List.of(), officeId, database, relayAddresses, options);
    }

    /** Starts an office whose JVM also gets {@code javaOptions}. */
    public OfficeProcess startOffice(
            List<String> javaOptions,
            String officeId,
            Database database,
            List<String> relayAddresses,
            String... options) {
        Path tokenFile = createOfficeDirectory(officeId).resolve("office.token");
        if (!Files.exists(tokenFile)) {
            FileTrees.writeText(tokenFile, obtainToken(officeId));
        }
        OfficeProcess office = new OfficeProcess(
                launcher.withJavaOption(String.join(" ", javaOptions)),
                officeId,
                database,
                tokenFile,
                relayAddresses,
                logDirectory,
                List.of(options));
        offices.add(office);
        office.start();
        return office;
    }

    /** Returns the office's SQLite file, or a new database on {@link PostgresServer#getShared}. */
    public Database createOfficeDatabase(String officeId, DatabaseKind kind) {
        return switch (kind) {
            case SQLITE -> Database.ofSqliteFile(createOfficeDirectory(officeId).resolve("office.db"));
            case POSTGRESQL -> PostgresServer.getShared().createDatabase();
        };
    }

    private Path createOfficeDirectory(String officeId) {
        return FileTrees.createDirectory(directory.resolve(formatOfficeName(officeId)));
    }

    /** Returns the name of an office's process, directory and log. */
    public static String formatOfficeName(String officeId) {
        return "office-" + URLEncoder.encode(officeId, UTF_8);
    }

    private String obtainToken(String officeId) {
        Path createdFile = directory.resolve("tokens").resolve(officeId + ".token");
        return Files.exists(createdFile)
                ? FileTrees.readText(createdFile)
                : runHelperCommand("token", "create", "--office", officeId).requireSuccess();
    }

    /** Starts a proxy to the loopback port {@code targetPort}, which closes with this cluster. */
    public TcpProxy startProxy(int targetPort) {
        TcpProxy proxy = TcpProxy.start(targetPort);
        proxies.add(proxy);
        return proxy;
    }

    /** Waits until {@code awaitedOffices} have applied everything committed so far; throws with the logs otherwise. */
    public void waitForOffices(List<OfficeProcess> awaitedOffices) {
        List<String> arguments = new ArrayList<>(List.of("wait", "--timeout", WAIT_TIMEOUT));
        awaitedOffices.forEach(office -> arguments.addAll(List.of("--office", office.getOfficeId())));
        CommandResult result = runHelperCommand(arguments.toArray(String[]::new));
        if (result.exitStatus() != 0) {
            throw new IllegalStateException("wait failed: " + result.stdout() + result.stderr()
                    + Diagnostics.saveState(this) + formatLogTails());
        }
    }

    public List<String> findUnexpectedExits() {
        return getNodes().stream()
                .filter(NodeProcess::hasExitedUnexpectedly)
                .map(node -> node.getName() + " exited unexpectedly")
                .toList();
    }

    /** Lists the nodes that exited by themselves, and the log warnings that {@code allowedWarnings} does not cover. */
    public List<String> findNodeFailures(AllowedWarnings allowedWarnings) {
        List<String> failures = new ArrayList<>(findUnexpectedExits());
        for (NodeProcess node : getNodes()) {
            allowedWarnings.findUnexpectedWarnings(node).stream()
                    .limit(MAX_REPORTED_WARNINGS)
                    .forEach(line -> failures.add("Unexpected warning of " + node.getName() + ": " + line));
        }
        return failures;
    }

    /** Returns the end of every node's log, for a failure message. */
    public String formatLogTails() {
        StringBuilder text = new StringBuilder();
        for (NodeProcess node : getNodes()) {
            String log = node.readLog();
            text.append("\n--- ").append(node.getName()).append(node.isAlive() ? "\n" : " (not running)\n");
            text.append(log, Math.max(0, log.length() - LOG_TAIL_LENGTH), log.length());
        }
        return text.toString();
    }

    @Override
    public synchronized void close() {
        getNodes().reversed().forEach(NodeProcess::kill);
        proxies.forEach(TcpProxy::close);
        relays.forEach(relay -> Ports.releasePort(relay.getPort()));
        edges.forEach(edge -> Ports.releasePort(edge.getPort()));
        edges.clear();
        offices.clear();
        relays.clear();
        proxies.clear();
        if (isTemporary) {
            FileTrees.deleteTree(directory);
        }
    }
}
