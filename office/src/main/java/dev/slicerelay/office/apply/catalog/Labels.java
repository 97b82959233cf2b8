package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import java.util.ArrayList;
import java.util.List;

/** Names rows as {@code table(value, ...)}. A blocked change refers to its blocker by this label. */
public final class Labels {
    private Labels() {}

    public static String formatLabel(String table, List<String> values) {
        return ExceptionEntry.formatLabel(table, values);
    }

    public static String formatLabel(Table table, byte[] key) {
        return formatLabel(table.getDisplayName(), formatKey(table, key));
    }

    public static List<String> formatKey(Table table, byte[] key) {
        List<Column> columns = table.getColumns(table.keyColumns());
        Row row = new RowReader(columns).wrap(key);
        List<String> values = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            values.add(ValueCodec.formatValue(columns.get(index), row, index));
        }
        return values;
    }
}
