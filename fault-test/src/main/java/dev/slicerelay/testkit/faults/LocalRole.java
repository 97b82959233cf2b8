package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "local", description = "Runs the source, relays, offices and faults on this machine.")
final class LocalRole extends FaultTestRole {
    /** All faults heal after each round, so that a later restart cannot hide a stalled node. */
    private static final int FAULTS_PER_ROUND = 25;

    /** The named devices of the first office, in a run with tills or edges. */
    private static final int DEVICE_COUNT = 2;

    private static final String SOURCE_NAME = "source";

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private AddedTables addedTables;

    @Mixin
    private RetentionOptions retention;

    @Option(names = "--faults", description = "Inject at least this many faults (default: ${DEFAULT-VALUE}).")
    private int faultCount = 50;

    @Option(names = "--concurrent-faults", description = "Most faults at one time (default: ${DEFAULT-VALUE}).")
    private int concurrency = 3;

    @Option(
            names = "--failovers",
            description = "Failovers of the source, of each kind in turn (default: ${DEFAULT-VALUE}).")
    private int failoverCount = 3;

    @Option(
            names = "--only",
            paramLabel = "REGEX",
            description = "Inject only the kinds of fault whose name contains a match.")
    private Pattern kindPattern = Pattern.compile("");

    @Option(names = "--relays", description = "The number of relays (default: ${DEFAULT-VALUE}).")
    private int relayCount = 3;

    @Option(
            names = "--soak",
            description =
                    "Sample memory and disk use and require it to be bounded. Never restarts the first relay and office.")
    private boolean soak;

    private final FaultRegistry registry = new FaultRegistry();
    private final List<InjectableFault> faults = registry.faults();
    private final AllowedWarnings allowedWarnings = registry.allowedWarnings();
    private final List<TcpProxy> sourceProxies = new ArrayList<>();
    private final Deque<SourceFailover.Kind> pendingFailovers = new ArrayDeque<>();

    private record RunningNodes(
            LocalCluster cluster,
            ObservedOffices offices,
            Tills tills,
            LocalApplications applications,
            Optional<EdgeNetwork> edges)
            implements FaultCatalog.DatabaseReplacer {
        @Override
        public void replaceDatabase(OfficeProcess office, boolean isCopy, Runnable replaceFiles) {
            offices.getObserver(office)
                    .restoreDatabase(() -> tills.replaceDatabase(
                            office, isCopy, () -> applications.replaceDatabase(office, replaceFiles)));
        }

        /** The checks of each moment at which all faults have healed. */
        void checkRecovery(RunReport report) {
            offices.checkActivation();
            tills.checkProgress();
            edges.ifPresent(network -> network.checkForeignRows(report));
        }
    }

    @Override
    void runRole(RunReport report) {
        requireNewDirectories(report);
        try (SourceServers servers = new SourceServers(directories.getDataDirectory());
                TcpProxy writerProxy = TcpProxy.start(servers.getNewest().getPort());
                LocalCluster cluster = directories.createCluster(
                        writerProxy.routeDatabase(SourceServers.getDatabase(servers.getNewest())));
                ObservedOffices offices = new ObservedOffices(cluster, addedTables, report);
                Tills tills = new Tills(cluster, report, new SplittableRandom(-workloadOptions.seed));
                LocalApplications applications = new LocalApplications(cluster, report)) {
            addCrashFaults(servers, offices);
            Optional<EdgeNetwork> edges;
            List<String> officeIds;
            try (ScenarioWorkload workload = new ScenarioWorkload(workloadOptions, addedTables, cluster, report)) {
                cluster.createAllTokens();
                if (addedTables.hasTills) {
                    allowedWarnings.allowAlways(RelayProcess.class::isInstance, FaultWarnings.REPEATED_WRITES);
                }
                if (!addedTables.hasEdges) {
                    workload.startWriters();
                }
                Runnable endStartup = WarningScope.beginFault(allowedWarnings, WarningScope.RELAY_OUTAGE);
                startRelays(cluster, servers.getNewest());
                ClientLinks links = new ClientLinks(cluster);
                edges = addedTables.hasEdges
                        ? Optional.of(
                                new EdgeNetwork(cluster, links, registry, workload, retention.formatEdgeArguments()))
                        : Optional.empty();
                RunningNodes nodes = new RunningNodes(cluster, offices, tills, applications, edges);
                officeIds = workload.getOfficeIds();
                startOffices(nodes, links, officeIds);
                if (addedTables.hasLocalData) {
                    startLocalData(nodes, workload, report);
                }
                if (addedTables.hasEdges) {
                    // Only now, because a token needs its office's row, which a scenario may delete.
                    workload.startWriters();
                }
                selectFaults(cluster);
                SourceFailover failover = new SourceFailover(
                        servers,
                        cluster,
                        workload,
                        writerProxy,
                        sourceProxies,
                        new SplittableRandom(workloadOptions.seed));
                try (BackgroundTasks startup = new BackgroundTasks(report)) {
                    startup.startTask(() -> {
                        offices.awaitFirstLoads(startup);
                        endStartup.run();
                    });
                    injectFaults(nodes, workload, failover, report);
                }
            }
            report.logEvent("writes and faults have ended");
            tills.checkWrites();
            applications.checkExceptions(officeIds);
            offices.checkPromises(servers.openBranches());
            edges.ifPresent(network -> network.checkFinalDisks(report));
            checkNodes(cluster, allowedWarnings, report);
        }
    }

