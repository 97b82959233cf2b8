package dev.slicerelay.simulation;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Checks what one office commits against the states that the source really had. */
final class PromiseChecker {
    final WireChecker wire;

    private final Environment environment;
    private final ModelSource source;
    private final String officeId;

    /** The rows that a local program has changed and that no delivery has repaired since. */
    private final Set<RowId> editedRows = new HashSet<>();

    private boolean wasEverEdited;

    PromiseChecker(Environment environment, ModelSource source, String officeId) {
        this.environment = environment;
        this.source = source;
        this.officeId = officeId;
        wire = new WireChecker(environment, source, officeId);
    }

    /** Must precede the replacement of the office's database. */
    void recordHeldRows(OfficeState state) {
        wire.addKnownRows(state.rows().keySet());
        wire.addKnownRows(state.storedRows().keySet());
        wire.addKnownRows(state.retiredRows());
    }

    void recordEdits(Set<RowId> rows) {
        environment.traceEvent(rows.hashCode(), () -> "office " + officeId + " edits " + rows);
        editedRows.addAll(rows);
        wire.addKnownRows(rows);
        wasEverEdited |= !rows.isEmpty();
    }

    Set<RowId> copyEditedRows() {
        return Set.copyOf(editedRows);
    }

    boolean wasEverEdited() {
        return wasEverEdited;
    }

    /** Checks P1, P2, P4 and P5 for the commit of a delivery. */
    void checkDelivery(
            OfficeState before,
            List<RowChange> changes,
            OfficeState after,
            boolean hasLocalConstraints,
            boolean hasStaleRows) {
        SourceState target = source.getState(after.position());
        Set<RowId> differences = Images.findDifferences(after.rows(), target.getSlice(officeId));
        requirePromise(
                editedRows.containsAll(differences),
                () -> "P2, P4: from " + before.position() + " to " + after.position() + ", these rows differ: "
                        + differences);
        checkStoredRows(before, changes, after);
        boolean mayRefuse = hasLocalConstraints
                || !editedRows.isEmpty()
                || !before.exceptions().isEmpty()
                || target.hasDanglingReference(officeId);
        // A table that is replicated again keeps the deletes that were refused at its removal.
        // Such a row may keep the unique value that another of them needs, whose new children are then held.
        boolean hasParkedRetiredParent = before.retiredRows().stream()
                .anyMatch(id -> after.exceptions().get(id) == ExceptionEntry.State.PARKED
                        && after.rows().containsKey(id));
        // The stale rows of a removed table explain only retained parents.
        requirePromise(
                mayRefuse
                        || after.exceptions().entrySet().stream()
                                .allMatch(entry -> before.retiredRows().contains(entry.getKey())
                                        || (hasParkedRetiredParent && entry.getValue() == ExceptionEntry.State.HELD)
                                        || (hasStaleRows && entry.getValue() == ExceptionEntry.State.RETAINED)),
                () -> "P5: nothing explains " + after.exceptions());
        if (!before.position().equals(Position.NONE)) {
            checkTransition(source.getState(before.position()), target);
        }
        checkNetChange(before, changes, after.schema());
        environment.recordCoverageIf(
                changes.stream().anyMatch(change -> editedRows.contains(change.id()))
                        && after.position().equals(before.position()),
                CoveragePoint.REPAIRED_LOCAL_EDIT);
        environment.recordCoverageIf(
                !before.exceptions().isEmpty() && !before.schema().equals(after.schema()),
                CoveragePoint.MIGRATION_WITH_EXCEPTIONS);
        editedRows.removeIf(
                id -> !differences.contains(id) && !after.exceptions().containsKey(id));
        wire.recordCommit();
        wire.addKnownRows(editedRows);
    }

    /** P4, P5: a retry only applies parked, held and retained changes. */
    void checkRetry(OfficeState before, OfficeState after) {
        Set<RowId> differences = Images.findDifferences(before.rows(), after.rows());
        requirePromise(editedRows.containsAll(differences), () -> "P4, P5: a retry changed " + differences);
        checkStoredRows(before, List.of(), after);
        environment.recordCoverageIf(
                after.exceptions().size() < before.exceptions().size(), CoveragePoint.SUCCESSFUL_RETRY);
    }

