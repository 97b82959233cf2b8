package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ExceptionEntry.State;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Finds, during one pass over many exceptions, the groups of changes that may succeed together although each has failed alone. */
public final class RetryPlanner {
    /** Bounds the step that tries conflicts under exclusion constraints, all of which may be permanent. */
    private static final int MAX_UNPREDICTED_GROUP_SIZE = 16 * PendingChanges.RETRY_BATCH_ROWS;

    private final BitSet unpredictedIds = new BitSet();
    private final PendingChanges pending;
    private final List<Integer> conflictTables;
    private final UniqueValues uniqueValues = new UniqueValues();

    private final Set<Integer> listedGroupHashes = new HashSet<>();

    public RetryPlanner(PendingChanges pending) throws SQLException {
        this.pending = pending;
        conflictTables = new ArrayList<>(pending.listConflictTables());
    }

    /** Retries the next batch of changes after {@code afterId}, each alone. Returns its last id, or 0 if it is empty. */
    public int retryBatch(ChangeApplier applier, int afterId) throws SQLException {
        List<Change> changes = pending.readRetryBatch(afterId, conflictTables);
        List<Change> unlocked = conflictTables.isEmpty() ? changes : applier.selectUnlocked(changes);
        for (int table : conflictTables) {
            applier.recordUniqueValues(
                    table,
                    Change.selectMatching(unlocked, change -> change.table == table),
                    uniqueValues,
                    unpredictedIds);
        }
        applier.retryChanges(pending.selectRoots(changes));
        return changes.isEmpty() ? 0 : changes.getLast().id;
    }

    /** Adds the tables whose first conflict the pass has found. Returns true if there is one, whose changes are still to be read. */
    public boolean addNewConflictTables() throws SQLException {
        return conflictTables.addAll(pending.listConflictTables().stream()
                .filter(table -> !conflictTables.contains(table))
                .toList());
    }

    /** Returns the ids of the changes that wait for one that the pass has applied, and then batches of whole cycles. No group is returned twice. */
    public List<int[]> listGroups() throws SQLException {
        BitSet conflictIds = pending.listIndefiniteIds(State.PARKED);
        BitSet retainedIds = pending.listIndefiniteIds(State.RETAINED);
        BitSet pendingIds = pending.listIds();
        LongStream.Builder edges = LongStream.builder();
        pending.readBlockerEdges().forEach(edges);
        uniqueValues
                .streamEdges()
                .filter(edge -> conflictIds.get(ChangeGraph.getWaiterId(edge)))
                .forEach(edge -> {
                    edges.add(edge);
                    // A retained row can release a referenced value to the row that acquires it.
                    if (retainedIds.get(ChangeGraph.getBlockerId(edge))) {
                        edges.add(ChangeGraph.reverseEdge(edge));
                    }
                });
        ChangeGraph graph = new ChangeGraph(edges.build());
        List<int[]> groups = new ArrayList<>();
        BitSet group = graph.findWaiters(id -> !pendingIds.get(id));
        group.or(pending.listSelfBlockedIds());
        int groupSize = group.cardinality();
        for (int[] cycle : graph.listCycles()) {
            if (groupSize >= PendingChanges.RETRY_BATCH_ROWS) {
                groups.add(group.stream().toArray());
                group.clear();
                groupSize = 0;
            }
            Arrays.stream(cycle).forEach(group::set);
            groupSize += cycle.length;
        }
        groups.add(group.stream().toArray());
        unpredictedIds.stream()
                .filter(conflictIds::get)
                .boxed()
                .gather(Gatherers.windowFixed(MAX_UNPREDICTED_GROUP_SIZE))
                .forEach(ids ->
                        groups.add(ids.stream().mapToInt(Integer::intValue).toArray()));
        groups.removeIf(ids -> ids.length == 0 || !listedGroupHashes.add(Arrays.hashCode(ids)));
        return groups;
    }
}
