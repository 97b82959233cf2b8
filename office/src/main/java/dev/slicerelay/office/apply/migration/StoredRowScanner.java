package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.DeliveredRowReader;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the stored rows of a table to a {@link KeyMapping}, with the newer values of those that are parked or held. */
final class StoredRowScanner {
    private final TableMapping mapping;
    private final Table table;
    private final Table previous;
    private final RowIdentity identity;
    /** The scanned columns: those of the new table, and then the previous key. */
    private final List<ColumnMapping> outputs = new ArrayList<>();

    private final List<Integer> previousKeyOutputs = new ArrayList<>();

    StoredRowScanner(TableMapping mapping, RowIdentity identity) {
        this.mapping = mapping;
        this.identity = identity;
        table = mapping.table();
        previous = requireNonNull(mapping.previous());
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnMapping column = mapping.columns().get(index);
            boolean isKnown = identity.hasValues(index)
                    || (!mapping.reloaded()
                            && (column.previous() == null || table.keyColumns().contains(index)));
            outputs.add(isKnown ? column : new ColumnMapping(column.column(), null, SchemaMapping.NO_VALUE, false));
        }
        for (Column column : previous.getColumns(previous.keyColumns())) {
            previousKeyOutputs.add(outputs.size());
            outputs.add(new ColumnMapping(column, null, SqlText.quoteName(column.name()), false));
        }
    }

    /** {@code pending} has the table under {@code storedIndex}, and {@code schema} under {@code tableIndex}. */
    void scanRows(
            Dialect dialect, Schema schema, int tableIndex, PendingChanges pending, int storedIndex, KeyMapping keys)
            throws SQLException {
        List<Column> columns = outputs.stream().map(ColumnMapping::column).toList();
        List<Integer> keyOutputs = new ArrayList<>(previousKeyOutputs);
        keyOutputs.addAll(table.keyColumns());
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.set(tableIndex, KeyReplacement.copyTable(table, columns, keyOutputs));
        ValueCodec codec = dialect.getRowStatements().getCodec();
        String sql = "SELECT " + SqlText.joinEach(outputs, ", ", output -> output.formatOutput(codec)) + " FROM "
                + mapping.local().formatRowSource();
        RowReader stored = new RowReader(columns);
        RowReader received = new RowReader(columns);
        KeyFormat previousFormat = KeyFormat.forTable(previous);
        KeyFormat format = KeyFormat.forTable(table);
        dialect.getRowStatements()
                .scanImages(new Schema(schema.catalogId(), tables, schema.foreignKeys()), tableIndex, sql, image -> {
                    try {
                        byte[] previousKey = encodeCompleteKey(stored.wrap(image), previousKeyOutputs);
                        received.wrap(overlayImage(
                                stored,
                                previousKey == null
                                        ? null
                                        : DeliveredRowReader.findPendingImage(pending, storedIndex, previousKey)));
                        keys.addStoredRow(new KeyMapping.StoredRow(
                                previousKey,
                                RowWriter.encodeColumns(stored, table.keyColumns()),
                                encodeCompleteKey(received, table.keyColumns()),
                                previousKey == null || format.isSynthetic()
                                        ? null
                                        : previousFormat.convertKey(previousKey, format),
                                identity.hashKey(received, true),
                                identity.hashDeclaredColumns(received, true)));
                    } catch (SQLException e) {
                        throw new OfficeDatabaseException(
                                "cannot store the keys of table " + table.getDisplayName() + " in a temporary file: "
                                        + e.getMessage(),
                                e);
                    }
                });
    }

    private static byte @Nullable [] encodeCompleteKey(Row row, List<Integer> columns) {
        return columns.stream().anyMatch(row::isNull) ? null : RowWriter.encodeColumns(row, columns);
    }

    private byte[] overlayImage(Row stored, byte @Nullable [] pendingImage) {
        Row delivered = pendingImage == null ? null : new RowReader(previous.columns()).wrap(pendingImage);
        RowWriter image = new RowWriter(outputs.size());
        for (int index = 0; index < outputs.size(); index++) {
            Column to = outputs.get(index).column();
            Column from = outputs.get(index).previous();
            if (delivered != null && from != null && from.kind() == to.kind() && from.scale() == to.scale()) {
                image.addValue(delivered, previous.columns().indexOf(from));
            } else {
                image.addValue(stored, index);
            }
        }
        return image.finishRow();
    }
}
