package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.catalog.BoundTable.Referrer;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the failed changes of a group that wait only for each other, under foreign keys that cannot be deferred: a row that
 * references itself, rows that leave together, or a referenced value that changes with its children. {@link ReferenceTransfer}
 * writes the cycles that one joint write cannot. One instance makes one pass.
 */
final class ReferenceCycles {
    private static final int MAX_PART_CYCLE_COUNT = 4096;

    private final RowStatements statements;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final BitSet failedIds;
    private final LongStream.Builder edges = LongStream.builder();
    private final UniqueValues uniqueValues = new UniqueValues();
    /** The changes that wait for another one because of a foreign key. */
    private final BitSet referenceIds = new BitSet();
    /** The changes that those wait for. */
    private final BitSet referencedIds = new BitSet();
    /** The changes whose rows have a child that stays. */
    private final BitSet retainedIds = new BitSet();
    /** The changes that take over a referenced value from each update. */
    private final Map<Integer, List<Integer>> successorIdsByUpdateId = new HashMap<>();
    /** An order in which a change follows those that release its unique values. */
    private final Map<Integer, Integer> writeRanksById = new HashMap<>();

    private final BitSet writtenIds = new BitSet();

    /** {@code failedIds} are the active changes that have failed alone. */
    ReferenceCycles(
            RowStatements statements,
            BoundSchema schema,
            PendingChanges pending,
            ChangeWriter writer,
            BitSet failedIds) {
        this.statements = statements;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
        this.failedIds = failedIds;
    }

    /** Returns the ids of the changes that it has written. The others keep their causes. */
    BitSet writeCycles() throws SQLException {
        pending.forEachActive(failedIds.stream(), changes -> {
            for (int table :
                    changes.stream().mapToInt(change -> change.table).distinct().toArray()) {
                addEdges(schema.getTable(table), Change.selectMatching(changes, change -> change.table == table));
            }
        });
        ChangeGraph graph = new ChangeGraph(LongStream.concat(edges.build(), uniqueValues.streamEdges()));
        new ChangeGraph(uniqueValues.streamEdges())
                .streamIds()
                .forEach(id -> writeRanksById.put(id, writeRanksById.size()));
        BitSet waitingIds = graph.findWaiters(retainedIds::get);
        List<int[]> cycles = graph.listComponents(1).stream()
                .filter(component -> !waitingIds.get(component[0]) && needsJointWrite(graph, component))
                .toList();
        writeParts(graph, cycles, this::writeTogether);
        for (boolean deletesRows : List.of(false, true)) {
            if (writtenIds.isEmpty()) {
                writeParts(
                        graph,
                        cycles.stream().filter(cycle -> cycle.length > 1).toList(),
                        new ReferenceTransfer(statements, schema, writer, uniqueValues, deletesRows)::writeChanges);
            }
        }
        return writtenIds;
    }

    private void writeParts(ChangeGraph graph, List<int[]> cycles, SqlConsumer<List<Change>> write)
            throws SQLException {
        for (int start = 0; start < cycles.size(); start += MAX_PART_CYCLE_COUNT) {
            writer.isolateRefusals(
                    cycles.subList(start, Math.min(start + MAX_PART_CYCLE_COUNT, cycles.size())),
                    part -> writePart(graph, part, write),
                    (_, _) -> {});
        }
    }

    /** In one statement, a chain of any length is written too. Otherwise each of its links would cost an attempt at all the others. */
    private boolean needsJointWrite(ChangeGraph graph, int[] component) {
        int firstId = component[0];
        if (component.length > 1 || graph.streamBlockerIds(firstId).anyMatch(id -> id == firstId)) {
            return Arrays.stream(component).anyMatch(referenceIds::get);
        }
        return statements.writesTogetherInOneStatement() && (referenceIds.get(firstId) || referencedIds.get(firstId));
    }

    private void writePart(ChangeGraph graph, List<int[]> cycles, SqlConsumer<List<Change>> write) throws SQLException {
        int[] ids = cycles.stream().flatMapToInt(Arrays::stream).sorted().toArray();
        if (!Arrays.stream(ids)
                .flatMap(graph::streamBlockerIds)
                .allMatch(id -> writtenIds.get(id) || Arrays.binarySearch(ids, id) >= 0)) {
            throw new RejectedWriteException("a change outside the cycle must be written first");
        }
        List<Change> changes = new ArrayList<>();
        pending.forEachActive(Arrays.stream(ids), changes::addAll);
        changes.sort(Comparator.comparingInt(change -> writeRanksById.getOrDefault(change.id, 0)));
        write.accept(changes);
        Arrays.stream(ids).forEach(writtenIds::set);
    }

