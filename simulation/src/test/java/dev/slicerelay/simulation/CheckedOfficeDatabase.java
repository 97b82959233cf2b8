package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The production SQLite database of one office through its restarts. A {@link PromiseChecker} gets each state that it commits. */
final class CheckedOfficeDatabase implements OfficeDatabase {
    private static final String INJECTED_FAILURE = "the disk is full";

    final LocalProgram localProgram;

    private final Environment environment;
    private final PromiseChecker checker;
    private final String officeId;
    private final OfficeFile file;
    private final List<Backup> backups =
            new ArrayList<>(List.of(new Backup(OfficeFile.Snapshot.EMPTY, OfficeState.EMPTY, Set.of())));
    private @Nullable OfficeDatabase database;
    private OfficeState state = OfficeState.EMPTY;
    private boolean wasCompared;
    private boolean hidesAuditRequests;

    private record Backup(OfficeFile.Snapshot snapshot, OfficeState state, Set<RowId> editedRows) {}

    CheckedOfficeDatabase(Environment environment, PromiseChecker checker, String officeId, Path directory) {
        this.environment = environment;
        this.checker = checker;
        this.officeId = officeId;
        file = new OfficeFile(directory);
        localProgram = new LocalProgram(environment, file);
    }

    OfficeState getState() {
        return state;
    }

    void open() {
        long minMergedRowCount = environment.chooseElement(List.of(1L, 10L, OfficeDatabases.NO_PAGE_MERGE));
        database = OfficeDatabases.open(file.getPath(), officeId, "source", false, minMergedRowCount);
    }

    /** Leaves the files as a crash would. */
    @Override
    public void close() {
        if (database != null) {
            OfficeFile.Snapshot snapshot = file.takeSnapshot();
            database.close();
            database = null;
            file.restoreSnapshot(snapshot);
        }
    }

    /** Runs {@code edit}, which writes to replicated tables. */
    void editRows(Consumer<LocalProgram> edit) {
        OfficeState before = file.readState(state.schema());
        edit.accept(localProgram);
        readState(state.schema());
        checker.recordEdits(Images.findDifferences(before.storedRows(), state.storedRows()));
    }

    /** Models damage that the office cannot notice. */
    void hideAuditRequests() {
        hidesAuditRequests = true;
    }

    /** Keeps the rows of the closed database and forgets the position, as an office does for a new installation of the source. */
    void resetPosition() {
        if (!state.position().equals(Position.NONE)) {
            file.queryRows("UPDATE _slicerelay_state SET epoch = 0, horizon = 0, created_micros = 0");
            readState(state.schema());
            takeBackup();
        }
    }

    private void readState(Schema schema) {
        state = file.readState(schema);
        environment.traceEvent(state.exceptions().size(), () -> "office " + officeId + " has " + state);
    }

    private void takeBackup() {
        backups.add(new Backup(file.takeSnapshot(), state, checker.copyEditedRows()));
    }

    void restoreBackup() {
        Backup backup = environment.shouldInjectFault(25) ? backups.getFirst() : environment.chooseElement(backups);
        checker.recordHeldRows(state);
        // A relay may hold a plan that it made from the edited rows at the backup's position, so those edits still
        // count.
        checker.recordEdits(backup.editedRows());
        file.restoreSnapshot(backup.snapshot());
        state = backup.state();
        environment.recordCoverage(CoveragePoint.RESTORED_OFFICE_FILE);
    }

