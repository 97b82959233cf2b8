package dev.slicerelay.closure;

import java.util.List;
import java.util.function.Predicate;

/**
 * A strongly connected component of the graph of layers and flows. Stages run in topological order, so a row of an
 * acyclic stage is evaluated once, from final inputs.
 *
 * <p>In a cycle, rows would keep each other's offices alive, so a cyclic stage deletes and re-derives. First, each row
 * with an input that lost an office is reduced to its external inputs, which may retract further rows. Every remaining
 * membership is then well-founded: it is external, or none of the inputs along its old derivation lost it. Second, rows
 * are evaluated until nothing changes, which only adds offices and so ends at the least fixed point.
 */
record Stage(List<Layer> layers) {
    void propagateChanges() {
        repeatUntilIdle(Layer::retractRows);
        repeatUntilIdle(Layer::evaluateRows);
        layers.forEach(Layer::publishChanges);
        // Restoring a set id invalidates the row's neighbors, although no members changed.
        layers.forEach(Layer::clearInvalidRows);
    }

    /** Propagates the sets of newly covered rows through the cycle, which only adds offices. */
    void finishLoad() {
        repeatUntilIdle(Layer::loadInvalidRows);
    }

    private void repeatUntilIdle(Predicate<Layer> step) {
        boolean hadWork = true;
        while (hadWork) {
            hadWork = false;
            for (Layer layer : layers) {
                hadWork |= step.test(layer);
            }
        }
    }
}
