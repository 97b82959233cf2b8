package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.Rounding;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * A copy of one column from before its change of type. It restores the values that the conversion has rounded or cleared in parked,
 * held and retained rows, because the source may have converted its rows by another expression.
 */
public final class OriginalValues {
    private static final int MAX_IDS_PER_STATEMENT = 20_000;

    private final Dialect dialect;
    private final int tableIndex;
    private final int columnIndex;
    private final String sqlName;
    private final List<Long> alteredIds = new ArrayList<>();

    public OriginalValues(Dialect dialect, int tableIndex, int columnIndex) {
        this.dialect = dialect;
        this.tableIndex = tableIndex;
        this.columnIndex = columnIndex;
        sqlName = SqlText.OWN_PREFIX + "original_" + tableIndex + "_" + columnIndex;
    }

    /** Precedes all changes of {@code table}. {@code keyExpressions} compute the key that a row has after them. */
    public void saveValues(LocalTable table, Column column, List<String> keyExpressions) throws SQLException {
        String name = SqlText.quoteName(column.name());
        String output = dialect.getRowStatements().getCodec().formatOutput(column, name);
        String value = output.equals(name)
                ? dialect.getLocalValueSyntax().formatSavedValue(name, table.getColumn(column.name()))
                : "CAST(" + output + " AS TEXT)";
        dialect.getSchemaStatements()
                .createScratchTable(
                        sqlName,
                        "SELECT row_number() OVER () AS id, " + value + " AS value, "
                                + SqlText.joinRange(
                                        keyExpressions.size(),
                                        ", ",
                                        index -> keyExpressions.get(index) + " AS key" + index)
                                + " FROM " + table.formatRowSource() + " WHERE " + name + " IS NOT NULL");
    }

    /** Follows the delivery's writes, and precedes the other calls. */
    void findAlteredRows(BoundSchema schema, PendingChanges pending) throws SQLException {
        if (!pending.mayHaveChanges(tableIndex)) {
            return;
        }
        BoundTable table = schema.getTable(tableIndex);
        ValueCodec codec = dialect.getRowStatements().getCodec();
        List<Integer> key = table.getTable().keyColumns();
        RowDecoder keyDecoder = codec.createDecoder(schema.getSchema(), tableIndex, key);
        RowDecoder valueDecoder = codec.createDecoder(schema.getSchema(), tableIndex, List.of(columnIndex));
        String outputs = SqlText.joinEach(
                table.matchColumns(key),
                ", ",
                match -> codec.formatOutput(match.valueColumn(), "p." + match.expression()));
        String sql = "SELECT " + outputs + ", p." + table.getSqlColumn(columnIndex) + ", s.value, s.id FROM " + sqlName
                + " s CROSS JOIN " + table.getRowSource() + " p WHERE " + formatJoin(table);
        dialect.getSession().scanRows(sql, result -> {
            Change change = pending.findChange(tableIndex, keyDecoder.mapRow(result));
            if (change == null) {
                return;
            }
            RowDecoder.ValueSource values = codec.createValueSource(result);
            Object converted = values.getValue(key.size());
            if ((converted == null || Rounding.isRounded(values.getValue(key.size() + 1), converted))
                    && !deliversValue(table, change, valueDecoder.decodeValues(_ -> converted))) {
                alteredIds.add(result.getLong(key.size() + 3));
            }
        });
    }

    /** {@code valueImage} is the image of only this column. */
    private boolean deliversValue(BoundTable table, Change change, byte[] valueImage) {
        if (change.isDelete()) {
            return false;
        }
        RowWriter delivered = new RowWriter(1);
        delivered.addValue(table.parseImage(change.getImage()), columnIndex);
        return Arrays.equals(delivered.finishRow(), valueImage);
    }

    boolean hasAlteredRows() {
        return !alteredIds.isEmpty();
    }

    /** Returns whether the attempt must be repeated, with a type that also holds the original values. */
    boolean requestWiderType(BoundSchema schema) {
        Table table = schema.getTable(tableIndex).getTable();
        return hasAlteredRows()
                && dialect.getUserTypes()
                        .getDeferredTypes()
                        .requestWiderType(table, table.columns().get(columnIndex));
    }

    /** Writes the original values of the altered rows, except those that a local constraint refuses. */
    void restoreValues(BoundSchema schema) throws SQLException {
        for (List<Long> ids : alteredIds.stream()
                .gather(Gatherers.windowFixed(MAX_IDS_PER_STATEMENT))
                .toList()) {
            restoreRows(schema.getTable(tableIndex), ids);
        }
    }

    void dropCopy() throws SQLException {
        dialect.getSession().executeSql("DROP TABLE " + sqlName);
    }

    private void restoreRows(BoundTable table, List<Long> ids) throws SQLException {
        LocalTable local = table.getLocal();
        String column = table.getTable().columns().get(columnIndex).name();
        LocalValueSyntax syntax = dialect.getLocalValueSyntax();
        String sql = syntax.formatUpdatePrefix(local) + " AS p SET " + SqlText.quoteName(column) + " = "
                + syntax.formatRestoredValue("s.value", local.getColumn(column)) + " FROM " + sqlName + " s WHERE "
                + formatJoin(table) + " AND s.id IN (" + SqlText.joinEach(ids, ", ", String::valueOf) + ")";
        SQLException error = dialect.getTransactions()
                .runInSavepoint(() -> dialect.getSchemaStatements()
                        .runRestoringUpdate(
                                local.name(), column, () -> dialect.getSession().executeSql(sql)));
        if (error != null && ids.size() > 1) {
            restoreRows(table, ids.subList(0, ids.size() / 2));
            restoreRows(table, ids.subList(ids.size() / 2, ids.size()));
        }
    }

    private String formatJoin(BoundTable table) {
        List<Lookup.Match> key = table.matchColumns(table.getTable().keyColumns());
        return SqlText.joinRange(key.size(), " AND ", index -> {
            LocalTable.LocalColumn column = key.get(index).localColumn();
            return "p." + key.get(index).expression() + " " + column.equalityOperator() + " "
                    + dialect.getLocalValueSyntax().formatRestoredValue("s.key" + index, column);
        });
    }
}
