package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An office database in memory, which refuses no row and passes each commit to a {@link PromiseChecker}. */
final class ModelOfficeDatabase implements OfficeDatabase {
    private final Environment environment;
    private final PromiseChecker checker;
    private final List<OfficeState> backups = new ArrayList<>(List.of(OfficeState.EMPTY));
    private OfficeState state = OfficeState.EMPTY;
    private boolean isAuditRequested;
    private boolean wasEverEdited;

    ModelOfficeDatabase(Environment environment, PromiseChecker checker) {
        this.environment = environment;
        this.checker = checker;
    }

    OfficeState getState() {
        return state;
    }

    boolean wasEverEdited() {
        return wasEverEdited;
    }

    /** Writes or, with a null {@code image}, deletes a row as a local program would. The office may not notice. */
    void editRow(RowKey key, byte @Nullable [] image) {
        editRowUnnoticed(key, image);
        isAuditRequested |= !environment.hasRoutineAudits || environment.random.nextBoolean();
    }

    /** As {@link #editRow}, without a request for an audit. */
    void editRowUnnoticed(RowKey key, byte @Nullable [] image) {
        Map<RowKey, byte[]> rows = new LinkedHashMap<>(state.rows());
        rows.compute(key, (_, _) -> image);
        Set<RowKey> editedKeys = new HashSet<>(state.editedKeys());
        editedKeys.add(key);
        state = new OfficeState(state.position(), state.schema(), rows, editedKeys);
        wasEverEdited = true;
    }

    /** Models the start of an office, which cannot know what happened to its database in the meantime. */
    void requestAudit() {
        isAuditRequested = true;
    }

    /** Keeps the rows and forgets the position, as an office does for a new installation of the source. */
    void resetPosition() {
        state = new OfficeState(Position.NONE, state.schema(), state.rows(), state.editedKeys());
        backups.add(state);
    }

    void restoreBackup() {
        OfficeState backup = environment.shouldInjectFault(25) ? OfficeState.EMPTY : environment.chooseElement(backups);
        // A relay may hold a plan that it made from the edited rows at the backup's position.
        Set<RowKey> editedKeys = new HashSet<>(state.editedKeys());
        editedKeys.addAll(backup.editedKeys());
        state = new OfficeState(backup.position(), backup.schema(), backup.rows(), editedKeys);
        environment.recordCoverage(CoveragePoint.RESTORED_OFFICE_FILE);
    }

    @Override
    public OfficeReport getReport() {
        return new OfficeReport(state.position(), state.rows().size(), 0, 0, 0, isAuditRequested, "");
    }

    @Override
    public @Nullable Schema getSchema() {
        return state.schema();
    }

    @Override
    public void applyDelivery(
            Schema schema,
            Position from,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            long expectedRowCount) {
        assertThat(from).isEqualTo(state.position());
        if (environment.shouldInjectFault(2)) {
            environment.recordCoverage(CoveragePoint.FAILED_APPLY);
            throw new OfficeDatabaseException("the disk is full");
        }
        List<RowChange> changes = new ArrayList<>();
        chunks.forEach(chunk -> changes.addAll(RowChange.decodeChunk(schema, chunk)));
        Map<RowKey, byte[]> rows = new LinkedHashMap<>(state.rows());
        changes.forEach(change -> rows.compute(change.key(), (_, oldImage) -> change.applyTo(schema, oldImage)));
        Set<RowKey> editedKeys = checker.checkDelivery(state, changes, to.get(), rows);
        state = new OfficeState(to.get(), schema, rows, editedKeys);
        backups.add(state);
    }

    @Override
    public boolean retryExceptions() {
        return false;
    }

    @Override
    public long getExceptionVersion() {
        return 0;
    }

    @Override
    public OfficeDatabase.ExceptionPage readExceptions(long cursor, int limit) {
        return new OfficeDatabase.ExceptionPage(List.of(), 0, true);
    }

    @Override
    public OfficeDatabase.Inspection openInspection(Schema schema) {
        isAuditRequested = false;
        return new ReadSnapshot(schema, state.rows());
    }

    @Override
    public void close() {}

    private record ReadSnapshot(Schema schema, Map<RowKey, byte[]> rows) implements OfficeDatabase.Inspection {
        @Override
        public void scanTable(int table, Consumer<Row> consumer) {
            RowReader reader = new RowReader(schema.getTable(table).columns());
            rows.forEach((key, image) -> {
                if (key.table() == table) {
                    consumer.accept(reader.wrap(image));
                }
            });
        }

        @Override
        public void close() {}
    }
}
