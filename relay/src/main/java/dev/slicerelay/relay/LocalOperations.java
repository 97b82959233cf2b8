package dev.slicerelay.relay;

import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.admin.RowStatus;
import dev.slicerelay.admin.SessionHost;
import dev.slicerelay.closure.RowExplanation;
import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.edge.control.CentralControl;
import dev.slicerelay.edge.control.RemoteEdge;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.PastSliceScanner;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.query.KeySpelling;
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
import org.jspecify.annotations.Nullable;

/** Answers operators from this process's replica and sessions. */
final class LocalOperations implements RelayOperations {
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(50);

    private final Source source;
    private final Replica replica;
    private final CapacityMonitor capacity;
    private final DeliveryHub hub;
    private final CentralControl edges;
    private final OfficeVerifier verifier;
    private final LostRowFinder lostRows;

    LocalOperations(
            Source source,
            Replica replica,
            CapacityMonitor capacity,
            DeliveryHub hub,
            CentralControl edges,
            Runnable requestRebuild,
            Path spillDirectory) {
        this.source = source;
        this.replica = replica;
        this.capacity = capacity;
        this.hub = hub;
        this.edges = edges;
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
    public Optional<Ledger> findLedger() {
        return Optional.ofNullable(replica.getLoadedStore()).map(Replica.LoadedStore::ledger);
    }

    @Override
    public List<String> retryParked(@Nullable String key) {
        return hub.retryParked(key);
    }

    @Override
    public void requestExceptionList(String key) {
        hub.requestExceptionList(key);
    }

    @Override
    public TableIds listTables() {
        return TableIds.fromSchema(requireContents().ledger().getSchema());
    }

    @Override
    public Map<String, Long> countLedgerRows(DeviceId device, Position position) {
        Ledger ledger = requireContents().ledger();
        List<Table> tables = ledger.getSchema().tables();
        long[] rowCounts = new long[tables.size()];
        scanLedger(ledger, device, position, _ -> true, (table, _) -> rowCounts[table]++);
        requireKnownRows(
                device,
                () -> new HeldKeyScanner(source, ledger, device, position)
                        .checkRowCount(LongStream.of(rowCounts).sum()));
        Map<String, Long> result = new LinkedHashMap<>();
        for (int table = 0; table < rowCounts.length; table++) {
            result.put(tables.get(table).getDisplayName(), rowCounts[table]);
        }
        result.remove(ReceiptTable.NAME);
        return result;
    }

    @Override
    public void listLedgerKeys(DeviceId device, Position position, String table, Consumer<List<String>> consumer) {
        Ledger ledger = requireContents().ledger();
        int tableIndex = ledger.getSchema().resolveTable(table);
        scanLedger(
                ledger,
                device,
                position,
                index -> index == tableIndex,
                (index, key) -> consumer.accept(
                        PostgresText.formatKey(ledger.getSchema().getTable(index), key.get())));
    }

    @Override
    public RowStatus explainRow(DeviceId device, String table, List<String> key) {
        boolean isReady = waitUntilReady();
        Replica.LoadedStore store = requireContents();
        Schema schema = store.ledger().getSchema();
        int tableIndex = schema.resolveTable(table);
        try {
            byte[] encodedKey = KeySpelling.parseKey(source, schema.getTable(tableIndex), key);
            RowExplanation explanation = store.sliceStore()
                    .explainRow(
                            store.sliceStore().findOfficeSlot(device.officeId()),
                            tableIndex,
                            encodedKey,
                            store.readLock());
            return new RowStatusReader(source, store, isReady, device, tableIndex).readStatus(encodedKey, explanation);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read the state of office " + device + ": " + e.getMessage(), e);
        }
    }

    @Override
    public Verification verifyOffice(String key, boolean repair) {
        return verifier.verifyOffice(requireContents(), key, repair, null);
    }

    @Override
    public void findLostRows(String key, Consumer<List<Difference>> parts) {
        findLostRows(key, null, parts);
    }

    @Override
    public SessionHost getEdge(String edgeName) {
        RemoteEdge edge = new RemoteEdge(edges, edgeName, () -> {});
        return new SessionHost() {
            @Override
            public List<String> retryParked(@Nullable String key) {
                return edge.retryParked(key);
            }

            @Override
            public Verification verifyOffice(String key, boolean repair) {
                return verifier.verifyOffice(requireContents(), key, repair, edge);
            }

            @Override
            public void findLostRows(String key, Consumer<List<Difference>> parts) {
                // An empty part fails once the command has disconnected.
                LocalOperations.this.findLostRows(
                        key, new RemoteEdge(edges, edgeName, () -> parts.accept(List.of())), parts);
            }
        };
    }

    private void findLostRows(String key, @Nullable RemoteEdge edge, Consumer<List<Difference>> parts) {
        try {
            lostRows.findLostRows(key, edge, parts);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot compute the slice at the source: " + e.getMessage(), e);
        }
    }

    private void scanLedger(
            Ledger ledger,
            DeviceId device,
            Position position,
            IntPredicate tables,
            PastSliceScanner.KeyConsumer consumer) {
        requireKnownRows(device, () -> new HeldKeyScanner(source, ledger, device, position).scanKeys(tables, consumer));
    }

    /** A call of {@link HeldKeyScanner}, which returns why the office's rows are unknown. */
    @FunctionalInterface
    private interface ScannerCall {
        Optional<String> call() throws SQLException;
    }

    private static void requireKnownRows(DeviceId device, ScannerCall scannerCall) {
        try {
            scannerCall.call().ifPresent(reason -> {
                throw new IllegalStateException(reason);
            });
        } catch (SQLException e) {
            throw new IllegalStateException("cannot read the state of office " + device + ": " + e.getMessage(), e);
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
