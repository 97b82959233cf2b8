package dev.slicerelay.closure;

import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.Worker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One office set for each row of a table: either the offices that select the row, or those that have it in their slice.
 * A row's set is the union of its seeds and inputs, and is empty while the row is absent. {@link Stage} drives the updates.
 */
final class Layer extends GraphNode implements AutoCloseable {

    /** How a row's set is computed. {@link CycleEvaluator} explains the two steps for marked rows. */
    enum Evaluation {
        UNMARKED,
        RETRACTION,
        DERIVATION
    }

    private static final int LOADED_ROWS_PER_TASK = 4096;

    final TableGraph table;
    final Stage stage;
    final PackedArray setsByRow;

    /** The {@code all_offices} and {@code office_column} rules. */
    final List<RuleMask> seeds = new ArrayList<>();

    /** The flows into this layer. */
    final List<Flow> inputs = new ArrayList<>();

    /** The {@code all_of} rules, whose flows are among {@link #inputs}. */
    final List<Intersection> intersections = new ArrayList<>();

    /** The multisets of those flows. */
    final List<ChildSets> childSets = new ArrayList<>();

    // Internal flows connect layers of one stage, and so lie on a cycle. Of the inputs that share multisets, one is
    // listed.
    private final List<Flow> externalInputs = new ArrayList<>();
    private final List<Flow> internalInputs = new ArrayList<>();
    private final List<Intersection> externalIntersections = new ArrayList<>();
    private final List<Flow> externalOutputs = new ArrayList<>();

    final List<Flow> internalOutputs = new ArrayList<>();
    final CycleEvaluator cycles;

    private final StoreResources resources;
    private final SetStore sets;

    /** The unmarked rows to evaluate. */
    private final RowQueue invalidRows = new RowQueue();

    /** The unmarked rows to evaluate once no row of the stage is invalid. */
    private final RowSet deferredRows = new RowSet();

    /** Creates a layer without inputs, and adds it to {@code table} and {@code stage}. */
    Layer(Region region, TableGraph table, Stage stage, StoreResources resources) {
        super(region);
        this.table = table;
        this.stage = stage;
        this.resources = resources;
        sets = resources.getSets();
        setsByRow = getSetsByRow(region);
        cycles = new CycleEvaluator(this, resources);
        table.layers.add(this);
        stage.layers.add(this);
    }

    /** Returns the set ids in the region of a layer. */
    static PackedArray getSetsByRow(Region region) {
        return region.getMemory().getPackedArray(0);
    }

    /** Connects a flow whose target is this layer. */
    void addInput(Flow flow) {
        if (connectFlow(flow)) {
            (flow.isInternal() ? internalInputs : externalInputs).add(flow);
        }
    }

    /** Connects an intersection of flows whose target is this layer, */
    void addIntersection(Intersection intersection) {
        intersection.flows().forEach(this::connectFlow);
        intersections.add(intersection);
        if (!intersection.isInternal()) {
            externalIntersections.add(intersection);
        }
    }

    /** Returns false if the flow shares the multisets of an earlier one. */
    private boolean connectFlow(Flow flow) {
        inputs.add(flow);
        getSourceOutputs(flow).add(flow);
        if (flow.isInternal()) {
            stage.addInternalFlow(flow);
        }
        if (flow instanceof Flow.ToChildren toChildren) {
            toChildren.edge().addFlow(toChildren);
        } else if (flow instanceof Flow.ToParent toParent) {
            // Each parent may have a set of its own.
            setsByRow.disablePacking();
            toParent.edge().addFlow(toParent);
            toParent.childSets().flows.add(toParent);
            if (childSets.contains(toParent.childSets())) {
                return false;
            }
            childSets.add(toParent.childSets());
        }
        return true;
    }

    @Override
    void disconnectInputs() {
        table.layers.remove(this);
        for (Flow flow : inputs) {
            getSourceOutputs(flow).remove(flow);
            if (flow instanceof Flow.ToChildren toChildren) {
                toChildren.edge().removeFlow(flow);
            } else if (flow instanceof Flow.ToParent toParent) {
                toParent.edge().removeFlow(flow);
            }
        }
    }

    private static List<Flow> getSourceOutputs(Flow input) {
        return input.isInternal() ? input.source().internalOutputs : input.source().externalOutputs;
    }

    boolean isInSameStage(Layer other) {
        return stage.equals(other.stage);
    }

    @Override
    int getRowLimit() {
        return table.getRowLimit();
    }

    boolean isCyclic() {
        return !internalInputs.isEmpty() || intersections.size() > externalIntersections.size();
    }

    /** Returns whether the layer determines the slices, so that its changes belong to the batch's change set. */
    boolean isPublished() {
        return setsByRow.equals(table.rows.sliceSets);
    }

    List<Flow> getNotifiedExternalOutputs() {
        return stage.isLoading() ? List.of() : externalOutputs;
    }

    Worker getWriter() {
        return resources.getWorkers().getWriter();
    }

    SetStore getSets() {
        return sets;
    }

