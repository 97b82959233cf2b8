package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.RowKey;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An office database in memory, which refuses no row and passes each commit to a {@link PromiseChecker}. */
final class ModelOfficeDatabase implements OfficeDatabase {
    private final Environment environment;
    private final PromiseChecker checker;
    private final Schema initialSchema;
    private final List<OfficeState> backups = new ArrayList<>(List.of(OfficeState.EMPTY));
    private OfficeState state = OfficeState.EMPTY;
    private boolean isAuditRequested;
    private boolean wasEverEdited;
    private boolean wasInspected;

    ModelOfficeDatabase(Environment environment, PromiseChecker checker, Schema initialSchema) {
        this.initialSchema = initialSchema;
        this.environment = environment;
        this.checker = checker;
    }

    OfficeState getState() {
        return state;
    }

    /** Returns the schema of the stored rows, which may predate the first delivery. */
    Schema getLocalSchema() {
        return Objects.requireNonNullElse(state.schema(), initialSchema);
    }

    /** Keeps the values of each column whose name and kind stay, as an office does even if the source has replaced it. */
    static Map<RowKey, byte[]> migrateRows(Map<RowKey, byte[]> rows, Schema from, Schema to) {
        Map<RowKey, byte[]> migrated = new LinkedHashMap<>(rows);
        if (!from.equals(to)) {
            migrated.replaceAll((key, image) -> migrateImage(
                    image,
                    from.getTable(key.table()).columns(),
                    to.getTable(key.table()).columns()));
        }
        return migrated;
    }

    private static byte[] migrateImage(byte[] image, List<Column> from, List<Column> to) {
        Row row = new RowReader(from).wrap(image);
        RowWriter writer = new RowWriter(to.size());
        for (Column column : to) {
            IntStream.range(0, from.size())
                    .filter(index -> from.get(index).name().equals(column.name())
                            && from.get(index).kind() == column.kind())
                    .findFirst()
                    .ifPresentOrElse(
                            index -> writer.addValue(row, index),
                            () -> writer.addValue(PostgresText.parseInitialValues(List.of(column)), 0));
        }
        return writer.finishRow();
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
        return new OfficeReport(state.position(), state.rows().size(), 0, 0, 0, List.of(), isAuditRequested, "");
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
        Map<RowKey, byte[]> rows = migrateRows(state.rows(), getLocalSchema(), schema);
        changes.forEach(change -> rows.compute(change.key(), (_, oldImage) -> change.applyTo(schema, oldImage)));
        Set<RowKey> editedKeys = checker.checkDelivery(state, changes, to.get(), rows);
        environment.recordCoverageIf(
                !wasInspected
                        && !state.rows().isEmpty()
                        && IntStream.range(0, schema.tables().size())
                                .anyMatch(table -> !schema.getTable(table)
                                        .hasSameLayout(getLocalSchema().getTable(table))),
                CoveragePoint.COLUMN_CHANGE_WITHOUT_COMPARISON);

        wasInspected = false;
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
        ReadSnapshot snapshot = new ReadSnapshot(
                schema,
                migrateRows(state.rows(), getLocalSchema(), schema),
                new BitSet(),
                isAuditRequested ? this::requestAudit : () -> {});
        isAuditRequested = false;
        wasInspected = true;
        return snapshot;
    }

    @Override
    public void close() {}

    private record ReadSnapshot(
            Schema schema, Map<RowKey, byte[]> rows, BitSet scannedTables, Runnable restoreAuditRequest)
            implements OfficeDatabase.Inspection {
        @Override
        public void scanTable(int table, Consumer<Row> consumer) {
            scannedTables.set(table);
            RowReader reader = new RowReader(schema.getTable(table).columns());
            rows.forEach((key, image) -> {
                if (key.table() == table) {
                    consumer.accept(reader.wrap(image));
                }
            });
        }

        @Override
        public void close() {
            if (scannedTables.cardinality() < schema.tables().size()) {
                restoreAuditRequest.run();
            }
        }
    }
}