    /** P1 and P2 for the tables that a reader sees. Only a local program may create an orphan, or a migration that lists it. */
    private void checkStoredRows(OfficeState before, List<RowChange> changes, OfficeState after) {

        boolean isMigration = !before.schema().equals(after.schema());
        for (RowId orphan : after.findOrphans()) {
            requirePromise(
                    before.findOrphans().contains(orphan)
                            || (isMigration && after.exceptions().containsKey(orphan)),
                    () -> "P1: " + orphan + " is an orphan at " + after.position());
        }
        for (RowId child : after.findChildrenOfPendingRows(Set.of())) {
            requirePromise(
                    after.findVersion(after.storedRows(), child).equals(before.findVersion(before.storedRows(), child))
                            || before.retiredRows().contains(child)
                            || isParentAppended(child, changes, after),
                    () -> "P5: " + child + " was written without its declared parent at " + after.position());
        }
        after.exceptions().forEach((id, state) -> {
            Optional<Object> version = after.findVersion(after.storedRows(), id);
            boolean isNewTable = Images.findTable(before.schema(), id.tableId()).isEmpty();
            requirePromise(
                    version.isEmpty()
                            || isNewTable
                            || version.equals(before.findVersion(before.storedRows(), id))
                            || version.equals(before.findVersion(before.rows(), id))
                            || listSupersededVersions(id, changes, after).contains(version.get()),
                    () -> "P2, P5: " + id + " is " + state + ", but has changed at " + after.position());
            environment.recordCoverage(
                    switch (state) {
                        case PARKED -> CoveragePoint.PARKED_ROW;
                        case HELD -> CoveragePoint.HELD_ROW;
                        case RETAINED -> CoveragePoint.RETAINED_ROW;
                    });
        });
    }

    /** Returns whether the pending parent of {@code child} arrived only after it, in the appended part of a transfer. */
    private boolean isParentAppended(RowId child, List<RowChange> changes, OfficeState after) {
        List<RowId> ids = changes.stream().map(RowChange::id).toList();
        Set<RowId> laterIds = Set.copyOf(ids.subList(ids.indexOf(child) + 1, ids.size()));
        return (wire.wasResumed() || !isInDependencyOrder(changes))
                && !after.findChildrenOfPendingRows(laterIds).contains(child);
    }

    /** Returns each version of row {@code id} in {@code changes} but the last. Only a resumed transfer has any. */
    private static List<Object> listSupersededVersions(RowId id, List<RowChange> changes, OfficeState after) {
        return changes.reversed().stream()
                .filter(change -> change.id().equals(id))
                .skip(1)
                .filter(change -> change.operation() != Operation.DELETE)
                .flatMap(change -> after.findVersion(Map.of(id, change.image()), id).stream())
                .toList();
    }

    void recordDeliveryWithoutComparison(OfficeState before, OfficeState after) {
        if (before.rows().isEmpty() || before.position().equals(Position.NONE)) {
            return;
        }
        for (Table table : after.schema().tables()) {
            Images.findTable(before.schema(), table.id())
                    .ifPresent(previous -> environment.recordCoverageIf(
                            !previous.hasSameLayout(table), CoveragePoint.COLUMN_CHANGE_WITHOUT_COMPARISON));
        }
        environment.recordCoverageIf(
                !source.getState(before.position())
                        .catalog
                        .hasSameActiveRules(source.getState(after.position()).catalog),
                CoveragePoint.GRAPH_CHANGE_WITHOUT_COMPARISON);
    }

