package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks each message that one office receives, above all for P6. */
final class WireChecker {
    private final Environment environment;
    private final ModelSource source;
    private final String officeId;

    /** The rows that the office has held or received since its last commit. */
    private final Set<RowId> knownRows = new HashSet<>();

    /** The keys that the office has derived for a new table from the rows of an earlier table with the same name. */
    private final Set<RowId> inheritedRows = new HashSet<>();

    private int connectionStateIndex;
    private long transferId;
    private boolean wasResumed;
    private Schema connectionSchema = OfficeState.EMPTY.schema();

    WireChecker(Environment environment, ModelSource source, String officeId) {
        this.environment = environment;
        this.source = source;
        this.officeId = officeId;
    }

    void recordConnection() {
        connectionStateIndex = source.getIssuedStates().size() - 1;
    }

    /** At an edge that has lost its relays, P6 refers to the edge's position. */
    void recordDisconnectedEdge(Position head) {
        connectionStateIndex =
                Math.min(connectionStateIndex, source.getIssuedStates().indexOf(source.getState(head)));
        environment.recordCoverage(CoveragePoint.ADMITTED_BY_DISCONNECTED_EDGE);
    }

    void addKnownRows(Set<RowId> rows) {
        knownRows.addAll(rows);
    }

    void addInheritedRow(RowId id) {
        inheritedRows.add(id);
    }

    void recordCommit() {
        knownRows.clear();
        inheritedRows.clear();
    }

    /** Returns whether the last delivery that began can continue on another connection. */
    boolean isResumable() {
        return transferId != 0;
    }

    /** Returns whether the last delivery has continued an earlier one, and so may have later changes appended. */
    boolean wasResumed() {
        return wasResumed;
    }

    void checkMessage(OfficeState state, Message message) {
        switch (message) {
            case Message.Welcome welcome ->
                connectionSchema = Objects.requireNonNullElse(welcome.schema(), state.schema());
            case Message.NewSchema(Schema schema) -> {
                connectionSchema = schema;
                environment.recordCoverage(CoveragePoint.SCHEMA_CHANGE_WITHIN_SESSION);
            }
            case Message.Begin begin -> {
                wasResumed = isResumable() && begin.transferId() == transferId;
                transferId = begin.transferId();
                environment.recordCoverageIf(begin.firstChunkIndex() > 0, CoveragePoint.RESUMED_TRANSFER);
            }
            case Message.ProgressContinuation _ -> environment.recordCoverage(CoveragePoint.CONTINUED_PROGRESS);
            case Message.Chunk chunk ->
                RowChange.decodeChunk(connectionSchema, chunk).forEach(change -> checkChange(state, change));
            case Message.Commit commit ->
                assertThat(Projection.removeUniqueKeys(connectionSchema))
                        .as("office %s: P2: the schema of the commit of %s", officeId, commit.to())
                        .isEqualTo(Projection.removeUniqueKeys(
                                source.getState(commit.to()).definition.getOfficeSchema()));
            case Message.Rejection rejection
            when rejection.reason() == Message.Rejection.Reason.FOREIGN_HISTORY -> {
                assertThat(source.getHistory().containsPosition(state.position()))
                        .as("office %s: P3: %s", officeId, rejection)
                        .isFalse();
                environment.recordCoverage(CoveragePoint.FOREIGN_HISTORY_REJECTED);
            }
            default -> {}
        }
    }

    /** P6: no value, and no key that the office does not know, is from outside a slice as new as the connection. */
    private void checkChange(OfficeState state, RowChange change) {
        environment.traceEvent(change.id().hashCode(), () -> "office " + officeId + " receives " + change);
        boolean isKnownKey = change.operation() == Operation.DELETE && isKnown(state, change.id());
        if (!isKnownKey && !isInRecentSlice(change)) {
            throw new AssertionError("office " + officeId + ": P6: received " + change);
        }
        knownRows.add(change.id());
    }

    private boolean isKnown(OfficeState state, RowId id) {
        return inheritedRows.contains(id)
                || knownRows.contains(id)
                || state.retiredRows().contains(id)
                || state.rows().containsKey(id)
                || state.storedRows().containsKey(id);
    }

    private boolean isInRecentSlice(RowChange change) {
        List<SourceState> states = source.getIssuedStates();
        return states.subList(connectionStateIndex, states.size()).reversed().stream()
                .map(state -> state.getSlice(officeId).get(change.id()))
                .anyMatch(image ->
                        change.operation() == Operation.DELETE ? image != null : Arrays.equals(image, change.image()));
    }
}