    private void requireNewDirectories(RunReport report) {
        Path sourceDirectory = directories.getDataDirectory().resolve("source");
        if (Files.exists(sourceDirectory)
                || Files.exists(report.getOutputDirectory().resolve("events.log"))) {
            throw new IllegalArgumentException(
                    "--output or --data holds an earlier run; delete it or name another directory");
        }
    }

    private void addCrashFaults(SourceServers servers, ObservedOffices offices) {
        registry.addFaults(
                List.of(FaultCatalog.createCrashFault(SOURCE_NAME, servers::getNewest)),
                WarningScope.SOURCE_OUTAGE,
                WarningScope.RELAY_OUTAGE);
        registry.addFaults(
                List.of(FaultCatalog.createCrashFault("office database", offices::getOfficeServer)),
                WarningScope.forDatabaseConnection(WarningScope::isPostgresOffice),
                WarningScope.forRelayConnection(WarningScope::isPostgresOffice));
    }

    private void startLocalData(RunningNodes nodes, ScenarioWorkload workload, RunReport report) {
        nodes.applications().startApplications(workload.getOfficeIds(), new SplittableRandom(workloadOptions.seed));
        workload.startStockWriter();
        addOperatorFaults(nodes.cluster(), report);
    }

    /** The fourth office follows only relays. */
    private void addOperatorFaults(LocalCluster cluster, RunReport report) {
        OperatorFaults operator = new OperatorFaults(cluster, report);
        List<OfficeProcess> offices = cluster.getOffices().stream()
                .filter(office -> office.getName().equals(LocalCluster.formatOfficeName(office.getOfficeId())))
                .toList();
        registry.addFaults(offices.stream().map(operator::createPauseFault).toList());
        offices.stream()
                .skip(3)
                .limit(1)
                .forEach(office -> registry.addFaults(
                        List.of(operator.createRevocationFault(office)),
                        WarningScope.forRelayConnection(office::equals),
                        new WarningScope(office::equals, FaultWarnings.REVOKED_TOKEN)));
    }

    private void startRelays(LocalCluster cluster, PostgresServer server) {
        for (int index = 0; index < relayCount; index++) {
            TcpProxy proxy = cluster.startProxy(server.getPort());
            sourceProxies.add(proxy);
            RelayProcess relay = cluster.startRelay(
                    proxy.routeDatabase(SourceServers.getDatabase(server)),
                    retention.formatArguments().toArray(String[]::new));
            WarningScope lostSource = WarningScope.forDatabaseConnection(relay::equals);
            registry.addFaults(FaultCatalog.listProcessFaults("relay", relay), lostSource, WarningScope.RELAY_OUTAGE);
            registry.addFaults(
                    FaultCatalog.listDiskFaults("relay", relay, relay.getDataDirectory(), allowedWarnings),
                    WarningScope.RELAY_OUTAGE);
            registry.addFaults(
                    FaultCatalog.listLinkFaults("source link", relay.getName(), List.of(proxy)),
                    lostSource,
                    WarningScope.RELAY_OUTAGE);
        }
    }

    private void startOffices(RunningNodes nodes, ClientLinks links, List<String> officeIds) {
        List<RelayProcess> relays = nodes.cluster().getRelays();
        for (int index = 0; index < officeIds.size(); index++) {
            List<TcpProxy> proxies = links.connectTo(
                    nodes.edges().isPresent() ? nodes.edges().get().listParents(index) : relays);
            addOffice(
                    nodes,
                    nodes.offices().startOffice(officeIds.get(index), ClientLinks.listAddresses(proxies)),
                    proxies,
                    officeIds);
        }
        OfficeProcess first = nodes.cluster().getOffices().getFirst();
        for (int index = 0; index < DEVICE_COUNT && (addedTables.hasTills || addedTables.hasEdges); index++) {
            List<TcpProxy> proxies = links.connectTo(
                    nodes.edges().isPresent() ? nodes.edges().get().listDeviceParents(index) : relays);
            OfficeProcess device = nodes.offices()
                    .startDevice(first.getOfficeId(), "till" + index, ClientLinks.listAddresses(proxies));
            addOffice(nodes, device, proxies, officeIds);
            nodes.tills()
                    .findTill(first)
                    .ifPresent(original -> registry.addFaults(
                            List.of(FaultCatalog.createFileCopyFault(device, original, nodes)),
                            WarningScope.forRelayConnection(device::equals)));
        }
        links.addParentFaults(registry);
    }

