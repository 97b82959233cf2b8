package dev.slicerelay.benchmark;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.EdgeHost;
import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.deploy.OfficeHost;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.deploy.Product;
import dev.slicerelay.benchmark.deploy.RelayHost;
import dev.slicerelay.benchmark.deploy.RunEnd;
import dev.slicerelay.benchmark.deploy.SourceHost;
import dev.slicerelay.benchmark.measure.ClockOffset;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** One machine's role in a run on several machines. The source outlives runs; each other role ends with its run. */
final class Fleet {
    private static final Logger LOG = LoggerFactory.getLogger(Fleet.class);
    private static final String SOURCE_RECORD = "source";
    private static final String INSTALLATION_RECORD = "installation";

    private enum Role {
        SOURCE,
        RELAY,
        EDGE,
        OFFICES,
        LOAD
    }

    /** Published by the role load, and acknowledged by each relay, edge and office machine. */
    record Step(NodeControl.Action action, List<Integer> offices) {}

    /** Published once the source is generated. */
    record GeneratedSource(String scale, long postmasterPid, double generateSeconds) {}

    /** Published by the role load once capture is installed. */
    record Installation(List<String> tokens, double initSeconds) {}

    @Option(
            names = "--role",
            required = true,
            description = "source, relay, edge, offices, or load, which runs on the source's machine.")
    private Role role;

