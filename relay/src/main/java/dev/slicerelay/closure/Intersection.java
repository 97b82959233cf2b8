package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SetIntersection;
import dev.slicerelay.store.sets.Worker;
import java.util.List;

/**
 * An {@code all_of} rule: one input of a layer, which has the offices that each of its {@code seeds} and {@code flows} contributes. It
 * stores nothing. Each flow invalidates rows as it does alone, which suffices because an intersection is monotone in its operands.
 */
record Intersection(List<RuleMask> seeds, List<Flow> flows) {
    /** Returns whether a flow lies on a cycle. */
    boolean isInternal() {
        return flows.stream().anyMatch(Flow::isInternal);
    }

    /** As {@link Flow#addInput}. */
    void addInput(int row, Worker worker) {
        SetIntersection intersection = worker.union().getIntersection();
        Worker operandWorker = worker.withUnion(intersection.getOperand());
        boolean hasOffices = true;
        for (int index = 0; hasOffices && index < seeds.size(); index++) {
            intersection.getOperand().addSet(seeds.get(index).getSet(row));
            hasOffices = intersection.applyOperand();
        }
        for (int index = 0; hasOffices && index < flows.size(); index++) {
            flows.get(index).addInput(row, operandWorker);
            hasOffices = intersection.applyOperand();
        }
        intersection.addResult(worker.union());
    }
}