    int getSet(int row) {
        return setsByRow.getInt(row);
    }

    /** Writes the sets of {@code rowCount} rows to the start of {@code target}. */
    void copySets(int firstRow, int rowCount, int[] target) {
        setsByRow.copyInts(firstRow, rowCount, target);
    }

    /** Returns the {@code mayLose} argument of {@link #invalidateRow} for an input that changes between two sets. */
    boolean needsRetraction(int row, int oldSet, int newSet, Worker worker) {
        return cycles.isMarked(row) && worker.union().hasLostMembers(oldSet, newSet);
    }

    /** Schedules the row's evaluation. For a marked row, {@code mayLose} must be true if an input lost an office. */
    void invalidateRow(int row, boolean mayLose) {
        if (!coversRow(row)) {
            return;
        }
        if (cycles.isMarked(row)) {
            cycles.invalidateRow(row, mayLose);
        } else {
            invalidRows.addRow(row);
        }
    }

    /** Calls {@link #invalidateRow} for each element, which is the complement of a row that may lose offices. Thread-safe. */
    synchronized void invalidateRows(IntArrayList rows) {
        for (int index = 0; index < rows.size(); index++) {
            int row = rows.getInt(index);
            invalidateRow(Math.max(row, ~row), row < 0);
        }
    }

    /** Returns whether the row may contribute to another one in this stage. */
    boolean hasInternalTargets(int row) {
        for (int index = 0; index < internalOutputs.size(); index++) {
            if (((Flow.Linked) internalOutputs.get(index)).hasTargets(row)) {
                return true;
            }
        }
        return false;
    }

    /** Postpones the row's evaluation, and frees {@code discardedSet} if that was created for it. */
    void deferRow(int row, int discardedSet) {
        deferredRows.add(row);
        sets.retainSet(discardedSet);
        sets.releaseSet(discardedSet);
    }

    /** Invalidates the deferred rows, and returns whether there were any. */
    boolean resumeDeferredRows() {
        boolean hasRows = !deferredRows.isUnused();
        deferredRows.drain(invalidRows::addRow);
        return hasRows;
    }

    void cancelEvaluation(int row) {
        invalidRows.removeRow(row);
    }

    /** States that a cycle of references in this stage may have been closed or opened at {@code row}. */
    void checkCycles(int row) {
        if (isCyclic() && !stage.marksAllRows() && coversRow(row)) {
            cycles.linkedRows.add(row);
        }
    }

    /** Evaluates the invalid unmarked rows once, and returns whether there were any. */
    boolean evaluateRows() {
        return GroupEvaluator.runRound(this, invalidRows, resources.getWorkers(), group -> {
            group.updateSets(Evaluation.UNMARKED);
            group.propagateChanges(internalOutputs);
            group.propagateChanges(getNotifiedExternalOutputs());
        });
    }

    /** Continues a chain of rows to their set ids. */
    Prefetcher followSets(Prefetcher rows) {
        return rows.followValues(setsByRow);
    }

    /** Ends a chain of rows at their sets. */
    void prefetchSets(Prefetcher rows) {
        sets.prefetchSets(followSets(rows));
    }

    /** Allows concurrent {@link #storeSets} calls. A layer without seeds and inputs never stores a set. */
    void reserveRows() {
        if (!seeds.isEmpty() || !inputs.isEmpty() || !intersections.isEmpty()) {
            setsByRow.reserveLength(Math.min(getRowLimit(), getCoveredRowLimit()));
        }
    }

    /** Fills in the old and new sets of the rows of {@code group} in [start, end). */
    void computeSets(SetChanges group, Evaluation evaluation, int start, int end, Worker worker) {
        int[] rows = group.rows();
        Flow.ToChildren onlyInput = findOnlyInput();
        if (onlyInput != null && evaluation == Evaluation.UNMARKED) {
            computeInheritedSets(onlyInput, group, start, end, worker);
            return;
        }
        // The processor prefetches consecutive rows by itself, unless each has a set of its own.
        if (rows[end - 1] - rows[start] != end - 1 - start || !childSets.isEmpty()) {
            prefetchSets(worker.prefetcher().startAt(rows, start, end));
            table.index.prefetchAddresses(worker.prefetcher().startAt(rows, start, end));
        }
        externalInputs.forEach(flow -> flow.prefetchInputs(worker.prefetcher().startAt(rows, start, end)));
        internalInputs.forEach(flow -> flow.prefetchInputs(worker.prefetcher().startAt(rows, start, end)));
        for (Intersection intersection : intersections) {
            intersection
                    .flows()
                    .forEach(flow -> flow.prefetchInputs(worker.prefetcher().startAt(rows, start, end)));
        }
        // A layer that will replace another takes over its equal sets, which saves their memory and their comparison.
        boolean isPublished = isPublished();
        for (int index = start; index < end; index++) {
            int oldSet = getSet(rows[index]);
            int similarSet = oldSet != OfficeSets.EMPTY || isPublished ? oldSet : table.rows.getSet(rows[index]);
            addInputs(rows[index], evaluation != Evaluation.RETRACTION, worker);
            group.oldSets()[index] = oldSet;
            group.newSets()[index] = evaluation == Evaluation.UNMARKED
                    ? worker.union().finishAcyclicUnion(similarSet)
                    : worker.union().finishUnion(similarSet);
        }
    }

