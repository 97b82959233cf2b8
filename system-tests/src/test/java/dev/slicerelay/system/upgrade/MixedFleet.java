package dev.slicerelay.system.upgrade;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Nodes of which each runs either the previous release or this one. Each office reaches the relays through proxies of its own.
 * After the test it fails on an unexpected warning or exit.
 */
final class MixedFleet implements AfterEachCallback {
    private final LocalCluster cluster;
    private final List<RelayProcess> relays = new ArrayList<>();
    private final Map<NodeProcess, Path> scriptsByNode = new HashMap<>();
    private final Map<OfficeProcess, List<TcpProxy>> proxiesByOffice = new HashMap<>();
    private final AllowedWarnings allowedWarnings = new AllowedWarnings();

    enum Program {
        PREVIOUS,
        CURRENT
    }

    /** {@code cluster} supplies the source and the directory, and runs no node. */
    MixedFleet(LocalCluster cluster) {
        this.cluster = cluster;
        allowWarning(FaultWarnings.RELAY_NOT_READY + "|" + FaultWarnings.LOST_RELAY);
    }

    void allowWarning(String regex) {
        allowedWarnings.allowAlways(_ -> true, regex);
    }

    /** Runs {@code slicerelay ARGUMENTS --source URL}. */
    CommandResult runCommand(Program program, String... arguments) {
        if (program == Program.CURRENT) {
            return cluster.runHelperCommand(arguments);
        }
        return new Launcher(findScript(program))
                .runCommand(Stream.concat(
                                Stream.of(arguments),
                                Stream.of("--source", cluster.getSource().getTarget()))
                        .toList());
    }

    CommandResult runInit(Program program, String rules) {
        Path file = FileTrees.writeText(cluster.getDirectory().resolve("rules.yaml"), rules);
        return runCommand(program, "init", "--rules", file.toString());
    }

    RelayProcess startRelay(Program program) {
        String name = "relay-" + (relays.size() + 1);
        Path script = cluster.getDirectory().resolve(name + ".sh");
        RelayProcess relay = new RelayProcess(
                createLauncher(script),
                cluster.getSource(),
                "127.0.0.1:" + Ports.allocatePort(),
                cluster.getDirectory().resolve(name),
                cluster.getDirectory().resolve("logs"),
                List.of());
        relays.add(relay);
        scriptsByNode.put(relay, script);
        restartNode(relay, program);
        return relay;
    }

    OfficeProcess startOffice(Program program, String officeId, DatabaseKind kind, Path tokenFile) {
        Path script = cluster.getDirectory().resolve("office-" + officeId + ".sh");
        List<TcpProxy> proxies = relays.stream()
                .map(relay -> cluster.startProxy(relay.getPort()))
                .toList();
        OfficeProcess office = new OfficeProcess(
                createLauncher(script),
                officeId,
                cluster.createOfficeDatabase(officeId, kind),
                tokenFile,
                proxies.stream().map(TcpProxy::getAddress).toList(),
                cluster.getDirectory().resolve("logs"),
                List.of());
        scriptsByNode.put(office, script);
        proxiesByOffice.put(office, proxies);
        restartNode(office, program);
        return office;
    }

    /** Stops {@code node} if it runs, and starts {@code program} on its files. */
    void restartNode(NodeProcess node, Program program) {
        if (node.isAlive()) {
            node.stop();
        }
        try {
            Path script = scriptsByNode.get(node);
            Files.deleteIfExists(script);
            Files.createSymbolicLink(script, findScript(program).toAbsolutePath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        node.start();
    }

    long countReceivedBytes(OfficeProcess office) {
        return proxiesByOffice.getOrDefault(office, List.of()).stream()
                .mapToLong(TcpProxy::getDownstreamByteCount)
                .sum();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        List<String> problems = new ArrayList<>();
        for (NodeProcess node : scriptsByNode.keySet()) {
            if (node.hasExitedUnexpectedly()) {
                problems.add(node.getName() + " exited unexpectedly");
            }
            allowedWarnings.findUnexpectedWarnings(node).forEach(line -> problems.add(node.getName() + ": " + line));
        }
        scriptsByNode.keySet().forEach(NodeProcess::kill);
        relays.forEach(relay -> Ports.releasePort(relay.getPort()));
        if (!problems.isEmpty() || ClusterFixture.hasFailed(context)) {
            scriptsByNode.keySet().forEach(node -> problems.add("--- " + node.getName() + "\n" + node.readLog()));
            throw new AssertionError(String.join("\n", problems));
        }
    }

    private static Launcher createLauncher(Path script) {
        return new Launcher(script).withJavaOption("-XX:TieredStopAtLevel=1");
    }

    private static Path findScript(Program program) {
        return switch (program) {
            case PREVIOUS -> Releases.buildRelease(Releases.PREVIOUS_COMMIT);
            case CURRENT -> Launcher.fromSystemProperty().script();
        };
    }
}
