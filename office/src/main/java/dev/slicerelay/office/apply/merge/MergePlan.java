package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.office.apply.sqlite.overlay.TriggerInspector;
import dev.slicerelay.office.apply.sqlite.overlay.TriggerInspector.Accesses;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which changes of a delivery only SQL may apply, so that every trigger sees what it would see if SQL applied them all.
 *
 * <p>A <em>step</em> is the changes of one table and operation. SQL goes through the steps in the order of delivery, on top of the
 * merge. For a merged step it only <em>replays</em> the triggers. So at each step, the earlier ones are complete, and the merged ones
 * among the later are visible too early. The rule is therefore: if a step's triggers can access a table, that table's steps from this
 * one on are not merged. Neither is a step of updates with triggers, or one whose triggers write a replicated table.
 */
final class MergePlan {
    private final Dialect dialect;
    private final Schema schema;
    private final LayoutCatalog catalog;
    /** Why each table is not merged at all. */
    private final Map<Integer, String> sqlTables;

    private final Map<StepKey, Step> steps = new LinkedHashMap<>();
    private final Map<StepKey, Accesses> accesses = new HashMap<>();

    private record StepKey(int table, Operation operation) {}

    private static final class Step {
        final StepKey key;
        final int firstChunk;
        int lastChunk;
        long rowCount;

        /** Null if the step is merged. */
        @Nullable
        String sqlReason;

        Step(StepKey key, int firstChunk) {
            this.key = key;
            this.firstChunk = firstChunk;
        }
    }

    /** Reads {@code chunks} only if a replicated table has a trigger. {@code declinedTables} has the reasons of earlier attempts. */
    MergePlan(
            Dialect dialect,
            Schema schema,
            LayoutCatalog catalog,
            Iterable<Message.Chunk> chunks,
            Map<Integer, String> declinedTables)
            throws SQLException {
        this.dialect = dialect;
        this.schema = schema;
        this.catalog = catalog;
        sqlTables = new TreeMap<>(declinedTables);
        if (schema.tables().stream()
                .allMatch(table -> catalog.getTriggerOperations(LayoutCatalog.getTableName(table))
                        .isEmpty())) {
            return;
        }
        int chunkCount = 0;
        for (Message.Chunk chunk : chunks) {
            int index = chunkCount++;
            if (chunk.rowCount() > 0) {
                Step step = steps.computeIfAbsent(
                        new StepKey(chunk.table(), chunk.operation()), key -> new Step(key, index));
                step.lastChunk = index;
                step.rowCount += chunk.rowCount();
            }
        }
        requireNonNull(PageAccess.findAccess(dialect)).enforceForeignKeys();
        TriggerInspector inspector = new TriggerInspector(dialect);
        for (Step step : steps.values()) {
            for (Operation operation : catalog.getTriggerOperations(getTableName(step.key.table()))) {
                inspectTriggers(inspector, new StepKey(step.key.table(), operation));
            }
        }
        // The delivery may unblock the pending changes of any table. That matters only to a local child table.
        int tableCount = listLocalReferences().isEmpty() ? 0 : schema.tables().size();
        for (int table = 0; table < tableCount; table++) {
            for (Operation operation : catalog.getTriggerOperations(getTableName(table))) {
                inspectTriggers(inspector, new StepKey(table, operation));
            }
        }
        for (long sqlStepCount = -1; sqlStepCount < countSqlSteps(); ) {
            sqlStepCount = countSqlSteps();
            for (Step step : steps.values()) {
                orderTriggers(step);
            }
            steps.values().forEach(step -> selectTableStrategy(step.key.table()));
        }
    }

    private long countSqlSteps() {
        return steps.values().stream().filter(step -> step.sqlReason != null).count();
    }

    private TableName getTableName(int table) {
        return LayoutCatalog.getTableName(schema.getTable(table));
    }

    private void orderTriggers(Step step) {
        String subject = "table " + getTableName(step.key.table()) + " has a trigger on ";
        for (Operation operation : catalog.getTriggerOperations(getTableName(step.key.table()))) {
            // SQL updates the stored row of an insert, and inserts the missing row of an update.
            boolean isOtherUpsert = operation != Operation.DELETE && step.key.operation() != Operation.DELETE;
            if (operation != step.key.operation() && !(isOtherUpsert && step.sqlReason != null)) {
                continue;
            }
            Accesses found = requireNonNull(accesses.get(new StepKey(step.key.table(), operation)));
            if (operation == Operation.UPDATE) {
                excludeStep(step, subject + operation);
            } else if (includesReplicatedTable(found.writtenTables())) {
                excludeStep(step, subject + operation + " that may write a replicated table");
            }
            for (Step other : steps.values()) {
                if (other.lastChunk >= step.firstChunk && includesTable(found.tables(), other.key.table())) {
                    String reason = subject + operation + " that uses table " + getTableName(other.key.table());
                    excludeStep(other, reason);
                    // A resumed transfer repeats its steps.
                    if (other.firstChunk < step.lastChunk) {
                        excludeStep(step, reason);
                    }
                }
            }
        }
    }

