package dev.slicerelay.closure;

import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SetUpdater;
import dev.slicerelay.store.sets.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One office set for each row of a table: either the offices that select the row, or those that have it in their slice.
 * A row's set is the union of its seeds and inputs, and is empty while the row is absent. {@link Stage} drives the updates.
 */
final class Layer extends GraphNode implements AutoCloseable {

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
    private final List<Flow> internalOutputs = new ArrayList<>();

    private final StoreResources resources;
    private final SetStore sets;

    private final RowSet invalidRows = new RowSet();
    private final RowSet retractedRows = new RowSet();
    private final RowSet savedRows = new RowSet();

    /** Applying these is far cheaper than a union of all inputs. */
    private InputChanges inputChanges = new InputChanges();

    /** In a cyclic layer, each modified row and the set that later stages still know it by. */
    private SpillArray savedSets;

    /** Creates a layer without inputs, and adds it to {@code table} and {@code stage}. */
    Layer(Region region, TableGraph table, Stage stage, StoreResources resources) {
        super(region);
        this.table = table;
        this.stage = stage;
        this.resources = resources;
        sets = resources.getSets();
        setsByRow = getSetsByRow(region);
        savedSets = resources.createSpillArray();
        table.layers.add(this);
        stage.layers().add(this);
    }

    /** Returns the set ids in the region of a layer. */
    static PackedArray getSetsByRow(Region region) {
        return region.getMemory().getPackedArray(0);
    }

