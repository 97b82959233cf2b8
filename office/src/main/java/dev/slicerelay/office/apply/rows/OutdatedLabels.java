package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Renames the enum labels that parked, held and retained rows store as text. The delivery has updated all other rows. The old
 * text may denote another label by now.
 */
public final class OutdatedLabels {
    private final Dialect dialect;
    private final PendingChanges pending;
    private final ChangeWriter writer;

    public OutdatedLabels(Dialect dialect, PendingChanges pending, ChangeWriter writer) {
        this.dialect = dialect;
        this.pending = pending;
        this.writer = writer;
    }

    /** Follows the writes of a delivery that migrates from {@code stored}. Keys and references keep their text. */
    public void renameLabels(Schema stored, BoundSchema bound) throws SQLException {
        SchemaDiff diff = SchemaDiff.between(stored, bound.getSchema());
        for (int tableIndex : pending.listTables()) {
            BoundTable table = bound.getTable(tableIndex);
            for (Map.Entry<Integer, LabelRenames> entry : LabelRenames.listByColumn(
                            stored, bound.getSchema(), diff, tableIndex)
                    .entrySet()) {
                int index = entry.getKey();
                String localType = table.getLocal()
                        .getColumn(table.getTable().columns().get(index).name())
                        .type();
                if (!bound.getSchema().listComparedColumns(tableIndex).contains(index)
                        && !dialect.getUserTypes().hasRenamedLabels(localType)) {
                    pending.forEachInPhase(
                            tableIndex,
                            Phase.BLOCKED,
                            batch -> writer.readStoredImages(
                                    table, batch, rows -> updateRows(table, index, entry.getValue(), rows)));
                }
            }
        }
    }

    /** A row keeps its text if a local constraint refuses the new one. */
    private void updateRows(BoundTable table, int columnIndex, LabelRenames renames, List<Change> rows)
            throws SQLException {
        Column column = table.getTable().columns().get(columnIndex);
        boolean isArray = Objects.requireNonNull(column.userType()).isArray();
        Map<String, List<byte[]>> imagesByText = new HashMap<>();
        for (Change change : rows) {
            Row row = change.storedImage == null ? null : table.parseImage(change.storedImage);
            if (row != null && !row.isNull(columnIndex)) {
                String text = renames.convertValue(row.getString(columnIndex), isArray);
                if (!text.equals(row.getString(columnIndex))) {
                    imagesByText.computeIfAbsent(text, _ -> new ArrayList<>()).add(change.storedImage);
                }
            }
        }
        for (Map.Entry<String, List<byte[]>> entry : imagesByText.entrySet()) {
            String prefix = dialect.getLocalValueSyntax().formatUpdatePrefix(table.getLocal()) + " AS p SET "
                    + SqlText.quoteName(column.name()) + " = "
                    + dialect.getLocalValueSyntax().quoteLiteral(entry.getKey()) + " FROM ";
            dialect.getTransactions()
                    .runInSavepoint(() -> dialect.getSchemaStatements()
                            .runWithoutTriggers(
                                    table.getLocal().name(),
                                    () -> dialect.getRowStatements()
                                            .executeForMatches(
                                                    prefix,
                                                    table.matchColumns(
                                                            table.getTable().keyColumns()),
                                                    "",
                                                    RowBatch.fromImages(
                                                            table.getTable().columns(),
                                                            entry.getValue(),
                                                            image -> image))));
        }
    }
}
