package dev.slicerelay.relay;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeExceptions;
import dev.slicerelay.admin.OfficeWaiter;
import dev.slicerelay.admin.RowStatus;
import dev.slicerelay.admin.RowStatus.State;
import dev.slicerelay.closure.RowExplanation;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Determines from the ledger and the reported exceptions what an office holds of one row. */
record RowStatusReader(
        Source source, Replica.LoadedStore store, boolean isRelayReady, DeviceId device, int tableIndex) {
    private static final Duration EXCEPTION_LIST_TIMEOUT = Duration.ofSeconds(30);

    RowStatus readStatus(byte[] key, RowExplanation explanation) throws SQLException {
        List<ExceptionEntry> exceptions = new ArrayList<>();
        State state = readState(key, explanation.inSlice(), exceptions);
        String detail = switch (state) {
            case DELIVERED -> "The office has the current version of the row.";
            case ABSENT -> "The office does not have the row.";
            case UNDELIVERED ->
                explanation.inSlice()
                        ? "The office has not yet applied the current version of the row."
                        : "The office has not yet applied the removal of the row.";
            case PARKED, HELD, RETAINED ->
                "The row is " + state.name().toLowerCase(Locale.ROOT) + " at the office: "
                        + exceptions.getFirst().reason();
            case UNKNOWN ->
                "This relay cannot tell whether the office is current in the row; 'slicerelay status' shows the state of both.";
        };
        return new RowStatus(explanation.inSlice(), explanation.lines(), state, detail);
    }

    /** Adds the row's entries to {@code exceptions}. Their list must be at least as new as the position for which the ledger is read. */
    private State readState(byte[] key, boolean inSlice, List<ExceptionEntry> exceptions) throws SQLException {
        boolean wasInSlice = isInSlice(key);
        State ledgerState = readLedgerState(FleetStatus.read(source), key, inSlice);
        boolean isListComplete = collectExceptions(key, !waitForExceptionList(), exceptions);
        if (!exceptions.isEmpty()) {
            return State.valueOf(exceptions.getFirst().state().name());
        }
        // An entry also clears when its row enters or leaves the slice.
        return isListComplete && isInSlice(key) == wasInSlice ? ledgerState : State.UNKNOWN;
    }

    private boolean isInSlice(byte[] key) {
        return store.ledger().isRowCurrent(device.officeId(), tableIndex, key, Long.MAX_VALUE);
    }

    private boolean waitForExceptionList() throws SQLException {
        try {
            return OfficeWaiter.waitForExceptionList(source, device.formatKey(), EXCEPTION_LIST_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Adds the office's entries for {@code key} to {@code matches}. Returns false if its list cannot rule out another. */
    private boolean collectExceptions(byte[] key, boolean requiresCurrentList, List<ExceptionEntry> matches)
            throws SQLException {
        Table table = store.ledger().getSchema().getTable(tableIndex);
        List<String> keyValues = PostgresText.formatKey(table, key);
        AtomicBoolean hasTruncatedKey = new AtomicBoolean();
        Optional<String> failure = OfficeExceptions.scanRenamedEntries(
                source,
                device.formatKey(),
                requiresCurrentList,
                TableIds.fromSchema(store.ledger().getSchema()),
                (tableName, entry) -> {
                    if (!tableName.equals(table.getDisplayName())) {
                        return;
                    }
                    if (ExceptionEntry.exceedsTextLength(entry.key())) {
                        hasTruncatedKey.set(true);
                    } else if (entry.key().equals(keyValues)) {
                        matches.add(entry);
                    }
                });
        return failure.isEmpty() && !(hasTruncatedKey.get() && ExceptionEntry.exceedsTextLength(keyValues));
    }

    private State readLedgerState(FleetStatus fleet, byte[] key, boolean inSlice) throws SQLException {
        Position position = fleet.getPosition(device.formatKey());
        if (position.equals(Position.NONE)) {
            return inSlice ? State.UNDELIVERED : State.ABSENT;
        } else if (!isRelayReady || fleet.source().blocked()) {
            return State.UNKNOWN;
        }
        AtomicBoolean held = new AtomicBoolean();
        Optional<String> failure = new HeldKeyScanner(source, store.ledger(), device, position)
                .scanKeys(table -> table == tableIndex, (_, heldKey) -> {
                    if (!held.get() && Arrays.equals(heldKey.get(), key)) {
                        held.set(true);
                    }
                });
        if (failure.isPresent()) {
            return State.UNKNOWN;
        } else if (!held.get()) {
            return inSlice ? State.UNDELIVERED : State.ABSENT;
        }
        return store.ledger().isRowCurrent(device.officeId(), tableIndex, key, position.horizon())
                        && hasCurrentLayout(position)
                ? State.DELIVERED
                : State.UNDELIVERED;
    }

    /** A change of columns alters the rows without giving them a new version. */
    private boolean hasCurrentLayout(Position position) {
        store.readLock().lock();
        try {
            Slices.LayoutHorizons layout = store.sliceStore().getLayoutHorizons(tableIndex);
            return position.horizon() >= Math.max(layout.conversion(), layout.comparison());
        } finally {
            store.readLock().unlock();
        }
    }
}