    @Option(
            names = "--source-address",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Where the source listens.")
    private String sourceAddress;

    @Option(
            names = "--relay-addresses",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Where the relays listen.")
    private List<String> relayAddresses;

    @Option(
            names = "--edge-addresses",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Where the edges listen, in the order of their regions.")
    private List<String> edgeAddresses = List.of();

    @Option(
            names = "--office-machines",
            paramLabel = "N",
            description =
                    "The number of machines with the role offices. Default: 8; 40 for large-fleet, and 50 for full-fleet and chain.")
    private int officeMachineCount;

    @Option(
            names = "--fresh",
            description = "Reinstalls capture, and deletes the relays' and offices' data of earlier runs.")
    private boolean startsFresh;

    @Option(names = "--index", paramLabel = "N", description = "This machine's index within its role, from 0.")
    private int index;

    @Option(
            names = "--run",
            defaultValue = "1",
            paramLabel = "NAME",
            description = "A name that no earlier run on this source has had. Default: 1.")
    private String runName;

    /** Returns the result in the role load, and nothing in the others. */
    Optional<ObjectNode> runRole(Run run) throws Exception {
        if (officeMachineCount == 0) {
            officeMachineCount = run.options().getProfile().getOfficeMachineCount();
        }
        int machineCount = switch (role) {
            case RELAY -> relayAddresses.size();
            case EDGE -> edgeAddresses.size();
            case SOURCE, OFFICES, LOAD -> officeMachineCount;
        };
        EdgeHost.Routes routes = new EdgeHost.Routes(
                role == Role.SOURCE ? 0 : run.options().getRegionCount(),
                role == Role.SOURCE ? List.of() : edgeAddresses);
        if (index < 0 || index >= machineCount) {
            throw new IllegalArgumentException("--index " + index + " must be from 0 to " + (machineCount - 1));
        }
        FleetRecords records = new FleetRecords(getDatabase(FleetRecords.DATABASE_NAME));
        if (role == Role.SOURCE) {
            runSource(run, records);
            return Optional.empty();
        }
        LOG.info("Waiting for the source at {}", sourceAddress);
        GeneratedSource source = records.awaitRecords(SOURCE_RECORD, 1, GeneratedSource.class, qualifyName("failure"))
                .getFirst();
        if (records.countRecords(qualifyName("end")) > 0
                || !source.scale().equals(run.dataset().getScale().toString())) {
            throw new IllegalArgumentException(
                    "--run " + runName + " must be a new name, and the sizes must be the source's: " + source.scale());
        }
        try (Product product = new Product(run.options(), getDatabase(SourceHost.DATABASE_NAME));
                UsageMonitor monitor = new UsageMonitor(getMachineName())) {
            if (role == Role.LOAD) {
                return Optional.of(runLoad(run, records, source, product, monitor));
            }
            if (startsFresh) {
                FileTrees.deleteTree(getNodeDirectory(run.options()));
            }
            Installation installation = awaitRecords(records, INSTALLATION_RECORD, 1, Installation.class)
                    .getFirst();
            records.addRecord(
                    qualifyName("report"),
                    switch (role) {
                        case RELAY -> runRelay(run.options(), records, product, monitor);
                        case EDGE -> runEdge(run.options(), records, routes, product, monitor);
                        default -> runOffices(run, records, installation, routes, product, monitor);
                    });
            return Optional.empty();
        } catch (Exception e) {
            records.addRecord(qualifyName("failure"), role + " " + index + ": " + e);
            throw e;
        }
    }

    private void runSource(Run run, FleetRecords records) throws Exception {
        try (SourceHost host =
                new SourceHost(run.options(), Map.of("listen_addresses", "*", "port", getPort(sourceAddress)))) {
            double generateSeconds = Figures.measureSeconds(() -> host.generateRows(run.dataset()));
            host.getServer().createDatabase(FleetRecords.DATABASE_NAME);
            records.createTable();
            records.addRecord(
                    SOURCE_RECORD,
                    new GeneratedSource(
                            run.dataset().getScale().toString(),
                            host.getServer().getPid(),
                            generateSeconds));
            LOG.info("The source is ready, and runs until this process is stopped");
            Thread.currentThread().join();
        }
    }

    private MachineReport runRelay(Options options, FleetRecords records, Product product, UsageMonitor monitor)
            throws Exception {
        ClockOffset offset = ClockOffset.measureOffset(product.getSource());
        String address = relayAddresses.get(index);
        RelayHost relay = new RelayHost(
                product, monitor, "0.0.0.0:" + getPort(address), getNodeDirectory(options), "--advertise", address);
        records.addRecord(qualifyName("relay-start"), Figures.measureSeconds(relay::startRelay));
        writePidFile(options, relay);
        followSteps(records, step -> {
            if (step.action() == NodeControl.Action.RESTART_RELAYS) {
                relay.restartRelay(product.getSource());
            } else if (index == 0) {
                relay.applyFirstRelayAction(step.action());
            }
            if (relay.getProcess().isAlive()) {
                writePidFile(options, relay);
            }
        });
        awaitRecords(records, "offices-stopped", officeMachineCount, Integer.class);
        relay.getProcess().stop();
        return MachineReport.createReport(
                monitor, offset.mergeBounds(ClockOffset.measureOffset(product.getSource())), product.readWarnings());
    }

    private MachineReport runEdge(
            Options options, FleetRecords records, EdgeHost.Routes routes, Product product, UsageMonitor monitor)
            throws Exception {
        awaitRecords(records, "relay-start", relayAddresses.size(), Double.class);
        ClockOffset offset = ClockOffset.measureOffset(product.getSource());
        EdgeHost host = new EdgeHost(product, monitor, routes);
        EdgeProcess edge = host.startEdge(
                index, "0.0.0.0:" + getPort(edgeAddresses.get(index)), relayAddresses, getNodeDirectory(options));
        followSteps(records, step -> host.applyAction(step.action()));
        awaitRecords(records, "offices-stopped", officeMachineCount, Integer.class);
        product.requireLiveNodes();
        edge.stop();
        return MachineReport.createReport(
                monitor, offset.mergeBounds(ClockOffset.measureOffset(product.getSource())), product.readWarnings());
    }

    private static void writePidFile(Options options, RelayHost relay) {
        FileTrees.writeText(
                options.getOutputDirectory().resolve("relay.pid"),
                relay.getProcess().getPid() + "\n");
    }

    private String getMachineName() {
        return switch (role) {
            case SOURCE, LOAD -> "source";
            case RELAY -> "relay-" + (index + 1);
            case EDGE -> "edge-" + (index + 1);
            case OFFICES -> "offices-" + (index + 1);
        };
    }

    private Path getNodeDirectory(Options options) {
        return options.getDataDirectory().resolve(getMachineName());
    }

    /** Executes and acknowledges each step, until the run ends. */
    private void followSteps(FleetRecords records, Parallel.Action<Step> executor) throws Exception {
        for (int stepIndex = 0;
                records.awaitEither(qualifyName("step-" + stepIndex), qualifyName("end"), qualifyName("failure"));
                stepIndex++) {
            executor.accept(
                    awaitRecords(records, "step-" + stepIndex, 1, Step.class).getFirst());
            records.addRecord(qualifyName("step-complete-" + stepIndex), index);
        }
    }

    /** Returns the installation of the previous run, or a new one for the first run and with {@code --fresh}. */
    private Installation prepareInstallation(Run run, FleetRecords records, Product product) throws Exception {
        if (startsFresh
                || records.readRecords(INSTALLATION_RECORD, Installation.class).isEmpty()) {
            records.deleteRecords(INSTALLATION_RECORD);
            SourceHost.resetDatabase(run.dataset(), product.getSource());
            double initSeconds = product.installCapture();
            records.addRecord(INSTALLATION_RECORD, new Installation(product.createTokens(run.dataset()), initSeconds));
        }
        return records.readRecords(INSTALLATION_RECORD, Installation.class).getFirst();
    }

    private MachineReport runOffices(
            Run run,
            FleetRecords records,
            Installation installation,
            EdgeHost.Routes routes,
            Product product,
            UsageMonitor monitor)
            throws Exception {
        List<Integer> offices = run.options().getRunningOffices().stream()
                .filter(office -> office / run.options().getOfficeStride() % officeMachineCount == index)
                .toList();
        awaitRecords(records, "relay-start", relayAddresses.size(), Double.class);
        ClockOffset offset = ClockOffset.measureOffset(product.getSource());
        try (OfficeHost host = new OfficeHost(
                run.options(),
                product,
                monitor,
                getNodeDirectory(run.options()),
                offices,
                installation.tokens(),
                routes)) {
            if (run.options().getLoadedOffices().containsAll(offices)) {
                // One command on the source's machine waits for the whole fleet.
                host.startOffices(offices, relayAddresses);
            } else {
                host.loadOffices(relayAddresses);
            }
            followSteps(records, step -> host.applyAction(step.action(), step.offices(), relayAddresses));
            RunEnd end = awaitRecords(records, "end", 1, RunEnd.class).getFirst();
            MachineReport report =
                    host.finishRun(end, monitor, offset.mergeBounds(ClockOffset.measureOffset(product.getSource())));
            records.addRecord(qualifyName("offices-stopped"), index);
            return report;
        }
    }

    private ObjectNode runLoad(
            Run run, FleetRecords records, GeneratedSource source, Product product, UsageMonitor monitor)
            throws Exception {
        Run.monitorSourceMachine(monitor, source.postmasterPid());
        Installation installation = prepareInstallation(run, records, product);
        records.addRecord(qualifyName(INSTALLATION_RECORD), installation);
        ObjectNode setup = Figures.createObject()
                .put("generateSeconds", source.generateSeconds())
                .put("initSeconds", installation.initSeconds());
        setup.putPOJO("relayStartSeconds", awaitRecords(records, "relay-start", relayAddresses.size(), Double.class));
        LOG.info("Waiting for {} offices", run.options().getRunningOffices().size());
        setup.put(
                "officeStartSeconds",
                Figures.measureSeconds(
                        () -> product.waitForOffices(run.options().getRunningOffices())));
        AtomicInteger stepCount = new AtomicInteger();
        NodeControl nodeControl = (action, offices) -> {
            int stepIndex = stepCount.getAndIncrement();
            records.addRecord(qualifyName("step-" + stepIndex), new Step(action, offices));
            awaitRecords(
                    records,
                    "step-complete-" + stepIndex,
                    relayAddresses.size() + edgeAddresses.size() + officeMachineCount,
                    Integer.class);
        };
        return run.runScenarios(product, nodeControl, setup, end -> {
            records.addRecord(qualifyName("end"), end);
            LOG.info("Waiting for the machines to verify their offices and report");
            List<MachineReport> reports = new ArrayList<>(awaitRecords(
                    records,
                    "report",
                    relayAddresses.size() + edgeAddresses.size() + officeMachineCount,
                    MachineReport.class));
            reports.add(MachineReport.createReport(monitor, ClockOffset.SAME_MACHINE, List.of()));
            return reports;
        });
    }

    private <T> List<T> awaitRecords(FleetRecords records, String name, int count, Class<T> type)
            throws SQLException, IOException {
        return records.awaitRecords(qualifyName(name), count, type, qualifyName("failure"));
    }

    private String qualifyName(String name) {
        return runName + "/" + name;
    }

    private Database getDatabase(String name) {
        return new Database("jdbc:postgresql://" + sourceAddress + "/" + name + "?user=postgres");
    }

    private static String getPort(String address) {
        return address.substring(address.lastIndexOf(':') + 1);
    }
}
