package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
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

/** Passes the stored rows of a table to a {@link RowMatcher}, with the newer values of those that are parked or held. */
final class StoredRowScanner {
    private final TableMapping mapping;
    private final Table table;
    private final Table previous;
    private final RowEvidence evidence;

    /** The scanned columns: those of the new table, then the previous key, then the assumed values of the new key. */
    private final List<ColumnMapping> outputs = new ArrayList<>();

    private final List<Integer> previousKeyOutputs = new ArrayList<>();
    private final List<Integer> assumedKeyOutputs = new ArrayList<>();

    StoredRowScanner(TableMapping mapping, RowEvidence evidence) {
        this.mapping = mapping;
        this.evidence = evidence;
        table = mapping.table();
        previous = requireNonNull(mapping.previous());
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnMapping column = mapping.columns().get(index);
            boolean isKnown = evidence.hasValues(index) || (column.previous() == null && !mapping.reloaded());
            outputs.add(isKnown ? column : createOutput(column.column(), SchemaMapping.NO_VALUE));
        }
        List<Column> previousKey = previous.getColumns(previous.keyColumns());
        for (Column column : previousKey) {
            previousKeyOutputs.add(outputs.size());
            outputs.add(createOutput(column, SqlText.quoteName(column.name())));
        }
        for (int index : table.keyColumns()) {
            Column column = table.columns().get(index);
            Column original = evidence.findOriginal(index).orElse(null);
            if (original == null) {
                assumedKeyOutputs.add(index);
            } else {
                assumedKeyOutputs.add(outputs.size());
                outputs.add(createOutput(column, SqlText.quoteName(original.name())));
            }
        }
    }

    private static ColumnMapping createOutput(Column column, String expression) {
        return new ColumnMapping(column, null, expression, false);
    }

    /** {@code pending} has the table under {@code storedIndex}, and {@code schema} under {@code tableIndex}. */
    void scanRows(
            Dialect dialect, Schema schema, int tableIndex, PendingChanges pending, int storedIndex, RowMatcher matcher)
            throws SQLException {
        List<Column> columns = outputs.stream().map(ColumnMapping::column).toList();
        List<Integer> keyOutputs = new ArrayList<>(previousKeyOutputs);
        keyOutputs.addAll(table.keyColumns());
        keyOutputs.addAll(assumedKeyOutputs);
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.set(tableIndex, KeyReplacement.copyTable(table, columns, keyOutputs));
        ValueCodec codec = dialect.getRowStatements().getCodec();
        String sql = "SELECT " + SqlText.joinEach(outputs, ", ", output -> output.formatOutput(codec)) + " FROM "
                + mapping.local().formatRowSource();
        RowReader stored = new RowReader(columns);
        RowReader received = new RowReader(columns);
        boolean mayBeCopy = !assumedKeyOutputs.equals(table.keyColumns());
        Schema scanned = new Schema(schema.catalogId(), tables, schema.foreignKeys());
        dialect.getRowStatements().scanImages(scanned, tableIndex, sql, image -> {
            try {
                byte[] previousKey = encodeColumns(stored.wrap(image), previousKeyOutputs);
                received.wrap(
                        overlayImage(stored, DeliveredRowReader.findPendingImage(pending, storedIndex, previousKey)));
                matcher.addStoredRow(
                        new RowMatcher.StoredRow(
                                previousKey,
                                encodeColumns(stored, table.keyColumns()),
                                encodeColumns(received, table.keyColumns()),
                                mayBeCopy && assumedKeyOutputs.stream().noneMatch(received::isNull)
                                        ? encodeColumns(received, assumedKeyOutputs)
                                        : null),
                        table.keyColumns().stream().noneMatch(received::isNull),
                        evidence.hashGroups(received, true));
            } catch (SQLException e) {
                throw new OfficeDatabaseException(
                        "cannot store the keys of table " + table.getDisplayName() + " in a temporary file: "
                                + e.getMessage(),
                        e);
            }
        });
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

    static byte[] encodeColumns(Row row, List<Integer> columns) {
        RowWriter output = new RowWriter(columns.size());
        columns.forEach(column -> output.addValue(row, column));
        return output.finishRow();
    }
}
