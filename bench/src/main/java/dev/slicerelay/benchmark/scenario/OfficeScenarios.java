package dev.slicerelay.benchmark.scenario;

import dev.slicerelay.benchmark.deploy.NodeControl.Action;
import dev.slicerelay.benchmark.measure.Figures;

/** Changes the conditions at every office, for the moves that follow. */
final class OfficeScenarios {
    private OfficeScenarios() {}

    static Scenario.Evaluation restartNodes(Workload workload) throws Exception {
        return applyActions(workload, Action.STOP, Action.RESTART_RELAYS, Action.START);
    }

    static Scenario.Evaluation addLocalIndexes(Workload workload) throws Exception {
        return applyActions(workload, Action.ADD_LOCAL_INDEXES);
    }

    static Scenario.Evaluation addLocalTrigger(Workload workload) throws Exception {
        return applyActions(workload, Action.ADD_LOCAL_TRIGGER);
    }

    /** Runs the moves against probes that write no rows. The real offices then catch up, so they can be verified. */
    static Scenario.Evaluation runSpooledMoves(Workload workload) throws Exception {
        applyActions(workload, Action.REPLACE_WITH_PROBE);
        Scenario.Evaluation evaluation = ReassignmentScenario.runMoves(workload);
        workload.drainDeliveries();
        applyActions(workload, Action.STOP, Action.START);
        return evaluation;
    }

    /** Measures the time until every office is current again. */
    private static Scenario.Evaluation applyActions(Workload workload, Action... actions) throws Exception {
        double seconds = Figures.measureSeconds(() -> {
            for (Action action : actions) {
                workload.getNodeControl()
                        .applyAction(action, workload.getOptions().getProcessOffices());
            }
            workload.drainDeliveries();
        });
        return _ -> Figures.createObject().put("seconds", seconds);
    }
}
