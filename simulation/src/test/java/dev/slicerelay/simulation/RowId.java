package dev.slicerelay.simulation;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Identifies a row under every definition: by its table's id, and its key values in the order of their column ids. */
record RowId(long tableId, List<Object> key) {
    static RowId fromImage(Table table, byte[] image) {
        Row row = new RowReader(table.columns()).wrap(image);
        return fromValues(
                table, part -> Images.readValue(row, table.keyColumns().get(part)));
    }

    static RowId fromKey(Table table, byte[] key) {
        Row row = new RowReader(table.getColumns(table.keyColumns())).wrap(key);
        return fromValues(table, part -> Images.readValue(row, part));
    }

    @Override
    public String toString() {
        return "table" + tableId + key;
    }

    private static RowId fromValues(Table table, IntFunction<@Nullable Object> keyValues) {
        Map<Integer, Object> valuesById = new TreeMap<>();
        for (int part = 0; part < table.keyColumns().size(); part++) {
            valuesById.put(table.columns().get(table.keyColumns().get(part)).id(), keyValues.apply(part));
        }
        return new RowId(table.id(), List.copyOf(valuesById.values()));
    }
}