    private void writeTogether(List<Change> changes) throws SQLException {
        Set<Integer> ids = changes.stream().map(Change::getId).collect(Collectors.toSet());
        if (ids.stream()
                .flatMap(id -> successorIdsByUpdateId.getOrDefault(id, List.of()).stream())
                .anyMatch(ids::contains)) {
            throw new RejectedWriteException(
                    "the action of an update would reach the children of the row that takes its value");
        }
        writer.writeTogether(schema, changes);
    }

    private void addSuccessors(BoundTable table, Change update) throws SQLException {
        for (ChildLink link : table.getChildLinks()) {
            Reference reference = link.reference();
            if (reference != null && !link.defersUpdate() && ReferenceChecker.releasesValues(table, link, update)) {
                byte[] value = reference.encodeParent(update.getStoredImage());
                for (int id : value == null ? List.<Integer>of() : pending.listActiveProviders(value)) {
                    if (id != update.id) {
                        successorIdsByUpdateId
                                .computeIfAbsent(update.id, _ -> new ArrayList<>())
                                .add(id);
                    }
                }
            }
        }
    }

    private void addEdges(BoundTable table, List<Change> changes) throws SQLException {
        for (Change change : changes) {
            uniqueValues.addChange(table, change);
            if (!change.isDelete() && change.storedImage != null) {
                addSuccessors(table, change);
            }
            for (ParentLink link : change.isDelete() ? List.<ParentLink>of() : table.getParentLinks()) {
                Reference reference = link.reference();
                if (reference != null) {
                    addProviderEdges(change, reference.encodeChild(change.getImage()));
                }
            }
        }
        // An update that the database has refused has passed the lookups of its children.
        List<Change> retained = Change.selectMatching(
                changes, change -> change.getPendingCause().state() == State.RETAINED);
        for (ChildLink link : table.getChildLinks().reversed()) {
            addChildEdges(table, link, retained);
        }
    }

    /** Makes {@code change} wait for the failed changes that write the referenced {@code value}. Returns whether there is one. */
    private boolean addProviderEdges(Change change, byte @Nullable [] value) throws SQLException {
        boolean hasProvider = false;
        for (int id : value == null ? List.<Integer>of() : pending.listActiveProviders(value)) {
            if (failedIds.get(id)) {
                addEdge(change, id);
                hasProvider = true;
            }
        }
        return hasProvider;
    }

    private void addChildEdges(BoundTable table, ChildLink link, List<Change> changes) throws SQLException {
        List<Change> releasing = Change.selectMatching(
                changes,
                change -> !retainedIds.get(change.id)
                        && !link.allowsOrphans()
                        && !ReferenceChecker.isDeferred(link, change)
                        && ReferenceChecker.releasesValues(table, link, change));
        BitSet succeeded = new BitSet();
        Reference reference = link.reference();
        for (int index = 0; reference != null && index < releasing.size(); index++) {
            // Children that stay can get the row that takes over the referenced values, unless the key has an action.
            Change change = releasing.get(index);
            succeeded.set(index, addProviderEdges(change, reference.encodeParent(change.getStoredImage())));
        }
        List<Change> retained = new ArrayList<>();
        // ReferenceChecker has handled the values for which the lookup fails.
        writer.isolateRefusals(
                BoundTable.listIndexes(releasing),
                part -> statements.findMatches(
                        link.referrer() == Referrer.LOCAL_TABLE
                                ? link.lookup()
                                : link.lookup().withAllRows(),
                        table.createBatch(part, index -> releasing.get(index).getStoredImage()),
                        (partIndex, result) -> {
                            int index = part.get(partIndex);
                            Change change = releasing.get(index);
                            if (retainedIds.get(change.id)) {
                                return;
                            }
                            String label = link.labelMapper().mapRow(result);
                            Change child =
                                    link.referrer() == Referrer.LOCAL_TABLE ? null : pending.findActiveChange(label);
                            if (child != null
                                    && failedIds.get(child.id)
                                    && (child.isDelete() || link.referrer() == Referrer.REPLICATED_COLUMNS)) {
                                addEdge(change, child.id);
                            } else if (!succeeded.get(index)) {
                                retainedIds.set(change.id);
                                change.pendingCause = PendingCause.forChild(label, false);
                                retained.add(change);
                            }
                        }),
                (_, _) -> {});
        for (Change change : retained) {
            pending.putChange(change, Phase.ACTIVE);
        }
    }

    private void addEdge(Change waiter, int blockerId) {
        referenceIds.set(waiter.id);
        referencedIds.set(blockerId);
        edges.add(ChangeGraph.encodeEdge(waiter.id, blockerId));
    }
}