    /** P2: an office moves only forward in one history, unless an operator has accepted another. */
    private void checkTransition(SourceState from, SourceState to) {
        boolean isForward = to.descendsFrom(from);
        requirePromise(
                isForward
                        || (!source.getHistory().containsPosition(from.position)
                                && (source.getHistory().supersedesPosition(from.position)
                                        || source.wasAcceptedSince(from.position, to))),
                () -> "P2: went from " + from.position + " to " + to.position);
        environment.recordCoverageIf(!isForward, CoveragePoint.ACCEPTED_HISTORY_DELIVERED);
        environment.recordCoverageIf(
                from.definition.id() != to.definition.id(), CoveragePoint.DEFINITION_CHANGE_DELIVERED);
        environment.recordCoverageIf(
                !from.getSlice(officeId).isEmpty() && !to.hasOffice(officeId), CoveragePoint.EMPTIED_DELETED_OFFICE);
        environment.recordCoverageIf(
                !from.hasOffice(officeId) && !to.getSlice(officeId).isEmpty(), CoveragePoint.FILLED_CREATED_OFFICE);
    }

    /** A delivery that cannot resume names each key once, in dependency order, with the right operation. */
    private void checkNetChange(OfficeState before, List<RowChange> changes, Schema schema) {
        boolean repeatsKey = changes.stream().map(RowChange::id).distinct().count() < changes.size();
        environment.recordCoverageIf(repeatsKey, CoveragePoint.RESUMED_TRANSFER_WITH_REPEATED_KEY);
        if (wire.isResumable()) {
            return;
        }
        requirePromise(!repeatsKey, () -> "a delivery repeats a key: " + changes);
        boolean isMigration = !before.schema().equals(schema);
        requirePromise(isInDependencyOrder(changes), () -> "out of order: " + changes);
        for (RowChange change : changes) {
            boolean isExpected = before.rows().containsKey(change.id()) == (change.operation() != Operation.INSERT);

            requirePromise(
                    isExpected
                            || editedRows.contains(change.id())
                            || (isMigration
                                    && mayMigrationReplace(before, schema.getTable(change.table()), change.id())),
                    () -> "wrong operation: " + change);
        }
    }

    private static boolean isInDependencyOrder(List<RowChange> changes) {
        List<Integer> ranks = changes.stream()
                .map(change ->
                        change.operation() == Operation.DELETE ? Integer.MAX_VALUE - change.table() : change.table())
                .toList();
        return ranks.equals(ranks.stream().sorted().toList());
    }

    /** A migration may discard an exception or all rows under another key, and a new table may inherit rows by its name. */
    private static boolean mayMigrationReplace(OfficeState before, Table table, RowId id) {
        return before.exceptions().containsKey(id)
                || Images.findTable(before.schema(), table.id())
                        .map(previous -> !Images.hasSameKey(previous, table))
                        .orElseGet(() -> before.schema().tables().stream()
                                .anyMatch(previous -> previous.name().equals(table.name())));
    }

    /** A relay that calls the office current at a horizon, as the wait command reports, must be right. */
    void checkStatus(SessionStatus status) {
        Position applied = status.report().position();
        if (!status.current().equals(Position.NONE) && !status.current().equals(applied)) {
            Set<RowId> differences = Images.findDifferences(
                    source.getState(applied).getSlice(officeId),
                    source.getState(status.current()).getSlice(officeId));
            requirePromise(differences.isEmpty(), () -> "P4: " + status + " skips " + differences);
        }
    }

    /** P5: an acknowledgement reports every exception. */
    void checkAcknowledgement(OfficeState state, OfficeReport report) {
        requirePromise(
                report.countExceptions() >= state.exceptions().size(),
                () -> "P5: " + report + " omits some of " + state.exceptions());
    }

    /** P3: returns whether the office's tables hold exactly its slice at the source's last horizon. */
    boolean isConverged(OfficeState state) {
        return state.position().equals(source.getHead().position)
                && state.exceptions().isEmpty()
                && Images.findDifferences(state.storedRows(), source.getHead().getSlice(officeId))
                        .isEmpty();
    }

    private void requirePromise(boolean isKept, Supplier<String> violation) {
        if (!isKept) {
            throw new AssertionError("office " + officeId + ": " + violation.get());
        }
    }
}
