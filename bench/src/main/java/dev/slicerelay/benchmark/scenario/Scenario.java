package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Observations;
import java.io.IOException;

/** One experiment on a running cluster. It leaves every node running. */
@FunctionalInterface
public interface Scenario {
    /** Computes the scenario's figures, once the offices are verified and every machine has reported. */
    @FunctionalInterface
    interface Evaluation {
        ObjectNode computeFigures(Observations observations) throws IOException;
    }

    Evaluation runScenario(Workload workload) throws Exception;
}
