package dev.slicerelay.relay;

import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.admin.RowStatus;
import dev.slicerelay.closure.RowExplanation;
import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.model.Warning;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.KeySpelling;
import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Answers operators from this process's replica and sessions. */
final class LocalOperations implements RelayOperations {
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(50);

    private final Source source;
    private final Replica replica;
    private final CapacityMonitor capacity;
    private final DeliveryHub hub;
    private final OfficeVerifier verifier;
    private final LostRowFinder lostRows;

    LocalOperations(
            Source source,
            Replica replica,
            CapacityMonitor capacity,
            DeliveryHub hub,
            Runnable requestRebuild,
            Path spillDirectory) {
        this.source = source;
        this.replica = replica;
        this.capacity = capacity;
        this.hub = hub;
        verifier = new OfficeVerifier(source, hub, requestRebuild);
        lostRows = new LostRowFinder(source, hub, spillDirectory);
    }

    @Override
    public RelayState getState() {
        RelayState state = replica.getState();
        // A copy may fail at a limit that the monitor cannot see, such as a quota.
        return capacity.findNeededSize()
                .filter(_ -> state.position().equals(Position.NONE))
                .map(size -> state.withDetail(state.detail() + "; the relay needs " + size.formatNeeds()))
                .orElse(state);
    }

    @Override
    public List<Warning> listWarnings() {
        return Stream.concat(replica.listWarnings().stream(), capacity.listWarnings().stream())
                .toList();
    }

    @Override
    public List<SessionStatus> listSessions() {
        return hub.listSessions();
    }

    @Override
    public Optional<ConfirmedPosition> findConfirmedPosition() {
        return hub.findConfirmedPosition();
    }

    @Override
    public Position skipUnrelatedHorizons(String officeId, Position position) {
        Replica.LoadedStore store = replica.getLoadedStore();
        return store == null ? position : store.ledger().skipUnrelatedHorizons(officeId, position);
    }

    @Override
    public boolean retryParked(String officeId) {
        return hub.retryParked(officeId);
    }

    @Override
    public void requestExceptionList(String officeId) {
        hub.requestExceptionList(officeId);
    }

    @Override
    public TableIds listTables() {
        return TableIds.fromSchema(requireContents().ledger().getSchema());
    }

    @Override
    public Map<String, Long> countLedgerRows(String officeId, Position position) {
        Ledger ledger = requireContents().ledger();
        List<Table> tables = ledger.getSchema().tables();
        long[] rowCounts = new long[tables.size()];
        scanLedger(ledger, officeId, position, _ -> true, (table, _) -> rowCounts[table]++);
        requireKnownRows(
                officeId,
                () -> new HeldKeyScanner(source, ledger, officeId, position)
                        .checkRowCount(LongStream.of(rowCounts).sum()));
        Map<String, Long> result = new LinkedHashMap<>();
        for (int table = 0; table < rowCounts.length; table++) {
            result.put(tables.get(table).getDisplayName(), rowCounts[table]);
        }
        return result;
    }

    @Override
    public void listLedgerKeys(String officeId, Position position, String table, Consumer<List<String>> consumer) {
        Ledger ledger = requireContents().ledger();
        int tableIndex = ledger.getSchema().resolveTable(table);
        scanLedger(
                ledger,
                officeId,
                position,
                index -> index == tableIndex,
                (index, key) -> consumer.accept(
                        PostgresText.formatKey(ledger.getSchema().getTable(index), key.get())));
    }

    @Override
    public RowStatus explainRow(String officeId, String table, List<String> key) {
        boolean isReady = waitUntilReady();
        Replica.LoadedStore store = requireContents();
        Schema schema = store.ledger().getSchema();
        int tableIndex = schema.resolveTable(table);
        try {
            byte[] encodedKey = KeySpelling.parseKey(source, schema.getTable(tableIndex), key);
            RowExplanation explanation = store.sliceStore()
                    .explainRow(store.sliceStore().findOfficeSlot(officeId), tableIndex, encodedKey, store.readLock());
            return new RowStatusReader(source, store, isReady, officeId, tableIndex)
                    .readStatus(encodedKey, explanation);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read the state of office " + officeId + ": " + e.getMessage(), e);
        }
    }

    @Override
    public Verification verifyOffice(String officeId, boolean repair) {
        return verifier.verifyOffice(requireContents(), officeId, repair);
    }

    @Override
    public void findLostRows(String officeId, Consumer<List<Difference>> parts) {
        try {
            lostRows.findLostRows(officeId, parts);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot compute the slice at the source: " + e.getMessage(), e);
        }
    }

    private void scanLedger(
            Ledger ledger,
            String officeId,
            Position position,
            IntPredicate tables,
            PastSliceScanner.KeyConsumer consumer) {
        requireKnownRows(
                officeId, () -> new HeldKeyScanner(source, ledger, officeId, position).scanKeys(tables, consumer));
    }

    /** A call of {@link HeldKeyScanner}, which returns why the office's rows are unknown. */
    @FunctionalInterface
    private interface ScannerCall {
        Optional<String> call() throws SQLException;
    }

    private static void requireKnownRows(String officeId, ScannerCall scannerCall) {
        try {
            scannerCall.call().ifPresent(reason -> {
                throw new IllegalStateException(reason);
            });
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read the state of office " + officeId + ": " + e.getMessage(), e);
        }
    }

    /** Returns false if the relay has no store, or stays unready for {@link #READY_TIMEOUT}. */
    private boolean waitUntilReady() {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        while (!hub.isReady()) {
            if (replica.getLoadedStore() == null || System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            LockSupport.parkNanos(READY_POLL_INTERVAL.toNanos());
        }
        return true;
    }

    private Replica.LoadedStore requireContents() {
        Replica.LoadedStore store = replica.getLoadedStore();
        if (store == null) {
            throw new IllegalStateException(
                    "the relay is not ready: " + replica.getState().detail());
        }
        return store;
    }
}