    private static void excludeStep(Step step, String reason) {
        step.sqlReason = step.sqlReason == null ? reason : step.sqlReason;
    }

    /** The saved local values count as part of every table. */
    private boolean includesTable(Set<String> names, int table) {
        return names.contains(Statements.foldAsciiCase(getTableName(table).name()))
                || names.contains(SavedValues.ENTRY_TABLE.name());
    }

    private boolean includesReplicatedTable(Set<String> names) {
        for (int table = 0; table < schema.tables().size(); table++) {
            if (includesTable(names, table)) {
                return true;
            }
        }
        return false;
    }

    /** Triggers that cannot be compiled, as before a first load has created their tables, count as writing everything. */
    private void inspectTriggers(TriggerInspector inspector, StepKey key) throws SQLException {
        if (accesses.containsKey(key)) {
            return;
        }
        TableLayout layout = catalog.getLayout(getTableName(key.table()));
        try {
            accesses.put(key, inspector.findAccesses(layout.local(), layout.findRowidColumn(), key.operation()));
        } catch (SQLException e) {
            if (dialect.classifyError(e) == Dialect.ErrorClass.TRANSIENT) {
                throw e;
            }
            Set<String> everything = Set.of(SavedValues.ENTRY_TABLE.name());
            accesses.put(key, new Accesses(everything, everything));
        }
    }

    /** The rows of a few steps are merged and reverted, which keeps the changes of one key in order. Otherwise the table is not merged. */
    private void selectTableStrategy(int table) {
        List<Step> tableSteps = steps.values().stream()
                .filter(step -> step.key.table() == table)
                .toList();
        long mergedCount = 0;
        long sqlCount = 0;
        Step largest = null;
        for (Step step : tableSteps) {
            mergedCount += step.sqlReason == null ? step.rowCount : 0;
            if (step.sqlReason != null) {
                sqlCount += step.rowCount;
                largest = largest == null || step.rowCount > largest.rowCount ? step : largest;
            }
        }
        if (largest != null && sqlCount > Math.min(mergedCount, TableRemainder.MAX_REVERTED_ROW_COUNT / 2)) {
            sqlTables.putIfAbsent(table, requireNonNull(largest.sqlReason));
        }
        String reason = sqlTables.get(table);
        if (reason != null) {
            tableSteps.forEach(step -> excludeStep(step, reason));
        }
    }

    /** Returns the foreign keys from local tables to replicated ones. */
    List<KeyReference> listLocalReferences() {
        Set<String> replicated = schema.tables().stream()
                .map(table -> Statements.foldAsciiCase(
                        LayoutCatalog.getTableName(table).name()))
                .collect(Collectors.toSet());
        return KeyReference.groupByTable(schema, catalog.getForeignKeys(), false).values().stream()
                .flatMap(List::stream)
                .filter(key -> replicated.contains(key.parent().name())
                        && !replicated.contains(key.child().name()))
                .distinct()
                .toList();
    }

    /** Returns whether the triggers of a replicated table may access the child of one of {@link #listLocalReferences}. */
    boolean mayTriggersAccessChild(KeyReference reference) {
        return accesses.values().stream()
                .anyMatch(found -> found.tables().contains(reference.child().name())
                        || found.tables().contains(SavedValues.ENTRY_TABLE.name()));
    }

    /** Returns why {@code table} is not merged, or null if it is. */
    @Nullable
    String findSqlReason(int table) {
        return sqlTables.get(table);
    }

    boolean isMerged(int table, Operation operation) {
        Step step = steps.get(new StepKey(table, operation));
        return !sqlTables.containsKey(table) && (step == null || step.sqlReason == null);
    }

    /** Returns whether the triggers of {@code operation} on {@code table}, which must have some, are replayed. */
    boolean isReplayed(int table, Operation operation) {
        return steps.containsKey(new StepKey(table, operation)) && isMerged(table, operation);
    }

    /** Declines unless the plan allows SQL to apply a row for which the merge has found that it fires the triggers of {@code operation}. */
    void requireTriggerOrder(int table, Operation operation) {
        StepKey key = new StepKey(table, operation);
        if (steps.containsKey(key)) {
            return;
        }
        if (includesReplicatedTable(requireNonNull(accesses.get(key)).tables())) {
            throw new MergeDeclinedException(getTableName(table), "has a trigger on " + operation);
        }
    }
}