    private void addOffice(RunningNodes nodes, OfficeProcess office, List<TcpProxy> proxies, List<String> officeIds) {
        if (addedTables.hasTills) {
            nodes.tills().startTill(office, officeIds);
        }
        WarningScope lostRelay = WarningScope.forRelayConnection(office::equals);
        registry.addFaults(
                FaultCatalog.listProcessFaults("office", office),
                lostRelay,
                WarningScope.forDatabaseConnection(office::equals));
        registry.addFaults(FaultCatalog.listLinkFaults("office link", office.getName(), proxies), lostRelay);
        if (office.getDatabase().isSqlite()) {
            registry.addFaults(List.of(FaultCatalog.createFileRollbackFault(office, nodes)), lostRelay);
        }
    }

    private void selectFaults(LocalCluster cluster) {
        List<String> soakedNodes = List.of(
                cluster.getRelays().getFirst().getName(),
                cluster.getOffices().getFirst().getName());
        faults.removeIf(fault -> soak && fault.endsProcess() && soakedNodes.contains(fault.targetName()));
        faults.removeIf(fault -> !kindPattern.matcher(fault.kind()).find());
        List<SourceFailover.Kind> kinds = Stream.of(SourceFailover.Kind.values())
                .filter(kind -> kindPattern.matcher(kind.label).find())
                .toList();
        for (int index = 0; index < failoverCount && !kinds.isEmpty(); index++) {
            pendingFailovers.add(kinds.get(index % kinds.size()));
        }
        if (faults.isEmpty() && pendingFailovers.isEmpty()) {
            throw new IllegalArgumentException("--only " + kindPattern + " matches no kind of fault");
        }
        if (concurrency == 0) {
            pendingFailovers.clear();
        } else if (faults.isEmpty()) {
            concurrency = 0;
        }
    }

    private void runNextFailover(
            SourceFailover failover, SplittableRandom seeds, RunningNodes nodes, RunReport report) {
        SourceFailover.Kind kind = pendingFailovers.remove();
        List<InjectableFault> otherFaults = faults.stream()
                .filter(fault -> !fault.targetName().equals(SOURCE_NAME))
                .filter(fault -> !fault.kind().startsWith(OperatorFaults.KIND_PREFIX))
                .toList();
        int otherFaultCount = otherFaults.isEmpty() ? 0 : concurrency - 1;
        report.logEvent(kind.label);
        report.addCount(FaultInjector.KIND_COUNTER_PREFIX + kind.label, 1);
        Runnable endFailover = kind == SourceFailover.Kind.SWITCHOVER
                ? WarningScope.beginFault(allowedWarnings, WarningScope.SOURCE_OUTAGE, WarningScope.RELAY_OUTAGE)
                : WarningScope.beginFault(
                        allowedWarnings,
                        WarningScope.SOURCE_OUTAGE,
                        WarningScope.RELAY_OUTAGE,
                        WarningScope.FOREIGN_HISTORY);
        Runnable runFailover = () -> failover.runFailover(
                kind,
                () -> new FaultInjector(
                        otherFaults, otherFaultCount, seeds, nodes.offices()::countObservedStates, report),
                () -> nodes.checkRecovery(report));
        if (kind == SourceFailover.Kind.SWITCHOVER) {
            runFailover.run();
        } else {
            nodes.tills().runLossOfHistory(() -> nodes.applications().runLossOfHistory(runFailover));
        }
        endFailover.run();
    }

    private void injectFaults(
            RunningNodes nodes, ScenarioWorkload workload, SourceFailover failover, RunReport report) {
        LocalCluster cluster = nodes.cluster();
        Instant startTime = Instant.now();
        Optional<ResourceSampler> sampler = soak ? Optional.of(new ResourceSampler(cluster, report)) : Optional.empty();
        try (BackgroundTasks sampling = new BackgroundTasks(report)) {
            sampler.ifPresent(present -> sampling.startPeriodicTask(ResourceSampler.INTERVAL, present::takeSamples));
            BooleanSupplier isComplete = () -> workload.isComplete(startTime)
                    && (concurrency == 0 || report.getCount(FaultInjector.COUNTER) >= faultCount);
            SplittableRandom seeds = new SplittableRandom(~workloadOptions.seed);
            while (!report.hasFailed() && !(isComplete.getAsBoolean() && pendingFailovers.isEmpty())) {
                long roundEnd = report.getCount(FaultInjector.COUNTER) + FAULTS_PER_ROUND;
                try (FaultInjector _ =
                        new FaultInjector(faults, concurrency, seeds, nodes.offices()::countObservedStates, report)) {
                    runUntil(
                            cluster,
                            report,
                            () -> isComplete.getAsBoolean() || report.getCount(FaultInjector.COUNTER) >= roundEnd);
                }
                nodes.checkRecovery(report);
                if (!report.hasFailed() && !pendingFailovers.isEmpty()) {
                    runNextFailover(failover, seeds, nodes, report);
                }
                cluster.findUnexpectedExits().forEach(report::addFailure);
            }
        }
        sampler.ifPresent(ResourceSampler::checkGrowth);
    }
}
