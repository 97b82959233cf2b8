package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Renumbers the references of parked, held and retained rows to a table whose rows have new keys. The delivery has updated all other
 * rows. The old value may denote another parent by now.
 */
public final class OutdatedReferences {
    private final Dialect dialect;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final SqlAction afterUpdate;

    /** Maps the encoded previous key of a parent to its new one. It returns an unknown key unchanged. */
    @FunctionalInterface
    public interface KeyMapper {
        byte[] mapKey(byte[] previousKey) throws SQLException;
    }

    /** {@code afterUpdate} follows each write, whose suspension of triggers changes the catalog and defers all constraints. */
    public OutdatedReferences(Dialect dialect, PendingChanges pending, ChangeWriter writer, SqlAction afterUpdate) {
        this.afterUpdate = afterUpdate;
        this.dialect = dialect;
        this.pending = pending;
        this.writer = writer;
    }

    /** {@code columns} are those of a foreign key of {@code table}, in the order of the parent's key. */
    public void updateReferences(BoundTable table, List<Integer> columns, KeyMapper mapper) throws SQLException {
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
        RowWriter previousKey = new RowWriter(columns.size());
        columns.forEach(column -> previousKey.addValue(row, column));
        Row key = new RowReader(table.getTable().getColumns(columns)).wrap(mapper.mapKey(previousKey.finishRow()));
        RowWriter image = new RowWriter(row.getColumnCount());
        for (int column = 0; column < row.getColumnCount(); column++) {
            if (columns.contains(column)) {
                image.addValue(key, columns.indexOf(column));
            } else {
                image.addValue(row, column);
            }
        }
        return image.finishRow();
    }

    /** A row keeps its value if a local constraint refuses the new one. */
    private void updateRows(BoundTable table, List<Integer> columns, List<byte[]> images) throws SQLException {
        SchemaStatements statements = dialect.getSchemaStatements();
        TableName name = table.getLocal().name();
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
