package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ReferenceEvaluator;
import dev.slicerelay.closure.RowKey;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks what one office receives and commits against the states that the source really had. */
final class PromiseChecker {
    private final Environment environment;
    private final ModelSource source;
    private final String officeId;

    /** The keys that the office has held or received since its last commit. */
    private final Set<RowKey> knownKeys = new HashSet<>();

    private int connectionStateIndex;

    private boolean isResumable;
    private @Nullable Schema connectionSchema;

    PromiseChecker(Environment environment, ModelSource source, String officeId) {
        this.environment = environment;
        this.source = source;
        this.officeId = officeId;
    }

    void recordConnection() {
        connectionStateIndex = source.getIssuedStates().size() - 1;
    }

    /** Must precede a change of the office's rows that is no delivery. */
    void recordHeldKeys(OfficeState state) {
        knownKeys.addAll(state.rows().keySet());
    }

    /** P6: no value, and no key that the office does not know, is from outside a slice as new as the connection. */
    void checkMessage(OfficeState state, Message message) {
        if (message instanceof Message.Welcome welcome) {
            connectionSchema = welcome.schema() == null ? state.schema() : welcome.schema();
        } else if (message instanceof Message.NewSchema next) {
            connectionSchema = next.schema();
        } else if (message instanceof Message.Commit commit) {
            requirePromise(
                    source.getState(commit.to()).definition.schema().equals(connectionSchema),
                    () -> "P2: the schema of the connection is not that of " + commit.to());
        } else if (message instanceof Message.Begin begin) {
            isResumable = begin.transferId() != 0;
            environment.recordCoverageIf(begin.firstChunkIndex() > 0, CoveragePoint.RESUMED_TRANSFER);
        } else if (message instanceof Message.Chunk chunk) {
            for (RowChange change : RowChange.decodeChunk(requireNonNull(connectionSchema), chunk)) {
                RowKey key = change.key();
                environment.traceEvent(
                        key.hashCode(), () -> "office " + officeId + " receives " + change.operation() + " " + key);
                boolean isKnownKey = change.operation() == Operation.DELETE
                        && (state.rows().containsKey(key)
                                || state.editedKeys().contains(key)
                                || knownKeys.contains(key));
                requirePromise(isKnownKey || isInRecentSlice(change), () -> "P6: received " + change);
                knownKeys.add(key);
            }
        } else if (message instanceof Message.Rejection rejection
                && rejection.reason() == Message.Rejection.Reason.FOREIGN_HISTORY) {
            requirePromise(!source.getHistory().containsPosition(state.position()), () -> "P3: " + rejection);
            environment.recordCoverage(CoveragePoint.FOREIGN_HISTORY_REJECTED);
        }
    }

    private boolean isInRecentSlice(RowChange change) {
        List<SourceState> states = source.getIssuedStates();
        return states.subList(connectionStateIndex, states.size()).reversed().stream()
                .map(state -> state.getSlice(officeId).get(change.key()))
                .anyMatch(image ->
                        change.operation() == Operation.DELETE ? image != null : Arrays.equals(image, change.image()));
    }

    /** Checks P1, P2 and P4 for a commit, and returns the locally edited rows that still differ from the slice. */
    Set<RowKey> checkDelivery(OfficeState before, List<RowChange> changes, Position to, Map<RowKey, byte[]> rows) {
        SourceState target = source.getState(to);
        Set<RowKey> differences = findDifferences(rows, target.getSlice(officeId));
        requirePromise(
                before.editedKeys().containsAll(differences),
                () -> "P2, P4: from " + before.position() + " to " + to + ", these rows differ: " + differences);
        if (!changes.isEmpty() && differences.isEmpty()) {
            Set<RowKey> orphans = new ReferenceEvaluator(target.definition, rows)
                    .getDanglingReferences()
                    .keySet();
            requirePromise(
                    target.getEvaluator().getDanglingReferences().keySet().containsAll(orphans),
                    () -> "P1: orphans " + orphans);
        }
        if (!before.position().equals(Position.NONE)) {
            checkTransition(source.getState(before.position()), target);
        }
        checkNetChange(before, changes);
        environment.recordCoverageIf(
                changes.stream().anyMatch(change -> before.editedKeys().contains(change.key()))
                        && to.equals(before.position()),
                CoveragePoint.REPAIRED_LOCAL_EDIT);
        knownKeys.clear();
        return differences;
    }

    boolean isGraphChange(Position from, Position to) {
        return !from.equals(Position.NONE)
                && !source.getState(from).definition.hasSameGraph(source.getState(to).definition);
    }

    /** P2: an office moves only forward in one history, unless an operator has accepted another. */
    private void checkTransition(SourceState from, SourceState to) {
        boolean isForward = to.descendsFrom(from);
        requirePromise(
                isForward
                        || (!source.getHistory().containsPosition(from.position)
                                && source.getHistory().supersedesPosition(from.position)),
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
    private void checkNetChange(OfficeState before, List<RowChange> changes) {
        boolean repeatsKey = changes.stream().map(RowChange::key).distinct().count() < changes.size();
        environment.recordCoverageIf(repeatsKey, CoveragePoint.RESUMED_TRANSFER_WITH_REPEATED_KEY);
        if (isResumable) {
            return;
        }
        requirePromise(!repeatsKey, () -> "a delivery repeats a key: " + changes);
        int previousOrder = 0;
        for (RowChange change : changes) {
            int order = change.operation() == Operation.DELETE
                    ? Integer.MAX_VALUE - change.key().table()
                    : change.key().table();
            boolean isExpected = before.rows().containsKey(change.key()) == (change.operation() != Operation.INSERT);
            requirePromise(order >= previousOrder, () -> "out of order: " + change);
            requirePromise(
                    isExpected || before.editedKeys().contains(change.key()), () -> "wrong operation: " + change);
            previousOrder = order;
        }
    }

    /** A relay that calls the office current at a horizon, as the wait command reports, must be right. */
    void checkStatus(SessionStatus status) {
        Position applied = status.report().position();
        if (!status.current().equals(Position.NONE) && !status.current().equals(applied)) {
            Set<RowKey> differences = findDifferences(
                    source.getState(applied).getSlice(officeId),
                    source.getState(status.current()).getSlice(officeId));
            requirePromise(differences.isEmpty(), () -> "P4: " + status + " skips " + differences);
        }
    }

    /** P3: returns whether the office holds exactly its slice at the source's last horizon. */
    boolean isConverged(OfficeState state) {
        return state.position().equals(source.getHead().position)
                && findDifferences(state.rows(), source.getHead().getSlice(officeId))
                        .isEmpty();
    }

    private static Set<RowKey> findDifferences(Map<RowKey, byte[]> actual, Map<RowKey, byte[]> expected) {
        return Stream.concat(actual.keySet().stream(), expected.keySet().stream())
                .filter(key -> !Arrays.equals(actual.get(key), expected.get(key)))
                .collect(Collectors.toSet());
    }

    private void requirePromise(boolean isKept, Supplier<String> violation) {
        if (!isKept) {
            throw new AssertionError("office " + officeId + ": " + violation.get());
        }
    }
}
