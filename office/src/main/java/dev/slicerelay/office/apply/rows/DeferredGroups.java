package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies the changes that a deferred constraint refuses alone but accepts together, after one invalid row has made it immediate.
 *
 * <p>Nothing tells which rows such a constraint reads. So each refused change is tried with the changes that wait for it, as an
 * invoice with its lines, and then with the refused ones that share a value with it, as the lines of one ledger entry. Those
 * that remain are then tried all together.
 */
final class DeferredGroups {
    /** Bounds the time of a transaction. A retry has fewer changes, so it tries the groups that a delivery has left. */
    private static final int MAX_FAILURE_COUNT = 2 * PendingChanges.RETRY_BATCH_ROWS;

    private static final int MAX_CHANGE_COUNT = 64 * PendingChanges.RETRY_BATCH_ROWS;

    /** Bounds the writes of {@link #applyLargestValidSubset}, which are quadratic if every change is invalid. */
    private static final int MAX_PROBED_CHANGE_COUNT = 16 * PendingChanges.RETRY_BATCH_ROWS;

    private static final int PROBE_OVERHEAD_CHANGE_COUNT = 64;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final BitSet refusedIds = new BitSet();
    private final Set<List<Integer>> triedGroups = new HashSet<>();
    private int failureCount;
    private int probedChangeCount;

    DeferredGroups(Dialect dialect, BoundSchema schema, PendingChanges pending, ChangeWriter writer) {
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
    }

    /** Covers the parked changes that this transaction has delivered or changed, and those of {@code retriedIds}. None may be queued. */
    void resolveGroups(BitSet retriedIds) throws SQLException {
        BitSet ids = pending.listUnsavedIds();
        ids.or(retriedIds);
        ids.and(pending.listIds(State.PARKED));
        ids.stream().limit(MAX_CHANGE_COUNT).forEach(refusedIds::set);
        BitSet blockerIds = new BitSet();
        pending.readBlockerEdges().forEach(edge -> blockerIds.set(ChangeGraph.getBlockerId(edge)));
        tryGroups(refusedIds.stream().filter(blockerIds::get).mapToObj(List::of).toList());
        for (int tableIndex : pending.listTables()) {
            BoundTable table = schema.getTable(tableIndex);
            for (int column : listGroupingColumns(table)) {
                if (failureCount < MAX_FAILURE_COUNT) {
                    tryGroups(groupByValue(table, column));
                }
            }
        }
        applyLargestValidSubset();
    }

    /** The columns of foreign keys come first. */
    private static List<Integer> listGroupingColumns(BoundTable table) {
        return Stream.concat(
                        table.getParentLinks().stream()
                                .flatMap(link -> link.lookup().matches().stream())
                                .map(match -> match.valueIndex()),
                        table.getWritableColumns().stream())
                .distinct()
                .toList();
    }

    private List<List<Integer>> groupByValue(BoundTable table, int column) throws SQLException {
        Map<Long, List<Integer>> idsByHash = new LinkedHashMap<>();
        pending.forEachInTable(
                table.getIndex(),
                refusedIds,
                changes -> writer.readStoredImages(table, changes, batch -> {
                    for (Change change : batch) {
                        byte[] image = change.isDelete() ? change.storedImage : change.image;
                        if (image != null) {
                            idsByHash
                                    .computeIfAbsent(hashValue(table.parseImage(image), column), _ -> new ArrayList<>())
                                    .add(change.id);
                        }
                    }
                }));
        return idsByHash.values().stream().filter(ids -> ids.size() > 1).toList();
    }

    private static long hashValue(Row row, int column) {
        RowWriter value = new RowWriter(1);
        value.addValue(row, column);
        return Hashing.hashBytes(value.finishRow());
    }

    private void tryGroups(List<List<Integer>> groups) throws SQLException {
        writer.isolateRefusals(groups.stream().filter(triedGroups::add).toList(), this::tryPart, (_, _) -> {});
    }

    /**
     * Writes all refused changes, omits the first one whose check fails, and repeats that until the others are accepted. Checks run
     * in the order of the writes, so a check that always fails shows whether those before it have passed.
     */
    private void applyLargestValidSubset() throws SQLException {
        refusedIds.and(pending.listIds(State.PARKED));
        List<Integer> ids = new ArrayList<>(refusedIds.stream().boxed().toList());
        if (ids.size() < 2
                || ids.size() > MAX_PROBED_CHANGE_COUNT / 4
                || !dialect.getTransactions().prepareDeferredFailure()) {
            return;
        }
        int validCount = 0;
        while (ids.size() > 1 && probedChangeCount < MAX_PROBED_CHANGE_COUNT) {
            validCount = countValidPrefix(ids, validCount);
            if (validCount < ids.size()) {
                ids.remove(/* index */ validCount);
            } else if (writer.tryAction(() -> runDeferred(() -> resolveChanges(ids))) == null) {
                return;
            } else {
                // An omitted change was needed by an earlier one.
                validCount = 0;
            }
        }
    }

    /** Returns how many of the first {@code ids} pass their checks, by an exponential search from {@code minCount}. */
    private int countValidPrefix(List<Integer> ids, int minCount) throws SQLException {
        int validCount = minCount;
        int invalidCount = ids.size() + 1;
        while (invalidCount - validCount > 1) {
            int count = invalidCount > ids.size()
                    ? Math.min(ids.size(), validCount + Math.max(1, validCount - minCount))
                    : (validCount + invalidCount) / 2;
            probedChangeCount += ids.size() + PROBE_OVERHEAD_CHANGE_COUNT;
            SQLException error = writer.tryAction(() -> runDeferred(() -> {
                resolveChanges(ids.subList(0, count));
                dialect.getTransactions().queueDeferredFailure();
                resolveChanges(ids);
            }));
            if (error != null && dialect.describeError(error).contains(Transactions.DEFERRED_FAILURE)) {
                validCount = count;
            } else {
                invalidCount = count;
            }
        }
        return validCount;
    }

    private void tryPart(List<List<Integer>> groups) throws SQLException {
        if (failureCount < MAX_FAILURE_COUNT) {
            runDeferred(
                    () -> resolveChanges(groups.stream().flatMap(List::stream).toList()));
        }
    }

    private void resolveChanges(List<Integer> ids) throws SQLException {
        pending.queueChanges(ids.stream().mapToInt(Integer::intValue).toArray());
        pending.queueAllDependents();
        new GroupResolver(dialect, schema, pending, writer, Phase.BLOCKED).resolveGroup(_ -> true);
    }

    /** Checks the deferred constraints after {@code action}. A failure undoes the changes to {@link #pending} too. */
    private void runDeferred(SqlSession.SqlAction action) throws SQLException {
        SqlSession session = pending.getSession();
        session.executeUpdate("SAVEPOINT deferred_groups");
        try {
            dialect.getTransactions().deferLocalConstraints();
            action.run();
            dialect.getTransactions().makeLocalConstraintsImmediate(schema);
        } catch (SQLException e) {
            failureCount++;
            session.executeUpdate("ROLLBACK TO deferred_groups");
            session.executeUpdate("RELEASE deferred_groups");
            throw e;
        }
        session.executeUpdate("RELEASE deferred_groups");
    }
}
