package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.rows.ReferenceChecker.Timing;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Applies changes that can only succeed together: the rows of a cycle, swapped unique values, or a row that replaces
 * another under the same children. One instance resolves one group.
 *
 * <p>It computes a greatest fixed point. An attempt writes the whole group in a savepoint with foreign keys deferred, and
 * then checks every reference that the writes touched. A change that fails leaves the group with its dependents. If any
 * of those had been written, the attempt is undone and repeated. The group shrinks each time, so this ends, usually
 * after one or two attempts, and the last attempt leaves no orphan.
 *
 * <p>Unique checks cannot be deferred. So an update follows the one that releases its value, which resolves a chain. The rows of a
 * cycle first get {@link TemporaryValues}, or else are replaced in one statement. {@link ReferenceCycles} handles the foreign keys
 * that cannot be deferred.
 */
final class GroupResolver {
    /** A chain that {@link UniqueValues} does not predict loses one row per attempt while its rows are displaced. */
    private static final int MAX_DISPLACING_ATTEMPT_COUNT = 16;

    /** A group shares one savepoint. If it exceeds the recommended size by this factor, a later strategy is faster. */
    private static final int MAX_OVERSIZE_FACTOR = 32;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final Phase indefinitePhase;
    private long writeCount;
    private final ReferenceChecker checker;
    private final GroupDependencies dependencies;
    private final List<BoundTable> tables = new ArrayList<>();
    private final UniqueValues uniqueValues = new UniqueValues();
    private final Map<BoundTable, BitSet> updateIdsByTable = new HashMap<>();

    /** Which updates wait for which others to release a unique value. */
    private ChangeGraph updateGraph = new ChangeGraph(LongStream.empty());

    private int attemptCount;

    /** The changes that the current attempt has completed. */
    private final BitSet writtenIds = new BitSet();
    /** The changes that the current attempt has tried and not completed. */
    private final BitSet failedIds = new BitSet();
    /** The changes whose rows the current attempt has given temporary values. */
    private final BitSet displacedIds = new BitSet();
    /** Those of {@link #displacedIds} whose temporary values were accepted. The children of their old values are no longer theirs. */
    private final BitSet releasedIds = new BitSet();

    @FunctionalInterface
    private interface BatchAction {
        void accept(BoundTable table, List<Change> changes) throws SQLException;
    }

    /** {@code indefinitePhase} is the next phase of a change whose cause is not definite. */
    GroupResolver(
            Dialect dialect, BoundSchema schema, PendingChanges pending, ChangeWriter writer, Phase indefinitePhase) {
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
        this.indefinitePhase = indefinitePhase;
        checker = new ReferenceChecker(dialect.getRowStatements(), writer, schema, pending);
        dependencies = new GroupDependencies(schema, pending, indefinitePhase);
    }

    /** Resolves the queued changes of the tables that {@code tableFilter} accepts. */
    void resolveGroup(IntPredicate tableFilter) throws SQLException {
        for (int table : pending.listTables()) {
            if (tableFilter.test(table) && pending.activateQueued(table)) {
                tables.add(schema.getTable(table));
            }
        }
        if (tables.isEmpty()) {
            return;
        }
        forEachActive(
                tables,
                change -> true,
                (table, changes) -> writer.readStoredImages(table, changes, batch -> prepareChanges(table, batch)));
        forEachActive(tables, change -> !change.isDelete(), (table, changes) -> {
            checker.checkPendingParents(table, changes);
            dependencies.removeBlocked(changes);
        });
        if (writeCount / MAX_OVERSIZE_FACTOR > dialect.getTransactions().getMaxSavepointRowCount()) {
            throw new RejectedWriteException("a group of " + writeCount + " changes is too large for this transaction");
        }
        dependencies.retainParentsOfPendingRows(writer);
        updateGraph = new ChangeGraph(uniqueValues.streamEdges());
        dialect.getTransactions().deferForeignKeys();
        SQLException error;
        do {
            error = writer.tryAction(this::attemptGroup);
        } while (error != null && needsUndo());
        if (error != null) {
            throw error;
        }
        pending.removeActiveGroup(indefinitePhase);
    }

    boolean hasBlockedChanges() {
        return !dependencies.getBlockedIds().isEmpty();
    }

    private void prepareChanges(BoundTable table, List<Change> changes) throws SQLException {
        for (Change change : changes) {
            pending.saveStoredImage(change);
            if (change.needsWrite()) {
                writeCount++;
                dependencies.addChange(table, change);
                if (!change.isDelete() && change.storedImage != null) {
                    uniqueValues.addChange(table, change);
                    getUpdateIds(table).set(change.id);
                }
            }
        }
        dependencies.removeBlocked(changes);
    }