    /** Returns the layer's only rule if that is a {@code child_of} without a predicate, so that each row has the set of its parent. */
    private Flow.@Nullable ToChildren findOnlyInput() {
        return seeds.isEmpty()
                        && intersections.isEmpty()
                        && inputs.size() == 1
                        && inputs.getFirst() instanceof Flow.ToChildren flow
                        && flow.mask().isConstant
                ? flow
                : null;
    }

    /** An absent row has no parent. */
    private void computeInheritedSets(Flow.ToChildren flow, SetChanges group, int start, int end, Worker worker) {
        int[] oldSets = new int[end - start];
        int[] parentSets = new int[end - start];
        followSets(worker.prefetcher().startAt(group.rows(), start, end)).copyIds(oldSets);
        flow.followParentSets(worker.prefetcher().startAt(group.rows(), start, end))
                .copyIds(parentSets);
        int newSet = OfficeSets.EMPTY;
        for (int offset = 0; offset < oldSets.length; offset++) {
            if (offset == 0 || oldSets[offset] != oldSets[offset - 1] || parentSets[offset] != parentSets[offset - 1]) {
                worker.union().addSet(parentSets[offset]);
                newSet = worker.union().finishAcyclicUnion(oldSets[offset]);
            }
            group.oldSets()[start + offset] = oldSets[offset];
            group.newSets()[start + offset] = newSet;
        }
    }

    /** Stores the results of {@link #computeSets}. */
    void storeSets(SetChanges group, int start, int end) {
        for (int index = start; index < end; index++) {
            if (group.newSets()[index] != group.oldSets()[index]) {
                setsByRow.setInt(group.rows()[index], group.newSets()[index]);
            }
        }
        sets.replaceReferences(group.oldSets(), group.newSets(), start, end);
    }

    /** Adds the row's seeds and inputs to the union of {@code worker}. */
    private void addInputs(int row, boolean usesInternalInputs, Worker worker) {
        if (table.index.getAddress(row) == RowImages.ABSENT) {
            return;
        }
        for (int index = 0; index < seeds.size(); index++) {
            worker.union().addSet(seeds.get(index).getSet(row));
        }
        for (int index = 0; index < externalInputs.size(); index++) {
            externalInputs.get(index).addInput(row, worker);
        }
        for (int index = 0; usesInternalInputs && index < internalInputs.size(); index++) {
            internalInputs.get(index).addInput(row, worker);
        }
        List<Intersection> usedIntersections = usesInternalInputs ? intersections : externalIntersections;
        for (int index = 0; index < usedIntersections.size(); index++) {
            usedIntersections.get(index).addInput(row, worker);
        }
    }

    /** Evaluates the newly covered rows in [fromRow, toRow), which records no change and notifies no later stage. */
    void loadRows(int fromRow, int toRow) {
        if (isCyclic()) {
            stage.loadRows(this, fromRow, toRow);
            return;
        }
        reserveRows();
        // Tasks that start at whole pages can pack those at once.
        int alignedRow = fromRow & -LOADED_ROWS_PER_TASK;
        resources.getWorkers().processRanges(toRow - alignedRow, LOADED_ROWS_PER_TASK, (worker, first, end) -> {
            int firstRow = Math.max(fromRow, alignedRow + first);
            Flow.ToChildren flow = findOnlyInput();
            if (flow != null) {
                inheritSets(flow, firstRow, alignedRow + end, worker);
                return;
            }
            SetChanges group =
                    new SetChanges(IntStream.range(firstRow, alignedRow + end).toArray());
            for (int start = 0; start < group.rows().length; start += Prefetcher.GROUP_SIZE) {
                int limit = Math.min(group.rows().length, start + Prefetcher.GROUP_SIZE);
                computeSets(group, Evaluation.UNMARKED, start, limit, worker);
                storeSets(group, start, limit);
            }
        });
    }

    /** Gives each newly covered row in [fromRow, toRow) the set of its parent. An absent row has no parent. */
    private void inheritSets(Flow.ToChildren flow, int fromRow, int toRow, Worker worker) {
        int[] newSets = flow.edge().copyValues(fromRow, toRow);
        worker.prefetcher()
                .mapIds(
                        newSets,
                        values -> flow.source().followSets(flow.edge().domain.followOwners(values)));
        for (int index = 0; index < newSets.length; index++) {
            newSets[index] = Math.max(OfficeSets.EMPTY, newSets[index]);
        }
        setsByRow.setInts(fromRow, newSets);
        sets.replaceReferences(new int[newSets.length], newSets, 0, newSets.length);
    }

    @Override
    public void close() {
        cycles.close();
    }
}
