package dev.slicerelay.closure;

import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Scalar;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.Worker;
import java.util.List;

/**
 * Updates the <em>marked</em> rows of one layer, which may depend on themselves, on the writer thread.
 *
 * <p>Rows on a cycle would keep each other's offices alive, so it deletes and re-derives. First, each row with an input that lost an
 * office is reduced to its inputs from earlier stages, which may retract further rows. Every remaining membership is then well-founded: it is
 * external, or none of the inputs along its old derivation lost it. Second, rows are evaluated until nothing changes, which only adds
 * offices and so ends at the least fixed point.
 */
final class CycleEvaluator implements AutoCloseable {
    /** The rows whose references in this stage have changed, until {@link CycleFinder} has checked them. */
    final RowSet linkedRows = new RowSet();

    private final Layer layer;
    private final StoreResources resources;
    private final SetStore sets;

    /** 1 for each marked row. */
    private final PackedArray marks;

    private final Scalar markCount;

    private final RowSet invalidRows = new RowSet();
    private final RowSet retractedRows = new RowSet();
    private final RowSet savedRows = new RowSet();

    /** Each modified row and the set that later stages still know it by. */
    private SpillArray savedSets;

    CycleEvaluator(Layer layer, StoreResources resources) {
        this.layer = layer;
        this.resources = resources;
        sets = resources.getSets();
        marks = layer.region.getMemory().getPackedArray(1);
        markCount = layer.region.getMemory().createScalar();
        savedSets = resources.createSpillArray();
    }

    boolean isMarked(int row) {
        return layer.stage.marksAllRows() || (markCount.get() > 0 && marks.getInt(row) != 0);
    }

    /** The row's earlier invalidations were meant for its other state, so a change of the mark invalidates it again. */
    void setMark(int row, boolean isMarked) {
        if (isMarked != isMarked(row)) {
            marks.setInt(row, isMarked ? 1 : 0);
            markCount.getAndAdd(isMarked ? 1 : -1);
            invalidRows.remove(row);
            retractedRows.remove(row);
            layer.cancelEvaluation(row);
            layer.invalidateRow(row, true);
        }
    }

    /** Implements {@link Layer#invalidateRow} for a marked row. */
    void invalidateRow(int row, boolean mayLose) {
        invalidRows.add(row);
        if (mayLose) {
            retractedRows.add(row);
        }
    }

    /** Reduces the rows that may lose offices to their external inputs, and returns whether there were any. */
    boolean retractRows() {
        boolean hasWork = !retractedRows.isUnused();
        retractedRows.drain(row -> evaluateRow(row, false));
        return hasWork;
    }

    /** Evaluates the invalid rows, and returns whether there were any. */
    boolean deriveRows() {
        boolean hasWork = !invalidRows.isUnused();
        invalidRows.drain(row -> evaluateRow(row, true));
        return hasWork;
    }

    private void evaluateRow(int row, boolean usesInternalInputs) {
        Worker writer = resources.getWorkers().getWriter();
        int oldSet = layer.getSet(row);
        layer.addInputs(row, usesInternalInputs, writer);
        int newSet = writer.union().finishUnion(oldSet);
        if (newSet == oldSet) {
            return;
        }
        if (savedRows.add(row)) {
            sets.retainSet(oldSet);
            savedSets.add(((long) row << 32) | oldSet);
        }
        if (layer.isPublished()) {
            layer.table.changes.recordSet(row, oldSet);
        }
        assignSet(row, oldSet, newSet);
    }

    private void assignSet(int row, int oldSet, int newSet) {
        sets.retainSet(newSet);
        layer.setsByRow.setInt(row, newSet);
        propagateChange(layer.internalOutputs, row, oldSet, newSet);
        sets.releaseSet(oldSet);
    }

    private static void propagateChange(List<Flow> flows, int row, int oldSet, int newSet) {
        for (int index = 0; index < flows.size(); index++) {
            flows.get(index).propagateChange(row, oldSet, newSet);
        }
    }

    /** Passes the net changes to later stages. A row with unchanged members gets its old set id back. */
    void publishChanges() {
        if (savedRows.isUnused()) {
            return;
        }
        for (long index = 0; index < savedSets.size(); index++) {
            int row = (int) (savedSets.get(index) >>> 32);
            int savedSet = (int) savedSets.get(index);
            int currentSet = layer.getSet(row);
            if (!resources.getUnion().hasEqualMembers(savedSet, currentSet)) {
                propagateChange(layer.getNotifiedExternalOutputs(), row, savedSet, currentSet);
            } else if (savedSet != currentSet) {
                assignSet(row, currentSet, savedSet);
            }
            sets.releaseSet(savedSet);
        }
        savedRows.clear();
        savedSets.close();
        savedSets = resources.createSpillArray();
    }

    void clearInvalidRows() {
        invalidRows.clear();
    }

    @Override
    public void close() {
        savedSets.close();
    }
}
