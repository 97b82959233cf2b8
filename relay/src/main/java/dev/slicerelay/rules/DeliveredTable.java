package dev.slicerelay.rules;

import dev.slicerelay.model.Table;
import java.util.SortedMap;
import java.util.TreeMap;

/** A table that offices receive, with the name of each delivered column by its id. */
public record DeliveredTable(long id, String name, SortedMap<Integer, String> columns) {
    public static DeliveredTable fromTable(Table table) {
        SortedMap<Integer, String> columns = new TreeMap<>();
        table.getSourceColumns().forEach(column -> columns.put(column.id(), column.name()));
        return new DeliveredTable(table.id(), table.getDisplayName(), columns);
    }
}