    /** Connects a flow whose target is this layer. */
    void addInput(Flow flow) {
        if (connectFlow(flow)) {
            (isInSameStage(flow.source()) ? internalInputs : externalInputs).add(flow);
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

    private List<Flow> getSourceOutputs(Flow input) {
        return isInSameStage(input.source()) ? input.source().internalOutputs : input.source().externalOutputs;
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

    List<Flow> getExternalOutputs() {
        return externalOutputs;
    }

    OfficeSets getSets() {
        return sets;
    }

    int getSet(int row) {
        return setsByRow.getInt(row);
    }

    /** Writes the sets of {@code rowCount} rows to the start of {@code target}. */
    void copySets(int firstRow, int rowCount, int[] target) {
        setsByRow.copyInts(firstRow, rowCount, target);
    }

    /** Schedules the row's evaluation, after one of its children has replaced its set. */
    void addInputChange(int row, int oldSet, int newSet) {
        if (isCyclic()
                || sets.keepsUnions()
                || oldSet == OfficeSets.ALL
                || newSet == OfficeSets.ALL
                || !coversRow(row)
                || !inputChanges.tryAddChange(row, oldSet, newSet)) {
            invalidateRow(row, needsRetraction(oldSet, newSet));
        }
    }

    /** Returns the {@code mayLose} argument of {@link #invalidateRow} for an input that changes between two sets. */
    boolean needsRetraction(int oldSet, int newSet) {
        return isCyclic() && resources.getUnion().hasLostMembers(oldSet, newSet);
    }

    /** Schedules the row's evaluation. In a cyclic layer, {@code mayLose} must be true if an input lost an office. */
    void invalidateRow(int row, boolean mayLose) {
        if (!coversRow(row)) {
            return;
        }
        invalidRows.add(row);
        if (mayLose && isCyclic()) {
            retractedRows.add(row);
        }
    }

    /** Reduces the rows that may lose offices to their external inputs, and returns whether there were any. */
    boolean retractRows() {
        boolean hasWork = !retractedRows.isUnused();
        if (hasWork) {
            retractedRows.drain(row -> evaluateCyclicRow(row, false));
        }
        return hasWork;
    }

    /** Evaluates the invalid rows, and returns whether there were any. */
    boolean evaluateRows() {
        applyInputChanges();
        boolean hasWork = !invalidRows.isUnused();
        if (hasWork && isCyclic()) {
            invalidRows.drain(row -> evaluateCyclicRow(row, true));
        } else if (hasWork) {
            reserveRows();
            GroupEvaluator.evaluateRows(this, invalidRows, resources.getWorkers());
        }
        return hasWork;
    }

    /** Updates the rows whose inputs have not changed in any other way. */
    private void applyInputChanges() {
        if (!inputChanges.isEmpty()) {
            InputChanges applied = inputChanges;
            inputChanges = new InputChanges();
            reserveRows();
            GroupEvaluator.evaluateGroup(this, applied.groupByRow(invalidRows), applied, resources.getWorkers());
        }
    }

    /** Continues a chain of rows to their set ids. */
    Prefetcher followSets(Prefetcher rows) {
        return rows.followValues(setsByRow);
    }

    /** Ends a chain of rows at their sets. */
    void prefetchSets(Prefetcher rows) {
        sets.prefetchSets(followSets(rows));
    }

    private void evaluateCyclicRow(int row, boolean usesInternalInputs) {
        int oldSet = getSet(row);
        int newSet = computeSet(row, oldSet, usesInternalInputs);
        if (newSet == oldSet) {
            return;
        }
        if (savedRows.add(row)) {
            sets.retainSet(oldSet);
            savedSets.add(((long) row << 32) | oldSet);
        }
        recordChange(row, table.index.getAddress(row), oldSet);
        assignSet(row, oldSet, newSet);
    }

    /** Adds a row whose set changes to the batch's change set, if this layer determines the slices. */
    void recordChange(int row, long address, int oldSet) {
        if (setsByRow.equals(table.rows.sliceSets)) {
            table.changes.recordRow(row, address, oldSet);
        }
    }

    /** Allows concurrent {@link #updateSets} calls. A layer without seeds and inputs never stores a set. */
    private void reserveRows() {
        if (!seeds.isEmpty() || !inputs.isEmpty() || !intersections.isEmpty()) {
            setsByRow.reserveLength(Math.min(getRowLimit(), getCoveredRowLimit()));
        }
    }

    /**
     * Evaluates the elements of {@code group} in [start, end) of an acyclic layer, and stores their sets.
     *
     * @param inputs if not null, the only changes of the rows' inputs
     */
    void updateSets(SetChanges group, @Nullable InputChanges inputs, int start, int end, Worker worker) {
        int[] rows = group.rows();
        // The processor prefetches consecutive rows by itself, unless each has a set of its own.
        if (rows[end - 1] - rows[start] != end - 1 - start || !childSets.isEmpty()) {
            prefetchSets(worker.prefetcher().startAt(rows, start, end));
            table.index.prefetchAddresses(worker.prefetcher().startAt(rows, start, end));
        }
        for (int index = start; index < end; index++) {
            group.oldSets()[index] = getSet(rows[index]);
        }
        if (inputs == null) {
            computeUnions(group, start, end, worker);
        } else {
            deriveSets(group, inputs, start, end, worker);
        }
        for (int index = start; index < end; index++) {
            if (group.newSets()[index] != group.oldSets()[index]) {
                setsByRow.setInt(rows[index], group.newSets()[index]);
            }
        }
        sets.replaceReferences(group.oldSets(), group.newSets(), start, end);
    }

    private void computeUnions(SetChanges group, int start, int end, Worker worker) {
        int[] rows = group.rows();
        // A layer that will replace another takes over its equal sets, which saves their memory and their comparison.
        boolean isPublished = setsByRow.equals(table.rows.sliceSets);
        externalInputs.forEach(flow -> flow.prefetchInputs(worker.prefetcher().startAt(rows, start, end)));
        for (Intersection intersection : intersections) {
            intersection
                    .flows()
                    .forEach(flow -> flow.prefetchInputs(worker.prefetcher().startAt(rows, start, end)));
        }
        for (int index = start; index < end; index++) {
            int oldSet = group.oldSets()[index];
            addInputs(rows[index], false, worker);
            group.newSets()[index] = worker.union()
                    .finishAcyclicUnion(
                            oldSet != OfficeSets.EMPTY || isPublished ? oldSet : table.rows.getSet(rows[index]));
        }
    }

    private void deriveSets(SetChanges group, InputChanges inputs, int start, int end, Worker worker) {
        int[] losingRows = new int[end - start];
        for (int index = start; index < end; index++) {
            losingRows[index - start] = inputs.mayLoseOffices(index) ? group.rows()[index] : Slices.NOT_FOUND;
        }
        externalInputs.forEach(flow -> flow.prefetchInputs(worker.prefetcher().startAt(losingRows, 0, end - start)));
        inputs.prefetchSets(start, end, sets, worker.prefetcher());
        SetUpdater updater = worker.updater();
        updater.startGroup();
        for (int index = start; index < end; index++) {
            updater.startRow(group.oldSets()[index]);
            inputs.addChanges(index, updater);
            if (updater.needsInputs()) {
                addInputs(group.rows()[index], false, worker);
                updater.takeInputs();
            }
        }
        updater.finishGroup(group.newSets(), start);
    }

    private int computeSet(int row, int currentSet, boolean usesInternalInputs) {
        addInputs(row, usesInternalInputs, resources.getWorkers().getWriter());
        return resources.getUnion().finishUnion(currentSet);
    }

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

    private void assignSet(int row, int oldSet, int newSet) {
        sets.retainSet(newSet);
        setsByRow.setInt(row, newSet);
        propagateChange(internalOutputs, row, oldSet, newSet);
        sets.releaseSet(oldSet);
    }

    private static void propagateChange(List<Flow> flows, int row, int oldSet, int newSet) {
        for (int index = 0; index < flows.size(); index++) {
            flows.get(index).propagateChange(row, oldSet, newSet);
        }
    }

    /** Passes the net changes of a cyclic layer to later stages. A row with unchanged members gets its old set id back. */
    void publishChanges() {
        if (savedRows.isUnused()) {
            return;
        }
        for (long index = 0; index < savedSets.size(); index++) {
            int row = (int) (savedSets.get(index) >>> 32);
            int savedSet = (int) savedSets.get(index);
            int currentSet = getSet(row);
            if (!resources.getUnion().hasEqualMembers(savedSet, currentSet)) {
                propagateChange(externalOutputs, row, savedSet, currentSet);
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

    /** Evaluates the newly covered rows in [fromRow, toRow), which records no change and notifies no later stage. */
    void loadRows(int fromRow, int toRow) {
        if (isCyclic()) {
            IntStream.range(fromRow, toRow).forEach(this::loadRow);
            stage.finishLoad();
            return;
        }
        reserveRows();
        // Tasks that start at whole pages can pack those at once.
        int alignedRow = fromRow & -LOADED_ROWS_PER_TASK;
        resources.getWorkers().processRanges(toRow - alignedRow, LOADED_ROWS_PER_TASK, (worker, first, end) -> {
            int firstRow = Math.max(fromRow, alignedRow + first);
            if (seeds.isEmpty()
                    && intersections.isEmpty()
                    && inputs.size() == 1
                    && inputs.getFirst() instanceof Flow.ToChildren flow
                    && flow.mask().isConstant) {
                inheritSets(flow, firstRow, alignedRow + end, worker);
                return;
            }
            SetChanges group =
                    new SetChanges(IntStream.range(firstRow, alignedRow + end).toArray());
            for (int start = 0; start < group.rows().length; start += Prefetcher.GROUP_SIZE) {
                updateSets(group, null, start, Math.min(group.rows().length, start + Prefetcher.GROUP_SIZE), worker);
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

    private void loadRow(int row) {
        int oldSet = getSet(row);
        int newSet = computeSet(row, oldSet, true);
        if (newSet != oldSet) {
            assignSet(row, oldSet, newSet);
        }
    }

    /** As {@link #evaluateRows}, for a load. */
    boolean loadInvalidRows() {
        boolean hasWork = !invalidRows.isUnused();
        invalidRows.drain(this::loadRow);
        return hasWork;
    }

    @Override
    public void close() {
        savedSets.close();
    }
}
