package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.OfficeWriteMix;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The build under test: runs its commands against one source, and tracks the nodes that it runs on this machine. */
public final class Product implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofHours(2);

    private static final Logger LOG = LoggerFactory.getLogger(Product.class);
    private static final int LOG_TAIL_LENGTH = 1500;
    private static final int PROGRESS_LENGTH = 200;

    private final Options options;
    private final Database source;
    private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
    private boolean permitsWrites;

    public Product(Options options, Database source) {
        this.options = options;
        this.source = source;
        permitsWrites = options.getOfficeWriteRate() > 0;
    }

    public Database getSource() {
        return source;
    }

    /** Runs {@code slicerelay ARGUMENTS --source URL}. */
    public CommandResult runCommand(String... arguments) {
        return getLauncher()
                .runCommand(Stream.concat(Stream.of(arguments), Stream.of("--source", source.getTarget()))
                        .toList());
    }

    /** Runs {@code init} with Finvale's rules, and returns its duration in seconds. */
    public double installCapture() throws Exception {
        // The launcher builds its checkout on first use.
        getLauncher().runCommand(List.of("--help")).requireSuccess();
        if (options.getRegionCount() > 0) {
            source.execute("UPDATE office SET region_id = 1 + id % " + options.getRegionCount());
        }
        return Figures.measureSeconds(() -> installRules(Dataset.readRules()));
    }

    /** Adds the rules for office writes to Finvale's, and to all that are installed later. */
    public void permitWrites() {
        permitsWrites = true;
        installRules(Dataset.readRules());
    }

    /** Passes {@code --allow-removal} only if the build asks for it, because older builds reject that option. */
    public void installRules(String rules) {
        String officeRules = options.getRegionCount() > 0
                ? rules.replace("offices: office", "offices: {table: office, region_column: region_id}")
                : rules;
        String writeRules = permitsWrites ? OfficeWriteMix.prepareSource(source) : "";
        String file = FileTrees.writeText(options.getOutputDirectory().resolve("rules.yaml"), officeRules + writeRules)
                .toString();
        CommandResult result = runCommand("init", "--rules", file);
        if (result.exitStatus() == 2 && result.stderr().contains("--allow-removal")) {
            result = runCommand("init", "--rules", file, "--allow-removal");
        }
        result.requireSuccess();
    }

    /** Returns the token of each office, in office order. */
    public List<String> createTokens(Dataset dataset) {
        try (TemporaryDirectory parent = TemporaryDirectory.create("tokens")) {
            Path directory = parent.path().resolve("tokens");
            runCommand("token", "create", "--all", "--output-dir", directory.toString())
                    .requireSuccess();
            return dataset.getOffices().stream()
                    .map(office -> FileTrees.readText(directory.resolve(office + ".token")))
                    .toList();
        }
    }

    /** Waits until {@code offices} have applied everything committed so far, and throws if a node exits meanwhile. */
    public void waitForOffices(List<Integer> offices) {
        String[] arguments = Stream.concat(
                        Stream.of("wait", "--timeout=60s"), offices.stream().map(office -> "--office=" + office))
                .toArray(String[]::new);
        Polling.waitUntil("the offices are current", TIMEOUT, () -> {
            requireLiveNodes();
            CommandResult result = runCommand(arguments);
            if (result.exitStatus() == 1) {
                LOG.info("Still waiting for offices: {}", getTail(result.stdout() + result.stderr(), PROGRESS_LENGTH));
                return false;
            }
            result.requireSuccess();
            return true;
        });
    }

    /** Returns the warnings and errors in the logs of this machine's nodes. */
    public List<String> readWarnings() {
        return nodes.stream()
                .flatMap(node -> node.readWarnings().stream().map(line -> node.getName() + ": " + line))
                .distinct()
                .toList();
    }

    /** Returns when the offices of this machine were welcomed by a relay, in microseconds since 1970. */
    LongStream readConnectionMicros() {
        return nodes.stream()
                .map(NodeProcess::getLogFile)
                .distinct()
                .flatMap(file -> FileTrees.readText(file).lines())
                .filter(line -> line.contains(" connected to relay "))
                .mapToLong(line -> 1000
                        * OffsetDateTime.parse(line.substring(0, line.indexOf(' ')))
                                .toInstant()
                                .toEpochMilli());
    }

    Launcher getLauncher() {
        return options.getLauncher();
    }

    Path getLogDirectory() {
        return options.getOutputDirectory().resolve("logs");
    }

    /** The first start of a name discards the log that an earlier run left in the output directory. */
    synchronized <T extends NodeProcess> T startNode(T node) {
        if (nodes.stream().noneMatch(other -> other.getName().equals(node.getName()))) {
            FileTrees.deleteTree(node.getLogFile());
        }
        nodes.add(node);
        node.start();
        return node;
    }

    /** Stops {@code node}, and starts {@code mainClass} with its JVM, options, class path and arguments. */
    NodeProcess replaceMainClass(NodeProcess node, Class<?> mainClass) {
        ProcessHandle.Info process =
                ProcessHandle.of(node.getPid()).orElseThrow().info();
        List<String> arguments = new ArrayList<>(List.of(process.arguments().orElseThrow()));
        int classPathIndex = arguments.indexOf("-cp") + 1;
        arguments.set(
                classPathIndex,
                arguments.get(classPathIndex) + File.pathSeparator + System.getProperty("java.class.path"));
        arguments.set(classPathIndex + 1, mainClass.getName());
        node.stop();
        return startNode(new NodeProcess(
                node.getName(), new Launcher(Path.of(process.command().orElseThrow())), arguments, getLogDirectory()));
    }

    public void requireLiveNodes() {
        for (NodeProcess node : nodes) {
            if (node.hasExitedUnexpectedly()) {
                throw new IllegalStateException(
                        node.getName() + " exited:\n" + getTail(node.readLog(), LOG_TAIL_LENGTH));
            }
        }
    }

    LongStream streamPids(Predicate<String> nameFilter) {
        return nodes.stream().filter(node -> nameFilter.test(node.getName())).flatMapToLong(node -> {
            synchronized (node) {
                return node.isAlive() ? LongStream.of(node.getPid()) : LongStream.empty();
            }
        });
    }

    private static String getTail(String text, int length) {
        return text.substring(Math.max(0, text.length() - length)).strip();
    }

    @Override
    public void close() {
        nodes.reversed().forEach(NodeProcess::kill);
    }
}
