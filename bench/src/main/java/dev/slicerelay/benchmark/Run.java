package dev.slicerelay.benchmark;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.LocalDeployment;
import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.deploy.Product;
import dev.slicerelay.benchmark.deploy.RunEnd;
import dev.slicerelay.benchmark.deploy.SourceHost;
import dev.slicerelay.benchmark.measure.ClockOffset;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.benchmark.scenario.Scenario;
import dev.slicerelay.benchmark.scenario.Scenarios;
import dev.slicerelay.benchmark.scenario.Workload;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.OfficeWriteMix;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs scenarios on a cluster whose offices are loaded, and computes the result from the machines' reports. */
record Run(Options options, Dataset dataset, List<String> scenarioNames) {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);
    private static final int REPORTED_WARNING_COUNT = 5;

    /** Ends the run on every machine. */
    @FunctionalInterface
    interface ReportCollector {
        List<MachineReport> collectReports(RunEnd end) throws Exception;
    }

    /** Runs the source, the relays and the offices on this machine, and deletes their data afterwards. */
    ObjectNode runOnOneMachine() throws Exception {
        try (TemporaryDirectory directory = TemporaryDirectory.create(options.getDataDirectory(), "benchmark");
                TemporaryDirectory officeDirectory = TemporaryDirectory.create(
                        options.getStorage().getOfficeDirectory().orElse(directory.path()), "offices");
                SourceHost source = new SourceHost(options, Map.of());
                Product product = new Product(options, source.getDatabase());
                UsageMonitor monitor = new UsageMonitor()) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                product.close();
                officeDirectory.close();
                directory.close();
            }));
            ObjectNode setup = source.prepareSource(dataset, product);
            monitorSourceMachine(monitor, source.getServer().getPid());
            try (LocalDeployment deployment = new LocalDeployment(
                    options, dataset, product, source, monitor, directory.path(), officeDirectory.path())) {
                setup.setAll(deployment.startNodes());
                ReportCollector collector =
                        end -> List.of(deployment.getOfficeHost().finishRun(end, monitor, ClockOffset.SAME_MACHINE));
                return runScenarios(product, deployment, setup, collector);
            }
        }
    }

    /** Generates the source in {@code --source-dir} for later runs. */
    void generateSource() throws Exception {
        try (SourceHost source = new SourceHost(options, Map.of())) {
            source.generateRows(dataset);
        }
    }

    static void monitorSourceMachine(UsageMonitor monitor, long postmasterPid) {
        monitor.addRole("source", () -> SourceHost.streamServerPids(postmasterPid));
        monitor.addRole("harness", () -> LongStream.of(ProcessHandle.current().pid()));
    }

    ObjectNode runScenarios(Product product, NodeControl nodeControl, ObjectNode setup, ReportCollector collector)
            throws Exception {
        try (Workload workload = new Workload(options, dataset, product, nodeControl)) {
            Map<String, Scenario.Evaluation> evaluations = new LinkedHashMap<>();
            long initialOrderCount = OfficeWriteMix.countOrders(product.getSource());
            for (String name : scenarioNames) {
                workload.drainDeliveries();
                if (options.hasLocalWriters()) {
                    nodeControl.applyAction(NodeControl.Action.START_WRITER, options.getProcessOffices());
                }
                if (options.getOfficeWriteRate() > 0) {
                    nodeControl.applyAction(NodeControl.Action.START_OUTBOX_WRITER, options.getProcessOffices());
                }
                LOG.info("Running scenario {}", name);
                int repetitionCount = Collections.frequency(scenarioNames.subList(0, evaluations.size()), name);
                evaluations.put(
                        repetitionCount == 0 ? name : name + "#" + (repetitionCount + 1),
                        Scenarios.findScenario(name).runScenario(workload));
            }
            nodeControl.applyAction(NodeControl.Action.STOP_OUTBOX_WRITER, options.getProcessOffices());
            workload.drainDeliveries();
            List<MachineReport> machines = collector.collectReports(new RunEnd(workload.chooseOfficesToVerify()));
            Observations observations =
                    new Observations(workload.getRecording(), options.getRunningOffices(), machines);
            observations
                    .measureOutboxWrites(Interval.since(0))
                    .requireOrderCount(OfficeWriteMix.countOrders(product.getSource()) - initialOrderCount);
            ObjectNode result = describeRun(machines).set("setup", setup);
            result.set("localWrites", observations.describeLocalWrites(Interval.since(0)));
            for (Map.Entry<String, Scenario.Evaluation> scenario : evaluations.entrySet()) {
                result.withObjectProperty("scenarios")
                        .set(scenario.getKey(), scenario.getValue().computeFigures(observations));
            }
            return result;
        }
    }

    private ObjectNode describeRun(List<MachineReport> machines) {
        List<Long> rowCounts = machines.stream()
                .flatMap(machine -> machine.verifiedRowCounts().stream())
                .toList();
        List<String> warnings = machines.stream()
                .flatMap(machine -> machine.warnings().stream())
                .toList();
        return Figures.createObject()
                .put("formatVersion", 1)
                .put("profile", options.getProfile().toString())
                .putPOJO("scale", dataset.getScale())
                .put(
                        "checksumOnlyOfficeCount",
                        options.getRunningOffices().size()
                                - options.getProcessOffices().size())
                .put("loadedOfficeCount", options.getLoadedOffices().size())
                .put("offeredChangesPerSecond", options.getChangeRate())
                .putPOJO(
                        "machines",
                        machines.stream()
                                .collect(Collectors.groupingBy(MachineReport::hardware, Collectors.counting())))
                .put(
                        "clockErrorMicros",
                        machines.stream()
                                .mapToLong(MachineReport::clockErrorMicros)
                                .max()
                                .orElseThrow())
                .put("warningCount", warnings.size())
                .putPOJO(
                        "firstWarnings",
                        warnings.stream().limit(REPORTED_WARNING_COUNT).toList())
                .put("verifiedOfficeCount", rowCounts.size())
                .set(
                        "verifiedOfficeRows",
                        Figures.summarizeValues(rowCounts.stream().mapToDouble(Long::doubleValue)));
    }
}
