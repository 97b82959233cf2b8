package dev.slicerelay.benchmark.scenario;

import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.deploy.NodeControl.Action;
import dev.slicerelay.benchmark.deploy.RelayHost;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.LagPlot;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.TcpProxy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** One relay, one edge or all edges fail at peak load, and return. */
final class FailoverScenarios {
    private FailoverScenarios() {}

    static Scenario.Evaluation runKill(Workload workload) throws Exception {
        RelayHost relay = workload.getDeployment().getRelays().getFirst();
        return runFault(workload, relay, "relay-kill", () -> relay.getProcess().kill(), relay::startRelay);
    }

    /** Pauses a relay one second after a new column with a foreign key, with the default {@code --seconds}. It must precede other faults. */
    static Scenario.Evaluation runPauseDuringChange(Workload workload) throws Exception {
        RelayHost relay = workload.getDeployment().getRelays().getFirst();
        Figures.Step change = () -> {
            workload.getSource().execute("ALTER TABLE customer ADD referrer_id bigint REFERENCES customer");
            workload.sleepForFraction(1 / 30.0);
        };
        Scenario.Evaluation evaluation = runFault(
                workload,
                relay,
                "relay-pause-in-change",
                change,
                () -> relay.getProcess().pause(),
                () -> relay.getProcess().resume());
        workload.getSource().execute("ALTER TABLE customer DROP referrer_id");
        return evaluation;
    }

    static Scenario.Evaluation runPause(Workload workload) throws Exception {
        RelayHost relay = workload.getDeployment().getRelays().getLast();
        return runFault(
                workload,
                relay,
                "relay-pause",
                () -> relay.getProcess().pause(),
                () -> relay.getProcess().resume());
    }

    static Scenario.Evaluation runCut(Workload workload) throws Exception {
        RelayHost relay = workload.getDeployment().getRelays().getFirst();
        List<TcpProxy> proxies = workload.getDeployment().routeThroughProxies(relay);
        workload.drainDeliveries();
        Scenario.Evaluation evaluation = runFault(
                workload,
                relay,
                "relay-cut",
                () -> proxies.forEach(TcpProxy::blackhole),
                () -> proxies.forEach(TcpProxy::heal));
        workload.drainDeliveries();
        workload.getDeployment().routeDirectly(relay);
        return evaluation;
    }

    /** Kills a relay one second after the move's commit, with the default {@code --seconds}. */
    static Scenario.Evaluation runKillDuringMove(Workload workload) throws Exception {
        Scenario.Evaluation evaluation = ReassignmentScenario.runMove(
                workload, workload.getDataset().getMoves().getLast(), "relay-kill-in-move", () -> {
                    workload.sleepForFraction(1 / 30.0);
                    workload.getNodeControl().applyAction(Action.KILL_FIRST_RELAY, List.of());
                });
        workload.getNodeControl().applyAction(Action.START_FIRST_RELAY, List.of());
        return evaluation;
    }

    static Scenario.Evaluation runEdgeKill(Workload workload) throws Exception {
        NodeControl control = requireEdges(workload);
        return measureRecovery(
                workload,
                "edge-kill",
                () -> {},
                () -> control.applyAction(Action.KILL_FIRST_EDGE, List.of()),
                () -> control.applyAction(Action.START_FIRST_EDGE, List.of()));
    }

    /** All offices reconnect at once, to edges that open their checkpoints and catch up. */
    static Scenario.Evaluation runEdgeRestart(Workload workload) throws Exception {
        NodeControl control = requireEdges(workload);
        return measureRecovery(
                workload,
                "edge-restart",
                () -> {},
                () -> control.applyAction(Action.RESTART_EDGES, List.of()),
                () -> workload.sleepForFraction(1 / 2.0));
    }

    private static NodeControl requireEdges(Workload workload) throws SQLException {
        if (workload.getOptions().getRegionCount() == 0) {
            throw new IllegalArgumentException("scenarios in which edges fail require --regions");
        }
        workload.drainDeliveries();
        return workload.getNodeControl();
    }

    /** After an earlier fault, offices return gradually. Waits for half of the relay's share, and returns its count. */
    private static int awaitOffices(Workload workload, RelayHost relay) {
        int minimumCount = Math.ceilDiv(
                workload.getOptions().getRunningOffices().size(),
                2 * workload.getDeployment().getRelays().size());
        Polling.waitUntil(
                "the relay has " + minimumCount + " offices",
                Duration.ofMinutes(5),
                () -> relay.countOffices() >= minimumCount);
        return relay.countOffices();
    }

    private static Scenario.Evaluation runFault(
            Workload workload, RelayHost relay, String name, Figures.Step fault, Figures.Step repair) throws Exception {
        return runFault(workload, relay, name, () -> {}, fault, repair);
    }

    private static Scenario.Evaluation runFault(
            Workload workload,
            RelayHost relay,
            String name,
            Figures.Step setup,
            Figures.Step fault,
            Figures.Step repair)
            throws Exception {
        int officeCount = awaitOffices(workload, relay);
        Scenario.Evaluation recovery = measureRecovery(workload, name, setup, fault, repair);
        return observations -> recovery.computeFigures(observations).put("relayOfficeCount", officeCount);
    }

    /** The recovery time ends when every office has applied a transaction that committed after the fault. */
    private static Scenario.Evaluation measureRecovery(
            Workload workload, String name, Figures.Step setup, Figures.Step fault, Figures.Step repair)
            throws Exception {
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            Interval before = workload.sleepForFraction(1 / 6.0);
            setup.run();
            long faultMicros = Transaction.readClockMicros();
            fault.run();
            Commit probe = workload.commitTransaction(Transaction.createBroadcast());
            long repairMicros = workload.sleepForFraction(1 / 2.0).endMicros();
            repair.run();
            workload.sleepForFraction(1 / 3.0);
            Interval plotted = Interval.since(before.startMicros());
            return observations -> {
                String axisLabel =
                        "seconds after the fault, which ends at " + Math.round((repairMicros - faultMicros) / 1e6);
                new LagPlot(
                                "Lag through a failover (" + name + ")",
                                axisLabel,
                                LoadScenarios.createSeries(observations, plotted, faultMicros))
                        .writeFiles(workload.getOptions().getOutputDirectory(), name);
                long recoveryMicros =
                        observations.findPropagation(probe, probe.offices()).endMicros();
                return LoadScenarios.describeLoad(observations, new Interval(faultMicros, plotted.endMicros()))
                        .put("faultSeconds", Figures.toSeconds(repairMicros - faultMicros))
                        .put("recoverySeconds", Figures.toSeconds(recoveryMicros - faultMicros));
            };
        }
    }
}
