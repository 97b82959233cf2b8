package dev.slicerelay.closure;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A strongly connected component of the graph of layers and flows. Stages run in topological order, so a row of an acyclic stage is
 * evaluated once, from final inputs.
 *
 * <p>In a cyclic stage, such as that of a table that references itself, few rows depend on themselves, and {@link CycleFinder} marks
 * those. The others have exactly one consistent set, so they are evaluated in parallel rounds until none changes. Those rounds
 * alternate with the {@link CycleEvaluator}s, for which the unmarked rows are constants. No cycle has an unmarked row, so by induction over
 * the components of the rows this ends at the least fixed point.
 */
final class Stage {
    final List<Layer> layers = new ArrayList<>();

    private boolean hasFlowsToChildren;
    private boolean hasFlowsToParents;
    private @Nullable CycleFinder cycleFinder;
    private boolean isLoading;

    void addInternalFlow(Flow flow) {
        hasFlowsToParents |= flow instanceof Flow.ToParent;
        hasFlowsToChildren |= flow instanceof Flow.ToChildren;
    }

    /** If offices flow both ways, a single reference can be a cycle, so every row counts as marked. */
    boolean marksAllRows() {
        return hasFlowsToChildren && hasFlowsToParents;
    }

    /** Returns whether later stages must not be notified, because they are not built yet. */
    boolean isLoading() {
        return isLoading;
    }

    void propagateChanges() {
        if (!hasFlowsToChildren && !hasFlowsToParents) {
            layers.getFirst().evaluateRows();
            return;
        }
        if (!marksAllRows()) {
            getCycleFinder().checkLinkedRows();
        }
        evaluateUntilIdle();
    }

    /** Evaluates the newly covered rows in [fromRow, toRow) of a layer of this cyclic stage. */
    void loadRows(Layer layer, int fromRow, int toRow) {
        if (!marksAllRows()) {
            getCycleFinder().checkRows(layer, fromRow, toRow);
        }
        for (int row = fromRow; row < toRow; row++) {
            layer.invalidateRow(row, false);
        }
        isLoading = true;
        evaluateUntilIdle();
        isLoading = false;
    }

    private CycleFinder getCycleFinder() {
        if (cycleFinder == null) {
            cycleFinder = new CycleFinder(layers);
        }
        return cycleFinder;
    }

    private void evaluateUntilIdle() {
        boolean hadWork = true;
        while (hadWork) {
            do {
                repeatUntilIdle(Layer::evaluateRows);
            } while (repeatUntilIdle(Layer::resumeDeferredRows));
            repeatUntilIdle(layer -> layer.cycles.retractRows());
            hadWork = repeatUntilIdle(layer -> layer.cycles.deriveRows());
            layers.forEach(layer -> layer.cycles.publishChanges());
            // Restoring a set id invalidates the row's neighbors, although no members changed.
            layers.forEach(layer -> layer.cycles.clearInvalidRows());
        }
    }

    /** Returns whether {@code step} had any work. */
    private boolean repeatUntilIdle(Predicate<Layer> step) {
        for (int round = 0; ; round++) {
            boolean hadWork = false;
            for (Layer layer : layers) {
                hadWork |= step.test(layer);
            }
            if (!hadWork) {
                return round > 0;
            }
        }
    }
}