    private void attemptGroup() throws SQLException {
        attemptCount++;
        writtenIds.clear();
        failedIds.clear();
        displacedIds.clear();
        releasedIds.clear();
        writeRemaining();
        retainNewParents();
        writeReferenceCycles();
        if (!failedIds.isEmpty()) {
            displaceConflictingRows();
            writeWhileProgressing();
            writeReferenceCycles();
        }
        if (!failedIds.isEmpty() && replaceCycles()) {
            writeWhileProgressing();
        }
        if (failedIds.intersects(releasedIds) && displaceOtherColumns()) {
            writeWhileProgressing();
        }
        // A failure may be due to a write that has to be undone anyway, so it counts only in a valid attempt.
        requireValidAttempt();
        for (BoundTable table : failedIds.isEmpty() ? List.<BoundTable>of() : tables) {
            pending.forEachInPhase(
                    table.getIndex(),
                    Phase.ACTIVE,
                    batch -> dependencies.removeBlocked(
                            Change.selectMatching(batch, change -> failedIds.get(change.id))));
        }
        requireValidAttempt();
        forEachActive(tables, change -> !change.isDelete(), (table, changes) -> {
            checker.checkParentsExist(table, table.getParentLinks(), changes);
            dependencies.removeBlocked(changes);
        });
        requireValidAttempt();
        forEachActive(tables.reversed(), change -> change.storedImage != null, (table, changes) -> {
            checker.checkChildren(table, changes, Timing.AFTER_GROUP);
            dependencies.removeBlocked(changes);
        });
        requireValidAttempt();
    }

    private BitSet getUpdateIds(BoundTable table) {
        return updateIdsByTable.computeIfAbsent(table, _ -> new BitSet());
    }

    /** Retains each failed update whose old values have got a child since, which a temporary value would cascade to. */
    private void retainNewParents() throws SQLException {
        for (BoundTable table : tables) {
            if (table.getChildLinks().stream()
                    .allMatch(link -> link.defersUpdate() || link.successorLookup() == null)) {
                continue;
            }
            pending.forEachActive(failedIds.stream().filter(getUpdateIds(table)::get), changes -> {
                changes.forEach(change -> change.pendingCause = null);
                checker.checkChildren(table, changes, Timing.BEFORE_GROUP_WRITE);
                for (Change change : Change.selectMatching(changes, change -> change.pendingCause != null)) {
                    pending.putChange(change, Phase.ACTIVE);
                }
            });
        }
    }

    private void writeReferenceCycles() throws SQLException {
        while (!failedIds.isEmpty()) {
            BitSet ids =
                    new ReferenceCycles(dialect.getRowStatements(), schema, pending, writer, failedIds).writeCycles();
            if (ids.isEmpty()) {
                return;
            }
            writtenIds.or(ids);
            failedIds.andNot(ids);
            writeWhileProgressing();
        }
    }

    private void writeWhileProgressing() throws SQLException {
        int writtenCount;
        do {
            writtenCount = writtenIds.cardinality();
            writeRemaining();
        } while (!failedIds.isEmpty() && writtenIds.cardinality() > writtenCount);
    }

    /** Deletes go first, since they free unique values. */
    private void writeRemaining() throws SQLException {
        forEachActive(tables.reversed(), change -> change.isDelete() && !writtenIds.get(change.id), this::writeBatch);
        BitSet triedIds = (BitSet) writtenIds.clone();
        for (BoundTable table : tables) {
            pending.forEachActive(
                    updateGraph.streamIds().filter(getUpdateIds(table)::get).filter(id -> !triedIds.get(id)),
                    changes -> {
                        for (Change change : changes) {
                            change.pendingCause = null;
                            triedIds.set(change.id);
                        }
                        writeBatch(table, changes);
                    });
            forEachActive(List.of(table), change -> !change.isDelete() && !triedIds.get(change.id), this::writeBatch);
        }
        failedIds.andNot(dependencies.getBlockedIds());
    }

    private void writeBatch(BoundTable table, List<Change> changes) throws SQLException {
        checker.checkChildren(
                table,
                Change.selectMatching(changes, change -> !releasedIds.get(change.id)),
                Timing.BEFORE_GROUP_WRITE);
        writer.writeChanges(table, changes);
        List<Change> refused = new ArrayList<>();
        for (Change change : changes) {
            failedIds.set(change.id, change.pendingCause != null);
            if (change.pendingCause == null) {
                writtenIds.set(change.id);
            } else if (change.pendingCause.definite()) {
                refused.add(change);
            } else {
                pending.putChange(change, Phase.ACTIVE);
            }
        }
        dependencies.removeBlocked(refused);
    }

