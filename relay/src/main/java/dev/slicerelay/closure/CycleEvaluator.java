package dev.slicerelay.closure;

import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.Scalar;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.WorkerPool;

/**
 * Updates the <em>marked</em> rows of one layer, which may depend on themselves.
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

    private final RowQueue invalidRows = new RowQueue();
    private final RowQueue retractedRows = new RowQueue();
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
            invalidRows.removeRow(row);
            retractedRows.removeRow(row);
            layer.cancelEvaluation(row);
            layer.invalidateRow(row, true);
        }
    }

    /** Implements {@link Layer#invalidateRow} for a marked row. */
    void invalidateRow(int row, boolean mayLose) {
        invalidRows.addRow(row);
        if (mayLose) {
            retractedRows.addRow(row);
        }
    }

    /** Reduces the rows that may lose offices to their external inputs, and returns whether there were any. */
    boolean retractRows() {
        return evaluateRows(retractedRows, Layer.Evaluation.RETRACTION);
    }

    /** Evaluates the invalid rows, and returns whether there were any. */
    boolean deriveRows() {
        return evaluateRows(invalidRows, Layer.Evaluation.DERIVATION);
    }

    private boolean evaluateRows(RowQueue queue, Layer.Evaluation evaluation) {
        return GroupEvaluator.runRound(layer, queue, resources.getWorkers(), group -> {
            group.updateSets(evaluation);
            for (int index = 0; index < group.getRowCount(); index++) {
                if (savedRows.add(group.getRow(index))) {
                    sets.retainSet(group.getOldSet(index));
                    savedSets.add(((long) group.getRow(index) << 32) | group.getOldSet(index));
                }
            }
            group.propagateChanges(layer.internalOutputs);
        });
    }

    /** Passes the net changes to later stages. A row with unchanged members gets its old set id back. */
    void publishChanges() {
        if (savedRows.isUnused()) {
            return;
        }
        for (long first = 0; first < savedSets.size(); first += GroupEvaluator.MAX_ROW_COUNT) {
            publishGroup(first, (int) Math.min(GroupEvaluator.MAX_ROW_COUNT, savedSets.size() - first));
        }
        savedRows.clear();
        savedSets.close();
        savedSets = resources.createSpillArray();
    }

    private void publishGroup(long first, int count) {
        SetChanges saved = new SetChanges(new int[count]);
        boolean[] hasEqualMembers = new boolean[count];
        WorkerPool workers = resources.getWorkers();
        workers.processRanges(count, Prefetcher.GROUP_SIZE, (worker, start, end) -> {
            for (int index = start; index < end; index++) {
                long entry = savedSets.get(first + index);
                saved.rows()[index] = (int) (entry >>> 32);
                saved.oldSets()[index] = (int) entry;
                saved.newSets()[index] = layer.getSet(saved.rows()[index]);
                hasEqualMembers[index] = worker.union().hasEqualMembers((int) entry, saved.newSets()[index]);
            }
        });
        new GroupEvaluator(layer, workers, saved.selectRows(index -> !hasEqualMembers[index]))
                .propagateChanges(layer.getNotifiedExternalOutputs());
        SetChanges equal =
                saved.selectRows(index -> hasEqualMembers[index] && saved.oldSets()[index] != saved.newSets()[index]);
        GroupEvaluator restored = new GroupEvaluator(
                layer,
                workers,
                new SetChanges(equal.rows(), /* oldSets= */ equal.newSets(), /* newSets= */ equal.oldSets()));
        restored.storeSets();
        restored.propagateChanges(layer.internalOutputs);
        sets.replaceReferences(saved.oldSets(), new int[count], 0, count);
    }

    void clearInvalidRows() {
        invalidRows.takeRows().clear();
    }

    @Override
    public void close() {
        savedSets.close();
    }
}