    @Override
    public void applyDelivery(
            Schema schema,
            Position from,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            long expectedRowCount) {
        assertThat(from).isEqualTo(state.position());
        boolean fails = environment.shouldInjectFault(2);
        boolean hasConstraints = localProgram.hasConstraints();
        boolean hadStaleRows = hasStaleRows();
        try {
            getDatabase()
                    .applyDelivery(
                            schema, from, fails ? CheckedOfficeDatabase::failCommit : to, chunks, expectedRowCount);
        } catch (OfficeDatabaseException e) {
            if (!INJECTED_FAILURE.equals(e.getMessage())) {
                throw new AssertionError("office " + officeId + " failed without a fault: " + e.getMessage(), e);
            }
            environment.recordCoverage(CoveragePoint.FAILED_APPLY);
            throw e;
        }
        List<RowChange> changes = new ArrayList<>();
        chunks.forEach(chunk -> changes.addAll(RowChange.decodeChunk(schema, chunk)));
        OfficeState before = state;
        readState(schema);
        assertThat(state.position()).isEqualTo(to.get());
        checker.checkDelivery(before, changes, state, hasConstraints, hadStaleRows);
        if (!wasCompared) {
            checker.recordDeliveryWithoutComparison(before, state);
        }
        wasCompared = false;
        if (environment.shouldInjectFault(50)) {
            takeBackup();
        }
    }

    /** Returns whether {@code error} is empty or injected. */
    boolean isExpectedError(String error) {
        return error.isEmpty() || error.equals(INJECTED_FAILURE);
    }

    private static Position failCommit() {
        throw new OfficeDatabaseException(INJECTED_FAILURE);
    }

    /** Returns whether a table that is no longer replicated still has rows. */
    boolean hasStaleRows() {
        List<String> names = state.schema().tables().stream().map(Table::name).toList();
        return file.listObjects("table", "t*").stream()
                .anyMatch(name -> !names.contains(name)
                        && !file.queryRows("SELECT 1 FROM " + name).isEmpty());
    }

    @Override
    public boolean retryExceptions() {
        long version = getExceptionVersion();
        boolean hasMore = getDatabase().retryExceptions();
        if (version != getExceptionVersion()) {
            OfficeState before = state;
            readState(before.schema());
            checker.checkRetry(before, state);
        }
        return hasMore;
    }

    @Override
    public OfficeReport getReport() {
        OfficeReport report = getDatabase().getReport();
        return hidesAuditRequests
                ? new OfficeReport(report.position(), report.rowCount(), 0, 0, 0, List.of(), false, "")
                : report;
    }

    @Override
    public @Nullable Schema getSchema() {
        return getDatabase().getSchema();
    }

    @Override
    public void readDeliveredRows(int table, List<byte[]> keys, ObjIntConsumer<byte[]> consumer) {
        getDatabase().readDeliveredRows(table, keys, consumer);
    }

    @Override
    public long getExceptionVersion() {
        return getDatabase().getExceptionVersion();
    }

    @Override
    public OfficeDatabase.ExceptionPage readExceptions(long cursor, int limit) {
        return getDatabase().readExceptions(cursor, limit);
    }

    @Override
    public OfficeDatabase.ComparisonSnapshot openComparison(Schema schema) {
        wasCompared = true;
        OfficeDatabase.ComparisonSnapshot comparisonSnapshot = getDatabase().openComparison(schema);
        Schema storedSchema = state.schema();
        return new OfficeDatabase.ComparisonSnapshot() {
            @Override
            public void scanTable(int tableIndex, Consumer<Row> consumer) {
                Table table = schema.getTable(tableIndex);
                boolean isNewTable = Images.findTable(storedSchema, table.id()).isEmpty();
                comparisonSnapshot.scanTable(tableIndex, row -> {
                    if (isNewTable) {
                        checker.wire.addInheritedRow(RowId.fromKey(table, RowWriter.encodeKey(table, row)));
                    }
                    consumer.accept(row);
                });
            }

            @Override
            public void close() {
                comparisonSnapshot.close();
            }
        };
    }

    @Override
    public void confirmRepair() {
        getDatabase().confirmRepair();
    }

    @Override
    public void eraseRemovedValues() {
        getDatabase().eraseRemovedValues();
    }

    private OfficeDatabase getDatabase() {
        return requireNonNull(database);
    }
}
