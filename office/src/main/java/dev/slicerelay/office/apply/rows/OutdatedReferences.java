package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Renumbers the references of parked, held and retained rows to a table whose rows have new keys. The delivery has updated all other
 * rows. The old value may denote another parent by now. So if the parent has no new key, the reference becomes NULL, and its value is saved.
 */
public final class OutdatedReferences {
    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final SqlAction afterUpdate;

    /** Maps the encoded previous key of a parent to its new one. It returns null if the parent has none. */
    @FunctionalInterface
    public interface KeyMapper {
        byte @Nullable [] mapKey(byte[] previousKey) throws SQLException;
    }

    /** {@code afterUpdate} follows each write, whose suspension of triggers changes the catalog and defers all constraints. */
    public OutdatedReferences(
            Dialect dialect, BoundSchema schema, PendingChanges pending, ChangeWriter writer, SqlAction afterUpdate) {
        this.afterUpdate = afterUpdate;
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
    }

    /** {@code columns} are those of a foreign key of {@code table}, in the order of the parent's key. */
    public void updateReferences(BoundTable table, List<Integer> columns, KeyMapper mapper) throws SQLException {
        for (UnkeyedRows rows : UnkeyedRows.listTables(dialect, schema)) {
            for (Map.Entry<String, byte[]> row : rows.getTable().equals(table)
                    ? rows.readImages().entrySet()
                    : Set.<Map.Entry<String, byte[]>>of()) {
                byte[] image = mapImage(table, table.parseImage(row.getValue()), columns, mapper);
                if (!Arrays.equals(image, row.getValue())) {
                    allowNulls(table, columns, List.of(image));
                    rows.tryUpdate(row.getKey(), columns, image, "");
                    afterUpdate.run();
                }
            }
        }
        if (!pending.mayHaveChanges(table.getIndex())) {
            return;
        }
        for (Phase phase : Phase.values()) {
            pending.forEachInPhase(
                    table.getIndex(),
                    phase,
                    batch -> writer.readStoredImages(table, batch, rows -> {
                        List<byte[]> images = new ArrayList<>();
                        for (Change row : Change.selectMatching(rows, change -> change.storedImage != null)) {
                            byte[] image = mapImage(table, table.parseImage(row.getStoredImage()), columns, mapper);
                            if (!Arrays.equals(image, row.storedImage)) {
                                images.add(image);
                            }
                        }
                        if (!images.isEmpty()) {
                            updateRows(table, columns, images);
                            afterUpdate.run();
                        }
                    }));
        }
    }

    private static byte[] mapImage(BoundTable table, Row row, List<Integer> columns, KeyMapper mapper)
            throws SQLException {
        if (columns.stream().anyMatch(row::isNull)) {
            return RowWriter.encodeRow(row);
        }
        byte[] newKey = mapper.mapKey(RowWriter.encodeColumns(row, columns));
        Row key = newKey == null ? null : new RowReader(table.getTable().getColumns(columns)).wrap(newKey);
        RowWriter image = new RowWriter(row.getColumnCount());
        for (int column = 0; column < row.getColumnCount(); column++) {
            if (!columns.contains(column)) {
                image.addValue(row, column);
            } else if (key == null) {
                image.addNull();
            } else {
                image.addValue(key, columns.indexOf(column));
            }
        }
        return image.finishRow();
    }

    /** Returns those of {@code images} whose parents have no new key. */
    private List<byte[]> allowNulls(BoundTable table, List<Integer> columns, List<byte[]> images) throws SQLException {
        List<byte[]> detached = images.stream()
                .filter(image -> table.parseImage(image).isNull(columns.getFirst()))
                .toList();
        for (Lookup.Match column : table.matchColumns(detached.isEmpty() ? List.of() : columns)) {
            if (column.localColumn().notNull()) {
                dialect.getSchemaStatements()
                        .runWithoutTriggers(
                                table.getLocal().name(),
                                () -> dialect.getSchemaStatements()
                                        .dropNotNull(
                                                table.getLocal().name(),
                                                column.localColumn().name()));
            }
        }
        return detached;
    }

    /** A row keeps its value if a local constraint refuses the new one. */
    private void updateRows(BoundTable table, List<Integer> columns, List<byte[]> images) throws SQLException {
        SchemaStatements statements = dialect.getSchemaStatements();
        TableName name = table.getLocal().name();
        List<byte[]> detached = allowNulls(table, columns, images);
        for (int column : detached.isEmpty() ? List.<Integer>of() : columns) {
            new LocalValues(dialect)
                    .archiveValues(
                            table,
                            column,
                            table.createKeyBatch(detached, image -> RowWriter.extractKey(table.getTable(), image)));
        }
        statements.runWithoutTriggers(
                name,
                () -> writer.isolateRefusals(
                        images,
                        part -> statements.runDespiteViolatedChecks(
                                name,
                                () -> dialect.getRowStatements()
                                        .updateRows(table, columns, table.createBatch(part, image -> image))),
                        (_, _) -> {}));
    }
}
