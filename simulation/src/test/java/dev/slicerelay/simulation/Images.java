package dev.slicerelay.simulation;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads, writes and compares images and their layouts. A value is a {@link Long}, a {@link String} or null. */
final class Images {
    private Images() {}

    static @Nullable Object readValue(Row row, int column) {
        if (row.isNull(column)) {
            return null;
        }
        return row.isLong(column) ? (Object) row.getLong(column) : row.getString(column);
    }

    static @Nullable Object parseValue(Column column, @Nullable String text) {
        return text != null && column.kind().isLong() ? (Object) Long.parseLong(text) : text;
    }

    static byte[] encodeImage(int columnCount, IntFunction<@Nullable Object> values) {
        RowWriter writer = new RowWriter(columnCount);
        for (int column = 0; column < columnCount; column++) {
            Object value = values.apply(column);
            if (value == null) {
                writer.addNull();
            } else if (value instanceof Number number) {
                writer.addLong(number.longValue());
            } else {
                writer.addString((String) value);
            }
        }
        return writer.finishRow();
    }

    /** Returns the index of the column with {@code columnId}, or -1. */
    static int findColumn(Table table, int columnId) {
        return table.columns().stream().map(Column::id).toList().indexOf(columnId);
    }

    static Optional<Table> findTable(Schema schema, long tableId) {
        return schema.tables().stream().filter(table -> table.id() == tableId).findFirst();
    }

    static boolean hasSameKey(Table previous, Table next) {
        return Column.getLayout(previous.getColumns(previous.keyColumns()))
                .equals(Column.getLayout(next.getColumns(next.keyColumns())));
    }

    /** Returns the keys that have different images in the two maps, or are in only one. */
    static <K> Set<K> findDifferences(Map<K, byte[]> first, Map<K, byte[]> second) {
        return Stream.concat(first.keySet().stream(), second.keySet().stream())
                .filter(key -> !Arrays.equals(first.get(key), second.get(key)))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