    /** Frees the old unique values of each update that has met a conflict, unless it waits for a blocked one. */
    private void displaceConflictingRows() throws SQLException {
        BitSet candidateIds = new BitSet();
        if (attemptCount <= MAX_DISPLACING_ATTEMPT_COUNT) {
            candidateIds.or(failedIds);
        } else {
            updateGraph.listCycles().stream()
                    .flatMapToInt(Arrays::stream)
                    .filter(failedIds::get)
                    .forEach(candidateIds::set);
        }
        candidateIds.andNot(updateGraph.findWaiters(dependencies.getBlockedIds()::get));
        for (BoundTable table : tables) {
            TemporaryValues temporaryValues =
                    new TemporaryValues(dialect.getRowStatements(), writer, table, uniqueValues, false);
            pending.forEachInPhase(table.getIndex(), Phase.ACTIVE, batch -> {
                List<Change> conflicting = Change.selectMatching(
                        batch,
                        change -> candidateIds.get(change.id)
                                && !change.isDelete()
                                && change.storedImage != null
                                && change.getPendingCause().state() == State.PARKED);
                conflicting.forEach(change -> displacedIds.set(change.id));
                conflicting.forEach(change -> releasedIds.set(change.id));
                temporaryValues.writeTemporaryValues(conflicting).forEach(change -> releasedIds.clear(change.id));
            });
        }
    }

    /** Frees all changed values of the updates that still fail without those of their unique indexes. Returns whether there were any. */
    private boolean displaceOtherColumns() throws SQLException {
        boolean[] hasUpdates = new boolean[1];
        for (BoundTable table :
                tables.stream().filter(TemporaryValues::mayHaveUnknownConflicts).toList()) {
            TemporaryValues temporaryValues =
                    new TemporaryValues(dialect.getRowStatements(), writer, table, uniqueValues, true);
            pending.forEachActive(
                    failedIds.stream().filter(releasedIds::get).filter(getUpdateIds(table)::get), batch -> {
                        List<Change> updates = Change.selectMatching(batch, change -> {
                            BitSet changed = change.findChangedColumns(table);
                            BitSet indexed = TemporaryValues.selectUniqueColumns(table, changed);
                            return !indexed.isEmpty() && !indexed.equals(changed);
                        });
                        hasUpdates[0] |= !updates.isEmpty();
                        temporaryValues.writeTemporaryValues(updates);
                    });
        }
        return hasUpdates[0];
    }

    /** Replaces the rows of each cycle that temporary values have not resolved. Returns whether any was replaced. */
    private boolean replaceCycles() throws SQLException {
        int failedCount = failedIds.cardinality();
        BitSet waitingIds = updateGraph.findWaiters(dependencies.getBlockedIds()::get);
        List<int[]> failedCycles = updateGraph.listCycles().stream()
                .map(cycle -> Arrays.stream(cycle).filter(failedIds::get).toArray())
                .filter(cycle -> cycle.length > 1 && !waitingIds.get(cycle[0]))
                .toList();
        for (BoundTable table : tables) {
            List<int[]> cycles = failedCycles.stream()
                    .filter(cycle -> getUpdateIds(table).get(cycle[0]))
                    .toList();
            if (!cycles.isEmpty() && dialect.getRowStatements().canReplaceRows(table)) {
                // The changes of a refused cycle keep the causes of their failed updates.
                writer.isolateRefusals(
                        cycles,
                        part -> replaceRows(
                                table,
                                part.stream().flatMapToInt(Arrays::stream).toArray()),
                        (_, _) -> {});
            }
        }
        return failedIds.cardinality() < failedCount;
    }

    private void replaceRows(BoundTable table, int[] ids) throws SQLException {
        dialect.getRowStatements()
                .replaceRows(
                        table,
                        consumer -> pending.forEachActive(
                                Arrays.stream(ids),
                                changes -> consumer.accept(table.createBatch(changes, Change::getImage))));
        pending.forEachActive(Arrays.stream(ids), changes -> {
            writer.checkWrites(table, changes);
            writer.getRecorder()
                    .addRows(table.getTable(), Operation.UPDATE, table.createBatch(changes, Change::getImage));
        });
        for (int id : ids) {
            failedIds.clear(id);
            writtenIds.set(id);
        }
    }

    private boolean needsUndo() {
        return dependencies.getBlockedIds().intersects(writtenIds)
                || dependencies.getBlockedIds().intersects(displacedIds);
    }

    private void requireValidAttempt() throws SQLException {
        if (needsUndo()) {
            throw new RejectedWriteException("a change was blocked after it had been written");
        }
    }

    /** Visits the matching changes of the group, with their earlier causes cleared. */
    private void forEachActive(List<BoundTable> order, Predicate<Change> filter, BatchAction action)
            throws SQLException {
        for (BoundTable table : order) {
            pending.forEachInPhase(table.getIndex(), Phase.ACTIVE, batch -> {
                List<Change> changes = Change.selectMatching(batch, filter);
                changes.forEach(change -> change.pendingCause = null);
                action.accept(table, changes);
            });
        }
    }
}
